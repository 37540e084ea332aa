// Expressions over a frame's columns, such as `col("tip") / col("fare") > 0.2`.
//
// An expression is an immutable value. Names and types are checked when a frame takes it, which
// throws `InvalidArgument`. Integers become floating point where the two meet. An integer result
// or sum that overflows throws `InvalidArgument`. A null operand gives null, except that `&&` and
// `||` follow SQL, and so does an undefined result such as 0/0. A timestamp may be compared with
// ISO 8601 text.
//
// Decimals stay exact under `+`, `-`, `*`, `%` and `sum`, with each other and with integers, and
// throw on overflow even under `wrapping`. Durations add to times and to each other. With floating
// point, `/`, `mean` or `quantile`, a decimal gives floating point. So does a duration, in seconds.
#pragma once

#include <chrono>
#include <concepts>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "farheap/batch.hpp"
#include "farheap/detail/handle.hpp"
#include "farheap/duration.hpp"
#include "farheap/errors.hpp"

namespace farheap {

namespace frame {
struct ExprNode;
}

struct Aggregate;

namespace detail {

/// Any `std::chrono` duration of whole microseconds.
struct TimeSpan {
  template <class Rep, class Period>
  TimeSpan(std::chrono::duration<Rep, Period> time)  // NOLINT(google-explicit-constructor)
      : microseconds(Saturating<Timestamp::duration>(time).count()) {
    static_assert(Period::num % std::chrono::months::period::num != 0,
                  "months and years have no one length; use days, or year() and month()");
  }

  std::int64_t microseconds;
};

}  // namespace detail

class Expr {
 public:
  // NOLINTBEGIN(google-explicit-constructor): a constant is an expression.
  template <std::integral T>
  Expr(T value) : Expr(constant(integer_cell(value))) {}
  Expr(double value) : Expr(constant(value)) {}
  Expr(const char* text) : Expr(constant(std::string(text))) {}
  Expr(std::string_view text) : Expr(constant(std::string(text))) {}
  Expr(const std::string& text) : Expr(constant(text)) {}
  Expr(Quantity quantity) : Expr(constant(quantity)) {}
  Expr(Timestamp time) : Expr(constant(time)) {}
  template <std::convertible_to<Timestamp::duration> Unit>
  Expr(std::chrono::sys_time<Unit> time) : Expr(detail::saturated<Timestamp>(time)) {}
  // NOLINTEND(google-explicit-constructor)

  Expr is_null() const;
  /// Whether it equals any of these, none of which may be null. The list may be long.
  Expr is_in(std::vector<Cell> values) const;
  Expr fill_null(const Expr& other) const;
  /// Rounds towards zero. A result that does not fit throws, even under `wrapping`.
  Expr to_int() const;
  Expr to_float() const;
  /// Of a string, so that Arrow takes it whatever its bytes.
  Expr to_binary() const;

  /// Lets the integer arithmetic in this expression wrap round on overflow, as in a hash.
  Expr wrapping() const;

  Expr abs() const;
  Expr floor() const;
  Expr sqrt() const;
  Expr log() const;
  Expr exp() const;
  Expr sin() const;
  Expr cos() const;
  Expr asin() const;

  /// Of a timestamp, in UTC. Monday is weekday 0.
  Expr year() const;
  Expr month() const;
  Expr day() const;
  Expr weekday() const;
  Expr hour() const;
  Expr minute() const;
  /// Rounds a timestamp down to a multiple of `step` from 1970, as in `floor(15min)`.
  Expr floor(detail::TimeSpan step) const;
  /// Moves a timestamp by a number of seconds, to the nearest microsecond.
  Expr add_seconds(const Expr& seconds) const;
  /// From microseconds since 1970. It undoes `to_int`. A time in nanoseconds is rounded down.
  Expr to_timestamp() const;

  /// Of a string, in bytes.
  Expr length() const;
  Expr starts_with(const Expr& prefix) const;
  Expr contains(const Expr& part) const;

  /// These skip nulls. Over no values, the counts and `sum` are 0 and the others are null.
  Aggregate count() const;
  Aggregate sum() const;
  Aggregate mean() const;
  Aggregate min() const;
  Aggregate max() const;
  /// These three are exact, and take several passes. A quantile's `fraction` is from 0 to 1, and
  /// it interpolates between the two nearest values.
  Aggregate count_distinct() const;
  Aggregate quantile(double fraction) const;
  Aggregate median() const;

  friend Expr operator+(const Expr& a, const Expr& b);
  /// Two timestamps give seconds, in floating point.
  friend Expr operator-(const Expr& a, const Expr& b);
  friend Expr operator+(const Expr& time, detail::TimeSpan span);
  friend Expr operator-(const Expr& time, detail::TimeSpan span);
  friend Expr operator*(const Expr& a, const Expr& b);
  /// Always in floating point.
  friend Expr operator/(const Expr& a, const Expr& b);
  /// Of integers. The result has the divisor's sign.
  friend Expr operator%(const Expr& a, const Expr& b);
  friend Expr operator==(const Expr& a, const Expr& b);
  friend Expr operator!=(const Expr& a, const Expr& b);
  friend Expr operator<(const Expr& a, const Expr& b);
  friend Expr operator<=(const Expr& a, const Expr& b);
  friend Expr operator>(const Expr& a, const Expr& b) { return b < a; }
  friend Expr operator>=(const Expr& a, const Expr& b) { return b <= a; }
  friend Expr operator&&(const Expr& a, const Expr& b);
  friend Expr operator||(const Expr& a, const Expr& b);
  Expr operator-() const;
  Expr operator!() const;

  /// For the library's own use.
  explicit Expr(std::shared_ptr<const frame::ExprNode> node) : node_(std::move(node)) {}

 private:
  friend const frame::ExprNode& unwrap(const Expr& expr);

  static Expr constant(Cell value);
  template <class T>
  static Cell integer_cell(T value) {
    if constexpr (std::same_as<T, bool>) {
      return value;
    } else {
      if (!std::in_range<std::int64_t>(value))
        throw InvalidArgument("a constant must fit an int64");
      return static_cast<std::int64_t>(value);
    }
  }

  detail::Handle<const frame::ExprNode> node_;
};

Expr col(std::string name);
/// A row's position in the frame or vector that it is stored in. Dropped rows count.
Expr row_number();
/// A null condition counts as false.
Expr if_else(const Expr& condition, const Expr& then, const Expr& otherwise);

struct Aggregate {
  enum class Kind : std::uint8_t { kCount, kSum, kMean, kMin, kMax, kCountDistinct, kQuantile };

  Kind kind;
  Expr input;
  /// Of a quantile.
  double fraction = 0;
};

/// Counts rows, whatever nulls they hold.
inline Aggregate count_rows() { return Expr(1).count(); }

struct NamedAggregate {
  std::string name;
  Aggregate aggregate;
};

}  // namespace farheap
