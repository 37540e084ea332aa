// Saves the open heaps as the interpreter ends. farheap/_exits.py says when.
#include <sysexits.h>

#include <cstdlib>
#include <memory>
#include <vector>

#include "bindings.hpp"
#include "farheap/errors.hpp"
#include "runtime/api/process_heaps.hpp"
#include "runtime/interface/errors_unheard.hpp"
#include "waiting.hpp"

namespace farheap::python {
namespace {

/// The GIL guards it.
std::vector<std::weak_ptr<Heap>>& listed_heaps() {
  static auto* const heaps = new std::vector<std::weak_ptr<Heap>>;
  return *heaps;
}

std::vector<std::shared_ptr<Heap>> live_heaps() {
  std::vector<std::shared_ptr<Heap>> live;
  for (const std::weak_ptr<Heap>& listed : listed_heaps()) {
    if (auto heap = listed.lock()) live.push_back(std::move(heap));
  }
  return live;
}

/// The last flush reports what is lost.
void try_each(const std::vector<std::shared_ptr<Heap>>& heaps, void (Heap::*call)()) {
  const runtime::ErrorsUnheard by_the_program;
  for (const std::shared_ptr<Heap>& heap : heaps) {
    try {
      (*heap.*call)();
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch)
    }
  }
}

void flush_heaps() {
  long_call([heaps = live_heaps()](const auto& /*stop*/) { try_each(heaps, &Heap::flush); });
}

/// It keeps the GIL, so that no other thread sees a write return, or its heap close.
void exit_worker(int status) {
  const std::vector<std::shared_ptr<Heap>> heaps = live_heaps();
  const bool is_saved = runtime::settle_before_exit();
  if (is_saved) try_each(heaps, &Heap::close);
  std::_Exit(is_saved || (status & 0xFF) != 0 ? status : EX_IOERR);
}

}  // namespace

OpenHeap listed_for_exit(OpenHeap open) {
  std::erase_if(listed_heaps(), [](const auto& heap) { return heap.expired(); });
  listed_heaps().push_back(open.heap);
  return open;
}

void bind_exits(py::module_& module) {
  if (Py_AtExit([] { runtime::settle_before_exit(); }) != 0) {
    throw py::import_error("farheap could not arrange to save its heaps at the exit");
  }
  module.def("flush_heaps", &flush_heaps);
  module.def("exit_worker", &exit_worker);
}

}  // namespace farheap::python
