// Which of a heap's shards have lost every copy, as its owner last heard. One may come back.
#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

#include "client/read_routes.hpp"
#include "protocol/object.hpp"

namespace farheap::runtime {

/// Thread-safe once `follow` has been called, which one thread does before the heap opens.
class LostShards {
 public:
  void follow(const client::ReadRoutes& routes) {
    if (lost_.empty()) lost_ = std::vector<std::atomic<bool>>(routes.shards.size());
    std::size_t count = 0;
    for (std::size_t shard = 0; shard < lost_.size(); ++shard) {
      if (!lost_[shard].exchange(routes.shards[shard].lost) && lost_[shard]) ++losses_;
      count += routes.shards[shard].lost ? 1 : 0;
    }
    count_ = count;
  }

  bool any() const { return count_.load(std::memory_order_relaxed) != 0; }
  /// How often a shard has become lost.
  std::uint64_t losses() const { return losses_; }
  bool contains(protocol::ShardIndex shard) const { return lost_[shard]; }
  /// Whether a new object's key can be chosen so that it lies in a sound shard, and has to be.
  bool leave_a_choice() const { return any() && count_ < lost_.size(); }

 private:
  std::vector<std::atomic<bool>> lost_;
  std::atomic<std::size_t> count_{0};
  std::atomic<std::uint64_t> losses_{0};
};

}  // namespace farheap::runtime
