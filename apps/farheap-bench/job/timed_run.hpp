// One timed run: query threads under an open or a closed loop, and a flush each second.
//
// Latency runs from a query's intended start. A lead-in at the same load comes first and is not
// counted, so that the threads' own start is not measured.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>

#include "job/crew.hpp"
#include "job/run_result.hpp"
#include "job/store.hpp"

namespace farheap::bench {

struct RunPlan {
  /// Makes the query that a seed picks. Thread-safe.
  std::function<void(std::uint64_t seed)> query;
  /// For pipelines and event loops. With null, the thread uses tasks or makes queries in turn.
  std::function<std::unique_ptr<QueryLine>(const QueryLine::Done&)> open_line;
  /// Zero is flat out: each query starts as soon as there is room for it.
  double accesses_per_s = 0;
  Duration length = std::chrono::seconds(60);
  Duration lead_in = std::chrono::milliseconds(500);
  /// The run is given up when a query has waited this long to be started.
  Duration patience = std::chrono::seconds(10);
  /// Whether queries that are due before the end are still started after it.
  bool drains = true;
  /// Whether to give up as soon as too many seconds have missed the budget.
  bool stops_when_lost = false;
  Workers workers = Workers::kTasks;
  bool flush = true;
  /// Whether the query threads, in turn, are stopped for 2 ms four times a second.
  bool stalls = false;
  /// As for `Arrivals`.
  bool bursts = false;
  /// Whether the lead-in is two seconds flat out, with their flushes. No pause follows it.
  bool overloaded_first = false;
  std::uint64_t seed = 0;
  /// Runs on a thread of its own, from the start. The run goes on until it has returned.
  std::function<void()> event;
  /// Called each second with the accesses made so far.
  std::function<void(Duration elapsed, std::uint64_t accesses)> progress;
};

RunResult timed_run(Store& store, const Crew& crew, const RunPlan& plan);

}  // namespace farheap::bench
