// What the text of one CSV cell may mean.
#pragma once

#include <array>
#include <string_view>

#include "containers/frame/csv/nulls.hpp"
#include "containers/frame/csv/numbers.hpp"
#include "containers/frame/csv/readings.hpp"
#include "containers/frame/csv/time_format.hpp"
#include "farheap/csv.hpp"

namespace farheap::frame {

/// Adds a cell that allows `reading` to a column of that reading's type, which is not string.
inline void push_value(const CellValue& value, Reading reading, Column& column) {
  if ((value.readings & set_of(Reading::kBlank)) != 0) {
    column.push_null();
  } else if (column.type == ColumnType::kFloat64) {
    const bool whole = (value.as_thousands & set_of(reading)) != 0;
    column.push_float(whole ? static_cast<double>(value.whole) : value.real);
  } else if (column.type == ColumnType::kTimestamp) {
    column.push_int(reading == Reading::kMonthFirst ? value.month_first_time : value.time);
  } else {
    column.push_int(value.whole);
  }
}

class CellParser {
 public:
  /// The options must outlive it. It is thread-safe.
  explicit CellParser(const CsvReadOptions& options);

  /// `format` is the column's, if it has one.
  CellValue classify(std::string_view text, bool quoted, const TimeFormat* format) const;
  /// Adds a cell to a string column. Text that points nowhere is null.
  void push_text(std::string_view text, bool quoted, Reading reading, Column& column) const;
  /// Removes a formula guard, if the options ask for that.
  std::string_view unguarded(std::string_view text) const;

 private:
  CellValue classify_unformatted(std::string_view text) const;

  const CsvReadOptions& options_;
  NumberParser numbers_;
  NullWords null_words_;
  /// By a cell's first byte, which settles most of them.
  std::array<bool, 256> may_be_value_{};
};

std::string_view trim(std::string_view text);
/// Whether a spreadsheet would run the text, or would once its leading apostrophes were removed.
bool looks_like_formula(std::string_view text);
std::string_view without_formula_guard(std::string_view text);

}  // namespace farheap::frame
