// Tells a crowd of brief guards from guards that pin the budget, for a wait that is too short to
// tell by itself. Thread-safe.
//
// In a crowd, room keeps coming free and going to other waiters. But reads can also take turns in
// their reserve for ever, so a crowd in which no waiting write gets room is believed only so long.
#pragma once

#include <chrono>
#include <mutex>
#include <utility>

#include "base/clock.hpp"

namespace farheap::runtime {

/// How long an allocation may find no room, with the pool not to blame, before guards are.
inline constexpr Duration kPinnedTime = std::chrono::seconds(3);

class Crowd {
 public:
  /// A waiter has got its room.
  void note_served(bool is_write, Instant now) {
    const std::lock_guard lock(mutex_);
    served_at_ = now;
    if (is_write) asked_at_ = {};
  }
  /// For a waiter that has had none for `lately`, or longer. Its time carries over to retries.
  bool explains_wait(Duration lately, Instant now) {
    const std::lock_guard lock(mutex_);
    if (now >= served_at_ + lately) return false;
    if (now >= std::exchange(asked_at_, now) + kPinnedTime) believed_until_ = now + kPinnedTime;
    return now < believed_until_;
  }

 private:
  std::mutex mutex_;
  Instant served_at_;
  Instant asked_at_;
  Instant believed_until_;
};

}  // namespace farheap::runtime
