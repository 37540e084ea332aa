// Who evicts, flushes and sends, and when. See journal/upkeep.md.
//
// While the background thread has a core, that work is its own, and others help only under
// pressure. Once keepers fill the cores it is theirs. They do it in their idle turns, and otherwise
// give it a share of their time that grows with the pressure.
#pragma once

#include "runtime/partitions/turn.hpp"

namespace farheap::runtime {

class CoreHeap;

/// The last stage of a turn, for a thread that has attended the roster. True if it did anything.
bool do_upkeep(CoreHeap& heap, const Turn& turn);

}  // namespace farheap::runtime
