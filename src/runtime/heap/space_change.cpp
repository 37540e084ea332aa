// How a space changes its objects.
#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <chrono>
#include <cstring>
#include <utility>

#include "base/pause_point.hpp"
#include "farheap/errors.hpp"
#include "runtime/formats/object_keys.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"
#include "runtime/heap/guarded_wait.hpp"
#include "runtime/heap/hit.hpp"
#include "runtime/heap/large_copies.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {
namespace {

// Keeping within what the pool already holds is free. Anything else is covered in full.
std::uint64_t cost_to_resize(const Entry& entry, std::size_t value_bytes) {
  const bool free =
      !entry.has(State::kCharged | State::kAbsent) && value_bytes <= entry.value_bytes();
  return free ? 0 : protocol::footprint(entry.key().size(), value_bytes);
}

// Were each append to move its value, the dead copies would push live objects out of memory.
bool looks_like_append(const Entry& entry, std::size_t value_bytes, const Arena& arena) {
  constexpr std::size_t kLargestBudgetShare = 8;
  return value_bytes <= entry.value_bytes() + (entry.value_bytes() / Entry::kGrowthSteps / 2) &&
         value_bytes <= arena.limit_bytes() / kLargestBudgetShare;
}

void fill_value(Entry& target, std::size_t value_bytes, std::string_view prefix) {
  if (!prefix.empty() && prefix.data() != target.value_data()) {
    std::memmove(target.value_data(), prefix.data(), prefix.size());
  }
  std::memset(target.value_data() + prefix.size(), 0, value_bytes - prefix.size());
}

}  // namespace

void CoreSpace::check_no_reader(const WritePin& pin) const {
  if (pin.table_->is_reading(pin.table_->entry(pin.slot_))) {
    throw UsageError(
        "an object cannot be erased or freed while its thread or task holds a read guard on it; "
        "copy the value and release the guard first");
  }
}

WritePin CoreSpace::overwrite(std::string_view key, std::optional<std::string_view> value,
                              Access access) {
  check_open();
  check_sizes(key, value ? value->size() : 0);
  PinTable& pins = Scheduler::pins();
  pins.check_outside_group();
  count_access(pins);
  const Lookup lookup{key, hash(key), access == Access::kNormal && value.has_value(), true};

  bool is_lost = false;
  for (Headroom headroom(*this, key, value ? value->size() : 0, access);;) {
    const Pinned pinned = pin_resident(pins, lookup, false);
    WritePin pin;
    if (pinned.pin != kMissing) {
      pin = make_write_pin(pins, pinned);
      check_writable(key);
      sample(lookup.hash, *pinned.entry, Touch::kStore);
      const bool moves =
          value ? must_move(pins, *pinned.entry) : pins.has_readers_of(*pinned.entry);
      if (moves && !move_or_let_go(pin)) continue;
      if (!value) return pin;
    } else {
      headroom.release();
      const std::uint64_t cost = value ? protocol::footprint(key.size(), value->size()) : 0;
      if (is_lost) heap_.charge(*this, lookup.hash, cost);
      if (!value || is_lost || heap_.try_charge(*this, lookup.hash, cost)) {
        absl::Cleanup refund = [&] { heap_.refund(lookup.hash, cost); };
        const Queue queue =
            value ? heap_.fetcher().queue_for(lookup.hash, access,
                                              Entry::bytes_for(key.size(), value->size()))
                  : Queue::kOnce;
        pin = insert_blind(pins, lookup, value, queue);
        if (pin.table_ == nullptr) {
          std::move(refund).Invoke();
          heap_.misses().await_reader(*this, key, lookup.hash);
          continue;
        }
        std::move(refund).Cancel();
        return pin;
      }
      try {
        pin = write(key, access);  // With the old size known, an overwrite may need no credit.
      } catch (const DataLost&) {
        is_lost = true;
        continue;
      }
    }
    if (try_resize(pin, headroom, *value)) return pin;
    pin.reset();
    headroom.wait();
  }
}

WritePin CoreSpace::put(Headroom& headroom, std::string_view value) {
  check_open();
  PinTable& pins = Scheduler::pins();
  const Lookup lookup{headroom.key(), hash(headroom.key()), true, true};
  count_access(pins);
  if (const Pinned pinned = pin_resident(pins, lookup, false); pinned.pin != kMissing) {
    WritePin pin = make_write_pin(pins, pinned);
    check_writable(lookup.key);
    sample(lookup.hash, *pinned.entry, Touch::kStore);
    if (!must_move(pins, *pinned.entry) && try_resize(pin, headroom, value)) return pin;
  } else if (WritePin pin = insert_blind(pins, lookup, value, Queue::kProbation, &headroom);
             pin.is_held()) {
    headroom.take_credit();
    return pin;
  }
  headroom.release();
  return overwrite(lookup.key, value, Access::kNormal);
}

bool CoreSpace::assign_if(bool exists, std::string_view key, std::string_view value) {
  for (Headroom headroom(*this, key, value.size());; headroom.wait()) {
    WritePin pin = write(key, Access::kNormal);
    if (pin.exists_ != exists) return false;
    if (try_resize(pin, headroom, value)) return true;
  }
}

WritePin CoreSpace::create(std::string_view key, std::string_view value) {
  Scheduler::pins().check_outside_group();
  check_sizes(key, value.size());
  count_access(Scheduler::pins());
  const Lookup lookup{key, hash(key), false, true};
  const std::uint64_t cost = protocol::footprint(key.size(), value.size());
  heap_.charge(*this, lookup.hash, cost);
  absl::Cleanup refund = [&] { heap_.refund(lookup.hash, cost); };
  WritePin pin = insert_blind(Scheduler::pins(), lookup, value, Queue::kProbation);
  if (pin.table_ == nullptr) return overwrite(key, value, Access::kNormal);
  std::move(refund).Cancel();
  return pin;
}

WritePin CoreSpace::pin_unread(std::string_view key) {
  PinTable& pins = Scheduler::pins();
  pins.check_outside_group();
  count_access(pins);
  return insert_blind(pins, {key, hash(key), false, true}, std::nullopt, Queue::kOnce);
}

void CoreSpace::leave_unread(WritePin& pin) noexcept {
  Entry& entry = pin.table_->entry(pin.slot_);
  const Leaver leaver{{&entry, hash(entry.key())}, /*is_remembered=*/false, /*was_unread=*/true};
  store_.log.note_waste(entry, entry.bytes());
  store_.drop({&leaver, 1});
  std::exchange(pin.table_, nullptr)->end_write(pin.slot_);
}

// Returns an empty pin if another thread made the object resident first, is reading it on a reply,
// or dropped the container.
WritePin CoreSpace::insert_blind(PinTable& pins, const Lookup& lookup,
                                 std::optional<std::string_view> value, Queue queue,
                                 Headroom* gathered) {
  check_open();
  if (value && engine_.paces_writes()) pace(Entry::bytes_for(lookup.key.size(), value->size()));
  const OpenChange change(gate());
  check_writable(lookup.key);
  pause_point("write.inserting");
  Entry& entry = gathered != nullptr ? take_entry(*gathered)
                                     : *allocate({queue, value ? Urgency::kNormal : Urgency::kErase,
                                                  index(), lookup.key, value ? value->size() : 0});
  if (gathered != nullptr) entry.set_space(index());  // A drop may have come since.
  if (value) value->copy(entry.value_data(), value->size());
  entry.change_locked(value ? State::kCharged : State::kAbsent, 0);
  if (!heap_.fetcher().insert_over_fetch(*this, entry, lookup.hash)) {
    Store::discard(entry);
    return {};
  }
  const PinTable::Pin held = pins.adopt_write(entry);
  count_references(1);
  if (value) {
    count_new_object(pins, {&entry, lookup.hash});
    sample(lookup.hash, entry, Touch::kStore);
  }
  heap_.expect_credit_back();
  tell_change_watches(entry);  // First, since it has no old value to show them.
  WritePin pin = make_write_pin(pins, {&entry, held});
  pin.mark_changed();
  return pin;
}

void CoreSpace::pace(std::size_t new_bytes) {
  WritePacer::spend(new_bytes);
  if (!WritePacer::is_in_debt() || Scheduler::pins().write_pins() != 0) return;
  const PacedTime paced(*this);
  engine_.wait_for_pacer();
}

Entry* CoreSpace::allocate(const Allocation& wanted) {
  if (Entry* entry = engine_.try_allocate(wanted)) return entry;
  pause_point("room.needed");
  const PacedTime paced(*this);
  const Outbox& outbox = heap_.outbox();
  GuardedWait guarded;
  while (true) {
    const auto give_up = [&] {
      heap_.spaces().retire_idle();
      return outbox.has_failed() || guarded.must_end();
    };
    try {
      if (Entry* entry = engine_.allocate(wanted, heap_.timeout(), give_up)) return entry;
    } catch (const BudgetExceeded&) {
      if (Scheduler::pins().try_drop_lent_values()) continue;
      throw;
    }
    if (outbox.has_failed()) std::rethrow_exception(outbox.failure());
    if (Entry* entry = engine_.try_overdraw(wanted)) {
      guarded.resume_later([heap = heap_.shared()] {
        wait({.ready = [&] { return !heap->engine().is_overdrawn(); },
              .deadline = Clock::now() + heap->timeout()});
      });
      return entry;
    }
    guarded.throw_if_overdue();
  }
}

// For an entry that `must_move`, if there is room.
bool CoreSpace::try_move(WritePin& pin) {
  const Entry& entry = pin.table_->entry(pin.slot_);
  const Allocation wanted = room_for(entry.key(), entry.value_bytes());
  Entry* fresh = engine_.try_allocate(wanted);
  // An object under a read guard is local, so its write should not wait for the pool.
  if (fresh == nullptr && pin.table_->has_readers_of(entry)) fresh = engine_.try_overdraw(wanted);
  if (fresh != nullptr) copy_to(pin, *fresh);
  return fresh != nullptr;
}

// It releases the pin while it waits for room, so a paced writer keeps no reader waiting. False if
// it could not take the pin again.
bool CoreSpace::move_or_let_go(WritePin& pin) {
  if (try_move(pin)) return true;
  PinTable& pins = *pin.table_;
  const std::string key(pins.entry(pin.slot_).key());
  const Allocation wanted = room_for(key, pins.entry(pin.slot_).value_bytes());
  pin.reset();
  Entry& fresh = *allocate(wanted);
  const Pinned again = try_pin_once(pins, {key, hash(key), false, true});
  if (again.pin < kMissing) pin = make_write_pin(pins, again);
  if (pin.is_held() && again.entry->value_bytes() == wanted.value_bytes) {
    copy_to(pin, fresh);
    check_writable(key);  // It has waited outside the gate.
    return true;
  }
  Store::discard(fresh);
  pin.reset();
  return false;
}

void CoreSpace::copy_to(WritePin& pin, Entry& fresh) {
  pin.table_->entry(pin.slot_).value().copy(fresh.value_data(), fresh.value_bytes());
  move_to(pin, fresh, hash(fresh.key()));
}

std::optional<WritePin> CoreSpace::write_if_local(std::string_view key, Access access) {
  check_open();
  PinTable& pins = Scheduler::pins();
  if (pins.group() != nullptr) return std::nullopt;
  const Lookup lookup{key, hash(key), access == Access::kNormal, true};
  const Pinned pinned = sampled(lookup, pin_unless_shut(pins, lookup, true));
  if (pinned.pin >= kMissing) return std::nullopt;
  count_access(pins);
  counters(pins).count_write();
  WritePin pin = make_write_pin(pins, pinned);
  if (has_frozen_keys() && is_frozen_for_caller(key)) return std::nullopt;
  if (must_move(pins, *pinned.entry) && !try_move(pin)) return std::nullopt;
  return pin;
}

void CoreSpace::move_to(WritePin& pin, Entry& fresh, std::uint64_t hash) {
  Entry& old = pin.table_->entry(pin.slot_);
  store_.log.note_waste(old, old.bytes());
  fresh.set_space(old.space());  // A drop may have come between their allocations.
  store_.supersede(old, fresh, hash, pin.table_->has_readers_of(old));
  pin.table_->move_write(pin.slot_, fresh);
  sample(hash, fresh, Touch::kResize);
  pin.bytes_ = {fresh.value_data(), pin.exists_ ? fresh.value_bytes() : 0};
}

void CoreSpace::resize(WritePin& pin, std::size_t value_bytes, std::string_view prefix,
                       bool unpaid) {
  if (pin.table_ == nullptr) throw UsageError("an empty write guard cannot change an object");
  Headroom headroom(*this, pin.table_->entry(pin.slot_).key(), value_bytes);
  while (!try_resize(pin, headroom, prefix, unpaid)) wait_under_pin(pin, headroom);
}

// The pin goes on excluding the program's other pins. But unless the value is half written, a
// barrier or eviction may save it meanwhile, which uses up the credit that it had.
void CoreSpace::wait_under_pin(WritePin& pin, Headroom& headroom) {
  if (pin.changed_) return headroom.wait();
  Entry& entry = pin.table_->entry(pin.slot_);
  lend_to_savers(entry);
  std::exception_ptr error;  // A task must not yield while an exception is in flight.
  try {
    headroom.wait();
  } catch (...) {
    error = std::current_exception();
  }
  wait_until([&] { return try_take_back(entry); });
  if (error) std::rethrow_exception(error);
}

bool CoreSpace::try_prepare_resize(WritePin& pin, Headroom& headroom, bool unpaid) {
  const std::size_t value_bytes = headroom.value_bytes();
  const Entry& entry = pin.table_->entry(pin.slot_);
  check_sizes(entry.key(), value_bytes);
  const bool fits = entry.bytes_with(value_bytes) <= entry.bytes();
  if (!fits && entry.has(State::kDirty) && is_awaited(entry)) wait_to_list();
  const std::uint64_t cost = unpaid ? 0 : cost_to_resize(entry, value_bytes);
  if (!fits && headroom.room().entry == nullptr &&
      looks_like_append(entry, value_bytes, store_.arena)) {
    headroom.room().is_roomy = true;
  }
  return try_gather(headroom, cost - std::min(cost, charged_bytes(entry)), !fits);
}

bool CoreSpace::try_resize(WritePin& pin, Headroom& headroom, std::string_view prefix,
                           bool unpaid) {
  const std::size_t value_bytes = headroom.value_bytes();
  Entry& entry = pin.table_->entry(pin.slot_);
  if (pin.exists_ && value_bytes == entry.value_bytes()) {
    fill_value(entry, value_bytes, prefix);
    pin.mark_changed();
    return true;
  }
  if (!try_prepare_resize(pin, headroom, unpaid)) return false;
  const bool fits = entry.bytes_with(value_bytes) <= entry.bytes();
  const std::uint64_t cost = unpaid ? 0 : cost_to_resize(entry, value_bytes);
  heap_.refund(hash(entry.key()), charged_bytes(entry) + headroom.take_credit() - cost);
  apply_resize(pin, value_bytes, prefix, fits ? nullptr : &take_entry(headroom), cost != 0);
  return true;
}

void CoreSpace::apply_resize(WritePin& pin, std::size_t value_bytes, std::string_view prefix,
                             Entry* fresh, bool is_charged) {
  Entry* entry = &pin.table_->entry(pin.slot_);
  const std::uint64_t hash = this->hash(entry->key());
  const auto old_bytes = static_cast<std::int64_t>(entry->value_bytes());
  if (fresh == nullptr) {
    fill_value(*entry, value_bytes, prefix);
    store_.log.note_waste(*entry, entry->bytes() - entry->bytes_with(value_bytes));
    entry->resize_in_place(value_bytes);
  } else {
    entry = fresh;
    fill_value(*entry, value_bytes, prefix);
    move_to(pin, *entry, hash);
  }
  pin.exists_ ? heap_.expect_credit_back() : count_new_object(*pin.table_, {entry, hash});
  if (entry->has(State::kDirty)) {
    count_dirty(*pin.table_, static_cast<std::int64_t>(value_bytes) - old_bytes);
  }
  cancel_hold(*entry);
  entry->change_locked(is_charged ? State::kCharged : 0, State::kAbsent);
  pin.bytes_ = {entry->value_data(), value_bytes};
  pin.exists_ = true;
  pin.mark_changed();
}

void CoreSpace::cancel_hold(Entry& entry) {
  if (!entry.has(State::kHeld)) return;
  entry.ticket = heap_.outbox().open_ticket();  // No older than the ticket that the hold displaced.
  entry.change_locked(0, State::kHeld);
}

// It needs no room and no credit, so it works when both have run out.
void CoreSpace::erase(WritePin& pin) {
  if (!pin.exists_) return;
  Entry& entry = pin.table_->entry(pin.slot_);
  check_no_reader(pin);
  if (const std::uint64_t paid = charged_bytes(entry)) heap_.refund(hash(entry.key()), paid);
  if (entry.has(State::kDirty)) {
    count_dirty(*pin.table_, -static_cast<std::int64_t>(entry.value_bytes()));
  }
  store_.log.note_waste(entry, entry.bytes());
  entry.resize_in_place(0);
  sample(hash(entry.key()), entry, Touch::kErase);
  counters(*pin.table_).objects_removed.add_one(entry.space(), index_);
  heap_.expect_credit_back();
  entry.change_locked(State::kAbsent, State::kCharged | State::kUses | State::kBorrowed);
  pin.bytes_ = {};
  pin.exists_ = false;
  pin.mark_changed();
}

// A mark covers a count until the holder's erasure is saved, and a note outlasts all that it lists.
int CoreSpace::erasure_turn() const {
  if (id() == kNotesContainer) return 2;
  return id() == kMarksContainer ? 1 : 0;
}

void CoreSpace::erase_last(WritePin& pin) {
  if (temporary_) return erase(pin);
  if (!pin.exists_ && !pin.changed_) return;
  Entry& entry = pin.table_->entry(pin.slot_);
  check_no_reader(pin);
  // Until the erasure goes out, a crash brings the object back, and it must not come back older.
  // The copy may overfill the outbox, but it only takes the place of the value, so it need not
  // wait.
  save(entry, hash(entry.key()), Saver::kCaller, true);
  erase(pin);
  pin.changed_ = false;
  forget_old_value(pin);
  count_references(1);
  ++counters(*pin.table_).erasures_held;
  PinTable::AnnouncedFree& announced = Scheduler::pins().announced_free();
  const bool is_plain_free = id() == kObjectsContainer && announced.object.heap == heap_.id() &&
                             announced.object.key() == entry.key();
  const PlainFree free = is_plain_free ? std::exchange(announced, {}).kind : PlainFree::kNone;
  entry.ticket = heap_.barrier().hold_erasure(*this, entry.key(), free, *pin.table_);
  entry.change_locked(State::kHeld, 0);
}

void CoreSpace::save_first(WritePin& pin) {
  Entry& entry = pin.table_->entry(pin.slot_);
  Outbox::Copy copy{{&entry, hash(entry.key())}, &source_};
  const bool unsaved = pin.changed_ || entry.has(State::kDirty) || !is_saved(copy);
  if (temporary_ || !unsaved || entry.has(State::kHeld)) return;
  wait_to_copy_large(heap_, entry);
  const WriteBackRoom::Copying copying(engine_.write_back(), Saver::kCaller,
                                       {static_cast<const Resident*>(&copy), 1});
  heap_.outbox().save_first(copy);
  count_copies({&copy, 1});
  pin.changed_ = false;
  forget_old_value(pin);
  mark_unsaved();
}

void CoreSpace::mark_dirty(const PinTable& pins, Entry& entry) {
  // In this order, whoever clears the mark starts a barrier that waits for this entry.
  entry.change_locked(State::kDirty, 0);
  store_.dirty.set(entry);
  dirty_keys_.add(entry.key());
  mark_unsaved();
  heap_.barrier().note_plain_write();
  pause_point("write.marked");
  count_dirty(pins, static_cast<std::int64_t>(entry.key().size() + entry.value_bytes()));
}

void CoreSpace::tell_change_watches_slowly(const Entry& entry) noexcept {
  if (heap_.is_inherited()) return;
  if (running_caller == nullptr || !running_caller->applies_group())
    heap_.change_watches().note_change(hash(entry.key()));
}

void CoreSpace::show_to_change_watches(const Entry& entry) {
  ChangeWatches& watches = heap_.change_watches();
  if (!watches.any() || heap_.is_inherited()) [[likely]]
    return;
  watches.note_locked(
      {this, entry.key(), entry.has(State::kAbsent) ? std::nullopt : std::optional(entry.value())});
}

// The barrier that asks has waited for room.
[[gnu::noinline]] void CoreSpace::save_if_requested(Entry& entry) {
  const std::string_view key = entry.key();
  if (heap_.is_inherited() || !entry.has(State::kDirty) || !save_requests().asks_for(key)) return;
  save(entry, hash(key), Saver::kBarrier, true);
  save_requests().note_saved(key, [&] { return !is_stale(entry); });
}

void CoreSpace::count_new_object(const PinTable& pins, const Resident& resident) {
  count_resident(counters(pins), *resident.entry);
  roster_.add(resident.hash);
}

// The usual ones are counted together.
void CoreSpace::on_leaving(std::span<const Leaver> leavers) {
  departures_.note(leavers);
  std::uint64_t objects = 0;
  for (const Leaver& each : leavers) {
    each.entry->has(State::kDirty | State::kCharged | State::kAbsent) ? on_leaving(each)
                                                                      : void(++objects);
  }
  const Entry& any = *leavers.front().entry;
  if (objects == 0 || is_stale(any)) return;
  counters(Scheduler::pins()).objects_removed.add(objects, any.space(), index_);
  roster_.stop();
}

void CoreSpace::count_dirty(const PinTable& pins, std::int64_t bytes) {
  counters(pins).dirty_bytes.fetch_add(bytes, std::memory_order_relaxed);
}

}  // namespace farheap::runtime
