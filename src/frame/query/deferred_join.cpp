#include "frame/query/deferred_join.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <mutex>
#include <utility>

#include "base/default_floats.hpp"
#include "base/pause_point.hpp"
#include "frame/query/binder.hpp"
#include "frame/query/memory_line.hpp"
#include "frame/query/skipping.hpp"
#include "runtime/catalog/whole_reads.hpp"
#include "runtime/interface/space.hpp"

namespace farheap::frame {
namespace {

/// Joins run their sides recursively, perhaps on a task's small stack.
constexpr unsigned kMostNestedJoins = 4;
/// Each slice reads all of the right side, so one is worth running only if it is this small a part.
constexpr std::uint64_t kLeastSlices = 4;

/// A view of the rows that this one has now.
View frozen(const View& view) {
  View copy = view;
  Job job = view.describe();
  copy.plan = std::move(job.plan);
  copy.schema = std::move(job.schema);
  if (const auto rows = view.join ? view.join->await_rows() : nullptr) {
    copy.snapshot = [join = view.join, rows] {
      join->finish({});
      return *rows;
    };
  } else {
    copy.join = nullptr;
    copy.snapshot = [source = view.snapshot()] { return source; };
  }
  return copy;
}

Source rows_of(const View& side, const QueryOptions& reader) {
  if (side.join) side.join->finish(reader);
  return side.snapshot();
}

/// Gives the right side the rows that the left has, if both read one frame or vector.
void share_rows(const View& left, View& right) {
  if (left.join || right.join) return;
  Source shared = left.snapshot();
  Source own = right.snapshot();
  if (&unwrap(shared.space) != &unwrap(own.space)) return;
  shared.schema = std::move(own.schema);
  shared.layout.columns = std::move(own.layout.columns);
  right.snapshot = [source = std::move(shared)] { return source; };
}

void read_through(const std::shared_ptr<const runtime::WholeRead>& read, View& map) {
  Source source = map.snapshot();
  source.read_of_join = read;
  map.snapshot = [source = std::move(source)] { return source; };
}

/// The columns of one side that a join reads. It renumbers them in the shape.
std::vector<std::size_t> take_used_columns(JoinShape& shape, bool build) {
  std::vector<std::size_t> used;
  const auto renumber = [&](std::size_t& column) {
    const auto found = std::ranges::find(used, column);
    const auto place = static_cast<std::size_t>(found - used.begin());
    if (found == used.end()) used.push_back(column);
    column = place;
  };
  for (JoinShape::Output& output : shape.outputs) {
    if (output.from_build == build) renumber(output.column);
  }
  for (std::size_t& key : build ? shape.build_keys : shape.probe_keys) renumber(key);
  return used;
}

Job open_side(const View& side, JoinShape& shape, bool build) {
  return side.open_unordered([&](Job& job) {
    // With every column in its place, the stored rows can be read as they are.
    JoinShape narrow = shape;
    const std::vector<std::size_t> used = take_used_columns(narrow, build);
    if (used.size() == job.schema.size()) return;
    shape = std::move(narrow);
    job.keep_outputs(used);
  });
}

}  // namespace

DeferredJoin::DeferredJoin(View left, View right, JoinSpec spec, ObjectSpace result)
    : spec_(std::move(spec)),
      result_(std::move(result)),
      depth_(
          std::max(left.join ? left.join->depth_ + 1 : 0, right.join ? right.join->depth_ + 1 : 0)),
      sides_(Sides{std::move(left), std::move(right)}) {}

std::shared_ptr<DeferredJoin> DeferredJoin::make(const View& left, const View& right,
                                                 const std::vector<std::string>& keys,
                                                 JoinKind kind) {
  const Job lefts = left.describe();
  const Job rights = right.describe();
  JoinSpec spec = specify_join(lefts.schema, rights.schema, keys, kind);
  View left_now = frozen(left);
  pause_point("join.took_left_rows");
  View right_now = frozen(right);
  share_rows(left_now, right_now);
  // Each side reads its map in turn, and no group or clear may come between them.
  std::array<std::shared_ptr<const runtime::WholeRead>, 2> maps;
  if (lefts.source.is_map() && rights.source.is_map()) {
    maps = runtime::WholeRead::of_both(unwrap(lefts.source.space), unwrap(rights.source.space));
    read_through(maps[0], left_now);
    read_through(maps[1], right_now);
  }
  auto join = std::make_shared<DeferredJoin>(std::move(left_now), std::move(right_now),
                                             std::move(spec), lefts.source.space.make_temporary());
  const bool may_wait = lefts.source.layout.shape == agents::Shape::kRowGroups &&
                        rights.source.layout.shape == agents::Shape::kRowGroups &&
                        &unwrap(lefts.source.space).heap() == &unwrap(rights.source.space).heap() &&
                        join->depth_ < kMostNestedJoins;
  if (may_wait) return announced(std::move(join));
  join->finish(left.options);
  for (const auto& map : maps) {
    if (map) map->check();
  }
  return join;
}

std::shared_ptr<DeferredJoin> DeferredJoin::announced(std::shared_ptr<DeferredJoin> join) {
  // No other thread knows of the join until the first announcement.
  const Sides sides = join->sides_.value();
  for (const View* side : {&sides.left, &sides.right}) {
    if (!side->join) FrameState::for_reader(side->snapshot().space)->finish_before_removal(join);
  }
  return join;
}

std::shared_ptr<const Source> DeferredJoin::await_rows() {
  const std::scoped_lock lock(mutex_);
  if (finished_) return nullptr;
  std::shared_ptr<Source> rows = awaited_rows_.lock();
  if (!rows) awaited_rows_ = rows = std::make_shared<Source>();
  return rows;
}

std::unique_lock<Mutex> DeferredJoin::lock_for(const QueryOptions& reader) {
  const QueryStop& stop = reader.stop;
  std::unique_lock lock(mutex_, std::try_to_lock);
  while (!lock) {
    stop.check();
    wait_until([&] {
      return lock.owns_lock() || lock.try_lock() || stop.token.stop_requested() ||
             std::chrono::steady_clock::now() >= stop.deadline;
    });
  }
  return lock;
}

void DeferredJoin::finish(const QueryOptions& reader) {
  const auto lock = lock_for(reader);
  if (failure_) std::rethrow_exception(failure_);
  if (finished_) return;
  if (sides_) run_slice(UINT64_MAX, reader);
  sides_.reset();  // If what follows throws, a retry must not append the rows again.
  part_.reset();
  if (const auto rows = awaited_rows_.lock()) *rows = snapshot_table(result_);
  finished_ = true;
}

std::optional<Source> DeferredJoin::first_rows(std::uint64_t left_rows,
                                               const QueryOptions& reader) {
  const auto lock = lock_for(reader);
  // Counting the left side's rows would run all columns of a join there.
  if (!sides_ || left_rows == UINT64_MAX) return std::nullopt;
  if (left_rows > left_rows_done_) {
    if (left_rows > rows_of(sides_->left, reader).extent.rows / kLeastSlices) return std::nullopt;
    run_slice(left_rows, reader);
  }
  return snapshot_table(result_);
}

void DeferredJoin::run_slice(std::uint64_t end, const QueryOptions& reader) {
  Sides sides = sides_.value();
  if (left_rows_done_ > 0 || end != UINT64_MAX) {
    const std::uint64_t first = rows_of(sides.left, reader).dropped.rows;
    const auto number = [=](std::uint64_t row) { return static_cast<std::int64_t>(first + row); };
    Binder slice(sides.left.schema, sides.left.plan.value());
    slice.add_filter(row_number() >= number(left_rows_done_));
    if (end != UINT64_MAX) slice.add_filter(row_number() < number(end));
  }
  run(std::move(sides), spec_, result_, reader);
  left_rows_done_ = end;
}

void DeferredJoin::let_go() {
  try {
    finish({});
  } catch (const Unavailable&) {
    throw;  // The removal can be repeated, and the join with it.
  } catch (const UsageError&) {
    throw;  // This is about the caller, and not about the join.
  } catch (const OverAllowance& limit) {
    // With its side gone, no higher limit could bring the join's rows back.
    throw PoolFull(fmt::format(
        "the root was not removed, since a join of it must run first; drop the join's result, or "
        "collect() it with a higher pool_bytes ({})",
        limit.what()));
  } catch (const Error&) {
    const std::scoped_lock lock(mutex_);
    if (!sides_) return;
    failure_ = std::current_exception();
    sides_.reset();
    part_.reset();
  }
}

std::optional<DeferredJoin::Part> DeferredJoin::part_with(std::vector<std::uint32_t> columns,
                                                          const QueryOptions& reader) {
  const auto lock = lock_for(reader);
  if (!sides_) return std::nullopt;
  if (part_ && std::ranges::includes(part_->columns, columns)) return part_;
  if (columns.empty()) {
    // Only the number of rows matters, and a key is read anyway.
    const auto key = std::ranges::find_if(spec_.shape.outputs, [&](JoinShape::Output output) {
      return !output.from_build && output.column == spec_.shape.probe_keys.front();
    });
    columns.push_back(
        static_cast<std::uint32_t>((key - spec_.shape.outputs.begin()) % std::ssize(spec_.schema)));
  }
  // Partial runs stop before they have cost as much together as the whole one does.
  const std::size_t keys = spec_.shape.probe_keys.size();
  if (spent_ + columns.size() + keys >= spec_.schema.size() + keys) return std::nullopt;
  spent_ += columns.size() + keys;
  part_.reset();
  const ObjectSpace rows = result_.make_temporary();
  run(*sides_, spec_of(columns), rows, reader);
  return part_ = Part{std::move(columns), snapshot_table(rows)};
}

std::shared_ptr<DeferredJoin> DeferredJoin::select(const std::vector<std::uint32_t>& columns) {
  const std::scoped_lock lock(mutex_);
  if (!sides_ || left_rows_done_ > 0) return nullptr;
  return announced(std::make_shared<DeferredJoin>(sides_->left, sides_->right, spec_of(columns),
                                                  result_.make_temporary()));
}

JoinSpec DeferredJoin::spec_of(const std::vector<std::uint32_t>& columns) const {
  JoinSpec spec{.shape = {spec_.shape.probe_keys, spec_.shape.build_keys, {}}, .kind = spec_.kind};
  for (const std::uint32_t column : columns) {
    spec.shape.outputs.push_back(spec_.shape.outputs[column]);
    spec.schema.push_back(spec_.schema[column]);
  }
  return spec;
}

void DeferredJoin::run(Sides sides, JoinSpec spec, const ObjectSpace& into,
                       const QueryOptions& reader) {
  const DefaultFloats floats;
  for (View* side : {&sides.left, &sides.right}) {
    side->options.stop = reader.stop;
    if (reader.pool_bytes != 0) side->options.pool_bytes = reader.pool_bytes;
  }
  Job left = open_side(sides.left, spec.shape, false);
  Job right = open_side(sides.right, spec.shape, true);
  allot_resources(left, sides.left.options);
  right.resources.stop = reader.stop;
  skip_ruled_out_parts(right);
  PlaceInLine place(left, sides.left.options, &right);
  if (must_spill(left, right) && place.should_wait()) place.wait();
  fill_result(left, into, spec.schema, [&](Appender& out) { run_join(left, right, spec, out); });
}

}  // namespace farheap::frame
