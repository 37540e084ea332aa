// The mark in the ID of a server that has a disk.
//
// Every record and roll names servers by ID. So a leader that has never heard from a server still
// knows that the end of its process proves nothing.
#pragma once

#include "protocol/object.hpp"

namespace farheap::protocol {

inline constexpr ServerId kDiskMark = 0x0d15c;
inline constexpr ServerId kDiskMarkMask = 0xfffff;

constexpr ServerId id_with_disk(std::uint64_t random) {
  return (random & ~kDiskMarkMask) | kDiskMark;
}

/// One random ID in a million has the mark by chance. Its server must then be forgotten, too.
constexpr bool has_disk(ServerId server) { return (server & kDiskMarkMask) == kDiskMark; }

}  // namespace farheap::protocol
