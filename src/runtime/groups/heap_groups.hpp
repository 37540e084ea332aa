// What one heap's atomic groups share, and the recovery of those that a crash left unfinished.
#pragma once

#include <atomic>
#include <cstddef>

#include "farheap/task.hpp"
#include "runtime/catalog/old_values.hpp"

namespace farheap::runtime {

class OpenHeap;

class HeapGroups {
 public:
  explicit HeapGroups(OpenHeap& heap) : heap_(heap) {}

  /// Finishes or discards the last owner's journal. Nothing else may have read the heap's objects.
  /// Throws `DataLost` if lost shards could come back with a group torn. If every shard is
  /// lost, it makes the heap unusable instead.
  void recover();
  bool is_started() const { return started_.load(std::memory_order_acquire); }
  /// Readies the heap for this owner's first group.
  void start();
  /// What one group may write.
  std::size_t most_bytes() const;
  /// Only the group that holds this may wait for an object while it has others pinned.
  Mutex& seniority() { return seniority_; }
  Queries& queries() { return queries_; }

 private:
  void redo_journal();

  OpenHeap& heap_;
  std::atomic<bool> started_{false};
  Mutex start_mutex_;
  Mutex seniority_;
  Queries queries_;
};

}  // namespace farheap::runtime
