#include "server/store/metadata_heap.hpp"

#include "base/check.hpp"

namespace farheap::server {

void* MetadataHeap::do_allocate(std::size_t bytes, std::size_t alignment) {
  if (bytes <= kPageBytes) {
    void* slot = arena_.allocate(bytes);
    FARHEAP_CHECK(reinterpret_cast<std::uintptr_t>(slot) % alignment == 0);
    return slot;
  }
  Block block{Mapping(bytes, Mapping::Pages::kSmall), budget_.charge_lasting(bytes)};
  void* memory = block.memory.data();
  const std::lock_guard hold(blocks_mutex_);
  blocks_.emplace(memory, std::move(block));
  return memory;
}

void MetadataHeap::do_deallocate(void* memory, std::size_t bytes, std::size_t /*alignment*/) {
  if (bytes <= kPageBytes) {
    Slot* const slot = static_cast<Slot*>(memory);
    Arena::free(pages_, {&slot, 1});
    return;
  }
  const std::lock_guard hold(blocks_mutex_);
  FARHEAP_CHECK(blocks_.erase(memory) == 1);
}

}  // namespace farheap::server
