// A far table of typed, nullable columns. Rows are added at its end, are dropped from its
// front, and never change.
//
// A handle is thread-safe, and frame_view.hpp has its queries. Each append is
// atomic: a query, or a restart after a crash, sees all of its rows or none, and if it throws, the
// frame is as it was. Appends to one frame take turns, and do not hold up queries.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "farheap/batch.hpp"
#include "farheap/detail/container_handle.hpp"
#include "farheap/frame_view.hpp"
#include "farheap/object_space.hpp"

namespace farheap {

namespace detail {
/// A frame's first base, so that an assignment which it refuses has changed nothing.
struct FrameSpace {
  ContainerSpace own_space;
};
}  // namespace detail

class DataFrame : private detail::FrameSpace, public FrameView {
 public:
  /// An empty handle, to assign to. Its calls throw `UsageError`.
  DataFrame() = default;
  /// Get one from `Heap::root` or `Heap::temporary`. With no schema, a new frame takes that of its
  /// first append. Throws `TypeMismatch` if the frame already has another.
  explicit DataFrame(ObjectSpace space, const Schema& schema = {});
  FARHEAP_CONTAINER_HANDLE(DataFrame)  // Pass a reference, or share(), which shares the data.
  static std::string type_tag() { return "DataFrame"; }

  /// The rows must have the frame's columns, in its order. A batch's decimals, durations and times
  /// may have another scale, if no value changes.
  void append(const Batch& rows);
  void append(const FrameView& rows);
  /// Much slower for each row than a batch of thousands.
  void append_row(const std::vector<Cell>& cells);

  /// Drops the rows whose `row_number()` is below `row`, as atomically as an append adds them. The
  /// others keep their numbers. Queries that are running still see the rows, whose room returns
  /// after those have ended. Throws `InvalidArgument` if the frame has not had so many rows.
  void drop_rows_before(std::uint64_t row);
  /// The number of the first row, which is how many have been dropped.
  std::uint64_t first_row() const;

  FrameView select(const std::vector<std::string>& names) const& {
    return FrameView::select(names);
  }
  /// On the last handle of a join that has not yet run, this spares it the other columns.
  FrameView select(const std::vector<std::string>& names) &&;

  const ObjectSpace& space() const;

 private:
  friend class FrameView;
  friend detail::HandleExpression;
  /// A result, which inherits the options of its query.
  DataFrame(const QueryOptions& options, ObjectSpace space);
  DataFrame(const QueryOptions& options, const std::shared_ptr<frame::DeferredJoin>& join);
};

}  // namespace farheap
