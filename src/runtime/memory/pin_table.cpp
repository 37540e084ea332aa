#include "runtime/memory/pin_table.hpp"

#include <algorithm>
#include <utility>

namespace farheap::runtime {

PinTable::Pin PinTable::remember(Entry& entry, bool write) {
  if (holes_.empty()) {
    held_.push_back({&entry, write});
    return static_cast<Pin>(held_.size()) - 1;
  }
  const Pin pin = holes_.back();
  holes_.pop_back();
  held_[pin] = {&entry, write};
  return pin;
}

// The write that ends a bias takes a cache line from every thread. So the more threads there are,
// the fewer reads count toward one.
std::uint32_t PinTable::draw_streak_step() {
  constexpr std::uint32_t kGoldenRatio = 0x9E3779B9;
  constexpr std::uint32_t kMostThreads = 64;
  const std::uint64_t others = std::min(ThreadHazards::count(), kMostThreads) - 1;
  return (streak_draw_ += kGoldenRatio) * others >> 32 == 0 ? State::kStreakUnit : 0;
}

PinTable::Pin PinTable::try_read(Entry& entry, bool counts_as_use) {
  std::uint32_t state = entry.state.load();
  const std::uint32_t streak_step = draw_streak_step();
  std::uint32_t next = 0;
  do {
    if ((state & State::kDead) != 0) return kBusy;
    if ((state & State::kWriter) != 0 && count_held(entry, true) == 0) return kBusy;
    // One who holds a pin may be what the writer waits for, so it does not wait for the writer.
    if ((state & State::kWanted) != 0 && !holds_any_of([](const Entry&) { return true; }))
      return kBusy;
    if ((state & State::kReaders) == State::kReaders) {
      return count_held(entry, false) == State::kReaders ? kDeadlock : kBusy;
    }
    next = state + 1;
    if (counts_as_use) {
      next = State::after_use(next);
      next = (next & State::kStreak) == State::kStreak ? next | State::kBiased : next + streak_step;
    } else {
      next &= ~State::kFresh;
    }
  } while (!entry.state.compare_exchange_weak(state, next));
  return remember(entry, false);
}

PinTable::Pin PinTable::try_write(Entry& entry, bool counts_as_use, bool insist) {
  std::uint32_t state = entry.state.load();
  while (true) {
    if ((state & State::kDead) != 0) return kBusy;
    if ((state & State::kWriter) != 0) return count_held(entry, true) != 0 ? kDeadlock : kBusy;
    const std::uint32_t readers = state & State::kReaders;
    if (readers == 0 || readers == count_held(entry, false)) {
      if (!entry.state.compare_exchange_weak(state, state | State::kWriter)) continue;
      if ((state & State::kBiased) == 0 || !others_hold_biased(entry)) break;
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
  state = (state | State::kWriter) & ~(State::kWanted | State::kUpgrading | State::kStreak);
  // The caller's own biased pins must stay visible to later writers.
  if ((state & State::kBiased) != 0 && !is_reading(entry)) state &= ~State::kBiased;
  entry.state.store(counts_as_use ? State::after_use(state) : state, std::memory_order_relaxed);
  return adopt_write(entry);
}

bool PinTable::others_hold_biased(const Entry& entry) const {
  return ThreadHazards::any([&](const ThreadHazards& thread, std::uint32_t slot, Entry* held) {
    if (held != &entry || slot == ThreadHazards::kLookupSlot) return false;
    return &thread != &thread_ || thread.holders[slot] != this;
  });
}

std::uint32_t PinTable::count_held(const Entry& entry, bool write) const {
  return static_cast<std::uint32_t>(std::ranges::count_if(
      held_, [&](const Held& held) { return held.entry == &entry && held.write == write; }));
}

bool PinTable::holds_any_of(FunctionRef<bool(const Entry&)> matches) const {
  for (std::uint32_t slot = 0; slot < ThreadHazards::kSlots; ++slot) {
    if (const Entry* entry = biased_pin(slot); entry != nullptr && matches(*entry)) return true;
  }
  return std::ranges::any_of(
      held_, [&](const Held& held) { return held.entry != nullptr && matches(*held.entry); });
}

bool PinTable::is_reading(const Entry& entry) const {
  if (entry.has(State::kReaders) && count_held(entry, false) != 0) return true;
  for (std::uint32_t slot = 0; entry.has(State::kBiased) && slot < ThreadHazards::kSlots; ++slot) {
    if (biased_pin(slot) == &entry) return true;
  }
  return false;
}

std::size_t PinTable::read_pins() const {
  std::size_t pins = std::ranges::count_if(
      held_, [](const Held& held) { return held.entry != nullptr && !held.write; });
  for (std::uint32_t slot = 0; slot < ThreadHazards::kSlots; ++slot) {
    if (biased_pin(slot) != nullptr) ++pins;
  }
  return pins;
}

bool PinTable::try_drop_lent_values() {
  bool dropped = false;
  for (OldValue& old : old_values_) {
    if (!old.lent) continue;
    old.clear();
    dropped = true;
  }
  return dropped;
}

bool PinTable::try_undo(Pin pin) {
  OldValue* const old = old_value(pin);
  if (held_[pin].changed && (old == nullptr || !old->try_restore())) return false;
  if (old != nullptr) old->clear();
  return true;
}

void PinTable::revoke_reads(FunctionRef<bool(const Entry&)> matches) {
  for (std::uint32_t slot = 0; slot < ThreadHazards::kSlots; ++slot) {
    const Entry* entry = biased_pin(slot);
    if (entry != nullptr && matches(*entry)) thread_.slots[slot] = nullptr;
  }
  for (Held& held : held_) {
    if (held.fate != Fate::kOpen || held.entry == nullptr || held.write) continue;
    if (!matches(*held.entry)) continue;
    unshare(*std::exchange(held.entry, nullptr));
    held.fate = Fate::kRevoked;
  }
}

void PinTable::revoke_writes(FunctionRef<bool(const Entry&)> matches) {
  for (Pin pin = 0; pin < held_.size(); ++pin) {
    Held& held = held_[pin];
    if (held.fate != Fate::kOpen || held.entry == nullptr || !held.write) continue;
    if (!matches(*held.entry) || !try_undo(pin)) continue;
    std::exchange(held.entry, nullptr)->state.fetch_and(~(State::kWriter | State::kUpgrading));
    held.fate = Fate::kRevoked;
  }
}

bool PinTable::try_keep(Pin pin) {
  if (held_[pin].fate == Fate::kRevoked) return false;
  held_[pin].fate = Fate::kKept;
  return true;
}

void PinTable::run_after_writes() {
  const auto last = std::exchange(last_after_writes_, {});  // An action may itself write.
  for (const auto& action : std::exchange(after_writes_, {})) action();
  for (const auto& action : last) action();
}

bool try_lock_unused(Entry& entry) {
  std::uint32_t state = entry.state.load();
  if ((state & (State::kReaders | State::kWriter | State::kDead)) != 0 ||
      !entry.state.compare_exchange_strong(state, state | State::kWriter)) {
    return false;
  }
  if ((state & State::kBiased) != 0 &&
      ThreadHazards::any([&](const ThreadHazards&, std::uint32_t slot, Entry* held) {
        return held == &entry && slot != ThreadHazards::kLookupSlot;
      })) {
    entry.change_locked(0, State::kWriter);
    return false;
  }
  return true;
}

bool try_share(Entry& entry) {
  std::uint32_t state = entry.state.load();
  do {
    const bool lent = (state & (State::kWanted | State::kUpgrading)) == State::kUpgrading;
    if ((state & (State::kWriter | State::kDead)) != 0 && !lent) return false;
    if ((state & State::kReaders) == State::kReaders) return false;
  } while (!entry.state.compare_exchange_weak(state, state + 1));
  return true;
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
