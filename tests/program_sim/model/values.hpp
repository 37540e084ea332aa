// Every value that the program writes is made from a tag, which is all that the model remembers.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <type_traits>

namespace farheap::sim {

using Tag = std::uint64_t;
inline constexpr Tag kAbsent = 0;
/// What is read from a value that no tag makes.
inline constexpr Tag kTorn = 666'666'666;

/// An element keeps its identity when it is revised.
inline Tag revised(Tag tag) { return tag + 1'000'000'000; }
inline Tag identity_of(Tag tag) { return tag % 1'000'000'000; }

/// A flat value. Sixteen fill a chunk, so a short sequence has several.
struct Block {
  std::array<Tag, 256> words;

  bool operator==(const Block&) const = default;
};

/// Mostly short, but now and then too long for a segment or a datagram.
std::string text_of(Tag tag, std::size_t most_bytes = SIZE_MAX);
std::size_t length_of_text(Tag tag, std::size_t most_bytes = SIZE_MAX);
Block block_of(Tag tag);
Tag tag_in(std::string_view text, std::size_t most_bytes = SIZE_MAX);
Tag tag_in(const Block& block);

template <class T>
T value_of(Tag tag) {
  if constexpr (std::is_same_v<T, Block>) {
    return block_of(tag);
  } else {
    return text_of(tag);
  }
}

/// For an `optional`, or a guard.
template <class Maybe>
Tag tag_or_absent(const Maybe& value) {
  return value ? tag_in(*value) : kAbsent;
}

}  // namespace farheap::sim
