// One worker's allocator: pages cut into slots of one size each.
//
// Only its worker allocates and compacts. Any thread may free. An overwritten slot is the next one
// handed out, so an overwrite lands in memory that is already in the cache. Emptying a page moves
// its slots into the holes of others, so compaction copies at most one byte for each that it frees.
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
  /// An arena of fixed slots is never compacted and recycles nothing, so any thread may allocate.
  enum class Slots : std::uint8_t { kMovable, kFixed };

  explicit Arena(PagePool& pool, Slots slots = Slots::kMovable) : pool_(pool), slots_(slots) {}

  /// `bytes` is at most a page. The caller labels the slot before it next compacts.
  Slot* allocate(std::size_t bytes) {
    const std::size_t size_class = size_class_of(bytes);
    std::uint8_t& recycled = recycled_counts_[size_class];
    return recycled > 0 ? recycled_[size_class][--recycled] : carve(size_class);
  }
  /// Returns each slot to the arena that it came from.
  static void free(PagePool& pool, std::span<Slot* const> slots);
  /// Keeps a slot that is a whole page until it has been freed once more. False if too many do.
  static bool try_share(PagePool& pool, const Slot* whole_page);

  /// For the arena's own worker: keeps slots that are still in the cache for its next allocations.
  /// It adds those that must be freed instead to `rest`.
  void recycle(std::span<Slot* const> slots, std::vector<Slot*>& rest);

  /// What compaction could free. For any thread.
  std::uint64_t spare_bytes() const {
    return spare_pages_.load(std::memory_order_relaxed) * kPageBytes;
  }
  bool needs_compaction() const;
  /// The next slot that should move out of the page being emptied, or null. It may be dead already.
  /// It stays readable until the next call.
  Slot* next_to_move();

 private:
  struct SizeClass {
    Page* newest = nullptr;  // The pages that have room, by when they last gained some.
    Page* oldest = nullptr;
    std::uint64_t hole_bytes = 0;
  };

  static constexpr std::size_t kMostRecycled = 64;

  Slot* carve(std::size_t index);
  void free_one(Slot* slot);
  void link(Page& page);
  void unlink(Page& page);
  void release(Page& page);
  void count_holes(SizeClass& size_class, std::int64_t bytes);
  Page* choose_victim();
  Page* emptiest_page();
  void free_recycled(std::size_t size_class);
  Slot* slot_at(const Page& page, std::size_t number) const;

  PagePool& pool_;
  const Slots slots_;
  SpinLock lock_;
  std::array<SizeClass, kSizeClassCount> classes_;
  std::array<std::uint8_t, kSizeClassCount> recycled_counts_{};
  /// Their pages count them as used. One more in each row spreads the rows over the cache's sets.
  std::array<std::array<Slot*, kMostRecycled + 1>, kSizeClassCount> recycled_;
  std::atomic<std::uint64_t> held_bytes_{0};
  std::atomic<std::uint64_t> spare_pages_{0};  // What compaction could gain.
  Page* victim_ = nullptr;
  std::size_t victim_position_ = 0;
  std::uint64_t vacatings_seen_ = 0;  // It has no page to empty in the blocks up to this count.
};

}  // namespace farheap::server
