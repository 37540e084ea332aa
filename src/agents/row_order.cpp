#include "agents/row_order.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

#include "agents/wide_vectors.hpp"

namespace farheap::agents {
namespace {

constexpr std::uint64_t kSignBit = std::uint64_t{1} << 63;

/// A string's word holds this many of its bytes, and then how many of those it really has.
constexpr std::size_t kWordChars = 7;
/// Rows that agree in more words than this are compared directly, which bounds the recursion.
constexpr std::size_t kMaxWords = 16;

std::uint64_t float_order(double value) {
  const auto bits = std::bit_cast<std::uint64_t>(value + 0.0);
  return (bits & kSignBit) != 0 ? ~bits : bits | kSignBit;
}

std::uint64_t int_order(std::int64_t value) { return static_cast<std::uint64_t>(value) ^ kSignBit; }

std::uint64_t text_order(std::string_view text) {
  std::uint64_t chars = 0;
  if (text.size() > kWordChars) {
    std::memcpy(&chars, text.data(), sizeof chars);
    return (__builtin_bswap64(chars) & ~std::uint64_t{0xFF}) | kWordChars;
  }
  text.copy(reinterpret_cast<char*>(&chars), kWordChars);
  return __builtin_bswap64(chars) | text.size();
}

/// For a number this is its whole order, which is total even if the bytes are a NaN.
inline std::uint64_t ascending_word(const Column& column, std::size_t row, std::size_t offset = 0) {
  if (column.type == ColumnType::kFloat64) return float_order(column.floats[row]);
  if (column.type != ColumnType::kString) return int_order(column.ints[row]);
  return text_order(column.text(row).substr(offset));
}

/// Where the texts, which agree before `offset`, stop agreeing.
std::size_t end_of_agreement(const Column& column, std::span<const RowWord> entries,
                             std::size_t offset) {
  std::string_view shared = column.text(entries.front().row).substr(offset);
  for (const RowWord& entry : entries.subspan(1)) {
    shared = common_start(shared, column.text(entry.row).substr(offset));
    if (shared.empty()) break;
  }
  return offset + shared.size();
}

}  // namespace

std::string_view common_start(std::string_view a, std::string_view b) {
  if (b.starts_with(a)) return a;
  return {a.begin(), std::ranges::mismatch(a, b).in1};
}

void RowOrder::prefixes(const Column& column, std::vector<std::uint64_t>& out,
                        std::string_view usual_start) const {
  const std::uint64_t flip = keys_.front().descending ? UINT64_MAX : 0;
  out.resize(column.size());
  if (column.type == ColumnType::kFloat64) {
    map_wide(
        out.data(), out.size(), [flip](double value) { return float_order(value) ^ flip; },
        column.floats.data());
  } else if (column.type != ColumnType::kString) {
    map_wide(
        out.data(), out.size(), [flip](std::int64_t value) { return int_order(value) ^ flip; },
        column.ints.data());
  } else {
    for (std::size_t row = 0; row < out.size(); ++row) {
      const std::string_view text = column.text(row);
      const int order = text.substr(0, usual_start.size()).compare(usual_start);
      const std::uint64_t outside = order < 0 ? 0 : UINT64_MAX;
      out[row] = (order == 0 ? text_order(text.substr(usual_start.size())) : outside) ^ flip;
    }
  }
  for (std::size_t row = 0; row < column.valid.size(); ++row) {
    out[row] |= std::uint64_t{column.valid[row]} - 1;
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
                    std::size_t words, std::vector<RowWord>& scratch) const {
  if (entries.size() < 2 || key == keys_.size()) return;
  if (words > kMaxWords) {
    std::ranges::sort(entries,
                      [&](RowWord a, RowWord b) { return less(rows, a.row, rows, b.row); });
    return;
  }
  const Column& column = *rows[keys_[key].column];
  if (!column.valid.empty()) {
    const auto nulls =
        std::ranges::partition(entries, [&](RowWord entry) { return !column.is_null(entry.row); });
    sort(rows, nulls, key + 1, 0, words + 1, scratch);
    entries = entries.first(entries.size() - nulls.size());
  }
  if (column.type == ColumnType::kString && !entries.empty()) {
    offset = end_of_agreement(column, entries, offset);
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
         goes_on ? offset + kWordChars : 0, words + 1, scratch);
  }
}

std::vector<std::uint32_t> RowOrder::positions(Rows rows, std::size_t limit) const {
  std::vector<RowWord> entries(rows[first_column()]->size());
  for (std::uint32_t row = 0; row < entries.size(); ++row) entries[row].row = row;
  std::vector<RowWord> scratch;
  sort(rows, entries, 0, 0, 0, scratch);
  entries.resize(std::min(limit, entries.size()));

  std::vector<std::uint32_t> order(entries.size());
  std::ranges::transform(entries, order.begin(), &RowWord::row);
  return order;
}

Columns RowOrder::sorted(Rows rows, std::size_t limit) const {
  const std::vector<std::uint32_t> order = positions(rows, limit);
  Columns result;
  for (const Column* column : rows) {
    append_picked(result.emplace_back(Column{.type = column->type}), *column, order);
  }
  return result;
}

}  // namespace farheap::agents
