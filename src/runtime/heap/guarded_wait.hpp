// A wait for the pool by a caller that may hold write guards.
//
// Whoever wants a guarded object would wait for the network too. So once someone does, the caller
// takes what it needs from a reserve, ends its write, and only then waits for the pool.
#pragma once

#include <algorithm>
#include <chrono>
#include <functional>
#include <utility>

#include "base/clock.hpp"
#include "farheap/errors.hpp"
#include "runtime/memory/stalled_readers.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {

class GuardedWait {
 public:
  /// For polling. It turns true once others have waited for longer than a healthy pool takes.
  bool must_end() {
    const auto is_asked_for = [](const Entry& entry) { return entry.is_asked_for(); };
    if (pins_.write_pins() == 0 || !pins_.holds_any_of(is_asked_for)) return false;
    const Instant now = Clock::now();
    asked_at_ = std::min(asked_at_, now);
    return now - asked_at_ >= kPatience;
  }
  /// For polling, after that. Writers may be kept longer, since they are promised nothing.
  bool has_kept_reader_too_long() const {
    const auto has_reader = [](const Entry& entry) {
      return entry.is_asked_for() && entry.has(State::kReaderWaits);
    };
    return Clock::now() - asked_at_ >= kLongestDelayForCredit && pins_.holds_any_of(has_reader);
  }
  /// Runs the rest of the wait, which must not throw, when the caller's write guards have ended.
  void resume_later(std::function<void()> rest) { pins_.last_after_writes(std::move(rest)); }
  /// For a caller that the reserve cannot serve.
  void throw_if_overdue() const {
    if (Clock::now() - asked_at_ < kLongestDelay) return yield();
    throw Unavailable(
        "local memory is full of unsaved objects, and others are waiting for the caller's write "
        "guard; nothing was changed, so check `farheap status` and try again");
  }

 private:
  static constexpr Duration kPatience = std::chrono::milliseconds(1);
  static constexpr Duration kLongestDelay = std::chrono::milliseconds(250);
  static constexpr Duration kLongestDelayForCredit = std::chrono::milliseconds(450);

  PinTable& pins_ = Scheduler::pins();
  const StalledReaders::Wait for_pool_{pins_};
  Instant asked_at_ = Instant::max();
};

}  // namespace farheap::runtime
