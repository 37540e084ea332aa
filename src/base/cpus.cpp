#include "base/cpus.hpp"

#include <sched.h>

#include "base/system_error.hpp"

namespace farheap {

void pin_thread(const Cpus& cpus, pid_t thread) {
  cpu_set_t mask;
  CPU_ZERO(&mask);
  for (const int cpu : cpus) CPU_SET(cpu, &mask);
  if (sched_setaffinity(thread, sizeof mask, &mask) != 0 && errno != ESRCH) {
    throw_errno("cannot pin a thread");
  }
}

Cpus allowed_cpus() {
  cpu_set_t mask;
  if (sched_getaffinity(0, sizeof mask, &mask) != 0) throw_errno("cannot read the CPU mask");
  Cpus cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &mask)) cpus.push_back(cpu);
  }
  return cpus;
}

}  // namespace farheap
