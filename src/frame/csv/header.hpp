// A CSV file's columns, and what is known of them before most of its rows are read.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "frame/csv/cells.hpp"
#include "frame/csv/records.hpp"
#include "frame/csv/tally.hpp"
#include "frame/csv/text_marks.hpp"

namespace farheap::frame {

struct CsvColumn {
  std::string name;
  /// Among the frame's columns.
  std::size_t place = 0;
  std::optional<ColumnType> type;
  std::shared_ptr<const TimeFormat> time_format;
  NameQuotes name_quotes = NameQuotes::kNoHeader;
  /// `write_csv` may have written the file, and left out the guards that would mark its text.
  bool may_lack_guards = false;
  /// It is the last, and each of the first rows has a delimiter after it that the header lacks.
  bool ends_with_delimiter = false;
  /// Its cell in the first row, if that is text and the next rows have values of one kind.
  std::optional<Tally::Witness> caption;
};

/// Whether it has nothing but delimiters.
bool is_empty_row(const Record& record);

/// Consumes the header, if the file has one, and leaves in `first` some of the rows after it.
/// `existing` is the frame's schema, which may be empty.
std::vector<CsvColumn> read_header(Blocks& blocks, Block& first, const CellParser& cells,
                                   const CsvReadOptions& options, const Schema& existing);

}  // namespace farheap::frame
