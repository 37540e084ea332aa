#include "runtime/partitions/server_deal.hpp"

#include <algorithm>
#include <map>
#include <numeric>
#include <tuple>

namespace farheap::runtime {

ServerDeal::ServerDeal(const client::ReadRoutes& routes) {
  std::vector<bool> is_preferred(routes.servers.size());
  std::vector<std::ptrdiff_t> second_copies(routes.servers.size());
  for (const client::ShardRoute& route : routes.shards) {
    if (route.count != 0) is_preferred[route.servers[0]] = true;
    if (may_ask_either(route)) ++second_copies[route.servers[1]];
  }
  width_ = static_cast<std::size_t>(std::ranges::count(is_preferred, true));
  std::vector<std::size_t> ranked(routes.servers.size());
  std::iota(ranked.begin(), ranked.end(), 0);
  std::ranges::sort(ranked, {}, [&](std::size_t server) {
    return std::tuple(!is_preferred[server], is_preferred[server] ? 0 : -second_copies[server],
                      routes.servers[server].id);
  });
  std::vector<std::size_t> ranks(ranked.size());
  for (std::size_t rank = 0; rank < ranked.size(); ++rank) {
    ranks[ranked[rank]] = rank;
    if (rank < width_ || (rank < 2 * width_ && second_copies[ranked[rank]] != 0))
      servers_.push_back(routes.servers[ranked[rank]].id);
  }
  copies_.resize(ranked.size());
  std::map<std::array<std::size_t, 2>, std::size_t> known;
  for (const client::ShardRoute& route : routes.shards) {
    std::array both{kNoRank, kNoRank};
    if (route.count != 0) {
      both = {ranks[route.servers[0]], ranks[route.servers[may_ask_either(route) ? 1 : 0]]};
      ++copies_[both[0]];
      if (both[1] != both[0]) ++copies_[both[1]];
    }
    const auto [place, is_new] = known.try_emplace(both, pairs_.size());
    if (is_new) pairs_.push_back({both});
    ++pairs_[pair_by_shard_.emplace_back(place->second)].shards;
  }
}

// A keeper with a little under an even share costs the others far less than having no deal would.
bool ServerDeal::holds_enough(std::size_t rank, std::size_t keepers, std::size_t of_keepers) const {
  return 4 * copies_[rank] * of_keepers > 3 * keepers * pair_by_shard_.size();
}

std::vector<std::size_t> ServerDeal::ranks_for(std::size_t keepers) const {
  if (keepers < width_) return {};
  std::vector<std::size_t> ranks;
  std::vector<std::size_t> seats(copies_.size());
  for (std::size_t rank = 0; rank < servers_.size() && ranks.size() < keepers; ++rank) {
    if (!holds_enough(rank, 1, keepers)) continue;
    ranks.push_back(rank);
    seats[rank] = 1;
  }
  const std::vector<std::size_t> used = ranks;
  while (!used.empty() && ranks.size() < keepers) {
    const std::size_t rank = std::ranges::max(used, [&](std::size_t a, std::size_t b) {
      return copies_[a] * (seats[b] + 1) < copies_[b] * (seats[a] + 1);
    });
    if (!holds_enough(rank, ++seats[rank], keepers)) return {};
    ranks.push_back(rank);
  }
  return can_shed_work(seats, keepers) ? ranks : std::vector<std::size_t>();
}

// Every keeper must be able to take less than an even share, and few shards may be left to all.
bool ServerDeal::can_shed_work(std::span<const std::size_t> seats, std::size_t keepers) const {
  std::vector<std::size_t> least(seats.size());
  std::size_t unserved = 0;
  for (const auto& [ranks, shards] : pairs_) {
    const auto [first, second] = ranks;
    if (first == kNoRank) continue;
    if (seats[first] == 0) {
      (seats[second] == 0 ? unserved : least[second]) += shards;
    } else if (first == second || seats[second] == 0) {
      least[first] += shards;
    }
  }
  for (std::size_t rank = 0; rank < seats.size(); ++rank) {
    if (seats[rank] != 0 && least[rank] * keepers >= seats[rank] * pair_by_shard_.size())
      return false;
  }
  return unserved * keepers < pair_by_shard_.size();
}

ServerDeal::Seat ServerDeal::of_keeper(std::size_t keeper, std::size_t keepers) const {
  const std::vector<std::size_t> ranks = ranks_for(keepers);
  if (keeper >= ranks.size()) return {};
  const auto earlier = std::ranges::count(std::span(ranks).first(keeper), ranks[keeper]);
  return {servers_[ranks[keeper]], static_cast<std::uint32_t>(earlier)};
}

}  // namespace farheap::runtime
