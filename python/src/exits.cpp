// Saves the open heaps as the interpreter ends. farheap/_exits.py says when.
#include <sysexits.h>

#include <cstdlib>
#include <exception>
#include <future>
#include <memory>
#include <utility>
#include <vector>

#include "base/fork.hpp"
#include "bindings.hpp"
#include "farheap/errors.hpp"
#include "runtime/api/process_heaps.hpp"
#include "runtime/interface/errors_unheard.hpp"
#include "runtime/interface/unseen_failures.hpp"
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

/// A flush or a close that went on after a signal had ended the wait for it.
struct InterruptedSave {
  std::weak_ptr<Heap> heap;
  std::shared_future<void> outcome;
};

/// The GIL guards it.
std::vector<InterruptedSave>& interrupted_saves() {
  return per_process<std::vector<InterruptedSave>>();
}

/// Waits for it. The errors that give null leave the writes saved, or for a later flush.
std::exception_ptr loss_of(const InterruptedSave& save) try {
  save.outcome.get();
  return nullptr;
} catch (const HandedOver&) {
  return nullptr;
} catch (const Fenced&) {
  return std::current_exception();
} catch (const DataLost&) {
  return std::current_exception();
} catch (const UnseenFailure&) {
  return std::current_exception();
} catch (const std::exception&) {
  return nullptr;
}

void raise_earlier_loss(const OpenHeap& open) {
  std::vector<InterruptedSave> earlier;
  std::erase_if(interrupted_saves(), [&](const InterruptedSave& save) {
    const bool is_same_heap = save.heap.lock() == open.heap;
    if (is_same_heap) earlier.push_back(save);
    return is_same_heap;
  });
  for (const InterruptedSave& save : earlier) {
    if (const auto loss = short_call([&] { return loss_of(save); })) std::rethrow_exception(loss);
  }
}

bool settle() {
  for (const InterruptedSave& save : std::exchange(interrupted_saves(), {})) {
    if (const auto loss = loss_of(save))
      runtime::report_unseen_failure("an interrupted flush or close", loss);
  }
  return runtime::settle_before_exit();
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
/// `end` is the `os._exit` that was there before the package's.
void exit_worker(int status, const py::object& end) {
  const std::vector<std::shared_ptr<Heap>> heaps = live_heaps();
  const bool is_saved = settle();
  if (is_saved) try_each(heaps, &Heap::close);
  if (!is_saved && (status & 0xFF) == 0) status = EX_IOERR;
  try {
    end(status);
  } catch (py::error_already_set& error) {
    error.discard_as_unraisable(end);
    if ((status & 0xFF) == 0) status = EXIT_FAILURE;
  }
  std::_Exit(status);
}

}  // namespace

OpenHeap listed_for_exit(OpenHeap open) {
  std::erase_if(listed_heaps(), [](const auto& heap) { return heap.expired(); });
  listed_heaps().push_back(open.heap);
  return open;
}

void save(const OpenHeap& open, void (Heap::*call)()) {
  const auto ended = std::make_shared<std::promise<void>>();
  const std::shared_future<void> outcome = ended->get_future();
  try {
    long_call([open, call, ended](const auto& /*stop*/) {
      try {
        (*open.heap.*call)();
        ended->set_value();
      } catch (const std::exception&) {
        ended->set_exception(std::current_exception());
      }
    });
  } catch (const py::error_already_set&) {
    interrupted_saves().push_back({open.heap, outcome});
    throw;
  }
  outcome.get();
  raise_earlier_loss(open);
}

void bind_exits(py::module_& module) {
  if (Py_AtExit([] { settle(); }) != 0) {
    throw py::import_error("farheap could not arrange to save its heaps at the exit");
  }
  module.def("flush_heaps", &flush_heaps);
  module.def("exit_worker", &exit_worker);
}

}  // namespace farheap::python
