#include "agents/columns.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>

#include "agents/wide_vectors.hpp"
#include "farheap/errors.hpp"

namespace farheap::agents {
namespace {

std::size_t text_begin(const Column& column, std::size_t row) {
  return row == 0 ? 0 : static_cast<std::size_t>(column.ints[row - 1]);
}

template <class T>
void pick(std::vector<T>& to, const std::vector<T>& from, Indices picked) {
  const std::size_t before = to.size();
  to.resize(before + picked.size());
  T* out = to.data() + before;
  const T* in = from.data();
  for (const std::uint32_t row : picked) *out++ = in[row];
}

template <class T>
void copy(std::vector<T>& to, const std::vector<T>& from, std::size_t begin, std::size_t end) {
  to.insert(to.end(), from.data() + begin, from.data() + end);
}

}  // namespace

std::vector<const Column*> borrow(const Columns& columns) {
  std::vector<const Column*> rows;
  rows.reserve(columns.size());
  for (const Column& column : columns) rows.push_back(&column);
  return rows;
}

Types types_of(const Schema& schema) {
  Types types;
  types.reserve(schema.size());
  for (const Field& field : schema) types.push_back(field.type);
  return types;
}

Columns empty_columns(const Types& types) {
  Columns columns(types.size());
  for (std::size_t i = 0; i < types.size(); ++i) columns[i].type = types[i];
  return columns;
}

std::size_t find_field(const Schema& schema, std::string_view name) {
  const auto found = std::ranges::find(schema, name, &Field::name);
  if (found != schema.end()) return static_cast<std::size_t>(found - schema.begin());
  std::string names;
  for (const Field& field : schema) {
    names += fmt::format("{}{:?}", names.empty() ? "" : ", ", field.name);
  }
  throw InvalidArgument(fmt::format("there is no column {:?}; the columns are: {}", name,
                                    names.empty() ? "none yet" : names));
}

std::size_t decoded_bytes(Rows rows, std::size_t begin, std::size_t end) {
  std::size_t bytes = rows.size() * (end - begin) * kCellBytes;
  for (const Column* column : rows) {
    if (column->type != ColumnType::kString) continue;
    bytes += text_begin(*column, end) - text_begin(*column, begin);
  }
  return bytes;
}

std::size_t decoded_bytes(const Columns& columns) {
  std::size_t bytes = 0;
  for (const Column& column : columns) bytes += column.size() * kCellBytes + column.chars.size();
  return bytes;
}

void append_range(Column& to, const Column& from, std::size_t begin, std::size_t end) {
  const std::size_t before = to.size();
  if (!from.valid.empty()) {
    to.valid.resize(before, 1);
    copy(to.valid, from.valid, begin, end);
  } else if (!to.valid.empty()) {
    to.valid.resize(before + end - begin, 1);
  }
  if (to.type == ColumnType::kFloat64) return copy(to.floats, from.floats, begin, end);
  copy(to.ints, from.ints, begin, end);
  if (to.type != ColumnType::kString) return;
  const std::size_t first = text_begin(from, begin);
  const auto shift = static_cast<std::int64_t>(to.chars.size() - first);
  to.chars.append(from.chars, first, text_begin(from, end) - first);
  for (std::int64_t& text_end : std::span(to.ints).subspan(before)) text_end += shift;
}

void append_picked(Column& to, const Column& from, Indices picked) {
  if (!from.valid.empty()) {
    to.valid.resize(to.size(), 1);
    pick(to.valid, from.valid, picked);
  } else if (!to.valid.empty()) {
    to.valid.resize(to.size() + picked.size(), 1);
  }
  if (to.type == ColumnType::kFloat64) return pick(to.floats, from.floats, picked);
  if (to.type != ColumnType::kString) return pick(to.ints, from.ints, picked);
  append_texts(to, picked.size(), from.chars.data() + from.chars.size(),
               [picked, chars = from.chars.data(), ends = from.ints.data()](std::size_t i) {
                 const std::int64_t begin = picked[i] == 0 ? 0 : ends[picked[i] - 1];
                 return std::string_view(chars + begin, chars + ends[picked[i]]);
               });
}

void append_range(Columns& to, Rows from, std::size_t begin, std::size_t end) {
  for (std::size_t i = 0; i < to.size(); ++i) append_range(to[i], *from[i], begin, end);
}

void append_picked(Columns& to, Rows from, Indices picked) {
  for (std::size_t i = 0; i < to.size(); ++i) append_picked(to[i], *from[i], picked);
}

void reserve_rows(Columns& columns, std::size_t rows) {
  for (Column& column : columns) {
    column.type == ColumnType::kFloat64 ? column.floats.reserve(rows) : column.ints.reserve(rows);
  }
}

void clear_rows(Columns& columns) {
  for (Column& column : columns) column.clear();
}

int magnitude_bits(const Column& column) {
  return std::bit_width(with_wide_vectors([values = std::span(column.ints)] {
    std::uint64_t all = 0;
    for (const std::int64_t value : values)
      all |= static_cast<std::uint64_t>(value ^ (value >> 63));
    return all;
  }));
}

void null_nans(Column& column) {
  const auto count_nans = [values = std::span(column.floats)] {
    std::size_t count = 0;
    for (const double value : values) count += std::isnan(value) ? 1 : 0;
    return count;
  };
  if (with_wide_vectors(count_nans) == 0) return;
  column.valid.resize(column.floats.size(), 1);
  for (std::size_t row = 0; row < column.floats.size(); ++row) {
    if (std::isnan(column.floats[row])) column.valid[row] = 0;
  }
}

}  // namespace farheap::agents
