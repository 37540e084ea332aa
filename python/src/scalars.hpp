// The keys and values of maps and caches: Python objects to and from the bytes that C++ stores.
#pragma once

#include <pybind11/pybind11.h>

#include <string>
#include <string_view>

namespace farheap::python {

struct Scalar {
  std::string_view name;
  std::string (*tag)();
  /// Both need the GIL. `encode` raises for another type, or a value that would change.
  std::string (*encode)(pybind11::handle value);
  pybind11::object (*decode)(std::string_view bytes);
  bool can_be_key = true;

  /// Throws `InvalidArgument` if there is none.
  static const Scalar& named(std::string_view name);
};

}  // namespace farheap::python
