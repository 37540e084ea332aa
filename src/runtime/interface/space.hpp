// One container's objects, as the layers above the core see them. The public `ObjectSpace` and its
// pins are the everyday part of this interface.
//
// Every call is thread-safe. A change is made under a write pin, after its credit and room are in
// hand, so a call that throws has changed nothing.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.hpp"
#include "base/spin_lock.hpp"
#include "farheap/function_ref.hpp"
#include "farheap/object_space.hpp"
#include "protocol/object.hpp"
#include "runtime/formats/mirrored_keys.hpp"
#include "runtime/interface/caller.hpp"
#include "runtime/interface/drop_gate.hpp"
#include "runtime/interface/heap_gate.hpp"
#include "runtime/interface/own_writes.hpp"

namespace farheap::runtime {

class Departures;
class Headroom;
class OpenHeap;

struct SharedPin {
  ReadPin pin;
  bool exists = false;
};

class Space {
 public:
  Space(const Space&) = delete;
  Space& operator=(const Space&) = delete;

  OpenHeap& heap() const { return heap_of_space_; }
  virtual std::string_view name() const = 0;
  protocol::ContainerId id() const { return id_; }
  std::uint64_t seed() const { return seed_; }
  std::uint64_t hash(std::string_view key) const { return protocol::key_hash(seed_, key); }
  /// False for a temporary, which no flush covers.
  bool is_flushed() const { return !temporary_; }
  bool is_open() const {
    const Life life = life_.load(std::memory_order_relaxed);
    return __builtin_expect(life == Life::kOpen, 1) || life == Life::kFrozen ||
           (life == Life::kEnding && lets_caller_tidy_up());
  }
  bool is_ending() const { return life_ == Life::kEnding; }
  void check_open() const {
    if (!is_open()) [[unlikely]]
      throw_closed();
  }
  /// The same before a change to the key, or with none, to the whole. It refuses what is frozen.
  /// Ask inside the gate, so once the write pin or the `OpenChange` is held, and again after any
  /// wait outside it.
  void check_writable(std::string_view key = {}) const {
    if (life_ != Life::kOpen) [[unlikely]]
      check_writable_slowly(key);
  }
  /// Whether `check_writable` would pass any caller.
  bool takes_writes() const { return life_ == Life::kOpen; }
  bool has_frozen_keys() const { return life_ == Life::kFrozen; }
  /// For state that the space itself owns, where an ordinary handle would make a cycle.
  ObjectSpace unowned_handle() { return ObjectSpace({std::shared_ptr<void>(), this}); }

  /// Its heap's. A pin enters by itself, and any other change needs an `OpenChange`.
  HeapGate& gate() const { return heap_gate_; }
  /// *Bookkeeping* is a write that the program has not asked for, and that changes no answer: a
  /// mark of use, a place in a line, the saving before an eviction. A published heap never refuses
  /// it, but leaves it undone, and the result is then a zero one.
  template <class Write>
  auto keep_books(Write write) const -> decltype(write()) {
    return keeps_books() ? write() : decltype(write())();
  }

  // Find.

  virtual ReadPin read(std::string_view key, Access access) = 0;
  virtual ReadPin read_numbered(std::uint64_t number, Access access) = 0;
  /// Pins a resident object, or gives nothing if the object is saved and remote. Not a use.
  virtual std::optional<ReadPin> read_if_resident(std::string_view key) = 0;
  /// Gives nothing where it would wait at all, even for another holder.
  virtual std::optional<ReadPin> try_read(std::string_view key) = 0;
  /// Waits for the object's writer, but gives nothing once `gives_up`. It does not fetch, and the
  /// pin is empty unless the object is resident.
  virtual std::optional<ReadPin> read_unless(std::string_view key,
                                             FunctionRef<bool()> gives_up) = 0;
  /// Unlike `read`, this holds an absent key too. Unless it `waits`, it is empty where `try_read`
  /// is.
  virtual SharedPin share(std::string_view key, bool waits) = 0;
  /// A pin on a private copy of these bytes. It holds no object.
  virtual ReadPin pin_copy(std::string_view key, std::string_view value) = 0;
  virtual bool is_local(std::string_view key) = 0;
  /// As `ObjectSpace::prefetch`. It gives up on a value that needs a stream and is over the size.
  virtual std::uint64_t prefetch(std::span<const std::string_view> keys, Access access,
                                 std::size_t most_bytes = SIZE_MAX) = 0;
  /// Fetches the object, and waits for it no longer than the deadline.
  virtual void await_local(std::string_view key, Instant deadline) = 0;
  /// Whether every object that it has is resident. Once false, it stays so until it is emptied.
  virtual bool is_wholly_resident() const = 0;
  virtual std::shared_ptr<Departures> departures() = 0;

  // Pin for a change.

  virtual WritePin write(std::string_view key, Access access) = 0;
  /// Gives nothing where `write` would wait for the pool, room or the gate, and in a group's body.
  virtual std::optional<WritePin> write_if_local(std::string_view key,
                                                 Access access = Access::kNormal) = 0;
  /// Gives an empty pin where it would wait at all, even for another holder.
  virtual WritePin try_write(std::string_view key) = 0;
  /// Pins the key without fetching it, and sets its value. An empty `value` leaves it absent.
  virtual WritePin overwrite(std::string_view key, std::optional<std::string_view> value,
                             Access access) = 0;
  /// The same with the credit and the room for the whole object, so that it waits for neither.
  virtual WritePin put(Headroom& headroom, std::string_view value) = 0;
  /// The same for a key that has never been used.
  virtual WritePin create(std::string_view key, std::string_view value) = 0;
  /// Pins a remote key as erased, or gives an empty pin if it is resident. Until it has been given
  /// a value, `leave_unread` ends the pin with the object as it was.
  virtual WritePin pin_unread(std::string_view key) = 0;
  virtual void leave_unread(WritePin& pin) noexcept = 0;
  /// Undoes `WritePin::become_guard`, as the calls below need.
  virtual void end_guard(WritePin& pin) noexcept = 0;
  /// A hint that `create` is about to be given this key.
  virtual void expect_create(std::string_view key) const = 0;

  // Change.

  /// Sets the size, and the first bytes to `prefix`, which may be the old value. It keeps the pin
  /// while it waits. `unpaid` spends no credit, for the few small records that a full pool must
  /// take.
  virtual void resize(WritePin& pin, std::size_t value_bytes, std::string_view prefix,
                      bool unpaid = false) = 0;
  /// The same, for the size of `headroom`. False, with nothing changed, if that has to wait.
  virtual bool try_resize(WritePin& pin, Headroom& headroom, std::string_view prefix,
                          bool unpaid = false) = 0;
  /// Gathers what that needs. While the pin is held, it then cannot fail.
  virtual bool try_prepare_resize(WritePin& pin, Headroom& headroom, bool unpaid = false) = 0;

  // Erase.

  /// Throws `UsageError` if the object cannot be erased.
  virtual void check_no_reader(const WritePin& pin) const = 0;
  /// Neither needs room or credit. They are as the calls of `WritePin`.
  virtual void erase(WritePin& pin) = 0;
  virtual void erase_last(WritePin& pin) = 0;
  /// Erases every key at one instant, with one record for each shard. `first` runs just before,
  /// once no group is making its changes here.
  virtual void drop(FunctionRef<void()> first = [] {}) = 0;
  virtual const DropGate& drop_gate() const = 0;
  /// Faster than `ObjectSpace::clear`, but the container must have no other caller.
  virtual void clear_abandoned() = 0;
  /// The same for one that will never be used again. It may close the space, and leave the work to
  /// the servers and to eviction. The next flush covers it.
  virtual void clear_for_good() = 0;

  // Scan. `ObjectSpace::scan` is the usual way, and `OpenHeap::session` lists only what is saved.

  /// For a temporary whose objects were all made in this process, as those that own others are.
  virtual void scan_only_used_shards(bool only) = 0;

  // Save in order.

  /// As the call of `WritePin`, but it does not pace the caller.
  virtual void save_first(WritePin& pin) = 0;
  /// The same for an object that an update's callback holds. False if none does.
  virtual bool try_save_first_past_callback(std::string_view key) = 0;
  /// Saves it first as it is, even if it is absent or saved already.
  virtual void rewrite(std::string_view key) = 0;
  /// Returns once every write to this container that has ended is saved.
  virtual void save_all() = 0;
  /// The same. Under a write pin it leaves out held erasures, and waits for no update's callback.
  virtual void save_all_even_under_pins() = 0;
  /// A group applies its changes between these two, and waits for nothing meanwhile.
  virtual bool try_begin_changes() = 0;
  virtual void end_changes() = 0;
  /// Waits until `try_begin_changes` may succeed.
  virtual void wait_to_begin_changes() = 0;
  /// Repeats `read` until no group's changes, and no clear, have overlapped it. It must not wait.
  virtual void read_between_changes(FunctionRef<void()> read) = 0;
  /// The records that are saved with mirrors, or null. The first returns those of before.
  virtual const MirroredKeys* set_mirrored(const MirroredKeys* keys) = 0;
  virtual const MirroredKeys* mirrored() const = 0;
  bool has_mirrors(std::string_view key) const {
    const MirroredKeys* keys = mirrored();
    return keys != nullptr && keys->contains(key);
  }
  /// The first to be given stays.
  virtual void tell_own_writes_by(IsOwnWrite test) = 0;

  // Reserve. `Headroom` gathers both credit and local room for one object.

  /// Spends the pool's credit for the key with this hash. The second waits, or throws `PoolFull`.
  virtual bool try_charge(std::uint64_t hash, std::uint64_t bytes) = 0;
  virtual void charge(std::uint64_t hash, std::uint64_t bytes) = 0;
  virtual void refund(std::uint64_t hash, std::uint64_t bytes) = 0;
  /// These pace those who are about to call `save_first`, `erase_last` and `save_together`.
  virtual void wait_for_outbox() = 0;
  virtual void wait_to_erase_last() = 0;
  virtual void wait_for_group_room() = 0;
  /// Gathers this much credit in all, and local room if that is needed. False if it must wait.
  virtual bool try_gather(Headroom& headroom, std::uint64_t credit_bytes, bool needs_entry) = 0;
  /// Waits for what the headroom last lacked, or gives back what it has.
  virtual void gather(Headroom& headroom) = 0;
  virtual void give_back(Headroom& headroom) = 0;

  // The container's life.

  /// The container has no object, here or in the pool, and no caller.
  virtual void note_empty() = 0;
  /// Its keys are the IDs of objects, so neighbours are worth fetching. Before any access.
  virtual void note_keys_are_ids() = 0;
  /// The space lasts while this count is above zero, even with no handle.
  virtual void count_references(std::int64_t change) = 0;
  /// The container's shared state. The first makes it if there is none, and `detach` ends it.
  virtual std::shared_ptr<SpaceAttachment> attachment(
      FunctionRef<std::shared_ptr<SpaceAttachment>()> make) = 0;
  virtual std::shared_ptr<SpaceAttachment> attachment() = 0;
  virtual void detach() = 0;
  /// An attachment that calls the first, as its `before_flush` begins, lets later barriers pass it
  /// by until the second is called. Call that once `before_flush` would see the new work, and
  /// before any call can return that relies on it. Neither waits.
  virtual void let_attachment_rest() = 0;
  virtual void wake_attachment() = 0;
  /// One more of a temporary's handles. Null if the last has gone, and for any other container.
  virtual std::shared_ptr<Space> temporary_handle() = 0;
  /// For a temporary that is empty, and begins a new life.
  virtual void note_temporary_handle(const std::shared_ptr<Space>& handle) = 0;
  /// Between these two, the program's changes to the key throw, or with none, to any key. Those of
  /// background tasks, and those in an `OwnChanges`, go on. Freeze only once the gate has drained.
  void freeze(std::string_view key);
  void thaw(std::string_view key);
  /// Once the gate is sealed, or the root has lost its name: makes the program's calls throw, so
  /// that it sees no tidying up.
  virtual void begin_ending() = 0;
  /// The caller that is emptying a removed root, or null. Its calls still work.
  void set_remover(const Caller* remover) { remover_ = remover; }
  /// Makes every later call throw.
  virtual void close() = 0;

 protected:
  Space(OpenHeap& heap, protocol::ContainerId id, std::uint64_t seed, bool temporary);
  ~Space() = default;

  enum class Life : std::uint8_t { kOpen, kFrozen, kEnding, kClosed };

  bool is_frozen_for_caller(std::string_view key) const;
  bool keeps_books() const {
    return heap_gate_.stage(HeapGate::Keeper::kReadOnly) != HeapGate::Stage::kSealed;
  }

  // A hit reads these with no call.
  const std::uint64_t seed_;
  std::atomic<Life> life_{Life::kOpen};
  const bool temporary_;
  const protocol::ContainerId id_;

 private:
  [[noreturn]] void throw_closed() const;
  [[gnu::cold]] void check_writable_slowly(std::string_view key) const;
  bool lets_caller_tidy_up() const;

  OpenHeap& heap_of_space_;
  HeapGate& heap_gate_;
  std::atomic<const Caller*> remover_{nullptr};
  mutable SpinLock frozen_keys_lock_;
  std::vector<std::string> frozen_keys_;
};

/// An `OpenChange` by the program, which a freeze either refuses at its start or lets finish.
class OpenWrite {
 public:
  explicit OpenWrite(Space& space) : change_(space.gate()), check_(space) {}

 private:
  struct Check {
    explicit Check(Space& space) { space.check_writable(); }
  };

  // In this order, since an `OwnChanges` passes the check.
  const OpenChange change_;
  const Check check_;
  const OwnChanges admitted_;
};

/// Throws `InvalidArgument` if either is over its limit.
void check_sizes(std::string_view key, std::size_t value_bytes);

}  // namespace farheap::runtime

namespace farheap {

inline runtime::Space& unwrap(const ObjectSpace& handle) {
  if (!handle.space_) [[unlikely]]
    detail::throw_empty_handle();
  return *handle.space_;
}
runtime::Space& unwrap(const WritePin& held);

}  // namespace farheap
