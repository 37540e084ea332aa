// One whole simulation from one seed: a random pool, a workload under faults, then the audit.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace farheap::sim {

struct SeedResult {
  std::vector<std::string> violations;
  std::uint64_t faults = 0;
  std::uint64_t reads_checked = 0;
  std::uint64_t catch_ups = 0;
  std::uint64_t flash_reads = 0;  // By the servers that were left at the end.
  /// Both members of a shard died, and so did the owner that knew an older copy to be whole.
  bool lost_two = false;
  /// etcd went back or a disk was lost, and the pool waited until its dead servers were forgotten.
  bool needed_operator = false;
  /// Of every frame, every write to etcd and each line of a coordinator's log, with their times.
  std::uint64_t fingerprint = 0;
  std::uint64_t snapshots_checked = 0;
  std::uint64_t snapshots_failed = 0;
  /// One of those in known_bugs.hpp.
  bool met_known_bug = false;
};

struct Mode {
  /// The servers are tiny, and the owners take all the space that they are allowed.
  bool full_pool = false;
  bool disks = false;
  bool slow_disks = false;
  /// The pool has several heaps and workers, and its disks hang and fail around planned stops.
  bool failing_stops = false;
  /// Every value spills, to flash that fails and stalls, and in some seeds is full.
  bool flash = false;
  bool clones = false;
  bool publishes = false;
  bool absences = false;
  bool forgets = false;
  bool accepts_losses = false;
  bool racks = false;
  /// In place of the usual faults: forced_recovery.hpp.
  bool forced_recoveries = false;
  /// Servers lose their memory or their disk even with a shard's last copy.
  bool losses = false;
  /// A copy that lacks a saved write is a violation only if a client meets it.
  bool trusts_copies = false;
};

SeedResult run_seed(std::uint64_t seed, const Mode& mode = {});

}  // namespace farheap::sim
