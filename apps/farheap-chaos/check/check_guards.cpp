// A span is recorded inside its guard's life, so spans that overlap prove that their guards did.
//
// An update's guard outlives the caller's code. There the proof is a reader that came after the
// change had run, and still saw the value that the update went on to replace.
#include <fmt/format.h>

#include <map>
#include <set>

#include "check/check.hpp"
#include "check/tenure.hpp"

namespace farheap::chaos {
namespace {

class Holders {
 public:
  /// Each returns where a span began that this event proves to have shared a write guard, or zero.
  Position begin(Position position, Call call) {
    Position other = writers_.empty() ? 0 : *writers_.begin();
    if (call != Call::kShare && !readers_.empty()) other = *readers_.begin();
    if (call == Call::kClaim) {
      claims_[position];
    } else {
      (call == Call::kShare ? readers_ : writers_).insert(position);
    }
    return other;
  }

  Position end(const Event& event) {
    readers_.erase(event.began);
    writers_.erase(event.began);
    const auto claim = claims_.extract(event.began);
    // Absence can come back, so it proves nothing.
    if (event.outcome != Outcome::kOk || event.seen == kAbsent) return 0;
    if (claim) return claim.mapped().contains(event.seen) ? claim.mapped().at(event.seen) : 0;
    for (auto& [began, later_readers] : claims_) {
      if (began < event.began) later_readers.emplace(event.seen, event.began);
    }
    return 0;
  }

 private:
  std::set<Position> readers_;
  std::set<Position> writers_;
  std::map<Position, std::map<Token, Position>> claims_;
};

}  // namespace

void check_guards(std::string_view heap, std::span<const Event> events, Report& report) {
  for (const Tenure& tenure : find_tenures(events)) {
    std::map<std::uint32_t, Holders> keys;
    for (Position position = tenure.first; position <= tenure.last; ++position) {
      const Event& event = events[position];
      if (event.owner != tenure.owner || event.outcome == Outcome::kUnwritten ||
          !lies_within_call(event.call)) {
        continue;
      }
      Holders& holders = keys[event.key.packed()];
      const Position other = event.outcome == Outcome::kBegun ? holders.begin(position, event.call)
                                                              : holders.end(event);
      if (other == 0) continue;
      report.add(Violation::kSharedWriteGuard,
                 fmt::format("{}: {}, beside {}", heap, describe(position, event),
                             describe(other, events[other])));
    }
  }
}

}  // namespace farheap::chaos
