// The core's steps in a handover. src/runtime/api/handover.hpp has the whole.
#include <vector>

#include "base/pause_point.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/interface/pending.hpp"

namespace farheap::runtime {

void CoreHeap::let_go(const std::exception_ptr& refusal) {
  told_fenced_ = true;  // It has no write to lose.
  foreign_pointers_.note_nothing_to_lose();
  const Pending<> ended;
  engine_->background().call([&] {
    fence(refusal);
    session_->let_go(refusal, ended.callback());
  });
  ended.take();
  engine_->release_memory_beyond(drop_residents());
  pause_point("handover.released");
}

std::size_t CoreHeap::drop_residents() {
  Store& store = engine_->store();
  std::size_t kept_bytes = 0;
  std::vector<Entry*> locked;
  for (std::size_t partition = 0; partition < store.index.partitions(); ++partition, yield()) {
    store.index.for_each(partition, [&](Entry& entry) {
      if (store.group_of(entry) == this && try_lock_unused(entry)) {
        locked.push_back(&entry);
      } else {
        kept_bytes += entry.bytes();
      }
    });
    for (Entry* entry : locked) {
      store.log.note_waste(*entry, entry->bytes());
      store.drop(*entry, store.hash_of(*entry));
    }
    locked.clear();
  }
  return kept_bytes;
}

}  // namespace farheap::runtime
