// The full blocks of each partition, in the FIFO queues of S3-FIFO, and the choice of the next one
// to evict from.
//
// The partitions' queues together act as one queue of each kind: a partition gives up its own block
// if that is about as old as any. So a block is swept by the core that filled it, and memory still
// goes where the traffic is. Every call is thread-safe. The lock is taken once for each block, and
// never for an object.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "base/clock.hpp"
#include "runtime/memory/arena.hpp"
#include "runtime/memory/entry.hpp"
#include "runtime/partitions/turn.hpp"

namespace farheap::runtime {

enum class Queue : std::uint8_t {
  kProbation,  // New objects. Most leave from here.
  kMain,       // Those that were used again.
  kOnce,       // Non-temporal, or fetched ahead and not yet used.
  kBorrowed,   // Read misses that found no other room. Never dirty.
  kErased,     // Erasures that found no other room.
};
inline constexpr std::size_t kQueues = 5;

struct QueuedBlock {
  /// Entries fill the block except for a margin at each end.
  char* first() const { return block.begin + Entry::kStartOffset; }
  char* last() const { return block.end() - Entry::kStartOffset; }

  Block block;
  Queue queue = Queue::kProbation;
  PartitionIndex partition = 0;
  /// It is swept out of turn, only to be packed or emptied, so its entries need no uses to stay.
  bool early = false;
  Instant queued;
  /// How many blocks were queued before it.
  std::uint64_t serial = 0;
};

class BlockQueues {
 public:
  struct Request {
    Instant now;
    PartitionIndex partition = 0;
    /// Otherwise it gets nothing if the next block is another partition's, or the lock is taken.
    bool takes_any = true;
    /// Of all that is queued.
    double probation_share = 0;
  };

  BlockQueues(Arena& arena, std::size_t partitions);

  void push(Block block, Queue queue, PartitionIndex partition);
  /// The next block to evict from, or to pack.
  std::optional<QueuedBlock> pop_victim(const Request& request);
  /// A block of the reserve for read misses, so that no cached object is put at risk.
  std::optional<QueuedBlock> pop_borrowed();
  /// A block whose objects have all been erased or moved, out of its turn.
  std::optional<QueuedBlock> pop_emptied();
  /// Takes the blocks of a page out of their queues, for `pop_closing`.
  void gather_closing(Block page);
  std::optional<QueuedBlock> pop_closing();
  std::size_t bytes_in(Queue queue);
  /// Whether it had no memory to spare for the main queue, when a victim was last chosen.
  bool is_probation_short() const { return is_probation_short_.load(std::memory_order_relaxed); }

  /// A partition starts to fill the segment.
  void note_reuse(Block segment, PartitionIndex partition);
  /// Notes bytes that are of no more use, so that a block with much waste is swept early.
  void note_waste(const char* address, std::size_t bytes);
  /// Whose block an address is in, or last was. It is only a hint.
  PartitionIndex partition_of(const char* address) const;

 private:
  struct Fifo {
    std::deque<QueuedBlock> blocks;
    /// The place of the oldest block. Places count up for ever.
    std::size_t first_place = 0;
  };
  /// One kind of queue, by partition.
  struct Fifos {
    std::vector<Fifo> each;
    /// The serial of each one's oldest block, or the largest number.
    std::vector<std::uint64_t> oldest;
    std::size_t bytes = 0;
  };

  Queue choose_queue(const Request& request, bool once_is_spent);
  /// The partition's own, if its oldest block is about as old as any. Null if all are empty.
  Fifo* next_of(Queue queue, PartitionIndex partition);
  std::optional<QueuedBlock> pop_wasteful(const Request& request);
  void gather_emptied(Queue queue, PartitionIndex partition);
  std::size_t waste_in(const QueuedBlock& queued) const;
  QueuedBlock take_out(Fifo& from, std::size_t index);
  void note_place(const Fifo& in, std::size_t index);
  void note_oldest(Queue queue, PartitionIndex partition);
  std::size_t segment_of(const char* address) const {
    return static_cast<std::size_t>(address - arena_.whole().begin) / arena_.segment_bytes();
  }
  Fifos& fifos(Queue queue) { return fifos_[static_cast<std::size_t>(queue)]; }

  Arena& arena_;
  const std::size_t partitions_;
  /// By segment.
  std::vector<std::atomic<std::uint32_t>> waste_;
  std::vector<std::atomic<PartitionIndex>> fillers_;
  std::atomic<bool> is_probation_short_{false};
  std::atomic<bool> has_closing_{false};
  std::atomic<bool> has_emptied_{false};
  /// Since the last search for emptied blocks.
  alignas(kCacheLineBytes) std::atomic<std::size_t> freed_bytes_{0};

  alignas(kCacheLineBytes) SpinLock lock_;
  std::uint64_t serial_ = 0;
  std::size_t waste_cursor_ = 0;
  std::array<Fifos, kQueues> fifos_;
  /// Where each segment was last put in a queue.
  std::vector<std::size_t> places_;
  std::vector<QueuedBlock> closing_;
  std::vector<QueuedBlock> emptied_;
};

}  // namespace farheap::runtime
