// Callers that copy large objects out take turns, or their copies could outgrow the budget.
#pragma once

#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/guarded_wait.hpp"

namespace farheap::runtime {

/// Waits for room in the outbox, but only while the pool keeps saving, and while nobody else wants
/// the caller's guard.
inline void wait_while_pool_saves(CoreHeap& heap) {
  const Outbox& outbox = heap.outbox();
  GuardedWait guarded;
  const auto is_over = [&] {
    return outbox.has_room(Saver::kCaller) || outbox.has_failed() || guarded.must_end();
  };
  for (Ticket saved = outbox.saved_ticket();; saved = outbox.saved_ticket()) {
    if (wait({.ready = is_over, .deadline = Clock::now() + (heap.timeout() / 16)})) return;
    if (outbox.saved_ticket() == saved) return;
  }
}

/// For a caller that has the entry locked, and can no longer fail.
inline void wait_to_copy_large(CoreHeap& heap, const Entry& entry) {
  if (entry.value_bytes() >= WriteBackRoom::Copying::kLargeBytes) wait_while_pool_saves(heap);
}

}  // namespace farheap::runtime
