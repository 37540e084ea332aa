// What the text of one CSV cell may mean.
#pragma once

#include <array>
#include <string>
#include <string_view>

#include "farheap/csv.hpp"
#include "frame/csv/nulls.hpp"
#include "frame/csv/numbers.hpp"
#include "frame/csv/readings.hpp"
#include "frame/csv/time_format.hpp"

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
  /// Whether it is only spaces, or a null word.
  bool is_blank(std::string_view text) const;
  /// All the readings of numbers, of times or of bools, if the text is one. Otherwise none.
  Readings kind_of(std::string_view text, const TimeFormat* format) const;
  /// Whether the cell is null in a string column. Text that points nowhere is.
  bool is_null_string(std::string_view text, bool quoted) const;

 private:
  CellValue classify_unformatted(std::string_view text) const;
  CellValue classify_value(std::string_view text, const TimeFormat* format) const;

  const CsvReadOptions& options_;
  NumberParser numbers_;
  NullWords null_words_;
  /// By a cell's first byte, which settles most of them.
  std::array<bool, 256> may_be_value_{};
};

std::string_view trim(std::string_view text);
/// The text of a time, less any digits of its fraction after the sixth.
std::string cut_to_microseconds(std::string_view time);

}  // namespace farheap::frame
