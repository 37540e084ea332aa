// Cuts a side thread's task into slices, between which a worker can have the core.
//
// The thread may have taken a worker's core, and that worker's reads wait for as long as it runs.
// A polling worker hands the core back once it is idle, so the thread yields. It sleeps only if
// that does not work, since on a virtual machine a timer costs the core more than a slice.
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
    if (now < slice_ends_ || now > task_began_ + kLongestDelay) return;
    ++slices_;
    if (yields_) std::this_thread::yield();
    // The kernel may ignore a yield, or give the core to a thread that keeps it.
    const Duration away = Clock::now() - now;
    const bool sleeps = !yields_ || away < kTwoSwitches;
    yields_ = yields_ && away < kLongestYield;
    if (sleeps) std::this_thread::sleep_for(kPause);
    slice_ends_ = Clock::now() + (sleeps ? kSliceAfterSleep : kSliceAfterYield);
  }

 private:
  static constexpr Duration kSliceAfterYield = std::chrono::microseconds(8);
  static constexpr Duration kSliceAfterSleep = std::chrono::microseconds(20);
  static constexpr Duration kTwoSwitches = std::chrono::microseconds(2);
  static constexpr Duration kLongestYield = std::chrono::milliseconds(5);
  static constexpr Duration kPause = std::chrono::microseconds(150);
  /// After this, the rest of the task runs in one go.
  static constexpr Duration kLongestDelay = std::chrono::milliseconds(60);

  std::atomic<std::int64_t>& slices_;
  const Instant task_began_ = Clock::now();
  Instant slice_ends_ = task_began_;  // Waking the thread has taken the first.
  bool yields_ = true;
};

}  // namespace farheap::server
