#include "agents/kernels.hpp"

#include <fmt/format.h>

#include <bit>
#include <chrono>
#include <cmath>
#include <functional>
#include <limits>

#include "agents/columns.hpp"
#include "agents/wide_vectors.hpp"
#include "farheap/errors.hpp"

namespace farheap::agents {
namespace {

using Int = std::int64_t;
using Bits = std::uint64_t;
using Flags = std::vector<std::uint8_t>;

constexpr Int kMinute = 60'000'000;
constexpr Int kHour = 60 * kMinute;
constexpr Int kDay = 24 * kHour;

template <class Out, class F, class... In>
void map(std::vector<Out>& out, F f, const std::vector<In>&... in) {
  const std::size_t rows = std::max({in.size()...});
  out.resize(rows);
  map_wide(out.data(), rows, f, in.data()...);
}

template <class F>
void map_texts(Column& out, F f, const Column& a, const Column& b) {
  out.ints.resize(std::max(a.size(), b.size()));
  const std::size_t a_step = a.size() == 1 ? 0 : 1;
  const std::size_t b_step = b.size() == 1 ? 0 : 1;
  for (std::size_t i = 0; i < out.ints.size(); ++i) {
    out.ints[i] = static_cast<Int>(f(a.text(i * a_step), b.text(i * b_step)));
  }
}

void inherit_nulls(Column& out, const Column& a, const Column& b) {
  if (a.valid.empty() || b.valid.empty()) {
    out.valid = a.valid.empty() ? b.valid : a.valid;
  } else {
    map(out.valid, std::bit_and(), a.valid, b.valid);
  }
}

template <class Undefined>
void null_where(Column& out, Undefined undefined) {
  for (std::size_t i = 0; i < out.size(); ++i) {
    if (!undefined(i)) continue;
    out.valid.resize(out.size(), 1);
    out.valid[i] = 0;
  }
}

template <class F>
void real(Column& out, const Column& a, F f) {
  map(out.floats, f, a.floats);
  null_nans(out);
}

template <class F>
void arithmetic(Column& out, const Column& a, const Column& b, F f) {
  if (out.type == ColumnType::kInt64) {
    return map(out.ints, [f](Bits x, Bits y) { return f(x, y); }, a.ints, b.ints);
  }
  map(out.floats, f, a.floats, b.floats);
  null_nans(out);
}

/// Takes the sign of the divisor, as in Python.
Int floor_modulo(Int x, Int y) {
  if (y == 0 || y == -1) return 0;
  const Int rest = x % y;
  return rest != 0 && (rest < 0) != (y < 0) ? rest + y : rest;
}

template <Int kUnit>
Int floor_divide(Int x) {
  return x / kUnit - (x % kUnit < 0 ? 1 : 0);
}

/// Adding this to a double leaves the nearest integer in its low bits.
constexpr double kRounding = 0x1.8p52;

/// Exact for a whole `x` under 2^49.
template <Int kUnit>
double floor_divide_real(double x) {
  return ((x + 0.5) * (1.0 / kUnit) - 0.5 + kRounding) - kRounding;
}

/// Vectors have no integer division, so times within 2,000 years of 1970 go by floating point.
template <Int kUnit, Int kCycle, Int kStart = 0>
void clock_part(Column& out, const Column& a) {
  static constexpr Bits kWholeWeeks = (Bits{1} << 56) / (7 * kDay) * (7 * kDay);
  static constexpr int kSpareBits = 8;
  static_assert(kUnit % (1 << kSpareBits) == 0);
  const Bits bits_used = with_wide_vectors([times = std::span(a.ints)] {
    Bits all = 0;
    for (const Int time : times) all |= static_cast<Bits>(time) + kWholeWeeks;
    return all;
  });
  const auto near_part = [](Bits x) {
    constexpr auto kZero = std::bit_cast<Bits>(kRounding);
    const double time =
        std::bit_cast<double>(kZero + ((x + kWholeWeeks) >> kSpareBits)) - kRounding;
    const double units = floor_divide_real<(kUnit >> kSpareBits)>(time) + kStart;
    return std::bit_cast<Bits>(units - floor_divide_real<kCycle>(units) * kCycle + kRounding) -
           kZero;
  };
  const auto any_part = [](Int x) {
    const Int units = floor_divide<kUnit>(x) + kStart;
    return units - floor_divide<kCycle>(units) * kCycle;
  };
  bits_used >> 57 == 0 ? map(out.ints, near_part, a.ints) : map(out.ints, any_part, a.ints);
}

/// `part` takes a date and the years to add to it. The calendar repeats every 400 years, and the
/// standard library's ends at 32,767, long before a timestamp's does.
template <class Part>
void date_part(Column& out, const Column& a, Part part) {
  constexpr Int kCycleDays = 146'097;
  const auto of_time = [part](Int x) {
    const Int days = floor_divide<kDay>(x);
    const std::chrono::sys_days day{std::chrono::days(days % kCycleDays)};
    return part(std::chrono::year_month_day(day), days / kCycleDays * 400);
  };
  map(out.ints, of_time, a.ints);
}

/// The distance between two times may not fit an int64, but always fits without its sign.
double seconds_between(Int x, Int y) {
  const Bits micros = static_cast<Bits>(std::max(x, y)) - static_cast<Bits>(std::min(x, y));
  return static_cast<double>(micros) / (x < y ? -1e6 : 1e6);
}

void sign_change(Column& out, const Column& a, bool only_negatives) {
  if (a.type == ColumnType::kFloat64) {
    return map(out.floats, [=](double x) { return only_negatives ? std::abs(x) : -x; }, a.floats);
  }
  const auto change = [=](Int x) {
    return only_negatives && x >= 0 ? static_cast<Bits>(x) : 0 - static_cast<Bits>(x);
  };
  map(out.ints, change, a.ints);
}

void to_int(Column& out, const Column& a) {
  if (a.type != ColumnType::kFloat64) return map(out.ints, std::identity(), a.ints);
  const auto fits = [](double x) { return x >= -0x1p63 && x < 0x1p63; };
  map(out.ints, [fits](double x) { return fits(x) ? x : 0; }, a.floats);
  for (std::size_t i = 0; i < a.size(); ++i) {
    if (fits(a.floats[i]) || a.is_null(i)) continue;
    throw InvalidArgument(
        fmt::format("{} overflows an int64; filter such rows out first", a.floats[i]));
  }
}

template <class F>
void compare(Column& out, const Column& a, const Column& b, F f) {
  if (a.type == ColumnType::kString) return map_texts(out, f, a, b);
  if (a.type == ColumnType::kFloat64) return map(out.ints, f, a.floats, b.floats);
  map(out.ints, f, a.ints, b.ints);
}

/// An operand that is `decisive` settles the answer even when the other is null.
template <class F>
void logic(Column& out, const Column& a, const Column& b, F f, Int decisive) {
  map(out.ints, f, a.ints, b.ints);
  for (std::size_t i = 0; i < out.valid.size(); ++i) {
    if (out.valid[i] != 0) continue;
    if ((!a.is_null(i) && a.ints[i] == decisive) || (!b.is_null(i) && b.ints[i] == decisive)) {
      out.ints[i] = decisive;
      out.valid[i] = 1;
    }
  }
}

/// `take_first` has a byte for each row, or is empty to take every row from the first.
void choose(Column& out, const Column& first, const Column& second, const Flags& take_first) {
  if (take_first.empty()) {
    out = first;
    return;
  }
  const auto either = [](std::uint8_t take, auto x, auto y) { return take != 0 ? x : y; };
  if (out.type == ColumnType::kFloat64) {
    map(out.floats, either, take_first, first.floats, second.floats);
  } else {
    map(out.ints, either, take_first, first.ints, second.ints);
  }
  out.valid.clear();
  if (first.valid.empty() && second.valid.empty()) return;
  const Flags all(take_first.size(), 1);
  map(out.valid, either, take_first, first.valid.empty() ? all : first.valid,
      second.valid.empty() ? all : second.valid);
}

void if_else(Column& out, const Column& test, const Column& then, const Column& otherwise) {
  Flags holds;
  if (test.valid.empty()) {
    map(holds, [](Int truth) { return truth != 0; }, test.ints);
  } else {
    map(
        holds, [](Int truth, std::uint8_t valid) { return truth != 0 ? valid : 0; }, test.ints,
        test.valid);
  }
  choose(out, then, otherwise, holds);
}

void is_null(Column& out, const Column& a) {
  out.valid.clear();
  if (a.valid.empty()) return out.ints.assign(a.size(), 0);
  map(out.ints, std::logical_not(), a.valid);
}

bool overflows(Op op, Int x, Int y) {
  Int unused = 0;
  if (op == Op::kAdd) return __builtin_add_overflow(x, y, &unused);
  if (op == Op::kSubtract) return __builtin_sub_overflow(x, y, &unused);
  return op == Op::kMultiply ? __builtin_mul_overflow(x, y, &unused) : x == INT64_MIN;
}

}  // namespace

void check_overflow(Op op, const Operands& operands, const Column& out) {
  if (op == Op::kToFloat && magnitude_bits(*operands[0]) > std::numeric_limits<double>::digits) {
    for (std::size_t i = 0; i < out.size(); ++i) {
      if (!out.is_null(i)) exact_double(operands[0]->ints[i]);
    }
  }
  const bool can_overflow = op == Op::kAdd || op == Op::kSubtract || op == Op::kMultiply ||
                            op == Op::kNegate || op == Op::kAbs;
  if (!can_overflow || out.type != ColumnType::kInt64) return;
  const Column& a = *operands[0];
  const Column& b = operands[1] != nullptr ? *operands[1] : a;
  const int a_bits = magnitude_bits(a);
  const int b_bits = magnitude_bits(b);
  if ((op == Op::kMultiply ? a_bits + b_bits : std::max(a_bits, b_bits) + 1) < 63) return;
  for (std::size_t i = 0; i < out.size(); ++i) {
    if (out.is_null(i) || !overflows(op, a.ints[i], b.ints[i])) continue;
    const std::string sum = operands[1] != nullptr
                                ? fmt::format("{} {} {}", a.ints[i], op_name(op), b.ints[i])
                                : fmt::format("{}({})", op_name(op), a.ints[i]);
    throw InvalidArgument(sum + " overflows an int64; use to_float(), or wrapping() for a hash");
  }
}

void run_kernel(Op op, const Operands& operands, Column& out) {
  using Date = std::chrono::year_month_day;
  using Text = std::string_view;
  const Column& a = *operands[0];
  const Column& b = operands[1] != nullptr ? *operands[1] : a;
  inherit_nulls(out, a, b);
  switch (op) {
    case Op::kAdd:
      return arithmetic(out, a, b, std::plus());
    case Op::kSubtract:
      return arithmetic(out, a, b, std::minus());
    case Op::kMultiply:
      return arithmetic(out, a, b, std::multiplies());
    case Op::kDivide:
      map(out.floats, std::divides(), a.floats, b.floats);
      return null_nans(out);
    case Op::kModulo:
      map(out.ints, floor_modulo, a.ints, b.ints);
      return null_where(out, [&](std::size_t i) { return b.ints[i] == 0; });
    case Op::kNegate:
    case Op::kAbs:
      return sign_change(out, a, op == Op::kAbs);
    case Op::kSqrt:
      return real(out, a, [](double x) { return std::sqrt(x); });
    case Op::kFloor:
      return real(out, a, [](double x) { return std::floor(x); });
    case Op::kSin:
      return real(out, a, [](double x) { return std::sin(x); });
    case Op::kCos:
      return real(out, a, [](double x) { return std::cos(x); });
    case Op::kAsin:
      return real(out, a, [](double x) { return std::asin(x); });
    case Op::kLog:
      return real(out, a, [](double x) { return std::log(x); });
    case Op::kExp:
      return real(out, a, [](double x) { return std::exp(x); });
    case Op::kToFloat:
      return map(out.floats, std::identity(), a.ints);
    case Op::kToInt:
    case Op::kMicroseconds:
    case Op::kToTimestamp:
      return to_int(out, a);
    case Op::kEqual:
      return compare(out, a, b, std::equal_to());
    case Op::kNotEqual:
      return compare(out, a, b, std::not_equal_to());
    case Op::kLess:
      return compare(out, a, b, std::less());
    case Op::kLessEqual:
      return compare(out, a, b, std::less_equal());
    case Op::kAnd:
      return logic(out, a, b, std::bit_and(), 0);
    case Op::kOr:
      return logic(out, a, b, std::bit_or(), 1);
    case Op::kNot:
      return map(out.ints, [](Int x) { return x ^ 1; }, a.ints);
    case Op::kIsNull:
      return is_null(out, a);
    case Op::kFillNull:
      return choose(out, a, b, a.valid);
    case Op::kIfElse:
      return if_else(out, a, b, *operands[2]);
    case Op::kYear:
      return date_part(out, a,
                       [](Date date, Int years) { return static_cast<int>(date.year()) + years; });
    case Op::kMonth:
      return date_part(out, a, [](Date date, Int) { return static_cast<unsigned>(date.month()); });
    case Op::kDay:
      return date_part(out, a, [](Date date, Int) { return static_cast<unsigned>(date.day()); });
    case Op::kWeekday:
      return clock_part<kDay, 7, 3>(out, a);  // 1970 began on a Thursday.
    case Op::kHour:
      return clock_part<kHour, 24>(out, a);
    case Op::kMinute:
      return clock_part<kMinute, 60>(out, a);
    case Op::kSecondsBetween:
      return map(out.floats, [](Int x, Int y) { return seconds_between(x, y); }, a.ints, b.ints);
    case Op::kLength:
      return map_texts(out, [](Text x, Text /*same*/) { return x.size(); }, a, a);
    case Op::kStartsWith:
      return map_texts(out, [](Text x, Text y) { return x.starts_with(y); }, a, b);
    case Op::kContains:
      return map_texts(out, [](Text x, Text y) { return x.find(y) != Text::npos; }, a, b);
    case Op::kLoad:
    case Op::kConstant:
    case Op::kRowNumber:
    case Op::kIsIn:
      return;
  }
}

}  // namespace farheap::agents
