// Takes each of a heap's shards one step towards health. repair.hpp states the invariants.
#pragma once

#include "coordinator/state/pool.hpp"

namespace farheap::coordinator {

/// Returns whether every shard is as it should be, so that the heap needs no further look until
/// something happens.
bool review_shards(Pool& pool, Heap& heap);

}  // namespace farheap::coordinator
