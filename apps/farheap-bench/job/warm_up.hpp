// Brings local memory to its steady state before a timed run.
#pragma once

#include <cstdint>

#include "farheap/function_ref.hpp"
#include "job/run_result.hpp"

namespace farheap::bench {

/// Runs slices until they have had this many misses, or those have all but stopped. Returns the
/// rate of the last.
inline double warm_up(FunctionRef<RunResult()> run_slice, std::uint64_t enough_misses) {
  constexpr double kNegligibleMissRatio = 0.005;
  for (std::uint64_t misses = 0;;) {
    const RunResult slice = run_slice();
    misses += slice.counters.misses;
    if (misses >= enough_misses || slice.miss_ratio() < kNegligibleMissRatio) {
      return slice.accesses_per_s();
    }
  }
}

}  // namespace farheap::bench
