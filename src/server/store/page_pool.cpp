#include "server/store/page_pool.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <mutex>
#include <new>
#include <thread>
#include <utility>

#include "base/check.hpp"
#include "server/store/size_classes.hpp"

namespace farheap::server {
namespace {

constexpr int kBlockSamples = 128;
// What it is worth, in pages moved, to be rid of small pages rather than of a huge one.
constexpr int kSmallPagesBonus = 8;

}  // namespace

std::optional<PagePool::BlockNumber> PagePool::Half::take() {
  if (released.empty()) return next < end ? std::optional(next++) : std::nullopt;
  const BlockNumber block = released.back();
  released.pop_back();
  return block;
}

PagePool::PagePool(std::uint64_t reserved_bytes)
    : huge_{.next = 0, .end = (reserved_bytes / 2 / kHugePageBytes) + 1},
      small_{.next = huge_.end, .end = 2 * huge_.end},
      memory_(small_.end * kHugePageBytes, Mapping::Pages::kSmall),
      descriptors_(small_.end * ((kBlockPages * sizeof(Page)) + sizeof(Block)),
                   Mapping::Pages::kSmall),
      pages_(reinterpret_cast<Page*>(descriptors_.data())),
      blocks_(reinterpret_cast<Block*>(pages_ + (small_.end * kBlockPages))) {
  ::madvise(base(), huge_.end * kHugePageBytes, MADV_HUGEPAGE);
}

void PagePool::preallocate(std::uint64_t bytes, std::size_t threads) {
  if (bytes == 0) return;
  std::atomic<std::uint64_t> begun{0};
  std::vector<std::jthread> touchers(threads);
  for (std::jthread& toucher : touchers) {
    toucher = std::jthread([&] {
      while (begun.fetch_add(kHugePageBytes) < bytes) add_huge_page();
    });
  }
}

Page& PagePool::take(Arena* arena, std::uint8_t size_class, bool immovable) {
  do {
    const std::lock_guard hold(lock_);
    Page* page = first_spare_;
    if (page != nullptr) {
      remove_spare(*page);
      --block_of(*page).spare;
    } else if (page = next_untouched(); page == nullptr) {
      continue;
    }
    ++taken_;
    *page = {.arena = arena,
             .size_class = size_class,
             .immovable = immovable || size_class == kWholePageClass};
    if (page->immovable) ++block_of(*page).immovable;
    return *page;
  } while (touch_huge_page());
  throw std::bad_alloc();
}

void PagePool::give_back(Page& page) {
  const std::lock_guard hold(lock_);
  FARHEAP_CHECK(!page.spare && taken_ > 0);
  --taken_;
  if (page.immovable) --block_of(page).immovable;
  add_spare(page);
}

bool PagePool::add_huge_page() { return is_below_ceiling(kHugePageBytes) && touch_huge_page(); }

bool PagePool::touch_huge_page() {
  std::unique_lock hold(lock_);
  const std::optional<BlockNumber> block = huge_.take();
  if (!block) return false;
  resident_ += kBlockPages;
  hold.unlock();
  // All of it, in case the kernel has no huge page to give.
  for (std::size_t at = 0; at < kHugePageBytes; at += kTouchBytes) {
    touch(base() + (*block * kHugePageBytes) + at);
  }
  touch(pages_of(*block).data());
  hold.lock();
  blocks_[*block].state = Block::State::kInUse;
  for (std::size_t i = kBlockPages; i > 0; --i) add_spare(pages_of(*block)[i - 1]);
  return true;
}

Page* PagePool::take_untouched() {
  if (!is_below_ceiling(kPageBytes)) return nullptr;
  const std::lock_guard hold(lock_);
  Page* page = next_untouched();
  if (page != nullptr) ++taken_;
  return page;
}

Page* PagePool::next_untouched() {
  if (Page* cold = first_cold_) {
    remove_spare(*cold);
    --block_of(*cold).spare;
    --block_of(*cold).cold;
    ++resident_;
    return &(*cold = {});
  }
  if (untouched_.empty()) {
    const std::optional<BlockNumber> block = small_.take();
    if (!block) return nullptr;
    untouched_ = pages_of(*block);
  }
  ++resident_;
  Page& page = untouched_.front() = {};
  untouched_ = untouched_.subspan(1);
  if (untouched_.empty()) block_of(page).state = Block::State::kInUse;
  return &page;
}

void PagePool::add_spare(Page& page, bool cold) {
  page = {.spare = true, .cold = cold};
  Block& block = block_of(page);
  ++block.spare;
  if (cold) ++block.cold;
  if (block.state == Block::State::kVacating) return;
  page.next = std::exchange(cold ? first_cold_ : first_spare_, &page);
  if (page.next != nullptr) page.next->previous = &page;
  if (!cold) ++spare_;
}

void PagePool::remove_spare(Page& page) {
  Page*& first = page.cold ? first_cold_ : first_spare_;
  (page.previous != nullptr ? page.previous->next : first) = page.next;
  if (page.next != nullptr) page.next->previous = page.previous;
  if (!page.cold) least_spare_ = std::min(least_spare_, --spare_);
}

std::uint64_t PagePool::take_idle_bytes() {
  const std::lock_guard hold(lock_);
  return std::exchange(least_spare_, spare_) * kPageBytes;
}

void PagePool::start_vacating_block() {
  const std::lock_guard hold(lock_);
  std::pair<int, BlockNumber> best{-1, 0};
  for (int i = 0; i < kBlockSamples; ++i) {
    if (++last_sample_ >= huge_.next) last_sample_ = std::max(last_sample_, huge_.end);
    if (last_sample_ >= small_.next) last_sample_ = 0;
    const Block& block = blocks_[last_sample_];
    if (block.state != Block::State::kInUse || block.immovable != 0) continue;
    const int bonus = last_sample_ >= huge_.end ? kSmallPagesBonus : 0;
    best = std::max(best, {block.spare + bonus, last_sample_});
  }
  if (best.first < 0) return;
  vacating_.push_back(best.second);
  blocks_[best.second].state = Block::State::kVacating;
  for (Page& page : pages_of(best.second)) {
    if (page.arena == nullptr && page.spare) remove_spare(page);
  }
  ++vacating_count_;
  ++vacatings_begun_;
}

Page* PagePool::page_to_vacate(const Arena* arena) {
  const std::lock_guard hold(lock_);
  for (const BlockNumber block : vacating_) {
    for (Page& page : pages_of(block)) {
      if (page.arena == arena && !page.emptying) return &page;
    }
  }
  return nullptr;
}

bool PagePool::release_some() {
  std::unique_lock hold(lock_);
  const auto empty = std::ranges::find(vacating_, kBlockPages,
                                       [this](BlockNumber each) { return blocks_[each].spare; });
  if (empty == vacating_.end()) return false;
  const BlockNumber number = *empty;
  Block& block = blocks_[number];
  // Small pages take the kernel far longer, so they go a few at a time.
  if (number >= huge_.end && block.released + 1U < kBlockPages) {
    const std::size_t offset = (number * kHugePageBytes) + (block.released++ * kPageBytes);
    hold.unlock();
    memory_.release(offset, kPageBytes);
    return true;
  }
  vacating_.erase(empty);
  --vacating_count_;
  release_block(hold, number);
  return true;
}

// None of its pages is in a list.
void PagePool::release_block(std::unique_lock<SpinLock>& hold, BlockNumber number) {
  const Block block = std::exchange(blocks_[number], {});
  hold.unlock();
  memory_.release(number * kHugePageBytes, kHugePageBytes);
  if (block.split) ::madvise(base() + (number * kHugePageBytes), kHugePageBytes, MADV_HUGEPAGE);
  hold.lock();
  resident_ -= kBlockPages - block.cold;
  (number < huge_.end ? huge_ : small_).released.push_back(number);
}

bool PagePool::release_spare() {
  std::unique_lock hold(lock_);
  if (first_spare_ == nullptr) return false;
  Page& page = *first_spare_;
  Block& block = block_of(page);
  const auto number = static_cast<BlockNumber>(&block - blocks_);
  if (block.spare == kBlockPages) {
    for (Page& each : pages_of(number)) remove_spare(each);
    release_block(hold, number);
    return true;
  }
  remove_spare(page);
  page = {};
  --block.spare;
  const bool splits = number < huge_.end && !std::exchange(block.split, true);
  hold.unlock();
  if (splits) {
    // The kernel frees no part of a huge page until it is split, which MADV_COLD does. It must not
    // then join the parts again.
    ::madvise(base() + (number * kHugePageBytes), kHugePageBytes, MADV_NOHUGEPAGE);
    ::madvise(bytes_of(page), kPageBytes, MADV_COLD);
  }
  memory_.release(bytes_of(page) - base(), kPageBytes);
  hold.lock();
  --resident_;
  add_spare(page, true);
  return true;
}

}  // namespace farheap::server
