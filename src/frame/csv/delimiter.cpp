#include "frame/csv/delimiter.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstddef>
#include <string>
#include <vector>

#include "frame/csv/byte_marks.hpp"
#include "frame/csv/cells.hpp"
#include "frame/csv/records.hpp"

namespace farheap::frame {
namespace {

constexpr std::string_view kLikelyDelimiters = ",;\t|";

/// How many of each a line has outside its quotes.
struct LineDelimiters {
  std::array<std::size_t, kLikelyDelimiters.size()> all{};
  /// Only those before its last cell that is not empty.
  std::array<std::size_t, kLikelyDelimiters.size()> inner{};
};

/// Takes the next line that is not blank from `text`, up to its line end.
LineDelimiters take_line_delimiters(std::string_view& text, CsvQuotes quotes) {
  LineDelimiters line;
  bool quoted = false;
  bool may_open = true;
  std::size_t i = std::min(text.find_first_not_of(" \r\n"), text.size());
  for (; i < text.size() && (quoted || (text[i] != '\r' && text[i] != '\n')); ++i) {
    if (text[i] == '"' && quotes != CsvQuotes::kText && (quoted || may_open)) {
      if (quotes != CsvQuotes::kBackslashed || !is_escaped(text, i)) quoted = !quoted;
      line.inner = line.all;
    } else if (!quoted && text[i] != ' ') {
      const std::size_t which = kLikelyDelimiters.find(text[i]);
      may_open = which != std::string_view::npos;
      if (may_open) {
        ++line.all[which];
      } else {
        line.inner = line.all;
      }
    }
  }
  text.remove_prefix(i);
  return line;
}

}  // namespace

char detect_delimiter(std::string_view text, CsvQuotes quotes, std::uint64_t line) {
  constexpr std::size_t kSampledRows = 100;
  const LineDelimiters first = take_line_delimiters(text, quotes);
  std::vector<LineDelimiters> rows;
  while (rows.size() < kSampledRows && !trim(text).empty()) {
    rows.push_back(take_line_delimiters(text, quotes));
  }
  const auto is_none = [](const auto& counts) { return std::ranges::max(counts) == 0; };
  const auto& counts = is_none(first.inner) ? first.all : first.inner;
  std::string fitting;
  for (std::size_t i = 0; i < counts.size(); ++i) {
    const auto fits = [&](const LineDelimiters& row) {
      return row.inner[i] <= first.all[i] && first.all[i] <= row.all[i];
    };
    if (counts[i] > 0 && 2 * std::ranges::count_if(rows, fits) >= std::ssize(rows)) {
      fitting += kLikelyDelimiters[i];
    }
    const auto is_like_next = [&](const LineDelimiters& row) {
      return row.all[i] == rows[0].all[i];
    };
    if (is_none(counts) && rows.size() > 1 && rows[0].inner[i] > 0 && is_like_next(rows[1]) &&
        2 * std::ranges::count_if(rows, is_like_next) > std::ssize(rows)) {
      throw_at_line(line, fmt::format("this may be a title, since only the next lines have {:?}; "
                                      "set `skip_lines`, or for one column another `delimiter`",
                                      kLikelyDelimiters[i]));
    }
  }
  if (fitting.size() > 1) {
    throw_at_line(line, fmt::format("cells could be split at {:?} or at {:?}; set `delimiter`",
                                    fitting[0], fitting[1]));
  }
  // If none fits, the load reports a row that does not fit the commonest.
  return fitting.empty() ? kLikelyDelimiters[std::ranges::max_element(counts) - counts.begin()]
                         : fitting[0];
}

bool looks_like_json(std::string_view text) {
  text = trim(text);
  if (!text.starts_with('{') && !text.starts_with('[')) return false;
  const std::string_view rest = trim(text.substr(1, text.find_first_of("\r\n") - 1));
  const bool is_one_list = rest.find(']') == rest.size() - 1 && rest.find(',') < rest.size();
  return rest.empty() || rest == "}" || rest.find_first_of("\"{[") == 0 || is_one_list;
}

}  // namespace farheap::frame
