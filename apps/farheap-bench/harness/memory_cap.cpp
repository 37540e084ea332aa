#include "harness/memory_cap.hpp"

#include <fmt/format.h>
#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <string>

#include "base/units.hpp"
#include "farheap/errors.hpp"

namespace farheap::bench {
namespace {

constexpr std::uint64_t kLeastCapBytes = 24 * kMiB;

double to_mib(std::uint64_t bytes) { return static_cast<double>(bytes) / kMiB; }

}  // namespace

std::uint64_t process_memory_bytes(pid_t pid, const char* field) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  const std::string label = fmt::format("{}:", field);
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(label)) return std::stoull(line.substr(label.size())) * kKiB;
  }
  return 0;
}

MemoryCap::MemoryCap(std::uint64_t cap_bytes, std::uint64_t bookkeeping_bytes)
    : cap_bytes_(cap_bytes), limit_bytes_(cap_bytes + bookkeeping_bytes) {
  if (cap_bytes == 0) return;
  if (cap_bytes < kLeastCapBytes)
    throw InvalidArgument("--cap must be at least " + format_bytes(kLeastCapBytes));
  try {
    group_.emplace(1, limit_bytes_);
  } catch (const Error& error) {
    note(
        fmt::format("No memory cgroup ({}). The process keeps to its budget by itself, and "
                    "peak_memory_mib is its peak RSS.",
                    error.what()));
  }
}

void MemoryCap::enter() const {
  if (group_) {
    group_->enter(0);
  } else if (cap_bytes_ != 0) {
    // The program's code, stacks and histograms count against the cap too.
    const std::uint64_t budget = cap_bytes_ - std::min(cap_bytes_ / 2, 20 * kMiB);
    // NOLINTNEXTLINE(concurrency-mt-unsafe): the process has one thread yet.
    ::setenv("FARHEAP_BUDGET", std::to_string(budget).c_str(), 1);
  }
}

Report MemoryCap::report(pid_t measured) const {
  const std::uint64_t peak_rss = process_memory_bytes(measured, "VmHWM");
  std::uint64_t peak = 0;
  Report report;
  if (group_) {
    peak = group_->peak_bytes(0);
    report.set("capped_by", fmt::format("cgroup v{}", group_->version()));
  } else {
    report.set("capped_by", cap_bytes_ == 0 ? "nothing" : "budget");
  }
  if (cap_bytes_ != 0) report.set("limit_mib", to_mib(limit_bytes_));
  return report.set("peak_memory_mib", to_mib(peak == 0 ? peak_rss : peak))
      .set("peak_rss_mib", to_mib(peak_rss));
}

}  // namespace farheap::bench
