// The pins that one task, or one thread outside any task, has taken, and the rules for taking them.
//
// A read pin on a biased entry is just a hazard slot, and ends when that is cleared. Any other pin
// is a place in this table, for an entry whose state word records it.
//
// A pin may be used and ended by any thread or task. All but the table's holder are *visitors*.
// They hold the table's lock and touch only their pin's place, so the holder's usual calls need no
// lock. A table that still has pins outlasts its holder.
//
// `fork` and `exit` cannot tell which thread has a guard now, so they go through every table.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/spin_lock.hpp"
#include "farheap/function_ref.hpp"
#include "farheap/object_id.hpp"
#include "runtime/interface/caller.hpp"
#include "runtime/interface/patience.hpp"
#include "runtime/interface/plain_free.hpp"
#include "runtime/memory/block.hpp"
#include "runtime/memory/entry.hpp"
#include "runtime/memory/hazards.hpp"
#include "runtime/memory/lookahead.hpp"
#include "runtime/memory/old_value.hpp"

namespace farheap::runtime {

class PinTable final : public Caller, public std::enable_shared_from_this<PinTable> {
 public:
  using Pin = std::uint32_t;
  using Matches = FunctionRef<bool(const Entry&)>;
  static constexpr Pin kBusy = ~Pin{0};
  /// Waiting would never end, because the caller is itself in the way.
  static constexpr Pin kDeadlock = kBusy - 1;
  /// The caller is writing the entry, so its read needs a snapshot.
  static constexpr Pin kOwnWrite = kDeadlock - 1;
  static constexpr bool is_pin(Pin pin) { return pin < kOwnWrite; }

  static std::shared_ptr<PinTable> make(ThreadHazards& thread);
  static std::vector<std::shared_ptr<PinTable>> all();
  ~PinTable() override;

  ThreadHazards& thread() const { return thread_; }
  std::uint32_t thread_number() const override { return thread_.thread_number(); }
  Lookahead& lookahead() { return lookahead_; }
  TimeInLine& time_in_line() { return time_in_line_; }
  /// The holder's latest plain free, until its erasure is held.
  struct AnnouncedFree {
    ObjectId object;
    PlainFree kind = PlainFree::kNone;
  };
  AnnouncedFree& announced_free() { return announced_free_; }
  HazardSlot& lookup_slot() const { return thread_.slots[ThreadHazards::kLookupSlot]; }
  /// An empty hazard slot that can become a pin, or null. Another thread may have emptied it.
  HazardSlot* free_slot() const {
    for (HazardSlot& slot : std::span(thread_.slots).subspan<ThreadHazards::kLookupSlot + 1>()) {
      if (slot.load(std::memory_order_acquire) == nullptr) [[likely]]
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
  [[gnu::always_inline]] Pin try_read(Entry& entry, bool counts_as_use) {
    constexpr std::uint32_t kManyReaders = (State::kReaders + 1) / 2;
    constexpr std::uint32_t kRare = State::kWriter | State::kWanted | State::kDead | kManyReaders;
    std::uint32_t state = entry.state.load();
    if ((state & kRare) != 0 ||
        !entry.state.compare_exchange_weak(state, with_reader(state, counts_as_use))) [[unlikely]] {
      return try_read_among_others(entry, counts_as_use);
    }
    return remember(entry, false);
  }
  /// Records a counted read pin that the caller already has.
  Pin adopt_read(Entry& entry) { return remember(entry, false); }
  void end_read(Pin pin) {
    entry(pin).state.fetch_sub(1, std::memory_order_release);
    forget(pin);
  }

  /// Locks the entry that the lookup slot protects. `insist` holds off new readers if it is busy.
  /// If the caller `has_readers_of` it, it must move or unlock it before it waits for anything.
  [[gnu::always_inline]] Pin try_write(Entry& entry, bool counts_as_use, bool insist) {
    constexpr std::uint32_t kRare =
        State::kReaders | State::kWriter | State::kBiased | State::kDead;
    std::uint32_t state = entry.state.load();
    if ((state & kRare) != 0 ||
        !entry.state.compare_exchange_weak(state, with_writer(state, counts_as_use))) [[unlikely]] {
      return try_write_among_others(entry, counts_as_use, insist);
    }
    upgrading_ = nullptr;
    return adopt_write(entry);
  }
  /// For a writer that stops insisting.
  void forget_upgrade() { upgrading_ = nullptr; }
  /// Records a write lock that the caller already has, and whose gate it has just entered.
  Pin adopt_write(Entry& entry) {
    begin_unpinned_write();
    const Pin pin = remember(entry, true);
    place(pin).gates = newest_gates_;
    return pin;
  }
  void move_write(Pin pin, Entry& entry) { place(pin).set(&entry); }
  void note_change(Pin pin) { place(pin).changed = true; }
  bool is_changed(Pin pin) { return place(pin).changed; }
  /// The holder's calls on a write guard lie between these. Outside them the guard is *at rest*:
  /// the program may be writing its value, but nothing else about it changes.
  void begin_call(Pin pin) {
    place(pin).set_at_rest(false);
    std::atomic_signal_fence(std::memory_order_seq_cst);  // An onlooker makes it a real one.
    if (onlookers_.load(std::memory_order_acquire) != 0) [[unlikely]]
      wait_for_onlooker();
  }
  void end_call(Pin pin) { place(pin).set_at_rest(true); }
  /// An update's pin is at rest too while its callback runs, though it is no guard of the
  /// program's.
  void set_in_callback(Pin pin, bool is_in) { place(pin).in_callback = is_in; }
  bool is_in_callback(Pin pin) { return place(pin).in_callback; }
  /// A visitor's pin is at rest between these, while it changes the value in place. `old_value` is
  /// a copy from before, which an exit can save.
  void begin_visitor(Pin pin, const char* old_value) {
    place(pin).before_visitor = old_value;
    end_call(pin);
  }
  void end_visitor(Pin pin) {
    begin_call(pin);
    place(pin).before_visitor = nullptr;
  }
  /// Null unless a visitor is running on it.
  const char* value_before_visitor(Pin pin) { return place(pin).before_visitor; }
  /// Whether a pin that is at rest is an update's or a visitor's, and so no guard of the program's.
  bool is_in_update(Pin pin) { return is_in_callback(pin) || value_before_visitor(pin) != nullptr; }
  /// Calls `look`, if the caller is still writing this entry, with visitors held off. Throws
  /// `UsageError` if a guard has begun to change it: the reader may be another coroutine.
  void look_at_own_write(const Entry& entry, FunctionRef<void()> look) const;
  /// For `revoke`. The caller fills it in, and clears it before the pin ends.
  OldValue& make_old_value(Pin pin) { return old_values_[pin]; }
  OldValue* old_value(Pin pin) {
    return old_values_[pin].try_restore != nullptr ? &old_values_[pin] : nullptr;
  }
  /// Gives up the old values that take room in the budget and that the pool has too. False if there
  /// are none.
  bool try_drop_lent_values();
  /// Forgets a write lock, which the caller has released.
  void end_write(Pin pin) {
    forget(pin);
    end_unpinned_write();
  }
  void after_writes(std::function<void()> action) override {
    defer(&Actions::first, std::move(action));
  }
  /// As `after_writes`, but after all of those actions, whenever they were added.
  void last_after_writes(std::function<void()> action) { defer(&Actions::last, std::move(action)); }

  // For visitors.
  void end_read_as_visitor(Pin pin);
  /// Makes the write pin one of `visitor`'s until it is returned. Nothing if it was revoked.
  std::optional<Pin> lend_write(Pin pin, PinTable& visitor);
  void return_write(Pin pin, PinTable& visitor, Pin borrowed, bool is_guard);
  /// In place of that, once the visitor has ended the write. It takes on the actions that are due.
  void end_lent_write(Pin pin, PinTable& visitor);

  /// For a holder that ends. The table lasts until its last pin has ended too.
  static void leave(std::shared_ptr<PinTable> table);
  /// Whether it can pass to another task, with no need to `leave` it.
  bool is_unused() const { return holes_.size() == used_ && !holds_any(); }

  /// Calls `look` for each write guard in `memory` that is at rest, whoever its holder is. Calls on
  /// the guard wait meanwhile. It does nothing if the kernel refuses `membarrier`.
  static void look_at_guards(const Block& memory, FunctionRef<void(PinTable&, Pin)> look);
  /// Whether any of the program's threads or tasks has a pin there.
  static bool any_pin_in(const Block& memory);
  /// Holds off all visitors until the fork is over, and shows the address of every pinned entry. A
  /// pin may end meanwhile, and its memory be used again.
  static void before_fork(FunctionRef<void(const Entry*)> show);
  static void after_fork_in_parent();
  static void after_fork_in_child();

  // For `AbandonedPins`, which has the rules.
  void abandon();
  void revoke(bool reads_too, Matches matches);
  /// The same for read pins only, while `revoke` is restoring an old value.
  void revoke_reads(Matches matches);

  Entry& entry(Pin pin) const { return *places_[pin].entry; }
  bool holds_any() const;
  bool holds_any_of(Matches matches) const;
  /// Any thread may ask. It also counts the biased pins of the thread's other holders.
  bool may_hold(const Entry& object) const;
  /// Whether the holder has a read pin on the entry, or on a snapshot of it.
  bool is_reading(const Entry& entry) const;
  /// For an entry that the holder has write-locked: whether read pins show its own bytes.
  bool has_readers_of(const Entry& entry) const {
    return entry.has(State::kReaders) || (entry.has(State::kBiased) && has_biased_pin(entry));
  }
  /// The same, with its snapshots. It counts a pin that a visitor has begun to end.
  bool is_read_under_lock(const Entry& entry) const {
    return has_readers_of(entry) || is_reading(entry);
  }
  bool is_writing(const Entry& entry) const { return count_held(entry, true) != 0; }
  std::size_t read_pins() const override;
  std::size_t guards_at_rest() const override;

 private:
  enum class Fate : std::uint8_t { kOpen, kKept, kRevoked };
  struct Held {
    Entry* get() const { return std::atomic_ref(entry).load(std::memory_order_acquire); }
    void set(Entry* next) { std::atomic_ref(entry).store(next, std::memory_order_release); }
    bool is_at_rest() const { return std::atomic_ref(at_rest).load(std::memory_order_acquire); }
    void set_at_rest(bool next) { std::atomic_ref(at_rest).store(next, std::memory_order_release); }

    /// Null once the pin has ended, and while it is lent.
    mutable Entry* entry = nullptr;
    /// Of a write pin.
    Gates gates = 0;
    const char* before_visitor = nullptr;
    mutable bool at_rest = false;
    bool write = false;
    bool changed = false;
    bool in_callback = false;
    /// Only in an abandoned table.
    Fate fate = Fate::kOpen;
  };
  using ActionList = std::vector<std::function<void()>>;
  struct Actions {
    bool empty() const { return first.empty() && last.empty(); }

    ActionList first;
    ActionList last;
  };

  static constexpr std::size_t kFirstPlaces = 4;

  PinTable(ThreadHazards& thread, std::uint64_t serial)
      : thread_(thread), places_(kFirstPlaces), old_values_(kFirstPlaces), serial_(serial) {}
  void add_to_list();
  void wait_for_onlooker() const;

  Held& place(Pin pin) { return places_[pin]; }
  /// For the holder.
  std::span<const Held> held() const { return {places_.data(), used_}; }
  Entry* biased_pin(std::uint32_t slot) const {
    return thread_.holders[slot] == this ? thread_.slots[slot].load() : nullptr;
  }
  bool has_biased_pin(const Entry& entry) const;
  bool others_hold_biased(const Entry& entry) const;
  bool others_read(const Entry& entry, std::uint32_t state) const;
  std::uint32_t count_held(const Entry& entry, bool write) const;
  Pin try_read_among_others(Entry& entry, bool counts_as_use);
  Pin try_write_among_others(Entry& entry, bool counts_as_use, bool insist);
  // The write that ends a bias takes a cache line from every thread. So the more threads there are,
  // the fewer reads count toward one.
  std::uint32_t draw_streak_step() {
    constexpr std::uint32_t kGoldenRatio = 0x9E3779B9;
    constexpr std::uint32_t kMostThreads = 64;
    const std::uint64_t others = std::min(ThreadHazards::count(), kMostThreads) - 1;
    const bool counts = (streak_draw_ += kGoldenRatio) * others >> 32 == 0;
    return static_cast<std::uint32_t>(counts) * State::kStreakUnit;
  }
  std::uint32_t with_reader(std::uint32_t state, bool counts_as_use) {
    if (!counts_as_use) return (state + 1) & ~State::kFresh;
    const std::uint32_t next = State::after_use(state + 1);
    return (state & State::kStreak) == State::kStreak ? next | State::kBiased
                                                      : next + draw_streak_step();
  }
  static std::uint32_t with_writer(std::uint32_t state, bool counts_as_use) {
    state = (state | State::kWriter) & ~(State::kWanted | State::kUpgrading | State::kStreak);
    return counts_as_use ? State::after_use(state) : state;
  }

  void defer(ActionList Actions::* list, std::function<void()> action);
  void run_due_actions() override;
  bool may_have_write_pin_in(Gates gate) const override;
  /// Call these four under the lock.
  Actions take_due_actions();
  bool try_keep(Pin pin);
  bool try_undo(Pin pin);
  /// Returns the table, if that is to end once it is unlocked.
  [[nodiscard]] std::shared_ptr<PinTable> note_ended_by_visitor(Pin pin);

  // A holder seldom has two pins, and with none there are no holes.
  [[gnu::always_inline]] Pin remember(Entry& entry, bool write) {
    const Pin pin = __builtin_expect(used_, 0) == 0 ? used_++ : take_further_place();
    Held& held = place(pin);
    held.write = write;
    held.changed = held.in_callback = false;
    held.fate = Fate::kOpen;
    held.set(&entry);
    return pin;
  }
  [[gnu::always_inline]] void forget(Pin pin) {
    place(pin).set(nullptr);
    __builtin_expect(used_, 1) == 1 ? void(used_ = 0) : free_one_of_several(pin);
  }
  Pin take_further_place();
  void free_one_of_several(Pin pin);

  /// How many threads are in `look_at_guards`.
  alignas(kCacheLineBytes) static std::atomic<std::uint32_t> onlookers_;

  ThreadHazards& thread_;
  /// It is resized only under the lock, as `old_values_` is.
  std::vector<Held> places_;
  /// No later place is in use.
  Pin used_ = 0;
  std::vector<Pin> holes_;
  std::uint32_t streak_draw_ = 0;
  const Entry* upgrading_ = nullptr;
  /// By pin.
  std::vector<OldValue> old_values_;
  Lookahead lookahead_;
  TimeInLine time_in_line_;
  AnnouncedFree announced_free_;
  const std::uint64_t serial_;
  bool is_holder_in_parent_ = false;

  /// Guards what follows.
  mutable SpinLock lock_;
  bool is_abandoned_ = false;
  Actions actions_;
  /// They become holes when the holder runs out of places.
  std::vector<Pin> ended_by_visitors_;
  /// Set once the holder has left.
  std::shared_ptr<PinTable> itself_;
};

/// Locks an entry for the runtime's own use, if no one at all holds it.
bool try_lock_unused(Entry& entry);
/// Takes a counted read pin for the runtime's own use, unless the entry is being written.
inline bool try_share(Entry& entry) {
  std::uint32_t state = entry.state.load();
  do {
    const bool lent = (state & (State::kWanted | State::kUpgrading)) == State::kUpgrading;
    if ((state & (State::kWriter | State::kDead)) != 0 && !lent) return false;
    if ((state & State::kReaders) == State::kReaders) return false;
  } while (!entry.state.compare_exchange_weak(state, state + 1));
  return true;
}
/// Lets `try_share` pin an entry that the caller has write-locked, and will not touch meanwhile.
inline void lend_to_savers(Entry& entry) { entry.change_locked(State::kUpgrading, 0); }
/// Ends that, unless such a pin is held.
bool try_take_back(Entry& entry);
/// For a writer that has asked for a protected entry, and will not come back.
void stop_wanting(Entry& entry);
inline void unshare(Entry& entry) { entry.state.fetch_sub(1, std::memory_order_release); }
/// Whether `pinned` is `object`, or a snapshot of it. Only their addresses are used.
bool shows(const Entry& pinned, const Entry& object);

}  // namespace farheap::runtime
