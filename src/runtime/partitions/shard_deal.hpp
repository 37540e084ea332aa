// Which partition each of a heap's shards is in. Shards go by the server that their reads prefer,
// so that a partition's misses fill one request. No data moves when that changes.
//
// There are two deals, and the reader says which is in force: one by the preferred copies, and a
// wide one by both copies.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "client/read_routes.hpp"
#include "protocol/object.hpp"
#include "runtime/partitions/turn.hpp"

namespace farheap::runtime {

class ShardDeal {
 public:
  ShardDeal(std::size_t partitions, const std::atomic<bool>& reads_widely)
      : partitions_(partitions), reads_widely_(reads_widely) {}

  /// For one thread at a time. The first call comes before any other.
  void follow(const client::ReadRoutes& routes);

  PartitionIndex of_shard(protocol::ShardIndex shard) const {
    return by_shard_[shard][in_force()].load(std::memory_order_relaxed);
  }
  PartitionIndex of_hash(std::uint64_t hash) const {
    return of_shard(protocol::shard_of(hash, static_cast<std::uint32_t>(by_shard_.size())));
  }
  /// The partition whose lane carries this one's reads. Two that have the same server share one,
  /// which halves their requests.
  PartitionIndex sender_for(PartitionIndex partition) const {
    return partition - (paired_[in_force()].load(std::memory_order_relaxed) >> partition & 1);
  }

 private:
  enum Deal : std::uint8_t { kNarrow, kWide };
  template <class T>
  using ByDeal = std::array<std::atomic<T>, 2>;

  Deal in_force() const { return reads_widely_.load(std::memory_order_relaxed) ? kWide : kNarrow; }
  void follow(const client::ReadRoutes& routes, Deal deal);

  std::size_t partitions_;
  const std::atomic<bool>& reads_widely_;
  std::vector<ByDeal<PartitionIndex>> by_shard_;
  /// Those that share the one before.
  ByDeal<PartitionSet> paired_{};
};

}  // namespace farheap::runtime
