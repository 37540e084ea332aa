#include "containers/frame/binder.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "containers/frame/timestamp_text.hpp"

namespace farheap::frame {

using agents::Instruction;
using agents::Op;
using agents::Register;

Register Binder::bind(const Expr& expr) {
  const ExprNode& node = expr.internal();
  if (const auto found = bound_.find(&node); found != bound_.end()) return found->second.second;
  if (node.op == Op::kLoad) {
    return plan_.outputs[agents::find_field(schema_, std::get<std::string>(node.value))];
  }
  if (node.op == Op::kConstant) return emit_constant(node.value);
  if (node.op == Op::kRowNumber && plan_.layout.shape == agents::Shape::kEntries) {
    throw InvalidArgument("a map's entries have no row numbers; collect() them first");
  }
  std::vector<Register> operands;
  operands.reserve(node.operands.size());
  for (const Expr& operand : node.operands) operands.push_back(bind(operand));
  const Register reg = emit_operation(node.op, std::move(operands));
  bound_.try_emplace(&node, expr, reg);
  return reg;
}

void Binder::add_filter(const Expr& condition) {
  std::vector<Register>& filters = plan_.filters;
  const Register reg = bind(condition);
  if (type_of(reg) != ColumnType::kBool) {
    throw InvalidArgument(fmt::format("a filter needs a condition, but this expression has type {}",
                                      type_name(type_of(reg))));
  }
  if (filters.size() == agents::kMaxFilters) {
    filters.back() = emit_operation(Op::kAnd, {filters.back(), reg});
  } else if (condition.internal().op == Op::kAnd) {
    for (const Expr& side : condition.internal().operands) add_filter(side);
  } else {
    filters.push_back(reg);
  }
}

Register Binder::emit(Instruction instruction) {
  agents::Program& program = plan_.program;
  const auto reg = static_cast<Register>(std::ranges::find(program, instruction) - program.begin());
  if (reg == agents::kMaxInstructions) {
    throw InvalidArgument(fmt::format("a query may have {} columns and operations; collect() part",
                                      agents::kMaxInstructions));
  }
  if (reg == program.size()) program.push_back(std::move(instruction));
  return reg;
}

Register Binder::emit_constant(const Cell& value) {
  Column cell{.type = static_cast<ColumnType>(value.index() - 1)};
  cell.push_back(value);
  const std::int64_t number =
      cell.floats.empty() ? cell.ints[0] : std::bit_cast<std::int64_t>(cell.floats[0]);
  return emit({.op = Op::kConstant, .type = cell.type, .number = number, .text = cell.chars});
}

Register Binder::emit_operation(Op op, std::vector<Register> operands) {
  const agents::Types given = types_of(operands);
  if (op == Op::kToFloat && given[0] == ColumnType::kFloat64) return operands[0];
  const bool has_time = std::ranges::count(given, ColumnType::kTimestamp) > 0;
  if (op == Op::kSubtract && has_time) op = Op::kSecondsBetween;

  std::optional<ColumnType> type = agents::result_type(op, given);
  if (!type) {
    for (Register& operand : operands)
      operand = has_time ? as_timestamp(operand) : as_float(operand);
    type = agents::result_type(op, types_of(operands));
  }
  if (!type) {
    std::string names;
    for (const ColumnType operand : given) {
      names += fmt::format("{}{}", names.empty() ? "" : " and ", type_name(operand));
    }
    throw InvalidArgument(fmt::format("{} does not apply to {}", agents::op_name(op), names));
  }
  Instruction instruction{.op = op, .type = *type};
  std::ranges::copy(operands, instruction.operands.begin());
  return emit(std::move(instruction));
}

Register Binder::as_float(Register reg) {
  const Instruction& source = plan_.program[reg];
  if (source.type != ColumnType::kInt64) return reg;
  if (source.op == Op::kConstant) return emit_constant(static_cast<double>(source.number));
  return emit_operation(Op::kToFloat, {reg});
}

Register Binder::as_timestamp(Register reg) {
  const Instruction& source = plan_.program[reg];
  if (source.type != ColumnType::kString || source.op != Op::kConstant) return reg;
  const std::optional<Timestamp> time = parse_timestamp(source.text);
  if (!time) {
    throw InvalidArgument(
        fmt::format("{:?} is not a timestamp; write it like \"2019-01-31 23:59:00\"", source.text));
  }
  return emit_constant(*time);
}

agents::Types Binder::types_of(const std::vector<Register>& registers) const {
  agents::Types types;
  types.reserve(registers.size());
  for (const Register reg : registers) types.push_back(type_of(reg));
  return types;
}

}  // namespace farheap::frame
