// Which partition each of a heap's shards is in. Shards go by the server that their reads prefer,
// so that a partition's misses fill one request. No data moves when that changes.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "base/spin_lock.hpp"
#include "client/read_routes.hpp"
#include "protocol/object.hpp"
#include "runtime/partitions/server_deal.hpp"
#include "runtime/partitions/turn.hpp"

namespace farheap::runtime {

class ShardDeal {
 public:
  explicit ShardDeal(std::size_t partitions) : partitions_(partitions) {}

  /// For one thread at a time. The first call comes before any other.
  void follow(const client::ReadRoutes& routes);

  /// It changes after each `follow`.
  std::uint64_t revision() const { return revision_.load(std::memory_order_acquire); }
  std::shared_ptr<const ServerDeal> servers() const {
    const std::lock_guard lock(servers_lock_);
    return servers_;
  }
  std::size_t partitions() const { return partitions_; }
  std::size_t shards() const { return by_shard_.size(); }
  PartitionIndex of_shard(protocol::ShardIndex shard) const {
    return by_shard_[shard].load(std::memory_order_relaxed);
  }
  PartitionIndex of_hash(std::uint64_t hash) const {
    return of_shard(protocol::shard_of(hash, static_cast<std::uint32_t>(by_shard_.size())));
  }
  /// The partition whose lane carries this one's reads. Two that have the same server share one,
  /// which halves their requests.
  PartitionIndex sender_for(PartitionIndex partition) const {
    return partition - (paired_.load(std::memory_order_relaxed) >> partition & 1);
  }

 private:
  std::size_t partitions_;
  std::vector<std::atomic<PartitionIndex>> by_shard_;
  /// Those that share the one before.
  std::atomic<PartitionSet> paired_{0};
  std::atomic<std::uint64_t> revision_{0};
  alignas(kCacheLineBytes) mutable SpinLock servers_lock_;
  std::shared_ptr<const ServerDeal> servers_;
};

}  // namespace farheap::runtime
