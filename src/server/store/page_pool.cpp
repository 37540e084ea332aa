#include "server/store/page_pool.hpp"

#include <algorithm>
#include <mutex>
#include <new>
#include <utility>
#include <vector>

namespace farheap::server {
namespace {

constexpr std::size_t kPagesPerHugePage = kHugePageBytes / kPageBytes;
constexpr std::size_t kMaxAheadBytes = std::size_t{32} << 20;

Mapping::Pages pages_for(bool resident) {
  return resident ? Mapping::Pages::kHuge : Mapping::Pages::kSmall;
}

}  // namespace

PagePool::PagePool(std::uint64_t reserved_bytes, bool resident)
    : page_count_(((reserved_bytes / kHugePageBytes) + 1) * kPagesPerHugePage),
      memory_(page_count_ * kPageBytes, pages_for(resident)),
      descriptors_(page_count_ * sizeof(Page), pages_for(resident)),
      pages_(reinterpret_cast<Page*>(descriptors_.data())) {
  if (resident) faulter_ = std::thread([this] { fault_ahead(); });
}

PagePool::~PagePool() {
  if (faulter_.joinable()) {
    closing_ = true;
    ++growth_signal_;
    growth_signal_.notify_one();
    faulter_.join();
  }
}

void PagePool::preallocate(std::uint64_t bytes, std::size_t threads) const {
  if (bytes == 0) return;
  std::atomic<std::uint64_t> next{0};
  std::vector<std::jthread> touchers(threads);
  for (std::jthread& toucher : touchers) {
    toucher = std::jthread([&] {
      for (std::uint64_t at = next.fetch_add(kHugePageBytes); at < bytes;
           at = next.fetch_add(kHugePageBytes)) {
        memory_.populate(at, kHugePageBytes);
      }
    });
  }
}

Page& PagePool::take() {
  std::unique_lock hold(lock_);
  if (free_ == nullptr && touched_ == page_count_) throw std::bad_alloc();
  ++taken_;
  if (Page* page = free_) {
    free_ = page->next;
    return *page;
  }
  const std::uint64_t fresh = touched_++;
  hold.unlock();
  if (fresh % kPagesPerHugePage == 0) {
    ++growth_signal_;
    growth_signal_.notify_one();
  }
  return pages_[fresh];
}

void PagePool::give_back(Page& page) {
  const std::lock_guard hold(lock_);
  --taken_;
  page.next = std::exchange(free_, &page);
}

// The first touch of a huge page takes milliseconds, which a worker's reads cannot spare.
void PagePool::fault_ahead() {
  std::size_t faulted_bytes = 0;
  std::uint32_t signal = 0;
  while (!closing_) {
    const std::size_t touched = touched_bytes();
    const std::size_t wanted =
        std::min(touched + std::min(touched / 4, kMaxAheadBytes) + 1, page_count_ * kPageBytes);
    if (faulted_bytes < wanted) {
      // If the workers have overtaken this thread, it skips ahead of them.
      faulted_bytes = std::max(faulted_bytes, touched / kHugePageBytes * kHugePageBytes);
      if (faulted_bytes == memory_.size()) return;
      memory_.populate(faulted_bytes, kHugePageBytes);
      faulted_bytes += kHugePageBytes;
    } else {
      growth_signal_.wait(signal);
      signal = growth_signal_;
    }
  }
}

}  // namespace farheap::server
