#include "containers/frame/csv/block_parser.hpp"

#include <fmt/format.h>

namespace farheap::frame {

BlockParser::BlockParser(const CsvReadOptions& options, char delimiter, const CellParser& cells,
                         const std::vector<CsvColumn>& columns)
    : options_(options),
      delimiter_(delimiter),
      cells_(cells),
      columns_(columns),
      inference_(columns.size()),
      rows_(columns.size()) {}

template <class Visit>
CsvSummary BlockParser::for_each_row(Block& block, const CsvFormat* format, Visit visit) {
  agents::clear_rows(rows_);
  for (std::size_t i = 0; format != nullptr && i < rows_.size(); ++i) {
    rows_[i].type = format->schema[i].type;
  }
  CsvSummary summary;
  Records records(block, delimiter_, options_.encoding);
  for (Record record; records.next(record);) {
    const bool fits = record.size() == columns_.size();
    const bool only_spaces = !fits && record.size() == 1 &&
                             record.cells[0].find_first_not_of(" \t") == std::string_view::npos;
    if (only_spaces || (is_empty_row(record) && !(fits && options_.keep_empty_rows))) {
      ++summary.empty_rows;
      continue;
    }
    if (!fits) {
      throw_at_line(record.line,
                    fmt::format("the row has {} cells, but the header has {}; check the quotes, "
                                "and the options `delimiter` and `skip_lines`",
                                record.size(), columns_.size()));
    }
    visit(record);
    ++summary.rows;
  }
  return summary;
}

CsvSummary BlockParser::convert(Block& block, const CsvFormat& format) {
  return for_each_row(block, &format, [&](const Record& record) {
    for (std::size_t i = 0; const std::string_view text : record.cells) {
      if (!cells_.push(text, format.decimal, rows_[i])) {
        throw_at_line(record.line,
                      fmt::format("{:?} does not fit the column {:?}, whose type is {}",
                                  text.substr(0, 60), columns_[i].name, type_name(rows_[i].type)));
      }
      ++i;
    }
  });
}

CsvSummary BlockParser::survey(Block& block, const CsvFormat*& guess) {
  return for_each_row(block, guess, [&](const Record& record) {
    for (std::size_t i = 0; const std::string_view text : record.cells) {
      // A column that is known to hold floating point still has a say in the decimal mark.
      CellValue value;
      if (columns_[i].type.value_or(ColumnType::kFloat64) == ColumnType::kFloat64) {
        value = cells_.classify(text);
        inference_.observe(i, value.kind, record.line, text);
      }
      if (guess != nullptr && !push_classified(value, guess->decimal, rows_[i]) &&
          !cells_.push(text, guess->decimal, rows_[i])) {
        guess = nullptr;
      }
      ++i;
    }
  });
}

}  // namespace farheap::frame
