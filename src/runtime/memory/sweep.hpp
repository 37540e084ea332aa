// Empties one block, a slice at a time: drops what is cold, saves what is also dirty, and moves on
// what is hot.
//
// The first pass walks the block. One of the main queue that is nearly all hot then stays as it is,
// since its cold objects would free nothing. Later ones go through what could not leave yet, and
// the last moves the hot entries, so that the room they take is given back at once. Nothing here
// waits.
#pragma once

#include <atomic>
#include <cstdint>
#include <span>
#include <vector>

#include "base/clock.hpp"
#include "runtime/memory/size_bias.hpp"
#include "runtime/memory/store.hpp"

namespace farheap::runtime {

/// A leaving entry is locked, and can be dropped. An unsaved one is on its way to the pool. A
/// refused one found no room in the outbox.
enum class Fate : std::uint8_t { kGone, kLeaving, kHot, kPinned, kUnsaved, kRefused };

/// How far one block is. One thread at a time uses it.
struct Sweep {
  struct Candidate : Resident {
    KeepRule rule;
    bool was_hot;
    std::uint32_t bytes;
  };

  bool has_met(Fate fate) const { return (fates >> static_cast<unsigned>(fate) & 1U) != 0; }
  std::size_t bytes_left() const;
  void start_pass();
  /// Starts a pass that moves all that is left.
  void start_moving();

  QueuedBlock victim;
  char* walked_to = nullptr;
  std::vector<Candidate> left;
  /// Those that wait only for the last pass.
  std::vector<Candidate> hot;
  /// The present pass over `left`: how far it is, how many it has kept, and their fates.
  std::size_t next = 0;
  std::size_t kept = 0;
  unsigned fates = 0;
  /// The cache misses of those before this have been started.
  std::size_t prepared = 0;
  /// What the walk has seen.
  Admission::Tally seen;
  std::size_t unused_bytes = 0;
  std::size_t hot_bytes = 0;
  bool is_moving = false;
  /// The next slice is half as long.
  bool is_brief = false;
  /// The last pass leaves the entries where they are, and only takes the uses for another turn.
  bool is_staying = false;
  /// There was room to save its entries when it began or resumed, so they need not ask again.
  bool admitted = false;
  /// The last pass left entries that are on their way to the pool.
  bool awaits_pool = false;
  Instant started;
  Instant retry_at;
};

/// Thread-safe, for different sweeps.
class BlockSweeper {
 public:
  explicit BlockSweeper(Store& store) : store_(store) {}

  /// Does a few microseconds of the present pass. True once that has ended.
  bool advance(Sweep& sweep);
  /// The share of what is left that is still on its way to the pool, from a sample.
  double share_unsaved(const Sweep& sweep) const;

  /// Whether so much would stay that moving it is not worth the rest of the block.
  bool is_dense(const Sweep& sweep, std::size_t staying_bytes) const;

  /// Each of these ends a sweep, after `start_moving`.
  /// Queues a block that has had its pass for staying again, as it is.
  void keep_hot_block(const Sweep& sweep);
  /// Puts the block back to use around whatever could not leave it.
  void give_up(const Sweep& sweep);
  /// For an empty block. False if a thread is still looking at it.
  bool try_free(const Sweep& sweep);

 private:
  using Candidate = Sweep::Candidate;

  void walk_slice(Sweep& sweep);
  bool survey(Sweep& sweep);
  void prepare(Sweep& sweep, std::size_t end) const;
  void save(const Sweep& sweep, std::span<const Candidate> dirty);
  void move_all(Sweep& sweep, std::span<const Candidate> slice);
  void evict_cold(Sweep& sweep, std::span<const Candidate> slice);
  Fate lock_if_cold(const Sweep& sweep, const Candidate& resident) const;
  /// It unlocks any that is not leaving.
  Fate check_locked(const Sweep& sweep, const Resident& resident) const;
  Fate move(const Sweep& sweep, const Candidate& resident);
  bool is_deferred(const Resident& resident) const;
  void spend_on_deferral(std::size_t bytes);
  bool waits_for_pool(const Resident& resident) const;
  void queue_again(const Sweep& sweep);
  bool offer_gaps(const Sweep& sweep);

  Store& store_;
  /// When the objects that were deferred will no longer count against their limit.
  alignas(kCacheLineBytes) std::atomic<Instant> deferrals_repaid_at_{};
  std::atomic<unsigned> fence_{0};
};

}  // namespace farheap::runtime
