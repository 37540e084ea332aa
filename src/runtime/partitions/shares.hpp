// Cuts a heap's keys into one share for each keeper.
//
// If each keeper has a server, a shard's keys are divided among those whose servers have a copy.
// Otherwise the row of partitions is cut, so that each has few servers. Equal shares are not equal
// work, since a few keys are far busier than the rest. So each keeper has a weight, which falls
// while its turns are longer than the others'.
//
// While a keeper is away, its keys go to those whose servers have them too. They are sending
// requests there anyway. See journal/shared-stops.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/clock.hpp"
#include "runtime/partitions/shard_deal.hpp"
#include "runtime/partitions/turn.hpp"

namespace farheap::runtime {

class Shares {
 public:
  using Weight = std::uint8_t;
  static constexpr Weight kFullWeight = 32;
  static constexpr Weight kLeastWeight = 4;

  /// One step for a keeper whose turns keep visits waiting for `delay`.
  static Weight next_weight(Weight weight, Duration delay, Duration mean_delay, int keepers);

  /// There must be at least one weight. `away` has a bit for each share whose keeper is out of
  /// reach. It is quick if nothing has changed.
  void follow(const ShardDeal& deal, std::span<const Weight> weights, std::uint64_t away = 0);
  std::size_t of_key(std::uint64_t hash) const {
    const auto shard = protocol::shard_of(hash, static_cast<std::uint32_t>(first_places_.size()));
    return by_place_[first_places_[shard] + (hash >> kPlaceShift & (places_ - 1))];
  }

 private:
  /// The bits from here choose the index's partition too. So a keeper looks in only a part of the
  /// index, and has fewer pages and lines to keep in its caches.
  static constexpr int kPlaceShift = 24;

  /// Gives the places to these shares by their weights.
  void cut(std::span<std::uint8_t> places, std::span<const std::uint8_t> shares) const;
  /// Gives the places of those that are away to the rest of `shares`, or else to one other keeper.
  void stand_in(std::span<std::uint8_t> places, std::span<const std::uint8_t> shares,
                std::size_t row) const;

  /// By shard. Shards with the same partition, or the same servers, have the same places.
  std::vector<std::uint32_t> first_places_;
  /// How many each has, which is a power of two.
  std::size_t places_ = 0;
  std::vector<std::uint8_t> by_place_;
  std::vector<Weight> weights_;
  std::uint64_t away_ = 0;
  std::uint64_t revision_ = 0;
  std::shared_ptr<const ServerDeal> servers_;
  std::vector<std::size_t> ranks_;  // Of the keepers' servers, if they have any.
};

}  // namespace farheap::runtime
