// Follows the front of each chain. Its elements' tokens rise from front to back, so the token of
// the last one popped says how far the front has come. A restart may find it anywhere from where it
// was last saved to where it had got.
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <utility>

#include "check/check.hpp"
#include "check/tenure.hpp"

namespace farheap::chaos {
namespace {

struct Front {
  Token least = kAbsent;
  Token most = kAbsent;
  /// `least`, as of the latest flush or fetch.
  Token saved = kAbsent;
  /// Whether the present owner has yet to change or read it.
  bool inherited = true;
};
using Fronts = std::map<std::uint32_t, Front>;

void count_as_saved(const Fronts& at_flush, Fronts& fronts) {
  for (const auto& [key, front] : at_flush)
    fronts[key].saved = std::max(fronts[key].saved, front.least);
}

// One chain's calls never overlap. False if the event saw what it may not.
bool follow_front(const Event& event, Front& front) {
  if (event.call == Call::kPop && event.outcome == Outcome::kBegun) {
    front.most = kNever;
    front.inherited = false;
  }
  if (event.outcome != Outcome::kOk || event.seen == kTorn) return true;
  const bool allowed = event.call == Call::kPop
                           ? event.seen > front.least
                           : front.least <= event.seen && event.seen <= front.most;
  front.least = front.most = event.seen;
  if (std::exchange(front.inherited, false) || !allowed) front.saved = event.seen;
  return allowed;
}

}  // namespace

void check_fronts(std::string_view heap, std::span<const Event> events, Report& report) {
  // An owner of an older build records no pops, so nothing is known until a front is first read.
  Fronts fronts;
  for (const Tenure& tenure : find_tenures(events)) {
    std::map<Position, Fronts> flushes;
    for (Position position = tenure.first; position <= tenure.last; ++position) {
      const Event& event = events[position];
      if (event.owner != tenure.owner || event.outcome == Outcome::kUnwritten) continue;
      if (event.call == Call::kFlush && event.outcome == Outcome::kBegun) {
        flushes.emplace(position, fronts);
      } else if (event.call == Call::kFlush) {
        const auto flush = flushes.extract(event.began);
        if (event.outcome == Outcome::kOk) count_as_saved(flush.mapped(), fronts);
      } else if (event.call == Call::kPop || event.call == Call::kFront) {
        Front& front = fronts.try_emplace(event.key.packed(), Front{.most = kNever}).first->second;
        const Front before = front;
        if (follow_front(event, front)) continue;
        report.add(Violation::kWrongFront,
                   fmt::format("{}: {}, not from #{} to #{}", heap, describe(position, event),
                               before.least, before.most));
      }
    }
    for (auto& [key, front] : fronts) {
      front.least = front.saved;
      front.inherited = true;
    }
  }
}

}  // namespace farheap::chaos
