// A lock for critical sections far shorter than a trip through the kernel.
#pragma once

#include <atomic>
#include <thread>

namespace farheap::bench {

class SpinLock {
 public:
  void lock() {
    while (locked_.exchange(true, std::memory_order_acquire)) {
      for (unsigned spins = 1; locked_.load(std::memory_order_relaxed); ++spins) {
        if (spins % 4096 == 0) std::this_thread::yield();  // Its holder may have been preempted.
      }
    }
  }
  void unlock() { locked_.store(false, std::memory_order_release); }

 private:
  std::atomic<bool> locked_{false};
};

}  // namespace farheap::bench
