// Whether the program is fetching or making objects just now. Thread-safe.
//
// Its threads only raise a flag, which stays up while nobody asks. So they share no written line,
// except a few times a millisecond during a flush.
#pragma once

#include <atomic>
#include <chrono>

#include "base/clock.hpp"
#include "base/spin_lock.hpp"

namespace farheap::runtime {

class Demand {
 public:
  static constexpr Duration kLull = std::chrono::milliseconds(1);

  void note() {
    if (!is_new_.load(std::memory_order_relaxed)) [[unlikely]]
      is_new_.store(true, std::memory_order_relaxed);
  }
  /// False once it has been asked for `kLull` with nothing noted.
  bool goes_on(Instant now) {
    const Duration quiet = now - seen_at_.load(std::memory_order_relaxed);
    if (quiet < kLull / 2) return true;
    if (!is_new_.load(std::memory_order_relaxed)) return quiet < kLull;
    is_new_.store(false, std::memory_order_relaxed);
    seen_at_.store(now, std::memory_order_relaxed);
    return true;
  }

 private:
  alignas(kCacheLineBytes) std::atomic<bool> is_new_{false};
  std::atomic<Instant> seen_at_{};
};

}  // namespace farheap::runtime
