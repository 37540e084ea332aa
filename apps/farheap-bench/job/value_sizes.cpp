#include "job/value_sizes.hpp"

#include <algorithm>
#include <boost/math/special_functions/erf.hpp>
#include <cmath>
#include <numbers>

namespace farheap::bench {

ValueSizes::ValueSizes(double mean_bytes, double sigma)
    : mu_(std::log(mean_bytes) - (sigma * sigma / 2)), sigma_(sigma) {
  for (std::size_t step = 1; step < kSteps; ++step) {
    edges_[step] = static_cast<float>(quantile(static_cast<double>(step) / kSteps));
  }
}

// Half a byte over, so that truncating it rounds.
double ValueSizes::quantile(double fraction) const {
  const double normal = -std::numbers::sqrt2 * boost::math::erfc_inv(2 * fraction);
  return std::max(std::exp(mu_ + (sigma_ * normal)), 1.0) + 0.5;
}

std::uint32_t ValueSizes::in_tail(std::uint64_t hash) const {
  return static_cast<std::uint32_t>(quantile((static_cast<double>(hash >> 24) + 0.5) * 0x1p-40));
}

}  // namespace farheap::bench
