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

/// What a server that has not been briefed yet must assume of the disk that it started from.
enum class DiskDoubt : std::uint8_t {
  kNone,
  kMayBeOld,
  /// It is damaged too, so a copy that it knows nothing of is missing, not new.
  kMayLackRecords,
};

}  // namespace farheap::server
