#include "frame/csv/numbers.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fast_float/fast_float.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <optional>
#include <string>

namespace farheap::frame {
namespace {

constexpr std::size_t kLeastPhoneDigits = 8;
constexpr std::size_t kMostInt64Digits = 19;
/// With this many digits before its fraction, a double may not hold even the cents.
constexpr std::size_t kLeastCheckedDigits = 14;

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

/// Whether printing the value gives the same digits. An exponent is left out of that.
bool keeps_digits(double value, std::string_view magnitude, std::size_t digits) {
  if (magnitude.find_first_of("eE") != std::string_view::npos) {
    magnitude = magnitude.substr(0, digits);
    fast_float::from_chars(magnitude.begin(), magnitude.end(), value);
  }
  const std::string_view fraction = magnitude.substr(std::min(digits + 1, magnitude.size()));
  const std::size_t places = fraction.find_last_not_of('0') + 1;
  const std::string printed = fmt::format("{:.{}f}", std::abs(value), places);
  return printed.starts_with(magnitude.substr(0, digits)) &&
         printed.ends_with(fraction.substr(0, places));
}

bool is_out_of_range(double value, std::string_view magnitude) {
  if (std::isinf(value)) return !absl::ascii_isalpha(magnitude.back());
  return value == 0 && magnitude.find_first_of("123456789") < magnitude.find_first_of("eE");
}

/// A number whose thousands are not separated.
CellValue parse_plain(std::string_view number) {
  const std::string_view magnitude = without_sign(number);
  std::size_t digits = 0;
  std::uint64_t whole = 0;
  for (; digits < magnitude.size() && absl::ascii_isdigit(magnitude[digits]); ++digits) {
    whole = whole * 10 + static_cast<std::uint64_t>(magnitude[digits] - '0');
  }
  if (magnitude.empty() || (digits > 1 && magnitude.front() == '0')) return {};
  CellValue value;
  if (digits == magnitude.size()) {
    if (number.front() == '+' && digits >= kLeastPhoneDigits) return {};
    const bool negative = number.front() == '-';
    if (digits > kMostInt64Digits || whole > std::uint64_t{INT64_MAX} + (negative ? 1 : 0))
      return {};
    value.whole = static_cast<std::int64_t>(negative ? 0 - whole : whole);
    value.real = std::copysign(static_cast<double>(value.whole), negative ? -1 : 1);
    const bool exact =
        std::abs(value.real) < 0x1p53 ||
        (value.real < 0x1p63 && static_cast<std::int64_t>(value.real) == value.whole);
    value.readings = exact ? kNumberReadings : kIntegerReadings;
    return value;
  }
  const char mark = magnitude[digits];
  if (mark == '-' || mark == '/') return {};
  const std::string_view bare = without_plus(number);
  const auto [end, error] = fast_float::from_chars_advanced(
      bare.begin(), bare.end(), value.real,
      fast_float::parse_options(fast_float::chars_format::general, mark == ',' ? ',' : '.'));
  // Only `null_words` says which spellings of NaN mean no value.
  if (error != std::errc() || end != bare.end() || std::isnan(value.real) ||
      is_out_of_range(value.real, magnitude) ||
      (digits >= kLeastCheckedDigits && !keeps_digits(value.real, magnitude, digits))) {
    return {};
  }
  if (mark != '.' && mark != ',') return {.readings = kFloatReadings, .real = value.real};
  constexpr Readings kWithPoint = numbers_with(Fraction::kPoint);
  constexpr Readings kWithComma = numbers_with(Fraction::kComma);
  value.readings = mark == '.' ? kWithPoint : kWithComma;
  if (digits >= 1 && digits <= 3 && magnitude.size() == digits + 4 && magnitude.front() != '0' &&
      leading_digits(magnitude.substr(digits + 1)) == 3) {
    value.as_thousands = numbers_with(grouping_by(mark)) & ~value.readings;
    value.readings |= value.as_thousands;
    value.whole = std::llround(value.real * 1000);
  }
  return value;
}

}  // namespace

NumberParser::NumberParser(const CsvReadOptions& options)
    : thousands_(options.thousands),
      allowed_(kNumberReadings & ~set_of(number_reading(Grouping::kPoint, Fraction::kPoint),
                                         number_reading(Grouping::kComma, Fraction::kComma))) {
  if (thousands_ != 0) {
    allowed_ &= numbers_with(Grouping::kNone) | numbers_with(grouping_by(thousands_));
  }
  if (options.decimal == '.' || thousands_ == ',') {
    allowed_ &= ~(numbers_with(Fraction::kComma) | numbers_with(Grouping::kPoint));
  }
  if (options.decimal == ',' || thousands_ == '.') {
    allowed_ &= ~(numbers_with(Fraction::kPoint) | numbers_with(Grouping::kComma));
  }
}

CellValue NumberParser::parse(std::string_view text) const {
  CellValue value = parse_plain(text);
  if (value.readings == 0) value = parse_grouped(text);
  value.readings &= allowed_;
  return value;
}

/// Digits in threes with one mark between them, and perhaps a fraction after another.
CellValue NumberParser::parse_grouped(std::string_view text) const {
  const std::size_t first = leading_digits(without_sign(text));
  const std::size_t start = text.size() - without_sign(text).size() + first;
  if (first == 0 || first > 3 || start == text.size() || text[start - first] == '0') return {};

  // Spreadsheets separate thousands with spaces that do not break a line.
  const std::string marked = absl::StrReplaceAll({text.data() + start, text.size() - start},
                                                 {{"\u00A0", " "}, {"\u202F", " "}});
  const char mark = marked.front();
  if (grouping_by(mark) == Grouping::kOther && mark != thousands_) return {};
  // Phone numbers are grouped too, and their plus shows them.
  const bool may_be_phone = mark == ' ' || (mark == '.' && thousands_ != '.');
  std::string plain(may_be_phone ? text.substr(0, start) : without_plus(text.substr(0, start)));
  std::string_view rest = marked;
  bool only_bytes = first < 3 || text.substr(start - first, first) <= "255";
  for (; rest.starts_with(mark); rest.remove_prefix(4)) {
    if (leading_digits(rest.substr(1)) != 3) return {};
    plain += rest.substr(1, 3);
    only_bytes = only_bytes && rest.substr(1, 3) <= "255";
  }
  const bool is_ip_address = mark == '.' && only_bytes && rest.empty() && marked.size() == 12;
  if (is_ip_address && thousands_ != '.') return {};

  CellValue value = parse_plain(plain.append(rest));
  const bool no_break = mark == ' ' && text[start] != ' ';
  value.readings &=
      numbers_with(grouping_by(mark)) | (no_break ? numbers_with(Grouping::kNoBreak) : 0);
  return value;
}

}  // namespace farheap::frame
