// The objects of one heap whose owners are changing, so that a crash can only leak them.
//
// An object's mark is saved before any later write, and erased after the first barrier that finds
// no change to it open. So a restart that finds no mark has one saved field for a unique object,
// and a count that covers every saved field for a shared one. An object whose mark is found is *in
// doubt* for good, and no owner frees it. So is one that still has an extra owner at a barrier. It
// then gets a mark whose key can be looked up, so local memory holds only a filter of such objects.
// Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <cstdint>

#include "base/clock.hpp"
#include "base/spin_lock.hpp"
#include "containers/ownership/background_flush.hpp"
#include "containers/ownership/carried_claims.hpp"
#include "containers/ownership/id_filter.hpp"
#include "containers/ownership/local_owners.hpp"
#include "containers/ownership/unsettled_claims.hpp"
#include "farheap/detail/shared_state.hpp"
#include "farheap/task.hpp"

namespace farheap::containers {

class OwnerMarks final : public detail::SharedState {
 public:
  /// It lasts while that heap is open.
  static OwnerMarks& of_heap(std::uint64_t heap);

  explicit OwnerMarks(const ObjectSpace& objects);

  bool is_in_doubt(std::uint64_t object);
  /// Whether `is_in_doubt`, or `open_change`, would return without waiting for the pool.
  bool knows_at_once(std::uint64_t object);
  bool can_mark_at_once(std::uint64_t object);
  /// A hint that `open_change` is coming, so that its cache misses overlap the caller's own.
  void expect_change(std::uint64_t object) const;
  /// Marks an object. It works in a full pool.
  void open_change(std::uint64_t object);
  /// The same for a write that has been made already. It needs nothing of the pool.
  void open_change_surely(std::uint64_t object);
  /// Call it when the change's writes have ended. `in_doubt` keeps the mark for good.
  void close_change(std::uint64_t object, bool in_doubt = false);
  /// Call it after closing changes, with no write pin. It sees that a barrier will erase the marks.
  void hasten_barrier();

  /// For a claim that no count outlasts. Calls `free` unless the object may have another owner, or
  /// a local field names it.
  void end_last_claim(const detail::Claim& claim, FunctionRef<void()> free);
  /// Marks the object for good.
  void put_in_doubt(std::uint64_t object);
  /// The same, and it needs nothing of the pool.
  void put_in_doubt_surely(std::uint64_t object);
  /// A mark that only a restart heeds. It takes no local memory, so the caller keeps its number.
  std::uint64_t add_lone_mark(std::uint64_t object);
  /// It is saved after every write that has ended.
  void remove_lone_mark(std::uint64_t object, std::uint64_t number);
  /// The same for marks that share a number, by which they can be looked up. Adding one fails if it
  /// would lie in a lost shard, and removing one if it is not there.
  std::uint64_t new_lone_number();
  bool try_add_lone_mark(std::uint64_t object, std::uint64_t number);
  bool has_lone_mark(std::uint64_t object, std::uint64_t number) const;
  bool try_remove_lone_mark(std::uint64_t object, std::uint64_t number);
  void for_each_lone_mark(std::uint64_t number,
                          FunctionRef<void(std::uint64_t object)> visit) const;

  /// What a migration of one of the heap's roots has carried over.
  CarriedClaims& carried() { return carried_; }
  /// For other heaps, whose objects this heap's values have let go of.
  BackgroundFlush& background_flush() { return *background_flush_; }
  /// Add to it only while a change to the object is open.
  UnsettledClaims& unsettled() { return unsettled_; }
  LocalOwners& local_owners() { return local_owners_; }

  /// Whether a full pool may be overdrawn for one more count. Those last, so the answer is soon no.
  bool may_overdraw() { return unpaid_counts_++ < kMostUnpaidCounts; }

  void before_flush() override;
  void close() override;

 private:
  static constexpr std::uint64_t kMostUnpaidCounts = 1024;
  /// The period of a mark that is kept for good.
  static constexpr std::uint64_t kForGood = UINT64_MAX;

  /// No key is used twice, so a new mark never has to cancel the erasure of an old one.
  struct Key {
    std::uint64_t object;
    std::uint64_t period;
  };
  struct Mark {
    std::uint64_t period = 0;
    std::uint32_t open_changes = 0;
    /// The object is in doubt, and the next barrier writes the mark that is kept for good.
    bool awaits_lasting_mark = false;
  };
  struct alignas(kCacheLineBytes) Shard {
    Mutex mutex;
    absl::flat_hash_map<std::uint64_t, Mark> marks;
  };

  Shard& shard_of(std::uint64_t object) { return shards_[object % shards_.size()]; }
  /// No crash can have left a mark for an object that this owner made.
  bool is_own(std::uint64_t object) const;
  bool is_own_mark(const Key& key) const;
  void open_change(std::uint64_t object, FunctionRef<void(const Key&)> save);
  /// Whether the mark must stay for an extra owner. It stays for good, unless `may_wait`
  /// and the background is at work.
  bool keep_for_extras(std::uint64_t object, Mark& mark, bool may_wait);
  void read_old_marks_once();
  void read_old_marks();
  void save_mark(const Key& key);
  void save_unpaid_mark(const Key& key);
  bool pool_was_full() const;
  void make_mark_last(std::uint64_t object);
  /// Charges the budget for the filter and the list of marks, as they now are.
  void revise_charge();

  ObjectSpace marks_;
  IdFilter in_doubt_;
  std::atomic<std::int64_t> charged_bytes_{0};
  Mutex old_marks_mutex_;
  std::atomic<bool> old_marks_read_{false};
  std::atomic<bool> old_marks_lost_{false};
  /// It is drawn at random, so that this owner's marks differ from those that a crash has left.
  const std::uint64_t first_period_;
  std::atomic<std::uint64_t> period_{first_period_};
  std::atomic<bool> barrier_due_{false};
  std::atomic<bool> barrier_requested_{false};
  std::atomic<Instant> unpaid_until_{Instant::min()};
  std::atomic<std::uint64_t> unpaid_counts_{0};
  alignas(kCacheLineBytes) std::atomic<std::size_t> marked_{0};
  std::array<Shard, 31> shards_;
  LocalOwners local_owners_;
  CarriedClaims carried_{*this};
  UnsettledClaims unsettled_;
  const std::shared_ptr<BackgroundFlush> background_flush_;
};

}  // namespace farheap::containers
