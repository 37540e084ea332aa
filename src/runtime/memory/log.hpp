// Lays new entries end to end in each partition's segments, and queues the full ones for eviction.
//
// With segments for the queues' links, an entry costs no pointers, any mix of sizes packs tightly,
// and eviction reads memory in order. Every call is thread-safe.
#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "farheap/function_ref.hpp"
#include "runtime/memory/arena.hpp"
#include "runtime/memory/block_queues.hpp"
#include "runtime/memory/entry.hpp"

namespace farheap::runtime {

/// How far into the reserves an allocation may reach. An overdraft gets a block to itself, always.
enum class Urgency : std::uint8_t {
  kNormal,
  kEviction,
  kReadMiss,
  kLateReadMiss,  // It has waited for unsaved objects to leave, and may go past the budget.
  kErase,
  kOverdraft,
};

class Log {
  struct Lane;

 public:
  /// Takes room for several entries under one lock, as far as the present segment goes.
  class Appender {
   public:
    Appender(Log& log, Queue queue, std::uint32_t home)
        : lane_(log.lanes_[log.partition_for(home)][static_cast<std::size_t>(queue)]) {
      lane_.lock.lock();
      first_ = lane_.cursor;
    }
    Appender(const Appender&) = delete;
    Appender& operator=(const Appender&) = delete;
    ~Appender();

    Entry* try_allocate(SpaceIndex space, std::string_view key, std::size_t value_bytes) {
      const std::size_t bytes = Entry::bytes_for(key.size(), value_bytes);
      if (bytes > std::min<std::size_t>(lane_.limit - lane_.cursor, kMaxSharedEntryBytes))
        return nullptr;
      return Entry::create(std::exchange(lane_.cursor, lane_.cursor + bytes), space, key,
                           value_bytes);
    }

   private:
    Lane& lane_;
    const char* first_;
  };

  /// `on_taken` is called, with no lock held, after memory is taken from the arena.
  Log(Arena& arena, std::size_t partitions, std::function<void()> on_taken);

  /// Returns a write-locked entry with its key set, or null if there is no room. `home` is the
  /// partition that the thread keeps, or else any number that is its own.
  Entry* try_allocate(Queue queue, Urgency urgency, std::uint32_t home, SpaceIndex space,
                      std::string_view key, std::size_t value_bytes);
  PartitionIndex partition_for(std::uint32_t home) const {
    const std::uint32_t count = partitions_in_use_.load(std::memory_order_relaxed);
    return static_cast<PartitionIndex>(home < count ? home : home % count);
  }
  /// Whose block an address is in. It is only a hint.
  PartitionIndex partition_of(const char* address) const { return queues_.partition_of(address); }
  /// Sizes the reserve, and the number of partitions in use, for the arena's present limit.
  void follow_limit();
  /// What the arena must give for an entry of this size.
  std::size_t block_bytes_for(std::size_t entry_bytes) const;
  /// The room that allocations of this urgency leave alone.
  std::int64_t reserve_bytes(Urgency urgency) const;
  /// The room that ordinary allocations may still take.
  std::int64_t free_bytes() const { return arena_.room() - reserve_bytes(Urgency::kNormal); }

  BlockQueues& queues() { return queues_; }
  /// A queued block in the arena's closing page, out of its turn.
  std::optional<QueuedBlock> pop_closing();
  /// Past this, read misses must reuse their own blocks. Or they would take all the room that
  /// eviction makes, and no ordinary allocation would ever succeed again.
  bool has_lent_enough();
  /// Offers the unused parts of a segment whose other entries cannot leave.
  void offer_gaps(Block segment, std::vector<Block> gaps);
  /// Notes bytes that an entry has given up, so that a block with much waste is swept early.
  void note_waste(const Entry& entry, std::size_t bytes) {
    queues_.note_waste(entry.start(), bytes);
  }
  /// Queues the segments that are still being filled.
  void seal_all();
  std::int64_t offered_bytes() const { return offered_bytes_.load(std::memory_order_relaxed); }

  /// Room that large allocations are waiting for. Ordinary small ones leave it alone.
  void add_demand(std::int64_t bytes) { demand_bytes_ += bytes; }
  std::int64_t demand_bytes() const { return demand_bytes_.load(std::memory_order_relaxed); }

 private:
  static constexpr std::size_t kMaxSharedEntryBytes = std::size_t{42} << 10;

  /// Where one partition appends for one queue.
  struct alignas(kCacheLineBytes) Lane {
    /// What to load into the cache, now that so many bytes have been taken.
    Block next_to_warm(std::size_t taken_bytes) const;

    SpinLock lock;
    Queue queue = Queue::kProbation;
    PartitionIndex partition = 0;
    char* cursor = nullptr;
    char* limit = nullptr;
    Block segment;
    std::vector<Block> more_gaps;
  };
  struct Offer {
    Block segment;
    std::vector<Block> gaps;
    std::int64_t bytes = 0;
  };

  Entry* allocate_large(Queue queue, Urgency urgency, PartitionIndex partition, SpaceIndex space,
                        std::string_view key, std::size_t value_bytes);
  bool advance(Lane& lane, Urgency urgency);
  void seal(Lane& lane);
  void seal_if(FunctionRef<bool(const Block&)> matches);

  Arena& arena_;
  std::function<void()> on_taken_;
  std::atomic<std::int64_t> read_reserve_bytes_{0};
  std::atomic<std::uint32_t> partitions_in_use_{0};
  /// By partition, and then by queue.
  std::vector<std::array<Lane, kQueues>> lanes_;
  std::atomic<char*> gathered_page_{nullptr};
  BlockQueues queues_;

  alignas(kCacheLineBytes) SpinLock offers_lock_;
  std::vector<Offer> offers_;
  std::atomic<std::int64_t> offered_bytes_{0};
  std::atomic<std::int64_t> demand_bytes_{0};
};

}  // namespace farheap::runtime
