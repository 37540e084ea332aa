#include "runtime/memory/memory_limit.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <utility>

#include "base/plain_text.hpp"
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

std::size_t machine_bytes() {
  return static_cast<std::size_t>(sysconf(_SC_PHYS_PAGES)) * page_bytes();
}

// For page tables, code, sockets and other processes, and the lag in their figures.
std::size_t overhead_of(std::size_t limit) { return std::max<std::size_t>(limit / 64, 8 * kMiB); }
// The program can touch memory faster than eviction gives it back, so this much is always free.
std::size_t burst_of(std::size_t limit) { return limit / 8; }
std::size_t margin_of(std::size_t limit) { return burst_of(limit) + overhead_of(limit); }

}  // namespace

MemoryLimit::MemoryLimit(const RuntimeOptions& options, const std::filesystem::path& root)
    : root_(root), most_bytes_(options.budget_bytes) {
  // This thread may end, so its files are not kept. The one that calls `revise` opens its own.
  group_ = MemoryCgroup::find(root_);  // NOLINT(*-prefer-member-initializer)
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
    const std::size_t machine = machine_bytes();
    std::size_t limit = machine;
    is_default_ = true;
    if (group_) {
      for (const MemoryCgroup::Limit& each : group_->limits()) limit = std::min(limit, each.bytes);
    }
    started_limited_ = limit < machine;
    most_bytes_ =
        std::min(started_limited_ ? minus(limit, margin_of(limit)) : machine / 2, kMaxBudgetBytes);
  }
  if (most_bytes_ < kMinBudgetBytes || most_bytes_ > kMaxBudgetBytes) {
    throw InvalidArgument(fmt::format(
        "{} gives a local budget of {}; it must be from {} to {}", source,
        format_bytes(most_bytes_), format_bytes(kMinBudgetBytes), format_bytes(kMaxBudgetBytes)));
  }
}

std::size_t MemoryLimit::anonymous_bytes() {
  std::size_t mapped = 0;
  std::size_t resident = 0;
  std::size_t from_files = 0;
  plain_stream(files_.read("/proc/thread-self/statm").value_or("")) >> mapped >> resident >>
      from_files;
  return (resident - from_files) * page_bytes();
}

std::string MemoryLimit::read_membership() {
  return files_.read(root_ / "proc/self/cgroup").value_or("") +
         files_.read(root_ / "proc/thread-self/cgroup").value_or("");
}

// A running process, or its first thread, can be put into another group. One that is moved again
// meanwhile is found at the next look.
void MemoryLimit::follow_move() {
  std::string membership = read_membership();
  if (membership == membership_) return;
  const std::optional<MemoryCgroup> group = MemoryCgroup::find(root_);
  if (!group) return;
  group_ = group;
  membership_ = std::move(membership);
  files_ = {};
  files_.keep_open("/proc/thread-self/statm");
  read_membership();  // This keeps its files open too.
}

std::optional<MemoryLimit::Share> MemoryLimit::read_share(std::size_t own_bytes) {
  std::optional<Share> share;
  if (!group_) return share;
  for (const MemoryCgroup::Limit& limit : group_->limits(files_)) {
    if (limit.bytes >= machine_bytes() && !started_limited_) continue;
    const std::size_t overhead = overhead_of(limit.bytes);
    const std::size_t kept =
        std::max(overhead, minus(limit.held_bytes, own_bytes) + (overhead / 2));
    const std::size_t burst = burst_of(limit.bytes);
    const Share each{minus(limit.bytes, kept + burst),
                     minus(limit.bytes, kept + (is_default_ ? burst / 2 : 0))};
    if (!share) share = each;
    share = {std::min(share->bytes, each.bytes), std::min(share->most_bytes, each.most_bytes)};
  }
  return share;
}

std::size_t MemoryLimit::grace_bytes() const {
  return std::min(most_bytes_, share_ ? share_->bytes : most_bytes_) / 192;
}

std::optional<std::size_t> MemoryLimit::revise(std::size_t budget_bytes,
                                               std::size_t committed_bytes, Instant now,
                                               std::size_t unseen_bytes) {
  const std::size_t seen_bytes = anonymous_bytes();
  if (seen_bytes == 0) return std::nullopt;  // It could not be read.
  if (is_look_due(now)) {
    follow_move();
    share_ = read_share(seen_bytes);
    next_look_ = now + kBetweenLooks;
  }
  const std::size_t own_bytes = seen_bytes + unseen_bytes;
  const std::size_t other_bytes = minus(own_bytes, committed_bytes);
  const std::size_t least_bytes = is_default_ ? kMinBudgetBytes : committed_bytes;
  room_ = !share_ ? Room{}
                  : Room{minus(share_->most_bytes, own_bytes),
                         minus(share_->most_bytes, other_bytes + least_bytes)};
  if (!is_default_) return std::nullopt;

  // Half of the machine is a budget, but a first limit bounds the whole process for good.
  const std::size_t ceiling = started_limited_ ? most_bytes_ : 2 * kMaxBudgetBytes;
  const std::size_t allowed =
      minus(std::min(share_ ? share_->bytes : ceiling, ceiling), other_bytes);
  // Each change costs page faults, so it aims for the middle of a band.
  const std::size_t band = 2 * grace_bytes();
  // Most programs are still growing when they start a runtime, and giving back splits huge pages.
  const bool first = last_needed_ == Instant{};
  if (first || budget_bytes + band >= allowed || budget_bytes >= most_bytes_) last_needed_ = now;
  // Room that others have held from the start, as a heap's last owner does, was no burst.
  const std::size_t share_bytes = share_ ? share_->bytes : 0;
  const bool is_new_room =
      first || (share_bytes > largest_share_bytes_ + band && allowed > budget_bytes + (4 * band));
  if (!is_new_room && budget_bytes <= allowed && now < last_needed_ + kWaitToGrow)
    return std::nullopt;
  largest_share_bytes_ = std::max(largest_share_bytes_, share_ ? share_bytes : ceiling);
  const std::size_t spare = (is_new_room ? 3 * band : 0) + (band / 2);
  return std::min(std::max(allowed, kMinBudgetBytes + spare) - spare, most_bytes_);
}

}  // namespace farheap::runtime
