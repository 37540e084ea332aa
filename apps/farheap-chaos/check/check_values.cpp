// Replays one owner at a time through a model of each key, and hands the models to the next owner.
// An owner that lives on after a takeover is replayed to its end first: its reads must still agree
// with its own writes, and a save that it is told of binds its successor.
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>

#include "check/check.hpp"
#include "check/key_model.hpp"
#include "check/tenure.hpp"

namespace farheap::chaos {
namespace {

// Every share follows the other calls, and the first one judges them.
constexpr bool is_on_one_key(Call call) {
  return writes(call) || call == Call::kRead || call == Call::kScanned || call == Call::kSave;
}

constexpr bool is_in_doubt(const Event& event) {
  if (event.call == Call::kRearrange && event.seen == kChangedNothing) return false;
  return event.outcome == Outcome::kUnknown ||
         (reorders(event.call) && event.outcome != Outcome::kDeclined);
}

class ValueCheck {
 public:
  ValueCheck(std::string_view heap, std::span<const Event> events, KeyShare share, Report& report)
      : heap_(heap), events_(events), share_(share), report_(report) {}

  void replay(const Tenure& tenure) {
    bool was_handed_over = false;
    for (Position position = tenure.first; position <= tenure.last; ++position) {
      const Event& event = events_[position];
      if (event.owner != tenure.owner || event.outcome == Outcome::kUnwritten) continue;
      if (event.outcome == Outcome::kFenced && event.seen == kHandedOver) was_handed_over = true;
      if (is_on_one_key(event.call) && event.key.index % share_.count != share_.index) continue;
      if (event.outcome == Outcome::kBegun) {
        begin(position, event);
      } else {
        end(position, event);
      }
    }
    if (!was_handed_over) return;
    flushed_ = kNever;
    if (share_.index == 0) ++report_.handovers;
  }

  void hand_over(const Tenure& next) {
    for (auto& [key, model] : keys_) {
      if (model.hand_over(flushed_, next.opened)) continue;
      report_.add(Violation::kFencedOwnerSaved,
                  fmt::format("{}: a write to key {:#x} counted as saved though it began after {}",
                              heap_, key, describe(next.opened, events_[next.opened])));
    }
    open_calls_.clear();
    flushed_ = 0;
  }

 private:
  void begin(Position position, const Event& event) {
    open_calls_.insert(position);
    if (!writes(event.call)) return;
    KeyModel& model = keys_[event.key.packed()];
    model.forget(*open_calls_.begin(), flushed_);
    model.begin_write(position, event.call == Call::kErase);
    if (event.call == Call::kSort) model.begin_write(position, /*erases=*/true);
  }

  void end(Position position, const Event& event) {
    if (event.call != Call::kScanned) open_calls_.erase(event.began);
    if (event.outcome == Outcome::kOk) {
      succeed(position, event);
    } else if (is_in_doubt(event)) {
      keys_[event.key.packed()].end_doubtful_write(event.began, position);
    } else if (writes(event.call)) {
      keys_[event.key.packed()].cancel_write(event.began);
    }
  }

  void succeed(Position position, const Event& event) {
    if (event.call == Call::kFlush) flushed_ = std::max(flushed_, event.began);
    if (!is_on_one_key(event.call) && share_.index != 0) return;
    if (event.seen == kTorn) flag(Violation::kTornValue, position);
    if (event.seen == kDangling) flag(Violation::kDanglingPointer, position);
    switch (event.call) {
      case Call::kFlush:
        ++report_.flushes;
        break;
      case Call::kSave:
        keys_[event.key.packed()].saved(event.began);
        ++report_.evictions;
        break;
      case Call::kMake:
        if (!ids_.insert(event.seen).second) flag(Violation::kReusedId, position);
        break;
      case Call::kRead:
      case Call::kScanned:
      case Call::kUpdate:
        if (event.seen != kTorn && event.seen != kDangling) observe(position, event);
        break;
      case Call::kSort:  // It can no longer leave the key absent.
        keys_[event.key.packed()].cancel_write(event.began);
        keys_[event.key.packed()].begin_write(event.began, /*erases=*/false);
        break;
      default:
        break;
    }
    if (writes(event.call)) keys_[event.key.packed()].end_write(event.began, position);
    if (reorders(event.call)) keys_[event.key.packed()].saved(position);
  }

  void observe(Position position, const Event& event) {
    if (event.seen != kAbsent) {
      if (!was_written(event.seen, event.key, position)) {
        flag(Violation::kTornValue, position);
        return;
      }
      if (events_[event.seen].owner != event.owner) ++report_.reads_across_restarts;
    }
    const auto violation = keys_[event.key.packed()].observe(event.seen, event.began, position,
                                                             event.call == Call::kUpdate);
    if (violation) flag(*violation, position);
  }

  bool was_written(Token token, Key key, Position before) const {
    if (token >= before) return false;
    const Event& write = events_[token];
    return write.outcome == Outcome::kBegun && writes(write.call) &&
           write.key.packed() == key.packed();
  }

  void flag(Violation violation, Position position) {
    report_.add(violation, fmt::format("{}: {}", heap_, describe(position, events_[position])));
  }

  std::string_view heap_;
  std::span<const Event> events_;
  KeyShare share_;
  Report& report_;
  absl::flat_hash_map<std::uint32_t, KeyModel> keys_;
  absl::flat_hash_set<std::uint64_t> ids_;
  absl::btree_set<Position> open_calls_;
  /// Where the owner's latest successful flush began.
  Position flushed_ = 0;
};

}  // namespace

void check_values(std::string_view heap, std::span<const Event> events, KeyShare share,
                  Report& report) {
  ValueCheck check(heap, events, share, report);
  for (const Tenure& tenure : find_tenures(events)) {
    if (tenure.opened == kNever) continue;
    if (share.index == 0) ++report.opens;
    check.hand_over(tenure);
    check.replay(tenure);
  }
}

}  // namespace farheap::chaos
