#include "runtime/memory/arena.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <chrono>
#include <mutex>

#include "base/check.hpp"
#include "base/units.hpp"
#include "runtime/memory/dirty_map.hpp"

namespace farheap::runtime {
namespace {

constexpr std::size_t kSmallBudgetBytes = 64 * kMiB;
constexpr std::size_t kPageBytes = 4 * kKiB;
// Addresses cost nothing, and plenty of them keep large blocks from running out of gaps.
constexpr std::size_t kLargeAddressesPerByte = 4;
constexpr Duration kLongestClosing = std::chrono::milliseconds(100);
// Charges come and go, as the outbox's loans do, and one that meets a full budget costs a page: to
// empty it, to stop every core, and to fault it in again. So this share is not faulted in ahead of
// need, unless spare segments are nearly gone. See journal/leaving-pages-alone.md.
constexpr std::int64_t kBudgetBytesPerUntouchedByte = 64;
constexpr std::size_t kFewSpareSegments = 8;

std::size_t round_up(std::size_t bytes, std::size_t unit) {
  return (bytes + unit - 1) / unit * unit;
}

// A block's part of the dirty map is counted with it.
std::int64_t cost(std::size_t bytes) {
  return static_cast<std::int64_t>(bytes + (bytes / DirtyMap::kBytesPerMapByte));
}

}  // namespace

Arena::Arena(std::size_t limit_bytes)
    : segment_bytes_(limit_bytes < kSmallBudgetBytes ? 128 * kKiB : 256 * kKiB),
      pages_(limit_bytes < kSmallBudgetBytes ? Mapping::Pages::kSmall : Mapping::Pages::kHuge),
      large_start_(round_up(limit_bytes, kHugePageBytes)),
      memory_(large_start_ * (1 + kLargeAddressesPerByte), Mapping::Pages::kSmall,
              Mapping::Use::kAddresses),
      limit_(static_cast<std::int64_t>(limit_bytes)),
      segments_({memory_.data(), large_start_}, segment_bytes_,
                pages_ == Mapping::Pages::kHuge ? kHugePageBytes : segment_bytes_),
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
  return {Block{memory_.data(), segments_.used_bytes()},
          Block{memory_.data() + large_start_, large_end_ - large_start_}};
}

// Sizes come in steps of a sixteenth or less, so that a freed block often suits the next request.
std::size_t Arena::large_block_bytes(std::size_t bytes) {
  return round_up(bytes, std::max(kPageBytes, std::bit_floor(bytes) / 16));
}

std::optional<Block> Arena::take_segment(std::int64_t keep_bytes,
                                         FunctionRef<bool(const char*)> is_warm) {
  const auto is_short = [&] { return room() - cost(segment_bytes_) < keep_bytes; };
  if (is_short()) return std::nullopt;  // Those who poll for room stay off the lock.
  const std::lock_guard lock(lock_);
  if (is_short()) return std::nullopt;
  if (segments_.spare_count() == 0) add_spare_segments(commit_segments());
  segments_.bring_forward(is_warm);
  const Block block{segments_.take_spare(), segment_bytes_};
  if (block.begin == nullptr) return std::nullopt;
  account(0, -cost(block.bytes));
  trim();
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
    add_spare_segments(block);
  } else {
    spare_large_.emplace(block.bytes, block.begin);
    account(0, cost(block.bytes));
  }
  trim();
}

void Arena::charge(std::int64_t bytes) {
  const std::lock_guard lock(lock_);
  account(bytes, 0);
  trim();
}

void Arena::set_limit(std::size_t bytes, std::size_t grace_bytes) {
  const std::lock_guard lock(lock_);
  grace_bytes_ = static_cast<std::int64_t>(grace_bytes + kHugePageBytes);
  limit_ = static_cast<std::int64_t>(std::min(bytes, large_start_));
  account(0, 0);
  trim();
}

bool Arena::wants_segments() const {
  const std::lock_guard lock(lock_);
  return wants_segments_locked();
}

// Enough to ride out a slow page at full speed, but little beside what is already in use.
bool Arena::wants_segments_locked() const {
  const std::size_t used = segments_.used_bytes() / segment_bytes_;
  const std::size_t wanted =
      std::max(std::min<std::size_t>(used / 4, 32), std::min<std::size_t>(used / 8, 256));
  const std::size_t next_bytes = segments_.next_uncommitted_bytes();
  const std::size_t spare = segments_.spare_count();
  const std::int64_t untouched =
      spare < kFewSpareSegments ? 0 : limit_ / kBudgetBytesPerUntouchedByte;
  return spare < wanted && next_bytes != 0 && limit_ - committed_ - untouched >= cost(next_bytes);
}

bool Arena::prepare_segments(FunctionRef<void(Block)> also_prepare) {
  // Opening waits for every page fault that is under way, so it is done before the lock is taken.
  const std::size_t page_bytes = pages_ == Mapping::Pages::kHuge ? kHugePageBytes : segment_bytes_;
  open_segments(std::min(used_ranges().front().bytes + page_bytes, large_start_));
  Block block;
  {
    const std::lock_guard lock(lock_);
    if (!wants_segments_locked()) return false;
    block = commit_segments();
  }
  memory_.touch(static_cast<std::size_t>(block.begin - memory_.data()), block.bytes);
  also_prepare(block);
  give_back(block);
  return true;
}

void Arena::limit_closing_time(Instant now) {
  if (closing_page().bytes == 0) return;
  const std::lock_guard lock(lock_);
  if (now >= closing_since_ + kLongestClosing) trim(0);
}

void Arena::open_segments(std::size_t bytes) {
  if (bytes <= open_segment_bytes_) return;
  const std::lock_guard lock(opening_mutex_);
  open_segments_.extend_to(bytes);
  open_segment_bytes_ = std::max(bytes, open_segment_bytes_.load());
}

Block Arena::commit_segments() {
  const Block block = segments_.take_uncommitted();
  open_segments(segments_.used_bytes());
  account(cost(block.bytes), 0);
  return block;
}

void Arena::add_spare_segments(Block block) {
  for (char* end = block.end(); end != block.begin; end -= segment_bytes_) {
    segments_.add_spare(end - segment_bytes_);
  }
  account(0, cost(block.bytes));
}

std::optional<Block> Arena::commit_large(std::size_t bytes) {
  const auto range = std::ranges::find_if(unused_large_ranges_,
                                          [&](const auto& gap) { return gap.second >= bytes; });
  if (range == unused_large_ranges_.end()) return std::nullopt;
  const Block block{range->first, bytes};
  if (range->second > bytes) unused_large_ranges_.emplace(block.end(), range->second - bytes);
  unused_large_ranges_.erase(range);
  large_end_ = std::max(large_end_, static_cast<std::size_t>(block.end() - memory_.data()));
  open_large_.extend_to(large_end_ - large_start_);
  account(cost(bytes), 0);
  trim();
  return block;
}

// Releases spare memory until what is committed is within the limit. Callers count a new block
// first, or another thread could take the room as fast as this makes it.
void Arena::trim(std::int64_t grace_bytes) {
  while (committed_ > limit_) {
    if (!spare_large_.empty()) {
      const auto spare = spare_large_.extract(std::prev(spare_large_.end()));
      release({spare.mapped(), spare.key()});
    } else if (const std::optional<Block> spare = segments_.take_to_release()) {
      release(*spare);
    } else if (committed_ > limit_ + grace_bytes && segments_.spare_count() != 0) {
      release(segments_.break_off());
    } else {
      break;
    }
  }
  if (committed_ <= limit_) segments_.stop_closing();
  if (segments_.closing().begin == closing_page().begin) return;
  closing_since_ = Clock::now();
  closing_page_.store(segments_.closing().begin, std::memory_order_relaxed);
}

// The lock is let go around the system calls, which can take a millisecond.
void Arena::release(Block block) {
  const auto offset = static_cast<std::size_t>(block.begin - memory_.data());
  account(-cost(block.bytes), -cost(block.bytes));
  lock_.unlock();
  if (is_segment(block) && block.bytes < segments_.page_of(block.begin).bytes) {
    // Until the huge page is split, the cgroup counts all of it. And the kernel must not fill the
    // hole again to rebuild it.
    madvise(block.begin, block.bytes, MADV_COLD);
    madvise(block.begin - (offset % kHugePageBytes), kHugePageBytes, MADV_NOHUGEPAGE);
  }
  memory_.release(offset, block.bytes);
  lock_.lock();
  if (is_segment(block)) return segments_.add_uncommitted(block);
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
  FARHEAP_CHECK(committed_ >= 0 && spare_bytes_ >= 0);
  room_.store(limit_ - committed_ + spare_bytes_, std::memory_order_relaxed);
}

}  // namespace farheap::runtime
