// What every change of a shard must keep true. The catalog refuses one that does not, in every
// build, and the simulator takes a refusal for a failure.
#pragma once

#include <string>

#include "coordinator/state/catalog.hpp"

namespace farheap::coordinator {

/// What would be wrong if `next` replaced the heap's shard of that index. Empty if nothing.
std::string find_breach(const Roster& roster, const Heap& heap, ShardIndex index,
                        const protocol::Shard& next, Authority authority);

}  // namespace farheap::coordinator
