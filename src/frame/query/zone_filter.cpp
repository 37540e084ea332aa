#include "frame/query/zone_filter.hpp"

#include <algorithm>
#include <bit>
#include <optional>

#include "agents/kernels.hpp"
#include "agents/value_set.hpp"
#include "farheap/errors.hpp"

namespace farheap::frame {
namespace {

using agents::Instruction;
using agents::Op;
using agents::Register;
using Constants = std::vector<std::optional<Column>>;

Bounds truth(bool may_be_false, bool may_be_true) {
  return {may_be_false ? 0 : 1, may_be_true ? 1 : 0};
}
bool can_be_true(Bounds test) { return test.overlaps({1, 1}); }
bool can_be_false(Bounds test) { return test.overlaps({0, 0}); }
Bounds negated(Bounds test) { return truth(can_be_true(test), can_be_false(test)); }

/// `is_exact` says that equal ranks are equal values.
Bounds compared(Op op, Bounds a, Bounds b, bool is_exact) {
  if (a.empty() || b.empty()) return {};
  const bool may_tie = a.overlaps(b);
  const bool may_be_below = a.least < b.greatest || (may_tie && !is_exact);
  const bool may_be_above = a.greatest > b.least || (may_tie && !is_exact);
  if (op == Op::kLess) return truth(may_tie || may_be_above, may_be_below);
  if (op == Op::kLessEqual) return truth(may_be_above, may_tie || may_be_below);
  const Bounds equal = truth(may_be_below || may_be_above, may_tie);
  return op == Op::kEqual ? equal : negated(equal);
}

/// The one value of an instruction that depends on no row.
std::optional<Column> fold_constant(const Instruction& step, const Constants& constants) try {
  Column value{.type = step.type};
  if (step.op == Op::kConstant) {
    if (step.type == ColumnType::kString) {
      value.push_text(step.text);
    } else if (step.type == ColumnType::kFloat64) {
      value.floats = {std::bit_cast<double>(step.number)};
    } else {
      value.push_int(step.number);
    }
    return value;
  }
  if (step.inputs().empty() || step.op == Op::kIsIn || step.type == ColumnType::kString) return {};
  agents::Operands operands{};
  for (std::size_t i = 0; const Register input : step.inputs()) {
    const std::optional<Column>& operand = constants[input];
    if (!operand) return {};
    operands[i++] = &*operand;
  }
  agents::run_kernel(step.op, operands, value);
  if (step.number == agents::kRefuseOverflow) agents::check_overflow(step.op, operands, value);
  return value;
} catch (const InvalidArgument&) {
  return {};  // The query reports it.
}

std::vector<std::int64_t> sorted_ranks(const Column& values) {
  std::vector<std::int64_t> ranks(values.size());
  for (std::size_t i = 0; i < ranks.size(); ++i) ranks[i] = bounds_of(values, i, i + 1).least;
  std::ranges::sort(ranks);
  return ranks;
}

}  // namespace

ZoneFilter::ZoneFilter(const agents::Plan& plan)
    : plan_(plan), registers_(plan.program.size()), sets_(plan.program.size()) {
  Constants constants(plan.program.size());
  for (const Register reg : agents::dependencies(plan.program, plan.filters)) {
    const Instruction& step = plan.program[reg];
    if (const std::optional<Column>& value = constants[reg] = fold_constant(step, constants)) {
      registers_[reg] = bounds_of(*value, 0, 1);
      continue;
    }
    steps_.push_back(reg);
    if (step.op != Op::kIsIn) continue;
    const ColumnType type = plan.program[step.operands[0]].type;
    sets_[reg] = sorted_ranks(agents::decode_value_set(type, step.text));
  }
}

bool ZoneFilter::may_pass(std::span<const Bounds> columns, Bounds row_numbers) {
  for (const Register reg : steps_) {
    const Instruction& step = plan_.program[reg];
    if (step.op == Op::kLoad) {
      registers_[reg] = columns[static_cast<std::size_t>(step.number)];
    } else {
      registers_[reg] = step.op == Op::kRowNumber ? row_numbers : compute(reg);
    }
  }
  return std::ranges::all_of(plan_.filters,
                             [this](Register filter) { return can_be_true(registers_[filter]); });
}

Bounds ZoneFilter::compute(Register reg) const {
  const Instruction& step = plan_.program[reg];
  Bounds a = registers_[step.operands[0]];
  Bounds b = registers_[step.operands[1]];
  const ColumnType given = plan_.program[step.operands[0]].type;
  switch (step.op) {
    case Op::kEqual:
    case Op::kNotEqual:
    case Op::kLess:
    case Op::kLessEqual:
      return compared(step.op, a, b, given != ColumnType::kString);
    case Op::kAnd:
      return truth(can_be_false(a) || can_be_false(b), can_be_true(a) && can_be_true(b));
    case Op::kOr:
      return truth(can_be_false(a) && can_be_false(b), can_be_true(a) || can_be_true(b));
    case Op::kNot:
      return negated(a);
    case Op::kFillNull:
      a.widen(b);
      return a;
    case Op::kIfElse:
      // A test that is null takes the second branch.
      if (!can_be_true(a)) b = {};
      b.widen(registers_[step.operands[2]]);
      return b;
    case Op::kIsIn: {
      const auto next = std::ranges::lower_bound(sets_[reg], a.least);
      return truth(true, next != sets_[reg].end() && *next <= a.greatest);
    }
    case Op::kStartsWith: {
      const Instruction& prefix = plan_.program[step.operands[1]];
      if (prefix.op != Op::kConstant) return Bounds::unknown();
      return truth(true, a.overlaps({rank_of(prefix.text), rank_of(prefix.text, '\xFF')}));
    }
    case Op::kToFloat:
      if (a.empty()) return {};
      return {rank_of(static_cast<double>(a.least)), rank_of(static_cast<double>(a.greatest))};
    case Op::kToInt:
    case Op::kMicroseconds:
    case Op::kToTimestamp:
      return given == ColumnType::kFloat64 ? Bounds::unknown() : a;
    default:
      return Bounds::unknown();
  }
}

}  // namespace farheap::frame
