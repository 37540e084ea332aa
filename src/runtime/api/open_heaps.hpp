// The heaps that are open in this process, by each ID that their pointers hold: how a `Ptr` finds
// its heap.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

namespace farheap::runtime {

class OpenHeap;
class Space;

/// If a heap is opened again in the same process, pointers lead to the later opening. Those of a
/// published version stay with the first. Throws `UsageError` if another heap with the same
/// pointers is open.
void register_objects(Space& objects);
/// Returns the openings that must end now. One that has served the pointers of another opening of
/// its version is kept, and is returned with the last of those. It goes on serving them unless
/// their options differ, and is then kept only until the pointers pass on again.
[[nodiscard]] std::vector<std::shared_ptr<OpenHeap>> unregister_objects(Space& objects);
/// In order of ID.
std::vector<std::uint64_t> registered_heaps();
/// Whether pointers with these IDs lead into one heap, as an imported heap's old and new ones do.
bool is_same_heap(std::uint64_t one, std::uint64_t other);

}  // namespace farheap::runtime
