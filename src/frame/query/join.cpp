// Hash join. A side that fits in memory is probed by all threads as the other streams past.
// Otherwise both sides are dealt out by key, and each pair of partitions is joined on its own. If
// one key has too many rows for that to help, the right side is taken a block at a time.
#include "frame/query/join.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <utility>

#include "frame/query/partitions.hpp"
#include "frame/query/row_scan.hpp"

namespace farheap::frame {
namespace {

using agents::borrow;
using agents::Columns;
using Outer = JoinTable::Outer;

/// The index over a side can take twice as much again as its rows.
constexpr std::size_t kMemoryShare = 6;
/// A pair of partitions gets all the threads if one is this many times what a thread may hold.
constexpr std::size_t kLongestProbe = 4;

/// A null key matches nothing.
void drop_null_keys(Columns& rows, const std::vector<std::size_t>& key_columns) {
  std::vector<const Column*> keys = columns_at(rows, key_columns);
  std::erase_if(keys, [](const Column* key) { return key->valid.empty(); });
  if (keys.empty()) return;
  std::vector<std::uint32_t> kept;
  for (std::uint32_t row = 0; row < agents::row_count(rows); ++row) {
    if (std::ranges::none_of(keys, [=](auto* key) { return key->is_null(row); }))
      kept.push_back(row);
  }
  for (Column& column : rows) {
    const Column all = std::exchange(column, {.type = column.type});
    agents::append_picked(column, all, kept);
  }
}

/// A filter may leave far less than the bound.
bool may_fit(const Job& side, std::size_t limit_bytes) {
  return side.most_bytes() <= limit_bytes || !side.plan.filters.empty() ||
         side.most_bytes() == Job::kUnknownBytes;
}

/// One thread indexes the side that is held. If that would be most of the work, and partitions
/// would stay in memory, it is quicker to deal both sides out among all the threads.
std::size_t most_held_bytes(const Job& left, const Job& right) {
  constexpr std::uint64_t kAlwaysHeldBytes = std::uint64_t{4} << 20;
  constexpr std::uint64_t kLeastThreads = 3;
  constexpr std::uint64_t kProbedAHeldByte = 4;
  const Resources& resources = left.resources;
  const std::uint64_t both_bytes = left.most_bytes() + right.most_bytes();
  const std::uint64_t room_bytes = resources.memory_bytes / kMemoryShare;
  if (resources.threads < kLeastThreads || both_bytes > resources.memory_bytes) return room_bytes;
  return std::min(room_bytes, std::max(kAlwaysHeldBytes, both_bytes / (kProbedAHeldByte + 1)));
}

constexpr auto kKeepAll = [](std::size_t /*row*/, bool /*matched*/) { return true; };

class Joiner {
 public:
  Joiner(const JoinShape& shape, JoinKind kind, std::uint64_t side_rows, Appender& out)
      : shape_(shape), keep_unmatched_(kind == JoinKind::kLeft), side_rows_(side_rows), out_(out) {}

  void run(const Job& left, const Job& right, unsigned level) const {
    const Resources& resources = left.resources;
    const std::size_t limit_bytes =
        level == 0 ? most_held_bytes(left, right) : resources.memory_bytes / kMemoryShare;
    if (smaller(left, right) <= std::max(limit_bytes, resources.long_row_bytes)) {
      return join_in_memory(left, right);
    }
    if (may_fit(right, limit_bytes) && hold_right(left, right, limit_bytes)) return;
    if (may_fit(left, limit_bytes) && hold_left(left, right, limit_bytes)) return;

    const std::size_t count =
        fan_out(resources, smaller(left, right) * 2,
                std::max(left.source.extent.rows, right.source.extent.rows) * 2,
                left.schema.size() + right.schema.size());
    std::vector<Job> rights = deal(right, shape_.build_keys, false, count, level);
    std::vector<Job> lefts = deal(left, shape_.probe_keys, keep_unmatched_, count, level);
    const auto fits = [&](std::size_t i) {
      const std::uint64_t larger = std::max(lefts[i].most_bytes(), rights[i].most_bytes());
      return std::max(smaller(lefts[i], rights[i]) * 2, larger / kLongestProbe) <=
             leaf_bytes(resources);
    };
    const auto finish = [&](std::size_t i) {
      lefts[i].resources = rights[i].resources = lefts[i].resources.one_thread();
      join_in_memory(lefts[i], rights[i]);
      discard(lefts[i]);
      discard(rights[i]);
      return nullptr;
    };
    const auto split = [&](std::size_t i) {
      const std::uint64_t bytes = smaller(lefts[i], rights[i]);
      if (level == 0 || bytes <= limit_bytes || bytes < smaller(left, right) / 8 * 7) {
        return run(lefts[i], rights[i], level + 1);
      }
      run_in_blocks(lefts[i], rights[i]);
    };
    for_each_partition(count, resources.threads, fits, finish, split);
  }

 private:
  /// A bound on the side that is best held in memory.
  std::uint64_t smaller(const Job& left, const Job& right) const {
    return keep_unmatched_ ? right.most_bytes() : std::min(left.most_bytes(), right.most_bytes());
  }

  void join_in_memory(const Job& left, const Job& right) const {
    if (smaller(left, right) < right.most_bytes()) {
      hold_left(left, right, SIZE_MAX);
    } else {
      hold_right(left, right, SIZE_MAX);
    }
  }

  /// These return false, having joined nothing, if the side to hold has more than `limit_bytes`.
  bool hold_right(const Job& left, const Job& right, std::size_t limit_bytes) const {
    return try_in_memory(shape_, outer(Outer::kProbe), left, right, limit_bytes);
  }
  bool hold_left(const Job& left, const Job& right, std::size_t limit_bytes) const {
    return try_in_memory(shape_.swapped(), outer(Outer::kBuild), right, left, limit_bytes);
  }
  Outer outer(Outer left_side) const { return keep_unmatched_ ? left_side : Outer::kNeither; }

  bool try_in_memory(const JoinShape& shape, Outer outer, const Job& probing, const Job& build,
                     std::size_t limit_bytes) const {
    const Resources& resources = probing.resources;
    Columns rows = agents::empty_columns(build.plan.output_types());
    const bool complete = visit_rows(build, [&](Columns& batch) {
      if (outer != Outer::kBuild) drop_null_keys(batch, shape.build_keys);
      const std::size_t bytes = agents::decoded_bytes(rows) + agents::decoded_bytes(batch);
      if (bytes > limit_bytes) throw StopScan();
      resources.memory->expect(bytes * kMemoryShare);
      agents::append_all(rows, borrow(batch));
    });
    if (!complete) return false;
    if (agents::row_count(rows) == 0 && outer != Outer::kProbe) return true;
    const JoinTable table(shape, std::move(rows), outer);
    std::vector<agents::GroupEncoder> encoders(resources.threads);
    scan_unordered(probing, [&](unsigned thread, Columns& batch) {
      if (outer == Outer::kBuild) drop_null_keys(batch, shape.probe_keys);
      probe(table, batch, resources, encoders[thread], kKeepAll);
    });
    if (outer == Outer::kBuild) {
      const JoinTable nothing(shape_, agents::empty_columns(probing.plan.output_types()),
                              Outer::kProbe);
      probe(nothing, table.unmatched(), resources, encoders[0], kKeepAll);
    }
    return true;
  }

  void run_in_blocks(const Job& left, const Job& right) const {
    std::vector<bool> ever_matched(keep_unmatched_ ? left.source.extent.rows : 0);
    Columns block = agents::empty_columns(right.plan.output_types());
    agents::GroupEncoder encoder;
    const auto join_block = [&](bool is_last) {
      const JoinTable table(shape_,
                            std::exchange(block, agents::empty_columns(right.plan.output_types())),
                            outer(Outer::kProbe));
      std::size_t first_row = 0;
      visit_rows(left, [&](const Columns& batch) {
        probe(table, batch, left.resources, encoder, [&](std::size_t row, bool matched) {
          if (matched) ever_matched[first_row + row] = true;
          return is_last && !ever_matched[first_row + row];
        });
        first_row += agents::row_count(batch);
      });
    };
    visit_rows(right, [&](const Columns& batch) {
      if (agents::row_count(block) > 0 &&
          agents::decoded_bytes(block) + agents::decoded_bytes(batch) >
              left.resources.memory_bytes / kMemoryShare) {
        join_block(false);
      }
      agents::append_all(block, borrow(batch));
    });
    join_block(true);
  }

  void probe(const JoinTable& table, const Columns& left, const Resources& resources,
             agents::GroupEncoder& encoder, FunctionRef<bool(std::size_t, bool)> keep) const {
    table.probe(left, std::max(resources.spare_thread_bytes() / 4, kMaxChunkBytes), keep,
                [&](agents::Rows joined) {
                  resources.pool->check_growth(joined_rows_ += agents::row_count(joined),
                                               side_rows_);
                  out_.add(pack_rows(joined, encoder));
                });
  }

  static std::vector<Job> deal(const Job& side, const std::vector<std::size_t>& keys,
                               bool keep_nulls, std::size_t count, unsigned level) {
    Partitions partitions(side, side.schema, count);
    scan_unordered(side, [&](unsigned /*thread*/, Columns& batch) {
      if (!keep_nulls) drop_null_keys(batch, keys);
      partitions.add_by_hash(borrow(batch), columns_at(batch, keys), level);
    });
    return partitions.finish();
  }

  const JoinShape& shape_;
  bool keep_unmatched_;
  std::uint64_t side_rows_;
  Appender& out_;
  mutable std::atomic<std::uint64_t> joined_rows_{0};
};

}  // namespace

JoinSpec specify_join(const Schema& left, const Schema& right, const std::vector<std::string>& keys,
                      JoinKind kind) {
  if (keys.empty()) throw InvalidArgument("a join needs at least one key");
  JoinShape shape;
  for (const std::string& key : keys) {
    const Field& mine = left[shape.probe_keys.emplace_back(agents::find_field(left, key))];
    const Field& theirs = right[shape.build_keys.emplace_back(agents::find_field(right, key))];
    if (mine != theirs) {
      throw InvalidArgument(
          fmt::format("the key {:?} has type {} on the left and {} on the right; convert one", key,
                      type_name(mine), type_name(theirs)));
    }
  }
  Schema schema = left;
  for (std::size_t column = 0; column < schema.size(); ++column) {
    shape.outputs.push_back({.from_build = false, .column = column});
  }
  for (std::size_t column = 0; column < right.size(); ++column) {
    if (std::ranges::count(shape.build_keys, column) > 0) continue;
    shape.outputs.push_back({.from_build = true, .column = column});
    Field& field = schema.emplace_back(right[column]);
    if (std::ranges::count(left, field.name, &Field::name) > 0) field.name += "_right";
  }
  check_schema(schema);
  return {std::move(shape), std::move(schema), kind};
}

bool must_spill(const Job& left, const Job& right) {
  const std::size_t limit_bytes = left.resources.memory_bytes / kMemoryShare;
  return !may_fit(left, limit_bytes) && !may_fit(right, limit_bytes);
}

void run_join(Job left, Job right, const JoinSpec& spec, Appender& out) {
  make_room_for_joined_rows(left, right);
  // A map's size is not known.
  const std::uint64_t side_rows = left.source.is_map() || right.source.is_map()
                                      ? UINT64_MAX
                                      : left.source.extent.rows + right.source.extent.rows;
  Joiner(spec.shape, spec.kind, side_rows, out).run(left, right, 0);
}

}  // namespace farheap::frame
