#include "frame/csv/delimiter.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <cstddef>

namespace farheap::frame {
namespace {

constexpr std::string_view kLikelyDelimiters = "\t;|,";

/// The possible delimiters of one line, outside its quotes.
struct LineDelimiters {
  std::array<std::size_t, kLikelyDelimiters.size()> counts{};
  std::size_t spaced_commas = 0;
  std::size_t commas_between_digits = 0;
  /// Whether a cell follows one that is no comma, with no space between.
  bool has_tight_rival = false;
  /// Its last byte that is no space.
  char last = 0;

  std::size_t count(char delimiter) const { return counts[kLikelyDelimiters.find(delimiter)]; }
  char commonest() const {
    const auto* most = std::ranges::max_element(counts);
    return *most == 0 ? ',' : kLikelyDelimiters[most - counts.begin()];
  }
  bool fits(const LineDelimiters& header, char delimiter) const {
    return count(delimiter) == header.count(delimiter) ||
           (last == delimiter && count(delimiter) == header.count(delimiter) + 1);
  }
};

/// Takes the next line that is not blank from `text`, up to its line end.
LineDelimiters take_line_delimiters(std::string_view& text) {
  LineDelimiters line;
  bool quoted = false;
  bool may_open = true;
  std::size_t i = std::min(text.find_first_not_of(" \r\n"), text.size());
  for (; i < text.size(); ++i) {
    const char c = text[i];
    if (!quoted && (c == '\r' || c == '\n')) break;
    if (c == ' ') continue;
    line.last = c;
    if (c == '"' && (quoted || may_open)) {
      quoted = !quoted;
      continue;
    }
    if (quoted) continue;
    const std::size_t at = kLikelyDelimiters.find(c);
    may_open = at != std::string_view::npos;
    if (!may_open) continue;
    ++line.counts[at];
    const char next = i + 1 < text.size() ? text[i + 1] : '\n';
    if (c != ',') {
      if (next != c && !absl::ascii_isspace(next)) line.has_tight_rival = true;
    } else if (next == ' ') {
      ++line.spaced_commas;
    } else if (i > 0 && absl::ascii_isdigit(text[i - 1]) && absl::ascii_isdigit(next)) {
      ++line.commas_between_digits;
    }
  }
  text.remove_prefix(i);
  return line;
}

/// Whichever of the comma and `other` gives more rows the header's number of cells. In a tie it is
/// the comma, unless every comma could be a cell's one decimal mark.
DetectedDelimiter delimiter_that_fits(std::string_view rows, const LineDelimiters& header,
                                      char other) {
  constexpr int kSampledRows = 100;
  int fit_comma = 0;
  int fit_other = 0;
  bool may_be_decimal = true;
  for (int i = 0; i < kSampledRows && !rows.empty(); ++i) {
    const LineDelimiters row = take_line_delimiters(rows);
    if (rows.empty() && i > 0) break;  // It may be cut short.
    if (row.fits(header, ',')) ++fit_comma;
    if (row.fits(header, other)) ++fit_other;
    if (row.count(',') > std::min(row.commas_between_digits, row.count(other) + 1)) {
      may_be_decimal = false;
    }
  }
  if (fit_other > fit_comma) return {other};
  if (fit_other < fit_comma) return {','};
  if (fit_other > 0 && may_be_decimal) return {other, ','};
  return {',', other};
}

}  // namespace

DetectedDelimiter detect_delimiter(std::string_view text) {
  const LineDelimiters header = take_line_delimiters(text);
  LineDelimiters unspaced = header;
  if (header.has_tight_rival) unspaced.counts.back() -= header.spaced_commas;
  const char other = unspaced.commonest();
  if (other == header.commonest()) return {other};
  return delimiter_that_fits(text, header, other);
}

}  // namespace farheap::frame
