// One container's objects within a runtime: finding, pinning and changing them.
//
// Every call is thread-safe. A change is made under the entry's write lock, after its credit and
// room are in hand, so a call that throws has changed nothing.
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
#include "runtime/heap/change_gate.hpp"
#include "runtime/heap/counters.hpp"
#include "runtime/heap/drop_gate.hpp"
#include "runtime/heap/hash_roster.hpp"
#include "runtime/heap/headroom.hpp"
#include "runtime/heap/object_watch.hpp"
#include "runtime/heap/table_deposits.hpp"
#include "runtime/memory/pin_table.hpp"
#include "runtime/write_back/dirty_keys.hpp"
#include "runtime/write_back/outbox.hpp"
#include "runtime/write_back/saved_container.hpp"

namespace farheap::runtime {

class OpenHeap;

class Space final : public SavedContainer {
 public:
  Space(OpenHeap& heap, protocol::ContainerId id, std::string name, bool temporary);

  /// For state that the space itself owns, where an ordinary handle would make a cycle.
  ObjectSpace unowned_handle() { return ObjectSpace({std::shared_ptr<void>(), this}); }

  ReadPin read(std::string_view key, Access access) {
    if (key.size() != sizeof(std::uint64_t)) return read_named(key, access);
    return read_numbered(Stored<std::uint64_t>::load(key), access);
  }
  ReadPin read_numbered(std::uint64_t number, Access access);
  WritePin write(std::string_view key, Access access);
  /// Pins a resident object, or gives nothing if the object is saved and remote. Not a use.
  std::optional<ReadPin> read_if_resident(std::string_view key);
  /// The same as `write`, but it gives nothing where that would wait for the pool or for room, and
  /// in a group's body.
  std::optional<WritePin> write_if_local(std::string_view key, Access access = Access::kNormal);
  /// These give nothing where they would wait at all, even for another holder.
  WritePin try_write(std::string_view key);
  std::optional<ReadPin> try_read(std::string_view key);
  /// It gives up on a value that needs a stream and is larger than `most_bytes`.
  std::uint64_t prefetch(std::span<const std::string_view> keys, Access access,
                         std::size_t most_bytes = kMaxObjectBytes);
  ObjectWatch& watch() { return watch_; }

  /// Pins the key without fetching it, and sets its value. An empty `value` leaves it absent.
  WritePin overwrite(std::string_view key, std::optional<std::string_view> value, Access access);
  /// The same for a key that has never been used.
  WritePin create(std::string_view key, std::string_view value);
  /// A hint that `create` is about to be given this key.
  void expect_create(std::string_view key) const { store_.index.prefetch_change(hash(key)); }
  /// Sets the value only if whether the object exists is as `exists` says, and returns whether it
  /// did.
  bool assign_if(bool exists, std::string_view key, std::string_view value);
  /// Sets the size, and the first bytes to `prefix`, which may be the old value. It keeps the pin
  /// while it waits. `unpaid` spends no credit, for the few small records that a full pool must
  /// take.
  void resize(WritePin& pin, std::size_t value_bytes, std::string_view prefix, bool unpaid = false);
  /// The same, for the size of `headroom`. False, with nothing changed, if that has to wait.
  bool try_resize(WritePin& pin, Headroom& headroom, std::string_view prefix, bool unpaid = false);
  /// Gathers what that needs. While the pin is held, it then cannot fail.
  bool try_prepare_resize(WritePin& pin, Headroom& headroom, bool unpaid = false);
  /// Throws `UsageError` if the object cannot be erased.
  static void check_no_reader(const WritePin& pin);
  static void check_sizes(std::string_view key, std::size_t value_bytes);
  /// Queues the objects' present bytes, so that a restart sees all of them or none.
  static void save_together(std::span<WritePin* const> pins);
  /// Waits for room.
  Entry* allocate(const Allocation& wanted);
  void erase(WritePin& pin);
  void erase_last(WritePin& pin);
  void save_first(WritePin& pin);
  void end_write(WritePin& pin) noexcept;
  /// It never waits.
  void keep_old_size(WritePin& pin);
  /// With no room for a copy of an unsaved value, it sends that to the pool, or throws.
  void keep_old_value(WritePin& pin);
  /// Paces those who copy objects out themselves.
  void wait_for_outbox();
  /// Then a write that needs new room, or that must be saved first, may have to wait.
  bool is_pool_behind() const;
  /// Starts a flush of the whole heap, and does not wait for it.
  void start_flush();
  /// Paces those who are about to hold an erasure.
  void wait_to_erase_last();

  bool is_local(std::string_view key);
  void evict(std::string_view key);
  /// Saves it first as it is, even if it is absent or saved already.
  void rewrite(std::string_view key);
  /// Returns once every write to this container that has ended is saved.
  void save_all();
  void mark_unsaved() override {
    if (writes_.load() != Writes::kUnsaved) writes_.store(Writes::kUnsaved);
  }
  /// Around a barrier of the whole heap, which leaves `save_all` nothing to do.
  void note_barrier_began();
  void note_barrier_ended();
  std::uint64_t count();
  bool is_empty();
  /// Erases every key at one instant. A guard keeps its object until it ends, for its holder alone.
  void clear();
  /// Faster, but it may erase a key twice, so the container must have no other caller.
  void clear_abandoned();
  /// The same for one that will never be used again. It may close the space, and leave the work to
  /// the servers and to eviction. The next barrier covers it.
  void clear_for_good();
  /// As `clear`, but always with a drop.
  /// `first` runs just before, once no group is making its changes here.
  void drop(FunctionRef<void()> first = [] {});
  const DropGate& drop_gate() const { return drop_gate_; }
  ChangeGate& change_gate() { return change_gate_; }
  /// Whether this is the key's entry, or a stale one that it had before a drop.
  bool is_entry_of(const Entry& entry, std::string_view key) const {
    return entry.key() == key && &store_.owner_of(entry) == this;
  }
  bool is_stale(const Entry& entry) const { return entry.space() != index_.load(); }
  /// Whether a new entry may take its slot. Ask with that locked.
  bool admits(const Entry& entry) const { return !is_stale(entry) && !closed_.load(); }
  /// For an entry that has begun to exist, while it or its slot is locked.
  void count_resident(Counters& lane, const Entry& entry) const {
    lane.objects_added.add_one(entry.space(), index_);
    if (temporary_) note_shard_of(entry);
  }
  /// For a temporary whose objects were all made in this process, as those that own others are.
  void scan_only_used_shards(bool only) { scans_only_used_shards_ = only; }
  bool may_skip_in_scan(protocol::ShardIndex shard) const {
    return scans_only_used_shards_ && ((used_shards_ >> (shard % 64)) & 1) == 0;
  }
  /// The container has no object, here or in the pool, and no caller.
  void note_empty();
  /// Whether every object that it has is resident. Once false, it stays so.
  bool is_wholly_resident() const { return EvictedKeys::has_none_left(store_.record_of(index())); }
  HashRoster& roster() { return roster_; }
  /// Counts what refers to this space besides handles: entries, fetches and held erasures.
  void count_references(std::int64_t change) override;
  void on_erasure_released() override;
  /// Whether it could be forgotten, if it has no handle.
  bool is_idle();

  void save(Entry& entry, std::uint64_t hash, Saver saver, bool only_if_dirty) override;
  void save(std::span<const Resident> dirty, Saver saver) override;
  bool try_save(std::span<const Resident> dirty, bool admitted) override;
  bool is_saved(const Resident& resident) const override;
  bool is_stalled(std::uint64_t hash) const override;
  void on_leaving(const Resident& resident) override;
  void on_dropped() override { count_references(-1); }
  bool is_awaited(const Entry& entry) const override;
  void on_awaited_moved(std::string_view key) override;
  bool is_flushed() const override { return !temporary_; }
  /// Differs from an earlier `saved_version` once an entry has been copied out.
  std::uint64_t version() const { return source_.last_ticket.load(); }
  /// The version, if every copy so far is saved.
  std::optional<std::uint64_t> saved_version() const;

  std::shared_ptr<SpaceAttachment> attachment(FunctionRef<std::shared_ptr<SpaceAttachment>()> make);
  std::shared_ptr<SpaceAttachment> attachment();
  void detach();
  /// One more of a temporary's handles. Null if the last has gone, and for any other container.
  std::shared_ptr<Space> temporary_handle() {
    if (!temporary_) return nullptr;
    const std::lock_guard lock(attachment_lock_);
    return temporary_handle_.lock();
  }
  /// For a temporary that is empty, and begins a new life.
  void note_temporary_handle(const std::shared_ptr<Space>& handle) {
    const std::lock_guard lock(attachment_lock_);
    temporary_handle_ = handle;
    used_shards_ = 0;
  }
  /// Makes every later call throw.
  void close();
  /// The same, with the heap's own error, while other threads may be in calls.
  void refuse_calls();
  /// The same in the child of a fork, where a lock may belong to a thread that is gone.
  void refuse_calls_in_child();
  bool is_open() const { return !closed_.load(std::memory_order_relaxed); }
  void check_open() const {
    if (!is_open()) [[unlikely]]
      throw_closed();
  }

  OpenHeap& heap() const { return heap_; }
  protocol::ContainerId id() const { return id_; }
  Outbox::Source& source() { return source_; }
  const Outbox::Source& source() const { return source_; }
  PaidTables& paid_tables() { return paid_tables_; }
  std::uint64_t seed() const { return seed_; }
  SpaceIndex index() const override { return index_.load(std::memory_order_acquire); }
  std::uint64_t hash(std::string_view key) const override { return protocol::key_hash(seed_, key); }
  Counters& counters(const PinTable& pins) { return counters_.of(pins.thread().thread_number()); }
  void count_access(const PinTable& pins) { counters_.count_access(pins.thread().thread_number()); }
  ContainerStats stats() const;
  std::uint64_t dirty_bytes() const;

 private:
  struct Lookup {
    std::string_view key;
    std::uint64_t hash;
    bool counts_as_use;
    bool for_write;
  };
  /// A lookup's result is a pin, or one of `PinTable`'s refusals, or this.
  static constexpr PinTable::Pin kMissing = PinTable::kOwnWrite - 1;
  /// A read's result may also be this: a drop has erased the object. It has no entry.
  static constexpr PinTable::Pin kCleared = kMissing - 1;
  struct Pinned {
    Entry* entry;
    PinTable::Pin pin;
  };

  Pinned try_pin(PinTable& pins, const Lookup& lookup, bool insist);
  /// The same, out of line and without insisting.
  Pinned try_pin_once(PinTable& pins, const Lookup& lookup);
  /// The same, after spinning briefly if another holds it.
  Pinned try_pin_soon(PinTable& pins, const Lookup& lookup);
  Pinned spin_for_pin(PinTable& pins, const Lookup& lookup);
  Pinned wait_for_pin(PinTable& pins, const Lookup& lookup);
  /// Waits out other holders. The result is a pin, or `kMissing`, which is certain if `surely`.
  Pinned pin_resident(PinTable& pins, const Lookup& lookup, bool surely);
  /// For a read of an entry that the caller is writing. `kBusy` if that has changed meanwhile.
  Pinned pin_snapshot(PinTable& pins, const Lookup& lookup, Entry& written);
  Pinned pin_fetched(PinTable& pins, Lookup lookup, Access access);
  ReadPin read_named(std::string_view key, Access access);
  /// A `Key` is a number or a string view.
  template <class Key>
  ReadPin read_any(Key key, Access access);
  template <class Key>
  ReadPin read_counted(Key key, Access access, Entry& entry, HazardSlot& hazard);
  template <class Key>
  ReadPin read_surely(Key key, Access access);
  static ReadPin make_biased_pin(const Entry& entry, std::size_t key_bytes, HazardSlot& hazard);
  static ReadPin make_read_pin(PinTable& pins, Pinned pinned);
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
                        Queue queue);
  void move_to(WritePin& pin, Entry& fresh, std::uint64_t hash);
  bool has_held_erasures() const;
  /// Waits briefly if a barrier's lists are long.
  void wait_to_list();
  void cancel_hold(Entry& entry);
  void save_if_requested(Entry& entry);
  /// `fresh` is null if the new size fits in place.
  void apply_resize(WritePin& pin, std::size_t value_bytes, std::string_view prefix, Entry* fresh,
                    bool is_charged);
  void mark_dirty(const PinTable& pins, Entry& entry);
  bool try_copy_old_value(const WritePin& pin, OldValue& old);
  void save_old_value(WritePin& pin);
  static void forget_old_value(WritePin& pin);
  bool try_restore(PinTable& pins, PinTable::Pin slot);
  void count_new_object(const PinTable& pins, const Resident& resident);
  /// Nothing if the number keeps changing.
  std::optional<std::uint64_t> resident_objects() const;
  std::uint64_t count_in_pool();
  void count_copies(std::span<const Outbox::Copy> copies);
  void count_dirty(const PinTable& pins, std::int64_t bytes);
  static void check_outside_group(const PinTable& pins) {
    if (pins.group() != nullptr) [[unlikely]]
      throw_outside_group();
  }
  [[noreturn]] static void throw_outside_group();
  [[noreturn]] void throw_closed() const;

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
  const std::uint64_t seed_;
  Engine& engine_;
  Store& store_;
  std::atomic<SpaceIndex> index_;
  std::atomic<bool> closed_{false};
  enum class Writes : std::uint8_t { kSaved, kUnsaved, kInBarrier, kSaving };
  std::atomic<Writes> writes_{Writes::kSaved};
  const bool temporary_;
  ObjectWatch watch_;
  OpenHeap& heap_;
  const protocol::ContainerId id_;
  DropGate drop_gate_;
  PaidTables paid_tables_;
  DirtyKeys dirty_keys_{store_.arena};
  SpaceCounters counters_{store_.arena};
  ChangeGate change_gate_{counters_};

  alignas(kCacheLineBytes) Outbox::Source source_;
  Mutex save_all_mutex_;
  Mutex making_attachment_mutex_;
  SpinLock attachment_lock_;
  std::shared_ptr<SpaceAttachment> attachment_;
  std::weak_ptr<Space> temporary_handle_;
  /// A temporary's objects have been in no shards but those with these numbers, modulo 64.
  mutable std::atomic<std::uint64_t> used_shards_{0};
  std::atomic<bool> scans_only_used_shards_{false};
  const std::string name_;
  HashRoster roster_{store_};
};

/// Adds its lifetime to the time that a container's callers were paced.
class PacedTime {
 public:
  explicit PacedTime(Space& space);
  PacedTime(const PacedTime&) = delete;
  PacedTime& operator=(const PacedTime&) = delete;
  ~PacedTime() { counters_.paced_ns += (Clock::now() - start_).count(); }

 private:
  Counters& counters_;
  Instant start_ = Clock::now();
};

}  // namespace farheap::runtime

namespace farheap {

inline runtime::Space& unwrap(const ObjectSpace& handle) {
  if (!handle.space_) [[unlikely]]
    detail::throw_empty_handle();
  return *handle.space_;
}

}  // namespace farheap
