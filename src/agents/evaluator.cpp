#include "agents/evaluator.hpp"

#include <algorithm>
#include <bit>

#include "agents/kernels.hpp"
#include "farheap/errors.hpp"
#include "farheap/object_space.hpp"

namespace farheap::agents {
namespace {

/// Text is the one thing whose size a program's length does not bound.
constexpr std::size_t kMaxTextBytes = 2 * kMaxObjectBytes;

/// Only the size changes from block to block, so what is there already stays.
void fill_constant(const Instruction& constant, std::size_t rows, Column& out) {
  if (out.type == ColumnType::kFloat64) {
    return out.floats.resize(rows, std::bit_cast<double>(constant.number));
  }
  if (out.type != ColumnType::kString) return out.ints.resize(rows, constant.number);
  while (out.size() < rows) out.push_text(constant.text);
  out.ints.resize(rows);
  out.chars.resize(rows * constant.text.size());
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
      reader_(make_reader(plan)),
      single_output_steps_(plan.outputs.size()),
      output_steps_(dependencies(plan.program, plan.outputs)),
      cells_a_row_(output_steps_.size() + plan.outputs.size()),
      registers_(plan.program.size()),
      stamps_(plan.program.size()) {
  for (const Register& filter : plan.filters) {
    cells_a_row_ += filter_steps_.emplace_back(dependencies(plan.program, {&filter, 1})).size();
  }
  for (std::size_t i = 0; i < registers_.size(); ++i) registers_[i].type = plan.program[i].type;
  for (const Register output : plan.outputs) outputs_.push_back(&registers_[output]);
}

void Evaluator::prefetch(StoredValue& value) {
  ahead_.restart();
  reader_->prefetch(value, ahead_);
  ahead_.step();
}

bool Evaluator::filter() {
  selection_ = {reader_->rows()};
  ++stamp_;
  text_bytes_ = 0;
  if (selection_.count == 0 || (plan_.rows && !select_listed_rows())) return false;
  for (std::size_t i = 0; i < filter_steps_.size(); ++i) {
    compute(filter_steps_[i]);
    find_true_rows(registers_[plan_.filters[i]], kept_);
    if (!narrow(kept_)) return false;
  }
  return true;
}

bool Evaluator::select_listed_rows() {
  const std::vector<std::uint64_t>& listed = *plan_.rows;  // NOLINT(*-unchecked-optional-access)
  const std::uint64_t first = reader_->first_row();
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
  return *outputs_[index];
}

Rows Evaluator::outputs() {
  compute(output_steps_);
  return outputs_;
}

void Evaluator::compute(std::span<const Register> steps) {
  for (const Register reg : steps) {
    if (std::exchange(stamps_[reg], stamp_) == stamp_) continue;
    execute(plan_.program[reg], registers_[reg]);
    if (plan_.program[reg].op != Op::kConstant) ahead_.step();
    text_bytes_ += registers_[reg].chars.size();
    if (text_bytes_ > kMaxTextBytes) {
      throw InvalidArgument("the query computes too much text for one object; split it in two");
    }
  }
}

void Evaluator::execute(const Instruction& instruction, Column& out) {
  if (instruction.op == Op::kLoad) {
    reader_->load(static_cast<std::size_t>(instruction.number), selection_, out);
  } else if (instruction.op == Op::kConstant) {
    fill_constant(instruction, selection_.count, out);
  } else if (instruction.op == Op::kRowNumber) {
    const std::uint64_t first = reader_->first_row();
    out.ints.resize(selection_.count);
    for (std::size_t i = 0; i < selection_.count; ++i) {
      out.ints[i] = static_cast<std::int64_t>(first + selection_[i]);
    }
  } else if (instruction.op == Op::kIsIn) {
    const Column& cells = registers_[instruction.operands[0]];
    sets_.try_emplace(&instruction, cells.type, instruction.text).first->second.test(cells, out);
  } else {
    Operands operands{};
    std::ranges::transform(instruction.inputs(), operands.begin(),
                           [&](Register input) { return &registers_[input]; });
    run_kernel(instruction.op, operands, out);
    if (instruction.number == kRefuseOverflow) check_overflow(instruction.op, operands, out);
  }
}

}  // namespace farheap::agents
