// Chooses how to write a frame so that it reads back with no types given. See text_marks.hpp.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include "farheap/csv.hpp"
#include "frame/csv/nulls.hpp"
#include "frame/csv/text_marks.hpp"
#include "frame/query/job.hpp"

namespace farheap::frame {

struct TextStyle {
  /// What shows a reader that the column is text.
  enum class Sign : std::uint8_t { kOwnText, kQuotes, kGuards };

  Sign sign = Sign::kOwnText;
  NameQuotes name = NameQuotes::kNoHeader;
};

struct WritingStyle {
  std::vector<TextStyle> columns;
  /// Many readers skip a line of only delimiters, so a row of nulls has this in one column.
  std::string_view null_row_cell = kNullRowMark;
  std::size_t null_row_column = 0;
};

/// Reads the job's rows until it knows, which the first few nearly always show.
WritingStyle choose_writing_style(const Job& job, const CsvWriteOptions& options);

}  // namespace farheap::frame
