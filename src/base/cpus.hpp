// The CPUs that a thread may run on.
#pragma once

#include <sys/types.h>

#include <vector>

namespace farheap {

using Cpus = std::vector<int>;

/// This thread's affinity mask.
Cpus allowed_cpus();
/// Confines a thread (by default this one), and the threads and processes that it starts later.
void pin_thread(const Cpus& cpus, pid_t thread = 0);

}  // namespace farheap
