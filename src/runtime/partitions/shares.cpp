#include "runtime/partitions/shares.hpp"

#include <chrono>
#include <numeric>

namespace farheap::runtime {

// Keys that move must be loaded into another cache, so small differences are let be.
Shares::Weight Shares::next_weight(Weight weight, Duration delay, Duration mean_delay) {
  constexpr Duration kTrifle = std::chrono::nanoseconds(500);
  const Duration excess = delay - mean_delay - kTrifle;
  if (excess > mean_delay / 16 && weight > kLeastWeight) return weight - 1;
  return excess < Duration::zero() && weight < kFullWeight ? weight + 1 : weight;
}

// A place goes to the share that its middle is in.
void Shares::cut(std::size_t partitions, std::span<const Weight> weights) {
  const std::size_t places = partitions * kPlaces;
  const std::size_t total = std::accumulate(weights.begin(), weights.end(), std::size_t{0});
  std::size_t place = 0;
  std::size_t so_far = 0;
  for (std::size_t share = 0; share < weights.size(); ++share) {
    for (so_far += weights[share]; ((2 * place) + 1) * total < 2 * so_far * places; ++place) {
      by_place_[place] = static_cast<std::uint8_t>(share);
    }
  }
}

}  // namespace farheap::runtime
