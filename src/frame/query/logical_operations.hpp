// Compiles one operation on decimals, durations, nanosecond times or binary into operations on
// their stored values. It uses only those that servers of 0.6 have, so they give the same answers.
#pragma once

#include <vector>

#include "frame/query/binder.hpp"

namespace farheap::frame {

class LogicalOperations {
 public:
  static bool are_needed(const ExprNode& node, const std::vector<Value>& operands);
  LogicalOperations(Binder& binder, const ExprNode& node, std::vector<Value> operands, bool wraps);

  /// Throws `InvalidArgument` if the operation does not apply to the operands.
  Value emit();

 private:
  using Kind = LogicalType::Kind;
  using Op = agents::Op;
  using Register = agents::Register;

  Value relabel();
  Value on_binary();
  Value unary(Value a);
  Value add(Value a, Value b);
  Value multiply(Value a, Value b);
  Value compare(Op op, Value a, Value b);
  Value choose(Value a, Value b);
  Value is_in(Value a);
  /// For operands that are all decimals or numbers.
  Value in_floating_point(Op op, const std::vector<Value>& numbers);

  /// The count of a value, in a scale that is no coarser than its own.
  Register count_in(Value value, int scale);
  Value from_count(Register count, LogicalType unit);
  /// Rounds down, exactly.
  Register divide(Register count, std::int64_t divisor);
  Register to_float(Value value);
  Register to_timestamp(Value time);
  /// Parses constant text that meets a time.
  Value beside(Value value, Value other);

  Register plain(Op op, std::vector<Register> operands, bool wraps = false);
  LogicalType unit_of(Value value) const;
  bool is_float(Value value) const { return binder_.type_of(value.reg) == ColumnType::kFloat64; }
  [[noreturn]] void refuse() const;

  Binder& binder_;
  const ExprNode& node_;
  std::vector<Value> operands_;
  /// It applies only to timestamps in microseconds.
  bool wraps_;
};

}  // namespace farheap::frame
