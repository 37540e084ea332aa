// How far a server's copy of a shard can be trusted after a restart.
#pragma once

#include <cstdint>

namespace farheap::server {

/// A record that ends the copy, or starts it again from empty, makes it `kCurrent`.
enum class Standing : std::uint8_t {
  kCurrent,
  /// Loaded from a disk that may be old, and not yet compared with the shard's other holders.
  kRestored,
  /// The record names a copy here, but its objects are gone. It is not held, and never comes back
  /// as an empty one.
  kMissing,
};

}  // namespace farheap::server
