// The latencies of a run's queries, over the whole run and for each second of it.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "harness/histogram.hpp"

namespace farheap::bench {

inline constexpr Duration kLatencyBudget = std::chrono::microseconds(200);

struct Tally {
  struct Second {
    /// Exact: it does not depend on the histogram's buckets.
    bool within_budget() const { return late * 100 <= latency.count(); }

    CoarseHistogram latency;
    std::uint64_t late = 0;
  };

  /// `due` is the query's intended start, from the start of the run.
  void record(Duration due, Duration took) {
    const auto second = static_cast<std::size_t>(due / std::chrono::seconds(1));
    if (second >= seconds.size()) seconds.resize(second + 1);
    latency.record(took);
    seconds[second].latency.record(took);
    seconds[second].late += took > kLatencyBudget ? 1 : 0;
  }
  void merge(const Tally& other);

  std::size_t bad_seconds() const;
  /// The p99 holds over the whole run, and within at least 95% of its seconds.
  bool within_budget() const;

  Histogram latency;
  std::vector<Second> seconds;
  /// Queries that had not been started when the run was given up. Each counts as late.
  std::uint64_t unserved = 0;
  /// From each query's actual start to its end. The longest bounds the longest miss.
  CoarseHistogram service;
  /// Each thread's most tasks at once, summed.
  std::size_t most_in_progress = 0;
};

}  // namespace farheap::bench
