// CRC32C of a few numbers that are in registers, with no call.
//
// To store them and pass their bytes would be far slower: a load that spans two stores waits until
// every earlier store has reached the cache.
#pragma once

#include <cstdint>

#include "base/crc32c.hpp"

namespace farheap {

#if defined(__x86_64__)
// These need SSE4.2. The intrinsics would need a -march too, or a call.
inline std::uint64_t crc32c_step(std::uint64_t state, std::uint64_t number) {
  asm volatile("crc32q %1, %0" : "+r"(state) : "r"(number));
  return state;
}
inline std::uint64_t crc32c_step(std::uint64_t state, std::uint32_t number) {
  asm volatile("crc32l %1, %k0" : "+r"(state) : "r"(number));
  return state;
}
#endif

/// What `crc32c` gives for the bytes of these numbers, end to end. Each has 32 or 64 bits.
template <class... Number>
[[gnu::always_inline]] inline std::uint32_t crc32c_of(Number... numbers) {
#if defined(__x86_64__)
  if (__builtin_cpu_supports("sse4.2")) [[likely]] {
    std::uint64_t state = UINT32_MAX;
    ((state = crc32c_step(state, numbers)), ...);
    return ~static_cast<std::uint32_t>(state);
  }
#endif
  std::uint32_t checksum = 0;
  const auto add = [&checksum](auto number) {
    checksum = crc32c({reinterpret_cast<const char*>(&number), sizeof number}, checksum);
  };
  (add(numbers), ...);
  return checksum;
}

}  // namespace farheap
