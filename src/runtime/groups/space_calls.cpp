// The calls on a space that only groups use.
#include <absl/container/inlined_vector.h>

#include "runtime/groups/open_group.hpp"
#include "runtime/heap/open_heap.hpp"
#include "runtime/heap/space.hpp"

namespace farheap::runtime {

void Space::save_together(std::span<WritePin* const> pins) {
  absl::InlinedVector<Outbox::Copy, 8> copies;
  for (const WritePin* pin : pins) {
    Entry& entry = pin->table_->entry(pin->slot_);
    copies.push_back({{&entry, pin->space_->hash(entry.key())}, &pin->space_->source_});
  }
  const WritePin& first = *pins.front();
  first.space_->heap_.outbox().save_together(copies, first.table_->thread().thread_number());
  for (std::size_t i = 0; i < pins.size(); ++i) {
    pins[i]->changed_ = false;
    pins[i]->space_->count_copies({&copies[i], 1});
    pins[i]->space_->mark_unsaved();
  }
}

void Space::throw_outside_group() { OpenGroup::throw_plain_write(); }

}  // namespace farheap::runtime
