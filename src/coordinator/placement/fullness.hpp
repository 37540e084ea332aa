// How full the servers that take shards are, and the levels at which placement changes its mind.
//
// The levels are in order: balanced < comfortable < crowded. Heaps widen only above the last, and
// gather only below the middle one, so the two never undo each other. All rise with the mean, since
// widening a heap is no help when every server is as full.
#pragma once

#include <algorithm>
#include <cstddef>

#include "coordinator/state/roster.hpp"
#include "protocol/owner_label.hpp"

namespace farheap::coordinator {

/// The share of its capacity that a server will use once its transfers end, with `more_bytes` too.
inline double fullness(const Server& server, double more_bytes = 0) {
  return (server.settled_bytes() + more_bytes) / server.capacity();
}

struct PoolFullness {
  static constexpr double kTolerance = 0.08;
  static constexpr double kLeastCrowded = 0.7;
  static constexpr double kLeastCrowdedIfAsked = 0.9;

  explicit PoolFullness(Roster& roster) {
    double capacity = 1;
    for (const auto& [id, server] : roster.servers()) {
      if (!server.takes_shards()) continue;
      ++servers;
      bytes += server.settled_bytes();
      capacity += server.capacity();
    }
    mean = std::min(bytes / capacity, 1.0);
  }

  /// The levels for moves of this heap. One that has asked for its read width keeps it for longer.
  PoolFullness for_heap(const protocol::HeapRecord& record) const {
    PoolFullness levels = *this;
    if (protocol::asked_read_width(record) != 0) levels.least_crowded = kLeastCrowdedIfAsked;
    return levels;
  }

  /// Above it, shards move away if that widens no heap.
  double balanced() const { return mean + std::min(mean * kTolerance, (1 - mean) / 6); }
  /// Up to it, a server takes shards that narrow their heap.
  double comfortable() const { return std::max(least_crowded - 0.05, mean + ((1 - mean) / 3)); }
  /// Above it, the server matters more than the width of its heaps.
  double crowded() const { return std::max(least_crowded, mean + ((1 - mean) / 2)); }

  std::size_t servers = 0;
  double bytes = 0;
  double mean = 0;
  double least_crowded = kLeastCrowded;
};

}  // namespace farheap::coordinator
