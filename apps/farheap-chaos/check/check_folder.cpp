#include <system_error>

#include "check/check.hpp"
#include "farheap/errors.hpp"
#include "history/history.hpp"

namespace farheap::chaos {

void check_history(std::string_view heap, std::span<const Event> events,
                   std::span<const Episode> episodes, Report& report) {
  check_values(heap, events, report);
  check_fronts(heap, events, report);
  check_guards(heap, events, report);
  check_expiries(heap, events, report);
  check_outcomes(heap, events, episodes, report);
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
  if (!found) throw InvalidArgument("there is no history in " + folder.string());
}

}  // namespace farheap::chaos
