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
  std::map<std::array<std::size_t, 2>, std::size_t> known;
  for (const client::ShardRoute& route : routes.shards) {
    std::array both{kNoRank, kNoRank};
    if (route.count != 0)
      both = {ranks[route.servers[0]], ranks[route.servers[may_ask_either(route) ? 1 : 0]]};
    const auto [place, is_new] = known.try_emplace(both, pairs_.size());
    if (is_new) pairs_.push_back({both});
    ++pairs_[pair_by_shard_.emplace_back(place->second)].shards;
  }
}

// A server's keepers must be able to take both less and more than an even share.
std::size_t ServerDeal::servers_for(std::size_t keepers) const {
  if (keepers < width_) return 0;
  const std::size_t used = std::min(keepers, servers_.size());
  for (std::size_t rank = 0; rank < used; ++rank) {
    std::size_t least = 0;
    std::size_t most = 0;
    for (const auto& [ranks, shards] : pairs_) {
      if (ranks[0] != rank && ranks[1] != rank) continue;
      most += shards;
      if (ranks[0] == ranks[1] || ranks[1] >= used) least += shards;
    }
    const std::size_t its_keepers = (keepers - rank + used - 1) / used;
    const std::size_t even = its_keepers * pair_by_shard_.size();
    if (least * keepers >= even || most * keepers <= even) return 0;
  }
  return used;
}

ServerDeal::Seat ServerDeal::of_keeper(std::size_t keeper, std::size_t keepers) const {
  const std::size_t used = keeper < keepers ? servers_for(keepers) : 0;
  if (used == 0) return {};
  return {servers_[keeper % used], static_cast<std::uint32_t>(keeper / used)};
}

}  // namespace farheap::runtime
