// A lock for sections of a few microseconds. A sleeping lock would cost the worker's waiting reads
// a wake-up, so it spins, and yields only in case the holder has lost its core.
#pragma once

#include <atomic>
#include <thread>

namespace farheap::server {

class SpinLock {
 public:
  void lock() {
    while (held_.exchange(true, std::memory_order_acquire)) wait();
  }
  void unlock() { held_.store(false, std::memory_order_release); }

 private:
  static constexpr int kSpinsBeforeYield = 4096;

  void wait() const {
    for (int spins = 0; held_.load(std::memory_order_relaxed); ++spins) {
      if (spins >= kSpinsBeforeYield) std::this_thread::yield();
    }
  }

  std::atomic<bool> held_{false};
};

}  // namespace farheap::server
