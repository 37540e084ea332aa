// Which of a heap's shards have lost every copy, as its owner last heard, and which would be lost
// together. One may come back.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <tuple>
#include <utility>
#include <vector>

#include "client/read_routes.hpp"
#include "protocol/object.hpp"

namespace farheap::runtime {

/// Thread-safe once `follow` has been called, which one thread does before the heap opens.
class LostShards {
 public:
  void follow(const client::ReadRoutes& routes) {
    if (lost_.empty()) {
      lost_ = std::vector<std::atomic<bool>>(routes.shards.size());
      may_return_ = std::vector<std::atomic<bool>>(routes.shards.size());
      holders_ = std::vector<Holders>(routes.shards.size());
    }
    std::size_t count = 0;
    for (std::size_t shard = 0; shard < lost_.size(); ++shard) {
      const client::ShardRoute& route = routes.shards[shard];
      if (lost_[shard] != route.lost || may_return_[shard] != route.may_return) ++changes_;
      may_return_[shard] = route.may_return;
      if (!lost_[shard].exchange(route.lost) && route.lost) ++losses_;
      count += route.lost ? 1 : 0;
      const std::vector<protocol::ServerId>& holders = routes.holders[shard];
      for (std::size_t copy = 0; copy < holders_[shard].size(); ++copy) {
        holders_[shard][copy] = !route.lost && copy < holders.size() ? holders[copy] : 0;
      }
    }
    count_ = count;
    can_others_save_ = std::ranges::all_of(routes.shards, [](const client::ShardRoute& route) {
      return route.lost || route.can_save;
    });
  }

  bool any() const { return count_.load(std::memory_order_relaxed) != 0; }
  /// Whether the owner is connected to every member of the other shards.
  bool can_others_save() const { return can_others_save_; }
  /// How often a shard has become lost.
  std::uint64_t losses() const { return losses_; }
  /// It rises just before `contains` or `may_return` changes.
  std::uint64_t changes() const { return changes_; }
  bool contains(protocol::ShardIndex shard) const { return lost_[shard]; }
  /// For a shard that has been found lost: whether that may not be for good.
  bool may_return(protocol::ShardIndex shard) const { return may_return_[shard]; }
  /// Whether a new object's key can be chosen so that it lies in a sound shard, and has to be.
  bool leave_a_choice() const { return any() && count_ < lost_.size(); }
  /// The next shard with the most servers that this one lacks, unless none has any.
  std::optional<protocol::ShardIndex> furthest_from(protocol::ShardIndex shard) const {
    const Holders& own = holders_[shard];
    const auto is_another = [&](protocol::ServerId server) {
      return server != 0 && server != own[0] && server != own[1];
    };
    std::optional<protocol::ShardIndex> furthest;
    std::ptrdiff_t most = 0;
    for (std::size_t step = 1; step < holders_.size() && most < std::ssize(own); ++step) {
      const std::size_t other = (shard + step) % holders_.size();
      const std::ptrdiff_t others = std::ranges::count_if(holders_[other], is_another);
      if (others > most) furthest = static_cast<protocol::ShardIndex>(other);
      most = std::max(most, others);
    }
    return furthest;
  }
  /// The same, but its partner if that is on another pair, since evening out keeps it so.
  std::optional<protocol::ShardIndex> kept_apart_from(protocol::ShardIndex shard) const {
    const std::array both{shard, protocol::partner_of(shard, holders_.size())};
    return count_servers(both) > std::tuple_size_v<Holders> ? both[1] : furthest_from(shard);
  }
  /// How many servers have complete copies of these shards.
  std::size_t count_servers(std::span<const protocol::ShardIndex> shards) const {
    std::set<protocol::ServerId> servers;
    for (const protocol::ShardIndex shard : shards) {
      servers.insert(holders_[shard].begin(), holders_[shard].end());
    }
    return servers.size() - servers.count(0);
  }
  /// Up to `count` shards that are on as many servers as can be, and else on different pairs. Each
  /// comes with its partner, which the pool keeps on another pair. Among equals they lie far apart,
  /// since a pool evens out by moving runs of neighbours.
  std::vector<protocol::ShardIndex> choose_scattered(std::size_t count) const {
    std::vector<protocol::ShardIndex> chosen;
    while (chosen.size() < std::min(count, holders_.size())) {
      std::optional<std::pair<std::size_t, std::size_t>> best;
      std::vector<protocol::ShardIndex> best_choice;
      const std::size_t first = chosen.size() * holders_.size() / count;
      for (std::size_t step = 0; step < holders_.size(); ++step) {
        const auto shard = static_cast<protocol::ShardIndex>((first + step) % holders_.size());
        if (std::ranges::count(chosen, shard) != 0) continue;
        std::vector choice = chosen;
        choice.push_back(shard);
        const protocol::ShardIndex partner = protocol::partner_of(shard, holders_.size());
        if (partner != shard && choice.size() < count) choice.push_back(partner);
        const std::pair worth(count_servers(choice), sum_of_distances(choice));
        if (worth > best) std::tie(best, best_choice) = std::pair(worth, choice);
      }
      chosen = std::move(best_choice);
    }
    return chosen;
  }

 private:
  /// The servers of a shard's complete copies, or zeros.
  using Holders = std::array<std::atomic<protocol::ServerId>, 2>;

  std::size_t sum_of_distances(std::span<const protocol::ShardIndex> shards) const {
    std::size_t sum = 0;
    for (const protocol::ShardIndex one : shards) {
      for (const protocol::ShardIndex other : shards) sum += count_servers(std::array{one, other});
    }
    return sum;
  }

  std::vector<Holders> holders_;
  std::vector<std::atomic<bool>> lost_;
  std::vector<std::atomic<bool>> may_return_;
  std::atomic<std::size_t> count_{0};
  std::atomic<std::uint64_t> losses_{0};
  std::atomic<std::uint64_t> changes_{0};
  std::atomic<bool> can_others_save_{false};
};

}  // namespace farheap::runtime
