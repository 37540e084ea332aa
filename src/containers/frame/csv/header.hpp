// The names of a CSV file's columns, and those of their types that are known before its rows.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "containers/frame/csv/cells.hpp"
#include "containers/frame/csv/records.hpp"

namespace farheap::frame {

struct CsvColumn {
  std::string name;
  std::optional<ColumnType> type;
};

/// Whether it has nothing but delimiters.
bool is_empty_row(const Record& record);

/// Consumes the header, if the file has one, and leaves in `first` some of the rows after it.
/// `existing` is the frame's schema, which may be empty.
std::vector<CsvColumn> read_header(Blocks& blocks, Block& first, const CellParser& cells,
                                   const CsvReadOptions& options, const Schema& existing);

}  // namespace farheap::frame
