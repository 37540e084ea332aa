#include "frame/csv/cells.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <optional>

#include "frame/query/timestamp_text.hpp"

namespace farheap::frame {
namespace {

constexpr Readings kAnyTime = kTimeReadings | set_of(Reading::kNearlyTime);
constexpr Readings kNeedsNoOrder = set_of(Reading::kNeedsNoOrder);

unsigned char first_byte(std::string_view text) {
  return text.empty() ? 0 : static_cast<unsigned char>(text.front());
}

std::optional<bool> to_bool(std::string_view text) {
  const auto is = [&](const char* word) {
    return absl::EqualsIgnoreCase({text.data(), text.size()}, word);
  };
  if (is("true") || is("false")) return is("true");
  return std::nullopt;
}

// Programs put a point or a sign beside an exponent, or else write it like 1e21.
bool is_like_code(std::string_view number) {
  const auto letter = std::ranges::find_if_not(number, absl::ascii_isdigit);
  if (letter == number.end()) return true;
  return (*letter == 'E' || (*letter == 'e' && letter > number.begin() + 1)) &&
         absl::ascii_isdigit(letter[1]);
}

void allow_time(Timestamp time, CellValue& value) {
  value.readings |= kAnyTime | kNeedsNoOrder;
  value.time = value.month_first_time = time.time_since_epoch().count();
}

CellValue classify_time(std::string_view text) {
  CellValue value;
  if (const std::optional<Timestamp> time = parse_timestamp(text)) {
    allow_time(*time, value);
    return value;
  }
  const auto [day_first, month_first] = parse_local_timestamp(text);
  if (day_first) {
    value.readings = set_of(Reading::kDayFirst);
    value.time = day_first->time_since_epoch().count();
  }
  if (month_first) {
    value.readings |= day_first == month_first ? kAnyTime : set_of(Reading::kMonthFirst);
    value.month_first_time = month_first->time_since_epoch().count();
  }
  const bool names_month = std::ranges::any_of(text.substr(0, 4), absl::ascii_isalpha);
  if (day_first && names_month) value.readings |= kNeedsNoOrder;
  return value;
}

}  // namespace

CellParser::CellParser(const CsvReadOptions& options)
    : options_(options), numbers_(options), null_words_(options.null_words) {
  // Besides digits and signs: "inf", "true", "false" and the months.
  for (const char c : std::string_view("0123456789+-.,iInNtTfFJjMmAaSsOoDd")) {
    may_be_value_[static_cast<unsigned char>(c)] = true;
  }
}

inline CellValue CellParser::classify_unformatted(std::string_view text) const {
  if (!may_be_value_[first_byte(text)]) return {};
  CellValue value = numbers_.parse(text);
  if (value.readings != 0) {
    if (text.size() == 1 && value.whole <= 1) value.readings |= set_of(Reading::kBoolOrDigit);
    if (is_like_code(text)) value.readings |= set_of(Reading::kLikeCode);
    return value;
  }
  if (const std::optional<bool> truth = to_bool(text))
    return {.readings = kBoolReadings, .whole = *truth ? 1 : 0};
  return classify_time(text);
}

inline CellValue CellParser::classify_value(std::string_view text, const TimeFormat* format) const {
  CellValue value = classify_unformatted(text);
  if (format != nullptr) {
    if (const std::optional<Timestamp> time = format->parse(text)) {
      // A column whose other cells contradict the format must not mix the two orders of a date.
      const std::int64_t micros = time->time_since_epoch().count();
      const Readings other = (value.time != micros ? set_of(Reading::kDayFirst) : 0) |
                             (value.month_first_time != micros ? set_of(Reading::kMonthFirst) : 0);
      allow_time(*time, value);
      value.readings &= ~other;
    } else {
      if (format->swaps_iso_order() && parse_timestamp(text)) {
        value.readings = set_of(Reading::kMonthFirst);
      }
      if (format->resembles(text)) value.readings |= set_of(Reading::kNearlyTime);
    }
  }
  return value;
}

CellValue CellParser::classify(std::string_view text, bool quoted, const TimeFormat* format) const {
  const bool quotes_something = quoted && !text.empty();
  text = trim(text);
  if (text.empty() || null_words_.contains(text)) {
    const Readings all = (kEveryReading & ~kNumberReadings) | numbers_.allowed();
    return {all & ~(quotes_something ? set_of(Reading::kMissing) : 0)};
  }
  CellValue value = classify_value(text, format);
  if (options_.truncate_times && (value.readings & kTimeReadings) == 0 &&
      (format != nullptr || value.readings == 0)) {
    const CellValue cut = classify_value(cut_to_microseconds(text), format);
    value.readings |= cut.readings & (kAnyTime | kNeedsNoOrder);
    value.time = cut.time;
    value.month_first_time = cut.month_first_time;
  }
  value.readings |= quoted ? set_of(Reading::kText, Reading::kQuoted) : set_of(Reading::kText);
  return value;
}

bool CellParser::is_blank(std::string_view text) const {
  text = trim(text);
  return text.empty() || null_words_.contains(text);
}

Readings CellParser::kind_of(std::string_view text, const TimeFormat* format) const {
  if (is_blank(text)) return 0;
  const Readings readings = classify(text, false, format).readings;
  for (const Readings kind : {kTimeReadings, kNumberReadings, kBoolReadings}) {
    if ((readings & kind) != 0) return kind;
  }
  return 0;
}

bool CellParser::is_null_string(std::string_view text, bool quoted) const {
  return text.data() == nullptr || (!quoted && options_.null_words_in_strings.value_or(false) &&
                                    null_words_.contains(trim(text)));
}

std::string_view trim(std::string_view text) {
  while (!text.empty() && absl::ascii_isspace(text.front())) text.remove_prefix(1);
  while (!text.empty() && absl::ascii_isspace(text.back())) text.remove_suffix(1);
  return text;
}

std::string cut_to_microseconds(std::string_view time) {
  constexpr std::size_t kDigits = 6;
  std::string cut(time);
  const std::size_t point = time.rfind('.');
  if (point == std::string_view::npos) return cut;
  const std::size_t digits =
      std::min(time.find_first_not_of("0123456789", point + 1), time.size()) - point - 1;
  if (digits > kDigits) cut.erase(point + 1 + kDigits, digits - kDigits);
  return cut;
}

}  // namespace farheap::frame
