#include "runtime/heap/counters.hpp"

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

// Removals are read first, so none is seen without its addition.
bool SpaceCounters::has_resident_objects() const {
  const std::uint64_t removed = sum(&Counters::objects_removed);
  return sum(&Counters::objects_added) > removed;
}

std::optional<std::uint64_t> SpaceCounters::resident_objects() const {
  constexpr int kAttempts = 32;
  for (int attempt = 0; attempt < kAttempts; ++attempt) {
    const std::uint64_t removed = sum(&Counters::objects_removed);
    const std::uint64_t added = sum(&Counters::objects_added);
    if (sum(&Counters::objects_removed) == removed) return added - removed;
  }
  return std::nullopt;
}

}  // namespace farheap::runtime
