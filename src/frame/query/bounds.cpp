#include "frame/query/bounds.hpp"

#include <array>
#include <bit>
#include <cstring>
#include <limits>

#include "agents/wide_vectors.hpp"

namespace farheap::frame {
namespace {

template <class RankAt>
Bounds bounds_by(const Column& column, std::size_t begin, std::size_t end, RankAt rank_at) {
  const std::uint8_t* const valid = column.valid.empty() ? nullptr : column.valid.data();
  return agents::with_wide_vectors([=] {
    std::int64_t least = INT64_MAX;
    std::int64_t greatest = INT64_MIN;
    for (std::size_t row = begin; row < end; ++row) {
      const std::int64_t rank = rank_at(row);
      const bool counts = valid == nullptr || valid[row] != 0;
      least = std::min(least, counts ? rank : INT64_MAX);
      greatest = std::max(greatest, counts ? rank : INT64_MIN);
    }
    return Bounds{least, greatest};
  });
}

}  // namespace

// Both zeros get the rank 0.
std::int64_t rank_of(double value) {
  const auto bits = std::bit_cast<std::int64_t>(value);
  return bits < 0 ? -(bits & INT64_MAX) : bits;
}

std::int64_t rank_of(std::string_view text, char filler) {
  static_assert(std::endian::native == std::endian::little);
  std::array<char, sizeof(std::uint64_t)> first{};
  if (text.size() >= first.size()) {
    std::memcpy(first.data(), text.data(), first.size());
  } else {
    first.fill(filler);
    text.copy(first.data(), first.size());
  }
  return static_cast<std::int64_t>(__builtin_bswap64(std::bit_cast<std::uint64_t>(first))) ^
         INT64_MIN;
}

Bounds bounds_of(const Column& column, std::size_t begin, std::size_t end) {
  if (column.type == ColumnType::kString) {
    return bounds_by(column, begin, end,
                     [&](std::size_t row) { return rank_of(column.text(row)); });
  }
  if (column.type != ColumnType::kFloat64) {
    return bounds_by(column, begin, end,
                     [ints = column.ints.data()](std::size_t row) { return ints[row]; });
  }
  const Bounds bounds =
      bounds_by(column, begin, end,
                [floats = column.floats.data()](std::size_t row) { return rank_of(floats[row]); });
  // A NaN should have become a null. It is in no order, and its rank lies beyond the infinities'.
  const std::int64_t infinite = rank_of(std::numeric_limits<double>::infinity());
  return bounds.least < -infinite || bounds.greatest > infinite ? Bounds::unknown() : bounds;
}

std::vector<Bounds> bounds_of(agents::Rows rows, std::size_t begin, std::size_t end) {
  std::vector<Bounds> bounds;
  bounds.reserve(rows.size());
  for (const Column* column : rows) bounds.push_back(bounds_of(*column, begin, end));
  return bounds;
}

}  // namespace farheap::frame
