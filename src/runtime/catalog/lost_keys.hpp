// Tells the keys of lost shards, without asking the pool. What is written there cannot be read
// back.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "farheap/errors.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::runtime {

inline bool is_in_lost_shard(const Space& space, std::string_view key) {
  const OpenHeap& heap = space.heap();
  return heap.lost_shards().any() && heap.lost_shards().contains(heap.shard_of(space.hash(key)));
}

/// The same, or in one of a heap that this one comes from. There a write can be read back.
inline bool may_be_lost(const Space& space, std::string_view key) {
  return is_in_lost_shard(space, key) ||
         space.heap().catalog().inherited_losses().affect(space.id(), key, /*is_mirrored=*/false);
}

/// Whether a scan or a count must fail, for a shard of this heap or of one that it comes from.
inline bool may_lack_keys(const Space& space) {
  const OpenHeap& heap = space.heap();
  return heap.lost_shards().any() || heap.catalog().inherited_losses().affect(space.id());
}

/// Whether a write of this key could not be read back, not even from a mirror.
inline bool is_out_of_reach(const Space& space, std::string_view key) {
  return is_in_lost_shard(space, key) &&
         !(space.has_mirrors(key) && space.heap().catalog().mirrors().serve());
}

/// For a write that is about to replace sound data. `refusal` says what cannot be done.
inline void require_sound_shard(const Space& space, std::string_view key,
                                std::string_view refusal) {
  if (!is_out_of_reach(space, key)) return;
  throw DataLost(std::string(refusal) + " would lie in a shard that has lost every copy");
}

/// For a new object that may as well have another key.
inline bool should_avoid(const Space& space, std::string_view key) {
  return space.heap().lost_shards().leave_a_choice() && is_in_lost_shard(space, key);
}

/// The first number from `next()` that is fit to be a new object's key.
inline std::uint64_t first_sound_id(const Space& space, auto next) {
  std::uint64_t id = next();
  while (should_avoid(space, {reinterpret_cast<const char*>(&id), sizeof id})) id = next();
  return id;
}

}  // namespace farheap::runtime
