// The hashes that a page of a scan stands for. A page that strays from them would give keys twice,
// or leave some out, so the other copy is asked instead.
#pragma once

#include <cstdint>
#include <optional>

#include "protocol/object.hpp"

namespace farheap::client {

struct PageSpan {
  protocol::ShardIndex shard = 0;
  std::uint32_t shard_count = 1;
  std::uint64_t from_hash = 0;             // As asked.
  std::optional<std::uint64_t> next_hash;  // As answered.

  bool advances() const { return !next_hash || *next_hash > from_hash; }
  bool contains(std::uint64_t hash) const {
    return hash >= from_hash && (!next_hash || hash < *next_hash) &&
           protocol::shard_of(hash, shard_count) == shard;
  }
};

}  // namespace farheap::client
