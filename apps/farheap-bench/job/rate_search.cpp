#include "job/rate_search.hpp"

namespace farheap::bench {
namespace {

constexpr double kLeastShare = 0.05;

// Steps grow once the answer is clearly far below the flat-out rate.
double step_down(double share) { return share * (share > 0.6 ? 0.95 : 0.85); }

}  // namespace

RunResult RateSearch::run(double flat_out_per_s) const {
  double share = step_down(1);
  while (share > kLeastShare && !probe(share * flat_out_per_s).within_budget())
    share = step_down(share);
  RunResult result = confirm(share * flat_out_per_s);
  for (unsigned i = 1; i < confirmations && share > kLeastShare && !result.within_budget(); ++i) {
    share = step_down(share);
    result = confirm(share * flat_out_per_s);
  }
  return result;
}

}  // namespace farheap::bench
