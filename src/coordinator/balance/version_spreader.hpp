// Spreads each published heap evenly over as many servers as its width.
//
// Half of the readers prefer each copy, so roles do not matter, and only the number of copies on
// each server does. Every move lessens a difference of two copies or more, and none fills a server
// past what is comfortable. The gatherer leaves such a heap alone, and so does the balancer unless
// a server is crowded. So moves end. See journal/published-heaps.md.
#pragma once

#include "coordinator/state/pool.hpp"

namespace farheap::coordinator {

/// Starts the moves that are due.
void spread_versions(Pool& pool);

/// For a published heap whose readers keep a server hot. It doubles the width, as far as there are
/// servers no busier than `cool_share` to take part. Returns whether it has risen.
bool widen_hot_version(Pool& pool, Heap& heap, double cool_share);

}  // namespace farheap::coordinator
