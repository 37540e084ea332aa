// The CPUs that a thread may run on.
#pragma once

#include <sys/types.h>

#include <cstddef>
#include <vector>

namespace farheap {

using Cpus = std::vector<int>;

/// This thread's affinity mask.
Cpus allowed_cpus();
/// How many threads can be kept busy: those CPUs, within the quota that the cgroup had when this
/// was first called. A fraction of a CPU counts as one.
std::size_t usable_cpu_count();
/// Confines a thread (by default this one), and the threads and processes that it starts later.
void pin_thread(const Cpus& cpus, pid_t thread = 0);

}  // namespace farheap
