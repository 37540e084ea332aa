// How eagerly a thread that polls should serve the links. A busy thread does best to send fewer and
// fuller packets, and to leave each link where it is.
#pragma once

#include <chrono>

#include "base/clock.hpp"

namespace farheap::client {

struct Pace {
  static constexpr Duration kLeastPatience = std::chrono::microseconds(2);

  /// The least time between two packets to one server.
  Duration gather_time{};
  /// How long a link's attendant may stay away before the caller takes over.
  Duration patience = kLeastPatience;
  /// The caller has tasks to run, and polls between them.
  bool is_busy = false;
};

}  // namespace farheap::client
