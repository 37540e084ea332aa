#include "server/store/page_pool.hpp"

#include <sys/mman.h>

#include <mutex>
#include <new>
#include <thread>
#include <utility>
#include <vector>

namespace farheap::server {
namespace {

constexpr std::size_t kPagesPerHugePage = kHugePageBytes / kPageBytes;

}  // namespace

PagePool::PagePool(std::uint64_t reserved_bytes)
    : half_count_(((reserved_bytes / 2 / kHugePageBytes) + 1) * kPagesPerHugePage),
      memory_(2 * half_count_ * kPageBytes, Mapping::Pages::kSmall),
      descriptors_(2 * half_count_ * sizeof(Page), Mapping::Pages::kSmall),
      pages_(reinterpret_cast<Page*>(descriptors_.data())),
      next_small_(half_count_) {
  ::madvise(base(), half_count_ * kPageBytes, MADV_HUGEPAGE);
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

Page& PagePool::take() {
  for (;;) {
    if (const std::lock_guard hold(lock_); first_spare_ != nullptr) {
      --spare_;
      ++taken_;
      return *std::exchange(first_spare_, first_spare_->next);
    }
    if (Page* fresh = take_untouched()) return *fresh;
    if (!add_huge_page()) throw std::bad_alloc();
  }
}

void PagePool::give_back(Page& page) {
  const std::lock_guard hold(lock_);
  --taken_;
  add_spare(page);
}

bool PagePool::add_huge_page() {
  std::unique_lock hold(lock_);
  if (next_huge_ == half_count_) return false;
  Page* const first = &pages_[std::exchange(next_huge_, next_huge_ + kPagesPerHugePage)];
  hold.unlock();
  // All of it, in case the kernel has no huge page to give.
  for (std::size_t at = 0; at < kHugePageBytes; at += kTouchBytes) touch(bytes_of(*first) + at);
  touch(first);
  hold.lock();
  for (std::size_t i = kPagesPerHugePage; i > 0; --i) add_spare(first[i - 1]);
  return true;
}

Page* PagePool::take_untouched() {
  const std::lock_guard hold(lock_);
  if (next_small_ == 2 * half_count_) return nullptr;
  ++taken_;
  return &pages_[next_small_++];
}

void PagePool::add_spare(Page& page) {
  page.next = std::exchange(first_spare_, &page);
  ++spare_;
}

}  // namespace farheap::server
