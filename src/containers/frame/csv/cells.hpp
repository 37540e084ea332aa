// What the text of one CSV cell means.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "farheap/csv.hpp"

namespace farheap::frame {

enum class CellKind : std::uint8_t {
  kBlank,
  kInteger,
  kHugeInteger,   // An int64 that a double cannot hold.
  kUnmarkedReal,  // 1e9 or inf
  kPointDecimal,
  kCommaDecimal,
  kPointOrThousands,  // 1.234
  kCommaOrThousands,  // 1,234
  kGrouped,           // 1,234,567.8
  kTimestamp,
  kLocalDate,  // 01/02/2024
  kBool,
  kCode,  // Digits that a number would change: 007, +14155550123, or too many of them.
  kText,
  kLast = kText,
};

struct CellValue {
  CellKind kind = CellKind::kText;
  /// Of an integer or a timestamp, and of any other number.
  std::int64_t whole = 0;
  double real = 0;
};

/// Does what `CellParser::push` would, if that needs no second look at the text.
inline bool push_classified(const CellValue& value, char decimal, Column& column) {
  using enum CellKind;
  if (column.type == ColumnType::kFloat64) {
    // Zero may have been written with a minus sign, which floating point keeps.
    const bool whole = value.kind == kInteger && value.whole != 0;
    const bool fits = whole || value.kind == (decimal == '.' ? kPointDecimal : kCommaDecimal) ||
                      value.kind == (decimal == '.' ? kPointOrThousands : kCommaOrThousands);
    if (fits) column.push_float(whole ? static_cast<double>(value.whole) : value.real);
    return fits;
  }
  const bool fits = column.type == ColumnType::kInt64
                        ? value.kind == kInteger || value.kind == kHugeInteger
                        : column.type == ColumnType::kTimestamp && value.kind == kTimestamp;
  if (fits) column.push_int(value.whole);
  return fits;
}

class CellParser {
 public:
  /// The options must outlive it. It is thread-safe.
  CellParser(const CsvReadOptions& options, char delimiter);

  /// Zero if the options and the delimiter leave it open.
  char only_decimal_mark() const {
    if (may_be_point_ && may_be_comma_) return 0;
    return may_be_comma_ ? ',' : '.';
  }
  CellValue classify(std::string_view text) const;
  /// Adds the cell to the column. Returns false, having added nothing, if it is not of that type.
  /// Text that points nowhere is null.
  bool push(std::string_view text, char decimal, Column& column) const;
  std::string_view unguarded(std::string_view text) const;

 private:
  bool is_blank(std::string_view trimmed) const;
  std::string_view plain_number(std::string_view text, std::string& scratch) const;
  CellValue classify_number(std::string_view number) const;
  std::optional<Timestamp> to_timestamp(std::string_view text) const;

  const CsvReadOptions& options_;
  bool may_be_point_;
  bool may_be_comma_;
  /// By a cell's first byte, which settles most of them.
  std::array<bool, 256> may_be_null_word_{};
  std::array<bool, 256> may_be_value_{};
};

/// Whether a spreadsheet would run the text, or would once its leading apostrophes were removed.
bool looks_like_formula(std::string_view text);

}  // namespace farheap::frame
