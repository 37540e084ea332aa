// Empties a container in one shard with one record.
//
// A drop travels as the erasure of a key in a reserved container. So it is numbered, saved,
// levelled, repaired and forgotten just as any tombstone is. For as long as a server keeps that
// tombstone, it takes none of the container's objects up to the drop's version.
//
//   key: u64 container | u64 owner epoch | u64 number | u32 salt, which leads it to its shard
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "protocol/data_messages.hpp"

namespace farheap::protocol {

/// No ID that an owner issues ends in 32 zero bits.
inline constexpr ContainerId kDropsContainer = ContainerId{1} << 63;

struct ContainerDrop {
  ContainerId container = 0;
  /// Objects and tombstones up to this version go. A new owner that rewrites the drop keeps it.
  Version through;
  std::uint32_t salt = 0;
  FARHEAP_FIELDS(container, through, salt)

  /// Empty unless it is such a key.
  static std::optional<ContainerDrop> of(ContainerId record_container, std::string_view key) {
    if (record_container != kDropsContainer) return std::nullopt;
    const auto drop = decode<ContainerDrop>(key);
    return drop && drop->container != kDropsContainer ? drop : std::nullopt;
  }

  /// Chooses the salt.
  std::string key_in(HeapId heap, ShardIndex shard, std::uint32_t shard_count) {
    for (std::string key;; ++salt) {
      key.clear();
      WireWriter(key).put(*this);
      const std::uint64_t hash = key_hash(container_seed(heap, kDropsContainer), key);
      if (shard_of(hash, shard_count) == shard) return key;
    }
  }
};

}  // namespace farheap::protocol
