// Tells whether a change to an object could be made without waiting for the pool.
#pragma once

#include <string_view>

#include "runtime/heap/open_heap.hpp"

namespace farheap::containers {

/// Then a write that needs new room, or that must be saved first, may have to wait.
inline bool is_pool_behind(const runtime::Space& space) {
  const runtime::Outbox& outbox = space.heap().outbox();
  return !outbox.has_room(runtime::Saver::kEviction) || !outbox.has_room(runtime::Saver::kCaller);
}

inline bool is_resident(runtime::Space& space, std::string_view key) {
  return space.read_if_resident(key).has_value();
}

inline bool can_erase_at_once(runtime::Space& space, std::string_view key) {
  return !is_pool_behind(space) || is_resident(space, key);
}

}  // namespace farheap::containers
