#include "frame/csv/text_marks.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "frame/csv/cells.hpp"
#include "frame/csv/header_check.hpp"
#include "frame/csv/nulls.hpp"
#include "frame/csv/text_input.hpp"

namespace farheap::frame {
namespace {

const CellParser& default_parser() {
  // Never destroyed, since a static object's destructor may write a file.
  static const auto* const options = new CsvReadOptions();
  static const auto* const parser = new CellParser(*options);
  return *parser;
}

std::string_view without_apostrophes(std::string_view text) {
  return text.substr(std::min(text.find_first_not_of('\''), text.size()));
}

constexpr std::string_view kLongGuard = "'''";

/// Whether it starts with an odd number of apostrophes, and the next one outside a word starts
/// none.
bool has_closed_apostrophe(std::string_view text) {
  const std::string_view rest = without_apostrophes(text);
  if ((text.size() - rest.size()) % 2 == 0) return false;
  for (std::size_t at = rest.find('\''); at < rest.size(); at = rest.find('\'', at + 1)) {
    if (at + 1 == rest.size() || !absl::ascii_isalnum(rest[at + 1])) return true;
    if (!absl::ascii_isalnum(rest[at - 1])) return false;
  }
  return false;
}

/// Every possible delimiter counts, so that a reader cannot detect the wrong one.
bool has_special_byte(std::string_view text) {
  static constexpr auto kSpecial = [] {
    std::array<bool, 256> special{};
    for (const char c : {'"', '\r', '\n', '\0', ',', ';', '\t', '|'}) {
      special[static_cast<unsigned char>(c)] = true;
    }
    return special;
  }();
  return std::ranges::any_of(text, [](char c) { return kSpecial[static_cast<unsigned char>(c)]; });
}

/// Files of 0.6 have three apostrophes for a guard wherever one could have been text.
bool has_long_guard(std::string_view cell) {
  return cell.starts_with(kLongGuard) && (has_closed_apostrophe(cell) || has_special_byte(cell));
}

/// Text that a reader would take for a null, or for a sign about the file.
bool is_reserved_word(std::string_view text) {
  const bool names_delimiter = text.size() <= 5 && text.starts_with("sep=");
  return passes_for_null(text) || text == kNullRowMark || names_delimiter ||
         text.starts_with(kByteOrderMark);
}

}  // namespace

bool needs_quotes(std::string_view text) {
  return is_reserved_word(text) || has_special_byte(text);
}

bool name_needs_quotes(std::string_view name) {
  return needs_quotes(name) || may_guard_name(name) || name_may_be_cell(name, default_parser()) ||
         name.starts_with('{') || name.starts_with('[');
}

bool quotes_are_optional(std::string_view text) { return !has_special_byte(text); }

bool quotes_are_needless(std::string_view text) {
  return !has_special_byte(text) && std::ranges::none_of(text, absl::ascii_isspace);
}

bool passes_for_value(std::string_view text) {
  return default_parser().kind_of(text, nullptr) != 0;
}

bool passes_for_null(std::string_view text) { return default_parser().is_blank(text); }

bool would_run(std::string_view text) {
  const std::size_t sign = text.find_first_not_of("\t\r");
  return sign < text.size() &&
         std::string_view("=+-@").find(text[sign]) != std::string_view::npos &&
         text.find_first_not_of("=+-@ \t\r") != std::string_view::npos && !passes_for_value(text);
}

bool looks_like_formula(std::string_view text) {
  text = without_apostrophes(text);
  return !text.empty() && std::string_view("=+-@\t\r").find(text.front()) != std::string_view::npos;
}

bool may_guard_cell(std::string_view text, NameQuotes name) {
  text = without_apostrophes(text);
  return looks_like_formula(text) ||
         ((name == NameQuotes::kNeeded || !quotes_are_needless(text)) && passes_for_value(text));
}

bool may_guard_name(std::string_view name) {
  name = without_apostrophes(name);
  return looks_like_formula(name) || name.empty() || trim(name) != name;
}

std::string with_guard(std::string_view text) {
  std::string cell(1, '\'');
  cell.append(text);
  if (has_long_guard(cell)) return std::string(kLongGuard).append(text);
  return cell;
}

std::string_view without_guard(std::string_view cell, bool quoted) {
  return cell.substr(quoted && has_long_guard(cell) ? kLongGuard.size() : 1);
}

bool removes_guard(std::string_view cell, bool quoted, std::uint64_t line,
                   const CsvReadOptions& options) {
  if (!quoted || options.guard_formulas.has_value()) return options.guard_formulas.value_or(false);
  throw_at_line(line, fmt::format("the apostrophe that starts {:?} may be text, or a guard that "
                                  "`write_csv` added; set the option `guard_formulas`, to true to "
                                  "remove it, or to false to keep it",
                                  excerpt(cell)));
}

}  // namespace farheap::frame
