#include "agents/row_order.hpp"

#include <algorithm>
#include <bit>

namespace farheap::agents {
namespace {

constexpr std::uint64_t kSignBit = std::uint64_t{1} << 63;

/// For a number this is its whole order, which is total even if the bytes are a NaN.
std::uint64_t ascending_word(const Column& column, std::size_t row) {
  if (column.type == ColumnType::kFloat64) {
    const auto bits = std::bit_cast<std::uint64_t>(column.floats[row] + 0.0);
    return (bits & kSignBit) != 0 ? ~bits : bits | kSignBit;
  }
  if (column.type != ColumnType::kString) {
    return static_cast<std::uint64_t>(column.ints[row]) ^ kSignBit;
  }
  std::uint64_t start = 0;
  column.text(row).copy(reinterpret_cast<char*>(&start), sizeof start);
  return __builtin_bswap64(start);
}

}  // namespace

void RowOrder::prefixes(const Column& column, std::vector<std::uint64_t>& out) const {
  const std::uint64_t flip = keys_.front().descending ? UINT64_MAX : 0;
  out.resize(column.size());
  for (std::size_t row = 0; std::uint64_t& prefix : out) {
    prefix = column.is_null(row) ? UINT64_MAX : ascending_word(column, row) ^ flip;
    ++row;
  }
}

bool RowOrder::less(Rows a, std::size_t i, Rows b, std::size_t j) const {
  for (const OrderKey key : keys_) {
    const Column& x = *a[key.column];
    const Column& y = *b[key.column];
    if (x.is_null(i) != y.is_null(j)) return y.is_null(j);
    if (x.is_null(i)) continue;
    const std::strong_ordering order = x.type == ColumnType::kString
                                           ? x.text(i) <=> y.text(j)
                                           : ascending_word(x, i) <=> ascending_word(y, j);
    if (std::is_neq(order)) return std::is_lt(order) != key.descending;
  }
  return false;
}

Columns RowOrder::sorted(Rows rows, std::size_t limit) const {
  struct Entry {
    std::uint64_t prefix;
    std::uint32_t row;
  };
  std::vector<std::uint64_t> words;
  prefixes(*rows[first_column()], words);
  std::vector<Entry> entries(words.size());
  for (std::uint32_t row = 0; row < words.size(); ++row) entries[row] = {words[row], row};

  const auto before = [&](const Entry& a, const Entry& b) {
    return a.prefix != b.prefix ? a.prefix < b.prefix : less(rows, a.row, rows, b.row);
  };
  if (limit < entries.size()) {
    std::ranges::nth_element(entries, entries.begin() + static_cast<std::ptrdiff_t>(limit), before);
    entries.resize(limit);
  }
  std::ranges::sort(entries, before);

  std::vector<std::uint32_t> order(entries.size());
  std::ranges::transform(entries, order.begin(), &Entry::row);
  Columns result;
  for (const Column* column : rows) {
    append_picked(result.emplace_back(Column{.type = column->type}), *column, order);
  }
  return result;
}

}  // namespace farheap::agents
