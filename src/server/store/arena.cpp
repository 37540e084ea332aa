#include "server/store/arena.hpp"

#include <algorithm>
#include <mutex>

#include "base/check.hpp"

namespace farheap::server {
namespace {

// Holes are left alone while they are under this fraction of the arena: new objects refill them.
constexpr std::uint64_t kToleratedHoleDivisor = 64;
constexpr std::uint64_t kToleratedPages = 16;
constexpr std::uint32_t kRecycledBytes = 24 << 10;  // Of each size.
constexpr int kVictimSamples = 8;
constexpr std::size_t kAheadBytes = 6 * kCacheLineBytes;

constexpr auto kSlotsPerPage = [] {
  std::array<std::uint16_t, kSizeClassCount> slots{};
  for (std::size_t i = 0; i < slots.size(); ++i) slots[i] = kPageBytes / kClassBytes[i];
  return slots;
}();

std::int64_t hole_bytes_of(const Page& page) {
  return std::int64_t{kSlotsPerPage[page.size_class] - page.used} * kClassBytes[page.size_class];
}

void add(std::atomic<std::uint64_t>& guarded, std::uint64_t amount) {
  guarded.store(guarded.load(std::memory_order_relaxed) + amount, std::memory_order_relaxed);
}

}  // namespace

Slot* Arena::carve(std::size_t index) {
  SizeClass& size_class = classes_[index];
  const std::lock_guard hold(lock_);
  if (size_class.newest == nullptr) {
    Page& fresh = pool_.take(this, static_cast<std::uint8_t>(index), slots_ == Slots::kFixed);
    add(held_bytes_, kPageBytes);
    count_holes(size_class, hole_bytes_of(fresh));
    link(fresh);
  }
  Page& page = *size_class.newest;
  Slot* slot = nullptr;
  if (page.first_free != 0) {
    slot = slot_at(page, page.first_free - 1);
    page.first_free = static_cast<std::uint16_t>(slot->owner());
  } else {
    slot = slot_at(page, page.carved++);
  }
  count_holes(size_class, -std::int64_t{kClassBytes[index]});
  if (++page.used == kSlotsPerPage[index]) unlink(page);
  // The next hole may be an old one that has left the cache.
  if (const Page* next = size_class.newest; next != nullptr && index != kWholePageClass) {
    const std::size_t number = next->first_free != 0 ? next->first_free - 1 : next->carved;
    prefetch_bytes(slot_at(*next, number), std::min<std::size_t>(kClassBytes[index], kAheadBytes));
  }
  return slot;
}

void Arena::recycle(std::span<Slot* const> slots, std::vector<Slot*>& rest) {
  for (const Slot* slot : slots) prefetch_for_read(&pool_.page_of(slot));
  for (Slot* slot : slots) {
    const Page& page = pool_.page_of(slot);
    std::uint8_t& count = recycled_counts_[page.size_class];
    if (page.arena != this || page.emptying || count == kMostRecycled ||
        count * kClassBytes[page.size_class] > kRecycledBytes) {
      rest.push_back(slot);
      continue;
    }
    recycled_[page.size_class][count++] = slot;
    slot->label(SlotKind::kFree, 0);
  }
}

void Arena::free(PagePool& pool, std::span<Slot* const> slots) {
  while (!slots.empty()) {
    Arena& arena = *pool.page_of(slots.front()).arena;
    const std::lock_guard hold(arena.lock_);
    for (; !slots.empty() && pool.page_of(slots.front()).arena == &arena;
         slots = slots.subspan(1)) {
      arena.free_one(slots.front());
    }
  }
}

bool Arena::try_share(PagePool& pool, const Slot* whole_page) {
  Page& page = pool.page_of(whole_page);
  const std::lock_guard hold(page.arena->lock_);
  FARHEAP_CHECK(page.size_class == kWholePageClass && page.used > 0);
  if (page.used == UINT16_MAX) return false;
  ++page.used;
  return true;
}

void Arena::free_one(Slot* slot) {
  Page& page = pool_.page_of(slot);
  FARHEAP_CHECK(page.used > 0);
  if (page.size_class == kWholePageClass && page.used > 1) {
    --page.used;
    return;
  }
  const std::uint32_t slot_bytes = kClassBytes[page.size_class];
  const auto offset =
      static_cast<std::uint32_t>(reinterpret_cast<char*>(slot) - pool_.bytes_of(page));
  slot->label(SlotKind::kFree, page.first_free);
  page.first_free = static_cast<std::uint16_t>((offset / slot_bytes) + 1);
  if (!page.emptying && page.used < kSlotsPerPage[page.size_class]) unlink(page);
  --page.used;
  if (!page.emptying) count_holes(classes_[page.size_class], slot_bytes);
  if (page.used == 0) {
    release(page);
  } else if (!page.emptying) {
    link(page);
  }
}

bool Arena::needs_compaction() const {
  const std::uint64_t held_pages = held_bytes_.load(std::memory_order_relaxed) / kPageBytes;
  return victim_ != nullptr || pool_.vacatings_begun() != vacatings_seen_ ||
         spare_pages_.load(std::memory_order_relaxed) >
             std::max(held_pages / kToleratedHoleDivisor, kToleratedPages);
}

Slot* Arena::next_to_move() {
  const std::lock_guard hold(lock_);
  if (victim_ == nullptr) {
    victim_ = choose_victim();
    victim_position_ = 0;
    if (victim_ == nullptr) return nullptr;
  }
  while (victim_position_ < victim_->carved) {
    Slot* slot = slot_at(*victim_, victim_position_++);
    prefetch_bytes(slot_at(*victim_, victim_position_), kClassBytes[victim_->size_class]);
    if (slot->kind() != SlotKind::kFree) return slot;
  }
  // Whatever is left in it has been retired, and the last of those frees releases the page.
  if (--victim_->used == 0) release(*victim_);
  victim_ = nullptr;
  return nullptr;
}

Page* Arena::choose_victim() {
  const std::uint64_t vacatings_begun = pool_.vacatings_begun();
  Page* victim = vacatings_begun != vacatings_seen_ ? pool_.page_to_vacate(this) : emptiest_page();
  if (victim == nullptr) {
    vacatings_seen_ = vacatings_begun;
    return nullptr;
  }
  FARHEAP_CHECK(!victim->immovable);
  if (victim->used < kSlotsPerPage[victim->size_class]) unlink(*victim);
  count_holes(classes_[victim->size_class], -hole_bytes_of(*victim));
  victim->emptying = true;
  ++victim->used;
  // A recycled slot must not be handed out once its page is being emptied.
  free_recycled(victim->size_class);
  return victim;
}

Page* Arena::emptiest_page() {
  const SizeClass& worst = *std::ranges::max_element(classes_, {}, &SizeClass::hole_bytes);
  if (worst.hole_bytes < kPageBytes) return nullptr;
  Page* victim = worst.oldest;
  Page* sample = victim;
  for (int i = 0; i < kVictimSamples && sample != nullptr; ++i, sample = sample->previous) {
    if (sample->used < victim->used) victim = sample;
  }
  return victim;
}

void Arena::free_recycled(std::size_t size_class) {
  for (std::uint8_t& count = recycled_counts_[size_class]; count > 0;) {
    free_one(recycled_[size_class][--count]);
  }
}

void Arena::link(Page& page) {
  SizeClass& size_class = classes_[page.size_class];
  page.previous = nullptr;
  page.next = size_class.newest;
  (page.next != nullptr ? page.next->previous : size_class.oldest) = &page;
  size_class.newest = &page;
}

void Arena::unlink(Page& page) {
  SizeClass& size_class = classes_[page.size_class];
  (page.previous != nullptr ? page.previous->next : size_class.newest) = page.next;
  (page.next != nullptr ? page.next->previous : size_class.oldest) = page.previous;
}

void Arena::release(Page& page) {
  if (!page.emptying) count_holes(classes_[page.size_class], -hole_bytes_of(page));
  add(held_bytes_, -kPageBytes);
  pool_.give_back(page);
}

void Arena::count_holes(SizeClass& size_class, std::int64_t bytes) {
  const std::uint64_t pages_before = size_class.hole_bytes / kPageBytes;
  size_class.hole_bytes += bytes;
  add(spare_pages_, (size_class.hole_bytes / kPageBytes) - pages_before);
}

Slot* Arena::slot_at(const Page& page, std::size_t number) const {
  return reinterpret_cast<Slot*>(pool_.bytes_of(page) + (number * kClassBytes[page.size_class]));
}

}  // namespace farheap::server
