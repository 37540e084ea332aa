// Rows in ordinary memory, held by column: what goes into a dataframe and what comes out.
//
// These are plain values, with no tie to a heap and no locking. Any cell may be null. A
// floating-point NaN counts as null, as it does in pandas.
#pragma once

#include <chrono>
#include <cmath>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <variant>
#include <vector>

#include "farheap/duration.hpp"

namespace farheap {

enum class ColumnType : std::uint8_t {
  kInt64,
  kFloat64,
  kString,
  kTimestamp,
  kBool,
  kLast = kBool,
};

/// "int64", "float64", "string", "timestamp" or "bool".
std::string_view type_name(ColumnType type);

/// In UTC.
using Timestamp = std::chrono::sys_time<std::chrono::microseconds>;
/// A variant. `Cell{}` is null, and the other alternatives are in the order of `ColumnType`.
struct Cell : std::variant<std::monostate, std::int64_t, double, std::string, Timestamp, bool> {
  using variant::variant;
  /// Takes a coarser time before `std::chrono` can overflow: one that is too distant, such as
  /// `sys_days::max()`, becomes the most distant `Timestamp`.
  template <std::convertible_to<Timestamp::duration> Unit>
  Cell(std::chrono::sys_time<Unit> time)  // NOLINT(google-explicit-constructor)
      : variant(detail::saturated<Timestamp>(time)) {}
};

struct Field {
  std::string name;
  ColumnType type = ColumnType::kInt64;

  bool operator==(const Field&) const = default;
};
using Schema = std::vector<Field>;

/// The buffers are open, for tight loops. What they hold for a null number is unspecified.
struct Column {
  ColumnType type = ColumnType::kInt64;
  /// Integers, microseconds since 1970, or 0 and 1. For strings, where each ends in `chars`.
  std::vector<std::int64_t> ints;
  std::vector<double> floats;
  std::string chars;
  /// One byte for each row, 0 if it is null and otherwise 1. May be empty if no row is null.
  std::vector<std::uint8_t> valid;

  std::size_t size() const { return type == ColumnType::kFloat64 ? floats.size() : ints.size(); }
  bool is_null(std::size_t row) const { return !valid.empty() && valid[row] == 0; }
  std::string_view text(std::size_t row) const {
    const std::int64_t begin = row == 0 ? 0 : ints[row - 1];
    return {chars.data() + begin, static_cast<std::size_t>(ints[row] - begin)};
  }
  /// Throws `InvalidArgument` if there is no such row.
  Cell at(std::size_t row) const;

  /// Throws `InvalidArgument` for a cell of another type. An integer may join floating point, if
  /// that keeps all its digits.
  void push_back(const Cell& cell);
  void push_null();
  void push_text(std::string_view text) {
    chars.append(text);
    push_int(static_cast<std::int64_t>(chars.size()));
  }
  void push_int(std::int64_t value) {
    ints.push_back(value);
    if (!valid.empty()) valid.push_back(1);
  }
  void push_float(double value) {
    if (std::isnan(value)) return push_null();
    floats.push_back(value);
    if (!valid.empty()) valid.push_back(1);
  }
  /// Keeps the type and the buffers' capacity.
  void clear();
};

struct Batch {
  Batch() = default;
  /// With no rows.
  explicit Batch(Schema fields);

  Schema schema;
  /// One for each field, all of one size.
  std::vector<Column> columns;

  std::size_t size() const { return columns.empty() ? 0 : columns.front().size(); }
  /// These throw `InvalidArgument` for an unknown name, and for a row that does not fit the schema.
  const Column& operator[](std::string_view name) const;
  Column& operator[](std::string_view name);
  void push_back(const std::vector<Cell>& row);
  std::vector<Cell> row(std::size_t index) const;
};

}  // namespace farheap
