// How one worker shares itself among its clients when they want more than it has.
//
// Each client has a clock that its requests push forward, by their cost times twice the number of
// active clients. One that takes under half of an equal share stays near the real time, and is
// light. It has no I/O and reads no clock.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/clock.hpp"
#include "protocol/datagram_read.hpp"

namespace farheap::server {

class FairShares {
 public:
  struct Client {
    Instant clock;
    std::uint64_t counted_in = 0;
  };

  /// Notes how many requests wait, the new ones included. Call it first for each batch.
  void observe(Instant now, std::size_t waiting) {
    if (now >= period_end_) {
      const bool lapsed = now >= period_end_ + kPeriod;
      active_ = lapsed ? 1 : std::max<std::int64_t>(counted_, 1);
      if (lapsed) mean_waiting_ = 0;
      counted_ = 0;
      ++period_;
      period_end_ = now + kPeriod;
    }
    now_ = now;
    mean_waiting_ +=
        (std::min(static_cast<float>(waiting), 2 * kSaturated) - mean_waiting_) * kSmoothing;
  }

  /// Charges the client for a request, and returns whether it is light.
  bool admit(Client& client) {
    if (std::exchange(client.counted_in, period_) != period_) ++counted_;
    const bool light = client.clock < now_ + (kBurstRequests * share_of(kRequestCost));
    charge(client, kRequestCost);
    return light;
  }
  void charge_reply(Client& client, std::size_t bytes) { charge(client, Duration(bytes / 2)); }

  /// The load is zero until requests queue. Then the windows of all clients add up to a short
  /// queue, or to one each.
  protocol::LoadSignal signal() const {
    const std::int64_t window =
        mean_waiting_ < kQueueing ? kWindow : std::max<std::int64_t>(kWindow / active_, 1);
    return {
        static_cast<std::uint16_t>(window),
        static_cast<std::uint8_t>(
            std::clamp((mean_waiting_ - kQueueing) / (kSaturated - kQueueing), 0.0F, 1.0F) * 255)};
  }

 private:
  static constexpr Duration kPeriod = std::chrono::milliseconds(10);
  static constexpr Duration kRequestCost = std::chrono::microseconds(5);
  static constexpr std::int64_t kBurstRequests = 8;
  static constexpr std::int64_t kWindow = 32;
  static constexpr float kQueueing = 4;
  static constexpr float kSaturated = 16;
  /// Slow enough that the burst after one stall does not look like overload.
  static constexpr float kSmoothing = 1.0F / 64;

  Duration share_of(Duration cost) const { return cost * 2 * active_; }
  void charge(Client& client, Duration cost) const {
    // The cap lets a client that calms down become light again soon.
    client.clock = std::min(std::max(client.clock, now_) + share_of(cost),
                            now_ + (2 * kBurstRequests * share_of(kRequestCost)));
  }

  Instant now_;
  Instant period_end_;
  std::uint64_t period_ = 0;
  std::int64_t counted_ = 0;
  std::int64_t active_ = 1;
  float mean_waiting_ = 0;
};

}  // namespace farheap::server
