// What containers cost a server beyond their objects. It keeps a table for each container that has
// an object in a shard.
#pragma once

#include <cstddef>
#include <cstdint>

namespace farheap::protocol {

inline constexpr std::uint64_t kTableFootprint = 320;
/// So many tables in each shard are free, so most heaps pay for their objects alone.
inline constexpr std::size_t kFreeTables = 16;

constexpr std::uint64_t tables_footprint(std::size_t tables) {
  return tables > kFreeTables ? (tables - kFreeTables) * kTableFootprint : 0;
}

}  // namespace farheap::protocol
