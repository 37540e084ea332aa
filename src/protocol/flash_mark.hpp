// The mark in the IDs of the datagram channels of a server that may keep second copies on flash.
//
// A welcome has a fixed layout, so this is how a program learns not to spread reads to such a copy.
#pragma once

#include <cstdint>

namespace farheap::protocol {

inline constexpr std::uint64_t kFlashMark = 0xf1a5;
inline constexpr std::uint64_t kFlashMarkMask = 0xffff;

constexpr bool has_flash_mark(std::uint64_t channel) {
  return (channel & kFlashMarkMask) == kFlashMark;
}

constexpr std::uint64_t channel_id(std::uint64_t random, bool has_flash) {
  if (has_flash) return (random & ~kFlashMarkMask) | kFlashMark;
  return has_flash_mark(random) ? random + 1 : random;
}

}  // namespace farheap::protocol
