// How far heaps with large shards may grow, so that a repair finds room for each shard whole.
//
// Each survivor can be left with a gap just short of a shard. The repair headroom covers those gaps
// for small shards. Large ones are packed, on paper, onto all servers but the largest, and a heap
// may grow until one of its servers there is full. Each of two failure domains must hold a copy of
// every shard, so each is also packed by itself.
#pragma once

#include <cstdint>
#include <map>

#include "coordinator/state/pool.hpp"

namespace farheap::coordinator {

/// The most bytes that each such heap may take, over both copies. One that is far from its limit
/// is left out.
std::map<HeapId, std::uint64_t> packing_limits(Pool& pool);

}  // namespace farheap::coordinator
