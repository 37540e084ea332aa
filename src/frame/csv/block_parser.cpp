#include "frame/csv/block_parser.hpp"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <string>

namespace farheap::frame {
namespace {

Readings readings_wanted(const CsvColumn& column) {
  const Readings text = set_of(Reading::kQuoted);
  if (!column.type) return kEveryReading & ~set_of(Reading::kText);
  return column.type == ColumnType::kString ? text : readings_of(*column.type);
}

bool is_marked_null_row(const Record& record) {
  return record.cells[0] == kNullRowMark && !record.is_quoted(0) &&
         std::ranges::all_of(record.cells.begin() + 1, record.cells.end(),
                             [](std::string_view cell) { return cell.data() == nullptr; });
}

/// Whether each of its lines that is not blank would be a whole row, were its quotes text.
bool may_be_several_rows(const Record& record, char delimiter) {
  std::string text;
  for (const std::string_view cell : record.cells) text.append(cell).push_back(delimiter);
  if (!text.empty()) text.pop_back();
  const std::vector<absl::string_view> lines =
      absl::StrSplit(text, absl::ByAnyChar("\r\n"), absl::SkipEmpty());
  return record.size() > 1 && lines.size() > 1 && std::ranges::all_of(lines, [&](auto line) {
           return std::ranges::count(line, delimiter) + 1 == std::ssize(record.cells);
         });
}

}  // namespace

BlockParser::BlockParser(const CsvReadOptions& options, char delimiter, const CellParser& cells,
                         const std::vector<CsvColumn>& columns)
    : options_(options),
      delimiter_(delimiter),
      cells_(cells),
      columns_(columns),
      tallies_(columns.size()),
      rows_(columns.size()) {
  for (const CsvColumn& column : columns) wanted_.push_back(readings_wanted(column));
}

template <class Visit>
BlockSummary BlockParser::for_each_row(Block& block, const CsvFormat* format, Visit visit) {
  agents::clear_rows(rows_);
  for (std::size_t i = 0; format != nullptr && i < rows_.size(); ++i) {
    rows_[columns_[i].place].type = type_of((*format)[i]);
  }
  BlockSummary summary;
  Records records(block, delimiter_, options_);
  // Many programs write tabs and bars with no quoting, so that a quote in their text means nothing.
  const bool quotes_may_be_text = !options_.quotes && (delimiter_ == '\t' || delimiter_ == '|');
  for (Record record; records.next(record);) {
    // Some programs end each row with a delimiter.
    if (record.size() == columns_.size() + 1 && record.is_null(columns_.size()) &&
        columns_.back().ends_with_delimiter) {
      record.cells.pop_back();
    }
    if (record.size() == 0 && columns_.size() == 1) record.cells.emplace_back();
    const bool fits = record.size() == columns_.size();
    const bool only_spaces = !fits && record.size() == 1 &&
                             record.cells[0].find_first_not_of(" \t") == std::string_view::npos;
    const bool is_empty = is_empty_row(record);
    if (only_spaces || (is_empty && !(fits && options_.keep_empty_rows.value_or(true)))) {
      ++summary.skipped_lines;
      continue;
    }
    summary.final_empty_line = is_empty ? record.line : 0;
    if (summary.first_empty_line == 0) summary.first_empty_line = summary.final_empty_line;
    if (!fits) {
      throw_at_line(record.line,
                    fmt::format("the row has {} cells, but the header has {}; see the options "
                                "`delimiter`, `skip_lines` and `quotes`",
                                record.size(), columns_.size()));
    }
    if (quotes_may_be_text && records.line() > record.line + 1 &&
        may_be_several_rows(record, delimiter_)) {
      throw_at_line(record.line,
                    "quotes join lines that could each be a row; set the option `quotes`, to kText "
                    "if they are rows, or to kDoubled if they are one");
    }
    if (is_marked_null_row(record)) record.cells[0] = {};
    visit(record);
    ++summary.rows;
  }
  return summary;
}

inline CellValue BlockParser::classify(const Record& record, std::size_t cell) const {
  return cells_.classify(record.cells[cell], record.is_quoted(cell),
                         columns_[cell].time_format.get());
}

inline CellValue BlockParser::observe(const Record& record, std::size_t cell) {
  Tally& tally = tallies_[cell];
  if (!tally.allows_any(wanted_[cell])) return {};
  const CellValue value = classify(record, cell);
  const std::string_view text = record.cells[cell];
  tally.observe(value.readings, record.line, text);
  if (record.is_quoted(cell)) {
    if (!tally.has_optional_quotes() && quotes_are_optional(text)) tally.note_optional_quotes();
    if (!tally.has_needless_quotes() && quotes_are_needless(text)) tally.note_needless_quotes();
  } else if ((value.readings & set_of(Reading::kBlank)) != 0 && !trim(text).empty()) {
    tally.note_null_word(record.line, text);
  }
  return value;
}

inline bool BlockParser::push(const Record& record, std::size_t cell, const CellValue& value,
                              Reading reading) {
  Column& column = rows_[columns_[cell].place];
  if (column.type == ColumnType::kString) {
    const std::string_view text = record.cells[cell];
    const bool quoted = record.is_quoted(cell);
    const bool guarded = text.starts_with('\'') &&
                         may_guard_cell(text, columns_[cell].name_quotes) &&
                         removes_guard(text, quoted, record.line, options_);
    cells_.is_null_string(text, quoted)
        ? column.push_null()
        : column.push_text(guarded ? without_guard(text, quoted) : text);
    return true;
  }
  if ((value.readings & set_of(reading)) == 0) return false;
  push_value(value, reading, column);
  return true;
}

BlockSummary BlockParser::convert(Block& block, const CsvFormat& format) {
  return for_each_row(block, &format, [&](const Record& record) {
    for (std::size_t i = 0; i < record.size(); ++i) {
      const bool is_text = format[i] == Reading::kText;
      if (is_text) observe(record, i);
      if (!push(record, i, is_text ? CellValue() : classify(record, i), format[i])) {
        throw_misfit(record.line, record.cells[i], columns_[i], type_of(format[i]));
      }
    }
  });
}

BlockSummary BlockParser::survey(Block& block, const CsvFormat*& guess) {
  return for_each_row(block, guess, [&](const Record& record) {
    for (std::size_t i = 0; i < record.size(); ++i) {
      const CellValue value = observe(record, i);
      if (const std::optional<ColumnType> type = columns_[i].type;
          !tallies_[i].allows_any(wanted_[i]) && type && type != ColumnType::kString) {
        throw_misfit(record.line, record.cells[i], columns_[i], *type);
      }
      if (guess != nullptr && !push(record, i, value, (*guess)[i])) guess = nullptr;
    }
  });
}

}  // namespace farheap::frame
