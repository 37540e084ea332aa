#include <system_error>

#include "check/check.hpp"
#include "farheap/errors.hpp"
#include "history/history.hpp"

namespace farheap::chaos {

void check_folder(const std::filesystem::path& folder, Report& report) {
  const std::vector<Episode> episodes = read_episodes(folder);
  for (const Episode& episode : episodes) report.faults += episode.faults.size();

  bool found = false;
  std::error_code unreadable;
  for (const auto& file : std::filesystem::directory_iterator(folder, unreadable)) {
    const std::string heap = file.path().stem();
    if (file.path() != History::path_for(folder, heap)) continue;
    const History history(file.path());
    check_values(heap, history.events(), report);
    check_fronts(heap, history.events(), report);
    check_outcomes(heap, history.events(), episodes, report);
    found = true;
  }
  if (!found) throw InvalidArgument("there is no history in " + folder.string());
}

}  // namespace farheap::chaos
