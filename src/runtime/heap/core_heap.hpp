// The core's `OpenHeap`: its session, its containers, and the parts that move its objects.
//
// Work on the background thread refers to it by plain pointer, and `close` waits for all of that to
// end.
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
#include "runtime/heap/core_space.hpp"
#include "runtime/heap/fetcher.hpp"
#include "runtime/heap/foreign_objects.hpp"
#include "runtime/heap/foreign_pointers.hpp"
#include "runtime/heap/heap_credit.hpp"
#include "runtime/heap/heap_meters.hpp"
#include "runtime/heap/journal_credit.hpp"
#include "runtime/heap/misses.hpp"
#include "runtime/heap/space_table.hpp"
#include "runtime/heap/written_shards.hpp"
#include "runtime/interface/lost_shards.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/memory/abandoned_pins.hpp"
#include "runtime/partitions/shard_deal.hpp"
#include "runtime/write_back/barrier.hpp"
#include "runtime/write_back/outbox.hpp"

namespace farheap::runtime {

class CoreHeap final : public OpenHeap, public Job, public Backlog, private Barrier::Host {
 public:
  enum class Ending : std::uint8_t { kKeep, kDestroy };

  /// `reads_other_than` is as in `client::SessionOptions`.
  CoreHeap(std::shared_ptr<Engine> engine, std::string_view name, const HeapOptions& options,
           CatalogHooks::Make make_catalog, std::optional<protocol::HeapId> reads_other_than = {});
  /// Ends the session, without a flush. Throws only if the heap could not be destroyed.
  void close(Ending ending);
  /// Held by whoever closes or destroys it.
  Mutex& ending_mutex() { return ending_mutex_; }

  // As `OpenHeap`.
  const std::string& name() const override { return name_; }
  protocol::HeapId id() const override { return id_; }
  std::uint32_t shard_count() const override { return shard_count_; }
  const LostShards& lost_shards() const override { return lost_shards_; }
  client::HeapSession& session() const override { return *session_; }
  Budget& budget() const override { return engine_->store().arena; }
  void check_owned() override;
  void make_unusable(std::exception_ptr error) override;
  bool is_closed() const override { return standing_ == Standing::kClosed; }
  ObjectSpace open_space(protocol::ContainerId id, std::string_view name) override {
    return spaces_.open(id, name);
  }
  Space& space(protocol::ContainerId id, std::string_view name) override {
    return spaces_.hold(id, name, false);
  }
  Space& temporary_space(protocol::ContainerId id) override {
    return spaces_.hold(id, "(temporary)", true);
  }
  void for_each_space(FunctionRef<void(Space&)> visit) const override {
    for (const auto& space : spaces_.all()) visit(*space);
  }
  bool is_guarded_by_caller() const override { return holds_guard(nullptr); }
  bool is_guarded_by_caller(const Space& only) const override { return holds_guard(&only); }
  void save_all() override { barrier_.flush(); }
  void flush() override;
  void start_flush() override;
  void start_unasked_flush() override { barrier_.start_unasked(Clock::now()); }
  void save_queued() override;
  void end_batch() override { outbox_.seal(); }
  void precede_all_with(client::WriteBatch writes) override {
    outbox_.precede_all_with(std::move(writes));
  }
  bool is_pool_behind() const override {
    return !outbox_.has_room(Saver::kEviction) || !outbox_.has_room(Saver::kCaller);
  }
  void allow_mirrors(const MirrorFormat& format, std::function<bool()> mirrors_serve) override;
  void note_deposit(protocol::ShardIndex shard, std::uint64_t bytes) override {
    credit_.note_deposit(shard, bytes);
  }
  void hold_plain_pointers(bool are_in_objects) override { foreign_pointers_.hold(are_in_objects); }
  void note_hidden_pointers() override { foreign_objects_.note_hidden_pointers(); }
  bool has_other_holders() const override { return foreign_pointers_.has_other_holders(); }
  /// Whether a flush may wait for other heaps, and so for write guards on their objects.
  bool has_frees_behind_other_heaps() const;
  /// Whether a write to an object that a pointer names has ended, and is not saved.
  bool has_unsaved_objects();
  void note_new_objects(std::uint64_t lowest_number) override {
    foreign_objects_.note_new_objects(lowest_number);
  }
  void note_plain_free(std::uint64_t number, PlainFree kind) override;
  bool must_keep(std::uint64_t number) const override {
    return foreign_pointers_.must_keep(number);
  }
  std::function<Unlinks()> save_other_holders() override {
    return foreign_pointers_.save_other_holders();
  }
  void allow_groups(const GroupJournal& journal) override {
    outbox_.allow_groups(engine_->store().arena, journal);
  }
  bool has_room_for_group() const override { return outbox_.has_room_for_group(); }
  JournalRoom& journal_room() override { return journal_credit_; }
  void save_together(std::span<WritePin* const> pins) override { CoreSpace::save_together(pins); }
  void note_plain_write() override { barrier_.note_plain_write(); }
  bool has_unsaved_plain_writes() override { return barrier_.plain_writes().any_unsaved(); }
  void note_lost_write() override { ++lost_writes_; }
  void note_written(protocol::ShardIndex shard) override { written_shards_.note(shard); }
  std::uint64_t losses() const override { return lost_writes() + lost_shards_.losses(); }
  void spawn(std::function<void()> chore) override {
    engine_->background().spawn(std::move(chore));
  }
  void wait_for_pool(FunctionRef<bool()> ready) override { wait_for_pool(ready, nullptr); }
  void wait_for_task(FunctionRef<bool()> is_done, const GuardWaits* its_waits = nullptr) override;
  void wait_for_task_in_write(FunctionRef<bool()> is_done) override;
  [[nodiscard]] std::unique_lock<Mutex> lock_in_line(Mutex& mutex) override;
  Patience patience(Instant now) const override;
  CatalogHooks& hooks() const override { return *catalog_; }
  Duration timeout() const override { return timeout_; }

  // For the rest of the core, and the public `Heap`.
  /// Makes every call throw `Forked`. The child must not close the heap.
  void disown_in_child();
  bool is_inherited() const { return process_.is_inherited(); }
  /// Throws `Forked`.
  void check_own_process() const;

  /// `Heap::close` has thrown, and left writes unsaved.
  void note_failed_close() { uses_at_failed_close_ = count_uses(); }
  /// A program that takes a heap over from itself needs no telling.
  void note_deposed_by_own_process() { told_fenced_ = true; }
  bool is_unusable() const { return is_unusable_; }
  /// Whether the program has been thrown `Fenced`, or has not used the heap since a failed close.
  bool has_told_of_loss();
  bool has_told_fenced() const { return told_fenced_; }
  /// These two are for errors that were thrown under `ErrorsUnheard`, and are heard after all.
  void note_told_fenced() { told_fenced_ = true; }
  void note_told_losses(std::uint64_t losses) {
    if (losses > told_losses_) told_losses_ = losses;
  }
  bool was_fenced_with_unsaved_writes();
  /// Whether writes have gone to lost shards that no flush has told the program of.
  bool has_untold_losses() const { return lost_writes() != told_losses_; }
  /// Throws `DataLost` if so.
  void report_losses() { report_losses_since(told_losses_); }

  /// For a chore that has sealed the gate: refuses all calls, gives up ownership, and frees its
  /// memory.
  void let_go(const std::exception_ptr& refusal);

  SpaceTable& spaces() { return spaces_; }
  std::shared_ptr<CoreHeap> shared() { return {shared_from_this(), this}; }
  /// Safe for an entry of a runtime that has ended.
  bool contains(const Entry& entry) const;
  /// During `exit`, it also queues what each write guard that remains was taken on.
  void revoke_abandoned(AbandonedPins::Kind kind) const;
  /// Whether any thread or task has a write guard on it, and is not in a call on that.
  bool has_write_guard() const;
  /// Whether any thread or task is in the callback of an `update`.
  bool is_in_update();

  bool try_charge(CoreSpace& space, std::uint64_t hash, std::uint64_t bytes) {
    return credit_.try_charge(space.paid_tables(), shard_of(hash), bytes);
  }
  /// Waits for credit. Throws `PoolFull`.
  void charge(CoreSpace& space, std::uint64_t hash, std::uint64_t bytes);
  void refund(std::uint64_t hash, std::uint64_t bytes) { credit_.refund(shard_of(hash), bytes); }

  /// Notes a change that may free space in the pool once it is saved.
  void expect_credit_back() { credit_.expect_credit_back(); }

  /// Takes a short piece of background work, if the pressure calls for it. True if it did.
  bool help(Instant now, Helper helper);
  /// The caller helps with `backlog` meanwhile.
  void wait_for_pool(FunctionRef<bool()> ready, Backlog* backlog);
  /// Those, and the runs of writes that have gone to lost shards.
  std::uint64_t lost_writes() const { return session_->stats().runs_to_lost_shards + lost_writes_; }
  /// The same for what is there for one key's shard.
  void save_queued(std::uint64_t hash);
  /// After a flush has timed out: saves the objects that no guard holds, though a container's
  /// attachment may be stuck. False if it is the pool that is stuck.
  bool try_save_objects_alone();
  /// Call it with the container's `attachment_flush_mutex`.
  void flush_attachment(CoreSpace& space);

  HeapStats stats();
  Residency residency();

  protocol::ShardIndex shard_of(std::uint64_t hash) const {
    return protocol::shard_of(hash, shard_count_);
  }
  Engine& engine() const { return *engine_; }
  const ShardDeal& deal() const { return deal_; }
  HeapMeters& meters() { return meters_; }
  Fetcher& fetcher() { return fetcher_; }
  Misses& misses() { return misses_; }
  Outbox& outbox() { return outbox_; }
  Barrier& barrier() { return barrier_; }
  /// It changes while the pool is taking or saving writes.
  std::uint64_t saving_progress() const;

 private:
  enum class Standing : std::uint8_t { kOwned, kFenced, kClosed };

  void fence(std::exception_ptr error);
  void report_losses_since(std::uint64_t told);
  /// Returns the bytes that stay resident in the runtime.
  std::size_t drop_residents();
  void for_each_resident(FunctionRef<void(const Entry&)> visit);
  Progress step(Instant now) override;
  bool holds_guard(const Space* only) const;
  bool has_held_frees() const;
  bool is_in_a_writers_way(const Caller& caller) const override;
  void wait_watching(FunctionRef<bool()> is_done,
                     std::initializer_list<const GuardWaits*> guard_waits);
  bool use_spare_time(Instant now) override { return help(now, Helper::kIdle); }
  void wait_for_barrier(FunctionRef<bool()> is_done, const GuardWaits& guard_waits) override;
  void flush_attachments() override;
  void around_saving(FunctionRef<void()> save) override;
  std::uint64_t flushable_bytes() override;
  bool is_ending() override;
  bool is_behind_clear(const GuardWaits* waits) const override {
    return catalog_->is_behind_clear(waits);
  }
  std::function<Unlinks()> save_unlinks_elsewhere() override;
  bool must_keep_any() const override { return foreign_pointers_.must_keep_any(); }
  [[noreturn]] void refuse_free() override;
  std::shared_ptr<void> keep_alive() override { return shared_from_this(); }
  std::shared_ptr<client::HeapSession> attach(const HeapOptions& options,
                                              std::optional<protocol::HeapId> reads_other_than);
  /// Returns how long the pool had saved nothing by then.
  Duration wait_patiently(FunctionRef<bool()> ready, Backlog* backlog,
                          std::initializer_list<const GuardWaits*> tasks = {});
  HeapCredit::Needs needs_of_credit();
  JournalCredit::Needs needs_of_journal_credit();
  bool save_unguarded();
  std::uint64_t count_uses();

  const ProcessMark process_;
  std::atomic<Standing> standing_{Standing::kOwned};
  Mutex ending_mutex_;
  bool is_unusable_ = false;
  std::atomic<bool> told_fenced_{false};
  std::atomic<std::uint64_t> lost_writes_{0};
  std::atomic<std::uint64_t> told_losses_{0};
  std::optional<std::uint64_t> uses_at_failed_close_;

  const std::shared_ptr<Engine> engine_;
  const std::string name_;
  const Duration timeout_;
  ShardDeal deal_{engine_->roster().partitions()};
  HeapMeters meters_{engine_->store()};
  Fetcher fetcher_;
  Misses misses_{*this, *engine_, fetcher_};
  LostShards lost_shards_;
  /// It outlasts `close`, for the calls that other threads are still in.
  const std::shared_ptr<client::HeapSession> session_;
  const protocol::HeapId id_;
  const std::uint32_t shard_count_;
  WrittenShards written_shards_{shard_count_};
  LoopJob pumping_{[this](Instant now) {
    const Progress progress = outbox_.pump(now);
    foreign_objects_.note_progress();
    return progress;
  }};

  HeapCredit credit_{*session_, engine_->background(), needs_of_credit()};
  JournalCredit journal_credit_{*session_, needs_of_journal_credit()};
  Outbox outbox_;
  Barrier barrier_{*this,
                   engine_->store(),
                   this,
                   outbox_,
                   engine_->background(),
                   *this,
                   engine_->roster().partitions()};
  ForeignObjects foreign_objects_{
      id_,
      name_,
      outbox_,
      {.next_id = [this] { return catalog_->next_id(); },
       .has_told = [this] { return has_told_fenced(); },
       .fence = [this](std::exception_ptr error) { fence(std::move(error)); }}};
  ForeignPointers foreign_pointers_{*this};
  alignas(kCacheLineBytes) Instant next_read_poll_;

  SpaceTable spaces_{*this};
  const std::unique_ptr<CatalogHooks> catalog_;
};

inline CoreHeap& core_of(OpenHeap& heap) { return static_cast<CoreHeap&>(heap); }

}  // namespace farheap::runtime
