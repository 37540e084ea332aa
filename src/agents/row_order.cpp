#include "agents/row_order.hpp"

#include <algorithm>
#include <bit>

namespace farheap::agents {
namespace {

constexpr std::uint64_t kSignBit = std::uint64_t{1} << 63;

/// A string's word holds this many of its bytes, and then how many of those it really has.
constexpr std::size_t kWordChars = 7;
/// Rows that agree for longer than this are compared directly, which bounds the recursion.
constexpr std::size_t kMaxWordKeys = 4;
constexpr std::size_t kMaxWordOffset = 10 * kWordChars;

/// For a number this is its whole order, which is total even if the bytes are a NaN.
inline std::uint64_t ascending_word(const Column& column, std::size_t row, std::size_t offset = 0) {
  if (column.type == ColumnType::kFloat64) {
    const auto bits = std::bit_cast<std::uint64_t>(column.floats[row] + 0.0);
    return (bits & kSignBit) != 0 ? ~bits : bits | kSignBit;
  }
  if (column.type != ColumnType::kString) {
    return static_cast<std::uint64_t>(column.ints[row]) ^ kSignBit;
  }
  std::uint64_t chars = 0;
  const std::size_t count =
      column.text(row).copy(reinterpret_cast<char*>(&chars), kWordChars, offset);
  return __builtin_bswap64(chars) | count;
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

void RowOrder::sort(Rows rows, std::span<RowWord> entries, std::size_t key, std::size_t offset,
                    std::vector<RowWord>& scratch) const {
  if (entries.size() < 2 || key == keys_.size()) return;
  if (offset > kMaxWordOffset || key > kMaxWordKeys) {
    std::ranges::sort(entries,
                      [&](RowWord a, RowWord b) { return less(rows, a.row, rows, b.row); });
    return;
  }
  const Column& column = *rows[keys_[key].column];
  if (!column.valid.empty()) {
    const auto nulls =
        std::ranges::partition(entries, [&](RowWord entry) { return !column.is_null(entry.row); });
    sort(rows, nulls, key + 1, 0, scratch);
    entries = entries.first(entries.size() - nulls.size());
  }
  const std::uint64_t flip = keys_[key].descending ? UINT64_MAX : 0;
  for (RowWord& entry : entries) entry.word = ascending_word(column, entry.row, offset) ^ flip;
  sort_by_word(entries, scratch);

  for (std::size_t begin = 0, end = 0; begin < entries.size(); begin = end) {
    const std::uint64_t word = entries[begin].word;
    while (end < entries.size() && entries[end].word == word) ++end;
    if (end - begin == 1) continue;
    const bool goes_on = column.type == ColumnType::kString && ((word ^ flip) & 0xFF) == kWordChars;
    sort(rows, entries.subspan(begin, end - begin), goes_on ? key : key + 1,
         goes_on ? offset + kWordChars : 0, scratch);
  }
}

Columns RowOrder::sorted(Rows rows, std::size_t limit) const {
  std::vector<RowWord> entries(row_count(rows));
  for (std::uint32_t row = 0; row < entries.size(); ++row) entries[row].row = row;
  std::vector<RowWord> scratch;
  sort(rows, entries, 0, 0, scratch);
  entries.resize(std::min(limit, entries.size()));

  std::vector<std::uint32_t> order(entries.size());
  std::ranges::transform(entries, order.begin(), &RowWord::row);
  Columns result;
  for (const Column* column : rows) {
    append_picked(result.emplace_back(Column{.type = column->type}), *column, order);
  }
  return result;
}

}  // namespace farheap::agents
