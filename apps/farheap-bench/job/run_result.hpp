// The figures of one timed run, and the verdict on them.
#pragma once

#include <cstdint>
#include <string>

#include "harness/report.hpp"
#include "job/store.hpp"
#include "job/tally.hpp"

namespace farheap::bench {

struct RunResult {
  double accesses_per_s() const;
  double miss_ratio() const { return per_access(counters.misses); }
  double per_access(std::uint64_t count) const;
  /// The latency budget held, and each flush took under a second.
  bool within_budget() const;
  Report report(bool each_second = false) const;
  std::string summary() const;

  double offered_per_s = 0;
  /// Completed, which under overload is fewer than were offered.
  std::uint64_t accesses = 0;
  Duration elapsed{};
  Tally tally;
  Duration longest_flush{};
  /// The change over the run.
  StoreCounters counters;
  /// As a wire with MTU 1500 would carry them.
  std::uint64_t packets = 0;
  /// Of all the process's threads.
  double cpu_s = 0;
  /// It was cut short, because the budget could no longer hold.
  bool lost = false;
};

}  // namespace farheap::bench
