// The keys that were resident in a heap's last owner, which a handover passes on through the pool.
//
// They are only hints. Each is fetched as a prefetch is, so a list that is old, cut short or
// missing costs nothing but time.
#pragma once

namespace farheap::runtime {

class CoreHeap;

/// The most used come first. All are forgotten as soon as the pool refuses any write of the heap.
void write_hot_keys(CoreHeap& heap);
/// Fetches as many as the budget holds, and then forgets them all.
void load_hot_keys(CoreHeap& heap);
void forget_hot_keys(CoreHeap& heap);

}  // namespace farheap::runtime
