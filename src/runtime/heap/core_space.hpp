// The core's `Space`: one container's objects within a runtime.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "farheap/codec.hpp"
#include "farheap/object_space.hpp"
#include "farheap/stats.hpp"
#include "farheap/task.hpp"
#include "runtime/engine.hpp"
#include "runtime/heap/active_spaces.hpp"
#include "runtime/heap/change_gate.hpp"
#include "runtime/heap/counters.hpp"
#include "runtime/heap/hash_roster.hpp"
#include "runtime/heap/object_watch.hpp"
#include "runtime/heap/paid_tables.hpp"
#include "runtime/interface/departures.hpp"
#include "runtime/interface/drop_gate.hpp"
#include "runtime/interface/dropped_writes.hpp"
#include "runtime/interface/headroom.hpp"
#include "runtime/interface/space.hpp"
#include "runtime/memory/pin_table.hpp"
#include "runtime/write_back/dirty_keys.hpp"
#include "runtime/write_back/outbox.hpp"
#include "runtime/write_back/saved_container.hpp"

namespace farheap::runtime {

class CoreHeap;

class CoreSpace final : public Space, public SavedContainer {
 public:
  CoreSpace(CoreHeap& heap, protocol::ContainerId id, std::string name, bool temporary);

  // As `Space`.
  ReadPin read(std::string_view key, Access access) override {
    if (key.size() != sizeof(std::uint64_t)) return read_named(key, access);
    return read_numbered(Stored<std::uint64_t>::load(key), access);
  }
  ReadPin read_numbered(std::uint64_t number, Access access) override;
  std::optional<ReadPin> read_if_resident(std::string_view key) override;
  std::optional<ReadPin> try_read(std::string_view key) override;
  std::optional<ReadPin> read_unless(std::string_view key, FunctionRef<bool()> gives_up) override;
  SharedPin share(std::string_view key, bool waits) override;
  void end_guard(WritePin& pin) noexcept override;
  ReadPin pin_copy(std::string_view key, std::string_view value) override;
  bool is_local(std::string_view key) override;
  std::uint64_t prefetch(std::span<const std::string_view> keys, Access access,
                         std::size_t most_bytes = SIZE_MAX) override;
  void await_local(std::string_view key, Instant deadline) override;
  bool is_wholly_resident() const override {
    return EvictedKeys::has_none_left(store_.record_of(index()));
  }
  std::shared_ptr<Departures> departures() override { return departures_.share(); }
  WritePin write(std::string_view key, Access access) override;
  std::optional<WritePin> write_if_local(std::string_view key,
                                         Access access = Access::kNormal) override;
  WritePin try_write(std::string_view key) override;
  WritePin overwrite(std::string_view key, std::optional<std::string_view> value,
                     Access access) override;
  WritePin put(Headroom& headroom, std::string_view value) override;
  WritePin create(std::string_view key, std::string_view value) override;
  WritePin pin_unread(std::string_view key) override;
  void leave_unread(WritePin& pin) noexcept override;
  void expect_create(std::string_view key) const override {
    store_.index.prefetch_change(hash(key));
  }
  void resize(WritePin& pin, std::size_t value_bytes, std::string_view prefix,
              bool unpaid = false) override;
  bool try_resize(WritePin& pin, Headroom& headroom, std::string_view prefix,
                  bool unpaid = false) override;
  bool try_prepare_resize(WritePin& pin, Headroom& headroom, bool unpaid = false) override;
  void check_no_reader(const WritePin& pin) const override;
  void erase(WritePin& pin) override;
  void erase_last(WritePin& pin) override;
  void drop(FunctionRef<void()> first = [] {}) override;
  const DropGate& drop_gate() const override { return drop_gate_; }
  void clear_abandoned() override;
  void clear_for_good() override;
  void scan_only_used_shards(bool only) override { scans_only_used_shards_ = only; }
  void save_first(WritePin& pin) override;
  bool try_save_first_past_callback(std::string_view key) override;
  void rewrite(std::string_view key) override;
  void save_all() override;
  void save_all_even_under_pins() override;
  bool try_begin_changes() override;
  void end_changes() override;
  void wait_to_begin_changes() override;
  void read_between_changes(FunctionRef<void()> read) override {
    change_gate_.read_between_changes([&] {
      read();
      return true;
    });
  }
  const MirroredKeys* set_mirrored(const MirroredKeys* keys) override {
    return source_.mirrored.exchange(keys);
  }
  const MirroredKeys* mirrored() const override {
    return source_.mirrored.load(std::memory_order_acquire);
  }
  void tell_own_writes_by(IsOwnWrite test) override { source_.tell_own_writes_by(test); }
  bool try_charge(std::uint64_t hash, std::uint64_t bytes) override;
  void charge(std::uint64_t hash, std::uint64_t bytes) override;
  void refund(std::uint64_t hash, std::uint64_t bytes) override;
  void wait_for_outbox() override;
  void wait_to_erase_last() override;
  void wait_for_group_room() override;
  bool try_gather(Headroom& headroom, std::uint64_t credit_bytes, bool needs_entry) override;
  void gather(Headroom& headroom) override;
  void give_back(Headroom& headroom) override;
  void note_empty() override;
  void note_keys_are_ids() override { watch_.enable(); }
  void count_references(std::int64_t change) override;
  std::shared_ptr<SpaceAttachment> attachment(
      FunctionRef<std::shared_ptr<SpaceAttachment>()> make) override;
  std::shared_ptr<SpaceAttachment> attachment() override;
  void detach() override;
  /// Held around the attachment's `before_flush`.
  Mutex& attachment_flush_mutex() { return attachment_flush_mutex_; }
  void let_attachment_rest() override { is_attachment_awake_ = false; }
  void wake_attachment() override {
    if (!is_attachment_awake_) is_attachment_awake_ = true;
    if (!is_active_) activate();
  }
  std::shared_ptr<Space> temporary_handle() override {
    if (!temporary_) return nullptr;
    const std::lock_guard lock(attachment_lock_);
    return temporary_handle_.lock();
  }
  void note_temporary_handle(const std::shared_ptr<Space>& handle) override {
    const std::lock_guard lock(attachment_lock_);
    temporary_handle_ = handle;
    used_shards_ = 0;
  }
  bool is_temporary_in_pool() const { return temporary_ && !is_wholly_resident(); }
  void begin_ending() override;
  void close() override;
  std::string_view name() const override { return name_; }

  // For the rest of the core.
  ObjectWatch& watch() { return watch_; }

  /// Sets the value only if whether the object exists is as `exists` says, and returns whether it
  /// did.
  bool assign_if(bool exists, std::string_view key, std::string_view value);
  /// Queues the objects' present bytes, so that a restart sees all of them or none.
  static void save_together(std::span<WritePin* const> pins);
  /// Waits for room.
  Entry* allocate(const Allocation& wanted);

  // In hit.hpp.
  /// Enters the gate, and locks the entry that the lookup slot protects. It never waits.
  PinTable::Pin try_lock(PinTable& pins, Entry& entry, bool counts_as_use) const;
  /// Whether a locked entry may be changed where it lies, with nobody to ask or to show it to.
  bool is_plain_write(const Entry& entry) const;
  void end_write(WritePin& pin) noexcept;
  /// The same for a lock that has no `WritePin`.
  void end_write_in_place(PinTable& pins, PinTable::Pin pin, bool changed) noexcept;
  /// For an entry that the caller has locked.
  void tell_change_watches(const Entry& entry) noexcept;

  /// For an entry that the caller has locked, before any change.
  void show_to_change_watches(const Entry& entry);
  static PinTable::Pin slot_of(const WritePin& pin) { return pin.slot_; }
  /// It never waits.
  void keep_old_size(WritePin& pin);
  /// With no room for a copy of an unsaved value, it sends that to the pool, or throws.
  void keep_old_value(WritePin& pin);
  /// For a write guard at rest: queues what its object was before it. The guard goes on.
  void save_earlier_write(PinTable& pins, PinTable::Pin slot);

  /// Whether one of the caller's pins keeps others from such a use of the key.
  bool is_kept_by_caller(std::string_view key, bool for_write);
  void evict(std::string_view key);
  void mark_unsaved() override {
    if (writes_.load() == Writes::kUnsaved) return;
    writes_.store(Writes::kUnsaved);
    if (!is_active_) activate();
  }
  /// Around a barrier of the whole heap, which leaves `save_all` nothing to do. If it leaves the
  /// next barrier nothing either, the container is no longer active.
  void note_barrier_began();
  void note_barrier_ended();
  ActiveSpaces::Flag& active_flag() { return is_active_; }
  std::uint64_t count();
  bool is_empty();
  /// Erases every key at one instant. A guard keeps its object until it ends, for its holder alone.
  void clear();
  /// Whether this is the key's entry, or a stale one that it had before a drop.
  bool is_entry_of(const Entry& entry, std::string_view key) const {
    return entry.key() == key && &store_.owner_of(entry) == this;
  }
  bool is_stale(const Entry& entry) const { return entry.space() != index_.load(); }
  /// Whether a new entry may take its slot. Ask with that locked.
  bool admits(const Entry& entry) const { return !is_stale(entry) && life_ != Life::kClosed; }
  /// For an entry that has begun to exist, while it or its slot is locked.
  void count_resident(Counters& lane, const Entry& entry) const {
    lane.objects_added.add_one(entry.space(), index_);
    if (temporary_) note_shard_of(entry);
  }
  bool may_skip_in_scan(protocol::ShardIndex shard) const {
    return scans_only_used_shards_ && ((used_shards_ >> (shard % 64)) & 1) == 0;
  }
  HashRoster& roster() { return roster_; }
  int erasure_turn() const override;
  bool has_held_erasures() const;
  void on_erasure_released() override;
  /// Whether it could be forgotten, if it has no handle.
  bool is_idle();

  void save(Entry& entry, std::uint64_t hash, Saver saver, bool only_if_dirty) override;
  bool save(std::span<const Resident> dirty, Saver saver) override;
  bool try_save(std::span<const Resident> dirty, bool admitted) override;
  bool is_saved(const Resident& resident) const override;
  bool is_stalled(std::uint64_t hash) const override;
  void on_leaving(std::span<const Leaver> leavers) override;
  void on_leaving(const Resident& resident);
  void on_dropped(std::size_t count) override {
    count_references(-static_cast<std::int64_t>(count));
  }
  bool is_awaited(const Entry& entry) const override;
  void on_awaited_moved(std::string_view key) override;
  bool is_flushed() const override { return Space::is_flushed(); }
  /// Differs from an earlier `saved_version` once an entry has been copied out.
  std::uint64_t version() const { return source_.last_ticket.load(); }
  /// The version, if every copy so far is saved.
  std::optional<std::uint64_t> saved_version() const;

  /// As `close`, with the heap's own error, while other threads may be in calls.
  void refuse_calls();
  /// The same in the child of a fork, where a lock may belong to a thread that is gone.
  void refuse_calls_in_child();

  CoreHeap& heap() const { return heap_; }
  Outbox::Source& source() { return source_; }
  const Outbox::Source& source() const { return source_; }
  PaidTables& paid_tables() { return paid_tables_; }
  SpaceIndex index() const override { return index_.load(std::memory_order_acquire); }
  std::uint64_t hash(std::string_view key) const override { return Space::hash(key); }
  Counters& counters(const PinTable& pins) { return counters_.of(pins.thread().thread_number()); }
  [[gnu::always_inline]] void count_access(const PinTable& pins, std::uint64_t count = 1) {
    counters_.count_access(pins.thread().thread_number(), count);
  }
  bool is_sampled(std::uint64_t hash) const { return engine_.models().is_sampled(hash); }
  /// Shows an access to the models of other budgets, if its key is in their sample.
  [[gnu::always_inline]] void sample(std::uint64_t hash, const Entry& pinned, Touch touch) {
    if (is_sampled(hash)) [[unlikely]]
      play_sample(hash, pinned.bytes(), touch);
  }
  void play_sample(std::uint64_t hash, std::size_t entry_bytes, Touch touch) noexcept;
  ContainerStats stats() const;
  std::uint64_t dirty_bytes() const;

 private:
  struct Lookup {
    std::string_view key;
    std::uint64_t hash;
    bool counts_as_use;
    bool for_write;
    bool skips_gate = false;  // For a write pin under which nothing can change.
  };
  /// A lookup's result is a pin, or one of `PinTable`'s refusals, or one of these two.
  static constexpr PinTable::Pin kGateShut = PinTable::kOwnWrite - 1;
  static constexpr PinTable::Pin kMissing = kGateShut - 1;
  /// A read's result may also be this: a drop has erased the object. It has no entry.
  static constexpr PinTable::Pin kCleared = kMissing - 1;
  struct Pinned {
    Entry* entry;
    PinTable::Pin pin;
  };

  /// For a lookup that needs the value. Returns `pinned`.
  Pinned sampled(const Lookup& lookup, Pinned pinned) {
    if (pinned.pin < kCleared)
      sample(lookup.hash, *pinned.entry, use_or_once(lookup.counts_as_use));
    return pinned;
  }
  Pinned try_pin(PinTable& pins, const Lookup& lookup, bool insist);
  /// The same, out of line and without insisting.
  Pinned try_pin_once(PinTable& pins, const Lookup& lookup);
  /// The same, after spinning briefly if another holds it.
  Pinned try_pin_soon(PinTable& pins, const Lookup& lookup);
  Pinned spin_for_pin(PinTable& pins, const Lookup& lookup);
  Pinned wait_for_pin(
      PinTable& pins, const Lookup& lookup, FunctionRef<bool()> gives_up = [] { return false; });
  /// Waits out other holders. The result is a pin, or `kMissing`, which is certain if `surely`.
  Pinned pin_resident(PinTable& pins, const Lookup& lookup, bool surely);
  /// The same, or `kGateShut`.
  Pinned pin_unless_shut(PinTable& pins, const Lookup& lookup, bool surely);
  /// For a read of an entry that the caller is writing. `kBusy` if that has changed meanwhile.
  Pinned pin_snapshot(PinTable& pins, const Lookup& lookup, Entry& written);
  Pinned pin_fetched(PinTable& pins, Lookup lookup, Access access);
  ReadPin read_named(std::string_view key, Access access);
  /// A `Key` is a number or a string view.
  template <bool kIsSampled = false, class Key>
  ReadPin read_any(Key key, Access access);
  template <class Key>
  ReadPin read_unfound(Key key, Access access);
  template <class Key>
  ReadPin read_counted(Key key, Access access, Entry& entry, HazardSlot& hazard);
  template <class Key>
  WritePin write_any(Key key, Access access);
  /// For all that is not a plain write. `pinned` is what a first try gave.
  WritePin write_surely(std::string_view key, Access access, Pinned pinned);
  /// For an entry that has just been locked.
  void expect_change(const Entry& entry);
  template <class Key>
  ReadPin read_surely(Key key, Access access);
  static ReadPin make_biased_pin(const Entry& entry, std::size_t key_bytes, HazardSlot& hazard);
  ReadPin make_read_pin(PinTable& pins, Pinned pinned) const;
  WritePin make_plain_write_pin(PinTable& pins, Pinned pinned);
  /// It shows the entry to change watches.
  WritePin make_write_pin(PinTable& pins, Pinned pinned);

  /// Waits for the pacer to allow these bytes, and those that the thread has already dirtied.
  void pace(std::size_t new_bytes);
  static void wait_under_pin(WritePin& pin, Headroom& headroom);
  Allocation room_for(std::string_view key, std::size_t value_bytes) const {
    return {Queue::kProbation, Urgency::kNormal, index(), key, value_bytes};
  }
  /// Whether a locked entry lies in the reserve for read misses, or is shown by a read pin.
  static bool must_move(const PinTable& pins, const Entry& entry) {
    return entry.has(State::kBorrowed | State::kReaders | State::kBiased) &&
           (entry.has(State::kBorrowed) || pins.has_readers_of(entry));
  }
  bool try_move(WritePin& pin);
  bool move_or_let_go(WritePin& pin);
  void copy_to(WritePin& pin, Entry& fresh);
  WritePin insert_blind(PinTable& pins, const Lookup& lookup, std::optional<std::string_view> value,
                        Queue queue, Headroom* gathered = nullptr);
  void move_to(WritePin& pin, Entry& fresh, std::uint64_t hash);
  /// Waits briefly if a barrier's lists are long.
  void wait_to_list();
  void cancel_hold(Entry& entry);
  void save_if_requested(Entry& entry);
  void tell_change_watches_slowly(const Entry& entry) noexcept;
  /// `fresh` is null if the new size fits in place.
  void apply_resize(WritePin& pin, std::size_t value_bytes, std::string_view prefix, Entry* fresh,
                    bool is_charged);
  void mark_dirty(const PinTable& pins, Entry& entry);
  bool try_copy_old_value(const WritePin& pin, OldValue& old);
  void save_old_value(WritePin& pin);
  static void forget_old_value(WritePin& pin);
  bool try_restore(PinTable& pins, PinTable::Pin slot);
  bool try_leave_old_value_to_pool(PinTable& pins, PinTable::Pin slot);
  void count_new_object(const PinTable& pins, const Resident& resident);
  /// Nothing if the number keeps changing.
  std::optional<std::uint64_t> resident_objects() const;
  std::uint64_t count_in_pool();
  void count_copies(std::span<const Outbox::Copy> copies);
  void count_dirty(const PinTable& pins, std::int64_t bytes);
  void activate();

  // In headroom.cpp.
  /// It is write-locked, and not yet in the index.
  static Entry& take_entry(Headroom& headroom);

  // In space_clear.cpp.
  bool try_erase_few();
  bool is_worth_a_sweep();
  void note_shard_of(const Entry& entry) const;
  void erase_each();
  void erase_unsaved();
  /// For a protected entry that the caller is not writing. A write removes it, if it can.
  Pinned pin_stale(PinTable& pins, const Lookup& lookup, Entry& entry, bool insist);
  bool try_renew(PinTable& pins, const Resident& stale);

  // Read on every access.

  Engine& engine_;
  Store& store_;
  std::atomic<SpaceIndex> index_;

  enum class Writes : std::uint8_t { kSaved, kUnsaved, kInBarrier, kSaving };
  std::atomic<Writes> writes_{Writes::kSaved};
  std::atomic<bool> is_attachment_awake_{false};
  ActiveSpaces::Flag is_active_{false};

  ObjectWatch watch_;
  CoreHeap& heap_;

  DropGate drop_gate_;
  PaidTables paid_tables_;
  DirtyKeys dirty_keys_{store_.arena};
  SpaceCounters counters_{store_.arena};
  ChangeGate change_gate_{counters_};

  alignas(kCacheLineBytes) Outbox::Source source_;
  Mutex save_all_mutex_;
  Mutex making_attachment_mutex_;
  Mutex attachment_flush_mutex_;
  SpinLock attachment_lock_;
  std::shared_ptr<SpaceAttachment> attachment_;
  std::weak_ptr<Space> temporary_handle_;
  /// A temporary's objects have been in no shards but those with these numbers, modulo 64.
  mutable std::atomic<std::uint64_t> used_shards_{0};
  std::atomic<bool> scans_only_used_shards_{false};
  const std::string name_;
  HashRoster roster_{store_};
  Departures::Recorder departures_;
};

/// Adds its lifetime to the time that a container's callers were paced.
class PacedTime {
 public:
  explicit PacedTime(CoreSpace& space);
  PacedTime(const PacedTime&) = delete;
  PacedTime& operator=(const PacedTime&) = delete;
  ~PacedTime() { counters_.paced_ns += (Clock::now() - start_).count(); }

 private:
  Counters& counters_;
  Instant start_ = Clock::now();
};

inline CoreSpace& core_of(Space& space) { return static_cast<CoreSpace&>(space); }
inline CoreSpace& core_of(const ObjectSpace& handle) { return core_of(unwrap(handle)); }
/// For one of the program's calls on this key.
inline CoreSpace& core_in_turn(const ObjectSpace& handle, std::string_view key) {
  CoreSpace& space = core_of(handle);
  DroppedWrites::await(space, key);
  return space;
}

}  // namespace farheap::runtime
