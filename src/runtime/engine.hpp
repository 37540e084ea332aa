// What the heaps of one runtime share: memory, eviction, fetches and the background thread.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "base/fork.hpp"
#include "farheap/runtime.hpp"
#include "runtime/background.hpp"
#include "runtime/fetch_pool.hpp"
#include "runtime/memory/crowd.hpp"
#include "runtime/memory/evictor.hpp"
#include "runtime/memory/growth_brake.hpp"
#include "runtime/memory/index_fitter.hpp"
#include "runtime/memory/memory_limit.hpp"
#include "runtime/memory/prefaulter.hpp"
#include "runtime/memory/pressure.hpp"
#include "runtime/memory/store.hpp"
#include "runtime/memory/sweeper.hpp"
#include "runtime/memory/write_back_room.hpp"
#include "runtime/memory/write_pacer.hpp"
#include "runtime/meters/budget_models.hpp"
#include "runtime/partitions/roster.hpp"
#include "runtime/partitions/turn.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {

struct Allocation {
  Queue queue;
  Urgency urgency;
  SpaceIndex space;
  std::string_view key;
  std::size_t value_bytes;
};

class Engine final : public Backlog, private Job {
 public:
  explicit Engine(const RuntimeOptions& options);
  ~Engine() override;

  /// Returns a write-locked entry, or null. It evicts a little if it must, and never waits. A read
  /// miss that finds no other room gets an entry in the reserve, marked `kBorrowed`.
  Entry* try_allocate(const Allocation& wanted);
  /// For this thread's part of the log.
  Log::Appender append_to(Queue queue);
  /// Waits for room. Throws `BudgetExceeded`, or `Unavailable` if the pool or a crowd is the cause.
  /// `give_up` is polled, and a true result returns null. `asked_at` is for one that has stood in
  /// line.
  Entry* allocate(Allocation wanted, Duration timeout, FunctionRef<bool()> give_up,
                  Instant asked_at = Instant::max());
  /// Throws `BudgetExceeded` if an allocation has long awaited room that the pool cannot make.
  void throw_if_pinned() const;
  /// Allocates beyond the budget, if it is not yet far overdrawn. Ordinary allocations then wait
  /// until eviction has made up for it.
  Entry* try_overdraw(const Allocation& wanted);
  bool is_overdrawn() const { return overdrawn_bytes_ != 0; }
  /// Takes bytes from the budget until the result is destroyed, and evicts to make room for them.
  std::shared_ptr<void> reserve(std::size_t bytes, Duration timeout);
  /// The same for a miss's buffers, but only as much as still lets its object in.
  std::shared_ptr<void> reserve_for_read(std::size_t bytes, std::size_t object_bytes,
                                         Duration timeout, Instant asked_at);
  /// The same for a page of a scan. It leaves half of the budget to others.
  std::shared_ptr<void> reserve_for_page(std::size_t bytes, Duration timeout);
  /// Gives the kernel all memory but what objects of this size need. The budget stays as it is.
  void release_memory_beyond(std::size_t resident_bytes);
  /// For the background thread. Closed heaps may keep a runtime alive for long, so its memory
  /// starts to go back to the kernel when the last one closes.
  void note_heap_opened();
  void note_heap_closed();
  /// Memory from the budget, or null. It evicts if it must, and never waits. All that is lent may
  /// take a quarter of the budget.
  /// With `may_pass_share` it takes any room, which an allocation that needs it then takes back.
  std::shared_ptr<char> try_lend(std::size_t bytes, bool may_pass_share);
  /// Two stages of a turn. Each returns whether it did anything.
  bool make_room(const Turn& turn);
  bool run_streams(const Turn& turn);
  /// The higher of eviction's and sending's.
  Pressure pressure() const {
    return std::max(eviction_pressure_.load(std::memory_order_relaxed),
                    sending_pressure_.load(std::memory_order_relaxed));
  }
  /// Sends or evicts a little, if the pressure calls for this helper. True if it did.
  /// `flush_pressure` is that of the heap that the helper is using.
  bool help(Instant now, Helper helper, Pressure flush_pressure);
  bool use_spare_time(Instant now) override;
  bool paces_writes() const { return pacer_.is_on(); }
  /// Waits a little, while the pool is behind, for the new room that this thread has dirtied.
  void wait_for_pacer();
  /// After an insert into the index, or a try that found no room: a step toward a larger one.
  void grow_index(bool found_no_room);
  void grow_index_if_crowded() {
    if (store_.index.is_crowded()) [[unlikely]]
      grow_index(false);
  }

  /// Some heap's saves wait for disks, so more room is kept free from now on.
  void expect_stalls() { evictor_.stall_room().expect_stalls(); }

  /// Lets the space's entries leave in the background, and then removes it.
  void sweep_away(SpaceIndex space, Sweeper::Haste haste);
  /// The same for all that a group has left. Their owners may end after the background thread's
  /// present turn.
  void abandon(const void* group, std::span<const SpaceIndex> spaces);

  WriteBackRoom& write_back() { return write_back_; }
  Roster& roster() { return roster_; }
  Store& store() { return store_; }
  FetchPool& fetches() { return fetches_; }
  BudgetModels& models() { return models_; }
  Background& background() { return background_; }
  bool is_inherited() const { return process_.is_inherited(); }

 private:
  Progress step(Instant now) override;
  /// A slice of the eviction that is this thread's. True if there was one.
  bool sweep_own(std::uint32_t thread, Instant now);
  void revise_pressure();
  /// Has memory touched ahead of need, or given back. True if this thread did some of that.
  bool start_preparing_memory();
  bool prepare_segments();
  bool help_to_send();
  void follow_memory_limit();
  void repay_overdraft();
  void stop_shedding();
  std::size_t evictable_bytes() const { return bytes_beside_index(index_fitter_.bytes()); }
  std::size_t bytes_beside_index(std::size_t index_bytes) const;
  std::size_t bytes_beyond(std::size_t resident_bytes) const;
  std::size_t block_bytes_for(const Allocation& wanted) const;
  /// Of the largest value that can be written. Eviction can always make room for that one.
  std::size_t largest_block_bytes() const;
  [[noreturn]] void throw_oversize(const Allocation& wanted) const;
  void evict_for(std::size_t bytes);
  std::shared_ptr<void> charge(std::size_t bytes);
  [[noreturn]] void throw_pinned() const;
  bool has_lent_past_share() const { return lent_bytes_ > store_.arena.limit_bytes() / 4; }
  bool try_take_back_lent();

  const ProcessMark process_;
  MemoryLimit limit_;
  Roster roster_;
  Store store_;
  GrowthBrake growth_{store_.arena};
  WriteBackRoom write_back_;
  Evictor evictor_;
  Sweeper sweeper_{store_};
  WritePacer pacer_;
  /// Worked out when memory is taken or freed, so that a miss reads one quiet cache line.
  alignas(kCacheLineBytes) std::atomic<Pressure> eviction_pressure_{0};
  std::atomic<Pressure> sending_pressure_{0};
  alignas(kCacheLineBytes) FetchPool fetches_;
  BudgetModels models_{store_.arena, limit_.most_bytes()};
  alignas(kCacheLineBytes) std::atomic<std::int64_t> overdrawn_bytes_{0};
  std::atomic<std::size_t> lent_bytes_{0};
  /// When an allocation had last been long without room, with nothing left to save, and when one
  /// gave up so.
  std::atomic<Instant> blamed_guards_at_{};
  std::atomic<Instant> found_pinned_at_{};
  Crowd crowd_;

  // The background thread's own.
  std::size_t open_heaps_ = 0;
  /// Charged to the budget after the last close, until eviction has freed as much or time is up.
  std::int64_t shed_bytes_ = 0;
  Instant sheds_until_;

  alignas(kCacheLineBytes) IndexFitter index_fitter_{store_};
  /// One each, since the index takes much at once, and segments are needed all the time.
  Prefaulter index_prefaulter_{[this] { return index_fitter_.fit_memory(); }};
  Prefaulter segment_prefaulter_{[this] { return prepare_segments(); }};
  Background background_;
};

}  // namespace farheap::runtime
