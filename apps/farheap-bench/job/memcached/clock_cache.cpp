#include "job/memcached/clock_cache.hpp"

#include "job/checker.hpp"

namespace farheap::bench {

ClockCache::ClockCache(ValuePool& pool, std::size_t budget_bytes)
    : pool_(pool), budget_bytes_(budget_bytes) {
  const std::size_t usual_slots = budget_bytes / cost_bytes(Checker::kMeanValueBytes);
  slots_.reserve(usual_slots + (usual_slots / 6));
}

ClockCache::SlotId ClockCache::pin(std::uint64_t key) {
  const auto [entry, is_new] = index_.try_emplace(key);
  if (is_new) {
    if (unused_.empty()) {
      unused_.push_back(static_cast<SlotId>(slots_.size()));
      slots_.emplace_back();
    }
    entry->second = unused_.back();
    unused_.pop_back();
  }
  Slot& slot = slots_[entry->second];
  slot.key = key;
  slot.referenced = !is_new;
  ++slot.pins;
  return entry->second;
}

void ClockCache::unpin(SlotId id) {
  if (--slots_[id].pins == 0 && slots_[id].value == nullptr) drop(id);
}

void ClockCache::fill(SlotId id, std::string_view value) {
  Slot& slot = slots_[id];
  if (slot.value != nullptr) return;
  slot.value = pool_.allocate(value.size());
  slot.size = static_cast<std::uint32_t>(value.copy(slot.value, value.size()));
  used_bytes_ += cost_bytes(slot.size);
  make_room();
}

void ClockCache::make_room() {
  for (std::size_t steps = 2 * slots_.size();
       steps > 0 && used_bytes_ - leaving_bytes_ > budget_bytes_; --steps) {
    hand_ = hand_ + 1 < slots_.size() ? hand_ + 1 : 0;
    Slot& slot = slots_[hand_];
    if (slot.value == nullptr || slot.pins > 0) continue;
    if (slot.referenced) {
      slot.referenced = false;
    } else if (slot.dirty) {
      slot.leaving = true;
      leaving_bytes_ += cost_bytes(slot.size);
      queue(hand_);
    } else {
      drop(hand_);
    }
  }
}

void ClockCache::queue(SlotId id) {
  slots_[id].queued = true;
  ++slots_[id].pins;
  queued_.push_back(id);
}

void ClockCache::drop(SlotId id) {
  if (slots_[id].value != nullptr) {
    used_bytes_ -= cost_bytes(slots_[id].size);
    pool_.free(slots_[id].bytes());
  }
  index_.erase(slots_[id].key);
  slots_[id] = {};
  unused_.push_back(id);
}

void ClockCache::queue_all_dirty() {
  for (SlotId id = 0; id < slots_.size(); ++id) {
    if (slots_[id].dirty && !slots_[id].queued) queue(id);
  }
}

void ClockCache::take_queued(FunctionRef<void(std::uint64_t, std::string_view)> write) {
  for (const SlotId id : queued_) __builtin_prefetch(slots_[id].value);
  for (const SlotId id : queued_) {
    Slot& slot = slots_[id];
    slot.dirty = false;
    write(slot.key, {slot.value, slot.size});
    writing_.push_back(id);
  }
  queued_.clear();
}

void ClockCache::finish_writes() {
  for (const SlotId id : writing_) {
    Slot& slot = slots_[id];
    slot.queued = false;
    --slot.pins;
    if (!slot.leaving) continue;
    slot.leaving = false;
    leaving_bytes_ -= cost_bytes(slot.size);
    if (!slot.referenced && !slot.dirty && slot.pins == 0) drop(id);
  }
  writing_.clear();
  make_room();
}

std::size_t ClockCache::value_bytes() const {
  std::size_t bytes = 0;
  for (const Slot& slot : slots_) bytes += slot.size;
  return bytes;
}

}  // namespace farheap::bench
