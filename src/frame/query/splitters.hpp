// Rows that divide a sort's input into ranges, chosen from a sample of it.
//
// Each range starts at a splitter. The least sampled row is never one, so every range is smaller
// than the whole.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "agents/row_order.hpp"

namespace farheap::frame {

class Splitters {
 public:
  /// The sample has at least two rows. The order must outlive this.
  Splitters(const agents::RowOrder& order, const agents::Columns& sample, std::size_t most_ranges);

  std::size_t ranges() const { return agents::row_count(rows_) + 1; }
  /// Thread-safe.
  std::vector<std::uint32_t> range_of_each(agents::Rows rows) const;

 private:
  const agents::RowOrder& order_;
  agents::Columns rows_;
  std::string usual_start_;
  /// Filled up to a power of two with the greatest prefix, so that a search needs no bounds.
  std::vector<std::uint64_t> prefixes_;
};

}  // namespace farheap::frame
