// The choices that an operator can make about placement and failure detection.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

#include "base/clock.hpp"
#include "protocol/heap_record.hpp"
#include "protocol/server_control.hpp"

namespace farheap::coordinator {

struct Policy {
  /// How many servers hold a new heap's preferred copies, and how many its second copies.
  std::uint32_t read_width = 4;
  std::uint32_t scatter_width = 4;
  std::uint32_t shard_count = protocol::kDefaultShardCount;
  /// The silence after which a server is replaced. It is a quarter of this when a client cannot
  /// reach the server either, and nothing when the server's port refuses connections.
  Duration server_timeout = std::chrono::seconds(3);
  /// How long the shards of a server with a disk wait for it, once it has been stopped on purpose.
  /// With zero, it is drained as one with no disk is.
  Duration restart_wait = std::chrono::minutes(30);
  /// The silence after which a heap's owner can be replaced without `take_over`.
  Duration owner_timeout = std::chrono::seconds(3);
  /// Whether shards move to even out the servers. They always move off a full one.
  bool rebalance = true;
  /// A server that is busier than this may have reads moved away.
  std::uint32_t hot_percent = protocol::kHotPercent;
  /// Of all published heaps. One version may have half, so that its readers can all open the next.
  std::size_t most_readers = 65536;
};

}  // namespace farheap::coordinator
