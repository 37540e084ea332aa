// Turns a block of CSV text into typed rows, tallies what its cells allow, or does both at once.
#pragma once

#include <cstdint>
#include <vector>

#include "agents/columns.hpp"
#include "frame/csv/header.hpp"
#include "frame/csv/inference.hpp"

namespace farheap::frame {

struct BlockSummary {
  std::uint64_t rows = 0;
  std::uint64_t skipped_lines = 0;
  /// The first row of only delimiters, and the last row if it is one. Otherwise zero.
  std::uint64_t first_empty_line = 0;
  std::uint64_t final_empty_line = 0;
};

/// One for each thread. Malformed text throws `InvalidArgument`, with its line.
class BlockParser {
 public:
  /// It borrows all of these.
  BlockParser(const CsvReadOptions& options, char delimiter, const CellParser& cells,
              const std::vector<CsvColumn>& columns);

  /// Converts the block into `rows()`. A cell that does not fit is an error. It tallies only the
  /// columns that are read as `Reading::kText`.
  BlockSummary convert(Block& block, const CsvFormat& format);
  /// Adds the block's cells to `tallies()`. With a `guess` it converts them too, and clears the
  /// guess on meeting a cell that does not fit.
  BlockSummary survey(Block& block, const CsvFormat*& guess);

  /// In the frame's order of columns.
  const agents::Columns& rows() const { return rows_; }
  /// In the file's.
  const std::vector<Tally>& tallies() const { return tallies_; }

 private:
  template <class Visit>
  BlockSummary for_each_row(Block& block, const CsvFormat* format, Visit visit);
  CellValue classify(const Record& record, std::size_t cell) const;
  /// Classifies the cell and tallies it, if that could still tell anything.
  CellValue observe(const Record& record, std::size_t cell);
  /// Returns false, having added nothing, if the cell does not allow the reading.
  bool push(const Record& record, std::size_t cell, const CellValue& value, Reading reading);

  const CsvReadOptions& options_;
  char delimiter_;
  const CellParser& cells_;
  const std::vector<CsvColumn>& columns_;
  /// For each column, the readings that its cells are still worth classifying for.
  std::vector<Readings> wanted_;
  std::vector<Tally> tallies_;
  agents::Columns rows_;
};

}  // namespace farheap::frame
