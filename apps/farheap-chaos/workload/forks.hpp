// Forks an owner while its other threads work. Their calls stay in the history, which shows any
// harm that a child does to its parent.
#pragma once

#include "farheap/heap.hpp"
#include "workload/dice.hpp"
#include "workload/recorder.hpp"

namespace farheap::chaos {

/// One child after another uses the inherited handles, exits, execs, or opens a heap of its own.
/// That is recorded as one `Call::kFork`. A last child lingers, and may outlive its parent.
void fork_children(Heap& heap, Recorder& recorder, Dice& dice);

}  // namespace farheap::chaos
