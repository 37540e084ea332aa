#include "runtime/memory/arena.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <mutex>

#include "base/units.hpp"
#include "runtime/memory/dirty_map.hpp"

namespace farheap::runtime {
namespace {

constexpr std::size_t kSmallBudgetBytes = 64 * kMiB;
constexpr std::size_t kPageBytes = 4 * kKiB;
// Addresses cost nothing, and plenty of them keep large blocks from running out of gaps.
constexpr std::size_t kLargeAddressesPerByte = 4;

std::size_t round_up(std::size_t bytes, std::size_t unit) {
  return (bytes + unit - 1) / unit * unit;
}

// A block's part of the dirty map is counted with it.
std::int64_t cost(std::size_t bytes) {
  return static_cast<std::int64_t>(bytes + (bytes / DirtyMap::kBytesPerMapByte));
}

}  // namespace

Arena::Arena(std::size_t limit_bytes)
    : segment_bytes_(limit_bytes < 2 * kSmallBudgetBytes ? 32 * kKiB : 64 * kKiB),
      reserve_unit_bytes_(limit_bytes < kSmallBudgetBytes ? 128 * kKiB : 256 * kKiB),
      pages_(limit_bytes < kSmallBudgetBytes ? Mapping::Pages::kSmall : Mapping::Pages::kHuge),
      large_start_(round_up(limit_bytes, kHugePageBytes)),
      memory_(large_start_ * (1 + kLargeAddressesPerByte), Mapping::Pages::kSmall),
      limit_(static_cast<std::int64_t>(limit_bytes)),
      large_end_(large_start_) {
  // The first segments stay on small pages, so that a small heap stays small.
  if (pages_ == Mapping::Pages::kHuge) {
    madvise(memory_.data() + kHugePageBytes, large_start_ - kHugePageBytes, MADV_HUGEPAGE);
  }
  unused_large_ranges_.emplace(memory_.data() + large_start_, memory_.size() - large_start_);
  account(0, 0);
}

std::array<Block, 2> Arena::used_ranges() const {
  const std::lock_guard lock(lock_);
  return {Block{memory_.data(), segments_end_},
          Block{memory_.data() + large_start_, large_end_ - large_start_}};
}

// Sizes come in steps of a sixteenth or less, so that a freed block often suits the next request.
std::size_t Arena::large_block_bytes(std::size_t bytes) {
  return round_up(bytes, std::max(kPageBytes, std::bit_floor(bytes) / 16));
}

std::optional<Block> Arena::take_segment(std::int64_t keep_bytes) {
  const auto is_short = [&] { return room() - cost(segment_bytes_) < keep_bytes; };
  if (is_short()) return std::nullopt;  // Those who poll for room stay off the lock.
  const std::lock_guard lock(lock_);
  if (is_short()) return std::nullopt;
  if (spare_segments_.empty()) return commit_segment();
  const Block block{spare_segments_.back(), segment_bytes_};
  spare_segments_.pop_back();
  account(0, -cost(block.bytes));
  return block;
}

std::optional<Block> Arena::take_large(std::size_t bytes, std::int64_t keep_bytes) {
  bytes = large_block_bytes(bytes);
  std::optional<Block> block;
  {
    const std::lock_guard lock(lock_);
    if (room() - cost(bytes) < keep_bytes) return std::nullopt;
    const auto spare = spare_large_.lower_bound(bytes);
    if (spare != spare_large_.end() && spare->first <= bytes + bytes / 4) {
      block = Block{spare->second, spare->first};
      spare_large_.erase(spare);
      account(0, -cost(block->bytes));
      return block;
    }
    block = commit_large(bytes);
  }
  if (block) prepare_to_fill(block->begin, bytes);
  if (block) memory_.populate(static_cast<std::size_t>(block->begin - memory_.data()), bytes);
  return block;
}

void Arena::give_back(Block block) {
  const std::lock_guard lock(lock_);
  if (is_segment(block)) {
    spare_segments_.push_back(block.begin);
  } else {
    spare_large_.emplace(block.bytes, block.begin);
  }
  account(0, cost(block.bytes));
  trim();
}

void Arena::charge(std::int64_t bytes) {
  const std::lock_guard lock(lock_);
  account(bytes, 0);
  trim();
}

void Arena::set_limit(std::size_t bytes) {
  const std::lock_guard lock(lock_);
  limit_ = static_cast<std::int64_t>(std::min(bytes, large_start_));
  account(0, 0);
  trim();
}

bool Arena::prepare_segment() {
  std::optional<Block> block;
  {
    const std::lock_guard lock(lock_);
    const std::size_t wanted = std::min<std::size_t>(segments_end_ / segment_bytes_ / 4, 128);
    if (spare_segments_.size() >= wanted || limit_ - committed_ < cost(segment_bytes_))
      return false;
    block = commit_segment();
  }
  if (!block) return false;
  memory_.populate(static_cast<std::size_t>(block->begin - memory_.data()), block->bytes);
  give_back(*block);
  return true;
}

std::optional<Block> Arena::commit_segment() {
  Block block{memory_.data() + segments_end_, segment_bytes_};
  if (!released_segments_.empty()) {
    block.begin = released_segments_.back();
    released_segments_.pop_back();
  } else if (segments_end_ < large_start_) {
    segments_end_ += segment_bytes_;
  } else {
    return std::nullopt;
  }
  account(cost(block.bytes), 0);
  trim();
  return block;
}

std::optional<Block> Arena::commit_large(std::size_t bytes) {
  const auto range = std::ranges::find_if(unused_large_ranges_,
                                          [&](const auto& gap) { return gap.second >= bytes; });
  if (range == unused_large_ranges_.end()) return std::nullopt;
  const Block block{range->first, bytes};
  if (range->second > bytes) unused_large_ranges_.emplace(block.end(), range->second - bytes);
  unused_large_ranges_.erase(range);
  large_end_ = std::max(large_end_, static_cast<std::size_t>(block.end() - memory_.data()));
  account(cost(bytes), 0);
  trim();
  return block;
}

// Releases spare memory until what is committed is within the limit. Callers count a new block
// first, or another thread could take the room as fast as this makes it.
void Arena::trim() {
  while (committed_ > limit_ && spare_bytes_ != 0) {
    if (!spare_large_.empty()) {
      const auto spare = spare_large_.extract(std::prev(spare_large_.end()));
      release({spare.mapped(), spare.key()});
    } else {
      const Block spare{spare_segments_.back(), segment_bytes_};
      spare_segments_.pop_back();
      release(spare);
    }
  }
}

// The lock is let go around the system calls, which can take a millisecond.
void Arena::release(Block block) {
  const auto offset = static_cast<std::size_t>(block.begin - memory_.data());
  account(-cost(block.bytes), -cost(block.bytes));
  lock_.unlock();
  if (is_segment(block) && pages_ == Mapping::Pages::kHuge) {
    // Until the huge page is split, the cgroup counts all of it. And the kernel must not fill the
    // hole again to rebuild it.
    madvise(block.begin, block.bytes, MADV_COLD);
    madvise(block.begin - (offset % kHugePageBytes), kHugePageBytes, MADV_NOHUGEPAGE);
  }
  memory_.release(offset, block.bytes);
  lock_.lock();
  if (is_segment(block)) return released_segments_.push_back(block.begin);
  auto after = unused_large_ranges_.lower_bound(block.begin);
  if (after != unused_large_ranges_.end() && after->first == block.end()) {
    block.bytes += after->second;
    after = unused_large_ranges_.erase(after);
  }
  const auto before = after == unused_large_ranges_.begin() ? after : std::prev(after);
  if (before != after && before->first + before->second == block.begin) {
    before->second += block.bytes;
  } else {
    unused_large_ranges_.emplace(block.begin, block.bytes);
  }
}

void Arena::account(std::int64_t committed, std::int64_t spare) {
  committed_ += committed;
  spare_bytes_ += spare;
  room_.store(limit_ - committed_ + spare_bytes_, std::memory_order_relaxed);
}

}  // namespace farheap::runtime
