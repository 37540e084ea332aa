// Each input's values are tallied by a group-by on the keys and the value. The tallies and the
// other aggregates are then all sorted by the keys, and read side by side. So the answers are
// exact, the servers reduce repeated values, and only those operators use much memory.
#include "containers/frame/ranked_aggregates.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <optional>

#include "containers/frame/appender.hpp"
#include "containers/frame/binder.hpp"
#include "containers/frame/operators.hpp"

namespace farheap::frame {
namespace {

/// Gives a frame's rows when they are asked for, where a scan would push them.
class RowCursor {
 public:
  explicit RowCursor(const DataFrame& frame)
      : source_(snapshot_table(frame.space())),
        columns_(agents::empty_columns(agents::types_of(source_.schema))) {}

  /// Moves on, and returns the row's place in `columns()`. There must be one.
  std::size_t next_row() {
    if (next_row_ == agents::row_count(columns_) && !next_group()) throw_missing_object();
    return next_row_++;
  }
  bool next_group() {
    constexpr std::uint64_t kGroupsAhead = 4;
    if (next_part_ == source_.parts()) return false;
    if (next_part_ + kGroupsAhead < source_.extent.objects &&
        source_.row_bytes() < kMaxChunkBytes) {
      const std::string key = source_.extent.key(next_part_ + kGroupsAhead);
      source_.space.prefetch(std::array{std::string_view(key)}, Access::kOnce);
    }
    agents::clear_rows(columns_);
    source_.read(std::array{next_part_++}, [&](std::string_view /*key*/, std::string_view group) {
      agents::RowGroup(group).append_to(columns_);
    });
    next_row_ = 0;
    return true;
  }
  const agents::Columns& columns() const { return columns_; }

 private:
  Source source_;
  agents::Columns columns_;
  std::uint64_t next_part_ = 0;
  std::size_t next_row_ = 0;
};

/// Reads one quantile of each group from sorted tallies, whose last columns are a value and its
/// count.
class QuantileReader {
 public:
  QuantileReader(const DataFrame& tallies, double fraction)
      : tallies_(tallies), fraction_(fraction) {}

  void add_next(std::int64_t values, Column& out) {
    if (values == 0) return out.push_null();
    const double rank = fraction_ * static_cast<double>(values - 1);
    const auto below = std::min(static_cast<std::int64_t>(rank), values - 1);
    const long double share = rank - static_cast<double>(below);
    passed_ = 0;
    const long double low = value_at(below);
    const long double high = value_at(std::min(below + 1, values - 1));
    value_at(values - 1);
    const long double between = share == 0 || low == high ? low : low * (1 - share) + high * share;
    out.type == ColumnType::kTimestamp ? out.push_int(std::llround(std::clamp(between, low, high)))
                                       : out.push_float(static_cast<double>(between));
  }

 private:
  long double value_at(std::int64_t rank) {
    while (passed_ <= rank) {
      row_ = tallies_.next_row();
      passed_ += tallies_.columns().back().ints[row_];
    }
    const Column& value = tallies_.columns().end()[-2];
    if (value.type == ColumnType::kFloat64) return value.floats[row_];
    return static_cast<long double>(value.ints[row_]);
  }

  RowCursor tallies_;
  double fraction_;
  std::int64_t passed_ = 0;
  std::size_t row_ = 0;
};

class RankedGrouping {
 public:
  RankedGrouping(const View& view, const std::vector<std::string>& keys,
                 const std::vector<NamedAggregate>& aggregates)
      : options_(view.options) {
    Job job = view.start();
    const std::vector<std::string> inputs = select_inputs(job, keys, aggregates);
    // Every pass must see the same rows, and only a frame's stay as they are.
    if (job.source.layout.shape != agents::Shape::kRowGroups) {
      job = plain_job(snapshot_table(collect(job)), {});
    }
    job.resources = {};
    rows_ = FrameView(std::make_shared<View>(
        View{[source = job.source] { return source; }, options_, job.plan, job.schema}));
    for (std::size_t i = 0; i < aggregates.size(); ++i) prepare(aggregates[i].aggregate, inputs[i]);
  }

  ObjectSpace run() {
    if (folds_.empty()) folds_.push_back({"rows", count_rows()});
    RowCursor groups(by_keys(rows_, folds_));
    return make_result(unwrap(rows_).start(), schema_, [&](Appender& out) {
      while (groups.next_group()) out.add(finish(groups.columns()));
    });
  }

 private:
  /// Where an aggregate comes from.
  struct Output {
    /// Among the folded columns: itself, or a quantile's number of values.
    std::size_t column = 0;
    std::optional<QuantileReader> quantile;
    std::optional<RowCursor> distinct;
  };

  // Makes the job give each key and each distinct input once. Returns the aggregates' columns.
  std::vector<std::string> select_inputs(Job& job, const std::vector<std::string>& keys,
                                         const std::vector<NamedAggregate>& aggregates) {
    Binder binder(job.schema, job.plan);
    Schema selected;
    std::vector<agents::Register> outputs;
    const auto select = [&](const Expr& value) {
      const agents::Register reg = binder.bind(value);
      Field field{std::to_string(reg), binder.type_of(reg)};
      if (std::ranges::count(outputs, reg) == 0) {
        outputs.push_back(reg);
        selected.push_back(field);
      }
      return field;
    };
    for (const std::string& key : keys) {
      const Field field = select(col(key));
      schema_.push_back({key, field.type});
      const auto place = std::ranges::find(keys_, field.name);
      key_columns_.push_back(static_cast<std::size_t>(place - keys_.begin()));
      if (place == keys_.end()) keys_.push_back(field.name);
    }
    std::vector<std::string> inputs;
    for (const NamedAggregate& named : aggregates) {
      const Field field = select(named.aggregate.input);
      schema_.push_back({named.name, aggregate_type(named, field.type)});
      inputs.push_back(field.name);
    }
    check_schema(schema_);
    job.plan.outputs = std::move(outputs);
    job.schema = std::move(selected);
    return inputs;
  }

  void prepare(const Aggregate& aggregate, const std::string& input) {
    Output& output = outputs_.emplace_back(Output{.column = keys_.size() + folds_.size()});
    const std::string fold_name = fmt::format("fold {}", folds_.size());
    std::vector<std::string> tally_keys = keys_;
    tally_keys.emplace_back("value");
    const FrameView values = rows_.with_column("value", col(input));
    if (aggregate.kind == Aggregate::Kind::kCountDistinct) {
      output.distinct.emplace(
          by_keys(values.group_by(tally_keys, {}), {{"count", col("value").count()}}));
    } else if (aggregate.kind == Aggregate::Kind::kQuantile) {
      const auto [tallies, is_new] = tallies_.try_emplace(input);
      if (is_new) {
        tallies->second = values.filter(!col("value").is_null())
                              .group_by(tally_keys, {{"count", count_rows()}})
                              .sort({tally_keys.begin(), tally_keys.end()});
      }
      output.quantile.emplace(tallies->second, aggregate.fraction);
      folds_.push_back({fold_name, col(input).count()});
    } else {
      folds_.push_back({fold_name, {aggregate.kind, col(input)}});
    }
  }

  DataFrame by_keys(const FrameView& rows, const std::vector<NamedAggregate>& folds) const {
    if (!keys_.empty()) return rows.group_by(keys_, folds).sort({keys_.begin(), keys_.end()});
    DataFrame one_row(unwrap(rows).snapshot().space.make_temporary());
    one_row.append(rows.aggregate(folds));
    return one_row;
  }

  agents::Columns finish(const agents::Columns& folded) {
    agents::Columns result;
    for (const std::size_t column : key_columns_) result.push_back(folded[column]);
    for (Output& output : outputs_) {
      Column& out = result.emplace_back(Column{.type = schema_[result.size()].type});
      if (output.quantile) {
        for (const std::int64_t values : folded[output.column].ints)
          output.quantile->add_next(values, out);
      } else if (output.distinct) {
        while (out.size() < agents::row_count(folded)) {
          const std::size_t row = output.distinct->next_row();
          out.push_int(output.distinct->columns().back().ints[row]);
        }
      } else {
        out = folded[output.column];
      }
    }
    return result;
  }

  QueryOptions options_;
  Schema schema_;
  /// Its columns are named by their registers, so that no name of the program's can clash.
  FrameView rows_;
  std::vector<std::string> keys_;
  std::vector<std::size_t> key_columns_;
  std::vector<NamedAggregate> folds_;
  std::map<std::string, DataFrame> tallies_;
  std::vector<Output> outputs_;
};

}  // namespace

bool needs_every_value(const NamedAggregate& named) {
  return named.aggregate.kind == Aggregate::Kind::kQuantile ||
         named.aggregate.kind == Aggregate::Kind::kCountDistinct;
}

ObjectSpace group_with_every_value(const View& view, const std::vector<std::string>& keys,
                                   const std::vector<NamedAggregate>& aggregates) {
  return RankedGrouping(view, keys, aggregates).run();
}

}  // namespace farheap::frame
