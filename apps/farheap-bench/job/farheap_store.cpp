#include "job/farheap_store.hpp"

#include <absl/container/inlined_vector.h>

#include "harness/histogram.hpp"
#include "job/event_loop_queries.hpp"
#include "job/pipelined_queries.hpp"

namespace farheap::bench {

void FarheapStore::serve(Batch& batch, Checker& checker) {
  if (batch.fetch == Batch::Fetch::kInOrder) return serve_in_order(batch, checker);
  const Access access = batch.fetch == Batch::Fetch::kOnce ? Access::kOnce : Access::kNormal;
  const auto visit = [&](std::size_t i) {
    if (batch.writes(i)) {
      auto value = table_.find_for_write(batch.keys[i], access);
      value ? batch.modify(checker, i, *value) : checker.missing(batch.ranks[i]);
    } else {
      const auto value = table_.find(batch.keys[i], access);
      value ? batch.read(checker, i, *value) : checker.missing(batch.ranks[i]);
    }
  };
  if (batch.fetch == Batch::Fetch::kInTurn) {
    for (std::size_t i = 0; i < batch.size; ++i) visit(i);
  } else {
    table_.for_each_ready({batch.keys.data(), batch.size}, visit, access);
  }
}

// `get_many` takes the same path, but its copies could not be checked for freshness.
void FarheapStore::serve_in_order(Batch& batch, Checker& checker) {
  absl::InlinedVector<std::uint64_t, kKeysPerQuery> read_keys;
  absl::InlinedVector<std::uint64_t, kKeysPerQuery> written_keys;
  absl::InlinedVector<std::size_t, kKeysPerQuery> reads;
  for (std::size_t i = 0; i < batch.size; ++i) {
    (batch.writes(i) ? written_keys : read_keys).push_back(batch.keys[i]);
    if (!batch.writes(i)) reads.push_back(i);
  }
  table_.prefetch(written_keys);
  table_.find_many(read_keys, [&](std::size_t read, const auto& value) {
    const std::size_t i = reads[read];
    value ? batch.read(checker, i, *value) : checker.missing(batch.ranks[i]);
  });
  for (std::size_t i = 0; i < batch.size; ++i) {
    if (!batch.writes(i)) continue;
    auto value = table_.find_for_write(batch.keys[i]);
    value ? batch.modify(checker, i, *value) : checker.missing(batch.ranks[i]);
  }
}

std::unique_ptr<QueryLine> FarheapStore::open_line(const Traffic& traffic, Workers workers,
                                                   const QueryLine::Done& done) {
  if (workers == Workers::kEventLoops) return open_event_loop(table_, traffic, done);
  return std::make_unique<PipelinedQueries>(table_, traffic, done);
}

StoreCounters FarheapStore::counters() const {
  const HeapStats stats = heap_.stats();
  return {.misses = stats.total.misses,
          .write_backs = stats.total.write_backs,
          .bytes = stats.bytes_sent + stats.bytes_received,
          .hedged_reads = stats.hedged_reads,
          .miss_s = to_seconds(stats.total.miss_time),
          .paced_s = to_seconds(stats.total.time_paced),
          .heap = stats};
}

}  // namespace farheap::bench
