// Keeps the index at a size that suits what is resident.
//
// A resize is many short steps, which any thread may take, so no call waits for the whole of one.
// It is done in place: a table that grows first takes its new memory and then moves its partitions
// from the last, and one that shrinks moves them from the first.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <mutex>

#include "base/clock.hpp"
#include "runtime/memory/store.hpp"

namespace farheap::runtime {

class IndexFitter {
 public:
  explicit IndexFitter(Store& store);

  /// For the background thread: takes a step if one is due.
  void step(Instant now);
  bool has_work() const { return resizing_.load(std::memory_order_relaxed); }
  /// For a thread whose inserts are crowded: takes a step, unless another thread is taking one.
  /// The fuller the table, the more often that happens, so growth keeps ahead of any rate.
  void help(bool found_no_room);

  /// What the index takes of the budget.
  std::size_t bytes() const { return paid_buckets_ * sizeof(Index::Bucket); }

 private:
  void advance(bool must_grow);
  void plan(bool must_grow);
  bool needs_memory() const { return paid_buckets_ < store_.index.partitions() * wanted_buckets_; }
  void take_memory();
  void move_partition();
  void pay_for(std::size_t buckets);

  Store& store_;
  std::atomic<std::size_t> paid_buckets_{0};
  std::atomic<bool> resizing_{false};
  /// The background thread's own.
  Instant next_step_;
  bool was_resizing_ = false;

  std::mutex mutex_;
  Instant helped_at_;
  /// The sizes of the smallest and the largest partition. Only a shrinking leaves them apart.
  std::uint32_t least_buckets_ = Index::kMinPartitionBuckets;
  std::uint32_t most_buckets_ = Index::kMinPartitionBuckets;
  std::uint32_t wanted_buckets_ = Index::kMinPartitionBuckets;
  std::size_t moved_ = 0;
  /// Where the partitions that a shrinking has moved end.
  std::size_t packed_buckets_ = 0;
};

}  // namespace farheap::runtime
