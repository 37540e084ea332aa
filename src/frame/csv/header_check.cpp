#include "frame/csv/header_check.hpp"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <cmath>
#include <set>

namespace farheap::frame {
namespace {

/// The kind of text that has digits and no letters, but is no value, such as 1/19/23 or $5.
constexpr Readings kFigures = set_of(Reading::kLikeCode);

/// As `CellParser::kind_of`, but 02134 is a number too, and there are `kFigures`.
Readings loose_kind(std::string_view text, const CellParser& cells) {
  constexpr std::string_view kDigits = "0123456789";
  text = trim(text);
  if (const Readings kind = cells.kind_of(text, nullptr); kind != 0) return kind;
  if (text.find_first_of(kDigits) == std::string_view::npos) return 0;
  if (text.find_first_not_of(kDigits, text.starts_with('+') ? 1 : 0) == std::string_view::npos) {
    return kNumberReadings;
  }
  return text.find_first_not_of("0123456789 +-.,:/()$%TZ") == std::string_view::npos ? kFigures : 0;
}

bool is_placeholder(std::string_view text, const CellParser& cells) {
  return cells.is_blank(text) || text.find_first_not_of(" ?-.") == std::string_view::npos;
}

/// Whether the names are the labels of a pivot table: years, 1, 2, 3 or quantiles, in order, above
/// cells of another sort. Prices and timings can be in order too, so two years must be neighbours,
/// and quantiles must have the median.
bool are_labels(const FirstLine& header, std::span<const std::size_t> places,
                std::span<const Record> rows) {
  const auto number = [](std::string_view text) {
    double value = 0;
    return absl::SimpleAtod({text.data(), text.size()}, &value) ? value : NAN;
  };
  const auto is_whole = [&](std::string_view text) {
    return text.find('.') == std::string_view::npos && !std::isnan(number(text));
  };
  const auto is_year = [&](std::string_view text) {
    return is_whole(text) && number(text) >= 1700 && number(text) <= 2200;
  };
  const auto is_share = [&](std::string_view text) {
    return number(text) >= 0 && number(text) <= 1;
  };
  const auto cells_that = [&](auto test) {
    std::size_t count = 0;
    for (const Record& row : rows) {
      count += std::ranges::count_if(places, [&](std::size_t i) { return test(row.cells[i]); });
    }
    return count;
  };
  const double first = number(header.cells[places[0]]);
  bool years = places.size() >= 2;
  bool counts = places.size() >= 3 && (first == 0 || first == 1);
  bool shares = places.size() >= 3 && std::ranges::any_of(places, [&](std::size_t i) {
                  return number(header.cells[i]) == 0.5;
                });
  const double longest_step = places.size() == 2 ? 1 : 10;
  for (std::size_t i = 0; i < places.size(); ++i) {
    const std::string& name = header.cells[places[i]];
    const double step = i == 0 ? 1 : number(name) - number(header.cells[places[i - 1]]);
    years = years && is_year(name) && step != 0 && std::abs(step) <= longest_step;
    counts = counts && is_whole(name) && step == 1;
    shares = shares && is_share(name) && step > 0;
  }
  return (years && 2 * cells_that(is_year) < rows.size() * places.size()) ||
         (counts && cells_that(is_whole) == 0) || (shares && cells_that(is_share) == 0);
}

/// pandas leaves its index unnamed, and numbers the columns that have no names.
bool is_index_and_count(const std::vector<std::string>& names) {
  for (std::size_t i = 1; i < names.size(); ++i) {
    if (names[i] != std::to_string(i - 1)) return false;
  }
  return names[0].empty();
}

/// Whether the first column is pandas's default index, which has no name and counts from 0.
bool starts_with_row_numbers(const FirstLine& header, std::span<const Record> rows) {
  constexpr std::size_t kLeastRows = 3;
  for (std::size_t i = 0; i < rows.size(); ++i) {
    if (rows[i].cells[0] != std::to_string(i)) return false;
  }
  return rows.size() >= kLeastRows && header.cells[0].empty();
}

void check_is_whole_header(const FirstLine& header, std::span<const CsvColumn> columns,
                           std::span<const Record> rows, const CellParser& cells) {
  const std::vector<std::string>& names = header.cells;
  const bool next_has_names =
      std::ranges::any_of(columns, [](const CsvColumn& c) { return c.caption.has_value(); }) &&
      std::ranges::all_of(rows[0].cells, [&](auto cell) { return loose_kind(cell, cells) == 0; });
  if ((names.size() > 2 && std::ranges::count(names, "") + 1 == std::ssize(names)) ||
      (next_has_names && names.back().empty() && !rows[0].is_null(names.size() - 1))) {
    throw_at_line(
        header.line,
        "this looks like a title and not a header; set `skip_lines`, or else `trust_header`");
  }
  const auto repeats = [](const std::string& a, const std::string& b) {
    return a == b && !a.empty();
  };
  if (names[0].empty() && ((next_has_names && rows[0].is_null(0)) ||
                           std::ranges::adjacent_find(names, repeats) != names.end())) {
    throw_at_line(header.line,
                  "this looks like a header of several lines; set `skip_lines` and "
                  "`column_names`, or else `trust_header`");
  }
}

}  // namespace

void find_captions(std::span<const Record> rows, const CellParser& cells,
                   std::vector<CsvColumn>& columns) {
  for (std::size_t i = 0; i < columns.size() && !rows.empty(); ++i) {
    const std::string_view top = rows[0].cells[i];
    const TimeFormat* format = columns[i].time_format.get();
    const bool is_value =
        cells.kind_of(top, format) != 0 || loose_kind(top, cells) == kNumberReadings;
    if (is_value || cells.is_blank(top)) continue;
    Readings kind = kEveryReading;
    for (const Record& row : rows.subspan(1)) {
      if (!cells.is_blank(row.cells[i])) kind &= cells.kind_of(row.cells[i], format);
    }
    if (kind == 0 || kind == kEveryReading) continue;
    columns[i].caption = {.line = rows[0].line, .text = std::string(excerpt(top))};
  }
}

void check_header(const FirstLine& header, std::span<const CsvColumn> columns,
                  std::span<const Record> rows, const CellParser& cells) {
  if (starts_with_row_numbers(header, rows)) return;
  check_is_whole_header(header, columns, rows, cells);
  if (is_index_and_count(header.cells)) return;
  // Each column of values votes, by whether its name is like its cells.
  std::vector<std::size_t> like;
  std::set<std::string_view> unlike;
  bool has_placeholder = false;
  for (std::size_t i = 0; i < columns.size(); ++i) {
    const std::string& name = header.cells[i];
    const Readings own = loose_kind(name, cells);
    std::set<Readings> kinds;
    bool all_quoted = true;
    for (const Record& row : rows) {
      if (is_placeholder(row.cells[i], cells)) continue;
      kinds.insert(loose_kind(row.cells[i], cells));
      all_quoted = all_quoted && row.is_quoted(i);
    }
    const bool is_bare = columns[i].name_quotes == NameQuotes::kNone;
    if (own != 0 && (is_bare ? kinds.empty() || kinds.contains(own)
                             : all_quoted && own != kFigures && kinds == std::set{own})) {
      like.push_back(i);
    } else if (kinds.empty() || kinds.contains(0)) {
      continue;
    } else if (is_bare && is_placeholder(name, cells)) {
      has_placeholder = has_placeholder || i > 0 || !name.empty();
    } else {
      unlike.insert(name);
    }
  }
  if (like.empty() ? has_placeholder && unlike.empty()
                   : like.size() >= unlike.size() && !are_labels(header, like, rows)) {
    throw_at_line(
        header.line,
        "this looks like a row and not a header; set `column_names`, or else `trust_header`");
  }
  if (header.empty_line_above != 0 && like.empty() && unlike.empty()) {
    throw_at_line(header.empty_line_above,
                  "this may be a header with no names, or an empty row above the header; set "
                  "`skip_lines`, and in the first case `column_names`");
  }
}

bool name_may_be_cell(std::string_view name, const CellParser& cells) {
  return loose_kind(name, cells) != 0 || is_placeholder(name, cells);
}

}  // namespace farheap::frame
