// The build side of a hash join, or one block of it, in memory.
#pragma once

#include <atomic>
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
  /// The side whose rows are wanted even if they have no match.
  enum class Outer : std::uint8_t { kNeither, kProbe, kBuild };

  /// Null keys would match, so at least one side must have none. The shape must outlive the table.
  JoinTable(const JoinShape& shape, agents::Columns build, Outer outer);

  /// Gives `emit` the joined rows, about `batch_bytes` at a time. With `kProbe`, `keep(row,
  /// matched)` hears of each row, and says whether one with no match goes in. Thread-safe.
  void probe(const agents::Columns& rows, std::size_t batch_bytes,
             FunctionRef<bool(std::size_t row, bool matched)> keep,
             FunctionRef<void(agents::Rows joined)> emit) const;
  /// With `kBuild`, the table's own rows that no probe has matched.
  agents::Columns unmatched() const;

 private:
  void emit_pairs(const agents::Columns& rows, agents::Indices probe_rows,
                  agents::Indices build_rows, FunctionRef<void(agents::Rows)> emit) const;

  const JoinShape& shape_;
  const Outer outer_;
  agents::Columns build_;  // With `kProbe` it ends with a row of nulls.
  std::size_t widest_row_bytes_;
  agents::KeyTable keys_;
  /// The rows of each key form a chain. Both are empty if no key repeats, and a key's number is
  /// then its row.
  std::vector<std::uint32_t> first_;
  std::vector<std::uint32_t> next_;
  mutable std::vector<std::atomic<bool>> matched_keys_;
};

}  // namespace farheap::frame
