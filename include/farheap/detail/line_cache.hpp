// Each thread's copies of the short runs of elements that it read last.
//
// They let an iterator read at close to the speed of memory while it holds no pin. A line is valid
// while its sequence's version for that line is the one that it was copied under. Each sequence's
// versions start far from every other's, so a version also tells whose line it is.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "farheap/object_space.hpp"

namespace farheap::detail {

inline constexpr std::size_t kLineBytes = 4096;

/// A line's name is its number plus its sequence's ID. Each name has a pair of slots to choose
/// from, so two sequences that are read side by side never push each other out.
struct LineCache {
  static constexpr unsigned kSlotBits = 4;
  static constexpr std::size_t kSlots = std::size_t{1} << kSlotBits;
  static constexpr unsigned kVisitBits = 5;

  struct Tag {
    std::uint64_t name = 0;
    std::uint64_t version = 0;
  };
  /// A line that was lately reached through its chunk, and how. Further accesses to it have nothing
  /// to tell the prefetcher.
  struct Visit {
    std::uint64_t name = 0;
    Access access = Access::kNormal;
  };

  /// The slot that has the line, if either has.
  std::size_t slot_of(std::uint64_t name) const {
    const std::size_t slot = scatter(name, kSlotBits);
    return tags[slot].name == name ? slot : slot ^ 1;
  }
  /// The slot to copy the line to: its own, or else the one of its pair that was filled first.
  std::size_t take_slot(std::uint64_t name) {
    std::size_t slot = slot_of(name);
    if (tags[slot].name != name && filled_last[slot / 2] == slot) slot ^= 1;
    filled_last[slot / 2] = static_cast<std::uint8_t>(slot);
    return slot;
  }
  Visit& visit_of(std::uint64_t name) { return visits[scatter(name, kVisitBits)]; }

  /// So that streams a power of two apart do not keep colliding.
  static std::size_t scatter(std::uint64_t name, unsigned bits) {
    return (name * 0x9E3779B97F4A7C15ULL) >> (64 - bits);
  }

  alignas(64) std::array<std::array<char, kLineBytes>, kSlots> bytes{};
  std::array<Tag, kSlots> tags{};
  std::array<std::uint8_t, kSlots / 2> filled_last{};
  std::array<Visit, std::size_t{1} << kVisitBits> visits{};
};

/// The line that the thread copied or entered last. A loop over one sequence finds it without a
/// search.
struct NewestLine {
  std::uint64_t line = 0;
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
