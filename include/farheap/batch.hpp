// Rows in ordinary memory, held by column: what goes into a dataframe and what comes out.
//
// These are plain values, with no tie to a heap and no locking. Any cell may be null. A
// floating-point NaN counts as null, as it does in pandas.
#pragma once

#include <chrono>
#include <cmath>
#include <compare>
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

/// What a column's stored values stand for.
struct LogicalType {
  enum class Kind : std::uint8_t {
    /// Just what their `ColumnType` says.
    kPlain,
    /// Strings that need not be text.
    kBinary,
    /// These three are int64 counts of 10^-scale: of one, of a second, and of a second since 1970.
    kDecimal,
    kDuration,
    kTime,
  };

  /// From 0 to 18 digits after the point.
  static constexpr LogicalType decimal(std::uint8_t scale) { return {Kind::kDecimal, scale}; }
  /// 0 for seconds, 3 for milliseconds, 6 for microseconds or 9 for nanoseconds.
  static constexpr LogicalType duration(std::uint8_t scale) { return {Kind::kDuration, scale}; }
  static constexpr LogicalType nanosecond_time() { return {Kind::kTime, 9}; }
  static constexpr LogicalType binary() { return {Kind::kBinary, 0}; }

  Kind kind = Kind::kPlain;
  std::uint8_t scale = 0;

  bool operator==(const LogicalType&) const = default;
};

/// A decimal, a duration or a time in nanoseconds. 12.50 is `{1250, LogicalType::decimal(2)}`.
/// Those of one kind compare by value, whatever their scales.
struct Quantity {
  std::int64_t count = 0;
  LogicalType type;

  std::weak_ordering operator<=>(const Quantity& other) const;
  bool operator==(const Quantity& other) const { return std::is_eq(*this <=> other); }
};

/// In UTC.
using Timestamp = std::chrono::sys_time<std::chrono::microseconds>;
/// A variant. `Cell{}` is null, and the next five alternatives are in the order of `ColumnType`.
struct Cell
    : std::variant<std::monostate, std::int64_t, double, std::string, Timestamp, bool, Quantity> {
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
  LogicalType logical{};

  bool operator==(const Field&) const = default;
};
using Schema = std::vector<Field>;

/// That of its `ColumnType`, or else such as "decimal(2)", "duration[ms]" or "timestamp[ns]".
std::string type_name(const Field& field);

/// Stored values, with no logical type: it gives a decimal as its count, where a `Batch` gives a
/// `Quantity`. The buffers are open, for tight loops. What they hold for a null number is
/// unspecified.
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
  // The linker must not give the library the copy of a program that is built with -ffast-math.
  [[gnu::always_inline]] void push_float(double value) {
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
