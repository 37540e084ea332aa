// The least and the greatest of some values, in one form for every type.
//
// A value's *rank* is an int64 that never falls as the value rises. Equal values have equal ranks.
// Different numbers have different ranks, but strings that share their first 8 bytes do not.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include "agents/columns.hpp"

namespace farheap::frame {

/// They hold the rank of every value that is not null. With no such value they may be empty.
struct Bounds {
  std::int64_t least = INT64_MAX;
  std::int64_t greatest = INT64_MIN;

  static constexpr Bounds unknown() { return {INT64_MIN, INT64_MAX}; }
  bool empty() const { return least > greatest; }
  bool overlaps(Bounds other) const {
    return std::max(least, other.least) <= std::min(greatest, other.greatest);
  }
  void widen(Bounds other) {
    least = std::min(least, other.least);
    greatest = std::max(greatest, other.greatest);
  }
};

std::int64_t rank_of(double value);
/// A short text is padded with `filler`.
std::int64_t rank_of(std::string_view text, char filler = '\0');

/// Of rows [begin, end).
Bounds bounds_of(const Column& column, std::size_t begin, std::size_t end);
std::vector<Bounds> bounds_of(agents::Rows rows, std::size_t begin, std::size_t end);

}  // namespace farheap::frame
