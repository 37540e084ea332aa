#include "farheap/dataframe.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "containers/frame/appender.hpp"
#include "containers/frame/check_batch.hpp"
#include "containers/frame/parallel.hpp"

namespace farheap {
namespace {

constexpr std::size_t kSliceRows = 16'384;

std::vector<frame::PackedRows> pack_slices(const Batch& batch, unsigned threads) {
  const std::vector<const Column*> rows = agents::borrow(batch.columns);
  std::vector<frame::PackedRows> slices(batch.size() / kSliceRows);
  frame::run_ordered(slices.size(), threads, [&](unsigned /*thread*/, std::uint64_t slice) {
    const std::size_t end = slice + 1 == slices.size() ? batch.size() : (slice + 1) * kSliceRows;
    slices[slice].groups = agents::GroupEncoder().encode_range(rows, slice * kSliceRows, end);
    return nullptr;
  });
  return slices;
}

std::shared_ptr<const frame::View> view_of_table(const ObjectSpace& space,
                                                 const QueryOptions& options) {
  return std::make_shared<frame::View>(
      frame::View{[space] { return frame::snapshot_table(space); }, options});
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
  if (!schema.empty() && frame::read_schema(space_) != schema) append(Batch(schema));
}

DataFrame::DataFrame(const QueryOptions& options, ObjectSpace space)
    : FrameView(view_of_table(space, options)), space_(std::move(space)) {}

void DataFrame::append(const Batch& rows) {
  frame::check_batch(rows);
  if (std::ranges::any_of(rows.columns, has_nan)) {
    Batch cleaned = rows;
    for (Column& column : cleaned.columns) agents::null_nans(column);
    return append(cleaned);
  }
  if (frame::try_append_to_tail(space_, rows)) return;
  // A large batch is encoded before its turn, so that appending threads overlap.
  std::vector<frame::PackedRows> slices;
  if (rows.size() >= kSliceRows) slices = pack_slices(rows, internal().start().resources.threads);
  frame::Appender appender(space_, rows.schema);
  if (slices.empty()) appender.add(rows.columns);
  for (frame::PackedRows& slice : slices) appender.add(std::move(slice));
  appender.commit();
}

void DataFrame::append(const FrameView& rows) {
  const frame::Job job = rows.internal().start();
  if (job.schema.empty()) return;
  frame::Appender appender(space_, job.schema);
  appender.add(job);
  appender.commit();
}

void DataFrame::append_row(const std::vector<Cell>& cells) {
  Batch row(frame::read_schema(space_));
  if (row.schema.empty()) {
    throw UsageError("the frame has no columns yet; open it with a schema, or append a batch");
  }
  row.push_back(cells);
  append(row);
}

}  // namespace farheap
