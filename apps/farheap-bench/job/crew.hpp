// The query threads, and how they and the store's own threads share the process's cores.
#pragma once

#include <cstdint>

#include "harness/cpus.hpp"
#include "job/store.hpp"

namespace farheap::bench {

/// What runs each query.
enum class Workers : std::uint8_t {
  kPipelines,        ///< On threads that poll, one for each core.
  kEventLoops,       ///< The same threads, each with an event loop that sleeps when it can.
  kTasks,            ///< The same threads, with a task for each query.
  kSleepingTasks,    ///< The same threads, with tasks that are each asleep until they have a query.
  kPlainThreads,     ///< The same threads, with one query at a time.
  kSleepingThreads,  ///< A pool of unpinned threads, each asleep until it has a query.
};

struct CrewOptions {
  /// Zero means one for each core that is left free.
  unsigned threads = 0;
  /// The most queries that a thread has in progress. Others wait in the shared stream.
  unsigned tasks = 32;
  unsigned sleepers = 32;
  bool unpinned = false;
  /// Keeps a core for a thread that watches the run.
  bool observer = false;
};

struct Crew {
  /// Gives each query thread a core, and confines the process's other threads to the rest.
  static Crew form(const Store& store, const CrewOptions& options);

  unsigned threads = 1;
  unsigned tasks = 1;
  unsigned sleepers = 1;
  /// Whether idle threads yield, because they share cores.
  bool crowded = false;
  /// For `run_threads`. Both are empty when threads are not pinned.
  Cpus cpus;
  Cpus observer_cpu;
  /// Where sleeping threads may run.
  Cpus all_cpus;
};

}  // namespace farheap::bench
