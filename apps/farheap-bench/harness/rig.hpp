// The usual set-up: a pool on its own cores, and a capped process on others.
//
//   void declare(Flags& flags) override { rig_.declare(flags); }
//   Report run() override {
//     return rig_.run({.measure = [&](Parent&) { auto heap = Heap::open("x"); ... }});
//   }
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <string>

#include "base/units.hpp"
#include "cluster/local_cluster.hpp"
#include "harness/child_process.hpp"
#include "harness/cpus.hpp"
#include "harness/memory_cap.hpp"
#include "harness/scenario.hpp"

namespace farheap::bench {

/// The defaults are the main job's.
struct Rig {
  struct Experiment {
    /// Runs in the capped process, on its cores, with the pool in its environment.
    ChildProcess::Body measure;
    /// Runs in this process for each `Parent::ask`.
    std::function<Report(cluster::LocalCluster&, const std::string& request)> answer;
    /// If `measure` ends with `crash`, a server is killed too, and this runs in a new process under
    /// the same cap. Its report is added to the first, and so is its `wrong`.
    std::function<Report()> check_after_crash;
    /// May change the pool's options before it starts.
    std::function<void(cluster::ClusterOptions&)> shape_pool;
    /// Added to the cap.
    std::uint64_t bookkeeping_bytes = 0;
  };

  /// Has the measured process killed with SIGKILL, where it stands. `report` is its result.
  static Report crash(Parent& parent, const Report& report);

  /// Adds --cap, --data, --cores, --servers, --delay, --preallocate, --disk, --flash,
  /// --memory-per-byte, --flash-per-byte and --coordinator-flags.
  void declare(Flags& flags);
  CpuPlan cpus() const { return CpuPlan::share_out(cores, servers); }
  /// Has room for two copies of the data after the loss of a server.
  cluster::ClusterOptions pool_options() const;
  /// Returns `measure`'s report, with the memory that its process used. Call it with no other
  /// thread running.
  Report run(const Experiment& experiment) const;
  /// The body of the process that `run` forks, for a scenario that arranges the rest itself.
  ChildProcess::Body confine(const MemoryCap& cap, ChildProcess::Body measure) const;

  std::uint64_t cap_bytes = 512 * kMiB;  // Zero is no cap.
  std::uint64_t data_bytes = 6400 * kMiB;
  unsigned cores = 8;
  unsigned servers = 8;
  Duration delay = std::chrono::microseconds(10);
  bool preallocate = false;
  bool disk = false;
  bool flash = false;
  /// With flash, the servers' memory for each byte of values.
  double memory_per_byte = 1.65;
  /// And the size of their files. Zero is what their capacity needs.
  double flash_per_byte = 0;
  std::string coordinator_flags;
};

/// The resident memory of all servers that are running.
std::uint64_t pool_memory_bytes(const cluster::LocalCluster& pool);
/// Unlike `LocalCluster::kill`, this does not wait while gigabytes are torn down.
void signal_server(const cluster::LocalCluster& pool, std::size_t index, int signal);
/// The running server that answers the most reads.
std::size_t busiest_server(const cluster::LocalCluster& pool);

}  // namespace farheap::bench
