// An owner with a polling thread on each of its cores, so that those threads evict, flush and run
// the event loop. It checks every answer, and what it has written follows from its counts of steps.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <exception>
#include <stop_token>
#include <thread>
#include <vector>

#include "base/cpus.hpp"
#include "farheap/heap.hpp"
#include "support/victim.hpp"

namespace farheap::testing {

/// While it lasts, this thread and those that it starts have two CPUs at most.
class OnTwoCpus {
 public:
  OnTwoCpus();
  OnTwoCpus(const OnTwoCpus&) = delete;
  OnTwoCpus& operator=(const OnTwoCpus&) = delete;
  ~OnTwoCpus() { pin_thread(before_); }

 private:
  const Cpus before_ = allowed_cpus();
};

class BusyOwner {
 public:
  static constexpr unsigned kThreads = 2;

  /// Its budget is the least that gives two partitions, and `fill` writes more than that.
  static Heap open(HeapOptions options = {});
  static void fill(Heap& heap);
  /// Throws unless the heap has every step that was flushed, none that was not started, no torn
  /// value and no dangling pointer.
  static void audit(Heap& heap, const Progress& progress);

  /// Each word of `progress` has a count of steps for each thread.
  BusyOwner(Heap& heap, Progress& progress);

  /// Returns when each thread has made so many more steps, or throws what stopped one.
  void await_steps(std::uint64_t steps) const;
  void flush();
  /// Finishes the steps that have started.
  void stop();

 private:
  void work(unsigned thread, const std::stop_token& stop);
  void check_threads() const;

  Heap& heap_;
  Progress& progress_;
  /// By thread. Every step before this one is done.
  std::array<std::atomic<std::uint64_t>, kThreads> done_{};
  std::array<std::exception_ptr, kThreads> errors_;
  std::array<std::atomic<bool>, kThreads> has_failed_{};
  std::vector<std::jthread> threads_;
};

}  // namespace farheap::testing
