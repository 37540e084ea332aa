#include "runtime/heap/counters.hpp"

#include <algorithm>
#include <chrono>

namespace farheap::runtime {
namespace {

// Past this share of a budget, further containers keep their one lane, and are only slower.
constexpr std::size_t kBudgetBytesPerLaneByte = 64;

std::atomic<std::size_t> spread_bytes_in_process{0};

}  // namespace

SpaceCounters::~SpaceCounters() {
  const std::size_t bytes = spread_.size() * sizeof(Counters);
  spread_bytes_in_process -= bytes;
  if (bytes != 0) arena_.charge(-static_cast<std::int64_t>(bytes));
}

void SpaceCounters::spread() {
  constexpr std::size_t kBytes = kLanes * sizeof(Counters);
  if (spread_bytes_in_process * kBudgetBytesPerLaneByte > arena_.limit_bytes() ||
      spreading_.exchange(true)) {
    return;
  }
  spread_bytes_in_process += kBytes;
  arena_.charge(kBytes);
  spread_ = std::vector<Counters>(kLanes);
  lanes_ = spread_.data();
  mask_ = kLanes - 1;
}

ContainerStats SpaceCounters::stats() const {
  using std::chrono::nanoseconds;
  ContainerStats stats;
  const auto add_times = [&](const Counters& lane) {
    for (std::size_t i = 0; i < MissTimes::kBuckets; ++i)
      stats.demand_misses.counts[i] += lane.demand_misses[i];
  };
  add_times(first_);
  std::ranges::for_each(spread_lanes(), add_times);
  stats.demand_misses.sum = nanoseconds(sum(&Counters::demand_ns));
  stats.prefetches = sum(&Counters::prefetches);
  stats.write_backs = sum(&Counters::write_backs);
  stats.accesses = sum(&Counters::accesses);
  stats.misses = sum(&Counters::misses);
  stats.miss_time = stats.demand_misses.sum + nanoseconds(sum(&Counters::prefetch_ns));
  stats.time_paced = nanoseconds(sum(&Counters::paced_ns));
  return stats;
}

std::uint64_t SpaceCounters::scaled_sum(IndexedCount Counters::* field, SpaceIndex index) const {
  std::uint64_t total = (first_.*field).scaled(index);
  for (const Counters& lane : spread_lanes()) total += (lane.*field).scaled(index);
  return total;
}

// Removals are read first, so none is seen without its addition.
bool SpaceCounters::has_resident_objects(SpaceIndex index) const {
  const std::uint64_t removed = scaled_sum(&Counters::objects_removed, index);
  return scaled_sum(&Counters::objects_added, index) != removed;
}

std::optional<std::uint64_t> SpaceCounters::resident_objects(SpaceIndex index) const {
  constexpr int kAttempts = 32;
  for (int attempt = 0; attempt < kAttempts; ++attempt) {
    const std::uint64_t removed = scaled_sum(&Counters::objects_removed, index);
    const std::uint64_t added = scaled_sum(&Counters::objects_added, index);
    if (scaled_sum(&Counters::objects_removed, index) == removed) {
      return (added - removed) / IndexedCount::kOne;
    }
  }
  return std::nullopt;
}

void SpaceCounters::forget_objects_of(SpaceIndex index) {
  const auto forget = [index](Counters& lane) {
    lane.objects_added.forget(index);
    lane.objects_removed.forget(index);
  };
  forget(first_);
  for (Counters& lane : spread_lanes()) forget(lane);
}

}  // namespace farheap::runtime
