// The two ways to make histories: against a pool of one's own, or against one that exists.
#pragma once

#include <cstddef>
#include <string>

#include "check/report.hpp"
#include "workload/client.hpp"

namespace farheap::chaos {

struct RunOptions {
  /// For every client. Each gets the heap's name with a number added.
  ClientOptions client{.heap = "heap"};
  unsigned seconds = 60;
  std::size_t clients = 2;
  /// Of a table that another process publishes again and again.
  std::size_t readers = 0;
  std::size_t servers = 4;
  /// Of each server. Zero: ample, so that `PoolFull` is a violation.
  std::uint64_t capacity_bytes = 0;
  /// Each server's memory limit. Zero: the bound that a server of its capacity keeps to.
  std::uint64_t server_memory_bytes = 0;
  /// Empty: a random one for each episode.
  std::string scenario;
  /// Ends by killing two servers at once, which may lose data.
  bool lose_two = false;
  /// With none, each server is a failure domain of its own.
  std::size_t racks = 0;
  bool all_scenarios = false;
  bool disk = false;
  /// Every value spills, to flash that fails and stalls.
  bool flash = false;
  std::uint64_t flash_file_bytes = 0;  // Zero: as much as the capacity needs.
};

/// Starts a pool and clients, and plays episodes of faults on them. Reports what it sees itself:
/// the rest is in the histories.
void run_with_faults(const RunOptions& options, Report& report);

/// Runs clients against the pool that the environment names, and faults only the clients.
void run_workload(const RunOptions& options, Report& report);

}  // namespace farheap::chaos
