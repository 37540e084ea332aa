// The parts of the extension. farheap/_core.pyi declares what they define.
#pragma once

#include <pybind11/chrono.h>
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <memory>

#include "farheap/heap.hpp"

namespace farheap::python {

namespace py = pybind11;

/// Every handle shares its heap, which closes with the last of them.
struct OpenHeap {
  std::shared_ptr<Heap> heap;
};

using Seconds = double;

/// Rounded up, and at most a century.
inline Milliseconds milliseconds_of(Seconds time) {
  using Time = std::chrono::duration<double>;
  constexpr Time kLongest = std::chrono::years(100);
  if (std::isnan(time)) throw InvalidArgument("a length of time cannot be NaN");
  return std::chrono::ceil<std::chrono::milliseconds>(std::clamp(Time(time), -kLongest, kLongest));
}

/// Needs the GIL.
OpenHeap listed_for_exit(OpenHeap open);
/// A flush or a close, as a long call. Those tell of a loss only once. So if a signal ends the
/// wait, the heap's next one raises that loss, or the exit reports it.
void save(const OpenHeap& open, void (Heap::*call)());

void bind_exits(py::module_& module);
void bind_expressions(py::module_& module);
void bind_frames(py::module_& module);
void bind_tables(py::module_& module);

}  // namespace farheap::python
