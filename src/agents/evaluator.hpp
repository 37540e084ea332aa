// Runs a plan's program over one block of rows at a time.
//
// Each filter narrows the selection, and later columns are decoded only for the rows that remain.
// Registers keep their buffers from block to block, so a warm evaluator does not allocate.
//
// Its memory stays within what `PlanCost` says. A block is cut into slices whose registers fit. A
// text constant is held once, and a choice between texts holds only where each row's comes from.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "agents/plan.hpp"
#include "agents/plan_cost.hpp"
#include "agents/row_reader.hpp"
#include "agents/value_set.hpp"
#include "farheap/function_ref.hpp"

namespace farheap::agents {

class Evaluator {
 public:
  /// The plan must be valid, and outlive the evaluator.
  explicit Evaluator(const Plan& plan);
  Evaluator(const Evaluator&) = delete;
  Evaluator& operator=(const Evaluator&) = delete;
  ~Evaluator() = default;

  RowReader& reader() const { return *reader_; }
  const PlanCost& cost() const { return cost_; }
  BlockSize block_size() const { return {reader_->rows(), reader_->text_bytes()}; }
  /// An upper bound on the cells that one row costs.
  std::size_t cells_a_row() const { return cells_a_row_; }

  /// Loads what it will probably read of this object, while it works on the one that is fed next.
  void prefetch(StoredValue& value);
  /// Goes through the reader's block in order. It applies the filters to each slice, and calls
  /// `visit` if any row remains.
  void for_each_slice(FunctionRef<void()> visit);
  /// How many rows are selected, and which of the block's each is.
  Selection selection() const { return selection_; }
  /// Keeps the selected rows at these ascending positions. Returns whether any remains.
  bool narrow(Indices kept);
  /// These are valid until the next slice or `narrow`.
  const Column& output(std::size_t index);
  Rows outputs();

 private:
  /// Where a register's text comes from, row by row: each is a load or a constant.
  using Origins = std::vector<Register>;

  void release_large_texts();
  bool filter();
  bool select_listed_rows();
  void compute(std::span<const Register> steps);
  void execute(Register reg, bool first_in_slice);
  void choose_texts(Register reg);
  /// Writes out each row's text.
  void spell(Register reg, Column& out) const;
  const Column& operand(const Instruction& instruction, std::size_t index);
  void spell_output(std::size_t index);

  const Plan& plan_;
  PlanCost cost_;
  std::unique_ptr<RowReader> reader_;
  std::vector<std::vector<Register>> filter_steps_;
  std::vector<std::vector<Register>> single_output_steps_;  // Each is made on first use.
  std::vector<Register> output_steps_;
  std::size_t cells_a_row_ = 0;

  PrefetchQueue ahead_;
  Columns registers_;
  std::vector<Origins> origins_;
  std::array<Column, 2> spelled_operands_;
  /// By output, for those that are text and are not loaded.
  std::map<std::size_t, Column> spelled_outputs_;
  std::vector<Column*> texts_;  // All of these that can grow large.
  std::vector<const Column*> outputs_;
  /// A register is current if its stamp is that of the selection.
  std::vector<std::uint64_t> stamps_;
  std::uint64_t stamp_ = 0;
  std::uint64_t slice_stamp_ = 0;  // The first of this slice.
  /// How much more text the block may give.
  std::size_t text_bytes_left_ = 0;

  Selection selection_;
  std::vector<std::uint32_t> picked_;
  std::vector<std::uint32_t> kept_;
  /// Each is built when it is first used.
  std::map<const Instruction*, ValueSet> sets_;
};

}  // namespace farheap::agents
