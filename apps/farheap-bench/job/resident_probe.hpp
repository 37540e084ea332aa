// A thread that only reads, and writes in place, a few objects that it keeps resident. Whatever the
// pool is doing, it should never wait.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <functional>
#include <future>
#include <vector>

#include "base/spin_lock.hpp"
#include "farheap/hash_map.hpp"
#include "farheap/heap.hpp"
#include "harness/cpus.hpp"
#include "harness/histogram.hpp"
#include "job/checker.hpp"

namespace farheap::bench {

class ResidentProbe {
 public:
  /// Runs from now until it is destroyed. Wrong values go to `checker`.
  ResidentProbe(Heap& heap, Checker& checker, const Cpus& cpu);
  ~ResidentProbe() { stopping_ = true; }

  /// Waits for `length`, and reports the latency of single accesses over that time. Their rate is
  /// there too, because one long wait would not move a percentile.
  Report sample(Duration length);
  /// The same, for as long as `step` runs.
  Report during(const std::function<void()>& step);

 private:
  struct Object {
    std::uint64_t writes = 0;
    std::array<char, 248> padding{};
  };

  void run();
  void access(std::uint64_t key, bool write);

  HashMap<std::uint64_t, Object> objects_;
  Checker& checker_;
  std::vector<std::uint64_t> writes_ = std::vector<std::uint64_t>(64);
  SpinLock mutex_;
  Histogram latency_;
  std::atomic<bool> stopping_{false};
  std::future<void> thread_;
};

}  // namespace farheap::bench
