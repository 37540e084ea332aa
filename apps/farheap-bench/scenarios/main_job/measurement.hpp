// What the main job's capped process does: one load, the requested runs, and the final check.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <vector>

#include "harness/child_process.hpp"
#include "harness/rig.hpp"
#include "job/job.hpp"
#include "job/run_list.hpp"

namespace farheap::bench {

struct MainJobOptions {
  std::uint64_t bookkeeping_bytes() const {
    return Bookkeeping::bytes_for(rig.data_bytes, value_bytes);
  }

  Rig rig;
  std::uint64_t value_bytes = Checker::kMeanValueBytes;
  double size_sigma = Checker::kSizeSigma;
  CrewOptions crew;
  std::vector<RunRequest> runs;
  double seconds = 60;
  double probe_seconds = 3;
  /// How many times the cap in values is fetched before the first run.
  double turnovers = 2;
  bool each_second = false;
  bool skip_check = false;
};

/// What a measurement needs done to the servers. Any may be empty if no run needs it.
struct PoolControls {
  std::function<double()> memory_bytes;
  std::function<void(Duration)> set_delay;
  std::function<Report(Companion::Event)> cause;
  /// After an event: brings back all the servers, and waits for two copies of everything.
  std::function<void()> recover;
  /// Whether the caller checks every key afterwards, from another process.
  bool checks_after_crash = false;
};

/// Reads every key. Returns `wrong` and `check_s`.
Report check_main_job(Job& job);
Report measure_main_job(const MainJobOptions& options, Store& store, const Bookkeeping& bookkeeping,
                        const PoolControls& pool);

}  // namespace farheap::bench
