// Tells a thread that polls for a reply whether another is waiting to do so on the same core.
//
// If so they take turns, and their misses overlap as those of tasks do. Yielding regardless would
// give a whole time slice to any busy neighbour, at each miss.
#pragma once

#include <sched.h>

#include <array>
#include <atomic>
#include <cstddef>

#include "base/spin_lock.hpp"

namespace farheap::runtime {

class CoreWaiter {
 public:
  CoreWaiter() : count_(cores[static_cast<std::size_t>(sched_getcpu()) % cores.size()].waiters) {
    count_.fetch_add(1, std::memory_order_relaxed);
  }
  CoreWaiter(const CoreWaiter&) = delete;
  CoreWaiter& operator=(const CoreWaiter&) = delete;
  ~CoreWaiter() { count_.fetch_sub(1, std::memory_order_relaxed); }

  /// A hint, since threads move.
  bool has_company() const { return count_.load(std::memory_order_relaxed) > 1; }

 private:
  struct alignas(kCacheLineBytes) Core {
    std::atomic<int> waiters;
  };

  static inline std::array<Core, 512> cores{};

  std::atomic<int>& count_;
};

}  // namespace farheap::runtime
