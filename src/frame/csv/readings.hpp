// The ways in which a column's cells might be read.
//
// Each cell allows a set of readings, and a column may use any that all of its cells allow.
#pragma once

#include <cstdint>

#include "farheap/batch.hpp"

namespace farheap::frame {

/// What separates a number's thousands. `kOther` is any other mark that the options name.
enum class Grouping : std::uint8_t { kNone, kComma, kPoint, kNoBreak, kSpace, kApostrophe, kOther };
inline constexpr int kGroupings = 7;
/// What starts its fraction. Integers have `kNone`.
enum class Fraction : std::uint8_t { kNone, kPoint, kComma };
inline constexpr int kFractions = 3;

/// The values below `kTime` are numbers: see `number_reading`.
enum class Reading : std::uint8_t {
  /// ISO 8601, the column's own format, or a date whose day and month are equal.
  kTime = kGroupings * kFractions,
  kDayFirst,
  kMonthFirst,
  kBool,
  kBoolOrDigit,
  kText,
  // No column is read in the remaining ways. They only say what its cells have in common.
  /// The time format fits, but for a short year, a zone's name or too fine a fraction.
  kNearlyTime,
  kBlank,
  /// Blank, and not a null word or spaces in quotes.
  kMissing,
  /// In quotes, or blank.
  kQuoted,
  /// A time in a form that has one order, unlike 1/1/2023, after which either may yet show.
  kNeedsNoOrder,
  /// Only digits, or digits round an E that may well be a letter, as in 12E3.
  kLikeCode,
};

using Readings = std::uint64_t;
inline constexpr Readings kEveryReading = UINT64_MAX;

template <class... More>
constexpr Readings set_of(Reading first, More... more) {
  return ((Readings{1} << static_cast<int>(first)) | ... | set_of(more));
}

constexpr Grouping grouping_by(char mark) {
  switch (mark) {
    case ',':
      return Grouping::kComma;
    case '.':
      return Grouping::kPoint;
    case ' ':
      return Grouping::kSpace;
    case '\'':
      return Grouping::kApostrophe;
    default:
      return Grouping::kOther;
  }
}

constexpr Reading number_reading(Grouping grouping, Fraction fraction) {
  return static_cast<Reading>(static_cast<int>(grouping) * kFractions + static_cast<int>(fraction));
}
constexpr Grouping grouping_of(Reading number) {
  return static_cast<Grouping>(static_cast<int>(number) / kFractions);
}
constexpr Fraction fraction_of(Reading number) {
  return static_cast<Fraction>(static_cast<int>(number) % kFractions);
}

constexpr Readings numbers_with(Grouping grouping) {
  return set_of(number_reading(grouping, Fraction::kNone)) * ((1U << kFractions) - 1);
}
constexpr Readings numbers_with(Fraction fraction) {
  Readings all = 0;
  for (int i = 0; i < kGroupings; ++i) {
    all |= set_of(number_reading(static_cast<Grouping>(i), fraction));
  }
  return all;
}

inline constexpr Readings kIntegerReadings = numbers_with(Fraction::kNone);
inline constexpr Readings kFloatReadings =
    numbers_with(Fraction::kPoint) | numbers_with(Fraction::kComma);
inline constexpr Readings kNumberReadings = kIntegerReadings | kFloatReadings;
inline constexpr Readings kTimeReadings =
    set_of(Reading::kTime, Reading::kDayFirst, Reading::kMonthFirst);
inline constexpr Readings kBoolReadings = set_of(Reading::kBool, Reading::kBoolOrDigit);

constexpr Readings readings_of(ColumnType type) {
  switch (type) {
    case ColumnType::kInt64:
      return kIntegerReadings;
    case ColumnType::kFloat64:
      return kFloatReadings;
    case ColumnType::kTimestamp:
      return kTimeReadings;
    case ColumnType::kBool:
      return kBoolReadings;
    default:
      return set_of(Reading::kText);
  }
}

constexpr ColumnType type_of(Reading reading) {
  using enum ColumnType;
  for (const ColumnType type : {kInt64, kFloat64, kTimestamp, kBool}) {
    if ((readings_of(type) & set_of(reading)) != 0) return type;
  }
  return kString;
}

/// The readings that one cell allows, and its value under each.
struct CellValue {
  Readings readings = 0;
  /// Those under which the mark in `1.234` or `1,234` separates thousands, so its value is `whole`.
  Readings as_thousands = 0;
  /// Of an integer or a bool.
  std::int64_t whole = 0;
  double real = 0;
  std::int64_t time = 0;
  std::int64_t month_first_time = 0;
};

}  // namespace farheap::frame
