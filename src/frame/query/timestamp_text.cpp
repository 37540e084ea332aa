#include "frame/query/timestamp_text.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/time/time.h>
#include <fmt/compile.h>

#include <array>
#include <iterator>
#include <utility>

#include "base/plain_text.hpp"

namespace farheap::frame {
namespace {

namespace chrono = std::chrono;

/// Consumes text from the front. After one step has failed, `ok()` stays false.
class Cursor {
 public:
  explicit Cursor(std::string_view text) : rest_(text) {}

  bool ok() const { return ok_; }
  bool at_end() const { return rest_.empty(); }
  std::string_view rest() const { return rest_; }
  bool at_digit() const { return !at_end() && absl::ascii_isdigit(rest_.front()); }

  bool take(char expected) {
    if (!rest_.starts_with(expected)) return false;
    rest_.remove_prefix(1);
    return true;
  }
  bool take(std::string_view expected) {
    if (!rest_.starts_with(expected)) return false;
    rest_.remove_prefix(expected.size());
    return true;
  }
  /// An English month's name, or its first three letters. Zero if there is none.
  int month_name() {
    static constexpr std::array<absl::string_view, 12> kNames = {
        "January", "February", "March",     "April",   "May",      "June",
        "July",    "August",   "September", "October", "November", "December"};
    std::size_t letters = 0;
    while (letters < rest_.size() && absl::ascii_isalpha(rest_[letters])) ++letters;
    for (std::size_t i = 0; letters >= 3 && i < kNames.size(); ++i) {
      if (!absl::EqualsIgnoreCase(kNames[i].substr(0, letters == 3 ? 3 : kNames[i].size()),
                                  {rest_.data(), letters}))
        continue;
      rest_.remove_prefix(letters);
      return static_cast<int>(i) + 1;
    }
    return 0;
  }
  void require(bool condition) { ok_ = ok_ && condition; }
  int number(int least_digits, int most_digits, int most) {
    int value = 0;
    int digits = 0;
    for (; digits < most_digits && at_digit(); ++digits) {
      value = value * 10 + (rest_.front() - '0');
      rest_.remove_prefix(1);
    }
    require(digits >= least_digits && value <= most);
    return value;
  }

 private:
  std::string_view rest_;
  bool ok_ = true;
};

chrono::microseconds parse_clock(Cursor& text) {
  chrono::microseconds time = chrono::hours(text.number(1, 2, 23));
  text.require(text.take(':'));
  time += chrono::minutes(text.number(2, 2, 59));
  if (!text.take(':')) return time;
  time += chrono::seconds(text.number(2, 2, 59));
  if (!text.take('.')) return time;
  text.require(text.at_digit());
  for (int unit = 100'000; text.at_digit(); unit /= 10) {
    time += chrono::microseconds(unit * text.number(1, 1, unit == 0 ? 0 : 9));
  }
  return time;
}

chrono::minutes parse_offset(Cursor& text) {
  if (text.at_end() || text.take('Z') || text.take("UTC") || text.take("GMT")) return {};
  const bool behind = text.take('-');
  text.require(behind || text.take('+'));
  chrono::minutes offset = chrono::hours(text.number(2, 2, 23));
  if (text.take(':') || text.at_digit()) offset += chrono::minutes(text.number(2, 2, 59));
  text.require(offset <= chrono::hours(behind ? 12 : 14));
  return behind ? -offset : offset;
}

/// As in 09:00-11:30, which is likelier to be two times than a time and a zone.
bool may_be_range(std::string_view clock) {
  const std::size_t dash = clock.find('-');
  return dash <= std::string_view("09:00").size() &&
         clock.find(':', dash) != std::string_view::npos;
}

/// All that follows a date, as the time from the start of that date in UTC.
std::optional<chrono::microseconds> parse_time_of_day(Cursor& text) {
  using namespace std::chrono_literals;
  chrono::microseconds time{};
  if (const bool is_iso = text.take('T'); is_iso || text.take(' ') || text.take(", ")) {
    const std::string_view clock = text.rest();
    time = parse_clock(text);
    if (!text.at_end()) {
      text.require(is_iso || !may_be_range(clock));
      text.take(' ');
      const bool afternoon = text.take("PM") || text.take("pm");
      if (afternoon || text.take("AM") || text.take("am")) {
        text.require(time >= 1h && time < 13h);
        time = time % 12h + (afternoon ? 12h : 0h);
        text.take(' ');
      }
      time -= parse_offset(text);
    }
  }
  return text.ok() && text.at_end() ? std::optional(time) : std::nullopt;
}

/// Takes the mark between the parts of a date.
char take_date_mark(Cursor& text) {
  for (const char mark : {'-', '/', '.'}) {
    if (text.take(mark)) return mark;
  }
  text.require(false);
  return 0;
}

std::optional<Timestamp> on_date(int year, int month, int day,
                                 std::optional<chrono::microseconds> time) {
  const chrono::year_month_day date = chrono::year(year) / month / day;
  if (!time || !date.ok()) return std::nullopt;
  return chrono::sys_days(date) + *time;
}

/// 19 Jan 2023, 19-Jan-2023 or January 19, 2023.
std::optional<Timestamp> parse_with_month_name(std::string_view text) {
  Cursor cursor(text);
  int month = cursor.month_name();
  cursor.require(month == 0 || cursor.take(' '));
  const int day = cursor.number(1, 2, 31);
  if (month == 0) {
    cursor.require(cursor.take(' ') || cursor.take('-'));
    month = cursor.month_name();
  }
  cursor.require(cursor.take(", ") || cursor.take(' ') || cursor.take('-'));
  const int year = cursor.number(4, 4, 9999);
  return on_date(year, month, day, parse_time_of_day(cursor));
}

/// What `format_timestamp` gives for a year outside 0 to 9999.
std::optional<Timestamp> parse_distant_timestamp(std::string_view text) {
  const PlainLocale locale;
  absl::Time time;
  if (!absl::ParseTime("%Y-%m-%d %H:%M:%E*S", {text.data(), text.size()}, &time, nullptr)) {
    return std::nullopt;
  }
  const Timestamp parsed{chrono::microseconds(absl::ToUnixMicros(time))};
  std::string written;
  format_timestamp(parsed, written);
  return written == text ? std::optional(parsed) : std::nullopt;
}

}  // namespace

std::optional<Timestamp> parse_timestamp(std::string_view text) {
  Cursor cursor(text);
  const int year = cursor.number(4, 4, 9999);
  if (!cursor.ok() || cursor.at_digit()) {
    return cursor.at_digit() || text.starts_with('-') ? parse_distant_timestamp(text)
                                                      : std::nullopt;
  }
  const char mark = take_date_mark(cursor);
  cursor.require(mark != '.');  // Versions are written like 2023.01.05 too.
  const int month = cursor.number(1, 2, 12);
  cursor.require(cursor.take(mark));
  const int day = cursor.number(1, 2, 31);
  const std::optional<chrono::microseconds> time = parse_time_of_day(cursor);
  return on_date(year, month, day, time);
}

LocalTimestamp parse_local_timestamp(std::string_view text) {
  // Versions and codes are written like 1.13.2600 too.
  constexpr int kFirstYear = 1500;
  constexpr int kLastYear = 2199;
  Cursor cursor(text);
  const int first = cursor.number(1, 2, 31);
  const char mark = take_date_mark(cursor);
  const int second = cursor.number(1, 2, 31);
  cursor.require(cursor.take(mark));
  const int year = cursor.number(4, 4, 9999);
  const bool means_never = year == 9999;
  cursor.require(mark == '/' || means_never || (year >= kFirstYear && year <= kLastYear));
  const std::optional<chrono::microseconds> time = parse_time_of_day(cursor);
  if (!time) {
    const std::optional<Timestamp> named = parse_with_month_name(text);
    return {named, named};
  }
  return {on_date(year, second, first, time), on_date(year, first, second, time)};
}

void format_timestamp(Timestamp time, std::string& out) {
  constexpr std::int64_t kSecond = 1'000'000;
  const std::int64_t micros = time.time_since_epoch().count();
  const bool borrow = micros % kSecond < 0;
  const absl::CivilSecond civil = absl::CivilSecond() + (micros / kSecond - (borrow ? 1 : 0));
  const bool plain_year = civil.year() >= 0 && civil.year() <= 9999;
  if (!plain_year) out += fmt::format("{:04}", civil.year());
  const auto year = static_cast<int>(plain_year ? civil.year() : 0);
  std::array text = std::to_array("0000-00-00 00:00:00");
  for (const auto& [at, value] : {std::pair(0, year / 100),
                                  {2, year % 100},
                                  {5, civil.month()},
                                  {8, civil.day()},
                                  {11, civil.hour()},
                                  {14, civil.minute()},
                                  {17, civil.second()}}) {
    text[at] = static_cast<char>('0' + value / 10);
    text[at + 1] = static_cast<char>('0' + value % 10);
  }
  out.append(text.begin() + (plain_year ? 0 : 4), text.end() - 1);
  const std::int64_t fraction = micros % kSecond + (borrow ? kSecond : 0);
  if (fraction != 0) fmt::format_to(std::back_inserter(out), FMT_COMPILE(".{:06}"), fraction);
}

}  // namespace farheap::frame
