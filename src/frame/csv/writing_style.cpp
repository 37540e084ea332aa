#include "frame/csv/writing_style.hpp"

#include <optional>
#include <utility>

#include "frame/query/row_scan.hpp"

namespace farheap::frame {
namespace {

/// Empty if only guards would make a reader take these cells for text.
std::optional<TextStyle::Sign> sign_of_text(const Column& column, NameQuotes name) {
  for (std::size_t row = 0; row < column.size(); ++row) {
    if (column.is_null(row)) continue;
    const std::string_view text = column.text(row);
    if (passes_for_null(text)) continue;
    if (!passes_for_value(text)) return TextStyle::Sign::kOwnText;
    if (name != NameQuotes::kNeeded && quotes_are_needless(text)) {
      return TextStyle::Sign::kQuotes;
    }
  }
  return std::nullopt;
}

bool has_any_value(const Column& column) {
  for (std::size_t row = 0; row < column.size(); ++row) {
    if (!column.is_null(row)) return true;
  }
  return false;
}

}  // namespace

WritingStyle choose_writing_style(const Job& job, const CsvWriteOptions& options) {
  WritingStyle style;
  // The strings, and the first other column, where `""` is null if it has a value too.
  std::vector<std::size_t> open;
  bool has_other = false;
  for (const Field& field : job.schema) {
    if (field.type == ColumnType::kString || !std::exchange(has_other, true)) {
      open.push_back(style.columns.size());
    }
    const NameQuotes name = name_needs_quotes(field.name) ? NameQuotes::kNeeded : NameQuotes::kNone;
    style.columns.push_back(
        {TextStyle::Sign::kGuards, options.header ? name : NameQuotes::kNoHeader});
  }
  visit_rows(job, [&](const agents::Columns& rows) {
    std::erase_if(open, [&](std::size_t i) {
      if (rows[i].type == ColumnType::kString) {
        const auto sign = sign_of_text(rows[i], style.columns[i].name);
        if (sign) style.columns[i].sign = *sign;
        return sign.has_value();
      }
      if (!has_any_value(rows[i])) return false;
      style.null_row_cell = "\"\"";
      style.null_row_column = i;
      return true;
    });
    if (open.empty()) throw StopScan();
  });
  return style;
}

}  // namespace farheap::frame
