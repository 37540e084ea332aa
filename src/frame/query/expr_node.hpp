// An expression before it is bound to columns. Nodes are immutable, and may be shared.
#pragma once

#include <vector>

#include "agents/program.hpp"
#include "farheap/expr.hpp"

namespace farheap::frame {

struct ExprNode {
  agents::Op op = agents::Op::kConstant;
  /// A constant's value, or a column's name.
  Cell value;
  std::vector<Expr> operands;
  unsigned depth = 0;
  /// Whether integers may overflow, here and in all its operands.
  bool wraps = false;
  /// Of `is_in`.
  std::vector<Cell> list;
  /// Unless this is plain, the node is just its one operand, with this logical type.
  LogicalType becomes{};
};

}  // namespace farheap::frame

namespace farheap {

inline const frame::ExprNode& unwrap(const Expr& expr) { return *expr.node_; }

}  // namespace farheap
