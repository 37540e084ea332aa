// The pins that one task, or one thread outside any task, holds, and the rules for taking them.
//
// A pin's number below `kFirstCounted` is a hazard slot on a biased entry. Any other is a place in
// this table, for an entry whose state word records the pin. Only the holder's thread uses a table.
#pragma once

#include <bit>
#include <cstdint>
#include <functional>
#include <vector>

#include "runtime/memory/entry.hpp"
#include "runtime/memory/hazards.hpp"
#include "runtime/memory/lookahead.hpp"

namespace farheap::runtime {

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
  HazardSlot& lookup_slot() const { return thread_.slots[ThreadHazards::kLookupSlot]; }
  /// The hazard slot in which to look up an entry for `try_read`.
  std::uint32_t read_slot() const {
    return static_cast<std::uint32_t>(std::countr_zero(thread_.free_slots)) % ThreadHazards::kSlots;
  }

  /// Pins the entry that `slot` protects. The slot is then either the pin, or cleared.
  Pin try_read(Entry& entry, std::uint32_t slot, bool counts_as_use) {
    constexpr std::uint32_t kSettled = State::kBiased | State::kUses;
    constexpr std::uint32_t kRelevant = kSettled | State::kWriter | State::kWanted | State::kDead;
    if ((entry.state.load() & kRelevant) == kSettled && slot != ThreadHazards::kLookupSlot) {
      thread_.free_slots &= ~(1U << slot);
      thread_.holders[slot] = this;
      return slot;
    }
    return try_read_counted(entry, slot, counts_as_use);
  }
  void end_read(Pin pin) {
    if (pin < kFirstCounted) {
      thread_.slots[pin].store(nullptr, std::memory_order_release);
      thread_.holders[pin] = nullptr;
      thread_.free_slots |= 1U << pin;
    } else {
      entry(pin).state.fetch_sub(1, std::memory_order_release);
      forget(pin);
    }
  }

  /// Locks the entry that the lookup slot protects. `insist` holds off new readers if it is busy.
  Pin try_write(Entry& entry, bool counts_as_use, bool insist);
  /// Records a write lock that the caller already has.
  Pin adopt_write(Entry& entry) {
    ++write_pins_;
    return remember(entry, true);
  }
  void move_write(Pin pin, Entry& entry) { held_[pin - kFirstCounted].entry = &entry; }
  /// Lets readers share an entry that is write-locked and unchanged. Writers still keep out.
  void lend(Pin pin);
  /// Locks it again, unless readers remain. From the first try, new ones are held off.
  bool try_take_back(Pin pin);
  /// Ends a write whose entry is still lent.
  void abandon_lent(Pin pin);
  /// Forgets a write lock, which the caller has released.
  void end_write(Pin pin) {
    forget(pin);
    if (--write_pins_ == 0 && !after_writes_.empty()) run_after_writes();
  }
  /// Runs `action` when the last of the present write pins ends.
  void after_writes(std::function<void()> action) { after_writes_.push_back(std::move(action)); }
  /// The same, but after all of those actions, whenever they were added.
  void last_after_writes(std::function<void()> action) {
    last_after_writes_.push_back(std::move(action));
    after_writes([] {});
  }
  /// How many of the holder's changes to a copy of an object have thrown, and so were never stored.
  std::uint32_t undone_writes = 0;

  Entry& entry(Pin pin) const { return *held_[pin - kFirstCounted].entry; }
  std::uint32_t write_pins() const { return write_pins_; }
  bool holds_any_of(FunctionRef<bool(const Entry&)> matches) const;
  bool is_reading(const Entry& entry) const;

 private:
  static constexpr Pin kFirstCounted = ThreadHazards::kSlots;

  struct Held {
    Entry* entry;
    bool write;
  };

  Pin try_read_counted(Entry& entry, std::uint32_t slot, bool counts_as_use);
  bool others_hold_biased(const Entry& entry) const;
  std::uint32_t count_held(const Entry& entry, bool write) const;
  void run_after_writes();

  Pin remember(Entry& entry, bool write);
  void forget(Pin pin) {
    held_[pin - kFirstCounted].entry = nullptr;
    if (pin - kFirstCounted + 1 != held_.size()) return holes_.push_back(pin);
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
  const Entry* upgrading_ = nullptr;
  std::vector<std::function<void()>> after_writes_;
  std::vector<std::function<void()>> last_after_writes_;
  Lookahead lookahead_;
};

/// Locks an entry for the runtime's own use, if no one at all holds it.
bool try_lock_unused(Entry& entry);
/// Takes a counted read pin for the runtime's own use, unless the entry is being written.
bool try_share(Entry& entry);
inline void unshare(Entry& entry) { entry.state.fetch_sub(1, std::memory_order_release); }

}  // namespace farheap::runtime
