// A cache's keys in the order that its policy will look at them: a queue in far segments.
//
// Only the two ends are local. The log is rebuilt after a crash, so its writes need no order.
// Thread-safe.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "farheap/object_space.hpp"
#include "farheap/task.hpp"

namespace farheap::containers {

class EvictionLog {
 public:
  /// Every key of the log starts with this.
  static constexpr char kKeyPrefix = 'l';

  struct Record {
    /// Tells an entry from an earlier one under the same key.
    std::uint64_t ticket = 0;
    std::string key;
  };
  struct Summary {
    /// Tells this log's segments from those of one that was lost in a crash.
    std::uint64_t generation = 0;
    std::uint64_t first_segment = 0;
    std::uint64_t end_segment = 0;
    std::uint64_t records = 0;
  };

  explicit EvictionLog(ObjectSpace space);

  void start_empty();
  void restore(const Summary& summary);
  /// Writes the local ends. No other call may be running.
  Summary save();
  bool owns(std::string_view key) const;

  std::uint64_t size() const { return records_.load(std::memory_order_relaxed); }
  bool needs_room() const { return back_is_long_.load(std::memory_order_relaxed); }
  /// Moves the back to the pool if it has grown long. Unlike `push`, it may throw.
  void make_room();
  void push(std::uint64_t ticket, std::string_view key);
  /// It also starts fetching the objects that the next records name.
  std::optional<Record> pop();

 private:
  std::string segment_key(std::uint64_t segment) const;
  void refill_front();
  void prefetch_entries();

  ObjectSpace space_;
  Mutex mutex_;
  Summary summary_;
  std::atomic<std::uint64_t> records_{0};
  std::atomic<bool> back_is_long_{false};
  std::string back_;
  std::string front_;
  std::size_t popped_bytes_ = 0;
  std::size_t prefetched_bytes_ = 0;
  std::size_t prefetched_records_ = 0;
};

}  // namespace farheap::containers
