// Moving rows between columns. Operators borrow their input as `Rows` and own what they keep as
// `Columns`. Both have at least one column, and all columns of either have the same size.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>
#include <vector>

#include "farheap/batch.hpp"

namespace farheap::agents {

using Types = std::vector<ColumnType>;
using Columns = std::vector<Column>;
using Rows = std::span<const Column* const>;
using Indices = std::span<const std::uint32_t>;

inline std::size_t row_count(Rows rows) { return rows.front()->size(); }
inline std::size_t row_count(const Columns& columns) { return columns.front().size(); }
std::vector<const Column*> borrow(const Columns& columns);

Types types_of(const Schema& schema);
Columns empty_columns(const Types& types);
/// Throws `InvalidArgument`, listing the names that there are.
std::size_t find_field(const Schema& schema, std::string_view name);

bool fits_double(std::int64_t number);
/// Throws `InvalidArgument` if a double would round it.
double exact_double(std::int64_t number);

/// What a cell counts for in memory, beside any text.
inline constexpr std::size_t kCellBytes = 9;
/// What rows [begin, end) take in memory.
std::size_t decoded_bytes(Rows rows, std::size_t begin, std::size_t end);
std::size_t decoded_bytes(const Columns& columns);

inline void append_cell(Column& to, const Column& from, std::size_t row) {
  if (from.is_null(row)) {
    to.push_null();
  } else if (to.type == ColumnType::kString) {
    to.push_text(from.text(row));
  } else if (to.type == ColumnType::kFloat64) {
    to.push_float(from.floats[row]);
  } else {
    to.push_int(from.ints[row]);
  }
}
/// Appends `text_of(i)` for each i below `count`. The texts lie in one buffer, which ends at `end`.
template <class TextOf>
void append_texts(Column& to, std::size_t count, const char* end, TextOf text_of) {
  // A short text is copied as a whole block, which needs no call and no branch on its length.
  constexpr std::ptrdiff_t kBlockBytes = 32;
  const std::size_t first = to.ints.size();
  to.ints.resize(first + count);
  std::int64_t* const ends = to.ints.data() + first;
  const std::int64_t start = std::ssize(to.chars);
  std::int64_t total = start;
  for (std::size_t i = 0; i < count; ++i) ends[i] = total += std::ssize(text_of(i));
  to.chars.resize(static_cast<std::size_t>(total + kBlockBytes));
  char* at = to.chars.data() + start;
  for (std::size_t i = 0; i < count; ++i) {
    const std::string_view text = text_of(i);
    if (std::ssize(text) <= kBlockBytes && end - text.data() >= kBlockBytes) {
      std::memcpy(at, text.data(), kBlockBytes);
    } else {
      std::memcpy(at, text.data(), text.size());
    }
    at += text.size();
  }
  to.chars.resize(static_cast<std::size_t>(total));
}

void append_range(Column& to, const Column& from, std::size_t begin, std::size_t end);
void append_picked(Column& to, const Column& from, Indices picked);
void append_range(Columns& to, Rows from, std::size_t begin, std::size_t end);
void append_picked(Columns& to, Rows from, Indices picked);
inline void append_all(Columns& to, Rows from) { append_range(to, from, 0, row_count(from)); }
/// Makes room for this many rows in all, but not for their text.
void reserve_rows(Columns& columns, std::size_t rows);
void clear_rows(Columns& columns);

/// The least n such that all of its integers, even those of nulls, are in [-2^n, 2^n).
int magnitude_bits(const Column& column);
/// Makes each NaN null.
void null_nans(Column& column);

}  // namespace farheap::agents
