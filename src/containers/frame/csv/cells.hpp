// What the text of one CSV cell means.
#pragma once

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

class CellParser {
 public:
  /// The options must outlive it. It is thread-safe.
  CellParser(const CsvReadOptions& options, char delimiter);

  /// Zero if the options and the delimiter leave it open.
  char only_decimal_mark() const {
    if (may_be_point_ && may_be_comma_) return 0;
    return may_be_comma_ ? ',' : '.';
  }
  CellKind classify(std::string_view text) const;
  /// Adds the cell to the column. Returns false, having added nothing, if it is not of that type.
  bool push(std::string_view text, char decimal, Column& column) const;
  std::string_view unguarded(std::string_view text) const;

 private:
  bool is_blank(std::string_view trimmed) const;
  std::string_view plain_number(std::string_view text, std::string& scratch) const;
  std::optional<CellKind> classify_number(std::string_view number) const;
  std::optional<Timestamp> to_timestamp(std::string_view text) const;

  const CsvReadOptions& options_;
  bool may_be_point_;
  bool may_be_comma_;
};

/// Whether a spreadsheet would run the text, or would once its leading apostrophes were removed.
bool looks_like_formula(std::string_view text);

}  // namespace farheap::frame
