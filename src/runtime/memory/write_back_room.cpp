#include "runtime/memory/write_back_room.hpp"

#include <algorithm>
#include <mutex>

#include "base/units.hpp"

namespace farheap::runtime {
namespace {

// When the pool is the limit, each saver's rate follows its share.
constexpr WriteBackRoom::Bytes kSharePercent = {70, 20, 10};
constexpr WriteBackRoom::Bytes kSharePercentBesideLateBarrier = {35, 55, 10};

}  // namespace

std::int64_t WriteBackRoom::Copying::large_bytes(std::span<const Resident> entries) {
  std::size_t bytes = 0;
  for (const Resident& each : entries) {
    if (each.entry->value_bytes() >= kLargeBytes) bytes += each.entry->value_bytes();
  }
  return static_cast<std::int64_t>(bytes);
}

WriteBackRoom::Copying::Copying(WriteBackRoom& room, Saver saver, std::span<const Resident> entries)
    : room_(room) {
  is_large_ = (bytes_[static_cast<std::size_t>(saver)] = large_bytes(entries)) != 0;
  if (!is_large_) return;
  ++room_.copying_;
  room_.take(bytes_);
}

WriteBackRoom::Copying::~Copying() {
  if (!is_large_) return;
  room_.give_back(bytes_);
  --room_.copying_;
}

WriteBackRoom::WriteBackRoom(Arena& arena) : arena_(arena) { follow_limit(); }

void WriteBackRoom::follow_limit() {
  allowance_bytes_ = static_cast<std::int64_t>(
      std::clamp<std::size_t>(arena_.limit_bytes() / 80, kMiB, 64 * kMiB));
  settle_charge();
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
  total_ += change;
  settle_charge();
}

std::int64_t WriteBackRoom::due_bytes() const {
  return std::max(allowance_bytes_.load(), total_ - static_cast<std::int64_t>(kMiB / 2));
}

// It looks again after each change, since a caller that saw nothing to do may have raced with it.
void WriteBackRoom::settle_charge() {
  while (due_bytes() != charged_bytes_) {
    const std::lock_guard lock(charging_);
    const std::int64_t due = due_bytes();
    arena_.charge(due - charged_bytes_.exchange(due));
  }
}

}  // namespace farheap::runtime
