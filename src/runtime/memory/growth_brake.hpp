// Keeps a runtime from taking much memory between two looks at its cgroup's limits.
//
// A limit may be set at any time, and a load can take a gigabyte in a second. So the looks follow
// growth as well as time, and a thread that gets too far ahead of them pauses. Thread-safe.
#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstddef>
#include <thread>

#include "base/clock.hpp"
#include "base/uncancellable.hpp"
#include "base/units.hpp"
#include "runtime/memory/arena.hpp"

namespace farheap::runtime {

class GrowthBrake {
 public:
  explicit GrowthBrake(const Arena& arena) : arena_(arena) {}

  /// It does nothing before the first of these.
  void note_look(std::size_t committed_bytes) {
    const std::size_t step = std::max(2 * kMiB, committed_bytes / 64);
    look_at_bytes_ = committed_bytes + step;
    pause_at_bytes_ = committed_bytes + (4 * step);
  }
  bool wants_look() const { return arena_.committed_bytes() >= look_at_bytes_; }
  /// Only for a while, since the thread that looks may be waiting for the caller.
  void pause_if_ahead() const {
    using namespace std::chrono_literals;
    const auto is_ahead = [this] { return arena_.committed_bytes() >= pause_at_bytes_; };
    if (!is_ahead()) return;
    const Uncancellable uncancellable;
    for (const Instant end = Clock::now() + 20ms; is_ahead() && Clock::now() < end;) {
      std::this_thread::sleep_for(20us);
    }
  }

 private:
  const Arena& arena_;
  std::atomic<std::size_t> look_at_bytes_{SIZE_MAX};
  std::atomic<std::size_t> pause_at_bytes_{SIZE_MAX};
};

}  // namespace farheap::runtime
