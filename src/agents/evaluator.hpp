// Runs a plan's program over one block of rows at a time.
//
// Each filter narrows the selection, and later columns are decoded only for the rows that remain.
// Registers keep their buffers from block to block, so a warm evaluator does not allocate.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "agents/plan.hpp"
#include "agents/row_reader.hpp"
#include "agents/value_set.hpp"

namespace farheap::agents {

class Evaluator {
 public:
  /// The plan must be valid, and outlive the evaluator.
  explicit Evaluator(const Plan& plan);

  RowReader& reader() const { return *reader_; }
  /// An upper bound on the cells that one row costs.
  std::size_t cells_a_row() const { return cells_a_row_; }

  /// Loads what it will probably read of this object, while it works on the one that is fed next.
  void prefetch(StoredValue& value);
  /// Starts on the reader's block and applies the filters. Returns whether any row remains.
  bool filter();
  /// Keeps the selected rows at these ascending positions. Returns whether any remains.
  bool narrow(Indices kept);
  /// These are valid until the next `filter` or `narrow`.
  const Column& output(std::size_t index);
  Rows outputs();

 private:
  bool select_listed_rows();
  void compute(std::span<const Register> steps);
  void execute(const Instruction& instruction, Column& out);

  const Plan& plan_;
  std::unique_ptr<RowReader> reader_;
  std::vector<std::vector<Register>> filter_steps_;
  std::vector<std::vector<Register>> single_output_steps_;  // Each is made on first use.
  std::vector<Register> output_steps_;
  std::size_t cells_a_row_ = 0;

  PrefetchQueue ahead_;
  Columns registers_;
  std::vector<const Column*> outputs_;
  /// A register is current if its stamp is that of the selection.
  std::vector<std::uint64_t> stamps_;
  std::uint64_t stamp_ = 0;
  std::size_t text_bytes_ = 0;

  Selection selection_;
  std::vector<std::uint32_t> picked_;
  std::vector<std::uint32_t> kept_;
  /// Each is built when it is first used.
  std::map<const Instruction*, ValueSet> sets_;
};

}  // namespace farheap::agents
