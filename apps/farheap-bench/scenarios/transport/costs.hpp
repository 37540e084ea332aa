// What the transport costs by itself, over loopback, with one polling core at each end.
#pragma once

#include <cstddef>

#include "base/clock.hpp"
#include "harness/cpus.hpp"
#include "harness/report.hpp"

namespace farheap::bench {

struct Trial {
  Duration length;
  Cpus cpus;
};

/// Sealing one message and opening it again, with no socket.
Report time_sealing(const Trial& trial, std::size_t message_bytes);
/// Requests and replies on one channel, with `window` of them in flight.
Report time_datagrams(const Trial& trial, std::size_t reply_bytes, unsigned window);
/// One connection that carries frames one way as fast as it can.
Report time_stream(const Trial& trial, std::size_t frame_bytes);
/// The time to open a connection, and its memory once idle, for both ends together.
Report time_connections(unsigned count);

}  // namespace farheap::bench
