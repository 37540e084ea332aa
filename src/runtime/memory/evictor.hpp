// Frees the oldest blocks: drops what is cold, saves what is also dirty, and moves on what is hot.
//
// It never waits. A block whose entries cannot all leave yet is set aside and tried again. The
// background thread normally does all of this, and a thread that needs room joins in.
#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <memory>
#include <vector>

#include "base/clock.hpp"
#include "runtime/memory/cleaner.hpp"
#include "runtime/memory/pin_table.hpp"
#include "runtime/memory/size_bias.hpp"
#include "runtime/memory/store.hpp"
#include "runtime/memory/write_back_room.hpp"

namespace farheap::runtime {

class Evictor {
 public:
  Evictor(Store& store, const WriteBackRoom& write_back) : store_(store), write_back_(write_back) {}

  /// Does a few microseconds of work, if there is any. True if it did.
  bool step(Instant now, std::uint32_t thread_number);
  /// Whether this much of the free room that eviction aims to keep is gone.
  bool has_lost_eighths(int eighths) const {
    return is_short_of(slack_bytes() / 8 * (8 - eighths));
  }
  /// For the background thread: saves some of what is soon to be evicted. True if it did.
  bool clean_ahead(PinTable& pins);
  /// Frees one block of the reserve for read misses. True if there was one.
  bool recycle_borrowed(Instant now, std::uint32_t thread_number);
  /// Returns once each step that was under way has ended.
  void wait_for_steps();
  /// Whether `step` will have more to do later.
  bool has_work() const {
    return set_aside_bytes_.load() != 0 || under_way_count_.load() != 0 ||
           is_short_of(slack_bytes()) || store_.arena.closing_page().bytes != 0;
  }

  /// Copies of a large object pass through other memory on their way to and from the pool.
  void expect_large_object(std::size_t bytes);
  /// Gives up the room that is kept for that, once none has come for a while.
  void forget_large_objects(Instant now);

 private:
  struct Candidate : Resident {
    KeepRule rule;
    std::uint32_t bytes = 0;
  };
  /// A sweep goes through its block once, and then through what is left as often as it must.
  struct Sweep {
    QueuedBlock victim;
    char* walked_to = nullptr;
    std::vector<Candidate> left;
    /// The present pass over `left`: how far it is, how many it has kept, and their fates.
    std::size_t next = 0;
    std::size_t kept = 0;
    /// The cache misses of those before this have been started.
    std::size_t prepared = 0;
    unsigned fates = 0;
    unsigned passes = 0;
    float weight_walked = 0;
    bool promoting = false;
    /// There was room to save its entries when it began or resumed, so they need not ask again.
    bool admitted = false;
    /// The last pass left entries that are on their way to the pool.
    bool awaits_pool = false;
    Instant started;
    Instant retry_at;
  };
  using SweepPtr = std::unique_ptr<Sweep>;
  /// Whoever takes a step holds a seat. A sweep stays with its seat, and so in one core's cache.
  struct alignas(kCacheLineBytes) Seat {
    SpinLock lock;
    SweepPtr sweep;
    std::atomic<Instant> left_at{Instant::max()};
    Instant rests_until;
  };
  /// An unsaved entry is on its way to the pool. A refused one found no room in the outbox.
  enum class Fate : std::uint8_t { kGone, kHot, kPinned, kUnsaved, kRefused };

  std::int64_t slack_bytes() const;
  bool is_short_of(std::int64_t slack_bytes) const;
  double shortage() const;
  SweepPtr take_sweep(Instant now);
  SweepPtr adopt_sweep(Instant now);
  bool is_held_back(Instant now);
  bool still_waits_for_pool(const Sweep& sweep, Instant now) const;
  bool waits_for_pool(const Resident& resident) const;
  bool must_make_way(const Sweep& sweep, Instant now) const;
  void set_aside(std::deque<SweepPtr>& list, SweepPtr sweep, Instant until);
  SweepPtr resume_sweep(Instant now, bool admitted);
  static SweepPtr start(const QueuedBlock& victim, Instant now);
  /// Returns the sweep if its pass has more to do.
  SweepPtr advance(SweepPtr sweep, Instant now, std::uint32_t thread_number);
  void walk_slice(Sweep& sweep);
  void prepare(Sweep& sweep, std::size_t end) const;
  void settle_slice(Sweep& sweep, std::uint32_t thread_number);
  void save_dirty(const Sweep& sweep, std::span<const Candidate> slice);
  SweepPtr end_pass(SweepPtr sweep, Instant now);
  bool is_deferred(const Resident& resident) const;
  void spend_on_deferral(std::size_t bytes);
  Fate evict_if_cold(const Candidate& resident, Queue queue);
  void drop(const Candidate& resident, Queue queue);
  Fate evict_locked(const Candidate& resident, Queue queue);
  Fate promote(const Candidate& resident, Queue queue, std::uint32_t thread_number);
  void keep_in_place(const Sweep& sweep);
  bool offer_gaps(const Sweep& sweep);

  Store& store_;
  const WriteBackRoom& write_back_;
  std::atomic<std::size_t> largest_object_bytes_{0};
  std::atomic<Instant> largest_object_at_{};
  alignas(kCacheLineBytes) std::atomic<std::size_t> set_aside_bytes_{0};
  std::atomic<std::size_t> under_way_count_{0};
  std::atomic<Instant> held_back_since_{Instant::max()};
  /// When the objects that were deferred will no longer count against their limit.
  std::atomic<Instant> deferrals_repaid_at_{};
  alignas(kCacheLineBytes) SizeBias size_bias_;
  alignas(kCacheLineBytes) SpinLock lock_;
  std::deque<SweepPtr> set_aside_;
  /// Those that the outbox had no room for. They get it before any new block, oldest first.
  std::deque<SweepPtr> refused_;
  std::array<Seat, 16> seats_;
  /// It is held as a seat is.
  SpinLock cleaning_;
  Cleaner cleaner_{store_, write_back_};
};

}  // namespace farheap::runtime
