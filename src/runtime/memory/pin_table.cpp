#include "runtime/memory/pin_table.hpp"

#include <algorithm>
#include <mutex>
#include <utility>

#include "runtime/memory/snapshots.hpp"

namespace farheap::runtime {

PinTable::Pin PinTable::take_further_place() {
  if (used_ == places_.size() && holes_.empty()) [[unlikely]] {
    const std::lock_guard lock(lock_);
    holes_.swap(ended_by_visitors_);
    if (holes_.empty()) {
      places_.resize(2 * places_.size());
      old_values_.resize(places_.size());
    }
  }
  if (holes_.empty()) return used_++;
  const Pin pin = holes_.back();
  holes_.pop_back();
  return pin;
}

void PinTable::free_one_of_several(Pin pin) {
  if (pin + 1 != used_) return holes_.push_back(pin);
  if (holes_.size() == --used_) {
    used_ = 0;
    holes_.clear();
  }
}

PinTable::Pin PinTable::try_read_among_others(Entry& entry, bool counts_as_use) {
  std::uint32_t state = entry.state.load();
  do {
    if ((state & State::kDead) != 0) return kBusy;
    if ((state & State::kWriter) != 0) return is_writing(entry) ? kOwnWrite : kBusy;
    // One who holds a pin may be what the writer waits for, so it does not wait for the writer.
    if ((state & State::kWanted) != 0 && !holds_any()) return kBusy;
    if ((state & State::kReaders) == State::kReaders) {
      return count_held(entry, false) == State::kReaders ? kDeadlock : kBusy;
    }
  } while (!entry.state.compare_exchange_weak(state, with_reader(state, counts_as_use)));
  return remember(entry, false);
}

PinTable::Pin PinTable::try_write_among_others(Entry& entry, bool counts_as_use, bool insist) {
  std::uint32_t state = entry.state.load();
  while (true) {
    if ((state & State::kDead) != 0) return kBusy;
    if ((state & State::kWriter) != 0) return count_held(entry, true) != 0 ? kDeadlock : kBusy;
    const std::uint32_t readers = state & State::kReaders;
    if (readers == 0 || readers == count_held(entry, false)) {
      if (!entry.state.compare_exchange_weak(state, state | State::kWriter)) continue;
      if ((state & (State::kReaders | State::kBiased)) == 0 || !others_read(entry, state)) break;
      entry.change_locked(0, State::kWriter);
    }
    if (!insist) return kBusy;
    std::uint32_t marks = State::kWanted;
    if (is_reading(entry)) {
      if ((state & State::kUpgrading) != 0 && upgrading_ != &entry) return kDeadlock;
      marks |= State::kUpgrading;
    }
    if (!entry.state.compare_exchange_weak(state, state | marks)) continue;
    if ((marks & State::kUpgrading) != 0) upgrading_ = &entry;
    return kBusy;
  }
  upgrading_ = nullptr;
  // The caller's own biased pins must stay visible to later writers.
  if ((state & State::kBiased) != 0 && !is_reading(entry)) state &= ~State::kBiased;
  entry.state.store(with_writer(state, counts_as_use), std::memory_order_relaxed);
  return adopt_write(entry);
}

bool PinTable::others_hold_biased(const Entry& entry) const {
  return ThreadHazards::any([&](const ThreadHazards& thread, std::uint32_t slot, Entry* held) {
    if (held != &entry || slot == ThreadHazards::kLookupSlot) return false;
    return &thread != &thread_ || thread.holders[slot] != this;
  });
}

// For a write-locked entry. The count is taken again, since a visitor may have ended one of the
// holder's pins, and another thread taken its place.
bool PinTable::others_read(const Entry& entry, std::uint32_t state) const {
  const auto has_others = [this](const Entry& shown, std::uint32_t its_state) {
    return (its_state & State::kReaders) != count_held(shown, false) ||
           ((its_state & State::kBiased) != 0 && others_hold_biased(shown));
  };
  const auto snapshot_has_others = [&](const Entry& shown) {
    return has_others(shown, shown.state);
  };
  return has_others(entry, state) ||
         ((state & State::kBiased) != 0 && Snapshots::any_of(entry, snapshot_has_others));
}

std::uint32_t PinTable::count_held(const Entry& entry, bool write) const {
  return static_cast<std::uint32_t>(std::ranges::count_if(
      held(), [&](const Held& held) { return held.get() == &entry && held.write == write; }));
}

bool PinTable::holds_any() const {
  for (std::uint32_t slot = 0; slot < ThreadHazards::kSlots; ++slot) {
    if (biased_pin(slot) != nullptr) return true;
  }
  return std::ranges::any_of(held(), [](const Held& held) { return held.get() != nullptr; });
}

// A visitor may end a pin at any time, so each entry is protected while `matches` looks at it.
bool PinTable::holds_any_of(Matches matches) const {
  for (std::uint32_t slot = 0; slot < ThreadHazards::kSlots; ++slot) {
    Entry* const entry = biased_pin(slot);
    if (entry == nullptr) continue;
    const HazardScope hazard(lookup_slot());
    hazard.slot() = entry;
    if (biased_pin(slot) == entry && matches(*entry)) return true;
  }
  const std::lock_guard lock(lock_);
  return std::ranges::any_of(
      held(), [&](const Held& held) { return held.get() != nullptr && matches(*held.get()); });
}

bool PinTable::may_hold(const Entry& object) const {
  const auto is_its = [&](const Entry* pinned) {
    return pinned != nullptr && shows(*pinned, object);
  };
  const std::lock_guard lock(lock_);
  return std::ranges::any_of(places_, is_its, &Held::get) ||
         std::ranges::any_of(std::span(thread_.slots).subspan<ThreadHazards::kLookupSlot + 1>(),
                             is_its);
}

bool PinTable::has_biased_pin(const Entry& entry) const {
  for (std::uint32_t slot = 0; slot < ThreadHazards::kSlots; ++slot) {
    if (biased_pin(slot) == &entry) return true;
  }
  return false;
}

bool PinTable::is_reading(const Entry& entry) const {
  const auto is_pinned = [this](const Entry& shown) {
    return (shown.has(State::kReaders) && count_held(shown, false) != 0) ||
           (shown.has(State::kBiased) && has_biased_pin(shown));
  };
  return is_pinned(entry) || (entry.has(State::kBiased) && Snapshots::any_of(entry, is_pinned));
}

std::size_t PinTable::read_pins() const {
  std::size_t pins = std::ranges::count_if(
      held(), [](const Held& held) { return held.get() != nullptr && !held.write; });
  for (std::uint32_t slot = 0; slot < ThreadHazards::kSlots; ++slot) {
    if (biased_pin(slot) != nullptr) ++pins;
  }
  return pins;
}

std::size_t PinTable::guards_at_rest() const {
  return std::ranges::count_if(
      held(), [](const Held& each) { return each.is_at_rest() && !each.in_callback; });
}

// A write that is lent, or that has no pin, may be anywhere.
bool PinTable::may_have_write_pin_in(Gates gate) const {
  std::uint32_t writes = 0;
  for (const Held& each : held()) {
    if (each.get() == nullptr || !each.write) continue;
    if (each.gates == gate || each.gates == kAllGates) return true;
    ++writes;
  }
  return writes != write_pins();
}

bool PinTable::try_drop_lent_values() {
  const std::lock_guard lock(lock_);
  bool dropped = false;
  for (Pin pin = 0; pin < used_; ++pin) {
    if (!old_values_[pin].lent || entry(pin).has(State::kDirty)) continue;
    old_values_[pin].clear();
    dropped = true;
  }
  return dropped;
}

bool try_lock_unused(Entry& entry) {
  std::uint32_t state = entry.state.load();
  if ((state & (State::kReaders | State::kWriter | State::kDead)) != 0 ||
      !entry.state.compare_exchange_strong(state, state | State::kWriter)) {
    return false;
  }
  if ((state & State::kBiased) != 0 &&
      (ThreadHazards::any_pins(entry) ||
       Snapshots::any_of(entry, [](const Entry&) { return true; }))) {
    entry.change_locked(0, State::kWriter);
    return false;
  }
  return true;
}

bool shows(const Entry& pinned, const Entry& object) {
  return &pinned == &object ||
         Snapshots::any_of(object, [&](const Entry& snapshot) { return &snapshot == &pinned; });
}

// Any other writer that waits asks again.
void stop_wanting(Entry& entry) {
  std::uint32_t state = entry.state.load();
  while ((state & State::kWriter) == 0 &&
         !entry.state.compare_exchange_weak(state, state & ~(State::kWanted | State::kUpgrading))) {
  }
}

bool try_take_back(Entry& entry) {
  std::uint32_t state = entry.state.load();
  return (state & State::kReaders) == 0 &&
         entry.state.compare_exchange_strong(state, state & ~State::kUpgrading);
}

}  // namespace farheap::runtime
