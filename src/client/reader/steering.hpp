// What share of a pair of copies' reads should go to the second.
//
// The share creeps toward the copy that is less loaded, at a speed that follows the difference. So
// a thousand clients that hear the same news settle where the loads are equal, and do not all leave
// and return together. With neither copy loaded, it creeps back to the preferred one.
// It has no I/O and reads no clock.
#pragma once

#include <atomic>
#include <chrono>

#include "base/clock.hpp"

namespace farheap::client {

/// What a link has lately heard of its server.
struct Condition {
  /// A round trip is slow if it is longer, by this much, than twice the other copy's.
  static constexpr Duration kSlowMargin = std::chrono::microseconds(100);
  /// Older news is no reason to stay away from a server.
  static constexpr Duration kLifetime = std::chrono::milliseconds(250);

  bool may_call_for_steering() const { return pressure > 0 || round_trip > kSlowMargin; }

  /// Zero for a server with time to spare, and 1 or more for one that is saturated.
  float pressure = 0;
  Duration round_trip{};
};

/// Thread-safe.
class Steering {
 public:
  float share() const { return share_.load(std::memory_order_relaxed); }
  void set_share(float share) { share_.store(share, std::memory_order_relaxed); }
  bool is_due(Instant now) const {
    return now >= revised_at_.load(std::memory_order_relaxed) + kPeriod;
  }
  void revise(Instant now, const Condition& first, const Condition& second);

 private:
  static constexpr Duration kPeriod = std::chrono::milliseconds(2);

  std::atomic<float> share_{0};
  std::atomic<Instant> revised_at_{};
};

}  // namespace farheap::client
