// Prepays the tables that servers keep for each container in each shard. Thread-safe.
//
// The owner cannot know which tables exist, so a container's first allocation in a shard pays for
// one. The next barrier or settling ends that, since the servers' balances then show what it really
// cost.
#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

#include "protocol/object.hpp"
#include "protocol/table_footprint.hpp"

namespace farheap::runtime {

/// The shards in which one container has paid.
class PaidTables {
 public:
  explicit PaidTables(std::uint32_t shard_count) : words_((shard_count + 63) / 64) {}

  /// What an allocation in the shard must pay besides its own cost.
  std::uint64_t due(protocol::ShardIndex shard) const {
    const std::uint64_t word = words_[shard / 64].load(std::memory_order_relaxed);
    return ((word >> (shard % 64)) & 1) != 0 ? 0 : protocol::kTableFootprint;
  }
  void add(protocol::ShardIndex shard) { words_[shard / 64] |= std::uint64_t{1} << (shard % 64); }
  /// For a container that has been emptied, and so has lost its tables.
  void clear() {
    for (auto& word : words_) word = 0;
  }

 private:
  std::vector<std::atomic<std::uint64_t>> words_;
};

}  // namespace farheap::runtime
