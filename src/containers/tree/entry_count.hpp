// How many entries a tree has. A drop of its container makes that zero, at the same instant.
// Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>

#include "base/spin_lock.hpp"
#include "farheap/function_ref.hpp"
#include "runtime/interface/drop_gate.hpp"

namespace farheap::containers {

class EntryCount {
 public:
  explicit EntryCount(const runtime::DropGate& drops) : drops_(drops) {}

  /// `stamp` is the gate's from when the changed leaf was pinned.
  void add(std::int64_t change, std::uint64_t stamp) {
    const std::lock_guard lock(lock_);
    if (!drops_.is_undropped_since(stamp)) return;
    count_ = (stamp_ == stamp ? count_ : 0) + change;
    stamp_ = stamp;
    ++changes_;
  }
  /// Takes the result of `count()`, unless the number changes meanwhile. Each `add` must be made
  /// while its leaf is still pinned.
  bool try_set(FunctionRef<std::int64_t()> count) {
    const std::uint64_t stamp = drops_.stamp();
    const std::uint64_t changes = changes_;
    const std::int64_t counted = count();
    const std::lock_guard lock(lock_);
    if (changes_ != changes || !drops_.is_undropped_since(stamp)) return false;
    count_ = counted;
    stamp_ = stamp;
    return true;
  }
  /// No drop may run during these two.
  void add(std::int64_t change) { add(change, drops_.stamp()); }
  std::int64_t get() const {
    const std::lock_guard lock(lock_);
    return stamp_ == drops_.stamp() ? count_ : 0;
  }

 private:
  const runtime::DropGate& drops_;
  mutable SpinLock lock_;
  std::uint64_t stamp_ = 0;
  std::int64_t count_ = 0;
  std::atomic<std::uint64_t> changes_{0};
};

}  // namespace farheap::containers
