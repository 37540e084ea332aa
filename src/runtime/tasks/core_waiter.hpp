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
  CoreWaiter() : count_(count_here()) {
    count_.fetch_add(1, std::memory_order_relaxed);
    ++of_this_thread;
  }
  CoreWaiter(const CoreWaiter&) = delete;
  CoreWaiter& operator=(const CoreWaiter&) = delete;
  ~CoreWaiter() {
    count_.fetch_sub(1, std::memory_order_relaxed);
    --of_this_thread;
  }

  /// Whether another thread waits on the caller's core. A hint, since threads move.
  static bool has_company() {
    return count_here().load(std::memory_order_relaxed) > of_this_thread;
  }

 private:
  struct alignas(kCacheLineBytes) Core {
    std::atomic<int> waiters;
  };

  static std::atomic<int>& count_here() {
    return cores[static_cast<std::size_t>(sched_getcpu()) % cores.size()].waiters;
  }

  static inline std::array<Core, 512> cores{};
  static inline constinit thread_local int of_this_thread = 0;

  std::atomic<int>& count_;
};

}  // namespace farheap::runtime
