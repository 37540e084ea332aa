#include "job/crew.hpp"

#include <algorithm>

#include "farheap/errors.hpp"

namespace farheap::bench {

Crew Crew::form(const Store& store, const CrewOptions& options) {
  if (options.tasks == 0 || options.sleepers == 0) {
    throw InvalidArgument("--tasks and --sleepers must be at least 1");
  }
  Cpus cpus = allowed_cpus();
  const auto cores = static_cast<unsigned>(cpus.size());
  const unsigned others = store.background_cores() + (options.observer ? 1 : 0);
  const unsigned free_cores = cores - std::min(cores - 1, others);
  Crew crew{.threads = options.threads == 0 ? free_cores : options.threads,
            .tasks = options.tasks,
            .sleepers = options.sleepers,
            .all_cpus = cpus};
  // So few cores may be the servers' too.
  crew.crowded = cores < 4 || crew.threads + others > cores;
  if (crew.crowded || options.unpinned) return crew;

  const auto take = [&](unsigned count) {
    Cpus taken(cpus.end() - count, cpus.end());
    cpus.resize(cpus.size() - count);
    return taken;
  };
  crew.cpus = take(crew.threads);
  if (options.observer) crew.observer_cpu = take(1);
  if (!cpus.empty()) pin_process(cpus);
  return crew;
}

}  // namespace farheap::bench
