#include "containers/frame/csv/cells.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/time/time.h>
#include <fast_float/fast_float.h>

#include <algorithm>
#include <charconv>
#include <cmath>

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

std::string_view without_sign(std::string_view number) {
  return number.substr(number.starts_with('-') || number.starts_with('+') ? 1 : 0);
}

std::string_view without_plus(std::string_view number) {
  return number.substr(number.starts_with('+') && !number.starts_with("+-") ? 1 : 0);
}

std::size_t leading_digits(std::string_view text) {
  return std::ranges::find_if_not(text, absl::ascii_isdigit) - text.begin();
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
                                               (delimiter != ',' || options.thousands == '.'))) {}

bool CellParser::is_blank(std::string_view trimmed) const {
  return trimmed.empty() ||
         std::ranges::find(options_.null_words, trimmed) != options_.null_words.end();
}

/// Removes thousands separators, if each has exactly three digits after it.
std::string_view CellParser::plain_number(std::string_view text, std::string& scratch) const {
  if (options_.thousands == 0) return text;
  for (std::size_t i = 0; i < text.size(); ++i) {
    if (text[i] != options_.thousands) {
      scratch += text[i];
    } else if (i == 0 || leading_digits(text.substr(i + 1)) != 3) {
      return text;
    }
  }
  return scratch;
}

std::optional<CellKind> CellParser::classify_number(std::string_view number) const {
  const std::string_view magnitude = without_sign(number);
  const std::size_t digits = leading_digits(magnitude);
  const bool padded = digits > 1 && magnitude.front() == '0';
  if (digits > 0 && digits == magnitude.size()) {
    const std::optional<std::int64_t> value = to_int(number);
    if (!value || padded || (number.front() == '+' && digits >= kLeastPhoneDigits)) {
      return CellKind::kCode;
    }
    const bool huge = *value > kMaxExactInteger || *value < -kMaxExactInteger;
    return huge ? CellKind::kHugeInteger : CellKind::kInteger;
  }
  const char mark = digits < magnitude.size() ? magnitude[digits] : '\0';
  const bool comma = mark == ',';
  if (comma ? !may_be_comma_ : mark == '.' && !may_be_point_) return std::nullopt;
  if (!to_float(number, comma ? ',' : '.')) return std::nullopt;
  if (padded) return CellKind::kCode;
  if (!comma && mark != '.') return CellKind::kUnmarkedReal;
  const bool may_be_thousands = may_be_point_ && may_be_comma_ && digits >= 1 && digits <= 3 &&
                                magnitude.front() != '0' && magnitude.size() == digits + 4 &&
                                leading_digits(magnitude.substr(digits + 1)) == 3;
  if (comma) return may_be_thousands ? CellKind::kCommaOrThousands : CellKind::kCommaDecimal;
  return may_be_thousands ? CellKind::kPointOrThousands : CellKind::kPointDecimal;
}

std::optional<Timestamp> CellParser::to_timestamp(std::string_view text) const {
  absl::Time time;
  if (!options_.timestamp_format.empty() && text.find("infinite") == std::string_view::npos &&
      absl::ParseTime(options_.timestamp_format, {text.data(), text.size()}, &time, nullptr)) {
    return Timestamp(std::chrono::microseconds(absl::ToUnixMicros(time)));
  }
  return parse_timestamp(text);
}

CellKind CellParser::classify(std::string_view text) const {
  text = trim(text);
  if (is_blank(text)) return CellKind::kBlank;
  // A format such as "%Y%m%d" outranks the number that it looks like.
  if (!options_.timestamp_format.empty() && to_timestamp(text)) return CellKind::kTimestamp;
  std::string scratch;
  if (const std::optional<CellKind> kind = classify_number(plain_number(text, scratch)))
    return *kind;
  if (parse_timestamp(text)) return CellKind::kTimestamp;
  if (is_grouped_number(text)) return CellKind::kGrouped;
  if (is_local_date(text)) return CellKind::kLocalDate;
  return to_bool(text) ? CellKind::kBool : CellKind::kText;
}

bool CellParser::push(std::string_view text, char decimal, Column& column) const {
  if (column.type == ColumnType::kString) {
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
