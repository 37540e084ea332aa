// A heap that this process has open: its session, its containers, and the parts that move its
// objects.
//
// Handles keep it alive, but `close` frees what it holds in the runtime and the pool. Work on the
// background thread refers to it by plain pointer, and `close` waits for all of that to end.
#pragma once

#include <atomic>
#include <initializer_list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/fork.hpp"
#include "client/heap_session.hpp"
#include "farheap/heap.hpp"
#include "runtime/engine.hpp"
#include "runtime/heap/catalog.hpp"
#include "runtime/heap/fetcher.hpp"
#include "runtime/heap/lost_shards.hpp"
#include "runtime/heap/owning_stores.hpp"
#include "runtime/heap/settler.hpp"
#include "runtime/heap/space.hpp"
#include "runtime/heap/space_table.hpp"
#include "runtime/heap/written_shards.hpp"
#include "runtime/memory/abandoned_pins.hpp"
#include "runtime/write_back/barrier.hpp"
#include "runtime/write_back/outbox.hpp"

namespace farheap::runtime {

class OpenHeap final : public Job,
                       public Backlog,
                       private Barrier::Host,
                       public std::enable_shared_from_this<OpenHeap> {
 public:
  enum class Ending : std::uint8_t { kKeep, kDestroy };

  OpenHeap(std::shared_ptr<Engine> engine, std::string_view name, const HeapOptions& options);
  /// Ends the session, without a flush. Throws only if the heap could not be destroyed.
  void close(Ending ending);
  bool is_closed() const { return standing_ == Standing::kClosed; }
  /// Makes every call throw `Forked`. The child must not close the heap.
  void disown_in_child();
  bool is_inherited() const { return process_.is_inherited(); }
  /// Throws `Forked`.
  void check_own_process() const;
  /// Throws `Forked` or `Fenced`.
  void check_owned();

  /// `Heap::close` has thrown, and left writes unsaved.
  void note_failed_close() { accesses_at_failed_close_ = stats().total.accesses; }
  /// A program that takes a heap over from itself needs no telling.
  void note_deposed_by_own_process() { told_fenced_ = true; }
  /// Whether the program has been thrown `Fenced`, or has not used the heap since a failed close.
  bool has_told_of_loss();
  bool was_fenced_with_unsaved_writes();

  /// One of the heap's own containers, or a temporary. It lasts as long as the heap.
  Space& space(protocol::ContainerId id, std::string_view name, bool temporary = false) {
    return spaces_.hold(id, name, temporary);
  }
  SpaceTable& spaces() { return spaces_; }
  /// Whether the caller holds a guard on any of the heap's objects, or on one of `only`.
  bool is_guarded_by_caller(const Space* only = nullptr) const;
  /// Its `Heap` has ended, under a guard that `exit` had abandoned.
  void leave_to_exit() { is_left_to_exit_ = true; }
  bool is_left_to_exit() const { return is_left_to_exit_; }
  /// Safe for an entry of a runtime that has ended.
  bool contains(const Entry& entry) const;
  void revoke_abandoned(AbandonedPins::Kind kind) const;
  /// A handle that keeps this object alive.
  ObjectSpace handle(Space& space) { return ObjectSpace({shared_from_this(), &space}); }

  bool try_charge(Space& space, std::uint64_t hash, std::uint64_t bytes) {
    const protocol::ShardIndex shard = shard_of(hash);
    const std::uint64_t deposit = space.paid_tables().due(shard);
    if (!session_->try_charge(shard, bytes + deposit)) return false;
    if (deposit != 0) note_table_paid(space, shard, deposit);
    return true;
  }
  /// Waits for credit. Throws `PoolFull`.
  void charge(Space& space, std::uint64_t hash, std::uint64_t bytes);
  void refund(std::uint64_t hash, std::uint64_t bytes) {
    if (bytes != 0) session_->refund(shard_of(hash), bytes);
  }

  /// Notes a change that may free space in the pool once it is saved.
  void expect_credit_back() { settler_.expect_credit_back(); }
  /// Notes a charge that no batch will name.
  void note_deposit(protocol::ShardIndex shard, std::uint64_t bytes);

  /// Takes a short piece of background work, if the pressure calls for it. True if it did.
  bool help(Instant now, Helper helper);
  /// Waits for as long as the pool keeps saving. Throws `Unavailable` or `Fenced`.
  void wait_for_pool(FunctionRef<bool()> ready, Backlog* backlog = nullptr);
  /// The same for the work of a task, which also ends if one of these lasts for the timeout.
  void wait_for_task(FunctionRef<bool()> is_done,
                     std::initializer_list<const GuardWaits*> guard_waits);
  /// The same wait for a mutex whose holder may be waiting for the pool. Callers in line thus do
  /// not add up their timeouts. `exit` unlocks it.
  [[nodiscard]] std::unique_lock<Mutex> lock_in_line(Mutex& mutex);
  /// For a wait for the pool that the caller begins now.
  Patience patience(Instant now) const;
  /// The program's own flush. It throws `DataLost` if a write since the last went to a lost shard.
  void flush();
  /// A write that has returned cannot be saved, since what it changes is lost. A flush will say so.
  void note_lost_write() { ++lost_writes_; }
  WrittenShards& written_shards() { return written_shards_; }
  OwningStores& owning_stores() { return owning_stores_; }
  /// Those, and the runs of writes that have gone to lost shards.
  std::uint64_t lost_writes() const { return session_->stats().runs_to_lost_shards + lost_writes_; }
  /// While this stays the same, all that is written and flushed lies in sound shards.
  std::uint64_t losses() const { return lost_writes() + lost_shards_.losses(); }
  /// Waits until everything in the outbox is saved.
  void save_queued();
  /// The same for what is there for one key's shard.
  void save_queued(std::uint64_t hash);
  [[noreturn]] void throw_unavailable() const;

  HeapStats stats();
  Residency residency();

  const std::string& name() const { return name_; }
  protocol::HeapId id() const { return id_; }
  protocol::ShardIndex shard_of(std::uint64_t hash) const {
    return protocol::shard_of(hash, shard_count_);
  }
  std::uint32_t shard_count() const { return shard_count_; }
  const LostShards& lost_shards() const { return lost_shards_; }
  Duration timeout() const { return timeout_; }
  Engine& engine() const { return *engine_; }
  client::HeapSession& session() const { return *session_; }
  Fetcher& fetcher() { return fetcher_; }
  Outbox& outbox() { return outbox_; }
  Barrier& barrier() { return barrier_; }
  Catalog& catalog() { return catalog_; }

 private:
  enum class Standing : std::uint8_t { kOwned, kFenced, kClosed };

  void note_table_paid(Space& space, protocol::ShardIndex shard, std::uint64_t bytes);
  void settle_credit();
  void settle_if_deposits_are_large();
  void fence(std::exception_ptr error);
  void for_each_resident(FunctionRef<void(const Entry&)> visit);
  Progress step(Instant now) override;
  bool use_idle_time(Instant now) override { return fetcher_.reader().help(now); }
  bool use_spare_time(Instant now) override { return help(now, Helper::kIdle); }
  void wait_for_barrier(FunctionRef<bool()> is_done, const GuardWaits& guard_waits) override;
  void flush_attachments() override;
  void around_saving(FunctionRef<void()> save) override;
  std::uint64_t flushable_bytes() override;
  std::shared_ptr<void> keep_alive() override { return shared_from_this(); }
  std::shared_ptr<client::HeapSession> attach(const HeapOptions& options);
  /// It changes while the pool is taking or saving writes.
  std::uint64_t saving_progress() const;
  /// Returns how long the pool had saved nothing by then.
  Duration wait_patiently(FunctionRef<bool()> ready, Backlog* backlog);
  void wait_for_credit(protocol::ShardIndex shard, std::uint64_t bytes);

  const ProcessMark process_;
  std::atomic<Standing> standing_{Standing::kOwned};
  std::atomic<bool> is_left_to_exit_{false};
  std::atomic<bool> told_fenced_{false};
  std::atomic<std::uint64_t> lost_writes_{0};
  std::atomic<std::uint64_t> told_losses_{0};
  std::optional<std::uint64_t> accesses_at_failed_close_;

  const std::shared_ptr<Engine> engine_;
  const std::string name_;
  const Duration timeout_;
  Fetcher fetcher_;
  LostShards lost_shards_;
  std::shared_ptr<client::HeapSession> session_;
  const protocol::HeapId id_;
  const std::uint32_t shard_count_;
  WrittenShards written_shards_{shard_count_};
  OwningStores owning_stores_;
  Settler settler_{engine_->background(), [this] { settle_credit(); }};
  TableDeposits table_deposits_{shard_count_};
  Outbox outbox_;
  Barrier barrier_{*this, engine_->store(), this, outbox_, engine_->background(), *this};
  alignas(kCacheLineBytes) Instant next_read_poll_;
  std::uint64_t deposits_at_last_look_ = 0;

  SpaceTable spaces_{*this};
  Catalog catalog_{*this};
};

}  // namespace farheap::runtime
