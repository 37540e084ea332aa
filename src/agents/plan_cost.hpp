// Bounds on the memory that running a plan takes, known before any of it is taken.
#pragma once

#include <cstddef>

#include "agents/plan.hpp"

namespace farheap::agents {

/// An evaluator takes as many rows at a time as keep its registers within this.
inline constexpr std::size_t kRegisterBytes = std::size_t{1} << 20;

struct BlockSize {
  std::size_t rows = 0;
  /// The most that any one of its text columns holds. In a row group, all do together.
  std::size_t text_bytes = 0;
};

class PlanCost {
 public:
  /// The plan must be valid.
  explicit PlanCost(const Plan& plan);

  /// How many of the block's rows to evaluate at a time. At least one.
  std::size_t slice_rows(BlockSize block) const;
  /// The most text that all of the plan's loads may give for the block.
  std::size_t loaded_text_bytes(BlockSize block) const { return text_loads_ * block.text_bytes; }
  /// What the evaluator holds while it works on the block.
  std::size_t evaluator_bytes(BlockSize block) const;
  /// What all of the block's rows take as outputs.
  std::size_t output_bytes(BlockSize block) const;
  /// The part of that which is text that no stored row accounts for.
  std::size_t computed_text_bytes(BlockSize block) const;

 private:
  std::size_t register_bytes_a_row_ = 0;
  std::size_t output_cell_bytes_a_row_ = 0;
  std::size_t output_constant_bytes_a_row_ = 0;
  std::size_t value_set_bytes_ = 0;
  /// These count copies: of a block's text in the loads, and of the loads' text in the others.
  std::size_t text_loads_ = 0;
  std::size_t spelled_copies_ = 0;
  std::size_t output_copies_ = 0;
};

}  // namespace farheap::agents
