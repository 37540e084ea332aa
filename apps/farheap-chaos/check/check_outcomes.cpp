// Judges how each call ended and how long it took, given the faults that were in force.
#include <absl/container/btree_map.h>
#include <fmt/format.h>

#include <algorithm>

#include "check/check.hpp"
#include "check/tenure.hpp"

namespace farheap::chaos {
namespace {

constexpr WallTime kSecond = 1'000'000;
constexpr WallTime kFailoverLimit = 5 * kSecond;
/// The clients' timeout, and a second for a busy machine.
constexpr WallTime kFlushLimit = 31 * kSecond;
/// Far past the clients' deadline, at which a call has to throw.
constexpr WallTime kHangLimit = 60 * kSecond;
/// Far more than a busy machine's scheduling, and less than most faults last.
constexpr std::uint64_t kLocalWaitLimitMs = 500;
/// A write that others wait for gives up after this long, which a busy machine can cause.
constexpr WallTime kLockedWriteLimit = kSecond / 4;

class OutcomeCheck {
 public:
  OutcomeCheck(std::string_view heap, std::span<const Event> events,
               std::span<const Episode> episodes, Report& report)
      : heap_(heap), events_(events), episodes_(episodes), report_(report) {
    for (const Episode& episode : episodes) {
      may_fill_ = may_fill_ || episode.may_fill;
      if (episode.filled_us != 0) fills_.push_back(&episode);
      if (episode.excuses_delay) excuses_.push_back(&episode);
      const auto lost = episode.lost_shards.find(std::string(heap));
      if (lost == episode.lost_shards.end()) continue;
      for (const std::uint32_t shard : lost->second) losses_.emplace_back(shard, episode.begin_us);
    }
    std::ranges::sort(excuses_, {}, &Episode::begin_us);
  }

  /// From `contested` on, another process may have taken the heap.
  void replay(const Tenure& tenure, Position contested, bool follows_failed_open) {
    absl::btree_map<Position, WallTime> open_calls;
    // The last owner may have outlived this one's start.
    second_began_ = 0;
    in_second_ = 0;
    for (Position position = tenure.first; position <= tenure.last; ++position) {
      const Event& event = events_[position];
      if (event.owner != tenure.owner || event.outcome == Outcome::kUnwritten) continue;
      if (event.outcome == Outcome::kBegun) {
        open_calls.emplace(position, event.time);
      } else if (event.call != Call::kScanned) {
        open_calls.erase(event.began);
        count(event);
        // An owner that is losing its heap is promised nothing but `Fenced` in the end.
        if (position < contested) check_time(position, events_[event.began].time, event.time);
        if (event.call == Call::kLocal && event.outcome == Outcome::kOk) check_local_wait(position);
        if (event.call == Call::kFork) check_children(position);
        check_error(position, position >= contested || follows_failed_open);
      }
    }
    const WallTime died = events_[std::min(tenure.last, std::max(contested, tenure.first))].time;
    for (const auto& [position, began] : open_calls) check_time(position, began, died);
  }

 private:
  void count(const Event& event) {
    if (lies_within_call(event.call)) return;
    ++report_.operations;
    if (event.time >= second_began_ + kSecond) second_began_ = event.time, in_second_ = 0;
    report_.peak_operations_per_s = std::max(report_.peak_operations_per_s, ++in_second_);
    if (in_container(event.call)) {
      ++report_.container_operations[event.key.container];
    }
    if (event.outcome > Outcome::kDeclined) ++report_.errors[event.outcome];
  }

  void check_time(Position position, WallTime began, WallTime ended) {
    const Event& event = events_[position];
    WallTime* longest = longest_of(event);
    if (ended - began <= (longest == nullptr ? kFailoverLimit : std::min(*longest, kFailoverLimit)))
      return;
    const WallTime time = longest_unexcused(began, ended);
    if (longest != nullptr) *longest = std::max(*longest, time);
    if (time > kHangLimit) {
      flag(Violation::kHang, position, time);
    } else if (time > kFailoverLimit && event.outcome == Outcome::kUnavailable) {
      flag(Violation::kUnavailable, position, time);
    } else if (time > kFailoverLimit && longest == &report_.longest_miss_us) {
      flag(Violation::kSlowMiss, position, time);
    } else if (time > kFlushLimit && event.call == Call::kFlush) {
      flag(Violation::kSlowFlush, position, time);
    }
  }

  WallTime* longest_of(const Event& event) {
    if (event.call == Call::kRead) return &report_.longest_miss_us;
    if (event.call == Call::kFlush) return &report_.longest_flush_us;
    if (event.call == Call::kOpen) return &report_.longest_open_us;
    return nullptr;
  }

  WallTime longest_unexcused(WallTime began, WallTime ended) const {
    WallTime longest = 0;
    for (const Episode* excuse : excuses_) {
      if (excuse->begin_us >= ended) break;
      longest = std::max(longest, excuse->begin_us - began);
      began = std::max(began, excuse->end_us);
    }
    return std::max(longest, ended - began);
  }

  void check_local_wait(Position position) {
    const std::uint64_t wait_ms = events_[position].seen;
    report_.longest_local_wait_ms = std::max(report_.longest_local_wait_ms, wait_ms);
    if (wait_ms > kLocalWaitLimitMs)
      flag(Violation::kLocalWait, position, static_cast<WallTime>(wait_ms) * 1000);
  }

  void check_children(Position position) {
    const Event& event = events_[position];
    if (event.outcome != Outcome::kOk) return;
    ++report_.forks;
    if (event.seen == 0) return;
    report_.add(Violation::kForkedChild,
                fmt::format("{}: a child of owner {} ended with status {}; see {}.log", heap_,
                            event.owner, event.seen, heap_));
  }

  bool may_be_full(WallTime began, WallTime ended) const {
    return may_fill_ || std::ranges::any_of(fills_, [&](const Episode* fill) {
             return fill->filled_us <= ended && began <= fill->end_us;
           });
  }

  bool may_be_unavailable(const Event& event, WallTime began) const {
    const bool may_lock = writes(event.call) || event.call == Call::kOther ||
                          event.call == Call::kMake || event.call == Call::kLocal;
    if (may_lock && event.time - began >= kLockedWriteLimit) return true;
    return may_be_full(began, event.time) ||
           std::ranges::none_of(episodes_, &Episode::is_whole_log) ||
           std::ranges::any_of(episodes_, [&](const Episode& episode) {
             return !episode.faults.empty() && episode.begin_us <= event.time &&
                    began <= episode.end_us;
           });
  }

  bool may_be_lost(const Event& event) const {
    return std::ranges::any_of(losses_, [&](const auto& loss) {
      const auto [shard, since] = loss;
      return since <= event.time && (event.seen == kAbsent || event.seen == shard + 1);
    });
  }

  void check_error(Position position, bool contested) {
    const Event& event = events_[position];
    const WallTime time = event.time - events_[event.began].time;
    if (event.outcome == Outcome::kFenced && !contested)
      flag(Violation::kWronglyFenced, position, time);
    if (event.outcome == Outcome::kDataLost && !may_be_lost(event))
      flag(Violation::kDataLost, position, time);
    // `check_time` judges the slower ones.
    if (event.outcome == Outcome::kUnavailable && time <= kFailoverLimit && !contested &&
        !may_be_unavailable(event, event.time - time)) {
      flag(Violation::kUnavailable, position, time);
    }
    if ((event.outcome == Outcome::kPoolFull && !may_be_full(event.time - time, event.time)) ||
        event.outcome == Outcome::kOtherError) {
      flag(Violation::kUnexpectedError, position, time);
    }
  }

  void flag(Violation violation, Position position, WallTime time) {
    report_.add(violation, fmt::format("{}: {}, after {} ms", heap_,
                                       describe(position, events_[position]), time / 1000));
  }

  std::string_view heap_;
  std::span<const Event> events_;
  std::span<const Episode> episodes_;
  Report& report_;
  std::vector<const Episode*> excuses_;
  std::vector<const Episode*> fills_;
  WallTime second_began_ = 0;
  std::uint64_t in_second_ = 0;
  bool may_fill_ = false;
  std::vector<std::pair<std::uint32_t, WallTime>> losses_;
};

}  // namespace

void check_outcomes(std::string_view heap, std::span<const Event> events,
                    std::span<const Episode> episodes, Report& report) {
  OutcomeCheck check(heap, events, episodes, report);
  const std::vector<Tenure> tenures = find_tenures(events);
  for (std::size_t i = 0; i < tenures.size(); ++i) {
    const Position contested = i + 1 < tenures.size() ? tenures[i + 1].first : kNever;
    // A process that died while opening may have left a request in the network.
    const bool follows_failed_open = i > 0 && tenures[i - 1].opened == kNever;
    check.replay(tenures[i], contested, follows_failed_open);
  }
}

}  // namespace farheap::chaos
