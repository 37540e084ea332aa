// Finds the highest rate that keeps the latency budget.
//
// Short probes step down from the flat-out rate, so one that the machine spoils costs only a step.
// Only a full-length run counts as the result: if it fails, the rate comes down again.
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
  unsigned confirmations = 12;
};

}  // namespace farheap::bench
