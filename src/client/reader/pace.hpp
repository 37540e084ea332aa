// How eagerly a thread that polls should serve the links, and what came of it.
#pragma once

#include <chrono>

#include "base/clock.hpp"

namespace farheap::client {

struct Pace {
  static constexpr Duration kLongestGather = std::chrono::microseconds(48);

  /// The least time between two packets to one server. It is zero unless the caller's core is short
  /// of time.
  Duration gather_time{};
  /// The caller has a task to get back to, so it serves only the links that its core attends.
  bool is_busy = false;
};

struct Polled {
  bool replied = false;
  /// When a link that the caller attends next has something for it to do.
  Instant again_at = Instant::max();
};

}  // namespace farheap::client
