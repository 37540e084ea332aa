#include "runtime/memory/write_back_room.hpp"

#include <algorithm>

#include "base/units.hpp"

namespace farheap::runtime {
namespace {

// When the pool is the limit, each saver's rate follows its share.
constexpr WriteBackRoom::Bytes kSharePercent = {70, 20, 10};
constexpr WriteBackRoom::Bytes kSharePercentBesideLateBarrier = {35, 55, 10};

}  // namespace

WriteBackRoom::WriteBackRoom(Arena& arena)
    : arena_(arena),
      allowance_bytes_(static_cast<std::int64_t>(
          std::clamp<std::size_t>(arena.limit_bytes() / 80, kMiB, 64 * kMiB))) {
  arena_.charge(allowance_bytes_);
}

bool WriteBackRoom::admits(Saver saver) const {
  return total_.load(std::memory_order_relaxed) < allowance_bytes_ / 3 ||
         used_sixteenths(saver) < 16;
}

Pressure WriteBackRoom::pressure() const {
  const std::int64_t used =
      std::max(used_sixteenths(Saver::kEviction), used_sixteenths(Saver::kCaller));
  return static_cast<Pressure>(std::clamp<std::int64_t>(used - kFullPressure, 0, kFullPressure));
}

std::int64_t WriteBackRoom::used_sixteenths(Saver saver) const {
  const auto index = static_cast<std::size_t>(saver);
  const Bytes& percent = late_barriers_.load(std::memory_order_relaxed) != 0
                             ? kSharePercentBesideLateBarrier
                             : kSharePercent;
  return queued_[index].load(std::memory_order_relaxed) * 1600 /
         (allowance_bytes_ * percent[index]);
}

void WriteBackRoom::count(const Bytes& bytes, int sign) {
  std::int64_t change = 0;
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    queued_[index] += sign * bytes[index];
    change += sign * bytes[index];
  }
  const auto excess = [this](std::int64_t total) {
    return std::max<std::int64_t>(total - allowance_bytes_ - static_cast<std::int64_t>(kMiB / 2),
                                  0);
  };
  const std::int64_t before = total_.fetch_add(change);
  if (const std::int64_t more = excess(before + change) - excess(before)) arena_.charge(more);
}

}  // namespace farheap::runtime
