#include "runtime/partitions/shard_deal.hpp"

#include <algorithm>
#include <map>

namespace farheap::runtime {

void ShardDeal::follow(const client::ReadRoutes& routes) {
  if (by_shard_.empty()) by_shard_ = std::vector<ByDeal<PartitionIndex>>(routes.shards.size());
  follow(routes, kNarrow);
  follow(routes, kWide);
}

void ShardDeal::follow(const client::ReadRoutes& routes, Deal deal) {
  // A shard that cannot be read now stays where it is.
  std::map<protocol::ServerId, std::vector<std::size_t>> by_server;
  for (std::size_t shard = 0; shard < routes.shards.size(); ++shard) {
    const client::ShardRoute& route = routes.shards[shard];
    const std::uint32_t asked = route.servers[deal == kWide ? route.wide_copy : 0];
    if (route.count != 0) by_server[routes.servers[asked].id].push_back(shard);
  }
  // With fewer servers than partitions, each server's shards are spread over several.
  const std::size_t servers = by_server.size();
  std::size_t rank = 0;
  PartitionSet paired = 0;
  for (const auto& [server, shards] : by_server) {
    const std::size_t first = rank * partitions_ / servers;
    const std::size_t count = std::max<std::size_t>((++rank * partitions_ / servers) - first, 1);
    for (std::size_t i = 0; i < shards.size(); ++i) {
      by_shard_[shards[i]][deal].store(static_cast<PartitionIndex>(first + (i % count)),
                                 std::memory_order_relaxed);
    }
    for (std::size_t i = 1; i < count; i += 2) paired |= only_partition(first + i);
  }
  paired_[deal].store(paired, std::memory_order_relaxed);
}

}  // namespace farheap::runtime
