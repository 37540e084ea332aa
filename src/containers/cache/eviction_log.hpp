// A cache's keys in the order that its policy will look at them: a queue in far segments.
//
// Only the two ends are local. The log is rebuilt after a crash, so its writes need no order.
// If a part of it is lost, it forgets all but the back, and its owner must list the entries again.
// Thread-safe, and `push` never waits.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/spin_lock.hpp"
#include "farheap/object_space.hpp"
#include "farheap/task.hpp"

namespace farheap::containers {

class EntryHeaders;

class EvictionLog {
 public:
  /// Every key of the log starts with this.
  static constexpr char kKeyPrefix = 'l';

  struct Record {
    /// Tells an entry from an earlier one under the same key.
    std::uint64_t ticket = 0;
    std::string key;
    /// How many were popped before it.
    std::uint64_t serial = 0;
  };
  struct Summary {
    /// Tells this log's segments from those of one that was lost in a crash.
    std::uint64_t generation = 0;
    std::uint64_t first_segment = 0;
    std::uint64_t end_segment = 0;
    std::uint64_t records = 0;
  };

  EvictionLog(ObjectSpace space, EntryHeaders& headers);

  void start_empty();
  void restore(const Summary& summary);
  /// Writes the local ends, or gives nothing if a restart could not rely on them. No other call may
  /// be running.
  std::optional<Summary> save();
  bool owns(std::string_view key) const;

  std::uint64_t size() const { return records_.load(std::memory_order_relaxed); }
  /// How often it has forgotten records.
  std::uint64_t losses() const { return losses_; }
  bool needs_room() const { return back_is_long_.load(std::memory_order_relaxed); }
  /// Moves the back to the pool if it has grown long. Unlike `push`, it may throw.
  void make_room();
  void push(std::uint64_t ticket, std::string_view key);
  /// Takes the next ticket too, so `end_serial` covers every ticket that has been taken.
  std::uint64_t push_next(std::atomic<std::uint64_t>& last_ticket, std::string_view key);
  /// `push_next` waits meanwhile.
  std::unique_lock<SpinLock> hold_tickets() const { return std::unique_lock(back_lock_); }
  /// It also looks ahead to the entries that the next records name. The record is in the caller's
  /// hands until `finish`. It gives none once `end_serial` have been popped.
  std::optional<Record> pop(std::uint64_t end_serial = UINT64_MAX);
  void finish(const Record& record);
  /// The serial that the next record to be pushed will have.
  std::uint64_t end_serial() const;
  /// Waits until the records that have been popped so far are finished.
  void wait_for_popped() const;

 private:
  std::string segment_key(std::uint64_t segment) const;
  void append(std::uint64_t ticket, std::string_view key);
  std::string take_back();
  bool should_avoid(std::uint64_t segment) const;
  std::string take_segment();
  void forget_all_but_back();
  void refill_front();
  void prefetch_entries();

  ObjectSpace space_;
  EntryHeaders& headers_;
  std::atomic<std::uint64_t> losses_{0};
  /// Guards these five, and is never held while waiting.
  mutable SpinLock back_lock_;
  std::atomic<std::uint64_t> records_{0};
  std::atomic<bool> back_is_long_{false};
  std::string back_;
  std::uint64_t popped_ = 0;
  std::vector<std::uint64_t> in_hand_;
  /// Guards the rest. `popped_` changes only under both locks.
  Mutex mutex_;
  Summary summary_;
  /// Numbers that no segment has, since it would lie in a lost shard.
  std::set<std::uint64_t> skipped_;
  std::string front_;
  std::size_t popped_bytes_ = 0;
  std::size_t prefetched_bytes_ = 0;
  std::size_t prefetched_records_ = 0;
};

}  // namespace farheap::containers
