// Sort. A sample picks splitters, rows are dealt into ranges, and each range is sorted on
// one thread or split again. A row's number is its last key. That makes the sort stable, and means
// that a range can always be split, however many rows have the same value.
#include <algorithm>
#include <bit>
#include <numeric>
#include <optional>

#include "agents/evaluator.hpp"
#include "agents/row_group.hpp"
#include "agents/row_order.hpp"
#include "frame/query/appender.hpp"
#include "frame/query/binder.hpp"
#include "frame/query/bulk_rows.hpp"
#include "frame/query/memory_line.hpp"
#include "frame/query/operators.hpp"
#include "frame/query/partitions.hpp"
#include "frame/query/row_scan.hpp"
#include "frame/query/splitters.hpp"

namespace farheap::frame {
namespace {

using agents::borrow;
using agents::Columns;
using agents::row_count;
using agents::RowOrder;

constexpr std::size_t kSamplePartsARange = 2;
constexpr std::size_t kSampleRowsAPart = 32;
constexpr std::size_t kMostNarrowColumns = 48;
/// A part of long rows has only one or two, so it takes more parts to make a fair sample.
constexpr std::size_t kSampleLongPartsARange = 4;
constexpr std::size_t kLeastSampledTextBytes = 64;

/// Dealing wide rows among many ranges would give each only a few cells of a column at a time. So
/// their ranges are few and large, and all the threads share one, a column each.
bool is_wide(const Job& range) { return range.schema.size() > kMostNarrowColumns; }
std::size_t shared_leaf_bytes(const Resources& resources) {
  return resources.spare_thread_bytes() * resources.threads / 3;
}
bool has_long_rows(const Job& range) { return range.resources.long_row_bytes > 0; }

PackedRows pack_without_numbers(Columns rows) {
  rows.pop_back();
  agents::GroupEncoder encoder;
  return pack_rows(rows, encoder);
}

void append_cut(Column& to, const Column& from, std::size_t most_text_bytes) {
  if (to.type != ColumnType::kString) return agents::append_range(to, from, 0, from.size());
  for (std::size_t row = 0; row < from.size(); ++row) {
    from.is_null(row) ? to.push_null() : to.push_text(from.text(row).substr(0, most_text_bytes));
  }
}

class Sorter {
 public:
  Sorter(std::vector<agents::OrderKey> order, Appender& out)
      : order_(std::move(order)), out_(out) {}

  /// At level 0 the one range is the caller's frame, and at the others the ranges are partitions.
  /// `parent_rows` is how many they have together, and only the first `limit` are wanted.
  void run(std::vector<Job> ranges, unsigned level, std::uint64_t parent_rows,
           std::uint64_t limit) const {
    std::vector<std::uint64_t> limits;
    for (std::size_t i = 0; i < ranges.size() && limit > 0; ++i) {
      limits.push_back(limit);
      limit -= std::min(limit, ranges[i].source.extent.rows);
    }
    const Resources resources = ranges.front().resources;
    const auto fits = [&](std::size_t i) {
      return ranges[i].parts() <= 1 || ranges[i].most_bytes() <= leaf_bytes(resources);
    };
    const auto finish_range = [&](std::size_t i) {
      Delivery delivery = finish(ranges[i], limits[i]);
      if (level > 0) discard(ranges[i]);
      return delivery;
    };
    const auto split_range = [&](std::size_t i) {
      std::vector<Job> smaller;
      const std::uint64_t rows = ranges[i].source.extent.rows;
      const bool fits_whole = ranges[i].most_bytes() <= shared_leaf_bytes(resources);
      if (fits_whole && is_wide(ranges[i])) {
        finish_together(ranges[i], limits[i]);
      } else if (fits_whole && has_long_rows(ranges[i]) && level > 0) {
        finish(ranges[i], limits[i])();
      } else {
        // The starts of long keys nearly always tell them apart. Whole keys are sure to.
        const bool starts_failed = level > 0 && rows * 2 > parent_rows;
        smaller = split(ranges[i], has_long_rows(ranges[i]) && !starts_failed);
      }
      if (level > 0) discard(ranges[i]);
      if (!smaller.empty()) run(std::move(smaller), level + 1, rows, limits[i]);
    };
    for_each_partition(limits.size(), resources.threads, fits, finish_range, split_range);
  }

 private:
  Delivery finish(Job& range, std::uint64_t limit) const {
    range.resources = range.resources.one_thread();
    Columns rows = agents::empty_columns(range.plan.output_types());
    if (range.is_plain()) {
      range.source.read(
          range.list_parts(0, range.parts()),
          [&](auto /*key*/, std::string_view value) { agents::RowGroup(value).append_to(rows); });
    } else {
      visit_rows(range, [&](const Columns& batch) { agents::append_all(rows, borrow(batch)); });
    }
    rows = order_.sorted(borrow(rows), limit);
    return [this, packed = pack_without_numbers(std::move(rows))]() mutable {
      out_.add(std::move(packed));
    };
  }

  void finish_together(const Job& range, std::uint64_t limit) const {
    std::vector<Columns> runs;
    Columns keys = agents::empty_columns(range.plan.output_types());
    visit_rows(range, [&](Columns& run) {
      for (const agents::OrderKey& key : order_.keys()) {
        agents::append_range(keys[key.column], run[key.column], 0, row_count(run));
      }
      run.pop_back();
      runs.push_back(std::move(run));
    });
    const unsigned threads = range.resources.threads;
    pack_slices(pick_from_runs(std::move(runs), order_.positions(borrow(keys), limit), threads),
                threads, [&](PackedRows slice) { out_.add(std::move(slice)); });
  }

  /// The keys of rows spread through the range. There are at least two.
  Columns sample(const Job& range, std::size_t ranges, bool cuts_keys) const {
    const std::uint64_t count =
        std::min(range.parts(),
                 ranges * (has_long_rows(range) ? kSampleLongPartsARange : kSamplePartsARange));
    const std::size_t limit_bytes = shared_leaf_bytes(range.resources) / 2;
    const std::size_t rows_a_part =
        std::min(kSampleRowsAPart, range.source.extent.rows / range.parts() + 1);
    const std::size_t text_bytes =
        cuts_keys ? std::max(limit_bytes / (count * rows_a_part), kLeastSampledTextBytes)
                  : SIZE_MAX;
    // Every other column becomes the row number, which costs nothing to read.
    agents::Plan plan = range.plan;
    plan.outputs.assign(plan.outputs.size(), plan.outputs.back());
    for (const agents::OrderKey& key : order_.keys()) {
      plan.outputs[key.column] = range.plan.outputs[key.column];
    }
    std::vector<std::uint64_t> parts(count);
    // In this order, a sample that ends early is still spread out.
    std::vector<std::uint64_t> steps(count);
    std::iota(steps.begin(), steps.end(), 0);
    std::ranges::stable_sort(steps, std::greater(), std::countr_zero<std::uint64_t>);
    for (std::uint64_t i = 0; i < count; ++i) parts[i] = steps[i] * range.parts() / count;
    agents::Evaluator evaluator(plan);
    Columns rows = agents::empty_columns(plan.output_types());
    const auto add_part = [&](std::string_view key, std::string_view value) {
      if (row_count(rows) >= 2 && agents::decoded_bytes(rows) > limit_bytes) throw StopScan();
      evaluator.reader().feed(key, value);
      const std::size_t step = evaluator.reader().rows() / kSampleRowsAPart + 1;
      evaluator.for_each_slice([&] {
        const agents::Selection slice = evaluator.selection();
        std::vector<std::uint32_t> picked;
        for (std::uint32_t row = 0; row < slice.count; ++row) {
          if (slice[row] % step == 0) picked.push_back(row);
        }
        if (!evaluator.narrow(picked)) return;
        for (std::size_t i = 0; const Column* column : evaluator.outputs()) {
          append_cut(rows[i++], *column, text_bytes);
        }
      });
    };
    try {
      range.source.read(parts, add_part);
    } catch (const StopScan&) {  // NOLINT(bugprone-empty-catch): a smaller sample will do.
    }
    return rows;
  }

  std::vector<Job> split(const Job& range, bool cuts_keys) const {
    std::size_t wanted =
        fan_out(range.resources, range.most_bytes(), range.source.extent.rows, range.schema.size());
    if (is_wide(range)) {
      // The sample is small, so ranges aim at two thirds of what fits.
      wanted =
          std::min(wanted, range.most_bytes() * 3 / 2 / shared_leaf_bytes(range.resources) + 1);
    }
    const Splitters splitters(order_, sample(range, wanted, cuts_keys), wanted);
    Partitions partitions(range, range.schema, splitters.ranges());
    scan_unordered(range, [&](unsigned /*thread*/, const Columns& batch) {
      const std::vector<const Column*> rows = borrow(batch);
      partitions.add(rows, splitters.range_of_each(rows));
    });
    return partitions.finish();
  }

  RowOrder order_;
  Appender& out_;
};

}  // namespace

std::vector<agents::OrderKey> number_rows(Job& job, const std::vector<SortKey>& keys) {
  if (keys.empty()) throw InvalidArgument("sorting needs at least one key");
  std::vector<agents::OrderKey> order;
  for (const SortKey& key : keys) {
    const auto column = static_cast<std::uint32_t>(agents::find_field(job.schema, key.column));
    if (std::ranges::count(order, column, &agents::OrderKey::column) > 0) continue;
    order.push_back({column, key.descending});
  }
  order.push_back({static_cast<std::uint32_t>(job.schema.size())});
  const Expr number = job.source.is_map() ? Expr(0) : row_number();
  job.plan.outputs.push_back(Binder(job.schema, job.plan).bind(number));
  job.schema.push_back({"", ColumnType::kInt64});
  return order;
}

ObjectSpace sort(Job job, const std::vector<SortKey>& keys, std::uint64_t limit,
                 const QueryOptions* options) {
  constexpr std::uint64_t kCopiesOfRows = 3;
  for (const SortKey& key : keys) agents::find_field(job.schema, key.column);
  // Stored rows have a known size, and can be sampled.
  const Schema schema = job.schema;
  if (!job.plan.filters.empty() || job.most_bytes() == Job::kUnknownBytes ||
      job.source.layout.shape != agents::Shape::kRowGroups) {
    job = plain_job(snapshot_table(collect(job)), job.resources);
  }
  std::optional<PlaceInLine> place;
  if (options != nullptr) place.emplace(job, *options);
  if (place && job.most_bytes() * kCopiesOfRows > job.resources.memory_bytes &&
      place->should_wait()) {
    place->wait();
  }
  make_room_for_rows(job);
  job.resources.memory->expect(job.most_bytes() * kCopiesOfRows);
  const std::vector<agents::OrderKey> order = number_rows(job, keys);
  return make_result(job, schema,
                     [&](Appender& out) { Sorter(order, out).run({job}, 0, 0, limit); });
}

}  // namespace farheap::frame
