// The part of a pin table that other threads use too: visits, deferred actions and revocation.
#include <algorithm>
#include <mutex>
#include <thread>
#include <utility>

#include "farheap/errors.hpp"
#include "runtime/memory/pin_table.hpp"

namespace farheap::runtime {
namespace {

// The pin's holder may have locked the entry to move it, and changes its state with plain stores.
void unshare_when_unlocked(Entry& entry) {
  for (std::uint32_t state = entry.state.load();;) {
    if ((state & State::kWriter) != 0) {
      std::this_thread::yield();
      state = entry.state.load();
    } else if (entry.state.compare_exchange_weak(state, state - 1)) {
      return;
    }
  }
}

}  // namespace

void PinTable::end_read_as_visitor(Pin pin) {
  std::shared_ptr<PinTable> last;
  Entry* entry = nullptr;
  const bool is_holder_in_parent = is_holder_in_parent_;
  {
    const std::lock_guard lock(lock_);
    if (!try_keep(pin)) return;
    entry = place(pin).get();
    last = note_ended_by_visitor(pin);
  }
  // In the child of a fork, the holder would never unlock it.
  if (!is_holder_in_parent) unshare_when_unlocked(*entry);
}

std::optional<PinTable::Pin> PinTable::lend_write(Pin pin, PinTable& visitor) {
  std::unique_lock lock(lock_);
  if (!try_keep(pin)) return std::nullopt;
  Entry& entry = *place(pin).get();
  place(pin).set_at_rest(false);
  place(pin).set(nullptr);
  const bool changed = place(pin).changed;
  OldValue old = std::exchange(old_values_[pin], {});
  visitor.enter_gates_of(*this);
  lock.unlock();

  const Pin borrowed = visitor.adopt_write(entry);
  visitor.place(borrowed).changed = changed;
  visitor.make_old_value(borrowed) = std::move(old);
  return borrowed;
}

void PinTable::return_write(Pin pin, PinTable& visitor, Pin borrowed, bool is_guard) {
  {
    const std::lock_guard lock(lock_);
    old_values_[pin] = std::exchange(visitor.old_values_[borrowed], {});
    place(pin).changed = visitor.place(borrowed).changed;
    place(pin).set(&visitor.entry(borrowed));
    place(pin).set_at_rest(is_guard);
  }
  visitor.end_write(borrowed);
}

void PinTable::end_lent_write(Pin pin, PinTable& visitor) {
  std::shared_ptr<PinTable> self = shared_from_this();
  std::unique_lock lock(lock_);
  ++writes_ended_by_visitors_;
  const std::shared_ptr<PinTable> last = note_ended_by_visitor(pin);
  Actions due = take_due_actions();
  lock.unlock();

  if (due.empty()) return;
  for (auto& action : due.first) visitor.after_writes(std::move(action));
  for (auto& action : due.last) visitor.last_after_writes(std::move(action));
  visitor.last_after_writes([used_by_those = std::move(self)] {});
}

std::shared_ptr<PinTable> PinTable::note_ended_by_visitor(Pin pin) {
  place(pin).set(nullptr);
  ended_by_visitors_.push_back(pin);
  if (!itself_ || holes_.size() + ended_by_visitors_.size() != used_) return nullptr;
  return std::move(itself_);
}

void PinTable::leave(std::shared_ptr<PinTable> table) {
  PinTable& pins = *table;
  std::ranges::replace(pins.thread_.holders, &pins, nullptr);
  const std::lock_guard lock(pins.lock_);
  pins.is_abandoned_ = false;
  if (pins.holes_.size() + pins.ended_by_visitors_.size() != pins.used_) {
    pins.itself_ = std::move(table);
  }
}

void PinTable::look_at_own_write(const Entry& entry, FunctionRef<void()> look) const {
  const std::lock_guard lock(lock_);
  for (const Held& each : held()) {
    if (each.get() != &entry || !each.write) continue;
    if (each.changed && each.is_at_rest() && !each.in_callback) {
      throw UsageError(
          "this object is being changed under a write guard that this thread or task took; read it "
          "through that guard, or once the guard has ended");
    }
    return look();
  }
}

void PinTable::defer(ActionList Actions::* list, std::function<void()> action) {
  {
    const std::lock_guard lock(lock_);
    if (actions_.empty()) expect_actions();
    (actions_.*list).push_back(std::move(action));
    if (write_pins() != 0) return;
  }
  run_due_actions();  // A visitor has just ended the last write.
}

PinTable::Actions PinTable::take_due_actions() {
  if (write_pins() != 0 || actions_.empty()) return {};
  stop_expecting_actions();
  return std::exchange(actions_, {});
}

// An action may itself write.
void PinTable::run_due_actions() {
  std::unique_lock lock(lock_);
  const Actions due = take_due_actions();
  lock.unlock();
  for (const auto& action : due.first) action();
  for (const auto& action : due.last) action();
}

void PinTable::abandon() {
  const std::lock_guard lock(lock_);
  is_abandoned_ = true;
}

bool PinTable::try_keep(Pin pin) {
  if (place(pin).fate == Fate::kRevoked) return false;
  if (is_abandoned_) place(pin).fate = Fate::kKept;
  return true;
}

bool PinTable::try_undo(Pin pin) {
  OldValue* const old = old_value(pin);
  if (place(pin).changed && (old == nullptr || !old->try_restore(*old->space, *this, pin)))
    return false;
  if (old != nullptr) old->clear();
  return true;
}

void PinTable::revoke_reads(Matches matches) {
  for (std::uint32_t slot = 0; slot < ThreadHazards::kSlots; ++slot) {
    const Entry* entry = biased_pin(slot);
    if (entry != nullptr && matches(*entry)) thread_.slots[slot] = nullptr;
  }
  for (Held& held : std::span(places_).first(used_)) {
    Entry* const entry = held.get();
    if (held.fate != Fate::kOpen || entry == nullptr || held.write || !matches(*entry)) continue;
    held.set(nullptr);
    held.fate = Fate::kRevoked;
    unshare(*entry);
  }
}

void PinTable::revoke(bool reads_too, Matches matches) {
  const std::lock_guard lock(lock_);
  if (reads_too) revoke_reads(matches);
  for (Pin pin = 0; pin < used_; ++pin) {
    Held& held = place(pin);
    if (held.fate != Fate::kOpen || held.get() == nullptr || !held.write) continue;
    if (!matches(entry(pin)) || !try_undo(pin)) continue;
    entry(pin).state.fetch_and(~(State::kWriter | State::kUpgrading));
    held.set_at_rest(false);
    held.set(nullptr);
    held.fate = Fate::kRevoked;
  }
}

}  // namespace farheap::runtime
