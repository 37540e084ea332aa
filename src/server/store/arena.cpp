#include "server/store/arena.hpp"

#include <mutex>

#include "server/store/leaf.hpp"

namespace farheap::server {
namespace {

// The most garbage that still leaves 256-byte values under 1.3 bytes a byte.
constexpr std::uint64_t kToleratedGarbageDivisor = 11;
constexpr std::size_t kReusableSlots = 64;
constexpr int kVictimSamples = 32;

std::uint32_t rounded(std::size_t bytes) {
  if (bytes > kMaxSharedSlotBytes) return kPageBytes;
  return (bytes + kSlotAlignment - 1) / kSlotAlignment * kSlotAlignment;
}

std::uint32_t size_of(const Slot* slot) {
  switch (slot->kind()) {
    case SlotKind::kObject:
      return rounded(static_cast<const Object*>(slot)->slot_bytes());
    case SlotKind::kPiece:
      return rounded(sizeof(Piece) + static_cast<const Piece*>(slot)->size);
    case SlotKind::kLeaf:
      return rounded(sizeof(Leaf) +
                     (static_cast<const Leaf*>(slot)->capacity * sizeof(Leaf::Entry)));
    default:
      return slot->owner();
  }
}

void add(std::atomic<std::uint64_t>& guarded, std::uint64_t amount) {
  guarded.store(guarded.load(std::memory_order_relaxed) + amount, std::memory_order_relaxed);
}

}  // namespace

Slot* Arena::allocate(std::size_t bytes) {
  const std::uint32_t size = rounded(bytes);
  const std::lock_guard hold(lock_);
  if (size < kPageBytes && !reusable_[size / kSlotAlignment].empty()) {
    Slot* slot = reusable_[size / kSlotAlignment].back();
    reusable_[size / kSlotAlignment].pop_back();
    return slot;
  }
  if (size < kPageBytes && (head_ == nullptr || head_->filled_bytes + size > kPageBytes)) {
    if (head_ != nullptr) seal(*head_);
    head_ = &take_page();
  }
  Page& page = size < kPageBytes ? *head_ : take_page();
  char* start = pool_.bytes_of(page) + page.filled_bytes;
  prefetch_bytes(start + 1024, std::min<std::size_t>(size, 512));
  page.filled_bytes += size;
  page.live_bytes += size;
  add(live_bytes_, size);
  if (size == kPageBytes) seal(page);
  return reinterpret_cast<Slot*>(start);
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

void Arena::free_one(Slot* slot) {
  Page& page = pool_.page_of(slot);
  const std::uint32_t size = size_of(slot);
  slot->label(SlotKind::kFree, size);
  if (size < kPageBytes && !page.emptying &&
      reusable_[size / kSlotAlignment].size() < kReusableSlots) {
    reusable_[size / kSlotAlignment].push_back(slot);
    return;
  }
  add(live_bytes_, -std::uint64_t{size});
  drop(page, size);
}

void Arena::drop(Page& page, std::uint32_t bytes) {
  page.live_bytes -= bytes;
  if (page.live_bytes != 0) return;
  if (!page.emptying) unlist(page);
  add(held_bytes_, -kPageBytes);
  pool_.give_back(page);
}

bool Arena::needs_compaction() const {
  const std::uint64_t held = held_bytes_.load(std::memory_order_relaxed);
  return victim_ != nullptr || held - live_bytes_.load(std::memory_order_relaxed) >
                                   (held / kToleratedGarbageDivisor) + (16 * kPageBytes);
}

Slot* Arena::next_to_move() {
  const std::lock_guard hold(lock_);
  if (victim_ == nullptr) {
    victim_ = choose_victim();
    victim_offset_ = 0;
    if (victim_ == nullptr) return nullptr;
  }
  while (victim_offset_ < victim_->filled_bytes) {
    char* start = pool_.bytes_of(*victim_) + victim_offset_;
    auto* slot = reinterpret_cast<Slot*>(start);
    prefetch_bytes(start + 1024, size_of(slot));
    victim_offset_ += size_of(slot);
    if (slot->kind() != SlotKind::kFree) return slot;
  }
  drop(*victim_, 1);
  victim_ = nullptr;
  return nullptr;
}

Page* Arena::choose_victim() {
  Page* victim = nullptr;
  for (int i = 0; i < kVictimSamples && !sealed_.empty(); ++i) {
    dice_ = (dice_ * 6364136223846793005U) + 1;
    Page* sample = sealed_[(dice_ >> 33) % sealed_.size()];
    if (victim == nullptr || sample->live_bytes < victim->live_bytes) victim = sample;
  }
  if (victim == nullptr || victim->live_bytes >= kPageBytes) return nullptr;
  unlist(*victim);
  victim->emptying = true;
  ++victim->live_bytes;
  for (std::size_t units = 0; units < reusable_.size(); ++units) {
    const auto gone =
        std::erase_if(reusable_[units], [&](Slot* slot) { return &pool_.page_of(slot) == victim; });
    victim->live_bytes -= gone * units * kSlotAlignment;
    add(live_bytes_, -(gone * units * kSlotAlignment));
  }
  return victim;
}

Page& Arena::take_page() {
  Page& page = pool_.take();
  page = Page{.arena = this, .live_bytes = 1};
  add(held_bytes_, kPageBytes);
  return page;
}

void Arena::seal(Page& page) {
  page.place = static_cast<std::uint32_t>(sealed_.size());
  sealed_.push_back(&page);
  drop(page, 1);
}

void Arena::unlist(Page& page) {
  sealed_.back()->place = page.place;
  sealed_[page.place] = sealed_.back();
  sealed_.pop_back();
}

}  // namespace farheap::server
