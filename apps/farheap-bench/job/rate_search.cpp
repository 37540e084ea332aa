#include "job/rate_search.hpp"

namespace farheap::bench {
namespace {

// One stall of the machine can spoil a short probe, so a near miss gets a second one.
bool passes(const RateSearch::Trial& probe, double rate) {
  const RunResult first = probe(rate);
  if (first.within_budget()) return true;
  return first.tally.latency.quantile_us(0.9) < to_us(kLatencyBudget) &&
         probe(rate).within_budget();
}

}  // namespace

RunResult RateSearch::run(double flat_out_per_s) const {
  double good = 0;
  double bad = flat_out_per_s;
  for (unsigned i = 0; i < bisections; ++i) {
    const double rate = (good + bad) / 2;
    (passes(probe, rate) ? good : bad) = rate;
  }
  if (good == 0) return confirm(bad);
  RunResult result = confirm(good);
  for (unsigned i = 1; i < confirmations && !result.within_budget(); ++i) {
    good *= i < 3 ? 0.95 : 0.9;
    result = confirm(good);
  }
  return result;
}

}  // namespace farheap::bench
