// Proves that a key which is not resident does not exist, so that a new key costs no round trip.
//
// That takes a container which this process saw empty, since all its objects were then resident
// once. While none has left, nothing more is needed. After that, the hashes of those that leave go
// into a Bloom filter, which all containers share. A container falls back on the pool for good if
// it seldom asks for absent keys, or no longer does, or when the filter is too full to be worth its
// memory.
//
// `note_leaving` comes before the object's slot is erased, and `rules_out` after a fetch has taken
// the slot. So the index's lock orders the two. Every call is thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>

#include "base/mapping.hpp"
#include "runtime/memory/arena.hpp"

namespace farheap::runtime {

class EvictedKeys {
 public:
  /// What is known of one container. All zeros is nothing.
  class Record {
    friend class EvictedKeys;
    /// `kUnknown`, `kNoneLeft`, or the generation of the filter that has its keys.
    std::atomic<std::uint32_t> state_;
    /// Its answers so far. With a filter, what they have earned less what the filter has cost.
    std::atomic<std::int32_t> merit_;
  };

  /// While it is in use, the filter is charged to the arena's budget.
  explicit EvictedKeys(Arena& arena);

  /// The container must have no object, here or in the pool, and no caller.
  void start(Record& record);
  void stop(Record& record);
  /// Gives up the filter if the budget has shrunk too far for it.
  void follow_limit();

  void note_leaving(Record& record, std::uint64_t hash) {
    if (record.state_.load(std::memory_order_relaxed) != kUnknown) add(record, hash);
  }
  static bool has_none_left(const Record& record) { return record.state_ == kNoneLeft; }
  /// True only if no object with this hash has left since `start`.
  bool rules_out(Record& record, std::uint64_t hash) {
    return record.state_.load(std::memory_order_relaxed) != kUnknown && lacks(record, hash);
  }

 private:
  static constexpr std::uint32_t kUnknown = 0;
  static constexpr std::uint32_t kNoneLeft = 1;

  void add(Record& record, std::uint64_t hash);
  bool lacks(Record& record, std::uint64_t hash);
  void count_use(Record& record, std::uint64_t hash, bool answered);
  bool fits_budget() const;
  void join(Record& record);
  void end_generation();
  std::size_t word_of(std::uint64_t hash) const;
  std::atomic<std::uint64_t>& word(std::size_t index) const;

  Arena& arena_;
  const Mapping filter_;
  std::atomic<std::uint32_t> generation_{kNoneLeft + 1};

  alignas(kCacheLineBytes) std::atomic<std::size_t> sampled_bits_{0};
  std::mutex mutex_;
  std::size_t members_ = 0;
};

}  // namespace farheap::runtime
