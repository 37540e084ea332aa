// The pins that one task, or one thread outside any task, holds, and the rules for taking them.
//
// A read pin on a biased entry is just a hazard slot, and ends when that is cleared. Any other pin
// is a place in this table, for an entry whose state word records it. Only the holder's thread uses
// a table, until it is abandoned.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <utility>
#include <vector>

#include "farheap/function_ref.hpp"
#include "runtime/memory/entry.hpp"
#include "runtime/memory/hazards.hpp"
#include "runtime/memory/lookahead.hpp"
#include "runtime/memory/old_value.hpp"
#include "runtime/memory/patience.hpp"

namespace farheap::runtime {

class GuardWaits;
class OpenGroup;

class PinTable {
 public:
  using Pin = std::uint32_t;
  static constexpr Pin kBusy = ~Pin{0};
  /// Waiting would never end, because the caller is itself in the way.
  static constexpr Pin kDeadlock = kBusy - 1;
  static constexpr bool is_pin(Pin pin) { return pin < kDeadlock; }

  explicit PinTable(ThreadHazards& thread) : thread_(thread) {}

  ThreadHazards& thread() const { return thread_; }
  Lookahead& lookahead() { return lookahead_; }
  TimeInLine& time_in_line() { return time_in_line_; }
  HazardSlot& lookup_slot() const { return thread_.slots[ThreadHazards::kLookupSlot]; }
  /// An empty hazard slot that can become a pin, or null.
  HazardSlot* free_slot() const {
    for (HazardSlot& slot : std::span(thread_.slots).subspan<ThreadHazards::kLookupSlot + 1>()) {
      if (slot.load(std::memory_order_relaxed) == nullptr) [[likely]]
        return &slot;
    }
    return nullptr;
  }

  /// Makes a pin of the slot that protects an entry in this state, if a read need write nothing.
  bool try_read_biased(std::uint32_t state, const HazardSlot& slot) {
    constexpr std::uint32_t kSettled = State::kBiased | State::kUses;
    constexpr std::uint32_t kRelevant = kSettled | State::kWriter | State::kWanted | State::kDead;
    const bool pinned = (state & kRelevant) == kSettled;
    thread_.holders[static_cast<std::size_t>(&slot - thread_.slots.data())] =
        pinned ? this : nullptr;
    return pinned;
  }
  /// Pins the entry that one of the thread's slots protects.
  Pin try_read(Entry& entry, bool counts_as_use);
  void end_read(Pin pin) {
    entry(pin).state.fetch_sub(1, std::memory_order_release);
    forget(pin);
  }

  /// Locks the entry that the lookup slot protects. `insist` holds off new readers if it is busy.
  Pin try_write(Entry& entry, bool counts_as_use, bool insist);
  /// Records a write lock that the caller already has.
  Pin adopt_write(Entry& entry) {
    ++write_pins_;
    return remember(entry, true);
  }
  void move_write(Pin pin, Entry& entry) { held_[pin].entry = &entry; }
  void note_change(Pin pin) { held_[pin].changed = true; }
  /// For `revoke_writes`. The caller fills it in, and clears it before the pin ends.
  OldValue& make_old_value(Pin pin) {
    if (old_values_.size() <= pin) old_values_.resize(pin + 1);
    return old_values_[pin];
  }
  OldValue* old_value(Pin pin) {
    return pin < old_values_.size() && old_values_[pin].try_restore ? &old_values_[pin] : nullptr;
  }
  /// Gives up the old values that take room in the budget. False if there are none.
  bool try_drop_lent_values();
  /// Forgets a write lock, which the caller has released.
  void end_write(Pin pin) {
    forget(pin);
    end_unpinned_write();
  }
  /// Between these two, a write to bytes that are not yet in an object counts as a write pin.
  void begin_unpinned_write() { ++write_pins_; }
  void end_unpinned_write() {
    if (--write_pins_ == 0 && !after_writes_.empty()) run_after_writes();
  }
  /// Runs `action` when the last of the present write pins ends.
  void after_writes(std::function<void()> action) { after_writes_.push_back(std::move(action)); }
  /// The same, but after all of those actions, whenever they were added.
  void last_after_writes(std::function<void()> action) {
    last_after_writes_.push_back(std::move(action));
    after_writes([] {});
  }

  // For `AbandonedPins`, which has the rules and the lock.
  void abandon() { is_abandoned_ = true; }
  bool is_abandoned() const { return is_abandoned_; }
  void revoke_reads(FunctionRef<bool(const Entry&)> matches);
  void revoke_writes(FunctionRef<bool(const Entry&)> matches);
  bool try_keep(Pin pin);

  /// The atomic group whose body is running, or null. Writes must go through it.
  OpenGroup* group() const { return group_; }
  void set_group(OpenGroup* group) { group_ = group; }

  /// Where a task that callers wait for shows its waits for guards. Null for any other.
  GuardWaits* guard_waits() const { return guard_waits_; }
  void set_guard_waits(GuardWaits* waits) { guard_waits_ = waits; }

  Entry& entry(Pin pin) const { return *held_[pin].entry; }
  std::uint32_t write_pins() const { return write_pins_; }
  bool holds_any_of(FunctionRef<bool(const Entry&)> matches) const;
  bool is_reading(const Entry& entry) const;
  bool is_writing(const Entry& entry) const { return count_held(entry, true) != 0; }
  std::size_t read_pins() const;

 private:
  enum class Fate : std::uint8_t { kOpen, kKept, kRevoked };
  struct Held {
    Entry* entry;
    bool write;
    bool changed = false;
    /// Only in an abandoned table.
    Fate fate = Fate::kOpen;
  };

  const Entry* biased_pin(std::uint32_t slot) const {
    return thread_.holders[slot] == this ? thread_.slots[slot].load() : nullptr;
  }
  bool others_hold_biased(const Entry& entry) const;
  std::uint32_t count_held(const Entry& entry, bool write) const;
  bool try_undo(Pin pin);
  void run_after_writes();
  std::uint32_t draw_streak_step();

  Pin remember(Entry& entry, bool write);
  void forget(Pin pin) {
    held_[pin].entry = nullptr;
    if (is_abandoned_) [[unlikely]]
      return;  // Another thread may be looking through the table.
    if (pin + 1 != held_.size()) return holes_.push_back(pin);
    held_.pop_back();
    if (holes_.size() == held_.size()) {
      held_.clear();
      holes_.clear();
    }
  }

  ThreadHazards& thread_;
  std::vector<Held> held_;
  std::vector<Pin> holes_;
  std::uint32_t write_pins_ = 0;
  std::uint32_t streak_draw_ = 0;
  OpenGroup* group_ = nullptr;
  const Entry* upgrading_ = nullptr;
  bool is_abandoned_ = false;
  /// By pin.
  std::vector<OldValue> old_values_;
  std::vector<std::function<void()>> after_writes_;
  std::vector<std::function<void()>> last_after_writes_;
  Lookahead lookahead_;
  TimeInLine time_in_line_;
  GuardWaits* guard_waits_ = nullptr;
};

/// Locks an entry for the runtime's own use, if no one at all holds it.
bool try_lock_unused(Entry& entry);
/// Takes a counted read pin for the runtime's own use, unless the entry is being written.
bool try_share(Entry& entry);
/// Lets `try_share` pin an entry that the caller has write-locked, and will not touch meanwhile.
inline void lend_to_savers(Entry& entry) { entry.change_locked(State::kUpgrading, 0); }
/// Ends that, unless such a pin is held.
bool try_take_back(Entry& entry);
/// For a writer that has asked for a protected entry, and will not come back.
void stop_wanting(Entry& entry);
inline void unshare(Entry& entry) { entry.state.fetch_sub(1, std::memory_order_release); }

}  // namespace farheap::runtime
