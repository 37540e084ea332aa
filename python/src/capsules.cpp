#include "capsules.hpp"

#include <cerrno>
#include <cstdint>
#include <exception>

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

class PythonStream {
 public:
  PythonStream(SharedArrow<ArrowArrayStream> rows, std::stop_source stop, OpenHeap heap)
      : heap_(std::move(heap)), rows_(std::move(rows)), stop_(std::move(stop)) {}

  static ArrowArrayStream give(std::unique_ptr<PythonStream> state) {
    return {.get_schema = [](ArrowArrayStream* stream,
                             ArrowSchema* out) { return of(stream).get_schema(out); },
            .get_next = [](ArrowArrayStream* stream,
                           ArrowArray* out) { return of(stream).get_next(out); },
            .get_last_error = [](ArrowArrayStream* stream) { return of(stream).last_error(); },
            .release =
                [](ArrowArrayStream* stream) {
                  const WithoutGil unlocked;
                  std::default_delete<PythonStream>()(&of(stream));
                  stream->release = nullptr;
                },
            .private_data = state.release()};
  }

 private:
  static PythonStream& of(ArrowArrayStream* stream) {
    return *static_cast<PythonStream*>(stream->private_data);
  }

  int get_schema(ArrowSchema* out) {
    return rows_ ? rows_->get()->get_schema(rows_->get(), out) : EIO;
  }

  int get_next(ArrowArray* out) {
    if (!rows_) return EIO;
    std::optional<py::gil_scoped_acquire> gil;
    if (takes_signals()) gil.emplace();
    try {
      auto [status, batch] = long_call(
          [heap = heap_, rows = rows_](const auto& /*stop*/) {
            std::pair<int, frame::ArrowOwner<ArrowArray>> next;
            next.first = rows->get()->get_next(rows->get(), next.second.get());
            return next;
          },
          stop_);
      *out = batch.take();
      return status;
    } catch (const py::error_already_set& interruption) {
      raise_later(interruption);
      failure_ = "the farheap query was interrupted";
    } catch (const std::exception& error) {
      failure_ = error.what();
    }
    short_call([&] { rows_.reset(); });  // A call that was left behind may still be using it.
    return EIO;
  }

  const char* last_error() {
    return rows_ ? rows_->get()->get_last_error(rows_->get()) : failure_.c_str();
  }

  OpenHeap heap_;
  SharedArrow<ArrowArrayStream> rows_;
  std::stop_source stop_;
  std::string failure_;
};

}  // namespace

py::object to_record_batch(Batch batch) {
  frame::ArrowOwner<ArrowSchema> schema;
  frame::ArrowOwner<ArrowArray> array;
  short_call([&] { export_arrow(std::move(batch), schema.get(), array.get()); });
  return py::module_::import("pyarrow")
      .attr("RecordBatch")
      .attr("_import_from_c_capsule")(py::capsule(schema.get(), "arrow_schema"),
                                      py::capsule(array.get(), "arrow_array"));
}

Batch from_record_batch(const py::handle& batch) {
  const py::tuple capsules = batch.attr("__arrow_c_array__")();
  return import_arrow(&contents_of<ArrowSchema>(capsules[0], "arrow_schema"),
                      &contents_of<ArrowArray>(capsules[1], "arrow_array"));
}

SharedArrow<ArrowArrayStream> take_stream(const py::handle& rows) {
  const py::object capsule = rows.attr("__arrow_c_stream__")();
  return std::make_shared<frame::ArrowOwner<ArrowArrayStream>>(
      std::exchange(contents_of<ArrowArrayStream>(capsule, "arrow_array_stream"), {}));
}

py::capsule give_stream(SharedArrow<ArrowArrayStream> stream, std::stop_source stop,
                        OpenHeap heap) {
  auto given = std::make_unique<ArrowArrayStream>(PythonStream::give(
      std::make_unique<PythonStream>(std::move(stream), std::move(stop), std::move(heap))));
  return {given.release(), "arrow_array_stream", [](void* pointer) {
            const std::unique_ptr<ArrowArrayStream> left(static_cast<ArrowArrayStream*>(pointer));
            if (left->release != nullptr) left->release(left.get());
          }};
}

std::vector<std::pair<std::string, std::string>> metadata_of(const py::handle& schema) {
  const py::object capsule = schema.attr("__arrow_c_schema__")();
  const char* at = contents_of<ArrowSchema>(capsule, "arrow_schema").metadata;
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

}  // namespace farheap::python
