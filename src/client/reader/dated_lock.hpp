// A spin lock that shows when it was taken, so that others can tell that its holder has stopped.
#pragma once

#include <sched.h>

#include <atomic>
#include <chrono>

#include "base/clock.hpp"
#include "base/spin_lock.hpp"

namespace farheap::client {

class DatedLock {
 public:
  /// Several times as long as any holder needs.
  static constexpr Duration kStuckTime = std::chrono::microseconds(80);

  bool try_lock(Instant now) {
    Instant free = kFree;
    return !is_held() && taken_at_.compare_exchange_strong(free, now, std::memory_order_acquire);
  }
  void lock(Instant now) {
    if (!try_lock(now)) [[unlikely]]
      lock();
  }
  void lock() {
    for (Instant now = Clock::now(); !try_lock(now); now = Clock::now()) {
      is_stuck(now) ? void(sched_yield()) : cpu_relax();
    }
  }
  /// For the holder, as it begins another piece of work.
  void renew(Instant now) { taken_at_.store(now, std::memory_order_relaxed); }
  void unlock() { taken_at_.store(kFree, std::memory_order_release); }

  bool is_held() const { return taken_at_.load(std::memory_order_relaxed) != kFree; }
  bool is_stuck(Instant now) const {
    return now - kStuckTime > taken_at_.load(std::memory_order_relaxed);
  }

 private:
  static constexpr Instant kFree = Instant::max();

  std::atomic<Instant> taken_at_{kFree};
};

}  // namespace farheap::client
