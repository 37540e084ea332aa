// A thread that touches huge pages ahead of the workers' need, on CPUs where no reads would wait.
#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "base/cpus.hpp"
#include "server/store/page_pool.hpp"

namespace farheap::server {

class Forerunner {
 public:
  /// `free_cpus` is asked before each page, on the new thread. It may find none.
  Forerunner(PagePool& pool, std::function<Cpus()> free_cpus);
  ~Forerunner();
  Forerunner(const Forerunner&) = delete;
  Forerunner& operator=(const Forerunner&) = delete;

  /// Wakes the thread if the pool has grown since it last looked. Cheap, and from any thread.
  void nudge() {
    if (pool_.taken_bytes() >= wake_at_bytes_.load(std::memory_order_relaxed)) wake();
  }

 private:
  void wake();
  bool move_to_free_cpus();
  void run();

  PagePool& pool_;
  std::function<Cpus()> free_cpus_;
  Cpus cpus_;
  std::atomic<std::uint64_t> wake_at_bytes_{0};
  std::atomic<std::uint32_t> signal_{0};
  std::atomic<bool> closing_{false};
  std::thread thread_;
};

}  // namespace farheap::server
