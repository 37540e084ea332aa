// The usual write, for every kind of call: the object is resident, and nobody is in the way.
//
// Each step has one test for all that is rare, and calls a function for that. The usual read is
// `PinTable::try_read`. See journal/lean-hits.md.
#pragma once

#include <utility>

#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"
#include "runtime/memory/pin_table.hpp"

namespace farheap::runtime {

[[gnu::always_inline]] inline PinTable::Pin CoreSpace::try_lock(PinTable& pins, Entry& entry,
                                                                bool counts_as_use) const {
  return gate().try_enter_to_pin(pins) ? pins.try_write(entry, counts_as_use, false)
                                       : PinTable::kBusy;
}

[[gnu::always_inline]] inline bool CoreSpace::is_plain_write(const Entry& entry) const {
  const bool may_move = entry.has(State::kBorrowed | State::kReaders | State::kBiased);
  const bool may_be_refused = life_ != Life::kOpen;
  const bool is_watched = heap_.change_watches().any();
  return !(may_move || may_be_refused || is_watched);
}

[[gnu::always_inline]] inline void CoreSpace::tell_change_watches(const Entry& entry) noexcept {
  if (heap_.change_watches().any()) [[unlikely]]
    tell_change_watches_slowly(entry);
}

[[gnu::always_inline]] inline void CoreSpace::forget_old_value(WritePin& pin) {
  if (std::exchange(pin.kept_, WritePin::Kept::kNothing) == WritePin::Kept::kNothing) return;
  if (OldValue* old = pin.table_->old_value(pin.slot_)) old->clear();
}

[[gnu::always_inline]] inline void CoreSpace::end_write_in_place(PinTable& pins, PinTable::Pin pin,
                                                                 bool changed) noexcept {
  Entry& entry = pins.entry(pin);
  if (changed) {
    tell_change_watches(entry);
    // The child of a fork saves nothing, and its parent's threads may have left any lock held.
    if (!entry.has(State::kDirty) && !heap_.is_inherited()) mark_dirty(pins, entry);
  }
  if (save_requests().has_any()) [[unlikely]]
    save_if_requested(entry);
  entry.change_locked(0, State::kWriter);
  gate().note_changed(pins);
  pins.end_write(pin);
}

[[gnu::always_inline]] inline void CoreSpace::end_write(WritePin& pin) noexcept {
  forget_old_value(pin);
  end_write_in_place(*std::exchange(pin.table_, nullptr), pin.slot_, pin.changed_);
}

}  // namespace farheap::runtime
