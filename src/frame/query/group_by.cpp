// Aggregates and group-by. Threads and servers group what they see. If the groups outgrow memory,
// their partial states are dealt out by key, and each partition is grouped again on its own.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <mutex>
#include <optional>

#include "agents/logical_types.hpp"
#include "agents/reducer.hpp"
#include "base/pause_point.hpp"
#include "frame/query/appender.hpp"
#include "frame/query/binder.hpp"
#include "frame/query/memory_line.hpp"
#include "frame/query/operators.hpp"
#include "frame/query/partitions.hpp"
#include "frame/query/ranked_aggregates.hpp"
#include "frame/query/reduction.hpp"

namespace farheap::frame {
namespace {

using agents::Columns;
using agents::Fold;
using Kind = Aggregate::Kind;

/// Only a single enormous group could still be too large by then.
constexpr unsigned kMaxLevel = 12;

/// Ends a group-by that will wait for more memory, and begin again.
struct WouldSpill {};

class Grouping {
 public:
  /// Turns the job's plan into a group-by.
  Grouping(Job& job, const std::vector<std::string>& keys,
           const std::vector<NamedAggregate>& aggregates)
      : keys_(keys.size()) {
    Binder binder(job.schema, job.plan);
    for (const std::string& key : keys) {
      const Value value = binder.bind_value(col(key));
      outputs_.push_back(value.reg);
      schema_.push_back(binder.field_of(value, key));
    }
    for (const NamedAggregate& named : aggregates) {
      schema_.push_back(add_folds(binder, named));
      kinds_.push_back(named.aggregate.kind);
    }
    check_schema(schema_);
    job.plan.outputs = outputs_;
    job.plan.reduction = agents::GroupBy{folds_};
    for (const ColumnType type : agents::state_types(job.plan)) state_schema_.push_back({"", type});
  }

  const Schema& schema() const { return schema_; }

  /// From a reducer's state to the user's columns.
  Columns finalize(Columns state) const {
    Columns result(std::move_iterator(state.begin()),
                   std::move_iterator(state.begin() + static_cast<std::ptrdiff_t>(keys_)));
    for (std::size_t next = keys_; const Kind kind : kinds_) {
      Column& value = result.emplace_back(std::move(state[next++]));
      if (kind == Kind::kMean) {
        const std::vector<std::int64_t>& counts = state[next++].ints;
        for (std::size_t row = 0; row < counts.size(); ++row) {
          value.floats[row] = counts[row] == 0 ? NAN : value.floats[row] / counts[row];
        }
      }
      agents::null_nans(value);
    }
    return result;
  }

  void run(const Job& job, unsigned level, Appender& out, const PlaceInLine& place) const {
    const Resources& resources = job.resources;
    Mutex making;
    std::optional<Partitions> partitions;
    const auto spill = [&](const Columns& state) {
      if (const std::scoped_lock lock(making); !partitions) {
        if (level == 0 && place.should_wait()) throw WouldSpill();
        pause_point("group_by.spills");
        const std::uint64_t bound =
            job.source.is_map() ? Job::kUnknownBytes
                                : job.source.extent.rows *
                                      (agents::decoded_bytes(state) / agents::row_count(state));
        partitions.emplace(job, state_schema_,
                           fan_out(resources, bound, job.source.extent.rows, state_schema_.size()));
      }
      const std::vector<const Column*> rows = agents::borrow(state);
      partitions->add_by_hash(rows, std::span(rows).first(keys_), level);
    };
    const std::size_t limit = std::max(resources.spare_thread_bytes() / 3, kMaxChunkBytes);
    Columns state = level < kMaxLevel ? reduce(job, limit, spill) : reduce(job);
    if (!partitions) return emit(std::move(state), out);
    spill(std::exchange(state, {}));

    std::vector<Job> parts = partitions->finish();
    for (Job& part : parts) part.plan.reduction = merging();
    const auto fits = [&](std::size_t i) {
      return parts[i].parts() <= 1 || parts[i].source.extent.decoded_bytes <= leaf_bytes(resources);
    };
    const auto finish = [&](std::size_t i) {
      parts[i].resources = parts[i].resources.one_thread();
      emit(reduce(parts[i]), out);
      discard(parts[i]);
      return nullptr;
    };
    for_each_partition(parts.size(), resources.threads, fits, finish, [&](std::size_t i) {
      run(parts[i], level + 1, out, place);
      discard(parts[i]);
    });
  }

 private:
  Field add_folds(Binder& binder, const NamedAggregate& named) {
    const Expr& input = named.aggregate.input;
    const Field field = binder.field_of(binder.bind_value(input));
    Field result = aggregate_field(named, field);
    const auto add = [&](Fold fold, const Expr& value) {
      folds_.push_back(fold);
      outputs_.push_back(binder.bind(value));
    };
    const Kind kind = named.aggregate.kind;
    if (kind == Kind::kMin) add(Fold::kMin, input);
    if (kind == Kind::kMax) add(Fold::kMax, input);
    if (kind == Kind::kSum)
      add(Fold::kSum, field.type == ColumnType::kBool ? input.to_int() : input);
    if (kind == Kind::kMean) add(Fold::kSum, input.to_float());
    if (kind == Kind::kMean || kind == Kind::kCount) add(Fold::kCount, input);
    return result;
  }

  /// The group-by whose input is states.
  agents::GroupBy merging() const {
    agents::GroupBy group_by{folds_};
    std::ranges::replace(group_by.folds, Fold::kCount, Fold::kSum);
    return group_by;
  }

  void emit(Columns state, Appender& out) const {
    agents::GroupEncoder encoder;
    out.add(pack_rows(finalize(std::move(state)), encoder));
  }

  std::size_t keys_;
  std::vector<Kind> kinds_;
  std::vector<agents::Register> outputs_;
  std::vector<Fold> folds_;
  Schema schema_;
  Schema state_schema_;
};

}  // namespace

Field aggregate_field(const NamedAggregate& named, const Field& input) {
  const Kind kind = named.aggregate.kind;
  const auto like_input = [&] { return Field{named.name, input.type, input.logical}; };
  if (kind == Kind::kCount || kind == Kind::kCountDistinct) return {named.name, ColumnType::kInt64};
  if (kind == Kind::kMin || kind == Kind::kMax) return like_input();
  const bool is_time = agents::unit_of(input).kind == LogicalType::Kind::kTime;
  if (kind == Kind::kQuantile) {
    const double fraction = named.aggregate.fraction;
    if (std::isnan(fraction) || fraction < 0 || fraction > 1) {
      throw InvalidArgument(
          fmt::format("a quantile lies between 0 and 1, and {} does not", fraction));
    }
    if (input.type == ColumnType::kString || input.type == ColumnType::kBool) {
      throw InvalidArgument(
          fmt::format("{:?} is a quantile of a column of type {}; it needs numbers or timestamps",
                      named.name, type_name(input)));
    }
    return is_time ? like_input() : Field{named.name, ColumnType::kFloat64};
  }
  if (input.type == ColumnType::kString || is_time) {
    throw InvalidArgument(fmt::format("{:?} adds up a column of type {}; it needs numbers",
                                      named.name, type_name(input)));
  }
  if (kind != Kind::kSum) return {named.name, ColumnType::kFloat64};
  return input.type == ColumnType::kBool ? Field{named.name, ColumnType::kInt64} : like_input();
}

Batch aggregate(const View& view, const std::vector<NamedAggregate>& aggregates) {
  if (std::ranges::any_of(aggregates, needs_every_value)) {
    return DataFrame(group_with_every_value(view, {}, aggregates)).to_batch();
  }
  std::optional<Grouping> grouping;
  Job job = view.open_unordered(
      [&](Job& rows) { grouping.emplace(rows, std::vector<std::string>(), aggregates); });
  allot_resources(job, view.options);
  Batch result(grouping.value().schema());
  result.columns = grouping.value().finalize(reduce(job));
  return result;
}

ObjectSpace group_by(const View& view, const std::vector<std::string>& keys,
                     const std::vector<NamedAggregate>& aggregates) {
  if (keys.empty()) throw InvalidArgument("group_by needs a key; with none, call aggregate");
  if (std::ranges::any_of(aggregates, needs_every_value)) {
    return group_with_every_value(view, keys, aggregates);
  }
  std::optional<Grouping> grouping;
  Job job = view.open_unordered([&](Job& rows) { grouping.emplace(rows, keys, aggregates); });
  allot_resources(job, view.options);
  for (PlaceInLine place(job, view.options);; place.wait()) {
    make_room_for_rows(job);
    try {
      return make_result(job, grouping.value().schema(),
                         [&](Appender& out) { grouping.value().run(job, 0, out, place); });
    } catch (const WouldSpill&) {  // NOLINT(bugprone-empty-catch)
    }
  }
}

}  // namespace farheap::frame
