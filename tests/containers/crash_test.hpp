// Kills a process at an arbitrary point of a seeded script, round after round on one heap.
#pragma once

#include <chrono>
#include <cstdint>
#include <thread>

#include "support/small_heap.hpp"
#include "support/victim.hpp"

namespace farheap::testing {

/// An owner tells its servers within a second that their writes are saved. An open after a crash
/// compares the copies of those that they have not been told of.
inline constexpr std::chrono::milliseconds kUntilServersKnowOfSaves{1200};

/// Steps are numbered from one. The step after `flushed`, up to `started`, may or may not show.
struct Crash {
  std::uint64_t flushed = 0;
  std::uint64_t started = 0;
};

/// The victim's loop. Flushes are rare enough that eviction saves much between them.
template <class Step>
[[noreturn]] void run_until_killed(Heap& heap, Progress& progress, std::uint64_t flush_period,
                                   Step step) {
  while (true) {
    const std::uint64_t number = ++progress.started;
    step(number);
    if (number % flush_period != 0) continue;
    heap.flush();
    progress.flushed = number;
  }
}

class CrashTest : public SmallHeapTest {
 protected:
  static constexpr std::uint64_t kRounds = 8;

  /// Every other round aims at a flush in progress.
  Crash crash(const VictimRole& role, std::uint64_t round, std::uint64_t flush_period) {
    close_heap();
    const std::uint64_t step =
        round % 2 == 0 ? 1 + Dice(round).below(3 * flush_period) : 2 * flush_period;
    Victim victim(role, round);
    const Progress& end =
        victim.kill_when([&](const Progress& now) { return now.started >= step; });
    return {end.flushed, end.started};
  }
};

}  // namespace farheap::testing
