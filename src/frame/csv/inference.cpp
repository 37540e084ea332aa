#include "frame/csv/inference.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <string>

#include "frame/query/timestamp_text.hpp"

namespace farheap::frame {
namespace {

constexpr Reading kPlainInteger = number_reading(Grouping::kNone, Fraction::kNone);
constexpr Reading kPlainPoint = number_reading(Grouping::kNone, Fraction::kPoint);
constexpr Reading kPlainComma = number_reading(Grouping::kNone, Fraction::kComma);

bool is_any_timestamp(std::string_view text) {
  const LocalTimestamp local = parse_local_timestamp(text);
  return parse_timestamp(text) || local.day_first || local.month_first;
}

/// Why text that is nearly a timestamp is none, and what would make it one. Otherwise empty.
std::string_view fault_of_time(std::string_view text) {
  text = trim(text);
  if (is_any_timestamp(text)) return {};
  const auto is_timestamp_with = [&](std::size_t at, std::string_view more) {
    return at <= text.size() && is_any_timestamp(std::string(text).insert(at, more));
  };
  if (is_any_timestamp(cut_to_microseconds(text))) {
    return "is finer than a microsecond; to drop those digits, set the option `truncate_times`";
  }
  if (is_timestamp_with(text.rfind('-'), " ")) {
    return "may be a range of times; if it ends in a zone, set the option `timestamp_format`, with "
           "%Z for that";
  }
  if (is_timestamp_with(std::min(text.find(' '), text.size()) - 2, "20")) {
    return "may be a date with a short year; set the option `timestamp_format`, with %y for that";
  }
  return {};
}

/// The ways to write numbers where the decimal mark is a comma.
constexpr Readings kCommaStyles = numbers_with(Fraction::kComma) | numbers_with(Grouping::kPoint);

class ColumnJudge {
 public:
  ColumnJudge(const CsvColumn& column, const Tally& tally, const CsvReadOptions& options,
              char delimiter)
      : column_(column), tally_(tally), options_(options), delimiter_(delimiter) {}

  Reading choose(std::vector<std::string>& notes) const {
    if (column_.type == ColumnType::kString) return Reading::kText;
    if (!column_.type && tally_.allows(Reading::kBlank)) {
      const bool has_empty_strings =
          tally_.has_needless_quotes() && column_.name_quotes != NameQuotes::kNeedless;
      if (has_empty_strings || !tally_.allows(Reading::kMissing)) return Reading::kText;
      return number_reading_as(ColumnType::kFloat64).value();
    }
    if (is_text_by_its_quotes()) {
      return keep_text(Reading::kBlank, "has quotes and the column's name has none", notes);
    }
    if (column_.may_lack_guards && is_quoted_value()) {
      const Tally::Witness& cell = tally_.witness_against(set_of(Reading::kBlank));
      throw_at_line(cell.line, fmt::format("{:?} in the column {:?} may be text, since every cell "
                                           "has quotes; give the column's type in `types`",
                                           cell.text, column_.name));
    }
    // A format such as "%Y%m%d" outranks the number that it looks like.
    if (may_be(set_of(Reading::kTime))) return Reading::kTime;
    if (may_be(kTimeReadings)) {
      if (!tally_.allows(Reading::kMonthFirst)) return Reading::kDayFirst;
      if (!tally_.allows(Reading::kDayFirst)) return Reading::kMonthFirst;
      refuse_doubt(Reading::kTime, "could start with the day or the month",
                   "`timestamp_format` or `timestamp_formats`");
    }
    if (may_be(kNumberReadings)) {
      if (!column_.type && tally_.allows(Reading::kLikeCode) && !tally_.allows(kPlainInteger))
        return keep_text(kPlainInteger, "may be a code, or have an exponent", notes);
      if (const auto reading = number_reading_as(column_.type)) return *reading;
      if (!column_.type && !tally_.allows_any(set_of(kPlainPoint, kPlainComma)) &&
          !grouped_by(Grouping::kComma)) {
        return keep_text(kPlainInteger, "may be a code, or be split into `thousands`", notes);
      }
      refuse_doubt(kPlainInteger, "has a mark whose meaning is in doubt",
                   "`decimal` or `thousands`");
    }
    if (may_be(set_of(Reading::kBool))) return Reading::kBool;
    if (column_.type == ColumnType::kBool && may_be(kBoolReadings)) return Reading::kBoolOrDigit;
    if (column_.type) refuse(readings_of(*column_.type), *column_.type);
    if (tally_.allows(Reading::kNearlyTime)) refuse(set_of(Reading::kTime), ColumnType::kTimestamp);
    note_stray_cell(notes);
    return Reading::kText;
  }

  /// Whether every point in the column could as well separate thousands.
  bool points_may_group() const {
    return !tally_.allows(kPlainComma) && grouped_by(Grouping::kPoint);
  }

 private:
  bool may_be(Readings readings) const {
    return tally_.allows_any(column_.type ? readings & readings_of(*column_.type) : readings);
  }

  bool is_text_by_its_quotes() const {
    return is_quoted_value() && column_.name_quotes == NameQuotes::kNone &&
           tally_.has_needless_quotes();
  }
  /// Whether no option gives its type, and its cells all have quotes and could be more than text.
  bool is_quoted_value() const {
    const bool has_format = column_.time_format && may_be(kTimeReadings);
    return !column_.type && !has_format && tally_.allows(Reading::kQuoted) &&
           !tally_.first_null_word() && may_be(kNumberReadings | kTimeReadings | kBoolReadings);
  }

  /// What the marks mean is settled first, so that a column of integers never takes 1.234 for 1234.
  std::optional<Reading> number_reading_as(std::optional<ColumnType> type) const {
    std::optional<Reading> reading = sure_number_reading();
    if (reading && options_.thousands != 0) {
      reading = number_reading(grouping_by(options_.thousands), fraction_of(*reading));
    }
    if (!reading || !type || type_of(*reading) == *type) return reading;
    if (*type == ColumnType::kInt64) refuse(set_of(kPlainInteger), *type);
    for (const Fraction fraction : {Fraction::kPoint, Fraction::kComma}) {
      const Reading real = number_reading(grouping_of(*reading), fraction);
      const bool ruled_out =
          fraction == Fraction::kPoint && (options_.decimal == ',' || options_.thousands == '.');
      if (!ruled_out && tally_.allows(real)) return real;
    }
    refuse(numbers_with(grouping_of(*reading)) & kFloatReadings, *type);
  }

  /// Empty if it is in doubt.
  std::optional<Reading> sure_number_reading() const {
    using enum Grouping;
    const auto if_sure = [](bool sure, std::optional<Reading> reading) {
      return sure ? reading : std::nullopt;
    };
    if (tally_.allows(kPlainInteger)) return kPlainInteger;
    // Between semicolons, a point is as likely to separate thousands as to start a fraction.
    const bool semicolons = delimiter_ == ';';
    if (tally_.allows(kPlainPoint)) return if_sure(!semicolons || !points_may_group(), kPlainPoint);
    const bool told_grouping = options_.thousands != 0 || column_.type;
    const bool told = told_grouping || options_.decimal != 0;
    if (tally_.allows(kPlainComma)) {
      // Between commas, "1,5" may well be a list.
      return if_sure(!grouped_by(kComma) && (told || delimiter_ != ','), kPlainComma);
    }
    // As with 1.200 above 2,750, either mark could be the decimal one.
    if (grouped_by(kComma) && grouped_by(kPoint)) return std::nullopt;
    for (const Grouping grouping : {kComma, kPoint, kNoBreak, kSpace, kApostrophe, kOther}) {
      const std::optional<Reading> reading = grouped_by(grouping);
      if (!reading) continue;
      // Phone numbers and codes are written like 555 123 456 and 1.234.567 too.
      const bool like_code =
          (grouping == kSpace && !told_grouping) || (grouping == kPoint && !semicolons && !told);
      return if_sure(!like_code || fraction_of(*reading) != Fraction::kNone, reading);
    }
    return std::nullopt;
  }

  std::optional<Reading> grouped_by(Grouping grouping) const {
    for (const Fraction fraction : {Fraction::kNone, Fraction::kPoint, Fraction::kComma}) {
      const Reading reading = number_reading(grouping, fraction);
      if (tally_.allows(reading)) return reading;
    }
    return std::nullopt;
  }

  // In these two, `plain` is the reading that the first doubtful cell ruled out.
  [[noreturn]] void refuse_doubt(Reading plain, std::string_view doubt,
                                 std::string_view options) const {
    const Tally::Witness& cell = tally_.witness_against(set_of(plain));
    throw_at_line(cell.line, fmt::format("{:?} in the column {:?} {}; set the option {}{}",
                                         cell.text, column_.name, doubt, options,
                                         column_.type ? "" : ", or make it a string in `types`"));
  }
  Reading keep_text(Reading plain, std::string_view doubt, std::vector<std::string>& notes) const {
    notes.push_back(note(tally_.witness_against(set_of(plain)),
                         fmt::format("{}; see the option `types`", doubt)));
    return Reading::kText;
  }
  std::string note(const Tally::Witness& cell, std::string_view cause) const {
    return fmt::format("line {}: the column {:?} is text, because {:?} {}", cell.line, column_.name,
                       cell.text, cause);
  }

  void note_stray_cell(std::vector<std::string>& notes) const {
    const Tally::Witness& stray =
        tally_.witness_against(kNumberReadings | kTimeReadings | set_of(Reading::kBool));
    if (const std::string_view fault = fault_of_time(stray.text); !fault.empty()) {
      notes.push_back(note(stray, fault));
    } else if (column_.caption) {
      notes.push_back(note(*column_.caption,
                           "is unlike the cells below it; if that line is no row, see the options "
                           "`skip_lines` and `column_names`"));
    } else if (stray.line != tally_.witness_against(set_of(Reading::kBlank)).line) {
      notes.push_back(note(
          stray, "is unlike the cells above it; if that means no value, add it to `null_words`"));
    }
  }

  [[noreturn]] void refuse(Readings ruled_out, ColumnType type) const {
    const Tally::Witness& cell = tally_.witness_against(ruled_out);
    throw_misfit(cell.line, cell.text, column_, type);
  }

  const CsvColumn& column_;
  const Tally& tally_;
  const CsvReadOptions& options_;
  char delimiter_;
};

}  // namespace

CsvFormat infer_format(std::span<const CsvColumn> columns, std::span<const Tally> tallies,
                       const CsvReadOptions& options, char delimiter,
                       std::vector<std::string>& notes) {
  const auto judge = [&](std::size_t i) {
    return ColumnJudge(columns[i], tallies[i], options, delimiter);
  };
  CsvFormat format;
  for (std::size_t i = 0; i < columns.size(); ++i) format.push_back(judge(i).choose(notes));
  const bool has_decimal_commas = std::ranges::any_of(
      format, [](Reading reading) { return (set_of(reading) & kCommaStyles) != 0; });
  for (std::size_t i = 0; i < columns.size(); ++i) {
    if (format[i] == Reading::kText) check_null_words_are_text(columns[i], tallies[i], options);
    if (format[i] == kPlainPoint && has_decimal_commas && judge(i).points_may_group()) {
      const Tally::Witness& cell = tallies[i].witness_against(set_of(kPlainComma));
      throw_at_line(cell.line,
                    fmt::format("{:?} in the column {:?} may have a thousands mark, as another "
                                "column has decimal commas; set the option `decimal`",
                                cell.text, columns[i].name));
    }
  }
  return format;
}

void check_null_words_are_text(const CsvColumn& column, const Tally& tally,
                               const CsvReadOptions& options) {
  const std::optional<Tally::Witness>& word = tally.first_null_word();
  if (!word || options.null_words_in_strings.has_value() || !tally.allows(Reading::kQuoted)) return;
  if (column.name_quotes != NameQuotes::kNeedless && !tally.has_optional_quotes()) return;
  throw_at_line(
      word->line,
      fmt::format("{:?} in the column {:?} may be text or null, since only it has no quotes; set "
                  "the option `null_words_in_strings`, to true for a file from R",
                  word->text, column.name));
}

void throw_misfit(std::uint64_t line, std::string_view text, const CsvColumn& column,
                  ColumnType type) {
  std::string hint;
  if (type == ColumnType::kTimestamp && column.time_format) {
    hint = fmt::format(
        " and whose format is {:?}; %Y needs four digits, %Z needs UTC, GMT or an offset, seconds "
        "end at 59, and a fraction must end at microseconds unless `truncate_times` is set",
        column.time_format->text());
  } else if (type == ColumnType::kTimestamp && !fault_of_time(text).empty()) {
    hint = fmt::format("; it {}", fault_of_time(text));
  } else if (type == ColumnType::kTimestamp) {
    hint = "; set the option `timestamp_format` or `timestamp_formats`";
  } else if (trim(text).find_first_not_of("+-.0123456789") == std::string_view::npos) {
    hint = "; to keep its digits as they are, the column must be a string";
  }
  throw_at_line(line, fmt::format("{:?} does not fit the column {:?}, whose type is {}{}",
                                  excerpt(text), column.name, type_name(type), hint));
}

}  // namespace farheap::frame
