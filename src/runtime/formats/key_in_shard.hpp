// Makes up a key that lies in a chosen shard, for a record that must not share another's fate.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "protocol/object.hpp"
#include "protocol/wire.hpp"

namespace farheap::runtime {

/// `stem`, and the least 64-bit number that puts the key in that shard. `seed` is the container's.
inline std::string key_in_shard(std::uint64_t seed, std::string_view stem,
                                protocol::ShardIndex shard, std::uint32_t shard_count) {
  std::string key(stem);
  key.resize(stem.size() + sizeof(std::uint64_t));
  for (std::uint64_t number = 0;; ++number) {
    protocol::store(&key[stem.size()], number);
    if (protocol::shard_of(protocol::key_hash(seed, key), shard_count) == shard) return key;
  }
}

}  // namespace farheap::runtime
