// Decides which of one worker's share of the copies lie on flash, in rounds over all of them.
//
// As memory fills, second copies spill first, then the preferred copies of idle heaps,
// then the rest, and last of all small values. A preferred copy is promoted while there is room.
// Each kind is promoted only below the level at which it spills, so nothing goes back and forth.
// With memory to spare, it writes nothing.
#pragma once

#include <memory>

#include "server/replica/flash_pass.hpp"
#include "server/replica/holdings.hpp"
#include "server/replica/outputs.hpp"

namespace farheap::server {

class Spiller {
 public:
  Spiller(Holdings& holdings, std::size_t worker, Outputs& outputs);

  void tick(Instant now);
  bool wants_ticks() const;
  /// Polls the lane's flash, and does a few microseconds of work. Returns whether there was any.
  bool step();

 private:
  enum class Rank : std::uint8_t { kSecond, kIdle, kInUse };

  std::uint64_t memory_percent() const;
  FlashPass::Orders orders() const;
  bool take_step();
  /// False at the end of the round.
  bool begin_next_copy();
  void begin_round();
  void end_round();

  Holdings& holdings_;
  const std::size_t worker_;
  Outputs& outputs_;
  LaneFlash& flash_;
  FlashPass pass_;
  Instant now_;
  Instant next_round_at_;
  Instant next_cleaning_at_;
  /// The last round found second copies to have little more to give.
  bool are_seconds_spent_ = false;

  struct Round {
    Instant began;
    std::shared_ptr<const Holdings::HeapList> heaps;
    bool began_short = false;
    bool cleans = false;
    std::size_t next_heap = 0;
    protocol::ShardIndex next_shard = 0;
    std::shared_ptr<const protocol::HeapRecord> record;
    Rank rank = Rank::kSecond;  // Of the copy at hand.
    std::uint64_t copies = 0;
    std::uint64_t moved_bytes = 0;
    std::uint64_t bytes_from_seconds = 0;
    std::uint64_t preferred_stubs = 0;
  };
  Round round_;  // It has heaps while it lasts.
};

}  // namespace farheap::server
