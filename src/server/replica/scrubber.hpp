// Checks the checksums of one worker's share of the complete copies, over and over, and has what is
// corrupt mended from the other holders. Otherwise an object that nobody reads could be down to one
// sound copy for good, and a single death would lose it.
//
// - A pass checks every object that such a copy holds throughout it.
// - It never checks more than its rate allows, but for one object and one sleep's worth.
// - It changes nothing itself. A mend looks again under the copy's lock.
// - It wakes no worker, and looks for reads every few microseconds, within a large value too.
#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "server/replica/filler.hpp"
#include "server/replica/shard_walk.hpp"

namespace farheap::server {

struct ScrubPace {
  /// Of footprint, for each worker. journal/scrubbing.md has what it costs.
  std::int64_t bytes_per_s = std::int64_t{4} << 20;
  /// The least time from the start of one pass, or of the server, to the next pass.
  Duration interval = std::chrono::minutes(1);
};

class Scrubber {
 public:
  /// It keeps to its rate if ticks are no further apart.
  static constexpr Duration kLongestSleep = std::chrono::seconds(2);

  Scrubber(Holdings& holdings, std::size_t worker, Outputs& outputs, Filler& filler,
           const ScrubPace& pace);

  void tick(Instant now) { now_ = now; }
  bool is_due(Instant now) const { return now >= due_at_; }
  /// Checks a few objects if that is due, and returns whether it was.
  bool step() { return is_due(now_) && take_step(); }

 private:
  struct Copy {
    std::shared_ptr<HeapCopy> heap;
    protocol::ShardIndex shard;
    ShardWalk walk;
    std::deque<Damage> damage;
  };

  bool take_step();
  /// False at the end of the pass.
  bool begin_next_copy();
  /// Returns whether the copy has more.
  bool check_some(Copy& copy);
  bool is_intact(const HashedObject& found);
  void count_work(std::size_t bytes);

  Holdings& holdings_;
  const std::size_t worker_;
  Lane& lane_;
  WorkerCounts& counts_;
  Outputs& outputs_;
  Filler& filler_;
  const ScrubPace pace_;

  Instant now_;
  Instant due_at_;
  std::optional<Instant> next_pass_at_;  // Empty before the first step.
  /// The next copy to consider. Heaps go by ID, so that others can come and go meanwhile.
  protocol::HeapId next_heap_ = 0;
  protocol::ShardIndex next_shard_ = 0;
  std::optional<Copy> copy_;
  std::size_t bytes_since_look_ = 0;
};

}  // namespace farheap::server
