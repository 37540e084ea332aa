#include <fstream>
#include <future>
#include <system_error>
#include <vector>

#include "check/check.hpp"
#include "farheap/errors.hpp"
#include "history/history.hpp"
#include "workload/published.hpp"

namespace farheap::chaos {

void check_history(std::string_view heap, std::span<const Event> events,
                   std::span<const Episode> episodes, Report& report) {
  constexpr std::uint32_t kKeyShares = 8;
  const std::launch launch = events.size() > 100'000 ? std::launch::async : std::launch::deferred;
  std::vector<std::future<Report>> parts;
  const auto start = [&](auto check, auto... arguments) {
    parts.push_back(std::async(launch, [=] {
      Report part;
      check(heap, events, arguments..., part);
      return part;
    }));
  };
  for (std::uint32_t share = 0; share < kKeyShares; ++share)
    start(check_values, KeyShare{share, kKeyShares});
  start(check_fronts);
  start(check_guards);
  start(check_expiries);
  start(check_fences, episodes);
  start(check_outcomes, episodes);
  for (std::future<Report>& part : parts) report.merge(part.get());
}

void check_folder(const std::filesystem::path& folder, Report& report) {
  const std::vector<Episode> episodes = read_episodes(folder);
  for (const Episode& episode : episodes) report.faults += episode.faults.size();

  bool found = false;
  std::error_code unreadable;
  for (const auto& file : std::filesystem::directory_iterator(folder, unreadable)) {
    const std::string heap = file.path().stem();
    if (file.path() != History::path_for(folder, heap)) continue;
    const History history(file.path());
    check_history(heap, history.events(), episodes, report);
    found = true;
  }
  if (std::ifstream record(readers_record_in(folder)); record) check_readers(record, report);
  if (!found) throw InvalidArgument("there is no history in " + folder.string());
}

}  // namespace farheap::chaos
