#include "frame/csv/writing_style.hpp"

#include <optional>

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

bool has_any_value(const Job& job) {
  bool found = false;
  visit_rows(job, [&](const agents::Columns& rows) {
    for (std::size_t row = 0; row < rows[0].size() && !found; ++row) found = !rows[0].is_null(row);
    if (found) throw StopScan();
  });
  return found;
}

}  // namespace

std::vector<TextStyle> choose_text_styles(const Job& job, const CsvWriteOptions& options) {
  std::vector<TextStyle> styles;
  std::vector<std::size_t> open;
  for (const Field& field : job.schema) {
    if (field.type == ColumnType::kString) open.push_back(styles.size());
    const NameQuotes name = name_needs_quotes(field.name) ? NameQuotes::kNeeded : NameQuotes::kNone;
    styles.push_back({TextStyle::Sign::kGuards, options.header ? name : NameQuotes::kNoHeader});
  }
  if (open.empty()) {
    if (styles.size() == 1) styles[0].quotes_nulls = has_any_value(job);
    return styles;
  }
  visit_rows(job, [&](const agents::Columns& rows) {
    std::erase_if(open, [&](std::size_t i) {
      const auto sign = sign_of_text(rows[i], styles[i].name);
      if (sign) styles[i].sign = *sign;
      return sign.has_value();
    });
    if (open.empty()) throw StopScan();
  });
  return styles;
}

}  // namespace farheap::frame
