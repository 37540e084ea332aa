// Tells whether a change to an object could be made without waiting for the pool.
#pragma once

#include <cstdint>
#include <mutex>
#include <optional>
#include <string_view>

#include "containers/common/bytes_of.hpp"
#include "containers/common/chunk_turns.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::containers {

inline bool is_resident(runtime::Space& space, std::string_view key) {
  return space.read_if_resident(key).has_value();
}

inline bool can_erase_at_once(runtime::Space& space, std::string_view key) {
  return !space.heap().is_pool_behind() || is_resident(space, key);
}

/// Takes a container's lock, but waits without it for the numbered object that the caller will
/// need, if any. So a miss at one end holds up no call at the other.
inline std::unique_lock<Mutex> lock_with_resident(
    const ObjectSpace& space, FunctionRef<std::unique_lock<Mutex>()> take_lock,
    FunctionRef<std::optional<std::uint64_t>()> needed, ChunkTurns* turns = nullptr) {
  for (std::optional<std::uint64_t> fetched;;) {
    std::unique_lock lock = take_lock();
    const std::optional<std::uint64_t> number = needed();
    if (!number || number == fetched || space.is_local(bytes_of(*number))) return lock;
    std::optional<ChunkTurns::Place> place;
    if (turns != nullptr) place.emplace(*turns, *number);
    if (is_resident(unwrap(space), bytes_of(*number))) return lock;
    lock.unlock();
    fetched = number;
    try {
      space.read(bytes_of(*number));
    } catch (const DataLost&) {  // NOLINT(bugprone-empty-catch)
      // The caller meets it again, if it still needs that object.
    }
  }
}

}  // namespace farheap::containers
