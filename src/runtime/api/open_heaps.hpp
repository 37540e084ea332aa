// The heaps that are open in this process, by the ID that their pointers hold: how a `Ptr` finds
// its heap.
#pragma once

#include <cstdint>
#include <vector>

namespace farheap::runtime {

class Space;

/// If a heap is opened again in the same process, the later opening wins. Throws `UsageError` if
/// another heap with the same pointers is open.
void register_objects(std::uint64_t heap, Space& objects);
void unregister_objects(std::uint64_t heap, const Space& objects);
/// In order of ID.
std::vector<std::uint64_t> registered_heaps();

}  // namespace farheap::runtime
