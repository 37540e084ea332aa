#include "runtime/partitions/shard_deal.hpp"

#include <algorithm>
#include <functional>
#include <map>
#include <utility>

namespace farheap::runtime {

void ShardDeal::follow(const client::ReadRoutes& routes) {
  if (by_shard_.empty()) by_shard_ = std::vector<std::atomic<PartitionIndex>>(routes.shards.size());
  // A shard that cannot be read now stays where it is.
  std::map<protocol::ServerId, std::vector<std::size_t>> by_server;
  for (std::size_t shard = 0; shard < routes.shards.size(); ++shard) {
    const client::ShardRoute& route = routes.shards[shard];
    if (route.count != 0) by_server[routes.servers[route.servers[0]].id].push_back(shard);
  }
  std::vector<std::vector<std::size_t>> hands;
  std::size_t total = 0;
  for (auto& [server, shards] : by_server) total += hands.emplace_back(std::move(shards)).size();
  std::ranges::stable_sort(hands, std::greater{}, std::ranges::size);
  const auto nearest_boundary = [&](std::size_t shards) {
    return ((2 * shards * partitions_) + total - 1) / (2 * total);
  };
  // A server gets partitions in proportion to its shards. Those with few share one.
  std::size_t dealt = 0;
  PartitionSet paired = 0;
  for (const std::vector<std::size_t>& shards : hands) {
    const std::size_t start = std::exchange(dealt, dealt + shards.size());
    const std::size_t own = nearest_boundary(dealt) - nearest_boundary(start);
    const std::size_t first =
        own != 0 ? nearest_boundary(start) : (start + dealt) * partitions_ / (2 * total);
    const std::size_t count = std::max<std::size_t>(own, 1);
    for (std::size_t i = 0; i < shards.size(); ++i) {
      by_shard_[shards[i]].store(static_cast<PartitionIndex>(first + (i % count)),
                                 std::memory_order_relaxed);
    }
    for (std::size_t i = 1; i < count; i += 2) paired |= only_bit(first + i);
  }
  paired_.store(paired, std::memory_order_relaxed);
  auto servers = std::make_shared<const ServerDeal>(routes);
  const std::lock_guard lock(servers_lock_);
  servers_.swap(servers);
  ++revision_;
}

}  // namespace farheap::runtime
