// Keeps a closed heap's memory for the threads that may still be in its calls, or under its guards.
//
// A container's handle keeps its heap alive. A `Ptr` and a guard do not, and reads leave no trace
// of when they end. So a thread takes a *lease* when it first reaches a heap without a handle. It
// gives up those of closed heaps when it next takes one or closes a heap, and when it ends.
#pragma once

#include <memory>

namespace farheap::runtime {

class CoreHeap;
class OpenHeap;

/// It uses only the address.
bool is_leased_to_thread(const OpenHeap* heap);
/// It may end other heaps and their runtimes, so hold no lock.
void lease_to_thread(std::shared_ptr<OpenHeap> heap);
/// For the thread that has closed it. While guards remain, it lasts at least until a later close.
void release_closed_heap(std::shared_ptr<CoreHeap> heap);

}  // namespace farheap::runtime
