#include "runtime/memory/memory_limit.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <fstream>

#include "base/units.hpp"
#include "farheap/errors.hpp"

namespace farheap::runtime {
namespace {

constexpr std::size_t kMinBudgetBytes = 8 * kMiB;
constexpr std::size_t kMaxBudgetBytes = 1024 * kGiB;
// A program that took memory in a burst will take it again, and each giving back stalls all
// threads.
constexpr Duration kWaitToGrow = std::chrono::seconds(20);
// The cgroup's files cost far more to read than the process's own size.
constexpr Duration kBetweenLooks = std::chrono::milliseconds(50);

std::size_t minus(std::size_t from, std::size_t amount) { return from - std::min(from, amount); }
std::size_t page_bytes() { return static_cast<std::size_t>(sysconf(_SC_PAGESIZE)); }

std::size_t anonymous_bytes() {
  std::size_t mapped = 0;
  std::size_t resident = 0;
  std::size_t from_files = 0;
  std::ifstream("/proc/self/statm") >> mapped >> resident >> from_files;
  return (resident - from_files) * page_bytes();
}

// For page tables, code, sockets and other processes, and the lag in their figures.
std::size_t overhead_of(std::size_t limit) { return std::max<std::size_t>(limit / 64, 8 * kMiB); }
// The program can touch memory faster than eviction gives it back, so this much is always free.
std::size_t burst_of(std::size_t limit) { return limit / 8; }
std::size_t margin_of(std::size_t limit) { return burst_of(limit) + overhead_of(limit); }

// What the limits leave for this process's anonymous memory.
std::size_t share_of(const MemoryCgroup& group) {
  const std::size_t own = anonymous_bytes();
  std::size_t share = kMaxBudgetBytes;
  for (const MemoryCgroup::Limit& limit : group.limits()) {
    const std::size_t overhead = overhead_of(limit.bytes);
    const std::size_t kept = std::max(overhead, minus(limit.held_bytes, own) + (overhead / 2));
    share = std::min(share, minus(limit.bytes, kept + burst_of(limit.bytes)));
  }
  return share;
}

}  // namespace

MemoryLimit::MemoryLimit(const RuntimeOptions& options, const std::filesystem::path& root)
    : most_bytes_(options.budget_bytes) {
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
    std::size_t limit = machine;
    if (const auto group = MemoryCgroup::find(root)) {
      for (const MemoryCgroup::Limit& each : group->limits()) limit = std::min(limit, each.bytes);
      if (limit < machine) group_ = group;
    }
    most_bytes_ = std::min(group_ ? minus(limit, margin_of(limit)) : machine / 2, kMaxBudgetBytes);
  }
  if (most_bytes_ < kMinBudgetBytes || most_bytes_ > kMaxBudgetBytes) {
    throw InvalidArgument(fmt::format(
        "{} gives a local budget of {}; it must be from {} to {}", source,
        format_bytes(most_bytes_), format_bytes(kMinBudgetBytes), format_bytes(kMaxBudgetBytes)));
  }
}

std::optional<std::size_t> MemoryLimit::revise(std::size_t budget_bytes,
                                               std::size_t committed_bytes, Instant now) {
  // With no descriptor to spare, every figure would read as zero.
  const std::size_t own_bytes = anonymous_bytes();
  if (own_bytes == 0) return std::nullopt;
  if (group_ && now >= next_look_) {
    share_bytes_ = std::min(share_of(*group_), most_bytes_);
    next_look_ = now + kBetweenLooks;
  }
  const std::size_t allowed = minus(share_bytes_, minus(own_bytes, committed_bytes));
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
