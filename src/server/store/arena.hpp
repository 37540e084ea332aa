// One worker's allocator: a log of one-page segments, with the emptiest ones compacted.
//
// Only its worker allocates and compacts. Any thread may free. A few freed slots of each size are
// kept for reuse, so that an overwrite of the same size leaves no garbage.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <span>
#include <vector>

#include "server/store/page_pool.hpp"
#include "server/store/size_classes.hpp"

namespace farheap::server {

class Arena {
 public:
  explicit Arena(PagePool& pool) : pool_(pool) {}

  Slot* allocate(std::size_t bytes);
  static void free(PagePool& pool, std::span<Slot* const> slots);

  bool needs_compaction() const;
  /// The next slot that should move out of the page being emptied, or null.
  Slot* next_to_move();

 private:
  void free_one(Slot* slot);
  void drop(Page& page, std::uint32_t bytes);
  Page& take_page();
  void seal(Page& page);
  void unlist(Page& page);
  Page* choose_victim();

  PagePool& pool_;
  SpinLock lock_;
  Page* head_ = nullptr;
  std::vector<Page*> sealed_;
  std::array<std::vector<Slot*>, (kMaxSharedSlotBytes / kSlotAlignment) + 1> reusable_;
  std::atomic<std::uint64_t> held_bytes_{0};
  std::atomic<std::uint64_t> live_bytes_{0};
  Page* victim_ = nullptr;
  std::size_t victim_offset_ = 0;
  std::uint64_t dice_ = 1;
};

}  // namespace farheap::server
