// Tells a thread that polls for a reply whether another is waiting to do so on the same core.
//
// If so they take turns, and their misses overlap as those of tasks do. Yielding regardless would
// give a whole time slice to any busy neighbour, at each miss.
#pragma once

#include <sched.h>

#include <array>
#include <atomic>
#include <chrono>
#include <cstddef>

#include "base/clock.hpp"
#include "base/spin_lock.hpp"

namespace farheap::runtime {

class CoreWaiter {
 public:
  CoreWaiter() : count_(this_core().waiters) {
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
    return this_core().waiters.load(std::memory_order_relaxed) > of_this_thread;
  }
  /// The same, or within the last millisecond. Such a core probably has threads that are about to
  /// wait, too.
  static bool is_core_shared(Instant now) {
    std::atomic<Instant>& shared_at = this_core().shared_at;
    if (has_company()) shared_at.store(now, std::memory_order_relaxed);
    return now < shared_at.load(std::memory_order_relaxed) + std::chrono::milliseconds(1);
  }

 private:
  struct alignas(kCacheLineBytes) Core {
    std::atomic<int> waiters;
    std::atomic<Instant> shared_at;
  };

  static Core& this_core() {
    return cores[static_cast<std::size_t>(sched_getcpu()) % cores.size()];
  }

  static inline std::array<Core, 512> cores{};
  static inline constinit thread_local int of_this_thread = 0;

  std::atomic<int>& count_;
};

}  // namespace farheap::runtime
