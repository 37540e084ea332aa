// How eagerly a thread that polls should serve the links, and what came of it.
#pragma once

#include <algorithm>
#include <chrono>

#include "base/clock.hpp"

namespace farheap::client {

struct Pace {
  static constexpr Duration kLongestGather = std::chrono::microseconds(48);

  /// The least time between two packets to one server. It is zero unless the caller's core is short
  /// of time.
  Duration gather_time{};
  /// The caller has other work, so it looks for a reply only once that is likely.
  bool is_busy = false;
  /// The caller comes back every few microseconds, so it can keep partitions.
  bool takes_turns = false;
};

// Reads stop gathering once their thread has been idle for about as long as an exchange takes.
inline constexpr Duration kExchangeTime = std::chrono::microseconds(4);
inline constexpr Duration kLongestIdleTurn = std::chrono::microseconds(2);
// It is not zero, so that reads still gather at a busy server.
inline constexpr Duration kLeastGather = Duration(1);

struct Polled {
  void add(const Polled& other) {
    replied = replied || other.replied;
    sent = sent || other.sent;
    met_busy_server = met_busy_server || other.met_busy_server;
    again_at = std::min(again_at, other.again_at);
  }

  bool replied = false;
  bool sent = false;
  /// A reply came from a server that would gain by fewer packets.
  bool met_busy_server = false;
  /// For a busy caller: when it is next worth polling.
  Instant again_at = Instant::max();
};

}  // namespace farheap::client
