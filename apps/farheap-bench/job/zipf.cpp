#include "job/zipf.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "farheap/errors.hpp"

namespace farheap::bench {
namespace {

std::uint64_t to_share(double fraction) {
  return fraction >= 1 ? UINT64_MAX : static_cast<std::uint64_t>(std::max(fraction, 0.0) * 0x1p64);
}

}  // namespace

Zipf::Zipf(std::uint64_t ranks, double exponent) : exponent_(exponent) {
  if (ranks == 0) throw InvalidArgument("there are no keys to draw from: raise --data");
  std::vector<double> weights;
  for (std::uint64_t first = 0; first < ranks; first += bands_.back().width) {
    const std::uint64_t width = std::clamp<std::uint64_t>(first / 16, 1, UINT32_MAX);
    Band band{.first = first,
              .own_share = UINT64_MAX,
              .width = static_cast<std::uint32_t>(std::min(width, ranks - first)),
              .alias = static_cast<std::uint32_t>(bands_.size())};
    band.sure_share = kept_share(band, band.width - 1);
    bands_.push_back(band);
    weights.push_back(band.width * std::pow(static_cast<double>(first + 1), -exponent));
  }
  fill_aliases(std::move(weights));
}

std::uint64_t Zipf::kept_share(const Band& band, std::uint64_t offset) const {
  const auto first = static_cast<double>(band.first + 1);
  return to_share(std::pow(first / (first + static_cast<double>(offset)), exponent_));
}

// The share lies between the first two partial sums of its Taylor series, which nearly always
// decide.
bool Zipf::keeps(const Band& band, std::uint64_t offset, std::uint64_t trial) const {
  const double step = static_cast<double>(offset) / static_cast<double>(band.first + 1);
  const double excess = (static_cast<double>(trial >> 11) * 0x1p-53) - (1 - (exponent_ * step));
  if (excess < 0) return true;
  return excess < exponent_ * (exponent_ + 1) / 2 * step * step &&
         trial <= kept_share(band, offset);
}

// Vose's method: each light column is topped up from a heavy one.
void Zipf::fill_aliases(std::vector<double> weights) {
  const double mean =
      std::reduce(weights.begin(), weights.end()) / static_cast<double>(weights.size());
  std::vector<std::uint32_t> light;
  std::vector<std::uint32_t> heavy;
  for (std::uint32_t i = 0; i < weights.size(); ++i) {
    weights[i] /= mean;
    (weights[i] < 1 ? light : heavy).push_back(i);
  }
  while (!light.empty() && !heavy.empty()) {
    const std::uint32_t column = light.back();
    const std::uint32_t donor = heavy.back();
    light.pop_back();
    bands_[column].own_share = to_share(weights[column]);
    bands_[column].alias = donor;
    weights[donor] -= 1 - weights[column];
    if (weights[donor] < 1) {
      heavy.pop_back();
      light.push_back(donor);
    }
  }
}

}  // namespace farheap::bench
