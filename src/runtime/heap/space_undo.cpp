// How a space saves past a write in progress, or undoes one that `exit` has cut short.
#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include "base/pause_point.hpp"
#include "base/units.hpp"
#include "farheap/errors.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"
#include "runtime/heap/large_copies.hpp"
#include "runtime/memory/snapshots.hpp"

namespace farheap::runtime {
namespace {

// These copies lie outside the budget, and keep their buffers.
constexpr std::size_t kMostSpareValueBytes = 4096;
constexpr PinTable::Pin kMostSpareValues = 16;

}  // namespace

void CoreSpace::keep_old_size(WritePin& pin) {
  pin.kept_ = WritePin::Kept::kSize;
  PinTable& pins = *pin.table_;
  if (pin.changed_ || heap_.is_inherited()) return;
  OldValue& old = pins.make_old_value(pin.slot_);
  old.exists = pin.exists_;
  old.size_bytes = pin.bytes_.size();
  old.space = this;
  old.try_restore = [](CoreSpace& space, PinTable& table, PinTable::Pin slot) {
    return space.try_restore(table, slot);
  };
  old.try_leave_to_pool = [](CoreSpace& space, PinTable& table, PinTable::Pin slot) {
    return space.try_leave_old_value_to_pool(table, slot);
  };
}

[[gnu::flatten]] void CoreSpace::keep_old_value(WritePin& pin) {
  // The child of a fork saves nothing, and its parent's threads may have left any lock held.
  if (heap_.is_inherited()) return;
  if (pin.kept_ == WritePin::Kept::kNothing) keep_old_size(pin);
  OldValue* const old = pin.table_->old_value(pin.slot_);
  if (old != nullptr && old->exists && !try_copy_old_value(pin, *old)) {
    if (!temporary_ && pin.table_->entry(pin.slot_).has(State::kDirty)) save_old_value(pin);
    old->clear();
  }
  pin.kept_ = WritePin::Kept::kAll;
}

// With no room for a copy here, the pool can keep the earlier write, unless that has grown since.
[[gnu::noinline]] void CoreSpace::save_old_value(WritePin& pin) {
  Entry& entry = pin.table_->entry(pin.slot_);
  if (pin.changed_ || !wait_while_pool_saves(heap_, [] { return false; })) {
    heap_.check_owned();
    throw BudgetExceeded(fmt::format(
        "a write guard cannot give out a value of {}, because that is unsaved and there is no room "
        "to keep a copy; nothing was changed, so release the guard and flush, or raise the budget",
        format_bytes(entry.value_bytes())));
  }
  save(entry, hash(entry.key()), Saver::kCaller, true);
}

bool CoreSpace::try_copy_old_value(const WritePin& pin, OldValue& old) {
  const std::string_view value = pin.view().substr(0, old.size_bytes);
  if (value.size() != old.size_bytes) return false;
  if (value.size() <= kMostSpareValueBytes && pin.slot_ < kMostSpareValues) {
    if (old.spare.size() < value.size()) old.spare.resize(value.size());
    value.copy(old.spare.data(), value.size());
  } else {
    pause_point("undo.borrowing_room");
    const bool is_unsaved = !temporary_ && pin.table_->entry(pin.slot_).has(State::kDirty);
    old.lent = engine_.try_lend(value.size(), /*may_pass_share=*/is_unsaved);
    if (!old.lent) return false;
    value.copy(old.lent.get(), value.size());
  }
  return old.has_bytes = true;
}

void CoreSpace::save_earlier_write(PinTable& pins, PinTable::Pin slot) {
  Entry& entry = pins.entry(slot);
  const std::string_view key = entry.key();
  // A barrier asks for a clean object too, if it has an erasure of it to release.
  if (temporary_ || !(entry.has(State::kDirty) || save_requests().asks_for(key))) return;
  Outbox::Copy copy{{&entry, hash(key)}, &source_};
  Outbox::Copy::Content earlier{};
  if (const char* const before = pins.value_before_visitor(slot)) {
    earlier = {true, {before, entry.value_bytes()}};
    copy.earlier = &earlier;
  } else if (pins.is_changed(slot)) {
    const OldValue* const old = pins.old_value(slot);
    if (old == nullptr) return;
    const std::string_view value =
        old->has_bytes ? old->bytes() : entry.value().substr(0, old->size_bytes);
    if (value.size() != old->size_bytes) return;
    earlier = {old->exists, value};
    copy.earlier = &earlier;
  }
  heap_.outbox().save({&copy, 1}, Saver::kBarrier, false);
  count_copies({&copy, 1});
  save_requests().note_saved(key, [&] { return !is_stale(entry); });
}

// Saving the earlier write of a value that has changed size would spend the credit for the new
// size.
bool CoreSpace::try_leave_old_value_to_pool(PinTable& pins, PinTable::Pin slot) {
  OldValue& old = *pins.old_value(slot);
  if (!is_open() || pins.entry(slot).value_bytes() != old.size_bytes) return false;
  save_earlier_write(pins, slot);
  old.clear();
  return true;
}

bool CoreSpace::try_save_first_past_callback(std::string_view key) {
  bool is_found = false;
  PinTable::look_at_guards(store_.arena.whole(), [&](PinTable& pins, PinTable::Pin slot) {
    Entry& entry = pins.entry(slot);
    if (!pins.is_in_callback(slot) || !entry.is(index(), key)) return;
    is_found = true;
    Outbox::Copy copy{{&entry, hash(key)}, &source_};
    if (entry.has(State::kHeld) || (!entry.has(State::kDirty) && is_saved(copy))) return;
    heap_.outbox().save_first(copy);
    count_copies({&copy, 1});
    mark_unsaved();
  });
  return is_found;
}

void CoreSpace::save_all_even_under_pins() {
  if (Caller::current().write_pins() == 0) return save_all();
  check_open();
  if (writes_ == Writes::kSaved) return;
  heap_.barrier().flush({.scope = Flush::Scope::kContainer,
                         .container = this,
                         .try_save_held = [this](std::string_view key) {
                           return try_save_first_past_callback(key);
                         }});
}

// It cannot wait, so it takes what room and credit it needs, whether or not they are to be had.
bool CoreSpace::try_restore(PinTable& pins, PinTable::Pin slot) {
  if (heap_.is_inherited()) return false;
  const OldValue& old = *pins.old_value(slot);
  Entry& entry = pins.entry(slot);
  WritePin pin = make_write_pin(pins, {&entry, slot});
  const absl::Cleanup leave_locked = [&] { pin.table_ = nullptr; };
  const std::string_view value = old.has_bytes ? old.bytes() : pin.view().substr(0, old.size_bytes);
  if (value.size() != old.size_bytes) return false;
  // Another thread may still be writing through what the guard gave it, so that memory is left.
  const bool is_given_out = pin.exists_ && (old.has_bytes || !old.exists);
  Entry* fresh = nullptr;
  const auto allocate = [&](Urgency urgency) {
    return store_.log.try_allocate(Queue::kProbation, urgency, pins.thread_number(), index(),
                                   entry.key(), value.size());
  };
  if (entry.bytes_with(value.size()) > entry.bytes()) {
    fresh = allocate(Urgency::kOverdraft);
    if (fresh == nullptr) return false;
  } else if (is_given_out) {
    fresh = allocate(Urgency::kLateReadMiss);
    if (fresh == nullptr) fresh = engine_.try_overdraw(room_for(entry.key(), value.size()));
    if (fresh == nullptr) return false;
  } else if (old.exists == pin.exists_ && value.size() == pin.view().size()) {
    return true;
  }
  if (fresh == nullptr) pins.revoke_reads([&](const Entry& read) { return shows(read, entry); });
  const std::uint64_t hash = this->hash(entry.key());
  heap_.refund(hash, charged_bytes(entry));
  entry.change_locked(0, State::kCharged);
  const bool is_charged =
      old.exists && entry.has(State::kDirty) &&
      heap_.try_charge(*this, hash, protocol::footprint(entry.key().size(), value.size()));
  // It stays for good, as a snapshot of nothing but itself with one reader.
  if (fresh != nullptr) ++entry.state;
  apply_resize(pin, value.size(), value, fresh, is_charged);
  if (fresh != nullptr) Snapshots::follow(*fresh, entry);
  if (!old.exists) {
    erase(pin);
    Entry& erased = pins.entry(slot);
    // It may have cancelled a held erasure.
    if (!erased.has(State::kDirty)) mark_dirty(pins, erased);
  }
  return true;
}

}  // namespace farheap::runtime
