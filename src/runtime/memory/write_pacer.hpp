// Slows the writes that need new room while the pool is what holds eviction up.
//
// They may use the free room no faster than would spend it all in a few milliseconds. So they
// settle at the pool's own speed with room in hand, and a hiccup slows them instead of stopping
// them.
#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdint>

#include "base/clock.hpp"
#include "base/spin_lock.hpp"

namespace farheap::runtime {

class WritePacer {
 public:
  bool is_on() const { return on_.load(std::memory_order_relaxed); }
  void turn(bool on) {
    if (on != is_on()) on_.store(on, std::memory_order_relaxed);
  }

  /// Notes that this thread dirties so many new bytes.
  static void spend(std::size_t bytes) { credit_bytes_ -= static_cast<std::int64_t>(bytes); }
  static bool is_in_debt() { return credit_bytes_ < 0; }
  /// Whether this thread has now paid for all that it has spent.
  bool try_settle(std::int64_t free_bytes) {
    if (!is_in_debt()) return true;
    const std::int64_t lot_bytes = std::max(kLotBytes, -credit_bytes_);
    if (is_on() && !try_take_turn(kHorizon * lot_bytes / std::max(free_bytes, 4 * lot_bytes))) {
      return false;
    }
    credit_bytes_ += lot_bytes;
    return true;
  }

 private:
  static constexpr Duration kHorizon = std::chrono::milliseconds(4);
  /// A thread buys this much at a time, to keep off the shared line.
  static constexpr std::int64_t kLotBytes = 4096;

  bool try_take_turn(Duration length) {
    const Instant now = Clock::now();
    Instant last = last_turn_.load(std::memory_order_relaxed);
    return now >= last + length &&
           last_turn_.compare_exchange_strong(last, std::max(last + length, now - (2 * length)));
  }

  static constinit inline thread_local std::int64_t credit_bytes_ = 0;

  alignas(kCacheLineBytes) std::atomic<bool> on_{false};
  alignas(kCacheLineBytes) std::atomic<Instant> last_turn_{};
};

}  // namespace farheap::runtime
