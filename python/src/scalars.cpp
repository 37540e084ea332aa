#include "scalars.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <stdexcept>
#include <utility>

#include "farheap/codec.hpp"
#include "farheap/errors.hpp"

namespace farheap::python {
namespace {

namespace py = pybind11;

py::object checked(PyObject* made) {
  if (made == nullptr) throw py::error_already_set();
  return py::reinterpret_steal<py::object>(made);
}

[[noreturn]] void refuse_type(py::handle value, std::string_view wanted) {
  throw py::type_error(fmt::format("expected {}, not {}", wanted, Py_TYPE(value.ptr())->tp_name));
}

template <class T>
T number_of(py::handle value) {
  if constexpr (std::is_same_v<T, bool>) {
    if (!PyBool_Check(value.ptr())) refuse_type(value, "bool");
    return value.ptr() == Py_True;
  } else if constexpr (std::is_floating_point_v<T>) {
    const double real = PyFloat_AsDouble(value.ptr());
    if (PyErr_Occurred() != nullptr) throw py::error_already_set();
    if (std::isnan(real) || PyFloat_Check(value.ptr())) return real;
    // numpy would compare its integers as floats.
    const bool is_whole = PyIndex_Check(value.ptr()) != 0;
    if (!py::float_(real).equal(is_whole ? checked(PyNumber_Index(value.ptr())) : value)) {
      throw InvalidArgument("the number would lose digits as a float; convert it yourself");
    }
    return real;
  } else {
    const py::object whole = checked(PyNumber_Index(value.ptr()));
    const auto narrow = [](auto wide) {
      if (wide == decltype(wide)(-1) && PyErr_Occurred() != nullptr) throw py::error_already_set();
      if (std::in_range<T>(wide)) return static_cast<T>(wide);
      throw std::overflow_error(fmt::format("{} does not fit in {} bits", wide, 8 * sizeof(T)));
    };
    return std::is_signed_v<T> ? narrow(PyLong_AsLongLong(whole.ptr()))
                               : narrow(PyLong_AsUnsignedLongLong(whole.ptr()));
  }
}

template <class T>
constexpr Scalar number(std::string_view name) {
  return {name, &type_tag<T>,
          [](py::handle value) {
            std::string scratch;
            return std::string(Stored<T>::bytes(number_of<T>(value), scratch));
          },
          [](std::string_view bytes) { return py::cast(Stored<T>::load(bytes)); },
          !std::is_floating_point_v<T>};
}

std::string encode_text(py::handle value) {
  if (!PyUnicode_Check(value.ptr())) refuse_type(value, "str");
  Py_ssize_t size = 0;
  const char* text = PyUnicode_AsUTF8AndSize(value.ptr(), &size);
  if (text == nullptr) throw py::error_already_set();
  return {text, static_cast<std::size_t>(size)};
}

std::string encode_bytes(py::handle value) {
  // Numbers and arrays of numpy have buffers too.
  if (!PyBytes_Check(value.ptr()) && !PyByteArray_Check(value.ptr()) &&
      !PyMemoryView_Check(value.ptr())) {
    refuse_type(value, "bytes, bytearray or memoryview");
  }
  return checked(PyBytes_FromObject(value.ptr())).cast<std::string>();
}

constexpr std::array kScalars = {
    Scalar{"str", &type_tag<std::string>, &encode_text,
           [](std::string_view bytes) {
             return checked(PyUnicode_DecodeUTF8(bytes.data(), std::ssize(bytes), nullptr));
           }},
    Scalar{"bytes", &type_tag<std::string>, &encode_bytes,
           [](std::string_view bytes) {
             return checked(PyBytes_FromStringAndSize(bytes.data(), std::ssize(bytes)));
           }},
    number<std::int64_t>("int"),
    number<double>("float"),
    number<bool>("bool"),
    number<std::uint64_t>("uint64"),
    number<std::int32_t>("int32"),
    number<std::uint32_t>("uint32"),
};

}  // namespace

const Scalar& Scalar::named(std::string_view name) {
  const auto* found = std::ranges::find(kScalars, name, &Scalar::name);
  if (found != kScalars.end()) return *found;
  throw InvalidArgument(fmt::format(
      "a map or a cache holds str, bytes, int, float, bool, \"uint64\", \"int32\" or \"uint32\", "
      "and not {}",
      name));
}

}  // namespace farheap::python
