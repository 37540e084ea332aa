// Callers that copy large objects out take turns, or their copies could outgrow the budget.
#pragma once

#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/guarded_wait.hpp"

namespace farheap::runtime {

/// Waits for room in the outbox, but only while the pool keeps saving, and until `give_up`. True if
/// it saw room, though another caller may have taken that since.
inline bool wait_while_pool_saves(CoreHeap& heap, FunctionRef<bool()> give_up) {
  const Outbox& outbox = heap.outbox();
  bool has_room = false;
  const auto is_over = [&] {
    has_room = outbox.has_room(Saver::kCaller);
    return has_room || outbox.has_failed() || give_up();
  };
  for (Ticket saved = outbox.saved_ticket();; saved = outbox.saved_ticket()) {
    if (wait({.ready = is_over, .deadline = Clock::now() + (heap.timeout() / 16)})) return has_room;
    if (outbox.saved_ticket() == saved) return false;
  }
}

/// For a caller that has the entry locked, and can no longer fail. So it waits only while nobody
/// else wants its guard.
inline void wait_to_copy_large(CoreHeap& heap, const Entry& entry) {
  if (entry.value_bytes() < WriteBackRoom::Copying::kLargeBytes) return;
  GuardedWait guarded;
  wait_while_pool_saves(heap, [&] { return guarded.must_end(); });
}

}  // namespace farheap::runtime
