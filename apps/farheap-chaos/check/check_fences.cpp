// An owner that can be reached gets `Fenced` from every call that begins after its successor's open
// has returned. The fault log says which owners could be.
#include <fmt/format.h>

#include <algorithm>

#include "check/check.hpp"
#include "check/tenure.hpp"

namespace farheap::chaos {
namespace {

// The others can lie inside a library call that began earlier, or need no library call at all.
constexpr bool begins_a_library_call(Call call) {
  return call == Call::kRead || call == Call::kPut || call == Call::kErase || call == Call::kSave ||
         call == Call::kFlush || call == Call::kProbe || call == Call::kTouch;
}

bool was_reachable(std::string_view heap, Owner owner, std::span<const Episode> episodes) {
  return std::ranges::any_of(episodes, [&](const Episode& episode) {
    return !episode.excuses_delay &&
           std::ranges::count(episode.deposed, std::pair(std::string(heap), owner)) != 0;
  });
}

}  // namespace

void check_fences(std::string_view heap, std::span<const Event> events,
                  std::span<const Episode> episodes, Report& report) {
  const std::vector<Tenure> tenures = find_tenures(events);
  for (std::size_t i = 0; i + 1 < tenures.size(); ++i) {
    const Tenure& deposed = tenures[i];
    const Position fence = tenures[i + 1].opened;
    if (!was_reachable(heap, deposed.owner, episodes)) continue;
    for (Position position = fence; position <= deposed.last; ++position) {
      const Event& event = events[position];
      if (event.owner != deposed.owner || event.outcome <= Outcome::kBegun || event.began < fence ||
          !begins_a_library_call(event.call)) {
        continue;
      }
      if (event.outcome == Outcome::kFenced) {
        ++report.fenced_calls;
      } else if (event.outcome != Outcome::kUnknown && event.outcome != Outcome::kDeclined) {
        report.add(Violation::kUnfencedOwner,
                   fmt::format("{}: {}, after {}", heap, describe(position, event),
                               describe(fence, events[fence])));
      }
    }
  }
}

}  // namespace farheap::chaos
