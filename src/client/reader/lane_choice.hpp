// Which threads read through sockets of their own.
//
// Threads whose reads leave at once seldom share a packet. On common links they only wait for each
// other's system calls, and pull the links' state from core to core. So a thread that keeps meeting
// others there moves to a private lane. The last one stays, so a heap with one busy thread needs no
// more sockets. It is only a hint, so races are harmless.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>

#include "base/clock.hpp"
#include "base/spin_lock.hpp"
#include "client/reader/read.hpp"

namespace farheap::client {

class LaneChoice {
 public:
  LaneIndex choose(std::uint32_t thread_number, bool gathers, Instant now) {
    const LaneIndex own = private_lane_of(thread_number);
    Lease& lease = leases_[own];
    if (const Instant end = lease.until.load(kHint); end != Instant{}) {
      if (!gathers && now < end) return own;
      lease.until.store({}, kHint);
    }
    if (gathers) return kCommonLane;
    const bool meets = last_user_.load(kHint) != own && now < last_used_.load(kHint) + kMeetingTime;
    const int meetings = meets ? std::min(lease.meetings.load(kHint) + 1, kMeetingsInARow) : 0;
    lease.meetings.store(meetings, kHint);
    if (meetings == kMeetingsInARow) {
      lease.until.store(now + kLeaseTime, kHint);
      return own;
    }
    last_user_.store(own, kHint);
    last_used_.store(now, kHint);
    return kCommonLane;
  }

  /// Whether the thread's last choice was a private lane.
  bool is_private(std::uint32_t thread_number) const {
    return leases_[private_lane_of(thread_number)].until.load(kHint) != Instant{};
  }

 private:
  struct alignas(kCacheLineBytes) Lease {
    std::atomic<Instant> until{};
    std::atomic<int> meetings{0};
  };

  static constexpr Duration kMeetingTime = std::chrono::microseconds(100);
  /// Chance meetings are not worth a socket, or waking the second copies.
  static constexpr int kMeetingsInARow = 4;
  static constexpr Duration kLeaseTime = std::chrono::milliseconds(10);
  static constexpr std::memory_order kHint = std::memory_order_relaxed;

  std::array<Lease, kFirstKeptLane> leases_;
  std::atomic<LaneIndex> last_user_{kCommonLane};
  std::atomic<Instant> last_used_{};
};

}  // namespace farheap::client
