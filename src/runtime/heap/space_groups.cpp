// The calls that only groups use.
#include <absl/container/inlined_vector.h>

#include <optional>

#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"
#include "runtime/heap/write_visit.hpp"

namespace farheap::runtime {

void CoreSpace::save_together(std::span<WritePin* const> pins) {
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

void CoreSpace::end_guard(WritePin& pin) noexcept {
  const WriteVisit visit(pin);
  pin.is_guard_ = false;
}

void CoreSpace::wait_for_group_room() {
  const PacedTime paced(*this);
  heap_.wait_for_pool([this] { return heap_.has_room_for_group(); }, &engine_);
}

void CoreSpace::await_local(std::string_view key, Instant deadline) {
  std::optional<Patience> patience;
  heap_.misses().await(*this, key, hash(key), Access::kNormal, patience, deadline);
}

bool CoreSpace::try_begin_changes() { return change_gate_.try_enter(counters(Scheduler::pins())); }

void CoreSpace::end_changes() { ChangeGate::leave(counters(Scheduler::pins())); }

void CoreSpace::wait_to_begin_changes() {
  wait_until([this] { return change_gate_.is_open(); });
}

}  // namespace farheap::runtime
