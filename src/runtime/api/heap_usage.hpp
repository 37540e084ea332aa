// What a scrape shows of one heap. Gathering it never waits for the pool, and holds up no access.
#pragma once

#include <cstdint>
#include <vector>

#include "farheap/stats.hpp"
#include "runtime/heap/pointer_types.hpp"

namespace farheap::runtime {

class CoreHeap;

struct HeapUsage {
  static HeapUsage of(CoreHeap& heap);

  /// Only the total, the budget and the models' misses.
  HeapStats stats;
  std::uint64_t resident_bytes = 0;
  /// One for all temporaries, and then the hundred with the most accesses, in that order.
  std::vector<Usage> roots;
  std::vector<Usage> pointer_types;
};

}  // namespace farheap::runtime
