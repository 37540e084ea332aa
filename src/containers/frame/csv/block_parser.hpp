// Turns a block of CSV text into typed rows, tallies the kinds of its cells, or does both at once.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "agents/columns.hpp"
#include "containers/frame/csv/header.hpp"
#include "containers/frame/csv/inference.hpp"

namespace farheap::frame {

/// How the cells of a file become values.
struct CsvFormat {
  Schema schema;
  char decimal = 0;

  bool operator==(const CsvFormat&) const = default;
};

/// One for each thread. Malformed text throws `InvalidArgument`, with its line.
class BlockParser {
 public:
  /// It borrows all of these.
  BlockParser(const CsvReadOptions& options, char delimiter, const CellParser& cells,
              const std::vector<CsvColumn>& columns);

  /// Converts the block into `rows()`. A cell that does not fit is an error.
  CsvSummary convert(Block& block, const CsvFormat& format);
  /// Adds the block's cells to `inference()`. With a `guess` it converts them too, and clears the
  /// guess on meeting a cell that does not fit.
  CsvSummary survey(Block& block, const CsvFormat*& guess);

  const agents::Columns& rows() const { return rows_; }
  Inference& inference() { return inference_; }

 private:
  template <class Visit>
  CsvSummary for_each_row(Block& block, const CsvFormat* format, Visit visit);

  const CsvReadOptions& options_;
  char delimiter_;
  const CellParser& cells_;
  const std::vector<CsvColumn>& columns_;
  Inference inference_;
  agents::Columns rows_;
};

}  // namespace farheap::frame
