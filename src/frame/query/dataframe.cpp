#include "farheap/dataframe.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "agents/logical_types.hpp"
#include "base/default_floats.hpp"
#include "frame/query/appender.hpp"
#include "frame/query/bulk_rows.hpp"
#include "frame/query/check_batch.hpp"
#include "frame/query/deferred_join.hpp"
#include "frame/query/operators.hpp"

namespace farheap {
namespace {

std::shared_ptr<const frame::View> view_of_table(const ObjectSpace& space,
                                                 const QueryOptions& options,
                                                 std::shared_ptr<frame::DeferredJoin> join = {}) {
  return std::make_shared<frame::View>(
      frame::View{.snapshot = [space] { return frame::snapshot_table(space); },
                  .options = options,
                  .join = std::move(join)});
}

bool has_nan(const Column& column) {
  for (std::size_t row = 0; row < column.floats.size(); ++row) {
    if (std::isnan(column.floats[row]) && !column.is_null(row)) return true;
  }
  return false;
}

}  // namespace

DataFrame::DataFrame(ObjectSpace space, const Schema& schema)
    : DataFrame(QueryOptions{}, std::move(space)) {
  frame::erase_lost_append_on_opening(own_space);
  if (!schema.empty() && frame::read_schema(own_space) != schema) {
    frame::Appender(own_space, schema).commit();
  }
}

DataFrame::DataFrame(const QueryOptions& options, ObjectSpace space)
    : FrameSpace{detail::ContainerSpace(std::move(space))},
      FrameView(view_of_table(own_space, options)) {}

DataFrame::DataFrame(const QueryOptions& options, const std::shared_ptr<frame::DeferredJoin>& join)
    : FrameSpace{detail::ContainerSpace(join->result())},
      FrameView(view_of_table(own_space, options, join)) {}

const ObjectSpace& DataFrame::space() const {
  if (unwrap(*this).join) unwrap(*this).join->finish({});
  return own_space;
}

FrameView DataFrame::select(const std::vector<std::string>& names) && {
  FrameView selected = FrameView::select(names);
  // With this the only handle, nothing can ever read the other columns. The views of this handle
  // and of `selected` each hold the join.
  const std::shared_ptr<frame::DeferredJoin>& join = unwrap(*this).join;
  if (!join || join.use_count() > 2 || view_.is_shared()) return selected;
  const std::shared_ptr<frame::DeferredJoin> narrow =
      join->select(unwrap(selected).plan.value().outputs);
  return narrow ? FrameView(view_of_table(narrow->result(), unwrap(*this).options, narrow))
                : selected;
}

void DataFrame::append(const Batch& rows) {
  const DefaultFloats floats;
  frame::check_batch(rows);
  if (std::ranges::any_of(rows.columns, has_nan)) {
    Batch cleaned = rows;
    for (Column& column : cleaned.columns) agents::null_nans(column);
    return append(cleaned);
  }
  if (frame::try_append_to_tail(space(), rows)) return;
  if (const Schema own = frame::read_schema(own_space);
      own != rows.schema && agents::can_convert(rows.schema, own)) {
    Batch converted = rows;
    agents::convert(converted, own);
    return append(converted);
  }
  // A large batch is encoded before its turn, so that appending threads overlap.
  std::vector<frame::PackedRows> slices;
  if (rows.size() >= frame::slice_rows(rows.columns)) {
    frame::pack_slices(rows.columns, unwrap(*this).start().resources.threads,
                       [&](frame::PackedRows slice) { slices.push_back(std::move(slice)); });
  }
  frame::Appender appender(own_space, rows.schema);
  if (slices.empty()) appender.add(rows.columns);
  for (frame::PackedRows& slice : slices) appender.add(std::move(slice));
  appender.commit();
}

void DataFrame::append(const FrameView& rows) {
  const DefaultFloats floats;
  const frame::Job job = unwrap(rows).start();
  if (job.schema.empty()) return;
  frame::Appender appender(space(), job.schema, job.resources);
  appender.add(job);
  appender.commit();
}

void DataFrame::drop_rows_before(std::uint64_t row) {
  frame::drop_rows_before(space(), row, unwrap(*this).options);
}

std::uint64_t DataFrame::first_row() const { return frame::snapshot_table(space()).dropped.rows; }

void DataFrame::append_row(const std::vector<Cell>& cells) {
  Batch row(frame::read_schema(space()));
  if (row.schema.empty()) {
    throw UsageError("the frame has no columns yet; open it with a schema, or append a batch");
  }
  row.push_back(cells);
  append(row);
}

}  // namespace farheap
