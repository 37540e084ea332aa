// How much of a server's memory each snapshot holds. What several share counts for each.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <mutex>

#include "base/spin_lock.hpp"

namespace farheap::server {

/// Unique within a server, and never zero.
using SnapshotId = std::uint64_t;

class Borrowers {
 public:
  void add(SnapshotId snapshot, std::int64_t bytes) {
    const std::lock_guard hold(lock_);
    if ((bytes_[snapshot] += bytes) == 0) bytes_.erase(snapshot);
  }

  /// Zero if there is none.
  SnapshotId largest() {
    const std::lock_guard hold(lock_);
    const auto found = std::ranges::max_element(bytes_, {}, &decltype(bytes_)::value_type::second);
    return found == bytes_.end() ? 0 : found->first;
  }

 private:
  SpinLock lock_;
  std::map<SnapshotId, std::int64_t> bytes_;
};

}  // namespace farheap::server
