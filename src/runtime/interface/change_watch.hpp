// Tells a reader that holds no pins which of a heap's objects have been changed. Thread-safe.
//
// Objects go by their keys' hashes, so it may take one for changed that is not, but never the
// reverse. A writer reports while it still holds its object.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/spin_lock.hpp"

namespace farheap::runtime {

class ChangeWatch {
 public:
  /// Call it before reading the object.
  void add_read(std::uint64_t hash);
  bool is_any_read_changed() const { return is_any_read_changed_; }

  /// For any object, since the last `forget_changes`.
  bool may_be_changed(std::uint64_t hash) const;
  void forget_changes();

 private:
  friend class ChangeWatches;

  std::atomic<bool> is_any_read_changed_{false};
  mutable SpinLock lock_;
  absl::flat_hash_set<std::uint64_t> reads_;
  absl::flat_hash_set<std::uint64_t> changed_;
  bool may_all_be_changed_ = false;
};

class alignas(kCacheLineBytes) ChangeWatches {
 public:
  /// It is told of changes for as long as it lasts.
  std::shared_ptr<ChangeWatch> start();

  bool any() const { return any_; }
  void note_change(std::uint64_t hash) { try_note_changes({&hash, 1}, nullptr); }
  /// Reports them all at one instant, unless a read of `own` has been changed by then.
  bool try_note_changes(std::span<const std::uint64_t> hashes, const ChangeWatch* own);
  /// Before and after a container is cleared. Its earlier readers must ask its `DropGate`.
  void note_clear();

 private:
  /// It needs the lock.
  void for_each(auto visit);

  std::atomic<bool> any_{false};
  SpinLock lock_;
  std::vector<std::weak_ptr<ChangeWatch>> watches_;
};

}  // namespace farheap::runtime
