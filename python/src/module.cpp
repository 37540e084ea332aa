// The extension's entry point, its heaps and its errors.
#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "bindings.hpp"
#include "farheap/errors.hpp"
#include "inspect/inspector.hpp"
#include "waiting.hpp"
#include "written_keys.hpp"

namespace farheap::python {
namespace {

/// A class comes before its base.
const char* name_of(const Error& error) {
#define FARHEAP_NAME_IF(Class) \
  if (dynamic_cast<const Class*>(&error) != nullptr) return #Class
  FARHEAP_NAME_IF(AccessDenied);
  FARHEAP_NAME_IF(BudgetExceeded);
  FARHEAP_NAME_IF(DataLost);
  FARHEAP_NAME_IF(DeadlinePassed);
  FARHEAP_NAME_IF(Unavailable);
  FARHEAP_NAME_IF(Forked);
  FARHEAP_NAME_IF(UsageError);
  FARHEAP_NAME_IF(HandedOver);
  FARHEAP_NAME_IF(Fenced);
  FARHEAP_NAME_IF(HeapInUse);
  FARHEAP_NAME_IF(InvalidArgument);
  FARHEAP_NAME_IF(NotFound);
  FARHEAP_NAME_IF(PartlyDone);
  FARHEAP_NAME_IF(OutcomeUnknown);
  FARHEAP_NAME_IF(PoolFull);
  FARHEAP_NAME_IF(TypeMismatch);
#undef FARHEAP_NAME_IF
  return "Error";
}

void translate(std::exception_ptr thrown) {
  try {
    std::rethrow_exception(std::move(thrown));
  } catch (const Error& error) {
    const py::object type = py::module_::import("farheap._errors").attr(name_of(error));
    const py::object raised = type(py::bytes(error.what()).attr("decode")("utf-8", "replace"));
    if (const auto* partly = dynamic_cast<const PartlyDone*>(&error)) {
      raised.attr("steps") = partly->steps();
    }
    PyErr_SetObject(type.ptr(), raised.ptr());
  }
}

OpenHeap share(Heap opened) {
  const auto close = [](Heap* heap) { short_call([&] { std::default_delete<Heap>()(heap); }); };
  return {{std::make_unique<Heap>(std::move(opened)).release(), close}};
}

OpenHeap open_heap(std::string name, std::string pool, std::string key_file, bool create,
                   std::size_t budget_bytes, Seconds timeout, Seconds flush_interval,
                   std::optional<Seconds> wait_for_owner, bool ask_for_handover, bool take_over,
                   std::string metrics_listen) {
  HeapOptions options{.pool = std::move(pool),
                      .key_file = std::move(key_file),
                      .create = create,
                      .take_over = take_over,
                      .timeout = milliseconds_of(timeout),
                      .ask_for_handover = ask_for_handover,
                      .flush_interval = milliseconds_of(flush_interval),
                      .metrics_listen = std::move(metrics_listen)};
  if (wait_for_owner) options.wait_for_owner = milliseconds_of(*wait_for_owner);
  if (budget_bytes != 0) options.runtime = Runtime({.budget_bytes = budget_bytes});
  return listed_for_exit(long_call([name = std::move(name), options](const auto& /*stop*/) {
    return share(Heap::open(name, options));
  }));
}

OpenHeap open_published(std::string name, std::string pool, std::string key_file,
                        std::string scratch_key_file, std::size_t budget_bytes, Seconds timeout,
                        std::string metrics_listen) {
  HeapOptions options{.pool = std::move(pool),
                      .key_file = std::move(key_file),
                      .timeout = milliseconds_of(timeout),
                      .metrics_listen = std::move(metrics_listen),
                      .scratch_key_file = std::move(scratch_key_file)};
  if (budget_bytes != 0) options.runtime = Runtime({.budget_bytes = budget_bytes});
  return listed_for_exit(long_call([name = std::move(name), options](const auto& /*stop*/) {
    return share(Heap::open_published(name, options));
  }));
}

std::optional<OpenHeap> open_newer(const OpenHeap& open) {
  const std::optional<OpenHeap> found = long_call([open](const auto& /*stop*/) {
    std::optional<Heap> newer = open.heap->open_newer();
    return newer ? std::optional(share(std::move(*newer))) : std::nullopt;
  });
  return found ? std::optional(listed_for_exit(*found)) : std::nullopt;
}

// These three cannot be stopped. Ctrl-C waits for them, so that none takes effect after it raised.

std::uint64_t publish(const OpenHeap& open, const std::string& name, std::uint32_t read_width) {
  return short_call([&] { return open.heap->publish(name, {.read_width = read_width}); });
}

void destroy(const OpenHeap& open) {
  short_call([&] { open.heap->destroy(); });
}

void remove_root(const OpenHeap& open, const std::string& name) {
  noted_write([root = RootName{open.heap.get(), name}] { WrittenKeys::note_all(root); },
              [&] { short_call([&] { open.heap->remove_root(name); }); });
}

std::uint64_t version_of(const OpenHeap& open) {
  return short_call([&] { return open.heap->version(); });
}

std::vector<std::string> root_names_of(const OpenHeap& open) {
  return long_call([open](const auto& /*stop*/) { return open.heap->root_names(); });
}

py::dict stats_of(const OpenHeap& open) {
  const HeapStats stats = short_call([&] { return open.heap->stats(); });
  py::dict counts;
  counts["accesses"] = stats.total.accesses;
  counts["misses"] = stats.total.misses;
  counts["budget_bytes"] = stats.budget_bytes;
  counts["committed_bytes"] = stats.committed_bytes;
  counts["bytes_sent"] = stats.bytes_sent;
  counts["bytes_received"] = stats.bytes_received;
  counts["pool_bytes"] = stats.pool_bytes;
  return counts;
}

double miss_ratio_at(const OpenHeap& open, std::uint64_t budget_bytes) {
  return short_call([&] { return open.heap->stats().miss_ratio_at(budget_bytes); });
}

py::list roots_of(std::string name, std::string pool, std::string key_file) {
  const HeapOptions options{.pool = std::move(pool), .key_file = std::move(key_file)};
  const auto roots = long_call([name = std::move(name), options](const auto& /*stop*/) {
    std::vector<inspect::RootSummary> found;
    runtime::outlast_lost_snapshots(
        [&] { found = inspect::Inspector({.name = name}, options).roots(); });
    return found;
  });
  py::list rows;
  for (const auto& [root, kind, type, size] : roots) {
    rows.append(py::make_tuple(root, type, size ? py::cast(size->count) : py::none(),
                               size ? py::cast(size->bytes) : py::none()));
  }
  return rows;
}

/// The oldest protocols would make an instance of pybind11's base class, which aborts.
void refuse_pickling(const py::module_& module) {
  for (const auto& [name, type] : py::dict(module.attr("__dict__"))) {
    if (!py::isinstance<py::type>(type)) continue;
    type.attr("__reduce__") = py::cpp_function(
        [](const py::handle& self) {
          throw py::type_error(std::string("cannot pickle ") + Py_TYPE(self.ptr())->tp_name);
        },
        py::is_method(type));
  }
}

}  // namespace

PYBIND11_MODULE(_core, module) {
  module.attr("version") = FARHEAP_VERSION;
  py::register_local_exception_translator(&translate);
  py::class_<OpenHeap>(module, "Heap")
      .def(py::init(&open_heap))
      .def("flush", [](const OpenHeap& open) { save(open, &Heap::flush); })
      .def("close", [](const OpenHeap& open) { save(open, &Heap::close); })
      .def("destroy", &destroy)
      .def("publish", &publish)
      .def("open_newer", &open_newer)
      .def("version", &version_of)
      .def("root_names", &root_names_of)
      .def("remove_root", &remove_root)
      .def("stats", &stats_of)
      .def("miss_ratio_at", &miss_ratio_at);
  module.def("open_published", &open_published);
  module.def("roots_of", &roots_of);
  bind_exits(module);
  bind_expressions(module);
  bind_frames(module);
  bind_tables(module);
  refuse_pickling(module);
}

}  // namespace farheap::python
