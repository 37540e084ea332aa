// Keeps the index, and the ghosts with it, at a size that suits what is resident.
//
// A resize is many short steps, so that it never stops the thread that sends, or takes all the free
// room at once. It is done in place: a table that grows first takes its new memory and then moves
// its partitions from the last, and one that shrinks moves them from the first.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <mutex>

#include "base/clock.hpp"
#include "farheap/function_ref.hpp"
#include "runtime/memory/store.hpp"

namespace farheap::runtime {

class IndexFitter {
 public:
  explicit IndexFitter(Store& store);

  /// For the background thread: takes a step if one is due.
  void step(Instant now);
  bool has_work() const { return resizing_.load(std::memory_order_relaxed); }
  /// For an insert that found its partition full. `make_room` runs whenever memory is charged.
  void fit_now(FunctionRef<void()> make_room);

  /// What the index and the ghosts take of the budget.
  std::size_t bytes() const;

 private:
  void plan();
  bool needs_memory() const { return paid_slots_ < store_.index.partitions() * wanted_slots_; }
  void take_memory(FunctionRef<void()> make_room);
  void move_partition();
  void pay_for(std::size_t slots);

  Store& store_;
  std::atomic<std::size_t> paid_slots_{0};
  std::atomic<bool> resizing_{false};
  Instant next_step_;

  std::mutex mutex_;
  /// The sizes of the smallest and the largest partition. Only a shrinking leaves them apart.
  std::uint32_t least_slots_ = Index::kMinPartitionSlots;
  std::uint32_t most_slots_ = Index::kMinPartitionSlots;
  std::uint32_t wanted_slots_ = Index::kMinPartitionSlots;
  std::size_t moved_ = 0;
  /// Where the partitions that a shrinking has moved end.
  std::size_t packed_slots_ = 0;
};

}  // namespace farheap::runtime
