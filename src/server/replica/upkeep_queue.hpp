// The shards in which one worker has tombstones to forget or tables to sweep. They take turns.
#pragma once

#include <deque>
#include <memory>

#include "server/replica/heap_copy.hpp"
#include "server/replica/outputs.hpp"

namespace farheap::server {

class UpkeepQueue {
 public:
  /// Takes the shard if it needs upkeep, and no other worker has it.
  void offer(const std::shared_ptr<HeapCopy>& heap, protocol::ShardIndex shard) {
    if (heap->shard(shard).claim_upkeep()) shards_.push_back({heap, shard});
  }

  /// Does a few microseconds of it, and returns whether there was any.
  bool step(Lane& lane) {
    if (shards_.empty()) return false;
    ShardName next = std::move(shards_.front());
    shards_.pop_front();
    const auto [more, freed_bytes] = next.heap->shard(next.shard).keep_up(lane);
    if (freed_bytes != 0) next.heap->book_change(-static_cast<std::int64_t>(freed_bytes));
    if (more) shards_.push_back(std::move(next));
    return true;
  }

  /// Forgets tombstones faster than a writer makes them, however busy the worker is.
  void keep_pace(Lane& lane, Outputs& outputs, std::size_t erasures) {
    constexpr std::size_t kErasuresPerStep = 8;  // A step forgets twice as many.
    for (std::size_t done = 0; done < erasures && step(lane); done += kErasuresPerStep) {
      lane.quiesce();
      outputs.serve_reads();
    }
  }

 private:
  struct ShardName {
    std::shared_ptr<HeapCopy> heap;
    protocol::ShardIndex shard;
  };

  std::deque<ShardName> shards_;
};

}  // namespace farheap::server
