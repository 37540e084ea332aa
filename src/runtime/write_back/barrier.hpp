// Flush barriers, and the erasures that wait for one.
//
// One background task runs a heap's barriers, one after another, and callers that arrive together
// share one. A barrier makes a single pass over what is dirty, so it ends under constant writes.
// Whoever flushes one container leaves only such a pass to that task, and does its own waiting.
// Containers that are waiting for theirs share one pass.
//
// While the program's threads take turns on every core, they do the pass. The task and its callers
// then sleep, since each look that they took would preempt one of those threads.
#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <deque>
#include <exception>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/clock.hpp"
#include "base/fork.hpp"
#include "runtime/background.hpp"
#include "runtime/interface/guard_waits.hpp"
#include "runtime/interface/plain_free.hpp"
#include "runtime/memory/pin_table.hpp"
#include "runtime/write_back/dirty_pass.hpp"
#include "runtime/write_back/flush.hpp"
#include "runtime/write_back/held_erasures.hpp"
#include "runtime/write_back/outbox.hpp"
#include "runtime/write_back/plain_writes.hpp"

namespace farheap::runtime {

class Barrier {
 public:
  /// What a barrier needs of its heap.
  class Host {
   public:
    virtual ~Host() = default;

    /// Waits for as long as the pool keeps saving. Throws if it stops, or the heap is not ours,
    /// or one of `guard_waits` lasts for the timeout.
    virtual void wait_for_barrier(FunctionRef<bool()> is_done, const GuardWaits& guard_waits) = 0;
    /// As `OpenHeap`.
    virtual void wait_for_task(FunctionRef<bool()> is_done, const GuardWaits* its_waits) = 0;
    virtual void save_queued() = 0;
    /// Whether a close, a handover or an exit is waiting for the flush.
    virtual bool is_ending() = 0;
    /// Has each container write what it keeps outside its objects.
    virtual void flush_attachments() = 0;
    /// Runs `save`, which covers every write that has ended.
    virtual void around_saving(FunctionRef<void()> save) = 0;
    /// About how much a barrier would now save.
    virtual std::uint64_t flushable_bytes() = 0;
    /// As `CatalogHooks::is_behind_clear`.
    virtual bool is_behind_clear(const GuardWaits* waits) const = 0;
    /// Has other heaps save the writes that may have removed pointers to objects whose erasures are
    /// held here.
    virtual std::function<Unlinks()> save_unlinks_elsewhere() = 0;
    /// As `ForeignPointers`.
    virtual bool must_keep_any() const = 0;
    virtual bool must_keep(std::uint64_t number) const = 0;
    /// Fences the heap, because a free that must be dropped cannot be.
    [[noreturn]] virtual void refuse_free() = 0;
    virtual std::shared_ptr<void> keep_alive() = 0;
  };

  /// `job` is what calls `tick`, and `group` is the heap's in the store.
  Barrier(Host& host, Store& store, const void* group, Outbox& outbox, Background& background,
          Job& job, std::size_t partitions);

  /// Returns when all that is wanted is saved.
  void flush(const Flush& wanted = {});
  /// Starts one of `kEverything` or `kWrites`, and does not wait. The result may outlast the heap.
  std::shared_ptr<const std::atomic<Unlinks>> start(Flush::Scope scope);
  /// Starts one that nobody has asked for, which releases no young plain free.
  void start_unasked(Instant now);
  /// Whether the barrier that is running waits for a guard or an `update`.
  bool is_held_up() const { return waiting_for_guard_ || guard_waits_.is_held_up(); }
  [[noreturn]] static void throw_held_up_by_guard();

  /// Lists an erasure, once the caller's write pins have ended. Returns its serial number.
  std::uint32_t hold_erasure(SavedContainer& container, std::string_view key, PlainFree free,
                             PinTable& pins);
  /// Before a free whose pointers the program may yet remove, or may have had in other heaps.
  void note_plain_free() {
    if (!has_had_plain_free_) has_had_plain_free_ = true;
    if (!has_new_plain_free_) has_new_plain_free_ = true;
  }
  bool has_had_plain_free() const { return has_had_plain_free_; }
  /// Call it after a change outside any group, once a barrier that starts would save it.
  void note_plain_write() {
    if (!plain_writes_.any_since_barrier_began()) [[unlikely]]
      note_first_plain_write();
  }
  PlainWrites& plain_writes() { return plain_writes_; }
  /// Adds an object to the pass that is under way.
  void save_by_key(SavedContainer& container, std::string_view key);
  /// Callers of those two should wait a little while this is false.
  bool has_room_to_list(const PinTable& pins) const;
  const GuardWaits& guard_waits() const { return guard_waits_; }
  DirtyPass& pass() { return pass_; }
  /// For a container that is being forgotten, which a running barrier may still have listed.
  void keep_through_round(std::shared_ptr<SavedContainer> container);

  /// On the background thread: starts a barrier for erasures that have waited. True if any wait.
  bool tick(Instant now);
  bool is_running() const { return running_; }
  /// Whether the caller is the task that runs the barriers.
  bool is_in_own_task() const;

 private:
  using Scope = Flush::Scope;
  using TrySaveHeld = decltype(Flush::try_save_held);
  static constexpr std::size_t kEntriesPerTurn = 512;

  /// One flush, as the barrier's task runs it.
  struct Round {
    Round(Flush wanted, ListedBytes& account) : flush(std::move(wanted)), unsaved(account) {}
    void end();
    bool has_ended() const { return *outcome != Unlinks::kUnsaved; }
    /// Blocks the thread. True if the round has ended.
    bool sleep_for(Duration longest);

    const Flush flush;
    /// One container's round is only a pass, which leaves these to its caller.
    ObjectList unsaved;
    /// Only while nobody has asked for it. It then leaves the erasures that are too young.
    std::optional<Instant> unasked_at;
    const std::shared_ptr<std::atomic<Unlinks>> outcome =
        std::make_shared<std::atomic<Unlinks>>(Unlinks::kUnsaved);
    std::exception_ptr error;
    std::mutex sleepers_mutex;
    std::condition_variable ended;
  };

  void flush_container(const Flush& wanted);
  void flush_unguarded();
  void flush_aside(const Flush& wanted);
  /// Callers share a round of the whole heap that has yet to start.
  std::shared_ptr<Round> request(Scope scope, SavedContainer* container = nullptr);
  void enqueue_locked(std::shared_ptr<Round> round);
  void await(Round& round);
  void sleep_while_others_save(Round& round);
  void run_rounds();
  void run(Round& round);
  void run_for_containers(Round& first);
  std::vector<std::shared_ptr<Round>> take_rounds_of_containers();
  void save_writes(const Flush& wanted);
  std::shared_ptr<Round> take_round_that_may_pass(bool waits_for_guard);
  void note_first_plain_write();
  void wait_for(FunctionRef<bool()> ready);
  void wait_for_guard(FunctionRef<bool()> try_save);
  /// Call it while handling `Unavailable`.
  [[noreturn]] void rethrow_after_guard_wait();
  void wait_for_room();
  void wait_until_saved();

  // In barrier_saving.cpp. They only fill the outbox.
  void save_dirty(const Flush& wanted);
  /// It lists in `unsaved` those that have moved, or are being written.
  void pass_over_dirty(const Flush& wanted, ObjectList& unsaved,
                       std::span<const std::shared_ptr<Round>> sharers = {});
  DirtyPass::Duty duty_at(Instant now);
  bool has_moved();
  void save_some_moved(ObjectList& later);
  void save_leftovers(const Flush& wanted, ObjectList& unsaved);
  void warm(const ObjectList& list) const;
  /// It moves those whose `erasure_turn` is after `turn` to `put_off`, if that is given.
  void save_listed(ObjectList& list, std::uint32_t wanted_state,
                   const TrySaveHeld& try_save_held = nullptr, ObjectList* put_off = nullptr,
                   int turn = 0);
  bool try_save_listed(const ListedObject& object, std::uint32_t wanted_state);

  // In barrier_erasures.cpp.
  void save_heap(Round& round);
  void admit_those_behind_ended_clears();
  void set_aside(std::deque<ObjectList>& erasures, Instant now);
  void follow_other_heaps(const std::deque<ObjectList>& erasures);
  void await_unlinks_elsewhere();
  bool try_drop_erasure(const ListedObject& erasure);
  void release(std::deque<ObjectList>& erasures);
  std::int64_t most_held_bytes() const;
  bool is_worth_its_cost(Duration held_for) const;
  bool has_young_plain_free(Instant now) const;

  const ProcessMark process_;
  Host& host_;
  Store& store_;
  Outbox& outbox_;
  Background& background_;
  Job& job_;
  Mutex pass_mutex_;
  DirtyPass pass_;
  std::atomic<bool> running_{false};
  std::atomic<const PinTable*> task_pins_{nullptr};
  /// The pins of the barrier's task, while it runs attachments, and where their erasures go.
  std::atomic<const PinTable*> own_pins_{nullptr};
  ObjectList* own_erasures_ = nullptr;
  std::atomic<bool> waiting_for_guard_{false};
  /// They may be waiting for a guard too.
  std::atomic<bool> waiting_for_other_heaps_{false};
  GuardWaits guard_waits_;
  HeldErasures held_;
  /// They came after a clear that has yet to remove its entries, which may point to their objects.
  HeldErasures behind_clears_;
  std::mutex admitting_mutex_;
  PlainWrites plain_writes_;
  std::atomic<bool> has_had_plain_free_{false};
  /// Since the last tick.
  std::atomic<bool> has_new_plain_free_{false};

  // The background thread's own.
  alignas(kCacheLineBytes) Instant held_since_ = Instant::max();
  Instant next_look_;
  /// The latest that no barrier has taken up.
  std::optional<Instant> plain_free_at_;
  /// Held erasures among which a plain free was young. They count as `held_`'s bytes.
  std::deque<ObjectList> set_aside_;
  Instant set_aside_until_;
  std::uint64_t copied_at_last_barrier_ = 0;

  alignas(kCacheLineBytes) ListedBytes listed_;
  SpinLock lock_;
  std::deque<std::shared_ptr<Round>> rounds_;
  ObjectList moved_{listed_};
  std::vector<std::shared_ptr<SavedContainer>> kept_;
  std::size_t passes_aside_ = 0;
};

}  // namespace farheap::runtime
