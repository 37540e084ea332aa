#include "agents/plan_cost.hpp"

#include <algorithm>
#include <array>
#include <map>
#include <vector>

#include "agents/value_set.hpp"

namespace farheap::agents {
namespace {

/// What to allow for a set, beside its table.
constexpr std::size_t kLeastValueSetBytes = 256;
/// A minimum or a maximum keeps a text in a string of its own.
constexpr std::size_t kTextCellBytes = 48;

/// What the text in a register can be.
struct TextBound {
  std::size_t constant_bytes = 0;  // In one row.
  bool loaded = false;

  void widen(const TextBound& other) {
    constant_bytes = std::max(constant_bytes, other.constant_bytes);
    loaded = loaded || other.loaded;
  }
};

std::vector<TextBound> text_bounds(const Program& program) {
  std::vector<TextBound> bounds(program.size());
  for (std::size_t reg = 0; reg < program.size(); ++reg) {
    const Instruction& step = program[reg];
    if (step.type != ColumnType::kString) continue;
    bounds[reg] = {step.op == Op::kConstant ? step.text.size() : 0, step.op == Op::kLoad};
    for (const Register input : step.inputs()) bounds[reg].widen(bounds[input]);
  }
  return bounds;
}

}  // namespace

PlanCost::PlanCost(const Plan& plan) {
  const Program& program = plan.program;
  const std::vector<TextBound> bounds = text_bounds(program);
  std::map<std::int64_t, std::size_t> loads;
  std::array<TextBound, 2> operands{};
  for (const Register reg : plan.used_registers()) {
    const Instruction& step = program[reg];
    register_bytes_a_row_ += kCellBytes;
    if (step.op == Op::kIsIn) {
      value_set_bytes_ += kLeastValueSetBytes + ValueSet::kMostGrowth * step.text.size();
    }
    if (step.op == Op::kLoad && step.type == ColumnType::kString) {
      // The fields of a record may overlap.
      const std::int64_t column = plan.layout.shape == Shape::kRowGroups ? step.number : 0;
      text_loads_ = std::max(text_loads_, ++loads[column]);
    }
    if (step.type == ColumnType::kString) continue;
    for (std::size_t i = 0; i < std::min(step.inputs().size(), operands.size()); ++i) {
      const Register input = step.operands[i];
      if (program[input].op != Op::kLoad && !takes_as_scalar(program, step, i)) {
        operands[i].widen(bounds[input]);
      }
    }
  }
  const auto spell = [this](const TextBound& text) {
    register_bytes_a_row_ += text.constant_bytes;
    spelled_copies_ += text.loaded ? 1 : 0;
  };
  std::ranges::for_each(operands, spell);

  std::vector<bool> seen(program.size());
  bool gives_loads = false;
  for (const Register reg : plan.outputs) {
    const bool is_text = program[reg].type == ColumnType::kString;
    output_cell_bytes_a_row_ += is_text ? kTextCellBytes : kCellBytes;
    output_constant_bytes_a_row_ += bounds[reg].constant_bytes;
    if (!is_text) continue;
    if (!seen[reg] && program[reg].op == Op::kLoad) {
      gives_loads = true;
    } else {
      output_copies_ += bounds[reg].loaded ? 1 : 0;
      register_bytes_a_row_ += kCellBytes;
      spell(bounds[reg]);
    }
    seen[reg] = true;
  }
  output_copies_ += gives_loads ? 1 : 0;
}

std::size_t PlanCost::slice_rows(BlockSize block) const {
  const std::size_t rows = std::max<std::size_t>(block.rows, 1);
  const std::size_t row_bytes =
      register_bytes_a_row_ + spelled_copies_ * loaded_text_bytes(block) / rows;
  return std::clamp<std::size_t>(kRegisterBytes / std::max(row_bytes, kCellBytes), 1, rows);
}

// One slice may hold all of a block's text.
std::size_t PlanCost::evaluator_bytes(BlockSize block) const {
  return slice_rows(block) * register_bytes_a_row_ +
         (1 + spelled_copies_) * loaded_text_bytes(block) + value_set_bytes_;
}

std::size_t PlanCost::output_bytes(BlockSize block) const {
  return block.rows * (output_cell_bytes_a_row_ + output_constant_bytes_a_row_) +
         output_copies_ * loaded_text_bytes(block);
}

std::size_t PlanCost::computed_text_bytes(BlockSize block) const {
  return block.rows * output_constant_bytes_a_row_ +
         (std::max<std::size_t>(output_copies_, 1) - 1) * loaded_text_bytes(block);
}

}  // namespace farheap::agents
