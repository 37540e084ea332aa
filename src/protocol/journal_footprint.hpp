// What the journal of some atomic groups costs in the pool.
#pragma once

#include <cstdint>

#include "protocol/object.hpp"

namespace farheap::protocol {

inline constexpr ContainerId kJournalContainer = 5;

struct JournalFootprint {
  /// Of each of its three copies: the pieces, their spares and the shards' shares.
  std::uint64_t copy_bytes = 0;
  std::uint64_t piece_bytes = 0;
  /// Of a share that is empty.
  std::uint64_t bytes_per_shard = 0;
};

}  // namespace farheap::protocol
