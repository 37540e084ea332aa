#include "farheap/frame_view.hpp"

#include <algorithm>
#include <array>
#include <optional>

#include "base/default_floats.hpp"
#include "frame/query/appender.hpp"
#include "frame/query/binder.hpp"
#include "frame/query/deferred_join.hpp"
#include "frame/query/operators.hpp"
#include "frame/query/row_scan.hpp"

namespace farheap {
namespace {

using agents::Columns;
using frame::Job;
using frame::View;

/// A view like this one, with its plan and schema changed.
FrameView derive(const View& from, FunctionRef<void(Schema&, agents::Plan&)> change) {
  const DefaultFloats floats;
  auto view = std::make_shared<View>(from);
  if (!view->plan) {
    Job job = from.describe();
    view->plan = std::move(job.plan);
    view->schema = std::move(job.schema);
  }
  change(view->schema, *view->plan);
  frame::check_schema(view->schema);
  return FrameView(std::move(view));
}

/// Growing by doubling would touch twice the memory, and the first touch is most of the cost.
void reserve_like(Columns& columns, const Columns& sample, std::uint64_t rows,
                  std::uint64_t most_bytes) {
  agents::reserve_rows(columns, rows);
  for (std::size_t i = 0; Column & column : columns) {
    const Column& like = sample[i++];
    if (like.chars.empty() || most_bytes == Job::kUnknownBytes) continue;
    column.chars.reserve(std::min(most_bytes, (like.chars.size() / like.size() + 1) * rows));
  }
}

Batch first_rows(Job job, std::uint64_t rows) {
  Batch result(job.schema);
  if (rows == 0) return result;
  if (job.plan.filters.empty() && rows < job.source.extent.rows) {
    const std::uint64_t last =
        frame::parts_holding(job.source, std::array{job.source.dropped.rows + rows - 1}).front();
    job.only.emplace().add(0, last + 1);
  }
  frame::visit_rows(job, [&](const Columns& batch) {
    const std::uint64_t count =
        std::min<std::uint64_t>(rows - result.size(), agents::row_count(batch));
    if (result.size() == 0 && job.plan.filters.empty()) {
      reserve_like(result.columns, batch, std::min(rows, job.source.extent.rows), job.most_bytes());
    }
    agents::append_range(result.columns, agents::borrow(batch), 0, count);
    if (result.size() == rows) throw frame::StopScan();
  });
  return result;
}

}  // namespace

void QueryStop::check() const {
  using Clock = std::chrono::steady_clock;
  if (token.stop_requested()) throw Cancelled("the query was cancelled, and has changed nothing");
  if (deadline != Clock::time_point::max() && Clock::now() >= deadline) {
    throw DeadlinePassed("the query's deadline has passed, and it has changed nothing");
  }
}

ObjectSpace frame::collect(const Job& job) {
  return make_result(job, job.schema, [&](Appender& out) { out.add(job); });
}

Schema FrameView::schema() const {
  if (view_->plan) return view_->schema;
  return view_->join ? view_->join->schema() : view_->snapshot().schema;
}

std::uint64_t FrameView::size() const {
  if ((!view_->plan || view_->plan->filters.empty()) &&
      (!view_->join || view_->join->is_finished())) {
    const frame::Source source = view_->snapshot();
    return source.is_map() ? source.space.count() : source.extent.rows;
  }
  return static_cast<std::uint64_t>(std::get<std::int64_t>(aggregate(count_rows())));
}

FrameView FrameView::filter(const Expr& condition) const {
  return derive(*view_, [&](const Schema& schema, agents::Plan& plan) {
    frame::Binder(schema, plan).add_filter(condition);
  });
}

FrameView FrameView::with_column(const std::string& name, const Expr& value) const {
  return derive(*view_, [&](Schema& schema, agents::Plan& plan) {
    frame::Binder binder(schema, plan);
    const frame::Value bound = binder.bind_value(value);
    const auto column =
        static_cast<std::size_t>(std::ranges::find(schema, name, &Field::name) - schema.begin());
    schema.resize(std::max(schema.size(), column + 1));
    plan.outputs.resize(schema.size());
    schema[column] = binder.field_of(bound, name);
    plan.outputs[column] = bound.reg;
  });
}

FrameView FrameView::select(const std::vector<std::string>& names) const {
  return derive(*view_, [&](Schema& schema, agents::Plan& plan) {
    const Schema all = std::exchange(schema, {});
    const std::vector<agents::Register> outputs = std::exchange(plan.outputs, {});
    for (const std::string& name : names) {
      const std::size_t column = agents::find_field(all, name);
      schema.push_back(all[column]);
      plan.outputs.push_back(outputs[column]);
    }
  });
}

FrameView FrameView::rename(const std::string& from, const std::string& to) const {
  return derive(*view_, [&](Schema& schema, const agents::Plan& /*plan*/) {
    schema[agents::find_field(schema, from)].name = to;
  });
}

FrameView FrameView::with_options(const QueryOptions& options) const {
  if (options.memory_bytes != 0 && options.memory_bytes < 2 * kMaxChunkBytes) {
    throw InvalidArgument("QueryOptions::memory_bytes must be zero or at least 64 KiB");
  }
  auto view = std::make_shared<View>(*view_);
  view->options = options;
  return FrameView(std::move(view));
}

Cell FrameView::aggregate(const Aggregate& aggregate) const {
  const DefaultFloats floats;
  return frame::aggregate(*view_, {{"the aggregate", aggregate}}).row(0).front();
}

Batch FrameView::aggregate(const std::vector<NamedAggregate>& aggregates) const {
  const DefaultFloats floats;
  return frame::aggregate(*view_, aggregates);
}

DataFrame FrameView::collect() const {
  const DefaultFloats floats;
  return {view_->options, frame::collect(view_->start())};
}

DataFrame FrameView::group_by(const std::vector<std::string>& keys,
                              const std::vector<NamedAggregate>& aggregates) const {
  const DefaultFloats floats;
  return {view_->options, frame::group_by(*view_, keys, aggregates)};
}

DataFrame FrameView::distinct() const {
  std::vector<std::string> keys;
  for (Field& field : schema()) keys.push_back(std::move(field.name));
  return keys.empty() ? collect() : group_by(keys, {});
}

DataFrame FrameView::sort(const std::vector<SortKey>& keys) const {
  const DefaultFloats floats;
  return {view_->options, frame::sort(view_->start(), keys, UINT64_MAX, &view_->options)};
}

DataFrame FrameView::top_k(std::uint64_t k, const std::vector<SortKey>& keys) const {
  const DefaultFloats floats;
  return {view_->options, frame::top_k(view_->start(), k, keys)};
}

DataFrame FrameView::join(const FrameView& right, const std::vector<std::string>& keys,
                          JoinKind kind) const {
  return {view_->options, frame::DeferredJoin::make(*view_, *right.view_, keys, kind)};
}

void FrameView::for_each_batch(FunctionRef<void(const Batch&)> visit) const {
  DefaultFloats floats;
  const Job job = view_->start();
  Batch batch(job.schema);
  frame::visit_rows(job, [&](Columns& rows) {
    batch.columns = std::move(rows);
    floats.call_back([&] { visit(batch); });
  });
}

Batch FrameView::head(std::uint64_t rows) const {
  const DefaultFloats floats;
  // Each slice of a join is this many times the last.
  constexpr std::uint64_t kSliceGrowth = 16;
  if (rows == 0 && view_->join) return Batch(schema());
  for (std::uint64_t left_rows = rows; view_->join; left_rows *= kSliceGrowth) {
    std::optional<frame::Source> joined = view_->join->first_rows(left_rows, view_->options);
    if (!joined) break;
    Batch first = first_rows(view_->start_on(std::move(*joined)), rows);
    if (first.size() == rows) return first;
  }
  return first_rows(view_->start(), rows);
}

Batch FrameView::gather(std::span<const std::uint64_t> rows) const {
  const DefaultFloats floats;
  return frame::gather(view_->start(), rows);
}

}  // namespace farheap
