// The build side of a hash join, or one block of it, in memory.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "agents/key_table.hpp"
#include "farheap/function_ref.hpp"

namespace farheap::frame {

/// Which columns of each side are the key, and where the result's columns come from.
struct JoinShape {
  struct Output {
    bool from_build = false;
    std::size_t column = 0;
  };

  std::vector<std::size_t> probe_keys;
  std::vector<std::size_t> build_keys;
  std::vector<Output> outputs;

  /// The same result, with each side in the other's role.
  JoinShape swapped() const;
};

std::vector<const Column*> columns_at(const agents::Columns& rows,
                                      const std::vector<std::size_t>& columns);

class JoinTable {
 public:
  /// Null keys would match, so at least one side must have none. The shape must outlive the table.
  /// An `outer` table can give probing rows that have no match.
  JoinTable(const JoinShape& shape, agents::Columns build, bool outer);

  /// Gives `emit` the joined rows, about `batch_bytes` at a time. In an outer table, `keep(row,
  /// matched)` hears of each row, and says whether one with no match goes in. Thread-safe.
  void probe(const agents::Columns& rows, std::size_t batch_bytes,
             FunctionRef<bool(std::size_t row, bool matched)> keep,
             FunctionRef<void(agents::Rows joined)> emit) const;

 private:
  void emit_pairs(const agents::Columns& rows, agents::Indices probe_rows,
                  agents::Indices build_rows, FunctionRef<void(agents::Rows)> emit) const;

  const JoinShape& shape_;
  const bool outer_;
  agents::Columns build_;  // In an outer table it ends with a row of nulls.
  std::size_t widest_row_bytes_;
  agents::KeyTable keys_;
  /// The rows of each key form a chain. Both are empty if no key repeats, and a key's number is
  /// then its row.
  std::vector<std::uint32_t> first_;
  std::vector<std::uint32_t> next_;
};

}  // namespace farheap::frame
