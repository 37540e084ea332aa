// Chooses how to write a frame so that it reads back with no types given. See text_marks.hpp.
#pragma once

#include <cstdint>
#include <vector>

#include "farheap/csv.hpp"
#include "frame/csv/text_marks.hpp"
#include "frame/query/job.hpp"

namespace farheap::frame {

struct TextStyle {
  /// What shows a reader that the column is text.
  enum class Sign : std::uint8_t { kOwnText, kQuotes, kGuards };

  Sign sign = Sign::kOwnText;
  NameQuotes name = NameQuotes::kNoHeader;
  /// pandas skips a blank line, so a lone column has `""` for null, if its values show that it is
  /// not text.
  bool quotes_nulls = false;
};

/// Reads the job's rows until it knows, which the first few nearly always show.
std::vector<TextStyle> choose_text_styles(const Job& job, const CsvWriteOptions& options);

}  // namespace farheap::frame
