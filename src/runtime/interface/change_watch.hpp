// Tells a reader that holds no pins which of a heap's objects have been changed. Thread-safe.
//
// Objects go by their keys' hashes, so it may take one for changed that is not, but never the
// reverse. A writer reports while it still holds its object.
//
// A watch also keeps the state from just before the first change to anything that was read.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/spin_lock.hpp"
#include "runtime/interface/buffer_share.hpp"

namespace farheap::runtime {

class Space;

/// An object that its writer has locked, and not yet changed.
struct LockedObject {
  const Space* space;
  std::string_view key;
  /// Nothing if it does not exist.
  std::optional<std::string_view> value;
};

class ChangeWatch {
 public:
  using Value = std::optional<std::string>;

  explicit ChangeWatch(BufferShare& for_old_values) : loan_(for_old_values) {}

  /// Call it before reading the object.
  void add_read(std::uint64_t hash);
  bool is_any_read_changed() const { return is_any_read_changed_; }

  /// For any object, since that state.
  bool may_be_changed(const Space& space, std::string_view key) const;
  /// The object as it was in that state, if a writer has shown it and there was room.
  std::optional<Value> old_value(const Space& space, std::string_view key) const;

 private:
  friend class ChangeWatches;

  /// These four need the lock.
  bool has_change(const Space& space, std::uint64_t hash) const;
  void note_if_read(std::span<const std::uint64_t> hashes);
  void keep(const LockedObject& object);
  void note_changes(std::span<const std::uint64_t> hashes);

  std::atomic<bool> is_any_read_changed_{false};
  mutable SpinLock lock_;
  absl::flat_hash_set<std::uint64_t> reads_;
  absl::flat_hash_set<std::uint64_t> changed_;
  absl::flat_hash_set<const Space*> cleared_;
  bool may_all_be_changed_ = false;
  absl::flat_hash_map<std::pair<const Space*, std::string>, Value> old_values_;
  std::size_t old_bytes_ = 0;
  BufferShare::Loan loan_;
};

class alignas(kCacheLineBytes) ChangeWatches {
 public:
  /// It is told of changes for as long as it lasts.
  std::shared_ptr<ChangeWatch> start(BufferShare& for_old_values);

  bool any() const { return any_; }
  void note_locked(const LockedObject& object);
  void note_change(std::uint64_t hash);
  /// Reports them all at one instant, unless a read of `own` has been changed by then.
  bool try_note_changes(std::span<const LockedObject> objects, const ChangeWatch* own);
  /// Before and after a container is cleared. Its earlier readers must ask its `DropGate`.
  void note_clear(const Space& space);

 private:
  /// It needs the lock.
  void for_each(auto visit);

  std::atomic<bool> any_{false};
  SpinLock lock_;
  std::vector<std::weak_ptr<ChangeWatch>> watches_;
};

}  // namespace farheap::runtime
