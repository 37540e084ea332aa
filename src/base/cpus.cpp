#include "base/cpus.hpp"

#include <sched.h>

#include <array>

#include "base/system_error.hpp"

namespace farheap {
namespace {

/// The kernel refuses a mask shorter than its own, and it can have eight times `CPU_SETSIZE`.
using CpuMask = std::array<cpu_set_t, 8>;

}  // namespace

void pin_thread(const Cpus& cpus, pid_t thread) {
  CpuMask mask{};
  for (const int cpu : cpus) CPU_SET_S(cpu, sizeof mask, mask.data());
  if (sched_setaffinity(thread, sizeof mask, mask.data()) != 0 && errno != ESRCH) {
    throw_errno("cannot pin a thread");
  }
}

Cpus allowed_cpus() {
  CpuMask mask{};
  if (sched_getaffinity(0, sizeof mask, mask.data()) != 0) throw_errno("cannot read the CPU mask");
  Cpus cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE * std::ssize(mask); ++cpu) {
    if (CPU_ISSET_S(cpu, sizeof mask, mask.data())) cpus.push_back(cpu);
  }
  return cpus;
}

}  // namespace farheap
