// Takes each of a heap's shards one step towards health. repair.hpp states the invariants.
#pragma once

#include "coordinator/state/pool.hpp"

namespace farheap::coordinator {

/// What a review has left undone, other than fills.
struct Undone {
  bool is_stranded = false;  // These two are as in `ShardPlan`.
  bool repair_is_stranded = false;
  bool has_moves = false;
};

/// Returns whether every shard is as it should be, so that the heap needs no further look until
/// something happens.
bool review_shards(Pool& pool, Heap& heap, Undone* undone = nullptr);

}  // namespace farheap::coordinator
