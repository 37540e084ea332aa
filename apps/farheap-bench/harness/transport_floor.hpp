// What the kernel's loopback allows, with no protocol, sealing or store: the floor for remote
// calls.
#pragma once

#include <cstddef>
#include <cstdint>

#include "harness/cpus.hpp"
#include "harness/histogram.hpp"

namespace farheap::bench {

enum class Carrier : std::uint8_t { kUdp, kTcp };

/// Between two polling threads on the first two of `cpus`.
Histogram time_round_trips(std::size_t request_bytes, std::size_t reply_bytes, std::size_t count,
                           const Cpus& cpus, Carrier carrier = Carrier::kUdp);

struct TransportFloor {
  /// Between two polling threads on the first two of `cpus`.
  static TransportFloor measure(const Cpus& cpus);

  double streamed_ns(std::size_t bytes) const { return ns_per_byte * static_cast<double>(bytes); }
  double fetched_ns(std::size_t bytes) const { return round_trip_ns + streamed_ns(bytes); }

  double round_trip_ns = 0;
  double ns_per_byte = 0;
};

}  // namespace farheap::bench
