#include "frame/csv/time_format.hpp"

#include <absl/strings/str_replace.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/plain_text.hpp"
#include "farheap/errors.hpp"

namespace farheap::frame {
namespace {

constexpr std::string_view kSoundFields = "%AaBbcDdeFfHhIMmnpRrSsTtXxYyZz";

/// Replaces %Z with `zone`, and makes a year take four digits. Lists the letters in `fields`.
std::string exact_format(std::string_view format, std::string_view zone, std::string& fields) {
  std::string exact;
  for (std::size_t at = 0; at < format.size();) {
    if (format[at] != '%') {
      exact += format[at++];
      continue;
    }
    const std::size_t last =
        std::min(format.find_first_not_of("EO*:0123456789", at + 1), format.size());
    const std::string_view field = format.substr(at, last + 1 - at);
    if (last == format.size() || kSoundFields.find(field.back()) == std::string_view::npos) {
      throw InvalidArgument(
          fmt::format("the timestamp format {:?} has {:?}, which is not supported", format, field));
    }
    fields += field.back();
    if (field.back() == 'Y') {
      exact += "%E4Y";
    } else if (field == "%F") {
      exact += "%E4Y-%m-%d";
    } else if (field == "%f") {
      exact += "%E*f";
    } else {
      exact += field.back() == 'Z' ? zone : field;
    }
    at = last + 1;
  }
  return exact;
}

/// The last would silently win, as where `%H:%m` is written for `%H:%M`.
void require_each_field_once(std::string_view format, const std::string& fields) {
  const std::string parts = absl::StrReplaceAll(fields, {{"F", "Ymd"},
                                                         {"D", "Ymd"},
                                                         {"x", "Ymd"},
                                                         {"c", "YmdHMS"},
                                                         {"T", "HMS"},
                                                         {"X", "HMS"},
                                                         {"r", "HMS"},
                                                         {"R", "HM"},
                                                         {"y", "Y"},
                                                         {"e", "d"},
                                                         {"B", "m"},
                                                         {"b", "m"},
                                                         {"h", "m"},
                                                         {"I", "H"}});
  for (const char part : std::string_view("YmdHMS")) {
    if (std::ranges::count(parts, part) < 2) continue;
    throw InvalidArgument(fmt::format(
        "the timestamp format {:?} gives the field %{} twice; %m is the month, and %M the minute",
        format, part));
  }
}

std::optional<absl::Time> parse_as(const std::string& format, std::string_view text) {
  const PlainLocale locale;
  absl::Time time;
  if (!absl::ParseTime(format, {text.data(), text.size()}, &time, nullptr) ||
      time == absl::InfiniteFuture() || time == absl::InfinitePast()) {
    return std::nullopt;
  }
  return time;
}

/// Abseil carries a second of 60 or 61 into the next minute. It has if a 59 there is just before.
bool has_leap_second(const std::string& format, std::string_view text, absl::Time time) {
  const std::int64_t seconds = absl::ToUnixSeconds(time);
  const std::int64_t past_minute = (seconds % 60 + 60) % 60;
  if (past_minute > 1) return false;
  const std::string_view digits = past_minute == 0 ? "60" : "61";
  for (std::size_t at = text.find(digits); at < text.size(); at = text.find(digits, at + 1)) {
    const std::optional<absl::Time> earlier =
        parse_as(format, std::string(text).replace(at, digits.size(), "59"));
    if (earlier && absl::ToUnixSeconds(*earlier) == seconds - past_minute - 1) return true;
  }
  return false;
}

/// Abseil drops the fraction after %s. It keeps one after %Y, which takes any number too.
std::optional<absl::Time> parse_epoch_with_fraction(const std::string& format,
                                                    std::string_view text) {
  const std::optional<absl::Time> whole = parse_as(format, text);
  const std::optional<absl::Time> as_year =
      parse_as(absl::StrReplaceAll(format, {{"%%", "%%"}, {"%s", "%Y"}}), text);
  if (!whole || !as_year) return std::nullopt;
  const absl::Duration fraction = absl::UTCTimeZone().At(*as_year).subsecond;
  // Abseil refuses "-0", so the seconds always have the sign.
  return *whole < absl::UnixEpoch() ? *whole - fraction : *whole + fraction;
}

}  // namespace

TimeFormat::TimeFormat(std::string format) : format_(std::move(format)), digit_runs_(format_) {
  std::string fields;
  const auto has = [&](char field) { return fields.find(field) != std::string::npos; };
  exact_formats_.push_back(exact_format(format_, "UTC", fields));
  require_each_field_once(format_, fields);
  if (has('I') != has('p')) {
    throw InvalidArgument(fmt::format(
        "the timestamp format {:?} needs both %I and %p for a 12-hour clock, or else %H", format_));
  }
  swaps_iso_order_ = fields.starts_with("Ydm") || fields.starts_with("Yem");
  counts_seconds_ = has('s');
  has_fraction_ = has('f');
  if (counts_seconds_ &&
      (fields.find_first_not_of("%fnstZz") != std::string::npos ||
       (has_fraction_ && exact_formats_.front().find("%s.%E") == std::string::npos))) {
    throw InvalidArgument(fmt::format(
        "the timestamp format {:?} has %s, so its only other fields may be a zone, and a fraction "
        "as in %s.%f",
        format_));
  }
  if (!has('Z')) return;
  // Beside an offset, a zone's name adds nothing. Alone, a name such as CST has several meanings.
  for (const char* zone : {"GMT", has('z') ? "%Z" : "%Ez"}) {
    exact_formats_.push_back(exact_format(format_, zone, fields));
  }
}

std::optional<Timestamp> TimeFormat::parse(std::string_view text) const {
  if (!digit_runs_.are_whole_in(text)) return std::nullopt;
  for (const std::string& format : exact_formats_) {
    const std::optional<absl::Time> time = counts_seconds_ && has_fraction_
                                               ? parse_epoch_with_fraction(format, text)
                                               : parse_as(format, text);
    if (!time || (!counts_seconds_ && has_leap_second(format, text, *time))) continue;
    const std::int64_t micros = absl::ToUnixMicros(*time);
    if (absl::FromUnixMicros(micros) == *time) return Timestamp(std::chrono::microseconds(micros));
  }
  return std::nullopt;
}

bool TimeFormat::resembles(std::string_view text) const {
  return parse_as(format_, text) || parse_as(exact_formats_.front(), text);
}

}  // namespace farheap::frame
