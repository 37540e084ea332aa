#include "containers/frame/csv/cells.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/time/time.h>
#include <fast_float/fast_float.h>

#include <algorithm>
#include <charconv>
#include <cmath>

#include "containers/frame/csv/text_input.hpp"
#include "containers/frame/timestamp_text.hpp"

namespace farheap::frame {
namespace {

constexpr std::int64_t kMaxExactInteger = std::int64_t{1} << 53;
constexpr std::size_t kLeastPhoneDigits = 8;

std::string_view trim(std::string_view text) {
  while (!text.empty() && absl::ascii_isspace(text.front())) text.remove_prefix(1);
  while (!text.empty() && absl::ascii_isspace(text.back())) text.remove_suffix(1);
  return text;
}

unsigned char first_byte(std::string_view text) {
  return text.empty() ? 0 : static_cast<unsigned char>(text.front());
}

std::string_view without_sign(std::string_view number) {
  return number.substr(number.starts_with('-') || number.starts_with('+') ? 1 : 0);
}

std::string_view without_plus(std::string_view number) {
  return number.substr(number.starts_with('+') && !number.starts_with("+-") ? 1 : 0);
}

std::size_t leading_digits(std::string_view text) {
  std::size_t count = 0;
  while (count < text.size() && absl::ascii_isdigit(text[count])) ++count;
  return count;
}

std::optional<std::int64_t> to_int(std::string_view text) {
  text = without_plus(text);
  std::int64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return value;
}

std::optional<double> to_float(std::string_view text, char decimal) {
  text = without_plus(text);
  double value = 0;
  const auto [end, error] = fast_float::from_chars_advanced(
      text.begin(), text.end(), value,
      fast_float::parse_options(fast_float::chars_format::general, decimal));
  if (error != std::errc() || end != text.end()) return std::nullopt;
  if (std::isinf(value) && !absl::ascii_isalpha(text.back())) return std::nullopt;  // Overflow.
  return value;
}

std::optional<bool> to_bool(std::string_view text) {
  const auto is = [&](const char* word) {
    return absl::EqualsIgnoreCase({text.data(), text.size()}, word);
  };
  if (is("true") || is("false")) return is("true");
  return std::nullopt;
}

/// Spreadsheets separate thousands with spaces that do not break a line.
std::string with_plain_spaces(std::string_view text) {
  return absl::StrReplaceAll({text.data(), text.size()}, {{"\u00A0", " "}, {"\u202F", " "}});
}

/// Digits in threes with one mark between them, and perhaps a fraction after another.
bool is_grouped_number(std::string_view text) {
  const std::size_t first = leading_digits(text = without_sign(text));
  if (first == 0 || first > 3 || first == text.size() || text.front() == '0') return false;
  const char mark = text[first];
  if (mark != ',' && mark != '.' && mark != ' ' && mark != '\'') return false;
  for (text.remove_prefix(first); text.starts_with(mark); text.remove_prefix(4)) {
    if (leading_digits(text.substr(1)) != 3) return false;
  }
  return text.empty() ||
         ((text[0] == '.' || text[0] == ',') && leading_digits(text.substr(1)) == text.size() - 1);
}

/// A day and a month in either order, and then a year of four digits.
bool is_local_date(std::string_view text) {
  const std::size_t first = leading_digits(text);
  if (first == text.size() || (text[first] != '/' && text[first] != '.' && text[first] != '-')) {
    return false;
  }
  const char mark = text[first];
  for (int part = 0; part < 2; ++part) {
    const std::size_t digits = leading_digits(text);
    if (digits == 0 || digits > 2 || !text.substr(digits).starts_with(mark)) return false;
    text.remove_prefix(digits + 1);
  }
  return leading_digits(text) == 4;
}

}  // namespace

CellParser::CellParser(const CsvReadOptions& options, char delimiter)
    : options_(options),
      may_be_point_(options.decimal != ',' && options.thousands != '.'),
      may_be_comma_(options.decimal == ',' || (options.decimal == 0 && options.thousands != ',' &&
                                               (delimiter != ',' || options.thousands == '.'))) {
  for (const std::string& word : options.null_words) may_be_null_word_[first_byte(word)] = true;
  // Besides digits and signs: "inf", "nan", "true" and "false".
  for (const char c : std::string_view("0123456789+-.,iInNtTfF")) {
    may_be_value_[static_cast<unsigned char>(c)] = true;
  }
}

bool CellParser::is_blank(std::string_view trimmed) const {
  return trimmed.empty() ||
         (may_be_null_word_[first_byte(trimmed)] &&
          std::ranges::find(options_.null_words, trimmed) != options_.null_words.end());
}

/// Removes thousands separators, if each has exactly three digits after it.
std::string_view CellParser::plain_number(std::string_view text, std::string& scratch) const {
  if (options_.thousands == 0) return text;
  const std::string marked =
      options_.thousands == ' ' ? with_plain_spaces(text) : std::string(text);
  for (std::size_t i = 0; i < marked.size(); ++i) {
    if (marked[i] != options_.thousands) {
      scratch += marked[i];
    } else if (i == 0 || leading_digits(std::string_view(marked).substr(i + 1)) != 3) {
      return text;
    }
  }
  return scratch;
}

/// Gives `kText` for anything else.
CellValue CellParser::classify_number(std::string_view number) const {
  const std::string_view magnitude = without_sign(number);
  const std::size_t digits = leading_digits(magnitude);
  const bool padded = digits > 1 && magnitude.front() == '0';
  if (digits > 0 && digits == magnitude.size()) {
    const std::optional<std::int64_t> value = to_int(number);
    if (!value || padded || (number.front() == '+' && digits >= kLeastPhoneDigits)) {
      return {CellKind::kCode};
    }
    const bool huge = *value > kMaxExactInteger || *value < -kMaxExactInteger;
    return {huge ? CellKind::kHugeInteger : CellKind::kInteger, *value};
  }
  const char mark = digits < magnitude.size() ? magnitude[digits] : '\0';
  const bool comma = mark == ',';
  if (mark == '-' || (comma ? !may_be_comma_ : mark == '.' && !may_be_point_)) return {};
  const std::optional<double> real = to_float(number, comma ? ',' : '.');
  if (!real) return {};
  if (padded) return {CellKind::kCode};
  if (!comma && mark != '.') return {CellKind::kUnmarkedReal};
  const bool may_be_thousands = may_be_point_ && may_be_comma_ && digits >= 1 && digits <= 3 &&
                                magnitude.front() != '0' && magnitude.size() == digits + 4 &&
                                leading_digits(magnitude.substr(digits + 1)) == 3;
  const CellKind sure = comma ? CellKind::kCommaDecimal : CellKind::kPointDecimal;
  const CellKind unsure = comma ? CellKind::kCommaOrThousands : CellKind::kPointOrThousands;
  return {.kind = may_be_thousands ? unsure : sure, .real = *real};
}

std::optional<Timestamp> CellParser::to_timestamp(std::string_view text) const {
  absl::Time time;
  if (!options_.timestamp_format.empty() && text.find("infinite") == std::string_view::npos &&
      absl::ParseTime(options_.timestamp_format, {text.data(), text.size()}, &time, nullptr)) {
    return Timestamp(std::chrono::microseconds(absl::ToUnixMicros(time)));
  }
  return parse_timestamp(text);
}

CellValue CellParser::classify(std::string_view text) const {
  const auto of_time = [](Timestamp time) -> CellValue {
    return {CellKind::kTimestamp, time.time_since_epoch().count()};
  };
  text = trim(text);
  if (is_blank(text)) return {CellKind::kBlank};
  // A format such as "%Y%m%d" outranks the number that it looks like.
  if (!options_.timestamp_format.empty()) {
    if (const std::optional<Timestamp> time = to_timestamp(text)) return of_time(*time);
  }
  if (!may_be_value_[first_byte(text)]) return {};
  std::string scratch;
  const CellValue number = classify_number(plain_number(text, scratch));
  if (number.kind != CellKind::kText) return number;
  if (const std::optional<Timestamp> time = parse_timestamp(text)) return of_time(*time);
  const bool spaced = absl::ascii_isdigit(text.back()) && !is_ascii(text);
  if (is_grouped_number(spaced ? scratch = with_plain_spaces(text) : text))
    return {CellKind::kGrouped};
  if (is_local_date(text)) return {CellKind::kLocalDate};
  return {to_bool(text) ? CellKind::kBool : CellKind::kText};
}

bool CellParser::push(std::string_view text, char decimal, Column& column) const {
  if (column.type == ColumnType::kString && text.data() != nullptr) {
    column.push_text(unguarded(text));
    return true;
  }
  text = trim(text);
  if (is_blank(text)) {
    column.push_null();
    return true;
  }
  std::string scratch;
  if (column.type == ColumnType::kFloat64) {
    const std::optional<double> value = to_float(plain_number(text, scratch), decimal);
    if (value) column.push_float(*value);
    return value.has_value();
  }
  std::optional<std::int64_t> value;
  if (column.type == ColumnType::kInt64) {
    value = to_int(plain_number(text, scratch));
  } else if (column.type == ColumnType::kBool) {
    value = text == "0" || text == "1" ? std::optional(text == "1") : to_bool(text);
  } else if (const std::optional<Timestamp> time = to_timestamp(text)) {
    value = time->time_since_epoch().count();
  }
  if (value) column.push_int(*value);
  return value.has_value();
}

std::string_view CellParser::unguarded(std::string_view text) const {
  const bool guarded =
      options_.guard_formulas && text.starts_with('\'') && looks_like_formula(text);
  return text.substr(guarded ? 1 : 0);
}

bool looks_like_formula(std::string_view text) {
  const std::size_t first = text.find_first_not_of('\'');
  return first != std::string_view::npos &&
         std::string_view("=+-@\t\r").find(text[first]) != std::string_view::npos;
}

}  // namespace farheap::frame
