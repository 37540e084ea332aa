#include "base/mapping.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>

#include "base/check.hpp"
#include "base/system_error.hpp"
#include "base/units.hpp"

namespace farheap {
namespace {

std::size_t page_bytes() { return static_cast<std::size_t>(sysconf(_SC_PAGESIZE)); }
std::size_t round_down(std::size_t value, std::size_t step) { return value / step * step; }
std::size_t round_up(std::size_t value, std::size_t step) {
  return round_down(value + step - 1, step);
}

}  // namespace

void prepare_to_fill(char* begin, std::size_t bytes) {
  const auto address = reinterpret_cast<std::uintptr_t>(begin);
  const std::size_t first = round_up(address, kHugePageBytes);
  const std::size_t end = round_down(address + bytes, kHugePageBytes);
  if (first >= end) return;
  // The advice is taken back, or a later small use of these addresses would cost a huge page.
  for (const int advice : {MADV_HUGEPAGE, MADV_POPULATE_WRITE, MADV_NOHUGEPAGE}) {
    madvise(begin + (first - address), end - first, advice);
  }
}

void append_to_large(std::string& text, std::string_view more, std::size_t final_bytes) {
  const auto end = reinterpret_cast<std::uintptr_t>(text.data() + text.size());
  const std::size_t start = text.size() + (-end % kHugePageBytes);
  if (start < text.size() + more.size() && start >= kHugePageBytes / 8 &&
      start + kHugePageBytes <= final_bytes) {
    prepare_to_fill(text.data() + start, kHugePageBytes);
  }
  text.append(more);
}

void free_large(std::string& text) {
  if (text.capacity() >= kMiB) {
    const auto address = reinterpret_cast<std::uintptr_t>(text.data());
    const std::size_t first = round_up(address, page_bytes());
    const std::size_t end = round_down(address + text.capacity(), page_bytes());
    madvise(text.data() + (first - address), end - first, MADV_DONTNEED);
  }
  std::string().swap(text);
}

Mapping::Mapping(std::size_t bytes, Pages pages, Use use) {
  if (bytes == 0) return;
  const std::size_t length = round_up(bytes, page_bytes());
  const std::size_t slack = bytes >= kHugePageBytes ? kHugePageBytes : 0;
  void* start = mmap(nullptr, length + slack, use == Use::kAll ? PROT_READ | PROT_WRITE : PROT_NONE,
                     MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (start == MAP_FAILED) throw_errno("cannot map " + format_bytes(bytes) + " of memory");
  data_ = static_cast<char*>(start);
  bytes_ = bytes;
  if (slack != 0) {
    const auto address = reinterpret_cast<std::uintptr_t>(start);
    const std::size_t head = round_up(address, kHugePageBytes) - address;
    data_ += head;
    if (head != 0) munmap(start, head);
    munmap(data_ + length, slack - head);
  }
  // Only advice: the memory works the same on a kernel without huge pages.
  madvise(data_, length, pages == Pages::kHuge ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
  madvise(data_, length, MADV_WIPEONFORK);
}

void Mapping::keep_on_fork() const { madvise(data_, bytes_, MADV_KEEPONFORK); }

Mapping::~Mapping() {
  if (data_ != nullptr) munmap(data_, bytes_);
}

void Mapping::populate(std::size_t offset, std::size_t bytes) const {
  FARHEAP_CHECK(offset + bytes <= bytes_);
  const std::size_t first = round_down(offset, page_bytes());
  madvise(data_ + first, offset + bytes - first, MADV_POPULATE_WRITE);
}

void Mapping::touch(std::size_t offset, std::size_t bytes) const {
  FARHEAP_CHECK(offset + bytes <= bytes_);
  const std::size_t step = page_bytes();
  for (std::size_t at = round_down(offset, step); at < offset + bytes; at += step) {
    char zero = 0;  // This writes to the page, but never changes it.
    std::atomic_ref(data_[at]).compare_exchange_strong(zero, 0);
  }
}

void Mapping::release(std::size_t offset, std::size_t bytes) const {
  FARHEAP_CHECK(offset + bytes <= bytes_);
  const std::size_t first = round_up(offset, page_bytes());
  const std::size_t end = round_down(offset + bytes, page_bytes());
  // The first call refuses pages that the program has locked.
  if (first >= end || madvise(data_ + first, end - first, MADV_DONTNEED) == 0 ||
      madvise(data_ + first, end - first, MADV_DONTNEED_LOCKED) == 0) {
    return;
  }
  // The second came with Linux 5.18. Before that, the pages are unlocked until their next use.
  munlock(data_ + first, end - first);
  FARHEAP_CHECK(madvise(data_ + first, end - first, MADV_DONTNEED) == 0);
  mlock2(data_ + first, end - first, MLOCK_ONFAULT);
}

// Each call holds up the process's page faults, so it goes in steps that grow with the range.
void OpenRange::extend_to(std::size_t bytes) {
  if (bytes <= open_bytes_) return;
  FARHEAP_CHECK(bytes <= most_bytes_);
  const std::size_t step = bytes < kHugePageBytes / 8 ? kHugePageBytes / 64 : kHugePageBytes;
  const std::size_t end = std::min(round_up(bytes + (bytes / 64), step), most_bytes_);
  FARHEAP_CHECK(mprotect(begin_ + open_bytes_, end - open_bytes_, PROT_READ | PROT_WRITE) == 0);
  open_bytes_ = end;
}

}  // namespace farheap
