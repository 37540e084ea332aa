// Prefetching for bursts of more than a few dozen lines.
//
// The first-level cache tracks only about twenty misses, and AMD's processors drop the prefetches
// that find no place. Each of those lines is later waited for by itself. The second level tracks
// far more. See journal/dropped-prefetches.md.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/spin_lock.hpp"

namespace farheap {

inline void prefetch_to_l2(const void* address) {
  __builtin_prefetch(address, 0, 2);
  asm volatile("");  // Or GCC drops calls to a function that only prefetches.
}

/// Each line that the bytes touch.
inline void prefetch_to_l2(const char* start, std::size_t bytes) {
  const char* const end = start + bytes;
  start -= reinterpret_cast<std::uintptr_t>(start) % kCacheLineBytes;
  for (; start < end; start += kCacheLineBytes) prefetch_to_l2(start);
}

}  // namespace farheap
