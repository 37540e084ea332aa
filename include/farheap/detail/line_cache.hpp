// Each thread's copies of the short runs of elements that it read last.
//
// They let an iterator read at close to the speed of memory while it holds no pin. A line is valid
// while its sequence's version for that line is the one that it was copied under.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace farheap::detail {

inline constexpr std::size_t kLineBytes = 512;

struct LineCache {
  static constexpr unsigned kSlotBits = 5;
  static constexpr std::size_t kSlots = std::size_t{1} << kSlotBits;

  struct Tag {
    /// The line's number plus its owner's ID, which spreads sequences over the slots.
    std::uint64_t name = 0;
    std::uint64_t owner = 0;
    std::uint64_t version = 0;
    /// The line that missed here last. A line is copied only if it misses twice running.
    std::uint64_t wanted = 0;
  };

  /// Scattered, so that streams a power of two apart do not keep colliding.
  static std::size_t slot_of(std::uint64_t name) {
    return (name * 0x9E3779B97F4A7C15ULL) >> (64 - kSlotBits);
  }
  /// This thread's cache, which the first call allocates.
  static LineCache& for_this_thread();

  std::array<Tag, kSlots> tags{};
  std::array<std::array<char, kLineBytes>, kSlots> bytes{};
};

/// Null until the thread's first slow read.
extern thread_local constinit LineCache* thread_lines;

}  // namespace farheap::detail
