#include "frame/query/binder.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <optional>

#include "agents/columns.hpp"
#include "agents/logical_types.hpp"
#include "agents/value_set.hpp"
#include "frame/query/logical_operations.hpp"
#include "frame/query/timestamp_text.hpp"

namespace farheap::frame {

using agents::Instruction;
using agents::Op;
using agents::Register;

namespace {

/// Comparing with each is quicker than hashing, for this many values.
constexpr std::size_t kMostComparedValues = 3;

/// Whether computing the register can fail for some row.
bool may_throw(const agents::Plan& plan, Register reg) {
  return std::ranges::any_of(agents::dependencies(plan.program, {&reg, 1}), [&](Register step) {
    const Instruction& instruction = plan.program[step];
    if (instruction.op != Op::kLoad) {
      return instruction.op != Op::kConstant && instruction.number == agents::kRefuseOverflow;
    }
    // A record's unsigned field may not fit.
    return plan.layout.shape != agents::Shape::kRowGroups && instruction.type == ColumnType::kInt64;
  });
}

bool is_comparison(Op op) {
  return op == Op::kEqual || op == Op::kNotEqual || op == Op::kLess || op == Op::kLessEqual;
}

/// Whether it is a constant near which a double holds every integer.
bool is_small_constant(const Instruction& number) {
  if (number.op != Op::kConstant) return false;
  return std::abs(number.type == ColumnType::kInt64
                      ? static_cast<double>(number.number)
                      : std::bit_cast<double>(number.number)) < 0x1p53;
}

/// A number as one of the other kind, if that is `type`. Empty if none of those equals it.
std::optional<Cell> equal_of_type(const Cell& value, ColumnType type) {
  if (const auto* real = std::get_if<double>(&value);
      real != nullptr && type == ColumnType::kInt64) {
    if (*real != std::floor(*real) || *real < -0x1p63 || *real >= 0x1p63) return std::nullopt;
    return static_cast<std::int64_t>(*real);
  }
  if (const auto* whole = std::get_if<std::int64_t>(&value);
      whole != nullptr && type == ColumnType::kFloat64) {
    if (!agents::fits_double(*whole)) return std::nullopt;
    return static_cast<double>(*whole);
  }
  return value;
}

Timestamp timestamp_in(std::string_view text) {
  const std::optional<Timestamp> time = parse_timestamp(text);
  if (!time) {
    throw InvalidArgument(
        fmt::format("{:?} is not a timestamp; write it like \"2019-01-31 23:59:00\"", text));
  }
  return *time;
}

}  // namespace

Value Binder::bind_value(const Expr& expr, bool wraps) {
  const ExprNode& node = unwrap(expr);
  wraps = wraps || node.wraps;
  if (const auto found = bound_.find({&node, wraps}); found != bound_.end())
    return found->second.second;
  if (node.op == Op::kLoad) {
    const std::size_t column = agents::find_field(schema_, std::get<std::string>(node.value));
    return {plan_.outputs[column], schema_[column].logical};
  }
  if (node.op == Op::kConstant) return bind_constant(node.value);
  if (node.op == Op::kRowNumber && plan_.layout.shape == agents::Shape::kEntries) {
    throw InvalidArgument("a map's entries have no row numbers; collect() them first");
  }
  std::vector<Value> values;
  std::vector<Register> operands;
  values.reserve(node.operands.size());
  operands.reserve(node.operands.size());
  for (const Expr& operand : node.operands) {
    operands.push_back(values.emplace_back(bind_value(operand, wraps)).reg);
  }
  Value result;
  if (LogicalOperations::are_needed(node, values)) {
    result = LogicalOperations(*this, node, std::move(values), wraps).emit();
  } else {
    result.reg = node.op == Op::kIsIn ? emit_is_in(operands[0], node.list)
                                      : emit_operation(node.op, std::move(operands), wraps);
  }
  bound_.try_emplace({&node, wraps}, expr, result);
  return result;
}

Value Binder::bind_constant(const Cell& value) {
  const auto* quantity = std::get_if<Quantity>(&value);
  if (quantity == nullptr) return {emit_constant(value)};
  return {emit_constant(quantity->count), agents::field_of(value).logical};
}

void Binder::add_filter(const Expr& condition, bool wraps) {
  wraps = wraps || unwrap(condition).wraps;
  std::vector<Register>& filters = plan_.filters;
  const Value test = bind_value(condition, wraps);
  const Register reg = test.reg;
  if (type_of(reg) != ColumnType::kBool) {
    throw InvalidArgument(fmt::format("a filter needs a condition, but this expression has type {}",
                                      type_name(field_of(test))));
  }
  if (std::ranges::count(filters, reg) > 0) return;
  // Servers take only so many. A joined one is also computed for the rows that the other drops.
  if (filters.size() >= agents::kMaxFilters && !may_throw(plan_, reg)) {
    filters.back() = emit_operation(Op::kAnd, {filters.back(), reg});
  } else if (unwrap(condition).op == Op::kAnd) {
    for (const Expr& side : unwrap(condition).operands) add_filter(side, wraps);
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

Register Binder::emit_operation(Op op, std::vector<Register> operands, bool wraps) {
  const agents::Types given = types_of(operands);
  if (op == Op::kToFloat && given[0] == ColumnType::kFloat64) return operands[0];
  if (op == Op::kFloor && given[0] == ColumnType::kInt64) return operands[0];
  const bool has_time = std::ranges::count(given, ColumnType::kTimestamp) > 0;
  if (op == Op::kSubtract && has_time) op = Op::kSecondsBetween;

  std::optional<ColumnType> type = agents::result_type(op, given);
  if (!type) {
    if (has_time) {
      for (Register& operand : operands) operand = as_timestamp(operand);
    } else {
      operands = as_floats(op, std::move(operands));
    }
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
  if (*type == ColumnType::kInt64 && (!wraps || op == Op::kToInt))
    instruction.number = agents::kRefuseOverflow;
  std::ranges::copy(operands, instruction.operands.begin());
  const Register result = emit(std::move(instruction));
  const bool may_not_fit = op == Op::kToInt && given[0] == ColumnType::kFloat64;
  return may_not_fit ? refuse_new_nulls(operands[0], result) : result;
}

// A server of 0.5.0 makes a null of a number that does not fit, but does refuse to negate the
// least.
Register Binder::refuse_new_nulls(Register number, Register integer) {
  const Register is_new = emit_operation(Op::kNotEqual, {emit_operation(Op::kIsNull, {number}),
                                                         emit_operation(Op::kIsNull, {integer})});
  const Register trap = emit_operation(Op::kIfElse, {is_new, emit_constant(std::int64_t{INT64_MIN}),
                                                     emit_constant(std::int64_t{0})});
  return emit_operation(Op::kAdd, {integer, emit_operation(Op::kNegate, {trap})}, /*wraps=*/true);
}

Register Binder::emit_is_in(Register cell, const std::vector<Cell>& list) {
  const ColumnType type = type_of(cell);
  std::map<ColumnType, Column> by_type;
  for (Cell value : list) {
    if (const auto* text = std::get_if<std::string>(&value);
        text != nullptr && type == ColumnType::kTimestamp) {
      value = timestamp_in(*text);
    }
    const std::optional<Cell> equal = equal_of_type(value, type);
    if (!equal) continue;
    const auto own = static_cast<ColumnType>(equal->index() - 1);
    by_type.try_emplace(own, Column{.type = own}).first->second.push_back(*equal);
  }
  std::optional<Register> any;
  for (const auto& [own, values] : by_type) {
    const Register test = emit_is_in(cell, values);
    any = any ? emit_operation(Op::kOr, {*any, test}) : test;
  }
  return any ? *any : emit({.op = Op::kIsIn, .type = ColumnType::kBool, .operands = {cell}});
}

Register Binder::emit_is_in(Register cell, const Column& values) {
  const bool are_few =
      values.size() <= kMostComparedValues && values.chars.size() <= agents::kMaxConstantBytes;
  if (!are_few && values.type == type_of(cell)) {
    return emit({.op = Op::kIsIn,
                 .type = ColumnType::kBool,
                 .operands = {cell},
                 .text = agents::encode_value_set(values)});
  }
  // This also reports values of the wrong type.
  const auto equals = [&](std::size_t i) {
    return emit_operation(Op::kEqual, {cell, emit_constant(values.at(i))});
  };
  Register any = equals(0);
  for (std::size_t i = 1; i < values.size(); ++i) any = emit_operation(Op::kOr, {any, equals(i)});
  return any;
}

std::vector<Register> Binder::as_floats(Op op, std::vector<Register> operands) {
  const auto is_integer = [&](Register reg) { return type_of(reg) == ColumnType::kInt64; };
  const auto is_small = [&](Register reg) { return is_small_constant(plan_.program[reg]); };
  const agents::Types types = types_of(operands);
  const bool mixes = std::ranges::any_of(operands, is_integer) &&
                     std::ranges::count(types, ColumnType::kFloat64) > 0;
  if (mixes && is_comparison(op) && std::ranges::none_of(operands, is_small)) {
    // Both sides less the rounded integer are in the same order, and neither is rounded past the
    // other.
    const std::size_t side = is_integer(operands[0]) ? 0 : 1;
    const Register rounded = as_float(operands[side], /*exact=*/false);
    operands[side] = rounding_error(operands[side], rounded);
    operands[1 - side] = emit_operation(Op::kSubtract, {operands[1 - side], rounded});
    return operands;
  }
  // These pass on an integer, which may be an ID, so they must not round one that they choose.
  const bool chooses = op == Op::kFillNull || op == Op::kIfElse;
  for (std::size_t i = 1; mixes && chooses && i < operands.size(); ++i) {
    if (!is_integer(operands[i]) || is_small(operands[i])) continue;
    const Register test =
        op == Op::kFillNull ? emit_operation(Op::kIsNull, {operands[0]}) : operands[0];
    if (type_of(test) != ColumnType::kBool) break;
    const Register zero = emit_constant(std::int64_t{0});
    operands[i] = emit_operation(Op::kIfElse,
                                 {test, i == 1 ? operands[i] : zero, i == 1 ? zero : operands[i]});
  }
  for (Register& operand : operands) operand = as_float(operand, chooses);
  return operands;
}

Register Binder::rounding_error(Register integer, Register rounded) {
  // Without its lowest 11 bits, an int64 fits a double.
  const Register low = emit_operation(Op::kModulo, {integer, emit_constant(std::int64_t{1} << 11)},
                                      /*wraps=*/true);
  const Register high = emit_operation(Op::kSubtract, {integer, low}, /*wraps=*/true);
  return emit_operation(Op::kAdd, {emit_operation(Op::kSubtract, {high, rounded}), low});
}

Register Binder::as_float(Register reg, bool exact) {
  const Instruction& source = plan_.program[reg];
  if (source.type != ColumnType::kInt64) return reg;
  if (source.op == Op::kConstant) {
    return emit_constant(exact ? agents::exact_double(source.number)
                               : static_cast<double>(source.number));
  }
  return emit({.op = Op::kToFloat,
               .type = ColumnType::kFloat64,
               .operands = {reg},
               .number = exact ? agents::kRefuseOverflow : 0});
}

Register Binder::as_timestamp(Register reg) {
  const Instruction& source = plan_.program[reg];
  if (source.type != ColumnType::kString || source.op != Op::kConstant) return reg;
  return emit_constant(timestamp_in(source.text));
}

agents::Types Binder::types_of(const std::vector<Register>& registers) const {
  agents::Types types;
  types.reserve(registers.size());
  for (const Register reg : registers) types.push_back(type_of(reg));
  return types;
}

}  // namespace farheap::frame
