// The heaps that are open in this process, by each ID that their pointers hold: how a `Ptr` finds
// its heap.
#pragma once

#include <cstdint>
#include <vector>

namespace farheap::runtime {

class Space;

/// If a heap is opened again in the same process, the later opening wins. Throws `UsageError` if
/// another heap with the same pointers is open.
void register_objects(Space& objects);
void unregister_objects(const Space& objects);
/// In order of ID.
std::vector<std::uint64_t> registered_heaps();
/// Whether pointers with these IDs lead into one heap, as an imported heap's old and new ones do.
bool is_same_heap(std::uint64_t one, std::uint64_t other);

}  // namespace farheap::runtime
