// The right side of a hash join, or one block of it, in memory.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "agents/key_table.hpp"
#include "farheap/function_ref.hpp"

namespace farheap::frame {

/// Which columns of each side are the key, and which of the right's go into the result.
struct JoinShape {
  std::vector<std::size_t> left_keys;
  std::vector<std::size_t> right_keys;
  std::vector<std::size_t> right_values;
};

std::vector<const Column*> columns_at(const agents::Columns& rows,
                                      const std::vector<std::size_t>& columns);

class JoinTable {
 public:
  /// No key of `right` is null. The shape must outlive the table.
  JoinTable(const JoinShape& shape, agents::Columns right);

  /// Gives `emit` the joined rows, about `batch_bytes` at a time. `keep(row, matched)` hears of
  /// each left row, and says whether one with no match goes into the result. Thread-safe.
  void probe(const agents::Columns& left, std::size_t batch_bytes,
             FunctionRef<bool(std::size_t row, bool matched)> keep,
             FunctionRef<void(const agents::Columns& joined)> emit) const;

 private:
  const JoinShape& shape_;
  agents::Columns right_;  // It ends with a row of nulls.
  std::size_t widest_row_bytes_;
  agents::KeyTable keys_;
  /// The rows of each key form a chain.
  std::vector<std::uint32_t> first_;
  std::vector<std::uint32_t> next_;
};

}  // namespace farheap::frame
