#include "agents/evaluator.hpp"

#include <algorithm>
#include <bit>
#include <numeric>

#include "agents/kernels.hpp"
#include "farheap/errors.hpp"

namespace farheap::agents {
namespace {

/// Only the size changes from block to block, so what is there already stays.
void fill_constant(const Instruction& constant, std::size_t rows, Column& out) {
  if (out.type == ColumnType::kFloat64) {
    return out.floats.resize(rows, std::bit_cast<double>(constant.number));
  }
  if (out.type != ColumnType::kString) return out.ints.resize(rows, constant.number);
  if (out.size() == 0) out.push_text(constant.text);
}

bool chooses_text(const Instruction& instruction) {
  return instruction.type == ColumnType::kString && !instruction.inputs().empty();
}

void find_true_rows(const Column& test, std::vector<std::uint32_t>& rows) {
  const auto size = static_cast<std::uint32_t>(test.ints.size());
  rows.resize(size);
  std::uint32_t* out = rows.data();
  const std::int64_t* truth = test.ints.data();
  const std::uint8_t* valid = test.valid.empty() ? nullptr : test.valid.data();
#pragma GCC unroll 4
  for (std::uint32_t row = 0; row < size; ++row) {
    *out = row;
    out += truth[row] & (valid == nullptr ? 1 : valid[row]);
  }
  rows.resize(static_cast<std::size_t>(out - rows.data()));
}

}  // namespace

Evaluator::Evaluator(const Plan& plan)
    : plan_(plan),
      cost_(plan),
      reader_(make_reader(plan)),
      single_output_steps_(plan.outputs.size()),
      output_steps_(dependencies(plan.program, plan.outputs)),
      cells_a_row_(output_steps_.size() + plan.outputs.size()),
      registers_(plan.program.size()),
      origins_(plan.program.size()),
      stamps_(plan.program.size()) {
  for (const Register& filter : plan.filters) {
    cells_a_row_ += filter_steps_.emplace_back(dependencies(plan.program, {&filter, 1})).size();
  }
  for (std::size_t i = 0; i < registers_.size(); ++i) {
    const Instruction& step = plan.program[i];
    registers_[i].type = step.type;
    if (step.type == ColumnType::kString && step.op == Op::kLoad) texts_.push_back(&registers_[i]);
  }
  const auto holding_text = [this](Column& column) {
    column.type = ColumnType::kString;
    return texts_.emplace_back(&column);
  };
  for (Column& column : spelled_operands_) holding_text(column);
  for (const Register output : plan.outputs) {
    const Instruction& step = plan.program[output];
    const bool spelled = step.type == ColumnType::kString && step.op != Op::kLoad;
    outputs_.push_back(spelled ? holding_text(spelled_outputs_[outputs_.size()])
                               : &registers_[output]);
  }
}

void Evaluator::prefetch(StoredValue& value) {
  ahead_.restart();
  reader_->prefetch(value, ahead_);
  ahead_.step();
}

void Evaluator::for_each_slice(FunctionRef<void()> visit) {
  const BlockSize block = block_size();
  const std::size_t slice_rows = cost_.slice_rows(block);
  text_bytes_left_ = cost_.loaded_text_bytes(block);
  release_large_texts();
  for (std::size_t begin = 0; begin < block.rows; begin += slice_rows) {
    selection_ = {std::min(slice_rows, block.rows - begin)};
    if (begin > 0) {
      picked_.resize(selection_.count);
      std::iota(picked_.begin(), picked_.end(), static_cast<std::uint32_t>(begin));
      selection_.picked = picked_.data();
    }
    slice_stamp_ = ++stamp_;
    if (filter()) visit();
  }
}

// Each of many columns may have been large in some block.
void Evaluator::release_large_texts() {
  std::size_t bytes = 0;
  for (const Column* column : texts_) bytes += column->chars.capacity();
  if (bytes <= kRegisterBytes) return;
  for (Column* column : texts_) {
    column->clear();
    column->chars.shrink_to_fit();
  }
}

bool Evaluator::filter() {
  if (plan_.rows && !select_listed_rows()) return false;
  for (std::size_t i = 0; i < filter_steps_.size(); ++i) {
    compute(filter_steps_[i]);
    find_true_rows(registers_[plan_.filters[i]], kept_);
    if (!narrow(kept_)) return false;
  }
  return true;
}

bool Evaluator::select_listed_rows() {
  const std::vector<std::uint64_t>& listed = *plan_.rows;  // NOLINT(*-unchecked-optional-access)
  const std::uint64_t first = reader_->first_row() + selection_[0];
  kept_.clear();
  for (auto row = std::ranges::lower_bound(listed, first);
       row != listed.end() && *row - first < selection_.count; ++row) {
    kept_.push_back(static_cast<std::uint32_t>(*row - first));
  }
  return narrow(kept_);
}

bool Evaluator::narrow(Indices kept) {
  if (kept.size() == selection_.count) return true;
  if (selection_.picked == nullptr) {
    picked_.assign(kept.begin(), kept.end());
  } else {
    for (std::size_t i = 0; i < kept.size(); ++i) picked_[i] = picked_[kept[i]];
  }
  selection_ = {kept.size(), picked_.data()};
  ++stamp_;
  return !kept.empty();
}

const Column& Evaluator::output(std::size_t index) {
  std::vector<Register>& steps = single_output_steps_[index];
  if (steps.empty()) steps = dependencies(plan_.program, {&plan_.outputs[index], 1});
  compute(steps);
  if (spelled_outputs_.contains(index)) spell_output(index);
  return *outputs_[index];
}

Rows Evaluator::outputs() {
  compute(output_steps_);
  for (const auto& [index, column] : spelled_outputs_) spell_output(index);
  return outputs_;
}

void Evaluator::spell_output(std::size_t index) {
  spell(plan_.outputs[index], spelled_outputs_.at(index));
}

void Evaluator::compute(std::span<const Register> steps) {
  for (const Register reg : steps) {
    const std::uint64_t last = std::exchange(stamps_[reg], stamp_);
    if (last == stamp_) continue;
    execute(reg, last < slice_stamp_);
    if (plan_.program[reg].op != Op::kConstant) ahead_.step();
  }
}

void Evaluator::execute(Register reg, bool first_in_slice) {
  const Instruction& instruction = plan_.program[reg];
  Column& out = registers_[reg];
  if (instruction.op == Op::kLoad) {
    reader_->load(static_cast<std::size_t>(instruction.number), selection_, out);
    if (!first_in_slice) return;
    if (out.chars.size() > text_bytes_left_) {
      throw InvalidArgument("an object holds more text than a row group can");
    }
    text_bytes_left_ -= out.chars.size();
  } else if (chooses_text(instruction)) {
    choose_texts(reg);
  } else if (instruction.op == Op::kConstant) {
    fill_constant(instruction, selection_.count, out);
  } else if (instruction.op == Op::kRowNumber) {
    const std::uint64_t first = reader_->first_row();
    out.ints.resize(selection_.count);
    for (std::size_t i = 0; i < selection_.count; ++i) {
      out.ints[i] = static_cast<std::int64_t>(first + selection_[i]);
    }
  } else if (instruction.op == Op::kIsIn) {
    const Column& cells = operand(instruction, 0);
    sets_.try_emplace(&instruction, cells.type, instruction.text).first->second.test(cells, out);
  } else {
    Operands operands{};
    for (std::size_t i = 0; i < instruction.inputs().size(); ++i) {
      operands[i] = &operand(instruction, i);
    }
    run_kernel(instruction.op, operands, out);
    if (instruction.number == kRefuseOverflow) check_overflow(instruction.op, operands, out);
  }
}

const Column& Evaluator::operand(const Instruction& instruction, std::size_t index) {
  const Register reg = instruction.operands[index];
  const Instruction& input = plan_.program[reg];
  if (input.type != ColumnType::kString || input.op == Op::kLoad ||
      takes_as_scalar(plan_.program, instruction, index)) {
    return registers_[reg];
  }
  spell(reg, spelled_operands_.at(index));
  return spelled_operands_.at(index);
}

void Evaluator::choose_texts(Register reg) {
  const Instruction& instruction = plan_.program[reg];
  const auto origins_of = [this](Register input) {
    const Register* rows = chooses_text(plan_.program[input]) ? origins_[input].data() : nullptr;
    return [=](std::size_t row) { return rows != nullptr ? rows[row] : input; };
  };
  const auto first = origins_of(instruction.inputs().last(2)[0]);
  const auto second = origins_of(instruction.inputs().back());
  const Column& test = registers_[instruction.operands[0]];
  Origins& out = origins_[reg];
  out.resize(selection_.count);
  for (std::size_t row = 0; row < out.size(); ++row) {
    const bool takes_first = instruction.op == Op::kIfElse
                                 ? test.ints[row] != 0 && !test.is_null(row)
                                 : !registers_[first(row)].is_null(row);
    out[row] = takes_first ? first(row) : second(row);
  }
}

void Evaluator::spell(Register reg, Column& out) const {
  const bool chooses = chooses_text(plan_.program[reg]);
  out.clear();
  for (std::size_t row = 0; row < selection_.count; ++row) {
    const Register origin = chooses ? origins_[reg][row] : reg;
    append_cell(out, registers_[origin], plan_.program[origin].op == Op::kConstant ? 0 : row);
  }
}

}  // namespace farheap::agents
