// How much memory a server may use, and how that is divided.
#pragma once

#include <cstddef>
#include <cstdint>

namespace farheap::server {

/// The store reserves twice its capacity, in one range of a process's 128 TiB of addresses.
inline constexpr std::uint64_t kMaxCapacityBytes = std::uint64_t{16} << 40;

struct MemoryPlan {
  static MemoryPlan of(std::uint64_t capacity_bytes, std::size_t workers);

  /// The whole process stays within this.
  std::uint64_t bound_bytes = 0;
  /// The limit on all that is counted. The rest of the bound is code, stacks and page tables.
  std::uint64_t counted_bytes = 0;
  /// The limit on what stays: objects, tables, logs, heaps and connections. The rest of what is
  /// counted has room for the largest frame, so a full server can still overwrite any object.
  std::uint64_t held_bytes = 0;
};

/// The largest capacity whose bound is at most `memory_bytes`, in whole MiB. It may be zero.
std::uint64_t capacity_within(std::uint64_t memory_bytes, std::size_t workers);

/// A buffer over this size is large: it has a mapping of its own, and waits its turn for memory.
inline constexpr std::size_t kLargeBufferBytes = std::size_t{1} << 20;
/// Large buffers leave this much for small ones.
inline constexpr std::size_t kSmallBuffersBytes = std::size_t{4} << 20;

}  // namespace farheap::server
