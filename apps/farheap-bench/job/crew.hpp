// The query threads, and how they and the store's own threads share the process's cores.
#pragma once

#include "harness/cpus.hpp"
#include "job/store.hpp"

namespace farheap::bench {

struct CrewOptions {
  /// Zero means one for each core that is left free.
  unsigned threads = 0;
  /// The most queries that a thread has in progress. Others wait in the shared stream.
  unsigned tasks = 32;
  bool unpinned = false;
  /// Keeps a core for a thread that watches the run.
  bool observer = false;
};

struct Crew {
  /// Gives each query thread a core, and confines the process's other threads to the rest.
  static Crew form(const Store& store, const CrewOptions& options);

  unsigned threads = 1;
  unsigned tasks = 1;
  /// Whether idle threads yield, because they share cores.
  bool crowded = false;
  /// For `run_threads`. Both are empty when threads are not pinned.
  Cpus cpus;
  Cpus observer_cpu;
};

}  // namespace farheap::bench
