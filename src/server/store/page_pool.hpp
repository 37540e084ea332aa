// The store's memory: one reserved range of addresses, handed out as pages of one size.
//
// A freed page is reused before a fresh one is touched, so resident memory is the most that was
// ever in use at once, plus a short stretch that is faulted in ahead of need.
#pragma once

#include <atomic>
#include <cstdint>
#include <thread>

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
  /// With `resident`, the memory is huge pages that a background thread faults in.
  PagePool(std::uint64_t reserved_bytes, bool resident);
  ~PagePool();
  PagePool(const PagePool&) = delete;
  PagePool& operator=(const PagePool&) = delete;

  /// Faults the first pages in now, on several threads.
  void preallocate(std::uint64_t bytes, std::size_t threads) const;

  /// Throws `std::bad_alloc` when the range is used up.
  Page& take();
  void give_back(Page& page);

  char* base() const { return memory_.data(); }
  char* bytes_of(const Page& page) const { return base() + ((&page - pages_) * kPageBytes); }
  Page& page_of(const void* slot) const {
    return pages_[static_cast<std::size_t>(static_cast<const char*>(slot) - base()) / kPageBytes];
  }

  /// The bytes of all pages that have ever been taken.
  std::uint64_t touched_bytes() const {
    return touched_.load(std::memory_order_relaxed) * kPageBytes;
  }
  std::uint64_t taken_bytes() const { return taken_.load(std::memory_order_relaxed) * kPageBytes; }

 private:
  void fault_ahead();

  std::size_t page_count_;
  Mapping memory_;
  Mapping descriptors_;
  Page* pages_;

  SpinLock lock_;
  Page* free_ = nullptr;
  std::atomic<std::uint64_t> touched_{0};
  std::atomic<std::uint64_t> taken_{0};

  std::atomic<std::uint32_t> growth_signal_{0};
  std::atomic<bool> closing_{false};
  std::thread faulter_;
};

}  // namespace farheap::server
