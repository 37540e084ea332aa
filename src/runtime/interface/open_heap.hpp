// A heap that this process has open, as the layers above the core see it. Thread-safe.
//
// Handles keep it alive, but closing it frees what it holds in the runtime and the pool.
#pragma once

#include <cstdint>
#include <exception>
#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.hpp"
#include "client/heap_session.hpp"
#include "client/write_batch.hpp"
#include "farheap/detail/claims.hpp"
#include "farheap/function_ref.hpp"
#include "farheap/object_space.hpp"
#include "farheap/task.hpp"
#include "protocol/object.hpp"
#include "runtime/formats/group_journal.hpp"
#include "runtime/formats/mirror_format.hpp"
#include "runtime/interface/budget.hpp"
#include "runtime/interface/catalog_hooks.hpp"
#include "runtime/interface/change_watch.hpp"
#include "runtime/interface/guard_waits.hpp"
#include "runtime/interface/heap_gate.hpp"
#include "runtime/interface/journal_room.hpp"
#include "runtime/interface/lost_shards.hpp"
#include "runtime/interface/patience.hpp"
#include "runtime/interface/plain_free.hpp"
#include "runtime/interface/space.hpp"

namespace farheap::runtime {

class Catalog;

class OpenHeap : public std::enable_shared_from_this<OpenHeap>, private HeapGate::Host {
 public:
  OpenHeap(const OpenHeap&) = delete;
  OpenHeap& operator=(const OpenHeap&) = delete;

  virtual const std::string& name() const = 0;
  virtual protocol::HeapId id() const = 0;
  detail::Opening opening() const { return opening_; }
  virtual std::uint32_t shard_count() const = 0;
  protocol::ShardIndex shard_of(std::uint64_t hash) const {
    return protocol::shard_of(hash, shard_count());
  }
  virtual const LostShards& lost_shards() const = 0;
  /// For what the pool has saved: scans, counts, agents and mirrors.
  virtual client::HeapSession& session() const = 0;
  virtual Budget& budget() const = 0;
  /// catalog/catalog.hpp defines it.
  inline Catalog& catalog() const;
  /// Throws `Forked`, `Fenced` or what `make_unusable` was given.
  virtual void check_owned() = 0;
  /// While the heap opens. It can then only be closed or destroyed, and other calls throw `error`.
  virtual void make_unusable(std::exception_ptr error) = 0;
  virtual bool is_closed() const = 0;
  /// Then this process only reads it, and leaves undone all that an owner would tidy up.
  bool is_published() const {
    return gate_.stage(HeapGate::Keeper::kReadOnly) == HeapGate::Stage::kSealed;
  }
  HeapGate& gate() { return gate_; }
  ChangeWatches& change_watches() { return change_watches_; }

  // Containers.

  /// A handle that keeps the container known, and the heap alive.
  virtual ObjectSpace open_space(protocol::ContainerId id, std::string_view name) = 0;
  /// One of the heap's own containers. It lasts as long as the heap, and so does a temporary.
  virtual Space& space(protocol::ContainerId id, std::string_view name) = 0;
  virtual Space& temporary_space(protocol::ContainerId id) = 0;
  virtual void for_each_space(FunctionRef<void(Space&)> visit) const = 0;
  /// A handle that keeps this object alive.
  ObjectSpace handle(Space& space) { return ObjectSpace({shared_from_this(), &space}); }
  /// Whether the caller holds a guard on any of the heap's objects, or on one of a container's.
  virtual bool is_guarded_by_caller() const = 0;
  virtual bool is_guarded_by_caller(const Space& only) const = 0;

  // Save in order.

  /// Returns when every write that ended before the call is saved.
  virtual void save_all() = 0;
  /// The program's own flush, which also throws `DataLost` if a write since the last one was lost.
  virtual void flush() = 0;
  /// Starts `save_all`, and does not wait for it.
  virtual void start_flush() = 0;
  /// The same for the library's own needs. It holds back the frees whose pointers the program may
  /// yet remove.
  virtual void start_unasked_flush() = 0;
  /// Waits until all that `Space::save_first` has queued is saved.
  virtual void save_queued() = 0;
  /// What is queued later goes in a later batch.
  virtual void end_batch() = 0;
  /// Has these writes saved before any other is sent, and only if one is.
  virtual void precede_all_with(client::WriteBatch writes) = 0;
  /// Then a write that needs new room, or that must be saved first, may have to wait.
  virtual bool is_pool_behind() const = 0;
  /// Once, before any write. `mirrors_serve` says whether they can stand in for a lost shard.
  virtual void allow_mirrors(const MirrorFormat& format, std::function<bool()> mirrors_serve) = 0;
  /// Notes a charge that no write will name.
  virtual void note_deposit(protocol::ShardIndex shard, std::uint64_t bytes) = 0;

  // Pointers that own nothing, and so may be stored anywhere.

  /// Before the program gets a root that may have some.
  virtual void hold_plain_pointers(bool are_in_objects) = 0;
  /// The same, if a codec may store them as other bytes.
  virtual void note_hidden_pointers() = 0;
  /// Once new objects are queued, and before anyone else can have a pointer to one.
  virtual void note_new_objects(std::uint64_t lowest_number) = 0;
  /// Just before the caller's `erase_last` of an object that it frees through such a pointer.
  virtual void note_plain_free(std::uint64_t number, PlainFree kind) = 0;
  /// Whether such a free must be dropped, since another heap has lost writes that it had to follow.
  virtual bool must_keep(std::uint64_t number) const = 0;
  /// Whether another heap may hold such pointers.
  virtual bool has_other_holders() const = 0;
  /// Has those heaps save their writes, and says how far they are.
  virtual std::function<Unlinks()> save_other_holders() = 0;

  // Save together.

  /// Once, before the next three.
  virtual void allow_groups(const GroupJournal& journal) = 0;
  virtual bool has_room_for_group() const = 0;
  virtual JournalRoom& journal_room() = 0;
  /// Queues the objects' present bytes, so that a restart sees all of them or none.
  virtual void save_together(std::span<WritePin* const> pins) = 0;
  /// Call it after a change outside any group and any object, once a flush would save it.
  virtual void note_plain_write() = 0;
  virtual bool has_unsaved_plain_writes() = 0;

  // Losses.

  /// A write that has returned cannot be saved, since what it changes is lost. A flush will say so.
  virtual void note_lost_write() = 0;
  /// The same if this shard is lost by then. Call it after the write has ended.
  virtual void note_written(protocol::ShardIndex shard) = 0;
  /// While this stays the same, all that is written and flushed lies in sound shards.
  virtual std::uint64_t losses() const = 0;

  // Waiting.

  /// Runs `chore` as a task in the background, so it may wait. It must not throw.
  virtual void spawn(std::function<void()> chore) = 0;
  /// Waits for as long as the pool keeps saving. Throws `Unavailable` or `Fenced`.
  virtual void wait_for_pool(FunctionRef<bool()> ready) = 0;
  /// The same for the work of a task. It also ends if a guard holds up a flush, or that task if
  /// `its_waits` is given, for the timeout.
  virtual void wait_for_task(FunctionRef<bool()> is_done,
                             const GuardWaits* its_waits = nullptr) = 0;
  /// The same for a caller that may be writing an object. It throws `Unavailable` rather than keep
  /// that one's readers for long.
  virtual void wait_for_task_in_write(FunctionRef<bool()> is_done) = 0;
  /// The same for a mutex whose holder may be waiting for the pool. Callers in line thus do not add
  /// up their timeouts. `exit` unlocks it.
  [[nodiscard]] virtual std::unique_lock<Mutex> lock_in_line(Mutex& mutex) = 0;
  virtual Duration timeout() const = 0;
  /// For a wait for the pool that the caller begins now.
  virtual Patience patience(Instant now) const = 0;
  [[noreturn]] void throw_unavailable() const;

 protected:
  OpenHeap() = default;
  ~OpenHeap() = default;

 private:
  virtual CatalogHooks& hooks() const = 0;

  static detail::Opening next_opening();

  const detail::Opening opening_ = next_opening();
  HeapGate gate_{*this};
  ChangeWatches change_watches_;
};

}  // namespace farheap::runtime
