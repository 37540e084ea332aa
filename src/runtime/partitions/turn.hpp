// A partition is some of each heap's shards, with all the work that they bring: visits, reads,
// eviction and saving. Busy threads share the partitions out, and serve their own in short turns.
//
// Who serves a partition decides only whose cache its state is in. Every part keeps its own locks,
// so any thread may do any of the work at any time, and two may differ on whose it is.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/bits.hpp"
#include "base/clock.hpp"

namespace farheap::runtime {

using PartitionIndex = std::uint8_t;
inline constexpr std::size_t kMostPartitions = 64;

/// A bit for each partition.
using PartitionSet = std::uint64_t;

/// A busy thread takes one every few microseconds. Each stage does a slice of what is due, and
/// never waits.
struct Turn {
  Instant now;
  std::uint32_t thread_number = 0;
  /// Those that the thread keeps, and those whose keeper it stands in for.
  PartitionSet partitions = 0;
  /// Its last turn found nothing to do, so work that is not yet due costs nobody anything.
  bool is_idle = false;
};

}  // namespace farheap::runtime
