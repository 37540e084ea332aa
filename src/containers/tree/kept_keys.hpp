// The keys whose updates have run their callbacks, and are splitting a leaf for the result. Other
// writers of those keys wait, so that no callback has to run again. Thread-safe.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <vector>

#include "base/spin_lock.hpp"

namespace farheap::containers {

/// Keys go by their hashes. `add` and `contains` need the key's leaf pinned.
class KeptKeys {
 public:
  void add(std::uint64_t hash) {
    const std::lock_guard lock(lock_);
    hashes_.push_back(hash);
    any_ = true;
  }
  void remove(std::uint64_t hash) {
    const std::lock_guard lock(lock_);
    hashes_.erase(std::ranges::find(hashes_, hash));
    any_ = !hashes_.empty();
  }
  bool any() const { return any_; }
  bool contains(std::uint64_t hash) const {
    if (!any_) return false;
    const std::lock_guard lock(lock_);
    return std::ranges::find(hashes_, hash) != hashes_.end();
  }

 private:
  std::atomic<bool> any_{false};
  mutable SpinLock lock_;
  std::vector<std::uint64_t> hashes_;
};

}  // namespace farheap::containers
