// Expressions, aggregates and sort keys. Constants arrive through Arrow, as rows do.
#include <functional>
#include <string>
#include <vector>

#include "bindings.hpp"
#include "capsules.hpp"
#include "farheap/expr.hpp"
#include "waiting.hpp"

namespace farheap::python {
namespace {

std::vector<Cell> cells_of(const py::handle& values) {
  const Batch batch = from_capsules(call_python(
      py::module_::import("farheap._columns").attr("constants"), py::make_tuple(values)));
  std::vector<Cell> cells;
  cells.reserve(batch.size());
  for (std::size_t row = 0; row < batch.size(); ++row) cells.push_back(batch.row(row).front());
  return cells;
}

Expr expr_of(const py::handle& value) {
  if (py::isinstance<Expr>(value)) return value.cast<Expr>();
  const auto constant = [&]<class T>(const T& cell) -> Expr {
    if constexpr (std::is_same_v<T, std::monostate>) {
      throw InvalidArgument("a constant cannot be None or NaN; use is_null()");
    } else {
      return py::isinstance<py::bytes>(value) ? Expr(cell).to_binary() : Expr(cell);
    }
  };
  return std::visit(constant, cells_of(py::make_tuple(value)).front());
}

/// Python finds a comparison's reflection by itself.
void bind_operator(py::class_<Expr>& type, const std::string& name, auto apply, bool reflects) {
  type.def(("__" + name + "__").c_str(),
           [apply](const Expr& a, const py::object& b) -> Expr { return apply(a, expr_of(b)); });
  if (!reflects) return;
  type.def(("__r" + name + "__").c_str(),
           [apply](const Expr& a, const py::object& b) -> Expr { return apply(expr_of(b), a); });
}

Expr floor_to(const Expr& time, const py::object& step) {
  if (py::getattr(step, "nanoseconds", py::int_(0)).cast<int>() != 0) {
    throw InvalidArgument("floor() needs a step of whole microseconds");
  }
  if (!py::isinstance(step, py::module_::import("datetime").attr("timedelta"))) {
    throw py::type_error("floor() takes a timedelta");
  }
  return time.floor(step.cast<std::chrono::microseconds>());
}

auto with_operand(Expr (Expr::*method)(const Expr&) const) {
  return [method](const Expr& a, const py::object& b) { return (a.*method)(expr_of(b)); };
}

}  // namespace

void bind_expressions(py::module_& module) {
  const py::class_<Aggregate> aggregate(module, "Aggregate");
  py::class_<SortKey>(module, "SortKey").def(py::init<std::string>());
  py::implicitly_convertible<py::str, SortKey>();

  py::class_<Expr> expr(module, "Expr");
  bind_operator(expr, "add", std::plus<Expr>(), true);
  bind_operator(expr, "sub", std::minus<Expr>(), true);
  bind_operator(expr, "mul", std::multiplies<Expr>(), true);
  bind_operator(expr, "truediv", std::divides<Expr>(), true);
  bind_operator(expr, "mod", std::modulus<Expr>(), true);
  bind_operator(expr, "and", std::logical_and<>(), true);
  bind_operator(expr, "or", std::logical_or<>(), true);
  bind_operator(expr, "eq", std::equal_to<>(), false);
  bind_operator(expr, "ne", std::not_equal_to<>(), false);
  bind_operator(expr, "lt", std::less<>(), false);
  bind_operator(expr, "le", std::less_equal<>(), false);
  bind_operator(expr, "gt", std::greater<>(), false);
  bind_operator(expr, "ge", std::greater_equal<>(), false);
  expr.def("__neg__", [](const Expr& a) { return -a; })
      .def("__invert__", [](const Expr& a) { return !a; })
      .def("__bool__",
           [](const Expr&) -> bool {
             throw py::type_error(
                 "an expression is neither true nor false; write (a) & (b), (a) | (b) or ~(a)");
           })
      .def("is_in",
           [](const Expr& a, const py::object& values) { return a.is_in(cells_of(values)); })
      .def("floor", py::overload_cast<>(&Expr::floor, py::const_))
      .def("floor", &floor_to)
      .def("fill_null", with_operand(&Expr::fill_null))
      .def("starts_with", with_operand(&Expr::starts_with))
      .def("contains", with_operand(&Expr::contains));
#define FARHEAP_METHOD(name) def(#name, &Expr::name)
  // clang-format off
  expr.FARHEAP_METHOD(is_null).FARHEAP_METHOD(to_int).FARHEAP_METHOD(to_float)
      .FARHEAP_METHOD(to_binary).FARHEAP_METHOD(to_timestamp).FARHEAP_METHOD(wrapping)
      .FARHEAP_METHOD(abs).FARHEAP_METHOD(sqrt).FARHEAP_METHOD(log).FARHEAP_METHOD(exp)
      .FARHEAP_METHOD(sin).FARHEAP_METHOD(cos).FARHEAP_METHOD(asin)
      .FARHEAP_METHOD(year).FARHEAP_METHOD(month).FARHEAP_METHOD(day).FARHEAP_METHOD(weekday)
      .FARHEAP_METHOD(hour).FARHEAP_METHOD(minute).FARHEAP_METHOD(length)
      .FARHEAP_METHOD(count).FARHEAP_METHOD(sum).FARHEAP_METHOD(mean).FARHEAP_METHOD(min)
      .FARHEAP_METHOD(max).FARHEAP_METHOD(count_distinct).FARHEAP_METHOD(quantile)
      .FARHEAP_METHOD(median);
  // clang-format on
#undef FARHEAP_METHOD

  module.def("col", &col)
      .def("lit", [](const py::object& value) { return expr_of(value); })
      .def("row_number", &row_number)
      .def("count_rows", &count_rows)
      .def("descending", &descending)
      .def("if_else", [](const Expr& condition, const py::object& then, const py::object& other) {
        return if_else(condition, expr_of(then), expr_of(other));
      });
}

}  // namespace farheap::python
