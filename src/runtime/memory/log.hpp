// Lays new entries end to end in segments, and queues full segments for eviction, oldest first.
//
// The queues are those of S3-FIFO, with segments for links: an entry costs no pointers, any mix of
// sizes packs tightly, and eviction reads memory in order. Every call is thread-safe.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "base/clock.hpp"
#include "farheap/function_ref.hpp"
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

/// How far into the reserves an allocation may reach. An overdraft gets a block to itself, always.
enum class Urgency : std::uint8_t {
  kNormal,
  kEviction,
  kReadMiss,
  kLateReadMiss,  // It has waited for unsaved objects to leave, and may go past the budget.
  kErase,
  kOverdraft,
};

struct QueuedBlock {
  /// Entries fill the block except for a margin at each end.
  char* first() const { return block.begin + Entry::kStartOffset; }
  char* last() const { return block.end() - Entry::kStartOffset; }

  Block block;
  Queue queue = Queue::kProbation;
  Instant queued;
  /// It is swept out of turn, only to be packed or emptied, so its entries need no uses to stay.
  bool early = false;
};

class Log {
 public:
  /// `on_taken` is called, with no lock held, after memory is taken from the arena.
  Log(Arena& arena, std::function<void()> on_taken);

  /// Returns a write-locked entry with its key set, or null if there is no room.
  Entry* try_allocate(Queue queue, Urgency urgency, std::uint32_t thread_number, SpaceIndex space,
                      std::string_view key, std::size_t value_bytes);
  /// Sizes the reserve and the lanes for the arena's present limit.
  void follow_limit();
  /// What the arena must give for an entry of this size.
  std::size_t block_bytes_for(std::size_t entry_bytes) const;
  /// The room that allocations of this urgency leave alone.
  std::int64_t reserve_bytes(Urgency urgency) const;
  /// The room that ordinary allocations may still take.
  std::int64_t free_bytes() const { return arena_.room() - reserve_bytes(Urgency::kNormal); }

  /// The next block to evict from, or to pack. `shortage` is from 0 to 1, when no room is left.
  std::optional<QueuedBlock> pop_victim(Instant now, double shortage);
  /// A segment that stays in probation, about this far from its end, and that no earlier call gave.
  std::optional<Block> next_to_clean(std::size_t lead_bytes);
  /// A block of the reserve for read misses, so that no cached object is put at risk.
  std::optional<QueuedBlock> pop_borrowed();
  /// A queued block in the arena's closing page, out of its turn.
  std::optional<QueuedBlock> pop_closing();
  /// A block whose objects have all been erased or moved, out of its turn.
  std::optional<QueuedBlock> pop_emptied();
  /// Past this, read misses must reuse their own blocks. Or they would take all the room that
  /// eviction makes, and no ordinary allocation would ever succeed again.
  bool has_lent_enough();
  void requeue(Block block, Queue queue);
  /// Offers the unused parts of a segment whose other entries cannot leave.
  void offer_gaps(Block segment, std::vector<Block> gaps);
  /// Notes bytes that an entry has given up, so that a block with much waste is swept early.
  void note_waste(const Entry& entry, std::size_t bytes);
  /// Queues the segments that are still being filled.
  void seal_all();
  std::int64_t offered_bytes() const { return offered_bytes_.load(std::memory_order_relaxed); }

  /// Room that large allocations are waiting for. Ordinary small ones leave it alone.
  void add_demand(std::int64_t bytes) { demand_bytes_ += bytes; }
  std::int64_t demand_bytes() const { return demand_bytes_.load(std::memory_order_relaxed); }

 private:
  static constexpr std::size_t kQueues = 5;

  /// Where one group of threads appends for one queue.
  struct alignas(kCacheLineBytes) Lane {
    SpinLock lock;
    char* cursor = nullptr;
    char* limit = nullptr;
    Block segment;
    std::vector<Block> more_gaps;
  };
  struct Fifo {
    std::deque<QueuedBlock> blocks;
    std::size_t bytes = 0;
    /// The place of the oldest block. Places count up for ever.
    std::size_t first_place = 0;
  };
  struct Offer {
    Block segment;
    std::vector<Block> gaps;
    std::int64_t bytes = 0;
  };

  Entry* allocate_large(Queue queue, Urgency urgency, SpaceIndex space, std::string_view key,
                        std::size_t value_bytes);
  bool advance(Lane& lane, Queue queue, Urgency urgency);
  void seal(Lane& lane, Queue queue);
  void seal_if(FunctionRef<bool(const Block&)> matches);
  std::optional<QueuedBlock> pop_wasteful();
  std::optional<QueuedBlock> pop_oldest(Queue queue);
  void gather_closing(Block page);
  void gather_emptied(Fifo& from);
  std::size_t waste_in(const QueuedBlock& queued);
  QueuedBlock take_out(Fifo& from, std::size_t index);
  void note_place(const Fifo& in, std::size_t index);
  std::size_t segment_of(const char* address) const {
    return static_cast<std::size_t>(address - arena_.whole().begin) / arena_.segment_bytes();
  }
  std::atomic<std::uint32_t>& waste_of(const char* address) { return waste_[segment_of(address)]; }
  Fifo& fifo(Queue queue) { return fifos_[static_cast<std::size_t>(queue)]; }

  Arena& arena_;
  std::function<void()> on_taken_;
  std::atomic<std::int64_t> read_reserve_bytes_{0};
  std::atomic<std::uint32_t> lane_mask_{0};
  std::array<std::vector<Lane>, kQueues> lanes_;
  std::vector<std::atomic<std::uint32_t>> waste_;

  alignas(kCacheLineBytes) SpinLock lock_;
  std::array<Fifo, kQueues> fifos_;
  /// Where each segment was last put in a queue.
  std::vector<std::size_t> places_;
  std::atomic<char*> gathered_page_{nullptr};
  std::atomic<bool> has_closing_{false};
  std::vector<QueuedBlock> closing_;
  /// Since the last search for emptied blocks.
  std::atomic<std::size_t> freed_bytes_{0};
  std::atomic<bool> has_emptied_{false};
  std::vector<QueuedBlock> emptied_;
  std::size_t waste_cursor_ = 0;
  std::size_t cleaning_place_ = 0;
  /// Whether `next_to_clean` may have one to give.
  std::atomic<bool> has_uncleaned_{false};
  std::vector<Offer> offers_;
  alignas(kCacheLineBytes) std::atomic<std::int64_t> offered_bytes_{0};
  std::atomic<std::int64_t> demand_bytes_{0};
};

}  // namespace farheap::runtime
