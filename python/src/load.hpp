// An append whose batches Python hands over one by one. It runs on a thread of its own, so Ctrl-C
// ends any wait, and no Python code runs beneath the library's. These calls need the GIL.
//
// The caller copies a batch that fits in a slice, and goes on at once. A larger one is lent to the
// append, whose threads copy it together.
#pragma once

#include <functional>
#include <memory>
#include <stop_token>

#include "bindings.hpp"
#include "frame/arrow/append_stream.hpp"

namespace farheap::python {

class Load {
 public:
  using Append = std::function<void(frame::BatchSource&, const std::stop_token&)>;

  Load(const py::capsule& schema, frame::Nans nans, Append append);
  Load(Load&&) = default;
  ~Load();

  /// These raise if the append has failed. The batch has been copied when `add` returns.
  void add(const py::capsule& batch);
  void commit();
  /// It then changes nothing, unless it has already. This waits only a moment for its end.
  void stop();
  /// Until it has committed, raised the append's error or been stopped.
  bool is_open() const;

 private:
  struct Line;

  /// False if the append is to copy the batch, and to report whatever is wrong with it.
  bool try_copy(const ArrowArray& batch);
  void lend(frame::ArrowOwner<ArrowArray> batch);

  std::shared_ptr<Line> line_;
  bool has_outcome_ = false;
};

}  // namespace farheap::python
