// An entry's life starts no later than the end of its put, and a read cannot look at the clock
// before it begins. The owners of a heap share one machine's clock.
#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include "check/check.hpp"

namespace farheap::chaos {

void check_expiries(std::string_view heap, std::span<const Event> events, Report& report) {
  constexpr WallTime kRoundingUs = 2000;
  absl::flat_hash_map<Token, WallTime> stored_by;
  for (Position position = 0; position < events.size(); ++position) {
    const Event& event = events[position];
    if (event.outcome != Outcome::kOk || event.key.container != Container::kExpiries) continue;
    if (event.call == Call::kPut) stored_by[event.began] = event.time;
    const auto stored = stored_by.find(event.seen);
    if (event.call != Call::kRead || stored == stored_by.end()) continue;
    const WallTime age = events[event.began].time - stored->second;
    if (age <= kEntryLifetimeUs + kRoundingUs) continue;
    report.add(Violation::kExpiredValue,
               fmt::format("{}: {}, {} ms old", heap, describe(position, event), age / 1000));
  }
}

}  // namespace farheap::chaos
