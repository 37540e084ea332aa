// Keeps some of the budget free: decides when a block is swept and by whom, and what becomes of one
// whose entries cannot all leave yet.
//
// It never waits. Each thread has a desk, with the sweep that it has under way and those that it
// has set aside, so they stay in its cache. A thread normally sweeps only its own partition's
// blocks. When room is short, it also takes other partitions', and the work of threads that are
// away.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <vector>

#include "base/clock.hpp"
#include "runtime/memory/pressure.hpp"
#include "runtime/memory/stall_room.hpp"
#include "runtime/memory/store.hpp"
#include "runtime/memory/write_back_room.hpp"

namespace farheap::runtime {

class BlockSweeper;
struct Sweep;

class Evictor {
 public:
  enum class Reach : std::uint8_t {
    /// A keeper's turn: its own partition's blocks, and others only if eviction is behind.
    kOwn,
    /// The oldest block, whosever it is.
    kAny,
    /// Only what the keepers would not get to.
    kLeftovers,
  };
  struct Worker {
    std::uint32_t thread_number = 0;
    /// As for `Log::try_allocate`.
    std::uint32_t home = 0;
    Reach reach = Reach::kAny;
    /// Queries wait for it, so its steps are half as long.
    bool is_brief = false;
  };

  Evictor(Store& store, const WriteBackRoom& write_back);
  ~Evictor();

  /// Does a few microseconds of work, if there is any. True if it did.
  bool step(Instant now, const Worker& worker);
  bool has_sweeps(std::uint32_t thread_number) const;
  /// How many eighths are gone of the free room that eviction aims to keep.
  Pressure pressure() const { return eighths_of_slack(lacking_bytes(0)); }
  /// The same, once the blocks that are being swept are free.
  Pressure backlog() const { return eighths_of_slack(lacking_bytes(coming_bytes())); }
  /// Whether an object can enter the main queue only at another's expense.
  bool is_main_full() const;
  /// Frees one block of the reserve for read misses. True if there was one.
  bool recycle_borrowed(Instant now, std::uint32_t thread_number);
  /// Returns once each step that was under way has ended.
  void wait_for_steps();
  /// Whether `step` will have more to do later.
  bool has_work() const {
    return sweeping_bytes_.load() != 0 || lacking_bytes(0) > 0 ||
           store_.arena.closing_page().bytes != 0;
  }

  /// Copies of a large object pass through other memory on their way to and from the pool.
  void expect_large_object(std::size_t bytes);
  /// Gives up the room that is kept for that, once none has come for a while.
  void forget_large_objects(Instant now);
  StallRoom& stall_room() { return stall_room_; }

 private:
  using SweepPtr = std::unique_ptr<Sweep>;
  struct Desk;

  std::int64_t slack_bytes() const;
  /// What is missing of the slack, if so many bytes come free.
  std::int64_t lacking_bytes(std::int64_t coming_bytes) const;
  std::int64_t coming_bytes() const;
  Pressure eighths_of_slack(std::int64_t bytes) const;
  double probation_share() const;

  bool find_sweep(Desk& desk, Instant now, const Worker& worker);
  SweepPtr resume_sweep(Desk& from, Instant now, bool admitted);
  SweepPtr adopt_sweep(Instant now, Duration absence, bool admitted);
  SweepPtr start_sweep(Desk& desk, Instant now, const Worker& worker, bool admitted);
  SweepPtr start(Desk& desk, const QueuedBlock& victim, Instant now);
  bool is_held_back(Instant now);
  bool still_waits_for_pool(const Sweep& sweep, Instant now) const;
  bool must_make_way(const Sweep& sweep, Instant now) const;
  /// Each returns the sweep if it can go on at once.
  SweepPtr advance(Desk& desk, SweepPtr sweep, Instant now);
  SweepPtr end_pass(Desk& desk, SweepPtr sweep, Instant now);
  void set_aside(Desk& desk, SweepPtr sweep, Instant until, bool wants_admission = false);
  void finish(Desk& desk, SweepPtr sweep);

  Store& store_;
  const WriteBackRoom& write_back_;
  const std::unique_ptr<BlockSweeper> sweeper_;
  std::vector<Desk> desks_;
  StallRoom stall_room_;
  std::atomic<std::size_t> largest_object_bytes_{0};
  alignas(kCacheLineBytes) std::atomic<Instant> largest_object_at_{};
  std::atomic<Instant> held_back_since_{Instant::max()};
  /// Of the blocks on all desks, and of those among them that are set aside.
  std::atomic<std::size_t> sweeping_bytes_{0};
  std::atomic<std::size_t> set_aside_bytes_{0};
};

}  // namespace farheap::runtime
