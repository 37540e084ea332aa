// What identifies a stored object, and where it goes. Clients and servers must agree on all of it.
#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <cstddef>
#include <cstdint>
#include <string_view>

namespace farheap::protocol {

/// Random, never zero and never reused.
using HeapId = std::uint64_t;
/// Random for each start of a server process, so a restarted server is a different one.
using ServerId = std::uint64_t;
using ContainerId = std::uint64_t;
using ShardIndex = std::uint32_t;

inline constexpr std::size_t kMaxKeyBytes = 1024;
inline constexpr std::size_t kMaxValueBytes = std::size_t{64} << 20;

/// The seed under which one container's keys are hashed.
constexpr std::uint64_t container_seed(HeapId heap, ContainerId container) {
  return heap ^ (container * 0x9E3779B97F4A7C15ULL);
}

inline std::uint64_t key_hash(std::uint64_t seed, std::string_view key) {
  return XXH3_64bits_withSeed(key.data(), key.size(), seed);
}

/// A shard is a range of hashes: the top bits choose it.
constexpr ShardIndex shard_of(std::uint64_t hash, std::uint32_t shard_count) {
  return static_cast<ShardIndex>(((hash >> 32) * shard_count) >> 32);
}

/// Evening out never brings a shard onto the same two servers as its partner. So the partner is the
/// place for what must outlast the shard. An odd last shard is its own.
constexpr ShardIndex partner_of(ShardIndex shard, std::size_t shard_count) {
  return (shard ^ 1U) < shard_count ? shard ^ 1U : shard;
}

/// The bytes of credit that one copy of an object costs. It covers a server's header, index entry
/// and rounding, which for larger objects grows with their size.
constexpr std::uint64_t footprint(std::size_t key_bytes, std::size_t value_bytes) {
  const std::uint64_t bytes = key_bytes + value_bytes;
  return bytes + 56 + (bytes > 256 ? (bytes - 256) / 16 : 0);
}

}  // namespace farheap::protocol
