#include "agents/prefetch_queue.hpp"

#include <algorithm>
#include <utility>

#include "base/spin_lock.hpp"

namespace farheap::agents {
namespace {

constexpr std::size_t kPageBytes = 4096;

void prefetch_line(std::uintptr_t address) {
  __builtin_prefetch(reinterpret_cast<const void*>(address), 0, 2);  // NOLINT(*-no-int-to-ptr)
}

}  // namespace

void PrefetchQueue::restart() {
  expected_steps_ = std::max<std::size_t>(std::exchange(steps_, 0), 1);
  ranges_.clear();
  next_range_ = lines_ = 0;
}

void PrefetchQueue::add(std::string_view bytes) {
  const auto start = reinterpret_cast<std::uintptr_t>(bytes.data());
  const Lines& lines = ranges_.emplace_back(Lines{start & -kCacheLineBytes, start + bytes.size()});
  lines_ += (lines.end - lines.next) / kCacheLineBytes + 1;
  // Prefetches are also dropped while the processor looks for their page.
  for (std::uintptr_t at = lines.next; at < lines.end; at = (at | (kPageBytes - 1)) + 1) {
    prefetch_line(at);
  }
}

void PrefetchQueue::step() {
  ++steps_;
  for (std::size_t count = lines_ / expected_steps_ + 1;
       count > 0 && next_range_ < ranges_.size();) {
    Lines& lines = ranges_[next_range_];
    std::uintptr_t at = lines.next;
    for (; count > 0 && at < lines.end; --count, at += kCacheLineBytes) prefetch_line(at);
    lines.next = at;
    if (at >= lines.end) ++next_range_;
  }
}

}  // namespace farheap::agents
