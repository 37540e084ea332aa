#include "frame/query/logical_operations.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <string>
#include <utility>

#include "agents/logical_types.hpp"

namespace farheap::frame {

using agents::power_of_ten;

bool LogicalOperations::are_needed(const ExprNode& node, const std::vector<Value>& operands) {
  const auto is_logical = [](Value value) { return value.logical != LogicalType{}; };
  const auto is_quantity = [](const Cell& cell) { return std::holds_alternative<Quantity>(cell); };
  return node.becomes != LogicalType{} || std::ranges::any_of(operands, is_logical) ||
         std::ranges::any_of(node.list, is_quantity);
}

LogicalOperations::LogicalOperations(Binder& binder, const ExprNode& node,
                                     std::vector<Value> operands, bool wraps)
    : binder_(binder), node_(node), operands_(std::move(operands)), wraps_(wraps) {}

Value LogicalOperations::emit() {
  if (node_.becomes != LogicalType{}) return relabel();
  const Value a = operands_.front();
  const Value b = operands_.back();
  if (node_.op == Op::kIsIn) return is_in(a);
  if (node_.op == Op::kIsNull) return {plain(Op::kIsNull, {a.reg})};
  if (std::ranges::none_of(operands_, agents::is_counted, &Value::logical)) return on_binary();
  switch (node_.op) {
    case Op::kAdd:
    case Op::kSubtract:
    case Op::kModulo:
      return add(beside(a, b), beside(b, a));
    case Op::kMultiply:
      return multiply(a, b);
    case Op::kDivide:
      if (a.logical.kind == Kind::kDuration && b.logical.kind == Kind::kDuration) {
        return {plain(Op::kDivide, {to_float(a), to_float(b)})};
      }
      return in_floating_point(Op::kDivide,
                               {a.logical.kind == Kind::kDuration ? Value{to_float(a)} : a, b});
    case Op::kEqual:
    case Op::kNotEqual:
    case Op::kLess:
    case Op::kLessEqual:
      return compare(node_.op, a, b);
    case Op::kFillNull:
    case Op::kIfElse:
      return choose(operands_.end()[-2], b);
    default:
      if (operands_.size() != 1) refuse();
      return unary(a);
  }
}

Value LogicalOperations::relabel() {
  const Value value{operands_.front().reg, node_.becomes};
  if (agents::has_valid_type(binder_.field_of(value))) return value;
  throw InvalidArgument(fmt::format("to_binary does not apply to {}",
                                    type_name(binder_.field_of(operands_.front()))));
}

Value LogicalOperations::on_binary() {
  std::vector<Register> strings(operands_.size());
  std::ranges::transform(operands_, strings.begin(), &Value::reg);
  const Register result = plain(node_.op, std::move(strings));
  return {result,
          binder_.type_of(result) == ColumnType::kString ? LogicalType::binary() : LogicalType{}};
}

Value LogicalOperations::unary(Value a) {
  const Op op = node_.op;
  if (a.logical.kind == Kind::kTime) {
    if (op == Op::kToInt || op == Op::kToFloat) return {plain(op, {a.reg})};
    if (op == Op::kToTimestamp) return {to_timestamp(a)};
    if (!agents::result_type(op, agents::Types{ColumnType::kTimestamp})) refuse();
    return {plain(op, {to_timestamp(a)})};
  }
  const std::int64_t one = power_of_ten(a.logical.scale);
  if (op == Op::kNegate || op == Op::kAbs) return {plain(op, {a.reg}), a.logical};
  if (op == Op::kToFloat) return {to_float(a)};
  if (op == Op::kFloor) return {divide(a.reg, one), {a.logical.kind, 0}};
  if (op != Op::kToInt) return in_floating_point(op, {a});
  const Register zero = binder_.emit_constant(0);
  const Register rest = plain(Op::kModulo, {a.reg, binder_.emit_constant(one)});
  const Register was_lowered =
      plain(Op::kAnd, {plain(Op::kLess, {a.reg, zero}), plain(Op::kNotEqual, {rest, zero})});
  return {plain(Op::kAdd, {divide(a.reg, one), plain(Op::kToInt, {was_lowered})})};
}

Value LogicalOperations::add(Value a, Value b) {
  const Op op = node_.op;
  if (is_float(a) || is_float(b)) return in_floating_point(op, {a, b});
  if (op == Op::kAdd && unit_of(b).kind == Kind::kTime) std::swap(a, b);
  const LogicalType left = unit_of(a);
  const LogicalType right = unit_of(b);
  const bool is_time = left.kind == Kind::kTime;
  const bool moves_time = is_time && right.kind == Kind::kDuration && op != Op::kModulo;
  if (!moves_time && (left.kind != right.kind || (is_time && op != Op::kSubtract))) refuse();
  const LogicalType unit{left.kind, std::max(left.scale, right.scale)};
  const Register first = count_in(a, unit.scale);
  const Register second = count_in(b, unit.scale);
  if (is_time && !moves_time) {
    // Two times can be further apart than an int64 holds, and then rounding them loses nothing.
    const Register rough = plain(Op::kSubtract, {plain(Op::kToFloat, {first}), second});
    const Register is_near =
        plain(Op::kLess, {plain(Op::kAbs, {rough}), binder_.emit_constant(0x1p62)});
    const Register exact = plain(Op::kToFloat, {plain(Op::kSubtract, {first, second}, true)});
    return {to_float({plain(Op::kIfElse, {is_near, exact, rough}), unit})};
  }
  const bool wraps = wraps_ && agents::field_for(unit).type == ColumnType::kTimestamp;
  return from_count(plain(op, {first, second}, wraps), unit);
}

Value LogicalOperations::multiply(Value a, Value b) {
  if (b.logical.kind == Kind::kDuration) std::swap(a, b);
  if (a.logical.kind == Kind::kDuration && unit_of(b) == LogicalType::decimal(0)) {
    return {plain(Op::kMultiply, {a.reg, b.reg}), a.logical};
  }
  if (unit_of(a).kind != Kind::kDecimal || unit_of(b).kind != Kind::kDecimal) {
    return in_floating_point(Op::kMultiply, {a, b});
  }
  const int scale = a.logical.scale + b.logical.scale;
  if (scale > agents::kMaxScale) {
    throw InvalidArgument(fmt::format(
        "a product would have {} digits after the point, and a decimal has {}; use to_float()",
        scale, agents::kMaxScale));
  }
  return {plain(Op::kMultiply, {a.reg, b.reg}),
          LogicalType::decimal(static_cast<std::uint8_t>(scale))};
}

Value LogicalOperations::compare(Op op, Value a, Value b) {
  if (is_float(a) || is_float(b)) return in_floating_point(op, {a, b});
  a = beside(a, b);
  b = beside(b, a);
  if (unit_of(a).kind != unit_of(b).kind) refuse();
  const int gap = unit_of(a).scale - unit_of(b).scale;
  if (gap == 0) return {plain(op, {a.reg, b.reg})};

  // Making the coarse side finer could overflow. So unless it is a constant that fits, it is
  // compared with the whole part of the fine side, and a remainder breaks a tie.
  const Value fine = gap > 0 ? a : b;
  const Value coarse = gap > 0 ? b : a;
  const auto in_order = [&](Op test, Register of_fine, Register of_coarse) {
    return gap > 0 ? plain(test, {of_fine, of_coarse}) : plain(test, {of_coarse, of_fine});
  };
  if (const agents::Instruction& source = binder_.plan_.program[coarse.reg];
      source.op == Op::kConstant) {
    if (const auto count = agents::rescale(source.number, 0, std::abs(gap))) {
      return {in_order(op, fine.reg, binder_.emit_constant(*count))};
    }
  }
  const std::int64_t divisor = power_of_ten(std::abs(gap));
  const Register whole = divide(fine.reg, divisor);
  const Register rest = plain(Op::kModulo, {fine.reg, binder_.emit_constant(divisor)});
  const Register units = count_in(coarse, unit_of(coarse).scale);
  return {plain(Op::kIfElse,
                {plain(Op::kEqual, {whole, units}), in_order(op, rest, binder_.emit_constant(0)),
                 in_order(op, whole, units)})};
}

Value LogicalOperations::choose(Value a, Value b) {
  a = beside(a, b);
  b = beside(b, a);
  if (unit_of(a).kind != unit_of(b).kind || !agents::is_counted(unit_of(a))) refuse();
  const LogicalType unit{unit_of(a).kind, std::max(unit_of(a).scale, unit_of(b).scale)};
  std::vector<Register> operands = {count_in(a, unit.scale), count_in(b, unit.scale)};
  if (node_.op == Op::kIfElse) operands.insert(operands.begin(), operands_.front().reg);
  return from_count(plain(node_.op, std::move(operands)), unit);
}

Value LogicalOperations::is_in(Value a) {
  const Field field = binder_.field_of(a);
  std::vector<Cell> stored;
  std::vector<Register> tests;
  for (const Cell& cell : node_.list) {
    const LogicalType unit = agents::unit_of(agents::field_of(cell));
    if (agents::is_counted(unit) && unit.kind == unit_of(a).kind) {
      const std::optional<std::int64_t> count = agents::exact_count(cell, field);
      if (!count) continue;  // No value of the column equals it.
      stored.push_back(field.type == ColumnType::kTimestamp
                           ? Cell(Timestamp(Timestamp::duration(*count)))
                           : Cell(*count));
    } else if (!agents::is_counted(a.logical) && !std::holds_alternative<Quantity>(cell)) {
      stored.push_back(cell);
    } else {
      operands_ = {a, binder_.bind_constant(cell)};
      tests.push_back(compare(Op::kEqual, a, operands_.back()).reg);
    }
  }
  Register any = binder_.emit_is_in(a.reg, stored);
  for (const Register test : tests) any = plain(Op::kOr, {any, test});
  return {any};
}

Value LogicalOperations::in_floating_point(Op op, const std::vector<Value>& numbers) {
  std::vector<Register> floats;
  for (const Value number : numbers) {
    if (!is_float(number) && unit_of(number).kind != Kind::kDecimal) refuse();
    floats.push_back(to_float(number));
  }
  if (!agents::result_type(op, binder_.types_of(floats))) refuse();
  return {plain(op, std::move(floats))};
}

agents::Register LogicalOperations::count_in(Value value, int scale) {
  const bool is_timestamp = binder_.type_of(value.reg) == ColumnType::kTimestamp;
  const Register count = is_timestamp ? plain(Op::kMicroseconds, {value.reg}) : value.reg;
  const int gap = scale - unit_of(value).scale;
  if (gap == 0) return count;
  return plain(Op::kMultiply, {count, binder_.emit_constant(power_of_ten(gap))});
}

Value LogicalOperations::from_count(Register count, LogicalType unit) {
  if (agents::field_for(unit).type == ColumnType::kInt64) return {count, unit};
  return {plain(Op::kToTimestamp, {count})};
}

// Programs divide only in floating point. What that misses is a small multiple of the divisor,
// which a second division gets exactly.
agents::Register LogicalOperations::divide(Register count, std::int64_t divisor) {
  if (divisor == 1) return count;
  if (const agents::Instruction& source = binder_.plan_.program[count];
      source.op == Op::kConstant) {
    return binder_.emit_constant(source.number / divisor - (source.number % divisor < 0 ? 1 : 0));
  }
  const Register by = binder_.emit_constant(divisor);
  const auto quotient = [&](Register of) {
    return plain(Op::kToInt, {plain(Op::kDivide, {of, by})});
  };
  const auto less = [&](Register a, Register b) { return plain(Op::kSubtract, {a, b}, true); };
  const Register guess = quotient(count);
  const Register missed =
      less(less(count, plain(Op::kMultiply, {guess, by}, true)), plain(Op::kModulo, {count, by}));
  return plain(Op::kAdd, {guess, quotient(missed)});
}

agents::Register LogicalOperations::to_float(Value value) {
  const Register count = plain(Op::kToFloat, {value.reg});
  if (value.logical.scale == 0) return count;
  const auto one = static_cast<double>(power_of_ten(value.logical.scale));
  return plain(Op::kDivide, {count, binder_.emit_constant(one)});
}

agents::Register LogicalOperations::to_timestamp(Value time) {
  return plain(Op::kToTimestamp, {divide(time.reg, 1000)});
}

Value LogicalOperations::beside(Value value, Value other) {
  if (other.logical.kind == Kind::kTime && value.logical == LogicalType{}) {
    value.reg = binder_.as_timestamp(value.reg);
  }
  return value;
}

agents::Register LogicalOperations::plain(Op op, std::vector<Register> operands, bool wraps) {
  return binder_.emit_operation(op, std::move(operands), wraps);
}

LogicalType LogicalOperations::unit_of(Value value) const {
  return agents::unit_of(binder_.field_of(value));
}

void LogicalOperations::refuse() const {
  std::string names;
  for (const Value operand : operands_) {
    names +=
        fmt::format("{}{}", names.empty() ? "" : " and ", type_name(binder_.field_of(operand)));
  }
  throw InvalidArgument(fmt::format("{} does not apply to {}", agents::op_name(node_.op), names));
}

}  // namespace farheap::frame
