// Refuses a first line that may not be the header. To take a row for the names would lose that row.
//
// It is judged by the first rows, so a large file fails at once. Nothing can show that a line of
// only words is a row, if there are only words below it.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "frame/csv/header.hpp"

namespace farheap::frame {

struct FirstLine {
  std::uint64_t line = 0;
  std::vector<std::string> cells;
  /// The last line above it that has only delimiters. Zero if there is none.
  std::uint64_t empty_line_above = 0;
};

// In these two, each row has a cell for each column.
void find_captions(std::span<const Record> rows, const CellParser& cells,
                   std::vector<CsvColumn>& columns);
/// Throws `InvalidArgument` with the options that settle it.
void check_header(const FirstLine& header, std::span<const CsvColumn> columns,
                  std::span<const Record> rows, const CellParser& cells);

/// Whether this name, with no quotes, could make its line look like a row.
bool name_may_be_cell(std::string_view name, const CellParser& cells);

}  // namespace farheap::frame
