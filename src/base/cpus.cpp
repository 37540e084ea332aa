#include "base/cpus.hpp"

#include <sched.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cmath>

#include "base/cgroup.hpp"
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

std::size_t usable_cpu_count() {
  // Not a static that is initialized under a lock, which a fork could leave held.
  static constinit std::atomic<std::size_t> quota{0};
  if (quota == 0) quota = static_cast<std::size_t>(std::ceil(cpu_quota().value_or(1e9)));
  return std::min(allowed_cpus().size(), quota.load());
}

}  // namespace farheap
