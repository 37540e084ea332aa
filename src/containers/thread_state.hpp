// What a thread remembers about its own recent accesses, so that readers share no written memory.
#pragma once

#include <cstddef>
#include <cstdint>

#include "farheap/prefetcher.hpp"

namespace farheap::containers {

/// Names one container's local state. Never zero, and never the same twice in this process.
std::uint64_t new_owner_id();

/// This thread's prefetcher for the owner. Use it at once: the next call may recycle it.
Prefetcher& thread_prefetcher(std::uint64_t owner, std::uint64_t chunk_items,
                              std::size_t chunk_bytes);

}  // namespace farheap::containers
