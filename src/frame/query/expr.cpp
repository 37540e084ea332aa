#include "farheap/expr.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "frame/query/expr_node.hpp"

namespace farheap {
namespace {

using agents::Op;
using frame::ExprNode;

/// Binding and destruction recurse, and may do so on a task's small stack.
constexpr unsigned kMaxDepth = 200;

Expr leaf(Op op, Cell value) {
  return Expr(std::make_shared<ExprNode>(ExprNode{.op = op, .value = std::move(value)}));
}

Expr node(Op op, std::vector<Expr> operands) {
  unsigned depth = 0;
  for (const Expr& operand : operands) depth = std::max(depth, unwrap(operand).depth + 1);
  if (depth > kMaxDepth) {
    throw InvalidArgument(fmt::format(
        "an expression may nest {} deep; name parts of it with with_column()", kMaxDepth));
  }
  return Expr(std::make_shared<ExprNode>(ExprNode{op, {}, std::move(operands), depth}));
}

Expr relabelled(const Expr& stored, LogicalType type) {
  auto cast = std::make_shared<ExprNode>(unwrap(node(Op::kToInt, {stored})));
  cast->becomes = type;
  return Expr(std::move(cast));
}

constexpr LogicalType kMicroseconds = LogicalType::duration(6);

/// The column that an `==` or an `is_in` compares with constants, if that is all that it does.
const Cell* listed_column(const ExprNode& test) {
  const bool lists = test.op == Op::kIsIn ||
                     (test.op == Op::kEqual && unwrap(test.operands[1]).op == Op::kConstant);
  if (!lists || unwrap(test.operands[0]).op != Op::kLoad) return nullptr;
  return &unwrap(test.operands[0]).value;
}

}  // namespace

Expr Expr::constant(Cell value) {
  if (const auto* real = std::get_if<double>(&value); real != nullptr && std::isnan(*real)) {
    return Expr(0.0) / Expr(0.0);
  }
  const auto* text = std::get_if<std::string>(&value);
  if (text != nullptr && text->size() > agents::kMaxConstantBytes) {
    throw InvalidArgument(fmt::format("a constant has {} bytes, and the limit is {}", text->size(),
                                      agents::kMaxConstantBytes));
  }
  return leaf(Op::kConstant, std::move(value));
}

Expr col(std::string name) { return leaf(Op::kLoad, std::move(name)); }
Expr row_number() { return leaf(Op::kRowNumber, {}); }
Expr if_else(const Expr& condition, const Expr& then, const Expr& otherwise) {
  return node(Op::kIfElse, {condition, then, otherwise});
}

Expr Expr::is_null() const { return node(Op::kIsNull, {*this}); }
Expr Expr::is_in(std::vector<Cell> values) const {
  for (const Cell& value : values) {
    const auto* real = std::get_if<double>(&value);
    if (value.index() == 0 || (real != nullptr && std::isnan(*real))) {
      throw InvalidArgument("is_in() cannot match a null; use is_null()");
    }
  }
  auto test = std::make_shared<ExprNode>(unwrap(node(Op::kIsIn, {*this})));
  test->list = std::move(values);
  return Expr(std::move(test));
}
Expr Expr::fill_null(const Expr& other) const { return node(Op::kFillNull, {*this, other}); }
Expr Expr::to_int() const { return node(Op::kToInt, {*this}); }
Expr Expr::to_float() const { return node(Op::kToFloat, {*this}); }
Expr Expr::to_binary() const { return relabelled(*this, LogicalType::binary()); }
Expr Expr::wrapping() const {
  auto copy = std::make_shared<ExprNode>(unwrap(*this));
  copy->wraps = true;
  return Expr(std::move(copy));
}
Expr Expr::abs() const { return node(Op::kAbs, {*this}); }
Expr Expr::floor() const { return node(Op::kFloor, {*this}); }
Expr Expr::sqrt() const { return node(Op::kSqrt, {*this}); }
Expr Expr::log() const { return node(Op::kLog, {*this}); }
Expr Expr::exp() const { return node(Op::kExp, {*this}); }
Expr Expr::sin() const { return node(Op::kSin, {*this}); }
Expr Expr::cos() const { return node(Op::kCos, {*this}); }
Expr Expr::asin() const { return node(Op::kAsin, {*this}); }
Expr Expr::year() const { return node(Op::kYear, {*this}); }
Expr Expr::month() const { return node(Op::kMonth, {*this}); }
Expr Expr::day() const { return node(Op::kDay, {*this}); }
Expr Expr::weekday() const { return node(Op::kWeekday, {*this}); }
Expr Expr::hour() const { return node(Op::kHour, {*this}); }
Expr Expr::minute() const { return node(Op::kMinute, {*this}); }
Expr Expr::floor(detail::TimeSpan step) const {
  if (step.microseconds <= 0) throw InvalidArgument("floor() needs a step that is above zero");
  const Expr time = node(Op::kMicroseconds, {*this});
  return (time - time % step.microseconds).to_timestamp();
}
// A double lacks the digits for a long time in microseconds, so the whole seconds go apart.
Expr Expr::add_seconds(const Expr& seconds) const {
  constexpr std::int64_t kSecond = 1'000'000;
  const Expr whole = seconds.floor();
  const Expr rest = ((seconds - whole) * kSecond + 0.5).to_int();
  return *this + relabelled(whole.to_int() * kSecond, kMicroseconds) +
         relabelled(rest, kMicroseconds);
}
Expr Expr::to_timestamp() const { return node(Op::kToTimestamp, {*this}); }
Expr Expr::length() const { return node(Op::kLength, {*this}); }
Expr Expr::starts_with(const Expr& prefix) const { return node(Op::kStartsWith, {*this, prefix}); }
Expr Expr::contains(const Expr& part) const { return node(Op::kContains, {*this, part}); }
Expr Expr::operator-() const { return node(Op::kNegate, {*this}); }
Expr Expr::operator!() const { return node(Op::kNot, {*this}); }

Aggregate Expr::count() const { return {Aggregate::Kind::kCount, *this}; }
Aggregate Expr::sum() const { return {Aggregate::Kind::kSum, *this}; }
Aggregate Expr::mean() const { return {Aggregate::Kind::kMean, *this}; }
Aggregate Expr::min() const { return {Aggregate::Kind::kMin, *this}; }
Aggregate Expr::max() const { return {Aggregate::Kind::kMax, *this}; }
Aggregate Expr::count_distinct() const { return {Aggregate::Kind::kCountDistinct, *this}; }
Aggregate Expr::quantile(double fraction) const {
  return {Aggregate::Kind::kQuantile, *this, fraction};
}
Aggregate Expr::median() const { return quantile(0.5); }

Expr operator+(const Expr& time, detail::TimeSpan span) {
  return time + Quantity{span.microseconds, kMicroseconds};
}
Expr operator-(const Expr& time, detail::TimeSpan span) {
  return time - Quantity{span.microseconds, kMicroseconds};
}
Expr operator+(const Expr& a, const Expr& b) { return node(Op::kAdd, {a, b}); }
Expr operator-(const Expr& a, const Expr& b) { return node(Op::kSubtract, {a, b}); }
Expr operator*(const Expr& a, const Expr& b) { return node(Op::kMultiply, {a, b}); }
Expr operator/(const Expr& a, const Expr& b) { return node(Op::kDivide, {a, b}); }
Expr operator%(const Expr& a, const Expr& b) { return node(Op::kModulo, {a, b}); }
Expr operator==(const Expr& a, const Expr& b) { return node(Op::kEqual, {a, b}); }
Expr operator!=(const Expr& a, const Expr& b) { return node(Op::kNotEqual, {a, b}); }
Expr operator<(const Expr& a, const Expr& b) { return node(Op::kLess, {a, b}); }
Expr operator<=(const Expr& a, const Expr& b) { return node(Op::kLessEqual, {a, b}); }
Expr operator&&(const Expr& a, const Expr& b) { return node(Op::kAnd, {a, b}); }
Expr operator||(const Expr& a, const Expr& b) {
  // A chain of comparisons with one column becomes a list, which takes one look-up for each row.
  const Cell* left = listed_column(unwrap(a));
  const Cell* right = listed_column(unwrap(b));
  if (left == nullptr || right == nullptr || *left != *right) return node(Op::kOr, {a, b});
  std::vector<Cell> values;
  for (const ExprNode* test : {&unwrap(a), &unwrap(b)}) {
    if (test->op == Op::kEqual) values.push_back(unwrap(test->operands[1]).value);
    values.insert(values.end(), test->list.begin(), test->list.end());
  }
  return unwrap(a).operands[0].is_in(std::move(values));
}

}  // namespace farheap
