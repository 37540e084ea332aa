// Views and frames. Each query gets a stop token and a deadline of its own, which its result does
// not inherit.
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "bindings.hpp"
#include "capsules.hpp"
#include "farheap/dataframe.hpp"
#include "frame/arrow/append_stream.hpp"
#include "frame/query/fixed_rows.hpp"
#include "frame/query/operators.hpp"
#include "load.hpp"
#include "runtime/interface/space.hpp"
#include "waiting.hpp"

namespace farheap::python {
namespace {

using Names = std::vector<std::string>;
using Aggregates = std::vector<std::pair<std::string, Aggregate>>;

struct Rows {
  OpenHeap heap;
  FrameView view;
  QueryOptions options{};
  std::optional<Milliseconds> timeout{};

  Rows with(FrameView other) const { return {heap, std::move(other), options, timeout}; }
  QueryOptions options_until(const std::stop_token& stop) const {
    QueryOptions now = options;
    now.stop.token = stop;
    if (timeout) now.stop.deadline = std::chrono::steady_clock::now() + *timeout;
    return now;
  }
  template <class Query>
  auto run(Query query) const {
    return long_call([rows = *this, query = std::move(query)](const std::stop_token& stop) {
      return query(rows.view.with_options(rows.options_until(stop)));
    });
  }
};

struct Frame {
  OpenHeap heap;
  std::shared_ptr<DataFrame> frame;
};

/// A method that only describes work. It may read the frame's header.
template <class... Arguments>
auto describing(FrameView (FrameView::*method)(Arguments...) const) {
  return [method](const Rows& rows, Arguments... arguments) {
    return rows.with(short_call([&] { return (rows.view.*method)(arguments...); }));
  };
}

/// A method that gives a temporary frame.
template <class... Arguments>
auto querying(DataFrame (FrameView::*method)(Arguments...) const) {
  return [method](const Rows& rows, Arguments... arguments) {
    return rows.with(
        rows.run([=](const FrameView& view) -> FrameView { return (view.*method)(arguments...); }));
  };
}

std::vector<NamedAggregate> named(const Aggregates& aggregates) {
  std::vector<NamedAggregate> list;
  for (const auto& [name, aggregate] : aggregates) list.push_back({name, aggregate});
  return list;
}

Rows with_options(Rows rows, std::optional<Placement> placement, std::optional<unsigned> threads,
                  std::optional<std::size_t> memory_bytes, std::optional<Seconds> timeout,
                  std::optional<std::uint64_t> pool_bytes) {
  rows.options.placement = placement.value_or(rows.options.placement);
  rows.options.threads = threads.value_or(rows.options.threads);
  rows.options.memory_bytes = memory_bytes.value_or(rows.options.memory_bytes);
  rows.options.pool_bytes = pool_bytes.value_or(rows.options.pool_bytes);
  if (timeout) rows.timeout = milliseconds_of(*timeout);
  return rows.with(rows.view.with_options(rows.options));
}

py::capsule stream_of(const Rows& rows) {
  const auto start = [](const FrameView& view) {
    auto stream = std::make_shared<frame::ArrowOwner<ArrowArrayStream>>();
    export_arrow(view, stream->get(), &poll_signals);
    return stream;
  };
  return give_stream(rows.run(start), rows.heap);
}

Frame open_frame(const OpenHeap& open, const std::optional<std::string>& name) {
  return long_call([=](const auto& /*stop*/) {
    return Frame{open, std::make_shared<DataFrame>(name ? open.heap->root<DataFrame>(*name)
                                                        : open.heap->temporary<DataFrame>())};
  });
}

frame::Nans nans_for(bool is_nan_null) {
  return is_nan_null ? frame::Nans::kAsNull : frame::Nans::kRefused;
}

void append_stream(const Frame& open, const py::capsule& rows, bool drops_time_zones,
                   bool is_nan_null) {
  long_call([=, stream = take_stream(rows)](const std::stop_token& stop) {
    refuse_lost_meanings(*stream->get(), drops_time_zones);
    frame::append_stream(*open.frame, stream->get(), {.stop = {.token = stop}},
                         nans_for(is_nan_null));
  });
}

Load start_load(const Frame& open, const py::capsule& schema, bool drops_time_zones,
                bool is_nan_null) {
  const frame::Nans nans = nans_for(is_nan_null);
  return {schema, nans, [=](frame::BatchSource& source, const std::stop_token& stop) {
            refuse_lost_meanings(source.schema(), drops_time_zones);
            frame::append_batches(*open.frame, source, {.stop = {.token = stop}}, nans);
          }};
}

void bind_rows(py::module_& module) {
  py::enum_<Placement>(module, "Placement")
      .value("auto", Placement::kAuto)
      .value("local", Placement::kLocal)
      .value("servers", Placement::kServers);
  py::class_<Rows>(module, "Rows")
      .def("filter", describing(&FrameView::filter))
      .def("with_column", describing(&FrameView::with_column))
      .def("select", describing(&FrameView::select))
      .def("rename", describing(&FrameView::rename))
      .def("with_options", &with_options)
      .def("collect", querying(&FrameView::collect))
      .def("distinct", querying(&FrameView::distinct))
      .def("sort", querying(&FrameView::sort))
      .def("top_k", querying(&FrameView::top_k))
      .def("group_by",
           [](const Rows& rows, const Names& keys, const Aggregates& aggregates) {
             return querying(&FrameView::group_by)(rows, keys, named(aggregates));
           })
      .def("join",
           [](const Rows& left, const Rows& right, const Names& keys, bool keeps_left) {
             return querying(&FrameView::join)(left, right.view, keys,
                                               keeps_left ? JoinKind::kLeft : JoinKind::kInner);
           })
      .def("size", [](const Rows& rows) { return rows.run(std::mem_fn(&FrameView::size)); })
      .def("no_rows",
           [](const Rows& rows) {
             return to_record_batch(Batch(short_call([&] { return rows.view.schema(); })));
           })
      .def("head",
           [](const Rows& rows, std::uint64_t count) {
             return to_record_batch(
                 rows.run([=](const FrameView& view) { return view.head(count); }));
           })
      .def("aggregate",
           [](const Rows& rows, const Aggregates& aggregates) {
             return to_record_batch(rows.run([list = named(aggregates)](const FrameView& view) {
               return view.aggregate(list);
             }));
           })
      .def("stream", &stream_of);
}

}  // namespace

void bind_frames(py::module_& module) {
  bind_rows(module);
  py::class_<Frame>(module, "Frame")
      .def(py::init(&open_frame))
      .def("rows", [](const Frame& open) { return Rows{open.heap, FrameView(*open.frame)}; })
      .def("append_rows",
           [](const Frame& open, const Rows& rows) {
             rows.run([open](const FrameView& view) { open.frame->append(view); });
           })
      .def("append_stream", &append_stream)
      .def("load", &start_load)
      .def("drop_rows_before",
           [](const Frame& open, std::uint64_t row) {
             long_call([=](const std::stop_token& stop) {
               frame::drop_rows_before(open.frame->space(), row, {.stop = {.token = stop}});
             });
           })
      .def("identity",
           [](const Frame& open) {
             return reinterpret_cast<std::uintptr_t>(&unwrap(open.frame->space()));
           })
      .def("first_row",
           [](const Frame& open) { return short_call([&] { return open.frame->first_row(); }); });
  py::class_<Load>(module, "Load")
      .def("add", &Load::add)
      .def("commit", &Load::commit)
      .def("stop", &Load::stop)
      .def("is_open", &Load::is_open);
  py::class_<frame::FixedRows>(module, "FixedRows")
      .def(py::init())
      .def("of", [](frame::FixedRows& fixed, const Rows& rows) {
        return rows.with(short_call([&] { return fixed.of(rows.view); }));
      });
  module.def("metadata_of", &metadata_of);
}

}  // namespace farheap::python
