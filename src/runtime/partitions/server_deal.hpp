// Which one server each keeper reads from, when that can be arranged.
//
// A keeper's misses then fill one request, on a socket that no other thread uses. Reads keep to the
// servers of preferred copies, whose number is the heap's width, until there are more keepers than
// those. Each further keeper would send requests of its own anyway, so it gets a server of second
// copies, up to twice the width in all. A server that holds too little for a keeper, such as one
// that has just restarted, is left out. It never changes, and every thread works it out alike.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "client/read_routes.hpp"

namespace farheap::runtime {

class ServerDeal {
 public:
  /// Some shards' servers that may be asked, as their ranks. A lone one comes twice.
  struct Pair {
    std::array<std::size_t, 2> ranks;
    std::size_t shards = 0;
  };
  struct Seat {
    /// Zero if the keeper has none.
    protocol::ServerId server = 0;
    /// How many earlier keepers have the same.
    std::uint32_t turn = 0;
  };
  /// For shards that cannot be read now.
  static constexpr std::size_t kNoRank = SIZE_MAX;

  explicit ServerDeal(const client::ReadRoutes& routes);

  /// The rank of each keeper's server. It is empty if one server each would leave the keepers no
  /// way to even out their work.
  std::vector<std::size_t> ranks_for(std::size_t keepers) const;
  Seat of_keeper(std::size_t keeper, std::size_t keepers) const;
  std::span<const Pair> pairs() const { return pairs_; }
  std::size_t pair_of(protocol::ShardIndex shard) const { return pair_by_shard_[shard]; }

 private:
  bool holds_enough(std::size_t rank, std::size_t keepers, std::size_t of_keepers) const;
  /// `seats` has the number of keepers for each rank.
  bool can_shed_work(std::span<const std::size_t> seats, std::size_t keepers) const;

  /// By rank. Those with preferred copies come first.
  std::vector<protocol::ServerId> servers_;
  /// By rank, how many shards each may be asked for.
  std::vector<std::size_t> copies_;
  std::size_t width_ = 0;
  std::vector<Pair> pairs_;
  std::vector<std::size_t> pair_by_shard_;
};

}  // namespace farheap::runtime
