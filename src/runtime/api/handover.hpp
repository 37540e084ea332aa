// What an owner does with no call from its program: it hands its heap over to a process that asks,
// and flushes at an interval. Both are chores of the heap's catalog, so closing waits for them.
//
// A handover flushes while the program runs, shuts its gate, and flushes the rest. Up to there
// the program has only been delayed, and a try that gets stuck is simply called off. The owner lets
// go only if the other process is still asking.
#pragma once

#include "base/clock.hpp"

namespace farheap::runtime {

class CoreHeap;

void hand_over_when_asked(CoreHeap& heap);
void flush_at_interval(CoreHeap& heap, Duration interval);

}  // namespace farheap::runtime
