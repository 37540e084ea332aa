// Top-k. For a small k, each thread and server keeps its best rows so far. That would pass a large
// k through many times, so a sample then picks a bound on the first key, and only the rows within
// it are sorted.
#include <algorithm>
#include <cmath>
#include <optional>

#include "agents/evaluator.hpp"
#include "agents/logical_types.hpp"
#include "agents/row_order.hpp"
#include "frame/query/appender.hpp"
#include "frame/query/binder.hpp"
#include "frame/query/operators.hpp"
#include "frame/query/reduction.hpp"
#include "frame/query/row_scan.hpp"
#include "frame/query/skipping.hpp"

namespace farheap::frame {
namespace {

using agents::Columns;

constexpr std::uint64_t kMostRankedRows = 2000;
constexpr std::uint64_t kPartsASampledOne = 32;
constexpr std::uint64_t kLeastSampledParts = 32;
constexpr std::uint64_t kMostSampledParts = 1024;
constexpr std::size_t kMostSampledRows = 1 << 16;
/// How much wider each bound is than the last, if that let too few rows through.
constexpr double kWidening = 4;

/// The first k rows, with their numbers. Throws `StopScan` if they do not fit in memory.
Columns rank(Job job, std::uint64_t k, const std::vector<SortKey>& keys) {
  job.plan.reduction = agents::TopK{k, number_rows(job, keys)};
  if (k == 0) return agents::empty_columns(job.plan.output_types());
  const auto give_up = [](const Columns& /*state*/) { throw StopScan(); };
  return reduce(job, job.resources.spare_thread_bytes() / 3, give_up);
}

/// Many more than k rows are among the best so far at some time, and reading their other columns is
/// wasted. But only a frame's rows are sure to be the same when they are read again.
bool should_rank_keys_alone(const Job& job, std::uint64_t k, const std::vector<SortKey>& keys) {
  return job.source.layout.shape == agents::Shape::kRowGroups && job.schema.size() > keys.size() &&
         k < job.parts();
}

Job keys_alone(Job job, std::span<const SortKey> keys) {
  std::vector<std::size_t> columns;
  for (const SortKey& key : keys) {
    const std::size_t column = agents::find_field(job.schema, key.column);
    if (std::ranges::count(columns, column) == 0) columns.push_back(column);
  }
  job.keep_outputs(columns);
  return job;
}

Columns best_rows(Job job, std::uint64_t k, const std::vector<SortKey>& keys) {
  if (!should_rank_keys_alone(job, k, keys)) {
    Columns rows = rank(job, k, keys);
    rows.pop_back();
    return rows;
  }
  const Column numbers = rank(keys_alone(job, keys), k, keys).back();
  job.plan.filters.clear();
  const std::vector<std::uint64_t> rows(numbers.ints.begin(), numbers.ints.end());
  return gather(job, rows, job.resources.spare_thread_bytes() * job.resources.threads / 4).columns;
}

/// Values of the first key, from parts spread through the source.
class KeySample {
 public:
  KeySample(const Job& job, const SortKey& key) : key_(key) {
    const Job narrow = keys_alone(job, {&key, 1});
    const std::uint64_t count = std::min(
        job.parts(),
        std::clamp(job.parts() / kPartsASampledOne, kLeastSampledParts, kMostSampledParts));
    std::vector<std::uint64_t> parts(count);
    for (std::uint64_t i = 0; i < count; ++i) parts[i] = job.part(i * job.parts() / count);
    const std::uint64_t part_rows = job.source.extent.rows / (job.source.parts() + 1) + 1;
    const auto step = static_cast<std::uint32_t>(count * part_rows / kMostSampledRows + 1);
    rows_a_value_ = step * static_cast<double>(job.parts()) /
                    static_cast<double>(std::max<std::uint64_t>(count, 1));

    logical_ = narrow.schema[0].logical;
    Column values{.type = narrow.schema[0].type};
    agents::Evaluator evaluator(narrow.plan);
    std::uint32_t row = 0;  // The next to take, from the start of the slice.
    const auto add_slice = [&] {
      const Column& all = evaluator.output(0);
      std::vector<std::uint32_t> picked;
      for (; row < all.size(); row += step) picked.push_back(row);
      row -= static_cast<std::uint32_t>(all.size());
      if (values.chars.size() < job.resources.memory_bytes / 8)
        agents::append_picked(values, all, picked);
    };
    job.source.read(parts, [&](std::string_view part, std::string_view value) {
      row = 0;
      if (evaluator.reader().feed(part, value)) evaluator.for_each_slice(add_slice);
    });
    const std::array rows = {&std::as_const(values)};
    sorted_ = std::move(agents::RowOrder({{0, key.descending}}).sorted(rows)[0]);
  }

  /// A condition that probably keeps the first `rows` rows in order, and few others. Any row that
  /// it keeps comes before any that it drops. Empty if it would keep most of them.
  std::optional<Expr> bound_for(double rows) const {
    const double likely = rows / rows_a_value_;
    const double place = likely + 4 * std::sqrt(likely) + 4;
    if (place * 2 >= static_cast<double>(sorted_.size())) return std::nullopt;
    const auto to_condition = [&]<class T>(const T& value) -> std::optional<Expr> {
      if constexpr (std::is_same_v<T, std::monostate>) {
        return std::nullopt;
      } else {
        if constexpr (std::is_same_v<T, std::string>) {
          if (value.size() > agents::kMaxConstantBytes) return std::nullopt;
        }
        return key_.descending ? col(key_.column) >= value : col(key_.column) <= value;
      }
    };
    return std::visit(to_condition,
                      agents::as_logical(sorted_.at(static_cast<std::size_t>(place)), logical_));
  }

 private:
  const SortKey& key_;
  LogicalType logical_;
  Column sorted_;
  double rows_a_value_ = 1;
};

ObjectSpace sort_within_bound(const Job& job, std::uint64_t k, const std::vector<SortKey>& keys) {
  if (job.source.is_map()) return sort(job, keys, k);
  const KeySample sample(job, keys.front());
  for (auto rows = static_cast<double>(k);; rows *= kWidening) {
    const std::optional<Expr> bound = sample.bound_for(rows);
    if (!bound) return sort(job, keys, k);
    Job within = job;
    Binder(within.schema, within.plan).add_filter(*bound);
    skip_ruled_out_parts(within);
    Source kept = snapshot_table(collect(within));
    if (kept.extent.rows >= k) return sort(plain_job(std::move(kept), job.resources), keys, k);
  }
}

}  // namespace

ObjectSpace top_k(Job job, std::uint64_t k, const std::vector<SortKey>& keys) {
  if (keys.empty()) throw InvalidArgument("sorting needs at least one key");
  for (const SortKey& key : keys) agents::find_field(job.schema, key.column);
  make_room_for_rows(job);
  if (k <= kMostRankedRows || job.source.is_map()) {
    try {
      const Columns rows = best_rows(job, k, keys);
      return make_result(job, job.schema, [&](Appender& out) { out.add(rows); });
    } catch (const StopScan&) {  // NOLINT(bugprone-empty-catch): k rows do not fit in memory.
    }
  }
  return sort_within_bound(job, k, keys);
}

}  // namespace farheap::frame
