// Each thread's prefetchers, for the containers that it used last.
#pragma once

#include <cstddef>
#include <cstdint>

#include "farheap/prefetcher.hpp"

namespace farheap::runtime {

/// This thread's prefetcher for the owner. Use it at once: the next call may recycle it.
Prefetcher& thread_prefetcher(std::uint64_t owner, std::uint64_t chunk_items,
                              std::size_t chunk_bytes);

}  // namespace farheap::runtime
