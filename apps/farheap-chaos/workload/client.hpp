// One owner of a heap: a process that opens it, works on it from threads and tasks, and records
// every call. It runs until it is killed, fenced or sent SIGTERM, which closes the heap.
// `kForkSignal`, `kQuietSignal` and `kLeaveSignal` are requests from its supervisor.
#pragma once

#include <chrono>
#include <csignal>
#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/units.hpp"
#include "history/event.hpp"

namespace farheap::chaos {

inline constexpr std::size_t kClientBudgetBytes = 8 * kMiB;
/// Past the five seconds of a failover, but short enough for overlapping faults to reach it.
inline constexpr std::chrono::seconds kClientDeadline{10};
/// Fork a round of children.
inline constexpr int kForkSignal = SIGUSR1;
/// Make only calls that need no pool, until fenced.
inline constexpr int kQuietSignal = SIGUSR2;
/// The first stops the work, and the second ends the process with its heap still open. The owner
/// then begins a flush in the history, and its exit status says how that ended.
inline constexpr int kLeaveSignal = SIGHUP;

/// One more map, which threads of its own query fast.
struct BulkOptions {
  std::uint64_t bytes = 0;
  unsigned accesses_per_s = 1'000'000;
  unsigned threads = 4;
};

struct ClientOptions {
  std::uint64_t budget_bytes() const { return kClientBudgetBytes + bulk.bytes / 8; }

  std::filesystem::path folder;
  std::string heap;
  Owner owner = 1;
  std::uint64_t seed = 1;
  unsigned steps_per_s = 10'000;
  /// The one container to use. Empty: all.
  std::string only;
  BulkOptions bulk;
  bool create = false;
  bool take_over = false;
  bool ask_for_handover = false;
  /// Reads everything, closes the heap and exits.
  bool audit_only = false;
};

std::vector<std::string> container_names();

/// The pool comes from the environment.
void run_client(const ClientOptions& options);

}  // namespace farheap::chaos
