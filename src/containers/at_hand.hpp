// Tells whether a change to an object could be made without waiting for the pool.
#pragma once

#include <string_view>

#include "runtime/heap/open_heap.hpp"

namespace farheap::containers {

inline bool is_resident(runtime::Space& space, std::string_view key) {
  return space.read_if_resident(key).has_value();
}

inline bool can_erase_at_once(runtime::Space& space, std::string_view key) {
  return !space.is_pool_behind() || is_resident(space, key);
}

}  // namespace farheap::containers
