#include "capsules.hpp"

#include <fmt/format.h>

#include <cstdint>
#include <string_view>

#include "frame/arrow/export.hpp"
#include "protocol/wire.hpp"
#include "waiting.hpp"

namespace farheap::python {
namespace {

template <class Structure>
Structure& contents_of(const py::handle& capsule, const char* name) {
  void* pointer = PyCapsule_GetPointer(capsule.ptr(), name);
  if (pointer == nullptr) throw py::error_already_set();
  return *static_cast<Structure*>(pointer);
}

/// The reader's library turns a stream's failure into an error of its own. So that Ctrl-C is not
/// lost, Python is made to raise it as well, once that library has returned.
void raise_later(const py::error_already_set& error) {
  auto pending = std::make_unique<py::error_already_set>(error);
  const auto raise = [](void* given) {
    std::unique_ptr<py::error_already_set>(static_cast<py::error_already_set*>(given))->restore();
    return -1;
  };
  if (Py_AddPendingCall(raise, pending.get()) == 0) (void)pending.release();
}

std::vector<std::pair<std::string, std::string>> pairs_in(const char* at) {
  const auto count = [&] { return protocol::load<std::uint32_t>(std::exchange(at, at + 4)); };
  const auto text = [&] {
    const std::uint32_t size = count();
    return std::string(std::exchange(at, at + size), size);
  };
  std::vector<std::pair<std::string, std::string>> pairs(at == nullptr ? 0 : count());
  for (auto& [key, value] : pairs) {
    key = text();
    value = text();
  }
  return pairs;
}

/// Empty if the column would come back with the meaning that it has.
std::string lost_meaning(const ArrowSchema& column, bool drops_time_zones) {
  for (const auto& [key, value] : pairs_in(column.metadata)) {
    if (key != "ARROW:extension:name" || value == "arrow.json") continue;
    return fmt::format("has the type {}, which a frame cannot hold; cast it first", value);
  }
  if (column.dictionary != nullptr) return lost_meaning(*column.dictionary, drops_time_zones);
  const std::string_view format = column.format != nullptr ? column.format : "";
  if (drops_time_zones || !format.starts_with("ts") || format.size() <= 4) return {};
  return fmt::format(
      "has the time zone {}, which a frame cannot keep; to store its times in UTC with no zone, "
      "pass drop_time_zones=True",
      format.substr(4));
}

struct PythonStream {
  OpenHeap heap;
  SharedArrow<ArrowArrayStream> rows;
  bool may_be_running = false;

  static PythonStream& of(ArrowArrayStream* stream) {
    return *static_cast<PythonStream*>(stream->private_data);
  }
  static int get_schema(ArrowArrayStream* stream, ArrowSchema* out) {
    ArrowArrayStream* inner = of(stream).rows->get();
    return inner->get_schema(inner, out);
  }
  static int get_next(ArrowArrayStream* stream, ArrowArray* out) {
    const WithoutGil unlocked;
    ArrowArrayStream* inner = of(stream).rows->get();
    const int status = inner->get_next(inner, out);
    of(stream).may_be_running = status != 0 || out->release != nullptr;
    return status;
  }
  static const char* get_last_error(ArrowArrayStream* stream) {
    ArrowArrayStream* inner = of(stream).rows->get();
    return inner->get_last_error(inner);
  }
  static void release(ArrowArrayStream* stream) {
    const WithoutGil unlocked;
    std::unique_ptr<PythonStream> state(&of(stream));
    stream->release = nullptr;
    // The query may be waiting for a pool that does not answer. If not, the heap closes here.
    if (state->may_be_running) {
      run_briefly([last = PythonStream{state->heap, std::move(state->rows)}] {});
    }
  }
};

}  // namespace

py::object to_record_batch(Batch batch) {
  frame::ArrowOwner<ArrowSchema> schema = frame::export_schema(batch.schema);
  frame::ArrowOwner<ArrowArray> array =
      short_call([&] { return frame::export_rows(batch.schema, std::move(batch.columns)); });
  return call_python(
      py::module_::import("pyarrow").attr("RecordBatch").attr("_import_from_c_capsule"),
      py::make_tuple(py::capsule(schema.get(), "arrow_schema"),
                     py::capsule(array.get(), "arrow_array")));
}

Batch from_capsules(const py::tuple& capsules) {
  return import_arrow(&contents_of<ArrowSchema>(capsules[0], "arrow_schema"),
                      &contents_of<ArrowArray>(capsules[1], "arrow_array"));
}

frame::ArrowOwner<ArrowSchema> take_schema(const py::capsule& schema) {
  return frame::ArrowOwner(std::exchange(contents_of<ArrowSchema>(schema, "arrow_schema"), {}));
}

frame::ArrowOwner<ArrowArray> take_array(const py::capsule& array) {
  return frame::ArrowOwner(std::exchange(contents_of<ArrowArray>(array, "arrow_array"), {}));
}

SharedArrow<ArrowArrayStream> take_stream(const py::capsule& stream) {
  return std::make_shared<frame::ArrowOwner<ArrowArrayStream>>(
      std::exchange(contents_of<ArrowArrayStream>(stream, "arrow_array_stream"), {}));
}

void poll_signals() {
  if (!takes_signals()) return;
  const py::gil_scoped_acquire gil;
  if (PyErr_CheckSignals() == 0) return;
  raise_later(py::error_already_set());
  throw Cancelled("the farheap query was interrupted");
}

py::capsule give_stream(SharedArrow<ArrowArrayStream> stream, OpenHeap heap) {
  auto given = std::make_unique<ArrowArrayStream>(ArrowArrayStream{
      &PythonStream::get_schema, &PythonStream::get_next, &PythonStream::get_last_error,
      &PythonStream::release,
      std::make_unique<PythonStream>(PythonStream{std::move(heap), std::move(stream)}).release()});
  return {given.release(), "arrow_array_stream", [](void* pointer) {
            const std::unique_ptr<ArrowArrayStream> left(static_cast<ArrowArrayStream*>(pointer));
            if (left->release != nullptr) left->release(left.get());
          }};
}

std::vector<std::pair<std::string, std::string>> metadata_of(const py::handle& schema) {
  const py::object capsule = schema.attr("__arrow_c_schema__")();
  return pairs_in(contents_of<ArrowSchema>(capsule, "arrow_schema").metadata);
}

void refuse_lost_meanings(ArrowArrayStream& stream, bool drops_time_zones) {
  frame::ArrowOwner<ArrowSchema> schema;
  // The append reports a stream that has failed.
  if (stream.release == nullptr || stream.get_schema(&stream, schema.get()) != 0) return;
  refuse_lost_meanings(*schema.get(), drops_time_zones);
}

void refuse_lost_meanings(const ArrowSchema& schema, bool drops_time_zones) {
  for (std::int64_t i = 0; i < schema.n_children; ++i) {
    const ArrowSchema& column = *schema.children[i];
    if (const std::string fault = lost_meaning(column, drops_time_zones); !fault.empty()) {
      const std::string_view name = column.name != nullptr ? column.name : "";
      throw InvalidArgument(fmt::format("the column {:?} {}", name, fault));
    }
  }
}

}  // namespace farheap::python
