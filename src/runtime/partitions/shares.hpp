// Cuts the row of partitions into one share of the keys for each keeper.
//
// Dealt whole, eight partitions would give one of seven keepers twice the visits of the others.
// Nor are equal shares equal work, since a few keys are far busier than the rest. So each keeper
// has a weight, which falls while its turns are longer than the others'.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "base/clock.hpp"
#include "runtime/partitions/turn.hpp"

namespace farheap::runtime {

class Shares {
 public:
  using Weight = std::uint8_t;
  static constexpr Weight kFullWeight = 32;
  static constexpr Weight kLeastWeight = 4;

  /// One step for a keeper whose turns keep visits waiting for `delay`.
  static Weight next_weight(Weight weight, Duration delay, Duration mean_delay);

  /// There must be at least one weight.
  void cut(std::size_t partitions, std::span<const Weight> weights);
  std::size_t of_key(std::size_t partition, std::uint64_t hash) const {
    return by_place_[(partition * kPlaces) + (hash % kPlaces)];
  }

 private:
  /// In each partition.
  static constexpr std::size_t kPlaces = 32;

  std::array<std::uint8_t, kMostPartitions * kPlaces> by_place_{};
};

}  // namespace farheap::runtime
