#include "runtime/memory/memory_limit.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <fstream>

#include "base/cgroup.hpp"
#include "base/units.hpp"
#include "farheap/errors.hpp"

namespace farheap::runtime {
namespace {

constexpr std::size_t kMinBudgetBytes = 8 * kMiB;
constexpr std::size_t kMaxBudgetBytes = 1024 * kGiB;
// A program that took memory in a burst will take it again, and each giving back stalls all
// threads.
constexpr Duration kWaitToGrow = std::chrono::seconds(20);

std::size_t page_bytes() { return static_cast<std::size_t>(sysconf(_SC_PAGESIZE)); }

std::size_t anonymous_bytes() {
  std::size_t mapped = 0;
  std::size_t resident = 0;
  std::size_t from_files = 0;
  std::ifstream("/proc/self/statm") >> mapped >> resident >> from_files;
  return (resident - from_files) * page_bytes();
}

}  // namespace

MemoryLimit::MemoryLimit(const RuntimeOptions& options) : most_bytes_(options.budget_bytes) {
  const char* source = "RuntimeOptions::budget_bytes";
  const char* setting = std::getenv("FARHEAP_BUDGET");  // NOLINT(concurrency-mt-unsafe)
  if (most_bytes_ == 0 && setting != nullptr) {
    source = "FARHEAP_BUDGET";
    try {
      most_bytes_ = parse_bytes(setting);
    } catch (const InvalidArgument& error) {
      throw InvalidArgument(fmt::format("FARHEAP_BUDGET: {}", error.what()));
    }
  } else if (most_bytes_ == 0) {
    source = "the memory cgroup's limit";
    const std::size_t machine = static_cast<std::size_t>(sysconf(_SC_PHYS_PAGES)) * page_bytes();
    const std::size_t limit =
        std::min<std::size_t>(cgroup_memory_limit().value_or(machine), machine);
    follows_cgroup_ = limit < machine;
    // For page tables, socket buffers, code, and growth between two looks.
    const std::size_t margin = std::min(limit, std::max<std::size_t>(limit / 40, 14 * kMiB));
    most_bytes_ = std::min(follows_cgroup_ ? limit - margin : machine / 2, kMaxBudgetBytes);
  }
  if (most_bytes_ < kMinBudgetBytes || most_bytes_ > kMaxBudgetBytes) {
    throw InvalidArgument(fmt::format(
        "{} gives a local budget of {}; it must be from {} to {}", source,
        format_bytes(most_bytes_), format_bytes(kMinBudgetBytes), format_bytes(kMaxBudgetBytes)));
  }
}

std::optional<std::size_t> MemoryLimit::revise(std::size_t budget_bytes,
                                               std::size_t committed_bytes, Instant now) {
  const std::size_t used = anonymous_bytes();
  const std::size_t others = std::min(used - std::min(used, committed_bytes), most_bytes_);
  const std::size_t allowed = most_bytes_ - others;
  // Each change costs page faults, so it aims for the middle of a band.
  const std::size_t band = 2 * grace_bytes();
  // Most programs are still growing when they start a runtime, and giving back splits huge pages.
  const bool first = last_needed_ == Instant{};
  if (first || budget_bytes + band >= allowed) last_needed_ = now;
  if (!first && budget_bytes <= allowed && now < last_needed_ + kWaitToGrow) return std::nullopt;
  const std::size_t spare = (first ? 3 * band : 0) + (band / 2);
  return std::max(allowed, kMinBudgetBytes + spare) - spare;
}

}  // namespace farheap::runtime
