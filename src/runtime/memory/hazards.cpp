#include "runtime/memory/hazards.hpp"

namespace farheap::runtime {
namespace {

std::atomic<ThreadHazards*> all_records{nullptr};

}  // namespace

ThreadHazards& ThreadHazards::acquire() {
  for (ThreadHazards* record = all_records; record != nullptr; record = record->next_) {
    if (!record->in_use_.exchange(true)) return *record;
  }
  auto* record = new ThreadHazards;
  record->next_ = all_records;
  do {
    record->number_ = record->next_ == nullptr ? 0 : record->next_->number_ + 1;
  } while (!all_records.compare_exchange_weak(record->next_, record));
  return *record;
}

bool ThreadHazards::any(FunctionRef<bool(const ThreadHazards&, std::uint32_t, Entry*)> matches) {
  for (const ThreadHazards* record = all_records; record != nullptr; record = record->next_) {
    for (std::uint32_t slot = 0; slot < kSlots; ++slot) {
      Entry* entry = record->slots[slot].load();
      if (entry != nullptr && matches(*record, slot, entry)) return true;
    }
  }
  return false;
}

}  // namespace farheap::runtime
