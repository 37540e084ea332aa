// Arrow's structures as Python's capsules. These calls need the GIL.
#pragma once

#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "bindings.hpp"
#include "farheap/arrow.hpp"
#include "frame/arrow/arrow_owner.hpp"

namespace farheap::python {

template <class Structure>
using SharedArrow = std::shared_ptr<frame::ArrowOwner<Structure>>;

/// A `pyarrow.RecordBatch`. Text that is not UTF-8 throws, as it does in a stream.
py::object to_record_batch(Batch batch);
/// The rows of what `__arrow_c_array__` has given.
Batch from_capsules(const py::tuple& capsules);

/// These empty the capsule.
frame::ArrowOwner<ArrowSchema> take_schema(const py::capsule& schema);
frame::ArrowOwner<ArrowArray> take_array(const py::capsule& array);
SharedArrow<ArrowArrayStream> take_stream(const py::capsule& stream);

/// The `poll` of a stream, which throws after Ctrl-C. It takes the GIL itself.
void poll_signals();
/// A stream whose reader waits without the GIL, and which keeps its heap open.
py::capsule give_stream(SharedArrow<ArrowArrayStream> stream, OpenHeap heap);

/// In order, and with keys that repeat, which pyarrow's own calls leave out.
std::vector<std::pair<std::string, std::string>> metadata_of(const py::handle& schema);

/// Throws `InvalidArgument` for a column of which a frame would keep only the stored values: one
/// with a time zone, or of an extension type.
void refuse_lost_meanings(const ArrowSchema& schema, bool drops_time_zones);
void refuse_lost_meanings(ArrowArrayStream& stream, bool drops_time_zones);

}  // namespace farheap::python
