// Cuts a side thread's long task into slices, with sleeps between them.
//
// The thread may have taken a worker's core, and that worker's reads wait for as long as it runs.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <thread>

#include "base/clock.hpp"

namespace farheap::server {

class TimeSlicer {
 public:
  explicit TimeSlicer(std::atomic<std::int64_t>& slices) : slices_(slices) {}

  /// Call it between steps, with no lock held.
  void operator()() {
    const Instant now = Clock::now();
    if (now < slice_began_ + kSlice || now > task_began_ + kLongestDelay) return;
    std::this_thread::sleep_for(kPause);
    ++slices_;
    slice_began_ = Clock::now();
  }

 private:
  static constexpr Duration kSlice = std::chrono::microseconds(20);
  static constexpr Duration kPause = std::chrono::microseconds(150);
  /// After this, the rest of the task runs in one go.
  static constexpr Duration kLongestDelay = std::chrono::milliseconds(60);

  std::atomic<std::int64_t>& slices_;
  const Instant task_began_ = Clock::now();
  Instant slice_began_ = task_began_;
};

}  // namespace farheap::server
