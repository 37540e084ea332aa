// Frees the objects that a crash left in a container with nothing referring to them.
#pragma once

#include <cstdint>
#include <string_view>

#include "farheap/function_ref.hpp"
#include "farheap/object_space.hpp"

namespace farheap::containers {

/// Scans the keys, and passes over lost shards.
inline void erase_unwanted(const ObjectSpace& space,
                           FunctionRef<bool(std::string_view key)> wanted) try {
  for (ObjectScan scan = space.scan(/*keys_only=*/true); scan.next();) {
    if (!wanted(scan.key())) space.erase(scan.key());
  }
} catch (const DataLost&) {  // NOLINT(bugprone-empty-catch)
}

/// Costs one round trip if the container has just the `expected` objects, and else a scan of keys.
/// With a shard lost it cannot tell, and leaves the strays, which only take up room.
inline void free_strays(const ObjectSpace& space, std::uint64_t expected,
                        FunctionRef<bool(std::string_view key)> wanted) try {
  if (space.count() != expected) erase_unwanted(space, wanted);
} catch (const DataLost&) {  // NOLINT(bugprone-empty-catch)
}

}  // namespace farheap::containers
