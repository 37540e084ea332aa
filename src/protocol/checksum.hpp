// The checksum that a client stores with each object, and verifies whenever it reads one back.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/crc32c.hpp"
#include "protocol/object.hpp"

namespace farheap::protocol {

/// CRC32C of the value, started from the object's `key_hash`. It therefore covers the heap, the
/// container and the key too, and another object's bytes never pass.
inline std::uint32_t object_checksum(std::uint64_t hash, std::string_view value) {
  return crc32c(value, static_cast<std::uint32_t>(hash));
}

/// The same, and copies the value to `target`.
inline std::uint32_t copy_with_checksum(char* target, std::uint64_t hash, std::string_view value) {
  return copy_with_crc32c(target, value, static_cast<std::uint32_t>(hash));
}

inline std::uint32_t object_checksum(HeapId heap, ContainerId container, std::string_view key,
                                     std::string_view value) {
  return object_checksum(key_hash(container_seed(heap, container), key), value);
}

}  // namespace farheap::protocol
