// Hash join. A right side that fits in memory is probed by all threads as the left streams past.
// Otherwise both sides are dealt out by key, and each pair of partitions is joined on its own. If
// one key has too many rows for that to help, the right side is taken a block at a time.
#include <fmt/format.h>

#include <algorithm>

#include "containers/frame/appender.hpp"
#include "containers/frame/binder.hpp"
#include "containers/frame/join_table.hpp"
#include "containers/frame/operators.hpp"
#include "containers/frame/partitions.hpp"
#include "containers/frame/row_scan.hpp"

namespace farheap::frame {
namespace {

using agents::borrow;
using agents::Columns;

/// The index over a right side can take twice as much again as its rows.
constexpr std::size_t kMemoryShare = 6;

class Joiner {
 public:
  Joiner(const JoinShape& shape, JoinKind kind, Appender& out)
      : shape_(shape), keep_unmatched_(kind == JoinKind::kLeft), out_(out) {}

  void run(const Job& left, const Job& right, unsigned level) const {
    const Resources& resources = left.resources;
    if (try_in_memory(left, right, resources.memory_bytes / kMemoryShare)) return;

    const std::size_t count = fan_out(
        resources, right.source.is_map() ? UINT64_MAX : right.source.extent.decoded_bytes * 2);
    std::vector<Job> rights = deal(right, shape_.right_keys, count, level);
    std::vector<Job> lefts = deal(left, shape_.left_keys, count, level);
    const auto bytes = [](const Job& job) { return job.source.extent.decoded_bytes; };
    const auto fits = [&](std::size_t i) {
      return std::max(bytes(rights[i]) * 2, bytes(lefts[i]) / 64) <= leaf_bytes(resources);
    };
    const auto finish = [&](std::size_t i) {
      lefts[i].resources = rights[i].resources = lefts[i].resources.one_thread();
      try_in_memory(lefts[i], rights[i], SIZE_MAX);
      discard(lefts[i]);
      discard(rights[i]);
      return nullptr;
    };
    const auto split = [&](std::size_t i) {
      if (level == 0 || bytes(rights[i]) < bytes(right) / 8 * 7) {
        return run(lefts[i], rights[i], level + 1);
      }
      run_in_blocks(lefts[i], rights[i]);
    };
    for_each_partition(count, resources.threads, fits, finish, split);
  }

 private:
  /// Returns false, having joined nothing, if the right side has more than `limit_bytes`.
  bool try_in_memory(const Job& left, const Job& right, std::size_t limit_bytes) const {
    Columns rows = agents::empty_columns(right.plan.output_types());
    const bool complete = visit_rows(right, [&](const Columns& batch) {
      agents::append_all(rows, borrow(batch));
      left.resources.memory->expect(agents::decoded_bytes(rows) * kMemoryShare);
      if (agents::decoded_bytes(rows) > limit_bytes) throw StopScan();
    });
    if (!complete) return false;
    if (agents::row_count(rows) == 0 && !keep_unmatched_) return true;
    const JoinTable table(shape_, std::move(rows));
    std::vector<agents::GroupEncoder> encoders(left.resources.threads);
    scan_rows(left, [&](unsigned thread, const Columns& batch) {
      probe(table, batch, left.resources, encoders[thread],
            [&](std::size_t /*row*/, bool /*matched*/) { return keep_unmatched_; });
      return nullptr;
    });
    return true;
  }

  void run_in_blocks(const Job& left, const Job& right) const {
    std::vector<bool> ever_matched(keep_unmatched_ ? left.source.extent.rows : 0);
    Columns block = agents::empty_columns(right.plan.output_types());
    agents::GroupEncoder encoder;
    const auto join_block = [&](bool is_last) {
      const JoinTable table(shape_,
                            std::exchange(block, agents::empty_columns(right.plan.output_types())));
      std::size_t first_row = 0;
      visit_rows(left, [&](const Columns& batch) {
        probe(table, batch, left.resources, encoder, [&](std::size_t row, bool matched) {
          if (!keep_unmatched_) return false;
          if (matched) ever_matched[first_row + row] = true;
          return is_last && !ever_matched[first_row + row];
        });
        first_row += agents::row_count(batch);
      });
    };
    visit_rows(right, [&](const Columns& batch) {
      if (agents::decoded_bytes(block) > left.resources.memory_bytes / kMemoryShare) {
        join_block(false);
      }
      agents::append_all(block, borrow(batch));
    });
    join_block(true);
  }

  void probe(const JoinTable& table, const Columns& left, const Resources& resources,
             agents::GroupEncoder& encoder, FunctionRef<bool(std::size_t, bool)> keep) const {
    table.probe(left, std::max(resources.thread_bytes() / 4, kMaxChunkBytes), keep,
                [&](const Columns& joined) { out_.add(pack_rows(joined, encoder)); });
  }

  static std::vector<Job> deal(const Job& side, const std::vector<std::size_t>& keys,
                               std::size_t count, unsigned level) {
    Partitions partitions(side, side.schema, count);
    scan_rows(side, [&](unsigned /*thread*/, const Columns& batch) {
      partitions.add_by_hash(borrow(batch), columns_at(batch, keys), level);
      return nullptr;
    });
    return partitions.finish();
  }

  const JoinShape& shape_;
  bool keep_unmatched_;
  Appender& out_;
};

}  // namespace

ObjectSpace join(const Job& left, Job right, const std::vector<std::string>& keys, JoinKind kind) {
  if (keys.empty()) throw InvalidArgument("a join needs at least one key");
  JoinShape shape;
  for (const std::string& key : keys) {
    const Field& mine =
        left.schema[shape.left_keys.emplace_back(agents::find_field(left.schema, key))];
    const Field& theirs =
        right.schema[shape.right_keys.emplace_back(agents::find_field(right.schema, key))];
    if (mine != theirs) {
      throw InvalidArgument(
          fmt::format("the key {:?} has type {} on the left and {} on the right; convert one", key,
                      type_name(mine.type), type_name(theirs.type)));
    }
  }
  Schema schema = left.schema;
  for (std::size_t column = 0; column < right.schema.size(); ++column) {
    if (std::ranges::count(shape.right_keys, column) > 0) continue;
    shape.right_values.push_back(column);
    Field& field = schema.emplace_back(right.schema[column]);
    if (std::ranges::count(left.schema, field.name, &Field::name) > 0) field.name += "_right";
  }
  Binder binder(right.schema, right.plan);
  for (const std::string& key : keys) binder.add_filter(!col(key).is_null());

  return make_result(left, schema,
                     [&](Appender& out) { Joiner(shape, kind, out).run(left, right, 0); });
}

}  // namespace farheap::frame
