// Compiles expressions into a plan's program: resolves names, inserts conversions, and computes
// each distinct value once. A wrong name or type throws `InvalidArgument`.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <utility>
#include <vector>

#include "agents/plan.hpp"
#include "frame/query/expr_node.hpp"

namespace farheap::frame {

/// A register, and what its values stand for.
struct Value {
  agents::Register reg = 0;
  LogicalType logical{};
};

class Binder {
 public:
  /// `schema` names the plan's present outputs. Both must outlive the binder.
  Binder(const Schema& schema, agents::Plan& plan) : schema_(schema), plan_(plan) {}

  Value bind_value(const Expr& expr, bool wraps = false);
  agents::Register bind(const Expr& expr, bool wraps = false) {
    return bind_value(expr, wraps).reg;
  }
  /// Each side of an `&&` becomes a filter of its own, so that later ones see fewer rows.
  void add_filter(const Expr& condition, bool wraps = false);
  ColumnType type_of(agents::Register reg) const { return plan_.program[reg].type; }
  Field field_of(Value value, std::string name = {}) const {
    return {std::move(name), type_of(value.reg), value.logical};
  }

 private:
  friend class LogicalOperations;

  agents::Register emit(agents::Instruction instruction);
  Value bind_constant(const Cell& value);
  agents::Register emit_constant(const Cell& value);
  agents::Register emit_operation(agents::Op op, std::vector<agents::Register> operands,
                                  bool wraps = false);
  agents::Register emit_is_in(agents::Register cell, const std::vector<Cell>& list);
  /// The same, for values of one type.
  agents::Register emit_is_in(agents::Register cell, const Column& values);
  agents::Register refuse_new_nulls(agents::Register number, agents::Register integer);
  /// Operands with no integer among them, which compare exactly as these do.
  std::vector<agents::Register> as_floats(agents::Op op, std::vector<agents::Register> operands);
  /// `integer - rounded`, exactly, as a float64.
  agents::Register rounding_error(agents::Register integer, agents::Register rounded);
  agents::Register as_float(agents::Register reg, bool exact);
  agents::Register as_timestamp(agents::Register reg);
  agents::Types types_of(const std::vector<agents::Register>& registers) const;

  const Schema& schema_;
  agents::Plan& plan_;
  /// Holds each expression too, so that its node's address is not reused.
  absl::flat_hash_map<std::pair<const ExprNode*, bool>, std::pair<Expr, Value>> bound_;
};

}  // namespace farheap::frame
