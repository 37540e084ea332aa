#include "base/units.hpp"

#include <absl/strings/ascii.h>
#include <absl/time/time.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <optional>

#include "farheap/errors.hpp"

namespace farheap {
namespace {

constexpr std::string_view kPrefixes = "kmgtp";

std::optional<long double> unit_bytes(const std::string& unit) {
  if (unit.empty() || unit == "b") return 1;
  const std::size_t position = kPrefixes.find(unit.front());
  if (position == std::string_view::npos) return std::nullopt;
  const auto power = static_cast<long double>(position + 1);
  if (unit.substr(1) == "ib") return std::pow(1024.0L, power);
  if (unit.substr(1) == "b") return std::pow(1000.0L, power);
  return std::nullopt;
}

}  // namespace

std::uint64_t parse_bytes(std::string_view text) {
  // A long double holds every 64-bit count exactly.
  long double number = 0;
  // Only digits go to from_chars: libstdc++ 12 reads past the end of some texts that start with
  // "n".
  const std::string_view digits = text.substr(0, text.find_first_not_of("0123456789."));
  const auto [rest, error] = std::from_chars(digits.data(), digits.data() + digits.size(), number);
  std::string unit(rest, text.data() + text.size());
  absl::StripAsciiWhitespace(&unit);
  absl::AsciiStrToLower(&unit);
  const auto scale = unit_bytes(unit);
  if (error == std::errc() && scale && number * *scale < 0x1p64L) {
    return static_cast<std::uint64_t>(std::round(number * *scale));
  }
  throw InvalidArgument(
      fmt::format("\"{}\" is not a size: write it like 4096, 512MiB or 48GiB", text));
}

std::string format_bytes(std::uint64_t bytes) {
  static constexpr std::array kUnits = {"B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"};
  auto number = static_cast<double>(bytes);
  std::size_t unit = 0;
  for (; number >= 1024; number /= 1024) ++unit;
  return fmt::format("{} {}", std::round(number * 10) / 10, kUnits.at(unit));
}

Duration parse_duration(std::string_view text) {
  constexpr absl::Duration kLongest = absl::Hours(24 * 365 * 10);
  absl::Duration parsed;
  if (!absl::ParseDuration(std::string(text), &parsed) || parsed < absl::ZeroDuration() ||
      text.ends_with("inf")) {
    throw InvalidArgument(
        fmt::format("\"{}\" is not a duration: write it like 10us, 250ms or 5s", text));
  }
  return absl::ToChronoNanoseconds(std::min(parsed, kLongest));
}

std::string format_duration(Duration duration) {
  const absl::Duration exact = absl::FromChrono(duration);
  absl::Duration step = absl::Nanoseconds(1);
  while (step < absl::Seconds(1) && absl::AbsDuration(exact) >= step * 1000) step *= 10;
  if (absl::AbsDuration(exact) >= absl::Minutes(1)) step = absl::Seconds(1);
  return absl::FormatDuration(absl::Trunc(exact, step));
}

}  // namespace farheap
