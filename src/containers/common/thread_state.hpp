// What a thread remembers about its own recent accesses, so that readers share no written memory.
#pragma once

#include <cstdint>

namespace farheap::containers {

/// Names one container's local state. Never zero, and never the same twice in this process.
std::uint64_t new_owner_id();

}  // namespace farheap::containers
