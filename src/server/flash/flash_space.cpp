#include "server/flash/flash_space.hpp"

#include <algorithm>

#include "base/check.hpp"

namespace farheap::server {

FlashSpace::FlashSpace(const FlashOptions& options)
    : options_(options),
      least_value_bytes_(options.spills_everything ? 1 : kLeastSpilledBytes),
      largest_value_bytes_(std::min(kMostSpilledBytes, options.block_bytes / 2)),
      blocks_(options.device->bytes() / options.block_bytes),
      free_count_(blocks_.size()) {
  FARHEAP_CHECK(bytes() <= kMostBytes && block_bytes() % kFlashPageBytes == 0);
  for (std::size_t number = blocks_.size(); number-- > 0;) {
    blocks_[number].use = options.salt;
    free_.push_back(static_cast<std::uint32_t>(number));
  }
}

std::optional<FlashSpace::Place> FlashSpace::open_block(bool for_cleaning) {
  const std::lock_guard lock(mutex_);
  if (free_.size() <= (for_cleaning ? 0 : reserved_blocks())) return std::nullopt;
  const Place start = Place{free_.back()} * block_bytes();
  free_.pop_back();
  free_count_ = free_.size();
  Block& block = block_of(start);
  FARHEAP_CHECK(block.held_bytes.exchange(1) == 0);
  ++block.use;
  block.written_end = start;
  block.is_open = true;
  return start;
}

void FlashSpace::close_block(Place start) {
  block_of(start).is_open = false;
  release(start, 1);
}

void FlashSpace::note_written(Place start, Place end) { block_of(start).written_end = end; }

void FlashSpace::hold(Place place, std::size_t bytes) {
  FARHEAP_CHECK(block_of(place).held_bytes.fetch_add(bytes) != 0);
}

void FlashSpace::release(Place place, std::size_t bytes) {
  const std::uint32_t before = block_of(place).held_bytes.fetch_sub(bytes);
  FARHEAP_CHECK(before >= bytes);
  if (before != bytes) return;
  const std::lock_guard lock(mutex_);
  free_.push_back(static_cast<std::uint32_t>(place / block_bytes()));
  free_count_ = free_.size();
}

std::uint64_t FlashSpace::room_bytes() const {
  if (stalled_writers_.load(std::memory_order_relaxed) != 0 || is_failing()) return 0;
  return free_bytes() - std::min<std::uint64_t>(free_bytes(), reserved_blocks() * block_bytes());
}

void FlashSpace::note_miss(Instant now) {
  constexpr Duration kMissesExpectedFor = std::chrono::milliseconds(10);
  if (!has_misses(now + kMissesExpectedFor))
    misses_until_.store(now + (2 * kMissesExpectedFor), std::memory_order_relaxed);
}

void FlashSpace::note_sound_read() {
  if (!has_failures_.load(std::memory_order_relaxed)) return;
  const std::lock_guard lock(mutex_);
  failed_stretches_.clear();
  has_failures_ = false;
}

bool FlashSpace::note_failed_read(Place place) {
  const std::lock_guard lock(mutex_);
  has_failures_ = true;
  failed_stretches_.insert(place / kFailedStretchBytes);
  if (failed_stretches_.size() < kMostFailedStretches) return false;
  failed_stretches_.clear();
  return true;
}

void FlashSpace::change_health(Health from, Health to) {
  const auto change_in = [&](Health least) {
    return (to >= least ? 1 : 0) - (from >= least ? 1 : 0);
  };
  failing_readers_ += change_in(Health::kFailing);
  failed_readers_ += change_in(Health::kFailed);
}

}  // namespace farheap::server
