// Each input's values are tallied by a group-by on the keys and the value. The tallies and the
// other aggregates are then all sorted by the keys, and read side by side. So the answers are
// exact, the servers reduce repeated values, and only those operators use much memory.
#include "frame/query/ranked_aggregates.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <optional>

#include "base/pause_point.hpp"
#include "frame/query/appender.hpp"
#include "frame/query/binder.hpp"
#include "frame/query/operators.hpp"

namespace farheap::frame {
namespace {

/// Gives a frame's rows when they are asked for, where a scan would push them.
class RowCursor {
 public:
  explicit RowCursor(const DataFrame& frame) : source_(snapshot_table(frame.space())) { rest(); }

  /// Moves on, and returns the row's place in `columns()`. There must be one.
  std::size_t next_row() {
    if (next_row_ > agents::row_count(columns_)) read_part(next_part_ - 1);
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
    read_part(next_part_++);
    next_row_ = 0;
    return true;
  }
  const agents::Columns& columns() const { return columns_; }
  /// Frees the rows until the next is asked for.
  void rest() { columns_ = agents::empty_columns(agents::types_of(source_.schema)); }

 private:
  void read_part(std::uint64_t part) {
    agents::clear_rows(columns_);
    source_.read(std::array{part}, [&](std::string_view /*key*/, std::string_view group) {
      agents::RowGroup(group).append_to(columns_);
    });
  }

  Source source_;
  agents::Columns columns_;
  std::uint64_t next_part_ = 0;
  std::size_t next_row_ = 0;
};

/// Reads all the quantiles of one input from sorted tallies, whose last columns are a value and its
/// count.
class QuantileReader {
 public:
  /// `counts` is the folded column that has each group's number of values.
  QuantileReader(const DataFrame& tallies, std::size_t counts)
      : tallies_(tallies), counts_(counts) {}

  void add_quantile(double fraction, std::size_t result_column) {
    result_columns_.emplace(fraction, result_column);
  }
  void read(const agents::Columns& folded, agents::Columns& result) {
    for (const std::int64_t values : folded[counts_].ints) {
      passed_ = 0;
      below_ = -1;
      for (const auto& [fraction, column] : result_columns_)
        add_next(fraction, values, result[column]);
      if (values != 0) value_at(values - 1);
    }
    tallies_.rest();
  }

 private:
  // A group's fractions come in rising order.
  void add_next(double fraction, std::int64_t values, Column& out) {
    if (values == 0) return out.push_null();
    const double rank = fraction * static_cast<double>(values - 1);
    if (const auto below = std::min(static_cast<std::int64_t>(rank), values - 1); below != below_) {
      below_ = below;
      low_ = value_at(below);
      high_ = value_at(std::min(below + 1, values - 1));
    }
    const long double share = rank - static_cast<double>(below_);
    const long double between =
        share == 0 || low_ == high_ ? low_ : low_ * (1 - share) + high_ * share;
    out.type != ColumnType::kFloat64 ? out.push_int(std::llround(std::clamp(between, low_, high_)))
                                     : out.push_float(static_cast<double>(between));
  }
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
  std::size_t counts_;
  std::multimap<double, std::size_t> result_columns_;
  std::int64_t passed_ = 0;
  std::size_t row_ = 0;
  /// The last rank that was asked for, its value, and the next.
  std::int64_t below_ = -1;
  long double low_ = 0;
  long double high_ = 0;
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
    for (std::size_t i = 0; i < aggregates.size(); ++i)
      prepare(aggregates[i].aggregate, inputs[i], keys.size() + i);
  }

  ObjectSpace run() {
    if (folds_.empty()) folds_.push_back({"rows", count_rows()});
    RowCursor groups(by_keys(rows_, folds_));
    constexpr std::size_t kCellsAtOnce = std::size_t{1} << 17;
    const std::size_t step = kCellsAtOnce / schema_.size();
    return make_result(unwrap(rows_).start(), schema_, [&](Appender& out) {
      while (groups.next_group()) {
        const std::size_t rows = agents::row_count(groups.columns());
        for (std::size_t row = 0; row < rows; row += step)
          out.add(finish(groups.columns(), row, std::min(row + step, rows)));
      }
    });
  }

 private:
  // Makes the job give each key and each distinct input once. Returns the aggregates' columns.
  std::vector<std::string> select_inputs(Job& job, const std::vector<std::string>& keys,
                                         const std::vector<NamedAggregate>& aggregates) {
    Binder binder(job.schema, job.plan);
    Schema selected;
    std::vector<agents::Register> outputs;
    const auto select = [&](const Expr& value) {
      const Value bound = binder.bind_value(value);
      Field field = binder.field_of(bound);
      field.name = fmt::format("{} {}", bound.reg, type_name(field));
      if (std::ranges::count(selected, field) == 0) {
        outputs.push_back(bound.reg);
        selected.push_back(field);
      }
      return field;
    };
    for (const std::string& key : keys) {
      const Field field = select(col(key));
      const auto place = std::ranges::find(keys_, field.name);
      folded_columns_[schema_.size()] = static_cast<std::size_t>(place - keys_.begin());
      schema_.push_back({key, field.type, field.logical});
      if (place == keys_.end()) keys_.push_back(field.name);
    }
    std::vector<std::string> inputs;
    for (const NamedAggregate& named : aggregates) {
      const Expr& input = named.aggregate.input;
      const Field field = binder.field_of(binder.bind_value(input));
      const Field& result = schema_.emplace_back(aggregate_field(named, field));
      const bool is_of_counts =
          field.logical != LogicalType{} && result.type == ColumnType::kFloat64;
      inputs.push_back(select(is_of_counts ? input.to_float() : input).name);
    }
    check_schema(schema_);
    job.plan.outputs = std::move(outputs);
    job.schema = std::move(selected);
    return inputs;
  }

  void prepare(const Aggregate& aggregate, const std::string& input, std::size_t result_column) {
    std::vector<std::string> tally_keys = keys_;
    tally_keys.emplace_back("value");
    const FrameView values = rows_.with_column("value", col(input));
    if (aggregate.kind == Aggregate::Kind::kCountDistinct) {
      distinct_counts_.try_emplace(result_column, by_keys(values.group_by(tally_keys, {}),
                                                          {{"count", col("value").count()}}));
    } else if (aggregate.kind == Aggregate::Kind::kQuantile) {
      if (!quantiles_.contains(input)) {
        const DataFrame tallies = values.filter(!col("value").is_null())
                                      .group_by(tally_keys, {{"count", count_rows()}})
                                      .sort({tally_keys.begin(), tally_keys.end()});
        quantiles_.try_emplace(input, tallies, add_fold(col(input).count()));
      }
      quantiles_.at(input).add_quantile(aggregate.fraction, result_column);
    } else {
      folded_columns_[result_column] = add_fold({aggregate.kind, col(input)});
    }
  }
  // Returns its place among the folded columns.
  std::size_t add_fold(const Aggregate& fold) {
    folds_.push_back({fmt::format("fold {}", folds_.size()), fold});
    return keys_.size() + folds_.size() - 1;
  }

  DataFrame by_keys(const FrameView& rows, const std::vector<NamedAggregate>& folds) const {
    if (!keys_.empty()) return rows.group_by(keys_, folds).sort({keys_.begin(), keys_.end()});
    DataFrame one_row(unwrap(rows).snapshot().space.make_temporary());
    one_row.append(rows.aggregate(folds));
    return one_row;
  }

  agents::Columns finish(const agents::Columns& groups, std::size_t begin, std::size_t end) {
    agents::Columns folded;
    for (const Column& column : groups)
      agents::append_range(folded.emplace_back(Column{.type = column.type}), column, begin, end);
    agents::Columns result = agents::empty_columns(agents::types_of(schema_));
    for (const auto& [column, source] : folded_columns_) result[column] = folded[source];
    for (auto& [input, reader] : quantiles_) reader.read(folded, result);
    for (auto& [column, counts] : distinct_counts_) {
      while (result[column].size() < end - begin) {
        const std::size_t row = counts.next_row();
        result[column].push_int(counts.columns().back().ints[row]);
      }
      counts.rest();
    }
    pause_point("ranked.made_rows");
    return result;
  }

  QueryOptions options_;
  Schema schema_;
  /// Its columns are named by their registers and types, so that no name of the program's can
  /// clash.
  FrameView rows_;
  std::vector<std::string> keys_;
  std::vector<NamedAggregate> folds_;
  /// These two are by the result's columns.
  std::map<std::size_t, std::size_t> folded_columns_;
  std::map<std::size_t, RowCursor> distinct_counts_;
  std::map<std::string, QuantileReader> quantiles_;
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
