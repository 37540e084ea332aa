#include "frame/csv/header_check.hpp"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <functional>
#include <string>
#include <vector>

namespace farheap::frame {
namespace {

/// Columns are often named by years, and pandas numbers them from zero.
bool is_series_of_names(const std::vector<std::string>& names) {
  constexpr int kFirstYear = 1700;
  constexpr int kLastYear = 2200;
  bool counts_from_zero = true;
  bool are_years = true;
  for (int place = 0; const std::string& name : names) {
    int number = 0;
    if (!absl::SimpleAtoi(name, &number)) return false;
    if (number != place++) counts_from_zero = false;
    are_years = are_years && number >= kFirstYear && number <= kLastYear;
  }
  const bool in_order =
      std::ranges::is_sorted(names) || std::ranges::is_sorted(names, std::greater());
  return names.size() > 2 && (counts_from_zero || (are_years && in_order));
}

}  // namespace

void check_header_is_no_row(const CsvHeader& header, const CellParser& cells,
                            const CsvFormat& format, std::span<const Tally> tallies) {
  if (header.is_trusted) return;
  std::vector<std::string> like_cells;
  for (std::size_t i = 0; i < format.size(); ++i) {
    const CsvColumn& column = header.columns[i];
    if (format[i] == Reading::kText || cells.is_blank(column.header_text)) continue;
    const Readings kind = cells.kind_of(column.header_text, column.time_format.get());
    const bool is_bare = column.name_quotes == NameQuotes::kNone;
    if (tallies[i].allows(Reading::kBlank)) {
      if (kind == 0 || !is_bare) continue;
    } else if ((kind & set_of(format[i])) == 0 ||
               (!is_bare && !tallies[i].allows(Reading::kQuoted))) {
      return;
    }
    like_cells.emplace_back(trim(column.header_text));
  }
  if (is_series_of_names(like_cells)) return;
  if (!like_cells.empty()) {
    throw_at_line(
        header.line,
        "this looks like a row and not a header; set `column_names`, or else `trust_header`");
  }
  if (header.empty_names_line != 0) {
    throw_at_line(header.empty_names_line,
                  "this may be a header with no names, or an empty row above the header; set "
                  "`skip_lines`, and in the first case `column_names`");
  }
}

}  // namespace farheap::frame
