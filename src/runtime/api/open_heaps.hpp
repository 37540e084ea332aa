// The heaps that are open in this process, by ID: how a `Ptr` finds its heap.
#pragma once

#include <cstdint>
#include <vector>

namespace farheap::runtime {

class Space;

/// If a heap is opened again in the same process, the later opening wins.
void register_objects(std::uint64_t heap, Space& objects);
void unregister_objects(std::uint64_t heap, const Space& objects);
/// In order of ID.
std::vector<std::uint64_t> registered_heaps();

}  // namespace farheap::runtime
