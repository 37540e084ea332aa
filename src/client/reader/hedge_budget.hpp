// How soon a link may repeat a late request, so that repeats never feed an overload.
//
// A repeat that the budget covers goes at once. Any other waits until the request is much later
// than the latest of the recent replies, and so is probably lost. A budget that is spent on
// requests which were only queueing soon runs out. It has no I/O and reads no clock.
#pragma once

#include <algorithm>
#include <chrono>

#include "base/clock.hpp"

namespace farheap::client {

class HedgeBudget {
 public:
  /// Savings leak away, or a thousand light clients would have seconds of the pool's work in hand.
  void note_request(Duration since_the_last) {
    const auto leaked =
        static_cast<int>(std::min<Duration::rep>(since_the_last / kLeakTime, kMostTokens));
    tokens_ =
        std::min(tokens_ + 1, std::max(kHedgeCost, std::min(tokens_ + 1 - leaked, kMostTokens)));
  }
  void note_trip(Duration trip) {
    longest_trip_ = std::max(trip, longest_trip_ - longest_trip_ / 8);
  }
  /// The request was answered before its repeat was.
  void note_needless_hedge() { tokens_ = std::max(tokens_ - (3 * kHedgeCost), -kMostTokens); }

  bool try_spend() {
    if (tokens_ < kHedgeCost) return false;
    tokens_ -= kHedgeCost;
    return true;
  }
  /// A request that has had no reply for this long is taken for lost.
  Duration time_to_loss() const { return 2 * longest_trip_; }

 private:
  static constexpr int kHedgeCost = 8;
  static constexpr int kMostTokens = 32 * kHedgeCost;
  static constexpr Duration kLeakTime = std::chrono::microseconds(500);  // For one token.

  int tokens_ = kHedgeCost;
  Duration longest_trip_{};
};

}  // namespace farheap::client
