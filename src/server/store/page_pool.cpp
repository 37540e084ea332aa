#include "server/store/page_pool.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <mutex>
#include <new>
#include <thread>
#include <utility>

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

Page& PagePool::take(Arena* arena, std::uint8_t size_class) {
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
    *page = {.arena = arena, .size_class = size_class};
    if (size_class == kWholePageClass) ++block_of(*page).immovable;
    return *page;
  } while (add_huge_page());
  throw std::bad_alloc();
}

void PagePool::give_back(Page& page) {
  const std::lock_guard hold(lock_);
  --taken_;
  if (page.size_class == kWholePageClass) --block_of(page).immovable;
  add_spare(page);
}

bool PagePool::add_huge_page() {
  std::unique_lock hold(lock_);
  const std::optional<BlockNumber> block = huge_.take();
  if (!block) return false;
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
  const std::lock_guard hold(lock_);
  Page* page = next_untouched();
  if (page != nullptr) ++taken_;
  return page;
}

Page* PagePool::next_untouched() {
  if (untouched_.empty()) {
    const std::optional<BlockNumber> block = small_.take();
    if (!block) return nullptr;
    untouched_ = pages_of(*block);
  }
  Page& page = untouched_.front() = {};
  untouched_ = untouched_.subspan(1);
  if (untouched_.empty()) block_of(page).state = Block::State::kInUse;
  return &page;
}

void PagePool::add_spare(Page& page) {
  page = {.spare = true};
  Block& block = block_of(page);
  ++block.spare;
  if (block.state == Block::State::kDoomed) return;
  page.next = std::exchange(first_spare_, &page);
  if (page.next != nullptr) page.next->previous = &page;
  ++spare_;
}

void PagePool::remove_spare(Page& page) {
  (page.previous != nullptr ? page.previous->next : first_spare_) = page.next;
  if (page.next != nullptr) page.next->previous = page.previous;
  least_spare_ = std::min(least_spare_, --spare_);
}

std::uint64_t PagePool::take_idle_bytes() {
  const std::lock_guard hold(lock_);
  return std::exchange(least_spare_, spare_) * kPageBytes;
}

void PagePool::doom_block() {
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
  doomed_.push_back(best.second);
  blocks_[best.second].state = Block::State::kDoomed;
  for (Page& page : pages_of(best.second)) {
    if (page.arena == nullptr && page.spare) remove_spare(page);
  }
  ++doomed_count_;
  ++dooms_;
}

Page* PagePool::doomed_page_of(const Arena* arena) {
  const std::lock_guard hold(lock_);
  for (const BlockNumber block : doomed_) {
    for (Page& page : pages_of(block)) {
      if (page.arena == arena && !page.emptying) return &page;
    }
  }
  return nullptr;
}

bool PagePool::release_some() {
  std::unique_lock hold(lock_);
  const auto empty = std::ranges::find(doomed_, kBlockPages,
                                       [this](BlockNumber each) { return blocks_[each].spare; });
  if (empty == doomed_.end()) return false;
  const BlockNumber number = *empty;
  Block& block = blocks_[number];
  Half& half = number < huge_.end ? huge_ : small_;
  // Small pages take the kernel far longer, so they go a few at a time.
  const std::size_t count = &half == &huge_ ? kBlockPages : 1;
  hold.unlock();
  memory_.release((number * kHugePageBytes) + (block.released * kPageBytes), count * kPageBytes);
  hold.lock();
  block.released += count;
  if (block.released < kBlockPages) return true;
  block = {};
  half.released.push_back(number);
  std::erase(doomed_, number);
  --doomed_count_;
  return true;
}

}  // namespace farheap::server
