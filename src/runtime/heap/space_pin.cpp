// How a space finds and pins its objects.
#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/pause_point.hpp"
#include "base/units.hpp"
#include "farheap/errors.hpp"
#include "runtime/heap/contended_keys.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"
#include "runtime/heap/found_key.hpp"
#include "runtime/heap/hit.hpp"
#include "runtime/interface/abandoned_calls.hpp"
#include "runtime/interface/guard_waits.hpp"
#include "runtime/memory/abandoned_pins.hpp"
#include "runtime/memory/snapshots.hpp"
#include "runtime/memory/stalled_readers.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {
namespace {

// Longer than a thread that waits ever sleeps.
constexpr Duration kTimeForWriterToWake = std::chrono::milliseconds(60);

// Most guards end within a microsecond, which is less than it costs to switch away and come back.
// Each look takes a cache line from the holder, so they are few, and grow rarer.
constexpr int kFirstPausesForGuard = 24;
constexpr int kFirstBriefPauses = 8;
constexpr int kMostPausesForGuard = 256;
// In all: with something else to do, and without.
constexpr int kBriefPausesInAll = 128;
constexpr int kLongPausesInAll = 1024;
constexpr int kWaitsToLeaveReserve = 2;

std::string_view key_bytes(std::string_view key) { return key; }
std::string_view key_bytes(const std::uint64_t& number) {
  return {reinterpret_cast<const char*>(&number), sizeof number};
}

}  // namespace

[[gnu::always_inline]] inline CoreSpace::Pinned CoreSpace::try_pin(PinTable& pins,
                                                                   const Lookup& lookup,
                                                                   bool insist) {
  const HazardScope hazard(pins.lookup_slot());
  Entry* entry = store_.index.protect_if(
      lookup.hash, hazard.slot(), [&](const Entry& any) { return is_entry_of(any, lookup.key); });
  if (entry == nullptr) return {nullptr, kMissing};
  if (lookup.for_write && !lookup.skips_gate && !gate().try_enter_to_pin(pins))
    return {entry, kGateShut};
  if (is_stale(*entry) && !pins.is_writing(*entry)) [[unlikely]]
    return pin_stale(pins, lookup, *entry, insist);
  const PinTable::Pin pin = lookup.for_write ? pins.try_write(*entry, lookup.counts_as_use, insist)
                                             : pins.try_read(*entry, lookup.counts_as_use);
  if (insist && pin == PinTable::kBusy) entry->ask_for();
  return {entry, pin};
}

[[gnu::always_inline]] inline ReadPin CoreSpace::make_read_pin(PinTable& pins,
                                                               Pinned pinned) const {
  ReadPin pin;
  if (pinned.pin == kCleared || pinned.entry->has(State::kAbsent)) [[unlikely]] {
    if (pinned.pin != kCleared) pins.end_read(pinned.pin);
    check_open();  // It may have gone only because the container is ending.
    return pin;
  }
  const std::string_view value = pinned.entry->value();
  pin.data_ = value.data();
  pin.table_ = &pins;
  pin.size_ = static_cast<std::uint32_t>(value.size());
  pin.slot_ = pinned.pin;
  return pin;
}

[[gnu::always_inline]] inline ReadPin CoreSpace::make_biased_pin(const Entry& entry,
                                                                 std::size_t key_bytes,
                                                                 HazardSlot& hazard) {
  ReadPin pin;
  pin.data_ = entry.start() + Entry::value_offset(key_bytes);
  pin.hazard_ = &hazard;
  pin.size_ = static_cast<std::uint32_t>(entry.value_bytes());
  return pin;
}

[[gnu::always_inline]] inline WritePin CoreSpace::make_plain_write_pin(PinTable& pins,
                                                                       Pinned pinned) {
  WritePin pin;
  pin.table_ = &pins;
  pin.space_ = this;
  pin.slot_ = pinned.pin;
  pin.exists_ = !pinned.entry->has(State::kAbsent);
  pin.bytes_ = {pinned.entry->value_data(), pin.exists_ ? pinned.entry->value_bytes() : 0};
  return pin;
}

WritePin CoreSpace::make_write_pin(PinTable& pins, Pinned pinned) {
  show_to_change_watches(*pinned.entry);
  return make_plain_write_pin(pins, pinned);
}

// It normally finds no key that is sampled, so the usual paths have nothing to tell the models.
template <bool kFindsSampled = false, class Key>
[[gnu::always_inline]] static inline Entry* protect_likely(const CoreSpace& space,
                                                           const Index& index, const Key& key,
                                                           HazardSlot& hazard) {
  if (FoundKey& found = FoundKey::of_this_thread; found.space == &space) {
    found.space = nullptr;
    if (!kFindsSampled && space.is_sampled(Index::tag_in(found.content))) [[unlikely]]
      return nullptr;
    if (Entry* entry = index.protect_again(*found.slot, found.content, hazard)) return entry;
  }
  const std::uint64_t hash = space.hash(key_bytes(key));
  if (!kFindsSampled && space.is_sampled(hash)) [[unlikely]]
    return nullptr;
  return index.protect_likely(hash, hazard);
}

// The usual case of a write. Any other comes back as busy.
template <class Key>
[[gnu::always_inline]] static inline PinTable::Pin try_write_likely(const CoreSpace& space,
                                                                    const Index& index,
                                                                    PinTable& pins, const Key& key,
                                                                    Access access, Entry*& entry) {
  PinTable::Pin pin = PinTable::kBusy;
  entry = protect_likely(space, index, key, pins.lookup_slot());
  if (entry != nullptr && entry->is(space.index(), key_bytes(key))) [[likely]]
    pin = space.try_lock(pins, *entry, access == Access::kNormal);
  pins.lookup_slot().store(nullptr, std::memory_order_release);
  return pin;
}

// The usual cases of a read, with nothing that has to be kept across a call.
template <bool kIsSampled, class Key>
[[gnu::always_inline]] inline ReadPin CoreSpace::read_any(Key key, Access access) {
  auto* pins = static_cast<PinTable*>(running_caller);
  if (pins == nullptr || !is_open() || watch_.is_on()) [[unlikely]]
    return read_surely(key, access);
  HazardSlot* hazard = pins->free_slot();
  if (hazard == nullptr) [[unlikely]]
    return read_surely(key, access);
  Entry* entry = protect_likely<kIsSampled>(*this, store_.index, key, *hazard);
  if (entry == nullptr || !entry->is(index(), key_bytes(key))) [[unlikely]] {
    hazard->store(nullptr, std::memory_order_release);
    return kIsSampled ? read_surely(key, access) : read_unfound(key, access);
  }
  if constexpr (kIsSampled)
    sample(hash(key_bytes(key)), *entry, use_or_once(access == Access::kNormal));
  const std::uint32_t state = entry->state.load();
  if (!pins->try_read_biased(state, *hazard)) return read_counted(key, access, *entry, *hazard);
  count_access(*pins);
  if ((state & State::kAbsent) == 0) return make_biased_pin(*entry, key_bytes(key).size(), *hazard);
  hazard->store(nullptr, std::memory_order_release);
  check_open();
  return {};
}

// A sampled key may be popular, so its readers too must be able to write nothing.
template <class Key>
[[gnu::flatten, gnu::noinline]] ReadPin CoreSpace::read_unfound(Key key, Access access) {
  return is_sampled(hash(key_bytes(key))) ? read_any<true>(key, access) : read_surely(key, access);
}

template <class Key>
[[gnu::noinline]] ReadPin CoreSpace::read_counted(Key key, Access access, Entry& entry,
                                                  HazardSlot& hazard) {
  PinTable& pins = Scheduler::pins();
  const PinTable::Pin pin = pins.try_read(entry, access == Access::kNormal);
  hazard.store(nullptr, std::memory_order_release);
  if (!PinTable::is_pin(pin)) [[unlikely]]
    return read_surely(key, access);
  count_access(pins);
  return make_read_pin(pins, {&entry, pin});
}

template <class Key>
[[gnu::noinline]] ReadPin CoreSpace::read_surely(Key key, Access access) {
  check_open();
  PinTable& pins = Scheduler::pins();
  count_access(pins);
  const Lookup lookup{key_bytes(key), hash(key_bytes(key)), access == Access::kNormal, false};
  const Pinned pinned = pin_fetched(pins, lookup, access);
  ReadPin pin = make_read_pin(pins, pinned);
  if (watch_.is_on()) ObjectWatch::follow(*this, lookup.key, pin ? pinned.entry : nullptr, access);
  return pin;
}

[[gnu::noinline]] ReadPin CoreSpace::read_named(std::string_view key, Access access) {
  return read_any(key, access);
}

// Most keys are 8 bytes. With that known, hashing and comparing come to a few instructions.
[[gnu::flatten, gnu::noinline]] ReadPin CoreSpace::read_numbered(std::uint64_t number,
                                                                 Access access) {
  return read_any(number, access);
}

[[gnu::always_inline]] inline void CoreSpace::expect_change(const Entry& entry) {
  store_.dirty.prefetch_if(!entry.has(State::kDirty), entry);
  // It was fetched for this write. The thread's next miss pays, so that no local access waits.
  if (engine_.paces_writes() && !entry.has(State::kDirty | State::kUses)) [[unlikely]]
    WritePacer::spend(entry.bytes());
}

template <class Key>
[[gnu::always_inline]] inline WritePin CoreSpace::write_any(Key key, Access access) {
  check_open();
  PinTable& pins = Scheduler::pins();
  pins.check_outside_group();
  count_access(pins);
  counters(pins).count_write();
  Pinned pinned{};
  pinned.pin = try_write_likely(*this, store_.index, pins, key, access, pinned.entry);
  if (pinned.pin >= kMissing || !is_plain_write(*pinned.entry) || watch_.is_on()) [[unlikely]]
    return write_surely(key_bytes(key), access, pinned);
  expect_change(*pinned.entry);
  return make_plain_write_pin(pins, pinned);
}

[[gnu::flatten]] WritePin CoreSpace::write(std::string_view key, Access access) {
  if (key.size() != sizeof(std::uint64_t)) return write_any(key, access);
  return write_any(Stored<std::uint64_t>::load(key), access);
}

[[gnu::noinline]] WritePin CoreSpace::write_surely(std::string_view key, Access access,
                                                   Pinned pinned) {
  PinTable& pins = Scheduler::pins();
  const auto fetch = [&] {
    return pin_fetched(pins, {key, hash(key), access == Access::kNormal, true}, access);
  };
  if (pinned.pin >= kMissing) pinned = fetch();
  expect_change(*pinned.entry);
  WritePin pin = make_write_pin(pins, pinned);
  for (int waits = 0; must_move(pins, pins.entry(pin.slot_)); ++waits) [[unlikely]] {
    // There may be room for a large object, though never for a second copy to move it to.
    if (waits >= kWaitsToLeaveReserve && pin.view().size() > store_.arena.segment_bytes() &&
        !pins.has_readers_of(pins.entry(pin.slot_))) {
      pins.entry(pin.slot_).change_locked(0, State::kBorrowed);
    } else if (!move_or_let_go(pin)) {
      pin = make_write_pin(pins, fetch());
    }
  }
  check_writable(key);
  if (watch_.is_on()) [[unlikely]]
    ObjectWatch::follow(*this, key, &pins.entry(pin.slot_), access);
  return pin;
}

std::optional<ReadPin> CoreSpace::read_if_resident(std::string_view key) {
  check_open();
  PinTable& pins = Scheduler::pins();
  const Pinned pinned = pin_resident(pins, {key, hash(key), false, false}, true);
  if (pinned.pin != kMissing) return make_read_pin(pins, pinned);
  // While a drop is unsaved, the pool has only objects that are gone.
  return drop_gate_.unsaved_drops() != 0 ? std::optional(ReadPin()) : std::nullopt;
}

[[gnu::flatten]] WritePin CoreSpace::try_write(std::string_view key) {
  check_open();
  PinTable& pins = Scheduler::pins();
  Pinned pinned{};
  pinned.pin = try_write_likely(*this, store_.index, pins, key, Access::kNormal, pinned.entry);
  if (pinned.pin >= kMissing) [[unlikely]] {
    const Lookup lookup{key, hash(key), true, true};
    pinned = sampled(lookup, try_pin_soon(pins, lookup));
  }
  if (pinned.pin >= kMissing) return {};
  count_access(pins);
  counters(pins).count_write();
  WritePin pin = make_write_pin(pins, pinned);
  check_writable(key);
  if (must_move(pins, *pinned.entry) && !try_move(pin)) pin.reset();
  return pin;
}

std::optional<ReadPin> CoreSpace::try_read(std::string_view key) {
  check_open();
  PinTable& pins = Scheduler::pins();
  const Lookup lookup{key, hash(key), true, false};
  Pinned pinned = try_pin_soon(pins, lookup);
  if (pinned.pin == PinTable::kOwnWrite) pinned = pin_snapshot(pins, lookup, *pinned.entry);
  if (pinned.pin >= kMissing) return std::nullopt;
  count_access(pins);
  return make_read_pin(pins, sampled(lookup, pinned));
}

std::optional<ReadPin> CoreSpace::read_unless(std::string_view key, FunctionRef<bool()> gives_up) {
  check_open();
  PinTable& pins = Scheduler::pins();
  const Lookup lookup{key, hash(key), false, false};
  Pinned pinned = try_pin_soon(pins, lookup);
  if (pinned.pin == PinTable::kBusy) pinned = wait_for_pin(pins, lookup, gives_up);
  if (pinned.pin == PinTable::kBusy) return std::nullopt;
  return pinned.pin < kMissing ? make_read_pin(pins, pinned) : ReadPin();
}

SharedPin CoreSpace::share(std::string_view key, bool waits) {
  check_open();
  PinTable& pins = Scheduler::pins();
  const Lookup lookup{key, hash(key), true, false};
  const auto find = [&] {
    return waits ? pin_fetched(pins, lookup, Access::kNormal)
                 : sampled(lookup, try_pin_soon(pins, lookup));
  };
  Pinned pinned = find();
  for (; waits && pinned.pin == kCleared; pinned = find()) {
    const OwnChanges only_to_read;
    write(key, Access::kNormal);  // It gives the key an entry.
  }
  if (pinned.pin >= kCleared) return {};
  count_access(pins);
  SharedPin shared{.exists = !pinned.entry->has(State::kAbsent)};
  shared.pin.data_ = pinned.entry->value_data();
  shared.pin.size_ = static_cast<std::uint32_t>(pinned.entry->value_bytes());
  shared.pin.table_ = &pins;
  shared.pin.slot_ = pinned.pin;
  check_open();  // It may be absent only because the container is ending.
  // Groups that overlap would otherwise starve the writer.
  if (!waits && pinned.entry->has(State::kWanted)) return {};
  return shared;
}

[[gnu::always_inline]] inline CoreSpace::Pinned CoreSpace::try_pin_soon(PinTable& pins,
                                                                        const Lookup& lookup) {
  Pinned pinned = try_pin(pins, lookup, false);
  return pinned.pin == PinTable::kBusy ? spin_for_pin(pins, lookup) : pinned;
}

CoreSpace::Pinned CoreSpace::try_pin_once(PinTable& pins, const Lookup& lookup) {
  return try_pin(pins, lookup, false);
}

[[gnu::noinline]] CoreSpace::Pinned CoreSpace::spin_for_pin(PinTable& pins, const Lookup& lookup) {
  ContendedKeys::of_this_thread.add(lookup.hash);
  const bool is_brief = pins.group() != nullptr || Scheduler::of_this_thread().has_other_tasks();
  Pinned pinned{nullptr, PinTable::kBusy};
  for (int pauses = is_brief ? kFirstBriefPauses : kFirstPausesForGuard,
           left = is_brief ? kBriefPausesInAll : kLongPausesInAll;
       pinned.pin == PinTable::kBusy && left > 0;
       pauses = std::min(2 * pauses, kMostPausesForGuard)) {
    for (int i = 0; i < pauses; ++i) cpu_relax();
    left -= pauses;
    pinned = try_pin(pins, lookup, false);
  }
  return pinned;
}

CoreSpace::Pinned CoreSpace::wait_for_pin(PinTable& pins, const Lookup& lookup,
                                          FunctionRef<bool()> gives_up) {
  Pinned pinned{};
  const auto is_wanted = [&](const Entry& entry) { return shows(entry, *pinned.entry); };
  // A heap that closes waits for the library's tasks, and the guard may never end.
  const auto must_end = [&] { return (!is_open() && gate().is_sealed()) || gives_up(); };
  // The guard may have come to this very thread, with a coroutine. Whoever waits for one of the
  // library's tasks keeps the time for it.
  Patience patience(std::max(heap_.timeout(), kLeastPatienceForGuard), Clock::now());
  // A writer that holds readers off may be a task whose thread has stopped polling. It loses its
  // turn if the object is unused at two looks in a row, and asks again when it returns.
  bool was_unused = false;
  const auto pass_absent_writer = [&] {
    const HazardScope hazard(pins.lookup_slot());
    Entry* entry = store_.protect_surely(lookup.hash, index(), lookup.key, hazard.slot());
    const bool is_unused = entry != nullptr && try_lock_unused(*entry);
    if (is_unused) entry->change_locked(0, State::kWriter);
    if (is_unused && was_unused) stop_wanting(*entry);
    was_unused = is_unused;
    if (entry != nullptr) entry->ask_for(State::kAskedFor | State::kReaderWaits);
  };
  const auto withdraw = [&] {
    const HazardScope hazard(pins.lookup_slot());
    Entry* entry = store_.protect_surely(lookup.hash, index(), lookup.key, hazard.slot());
    if (entry != nullptr) stop_wanting(*entry);
  };
  bool insists = true;
  const auto let_readers_pass_stalled_one = [&] {
    if (!std::exchange(insists, !StalledReaders::hold_up(*pinned.entry)) || insists) return;
    withdraw();
    pins.forget_upgrade();
  };
  Instant next_look = Clock::now() + kTimeForWriterToWake;
  const auto ready = [&] {
    pinned = try_pin(pins, lookup, insists);
    if (pins.guard_waits() == nullptr) patience.look(Clock::now());
    if (pinned.pin != PinTable::kBusy || must_end() || patience.is_spent()) return true;
    if (const Instant now = Clock::now(); now >= next_look) {
      next_look = now + kTimeForWriterToWake;
      lookup.for_write ? let_readers_pass_stalled_one() : pass_absent_writer();
    }
    AbandonedPins::revoke(AbandonedPins::Kind::kAll, is_wanted);
    if (AbandonedPins::has_own(is_wanted)) pinned.pin = PinTable::kDeadlock;
    return pinned.pin != PinTable::kBusy;
  };
  const OnAbandon on_exit(withdraw);
  const GuardWaits::Wait shown(pins.guard_waits());
  shown.note_still_held();
  pins.group() != nullptr ? pins.group()->wait_for_holder(ready) : void(wait({ready}));
  if (pinned.pin == kGateShut) withdraw();
  if (pinned.pin != PinTable::kBusy) return pinned;
  withdraw();
  check_open();
  if (!patience.is_spent()) return pinned;
  throw Unavailable(fmt::format(
      "a guard or an update has kept this object for {}; if a coroutine has brought that guard to "
      "this thread, release it first",
      format_duration(patience.waited())));
}

CoreSpace::Pinned CoreSpace::pin_resident(PinTable& pins, const Lookup& lookup, bool surely) {
  Pinned pinned = pin_unless_shut(pins, lookup, surely);
  while (pinned.pin == kGateShut) [[unlikely]] {
    const OpenChange change(gate());
    check_open();
    pinned = pin_unless_shut(pins, lookup, surely);
  }
  return pinned;
}

CoreSpace::Pinned CoreSpace::pin_unless_shut(PinTable& pins, const Lookup& lookup, bool surely) {
  while (true) {
    Pinned pinned = try_pin_soon(pins, lookup);
    if (pinned.pin == PinTable::kBusy) pinned = wait_for_pin(pins, lookup);
    if (pinned.pin == PinTable::kOwnWrite) [[unlikely]] {
      pinned = pin_snapshot(pins, lookup, *pinned.entry);
      if (pinned.pin == PinTable::kBusy) continue;
    }
    if (pinned.pin == PinTable::kDeadlock) {
      throw UsageError(
          "this guard could never be granted, because the caller already holds one on the same "
          "object; release that first");
    }
    if (pinned.pin != kMissing || !surely) return pinned;
    const HazardScope hazard(pins.lookup_slot());
    if (store_.protect_surely(lookup.hash, index(), lookup.key, hazard.slot()) == nullptr) {
      return pinned;
    }
  }
}

// The write guard may be in another thread's hands, and end or change size at any time.
CoreSpace::Pinned CoreSpace::pin_snapshot(PinTable& pins, const Lookup& lookup, Entry& written) {
  Pinned pinned{&written, PinTable::kBusy};
  std::optional<std::size_t> value_bytes;
  pins.look_at_own_write(written, [&] {
    written.has(State::kAbsent) ? void(pinned.pin = kCleared)
                                : void(value_bytes = written.value_bytes());
  });
  if (!value_bytes) return pinned;
  Entry& copy = *allocate({Queue::kOnce, Urgency::kReadMiss, index(), lookup.key, *value_bytes});
  store_.log.note_waste(copy, copy.bytes());
  absl::Cleanup discard = [&] { Store::discard(copy); };
  bool is_copied = false;
  pins.look_at_own_write(written, [&] {
    if (!is_entry_of(written, lookup.key) || written.has(State::kAbsent) ||
        written.value_bytes() != value_bytes) {
      return;
    }
    written.value().copy(copy.value_data(), *value_bytes);
    copy.set_space(written.space());
    copy.state = State::kSnapshot + 1;
    Snapshots::add(copy, written);
    is_copied = true;
  });
  if (!is_copied) return pinned;
  std::move(discard).Cancel();
  return {&copy, pins.adopt_read(copy)};
}

ReadPin CoreSpace::pin_copy(std::string_view key, std::string_view value) {
  Entry& copy = *allocate({Queue::kOnce, Urgency::kReadMiss, index(), key, value.size()});
  store_.log.note_waste(copy, copy.bytes());
  value.copy(copy.value_data(), value.size());
  copy.state = State::kSnapshot + 1;
  Snapshots::add_of_no_object(copy);
  PinTable& pins = Scheduler::pins();
  return make_read_pin(pins, {&copy, pins.adopt_read(copy)});
}

[[gnu::noinline]] CoreSpace::Pinned CoreSpace::pin_fetched(PinTable& pins, Lookup lookup,
                                                           Access access) {
  check_sizes(lookup.key, 0);
  Pinned pinned = pin_resident(pins, lookup, false);
  if (pinned.pin != kMissing) return sampled(lookup, pinned);
  AwaitedKeys::Count& waiters = store_.awaited.count_of(lookup.hash, pins.thread().thread_number());
  ++waiters;
  const absl::Cleanup stop_waiting = [&] { --waiters; };
  const StalledReaders::Wait for_pool(pins);
  const bool is_watched = watch_.begin_miss(*this, lookup.key, access);
  for (std::optional<Patience> patience; pinned.pin == kMissing;
       pinned = pin_resident(pins, lookup, false)) {
    check_open();
    pause_point("object.missed");
    try {
      heap_.misses().await(*this, lookup.key, lookup.hash, access, patience);
    } catch (const BudgetExceeded&) {
      if (!pins.try_drop_lent_values()) throw;
      patience.reset();
    }
    if (engine_.paces_writes()) pace(0);
  }
  if (is_watched) ObjectWatch::end_miss();
  if (GuardWaits* shown = pins.guard_waits()) shown->note_answered_miss();
  return sampled(lookup, pinned);
}

bool CoreSpace::is_kept_by_caller(std::string_view key, bool for_write) {
  if (!is_open()) return false;
  const PinTable& pins = Scheduler::pins();
  const HazardScope hazard(pins.lookup_slot());
  const Entry* entry = store_.protect_surely(hash(key), index(), key, hazard.slot());
  return entry != nullptr && (pins.is_writing(*entry) || (for_write && pins.is_reading(*entry)));
}

bool CoreSpace::is_local(std::string_view key) {
  check_open();
  watch_.stop();
  const HazardScope hazard(Scheduler::pins().lookup_slot());
  const Entry* entry = store_.protect_surely(hash(key), index(), key, hazard.slot());
  // One in the reserve for read misses is saved, and cannot be written until there is room.
  return (entry != nullptr && !entry->has(State::kBorrowed)) || drop_gate_.unsaved_drops() != 0;
}

}  // namespace farheap::runtime

namespace farheap {

ReadPin ObjectSpace::read(std::string_view key, Access access) const {
  return runtime::core_in_turn(*this, key).read(key, access);
}

WritePin ObjectSpace::write(std::string_view key, Access access) const {
  return runtime::core_in_turn(*this, key).write(key, access);
}

bool ReadPin::is_on_copy() const {
  return data_ != nullptr && table_ != nullptr && table_->entry(slot_).is_snapshot();
}

void ReadPin::release() const noexcept {
  table_ == runtime::running_caller ? table_->end_read(slot_) : table_->end_read_as_visitor(slot_);
}

}  // namespace farheap
