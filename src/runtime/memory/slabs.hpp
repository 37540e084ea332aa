// Small entries in slabs of one size class each, with S3-FIFO's queues kept for each class.
//
// A queue is a ring of 4-byte records: a slot's place, and the generation of its tenant. An entry
// that dies elsewhere leaves a stale record, which its generation gives away. One stale record in
// sixteen may pass for a later tenant, which costs that tenant a turn and nothing else. A slot is
// reused once no hazard pointer names it. Locks are taken in the order lane, class, arena.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <deque>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/clock.hpp"
#include "runtime/memory/arena.hpp"
#include "runtime/memory/entry.hpp"

namespace farheap::runtime {

enum class Queue : std::uint8_t {
  kProbation,  // New objects. Most leave from here.
  kMain,       // Those that were used again.
  kOnce,       // Non-temporal.
  kBorrowed,   // Read misses that found no other room. Never dirty.
  kErased,     // Erasures that found no other room.
};

class Slabs {
 public:
  /// Its 28 bits of place reach 4 GiB. A larger budget would need a fifth byte.
  using Record = std::uint32_t;
  static constexpr std::size_t kBatch = 32;
  using Records = absl::InlinedVector<Record, kBatch>;
  /// The reserves stay in plain segments.
  static constexpr std::size_t kQueues = 3;
  static bool holds(Queue queue) { return static_cast<std::size_t>(queue) < kQueues; }

  struct Head {
    std::uint32_t size_class = 0;
    Instant queued = Instant::max();
  };

  Slabs(Arena& arena, std::function<void()> on_taken);

  std::size_t most_entry_bytes() const { return sizes_.back(); }
  std::uint32_t class_for(std::size_t bytes) const { return class_for_[bytes / Entry::kAlignment]; }
  std::size_t slot_bytes(std::uint32_t size_class) const { return sizes_[size_class]; }
  /// Zero if the entry is in no slab.
  std::size_t slot_bytes_of(const Entry& entry) const;

  Entry* try_allocate(Queue queue, std::int64_t keep_bytes, std::uint32_t thread_number,
                      SpaceIndex space, std::string_view key, std::size_t value_bytes);
  /// Frees the slot of an entry that has just died, if it has one.
  void retire(Entry& entry);
  /// Takes back the slots and records that threads hold.
  void flush_all();
  void flush_retired();

  Entry& entry_of(Record record) const {
    return *reinterpret_cast<Entry*>(base_ + (std::size_t{record >> 4} * Entry::kAlignment) +
                                     Entry::kStartOffset);
  }
  static bool names(Record record, const Entry& entry) {
    return !entry.has(State::kDead) && entry.generation() == (record & 15U);
  }
  /// The class whose queue has waited longest.
  Head oldest(Queue queue) const;
  bool is_spent(std::uint32_t size_class);
  std::size_t queued_bytes(Queue queue) const { return flow(queue).bytes.load(); }
  std::size_t slab_bytes() const { return slab_bytes_.load(std::memory_order_relaxed); }
  std::int64_t free_bytes() const { return free_bytes_.load(std::memory_order_relaxed); }
  /// A queue that is largely stale records.
  std::optional<Queue> bloated() const;
  /// Counts bytes that entered a queue, and returns the time by its coarse clock.
  Instant stamp(Queue queue, std::size_t bytes);

  /// After either of these, the slots stay this class's until `end_batch`.
  void pop(std::uint32_t size_class, Queue queue, Records& out);
  void resume(std::uint32_t size_class, Records& records);
  void end_batch(std::uint32_t size_class) { --classes_[size_class].batches; }
  void push(std::uint32_t size_class, Queue queue, std::span<const Record> records);

  /// A slab that is being emptied, to go back to the arena.
  struct Drain {
    char* slab = nullptr;
    std::uint32_t size_class = 0;
  };
  /// Picks the emptiest slab of the class with most to spare, if that is so many quarters of one.
  std::optional<Drain> start_drain(std::size_t spare_quarters, Instant now);
  std::size_t slots_in(const Drain& drain) const { return classes_[drain.size_class].per_slab; }
  Entry& slot_in(const Drain& drain, std::size_t number) const {
    return *reinterpret_cast<Entry*>(drain.slab + Entry::kStartOffset +
                                     (number * sizes_[drain.size_class]));
  }
  bool try_finish(const Drain& drain);
  void abandon(const Drain& drain, Instant now);

 private:
  static constexpr std::uint32_t kNoClass = ~0U;
  static constexpr std::size_t kMostCached = 16;

  struct Mark {
    Instant queued;
    std::size_t count;
  };
  struct Ring {
    std::deque<Record> records;
    std::deque<Mark> marks;
  };
  struct alignas(kCacheLineBytes) Class {
    SpinLock lock;
    std::atomic<int> batches{0};
    std::size_t per_slab = 0;
    std::size_t per_refill = 0;
    std::vector<Record> free;
    std::array<Ring, kQueues> rings;
    alignas(kCacheLineBytes) std::atomic<std::size_t> free_count{0};
    std::atomic<std::size_t> slabs{0};
  };
  struct Slab {
    std::atomic<std::uint32_t> size_class{kNoClass};
    std::atomic<bool> draining{false};
  };
  struct SlabDetail {
    std::vector<Record> collected;
    Instant pinned_until;
  };
  /// The slots from `used` on are free. Those before it have tenants that are not yet queued.
  struct Cache {
    std::uint8_t used = 0;
    std::uint8_t count = 0;
    std::array<Queue, kMostCached> queues{};
    std::array<Record, kMostCached> slots{};
  };
  struct alignas(kCacheLineBytes) Lane {
    SpinLock lock;
    std::vector<Cache> caches;
    alignas(kCacheLineBytes) SpinLock retired_lock;
    std::vector<Record> retired;
    std::size_t retired_bytes = 0;
  };
  struct alignas(kCacheLineBytes) Flow {
    std::atomic<std::size_t> bytes{0};
    std::atomic<std::size_t> since_tick{0};
    std::atomic<Instant> tick{};
  };

  Record record_of(const Entry& entry) const {
    return static_cast<Record>((entry.start() - base_) / Entry::kAlignment << 4) |
           entry.generation();
  }
  std::size_t slab_of(Record record) const {
    return std::size_t{record >> 4} * Entry::kAlignment >> slab_shift_;
  }
  std::size_t slab_of(const char* address) const {
    return static_cast<std::size_t>(address - base_) >> slab_shift_;
  }
  bool is_current(Record record, std::uint32_t size_class) const {
    const Slab& slab = slabs_[slab_of(record)];
    return slab.size_class == size_class && !slab.draining;
  }
  Flow& flow(Queue queue) { return flows_[static_cast<std::size_t>(queue)]; }
  const Flow& flow(Queue queue) const { return flows_[static_cast<std::size_t>(queue)]; }
  std::atomic<Instant>& head(Queue queue, std::uint32_t size_class) {
    return heads_[static_cast<std::size_t>(queue)][size_class];
  }
  bool refill(Cache& cache, std::uint32_t size_class);
  bool add_slab(std::uint32_t size_class, std::int64_t keep_bytes);
  void release_retired(Lane& lane);
  void empty(Cache& cache, std::uint32_t size_class);
  // These need the class's lock.
  void queue_tenants(Cache& cache, std::uint32_t size_class);
  void push_locked(std::uint32_t size_class, Queue queue, std::span<const Record> records);
  void free_locked(std::uint32_t size_class, std::span<const Record> records);
  void count_free(std::uint32_t size_class);

  Arena& arena_;
  std::function<void()> on_taken_;
  char* const base_;
  const int slab_shift_;
  const std::size_t tick_bytes_;
  const std::vector<std::uint32_t> sizes_;
  std::vector<std::uint8_t> class_for_;
  std::vector<Class> classes_;
  std::vector<Slab> slabs_;
  std::vector<SlabDetail> details_;
  std::vector<Lane> lanes_;
  std::array<std::vector<std::atomic<Instant>>, kQueues> heads_;
  std::array<Flow, kQueues> flows_;
  alignas(kCacheLineBytes) std::atomic<std::size_t> slab_bytes_{0};
  alignas(kCacheLineBytes) std::atomic<std::int64_t> free_bytes_{0};
};

}  // namespace farheap::runtime
