// Brings local memory to its steady state before a timed run.
#pragma once

#include <fmt/format.h>

#include <cstdint>

#include "base/clock.hpp"
#include "farheap/function_ref.hpp"
#include "harness/report.hpp"
#include "job/run_result.hpp"

namespace farheap::bench {

/// --longest-warm-up. A slow build would need many minutes for the misses that a warm-up asks for.
inline Duration& longest_warm_up() {
  static Duration longest{};  // Zero is no limit.
  return longest;
}

/// Runs slices until they have had this many misses, or those have all but stopped. Returns the
/// rate of the last.
inline double warm_up(FunctionRef<RunResult()> run_slice, std::uint64_t enough_misses) {
  constexpr double kNegligibleMissRatio = 0.005;
  const Instant began = Clock::now();
  for (std::uint64_t misses = 0;;) {
    const RunResult slice = run_slice();
    misses += slice.counters.misses;
    if (misses >= enough_misses || slice.miss_ratio() < kNegligibleMissRatio) {
      return slice.accesses_per_s();
    }
    if (longest_warm_up() != Duration::zero() && Clock::now() - began >= longest_warm_up()) {
      note(fmt::format("the warm-up was cut short at {} of {} misses", misses, enough_misses));
      return slice.accesses_per_s();
    }
  }
}

}  // namespace farheap::bench
