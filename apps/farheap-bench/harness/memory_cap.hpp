// A memory cgroup with no swap, beneath this process's own, for the measured process to enter.
//
// Where none may be made, or a sanitizer's shadow memory would overflow it, the cap says so and
// becomes a budget that the runtime keeps to by itself. Make it before any thread or pool. The
// group is removed however this process ends.
#pragma once

#include <sys/types.h>
#include <unistd.h>

#include <cstdint>
#include <optional>

#include "cluster/memory_groups.hpp"
#include "harness/report.hpp"

namespace farheap::bench {

/// A field of /proc/PID/status, such as "VmRSS". Zero if there is no such process.
std::uint64_t process_memory_bytes(pid_t pid, const char* field);

class MemoryCap {
 public:
  /// `bookkeeping_bytes` are the benchmark's own, and come on top. A cap of zero is no cap.
  explicit MemoryCap(std::uint64_t cap_bytes, std::uint64_t bookkeeping_bytes = 0);

  /// The measured process calls this while it has one thread.
  void enter() const;
  /// `capped_by`, `limit_mib` and `peak_memory_mib` (the group's peak, or else the peak RSS).
  Report report(pid_t measured = ::getpid()) const;

 private:
  std::uint64_t cap_bytes_;
  std::uint64_t limit_bytes_;
  std::optional<cluster::MemoryGroups> group_;
};

}  // namespace farheap::bench
