// Each thread's copies of the short runs of elements that it read last.
//
// They let an iterator read at close to the speed of memory while it holds no pin. A line is valid
// while its sequence's version for that line is the one that it was copied under.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "farheap/object_space.hpp"

namespace farheap::detail {

inline constexpr std::size_t kLineBytes = 1024;

struct LineCache {
  static constexpr unsigned kSlotBits = 5;
  static constexpr std::size_t kSlots = std::size_t{1} << kSlotBits;

  struct Tag {
    /// The line's number plus its owner's ID, which spreads sequences over the slots.
    std::uint64_t name = 0;
    std::uint64_t owner = 0;
    std::uint64_t version = 0;
    /// The line that was last reached through its chunk, and how. Further accesses to it have
    /// nothing to tell the prefetcher.
    std::uint64_t visited = 0;
    Access access = Access::kNormal;
  };

  /// Scattered, so that streams a power of two apart do not keep colliding.
  static std::size_t slot_of(std::uint64_t name) {
    return (name * 0x9E3779B97F4A7C15ULL) >> (64 - kSlotBits);
  }

  std::array<Tag, kSlots> tags{};
  std::array<std::array<char, kLineBytes>, kSlots> bytes{};
};

/// The line that the thread copied last. A loop over one sequence finds it without a search.
struct NewestLine {
  std::uint64_t owner = 0;
  std::uint64_t line = 0;
  const std::atomic<std::uint64_t>* current_version = nullptr;
  std::uint64_t version = 0;
  const char* bytes = nullptr;
};
extern thread_local constinit NewestLine newest_line;

/// Null until the thread's first call of `own_lines`.
extern thread_local constinit LineCache* thread_lines;
LineCache& make_thread_lines();
inline LineCache& own_lines() {
  return thread_lines != nullptr ? *thread_lines : make_thread_lines();
}

}  // namespace farheap::detail
