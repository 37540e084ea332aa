// Finds the highest rate that keeps the latency budget.
//
// Short probes bisect below the flat-out rate. Only a full-length run counts as the result: if it
// fails, the rate comes down and it is run again.
#pragma once

#include <functional>

#include "job/timed_run.hpp"

namespace farheap::bench {

struct RateSearch {
  using Trial = std::function<RunResult(double accesses_per_s)>;

  /// Returns the last full-length run, which is outside the budget if no rate kept it.
  RunResult run(double flat_out_per_s) const;

  Trial probe;
  Trial confirm;
  unsigned bisections = 5;
  unsigned confirmations = 12;
};

}  // namespace farheap::bench
