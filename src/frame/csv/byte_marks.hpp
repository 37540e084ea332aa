// Finds bytes 64 at a time, which leaves no branch that depends on the distance between them.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <string_view>

namespace farheap::frame {

inline constexpr std::size_t kWindowBytes = 64;

/// A bit for each of the 64 bytes from `start` that is one of `wanted`. The text counts as followed
/// by newlines.
template <class... Bytes>
std::uint64_t find_bytes(std::string_view text, std::size_t start, Bytes... wanted) {
  std::array<char, kWindowBytes> bytes;  // NOLINT(*-member-init)
  if (start + kWindowBytes <= text.size()) {
    std::memcpy(bytes.data(), &text[start], kWindowBytes);
  } else {
    bytes.fill('\n');
    text.copy(bytes.data(), kWindowBytes, std::min(start, text.size()));
  }
  using Vector = char __attribute__((vector_size(16)));
  std::uint64_t marks = 0;
  for (int shift = 0; const Vector c : std::bit_cast<std::array<Vector, 4>>(bytes)) {
    const auto found = ((c == wanted) | ...);
    for (const auto flags : std::bit_cast<std::array<std::uint64_t, 2>>(found)) {
      // Each byte keeps a bit of its own, and the product adds them up in its highest byte.
      marks |= ((flags & 0x8040'2010'0804'0201ULL) * 0x0101'0101'0101'0101ULL >> 56) << shift;
      shift += 8;
    }
  }
  return marks;
}

/// Whether an odd number of backslashes comes just before this byte.
inline bool is_escaped(std::string_view text, std::size_t at) {
  const std::size_t run_start = text.substr(0, at).find_last_not_of('\\') + 1;
  return (at - run_start) % 2 == 1;
}

}  // namespace farheap::frame
