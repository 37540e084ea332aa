// The store's memory: one reserved range of addresses, handed out as pages of one size.
//
// A freed page is reused before a fresh one, so resident memory is the most that was ever in use at
// once, plus a few spare pages that were touched ahead of need. The lower half of the range has
// huge pages, which are quicker to use. The upper half has small ones, because the first touch of a
// huge page cannot be cut short, and on a virtual machine can take over 5 ms.
#pragma once

#include <atomic>
#include <cstdint>

#include "base/mapping.hpp"
#include "server/store/slot.hpp"

namespace farheap::server {

class Arena;

/// Kept apart from the page's bytes, where all descriptors would share a few cache sets.
struct Page {
  Arena* arena;
  Page* previous;
  Page* next;
  std::uint16_t used;        // Slots handed out, plus one while the page is being emptied.
  std::uint16_t carved;      // Slots that have ever been handed out. The rest have no label.
  std::uint16_t first_free;  // A slot's number plus one, or zero.
  std::uint8_t size_class;
  bool emptying;
};

class PagePool {
 public:
  explicit PagePool(std::uint64_t reserved_bytes);
  PagePool(const PagePool&) = delete;
  PagePool& operator=(const PagePool&) = delete;
  ~PagePool() = default;

  /// Touches the first huge pages now, on several threads.
  void preallocate(std::uint64_t bytes, std::size_t threads);

  /// A spare page, or else one that nobody has touched. Throws `std::bad_alloc` when the range is
  /// used up.
  Page& take();
  void give_back(Page& page);

  /// Touches one more huge page, and makes it spare. False if there is none left.
  bool add_huge_page();
  /// A page that nobody has touched, in small pages, or null. Touch it, and give it back.
  Page* take_untouched();

  char* base() const { return memory_.data(); }
  char* bytes_of(const Page& page) const { return base() + ((&page - pages_) * kPageBytes); }
  Page& page_of(const void* slot) const {
    return pages_[static_cast<std::size_t>(static_cast<const char*>(slot) - base()) / kPageBytes];
  }

  std::uint64_t taken_bytes() const { return taken_.load(std::memory_order_relaxed) * kPageBytes; }
  std::uint64_t spare_bytes() const { return spare_.load(std::memory_order_relaxed) * kPageBytes; }
  std::uint64_t touched_bytes() const { return taken_bytes() + spare_bytes(); }

 private:
  void add_spare(Page& page);

  std::size_t half_count_;
  Mapping memory_;
  Mapping descriptors_;
  Page* pages_;

  alignas(kCacheLineBytes) SpinLock lock_;
  Page* first_spare_ = nullptr;
  std::size_t next_huge_ = 0;
  std::size_t next_small_;
  std::atomic<std::uint64_t> taken_{0};
  std::atomic<std::uint64_t> spare_{0};
};

/// Faults a byte's page in. Unlike MADV_POPULATE_WRITE it does not hold the process's lock on its
/// mappings meanwhile, for which another thread's `malloc` may have to wait.
inline void touch(void* byte) { *static_cast<volatile char*>(byte) = 0; }

/// The least that one touch faults in.
inline constexpr std::size_t kTouchBytes = 4096;

}  // namespace farheap::server
