// Waits for another caller of a container, who may in turn be waiting for the pool.
//
// Each ends with `Unavailable` once the pool has saved nothing for the heap's timeout, so callers
// in line behind a lock do not add up their timeouts.
#pragma once

#include <mutex>

#include "farheap/object_space.hpp"
#include "farheap/task.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::containers {

inline void wait_with_deadline(const ObjectSpace& space, FunctionRef<bool()> ready) {
  unwrap(space).heap().wait_for_pool(ready);
}

[[nodiscard]] inline std::unique_lock<Mutex> lock_with_deadline(const ObjectSpace& space,
                                                                Mutex& mutex) {
  return unwrap(space).heap().lock_in_line(mutex);
}

}  // namespace farheap::containers
