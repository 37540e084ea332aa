#include "runtime/heap/foreign_pointers.hpp"

#include <algorithm>

#include "base/fork.hpp"
#include "runtime/heap/core_heap.hpp"

namespace farheap::runtime {

ForeignPointers::ForeignPointers(CoreHeap& heap) : heap_(heap), process_(per_process<Process>()) {}

void ForeignPointers::join_locked() {
  if (!has_joined_.exchange(true) && !has_left_) process_.members.push_back(this);
}

// Either a maker sees this holder, or this sees what the maker has queued.
void ForeignPointers::become_holder() {
  std::vector<std::shared_ptr<CoreHeap>> others;
  {
    const std::lock_guard lock(process_.mutex);
    if (has_left_) return;
    join_locked();
    if (!is_counted_) ++process_.holders;
    is_counted_ = true;
    for (const ForeignPointers* member : process_.members) {
      if (member != this) others.push_back(member->heap_.shared());
    }
  }
  for (const auto& other : others) {
    Outbox& outbox = other->outbox();
    const Ticket ticket = outbox.seal();
    heap_.wait_for_pool([&] { return outbox.is_saved(ticket) || outbox.has_failed(); });
  }
  is_ready_to_hold_ = true;
}

bool ForeignPointers::must_save_new_object() {
  if (!has_joined_) [[unlikely]] {
    const std::lock_guard lock(process_.mutex);
    join_locked();
  }
  return has_other_holders();
}

bool ForeignPointers::has_other_holders() const {
  const int own = is_counted_ ? 1 : 0;  // First, since it is set second.
  return process_.holders > own;
}

std::function<bool()> ForeignPointers::save_other_holders() {
  std::vector<std::shared_ptr<const std::atomic<bool>>> ends;
  if (!has_other_holders()) return [] { return true; };
  const std::lock_guard lock(process_.mutex);
  for (const ForeignPointers* member : process_.members) {
    if (member == this || !member->is_counted_) continue;
    CoreHeap& holder = member->heap_;
    if (holder.has_unsaved_plain_writes() || !holder.outbox().is_saved(holder.outbox().seal())) {
      ends.push_back(holder.barrier().start_saving_writes());
    }
  }
  return [ends = std::move(ends)] {
    return std::ranges::all_of(ends, [](const auto& has_ended) { return has_ended->load(); });
  };
}

void ForeignPointers::leave() {
  const std::lock_guard lock(process_.mutex);
  std::erase(process_.members, this);
  has_left_ = true;
  if (is_counted_.exchange(false)) --process_.holders;
}

}  // namespace farheap::runtime
