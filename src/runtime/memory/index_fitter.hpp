// Keeps the index at a size that suits what is resident.
//
// A resize is many short steps, which any thread may take, so no call waits for the whole of one.
// It is done in place: a table that grows first takes its new memory and then moves its partitions
// from the last, and one that shrinks moves them from the first.
//
// Memory is taken and given back apart from those steps, since first touches are slow. While the
// budget has plenty of room, that of the next growth is taken ahead of need.
//
// A large table that has filled slowly grows *at leisure*: the background thread spreads the steps
// over seconds, and no other thread helps or pauses. That ends once the table fills or empties.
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
  /// For a thread whose inserts are crowded: takes a step, or if it cannot, pauses briefly.
  /// The fuller the table, the more often that happens, so growth keeps ahead of any rate.
  void help(bool found_no_room);

  bool has_memory_to_fit() const {
    return paid_buckets_ != buckets_to_hold_ && !(is_at_leisure_ && has_taken_since_step_);
  }
  /// Takes a little memory, or gives back what is not wanted. False if it could do neither.
  bool fit_memory();

  /// What the index takes of the budget.
  std::size_t bytes() const { return paid_buckets_ * sizeof(Index::Bucket); }
  /// What it shrinks to once nothing is resident.
  std::size_t least_bytes() const {
    return store_.index.partitions() * Index::kMinPartitionBuckets * sizeof(Index::Bucket);
  }

 private:
  void end_leisure_if_load_has_moved();
  void advance(bool must_grow, Instant now);
  void plan(bool must_grow, Instant now);
  Duration rest_after(Duration work) const;
  /// The size of partition that suits this load.
  std::uint32_t fitted_buckets(double load) const;
  void look_ahead(std::uint32_t next_buckets);
  /// What the budget could spare if the index held only its table.
  std::int64_t spare_bytes() const;
  void take_memory();
  void move_partition();
  void pay_for(std::size_t buckets);

  Store& store_;
  std::atomic<std::size_t> paid_buckets_{0};
  std::atomic<std::size_t> buckets_to_hold_{0};
  std::atomic<bool> resizing_{false};
  std::atomic<bool> is_at_leisure_{false};
  std::atomic<bool> has_taken_since_step_{false};
  /// The background thread's own.
  Instant next_step_;
  bool was_resizing_ = false;
  std::size_t committed_at_last_step_ = 0;

  std::mutex mutex_;
  Instant helped_at_;
  /// The last look that found the table far from crowded, or the last resize.
  Instant roomy_at_ = Clock::now();
  /// The sizes of the smallest and the largest partition. Only a shrinking leaves them apart.
  std::uint32_t least_buckets_ = Index::kMinPartitionBuckets;
  std::uint32_t most_buckets_ = Index::kMinPartitionBuckets;
  std::uint32_t wanted_buckets_ = Index::kMinPartitionBuckets;
  /// Where the last partition ends, outside a resize.
  std::size_t table_buckets_;
  std::size_t moved_ = 0;
  /// Where the partitions that a shrinking has moved end.
  std::size_t packed_buckets_ = 0;
};

}  // namespace farheap::runtime
