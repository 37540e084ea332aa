// Sets of up to 64 things, as the bits of a word.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>

namespace farheap {

constexpr std::uint64_t only_bit(std::size_t index) { return std::uint64_t{1} << index; }

/// Gives `visit` the index of each bit that is set, lowest first.
template <class Visit>
void for_each_bit(std::uint64_t bits, Visit visit) {
  for (; bits != 0; bits &= bits - 1) visit(static_cast<std::size_t>(std::countr_zero(bits)));
}

}  // namespace farheap
