// The stages of a turn that follow its visits and its reads.
#pragma once

#include "runtime/heap/core_heap.hpp"
#include "runtime/partitions/turn.hpp"

namespace farheap::runtime {

inline bool save_some(CoreHeap& heap, const Turn& turn) {
  return heap.barrier().pass().take_turn(turn);
}

/// True if it did anything.
inline bool do_upkeep(CoreHeap& heap, const Turn& turn) {
  const bool evicted = heap.engine().make_room(turn);
  const bool saved = save_some(heap, turn);
  const bool sent = heap.engine().run_streams(turn);
  return evicted || saved || sent;
}

}  // namespace farheap::runtime
