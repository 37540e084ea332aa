// A thread that touches huge pages ahead of the workers' need, on CPUs that no worker is using.
#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <thread>

#include "base/cpus.hpp"
#include "server/store/page_pool.hpp"

namespace farheap::server {

class PrefaultThread {
 public:
  /// `free_cpus` is asked before each page, on the new thread. It may find none.
  PrefaultThread(PagePool& pool, std::function<Cpus()> free_cpus);
  ~PrefaultThread();
  PrefaultThread(const PrefaultThread&) = delete;
  PrefaultThread& operator=(const PrefaultThread&) = delete;

  /// Wakes the thread if the pool has changed by a huge page since it last looked. Cheap, and from
  /// any thread.
  void nudge() {
    const std::uint64_t seen = seen_bytes_.load(std::memory_order_relaxed);
    const std::uint64_t taken = pool_.taken_bytes();
    if (seen != kAwake && std::max(seen, taken) - std::min(seen, taken) >= kHugePageBytes) wake();
  }

 private:
  static constexpr std::uint64_t kAwake = UINT64_MAX;

  void wake();
  bool move_to_free_cpus();
  void run();

  PagePool& pool_;
  std::function<Cpus()> free_cpus_;
  Cpus cpus_;
  std::atomic<std::uint64_t> seen_bytes_{kAwake};
  std::atomic<std::uint32_t> signal_{0};
  std::atomic<bool> closing_{false};
  std::thread thread_;
};

}  // namespace farheap::server
