#include "runtime/heap/foreign_pointers.hpp"

#include <algorithm>
#include <memory>

#include "base/fork.hpp"
#include "runtime/heap/core_heap.hpp"

namespace farheap::runtime {

ForeignPointers::ForeignPointers(CoreHeap& heap) : heap_(heap), process_(per_process<Process>()) {}

void ForeignPointers::enter() {
  const std::lock_guard lock(process_.mutex);
  process_.members.push_back(this);
  ++process_.count;
}

void ForeignPointers::leave() {
  const std::lock_guard lock(process_.mutex);
  if (std::erase(process_.members, this) != 0) --process_.count;
}

void ForeignPointers::hold(bool are_in_objects) {
  const std::lock_guard lock(process_.mutex);
  is_holder_ = true;
  if (are_in_objects) leads_to_holders_ = true;
}

bool ForeignPointers::may_objects_hold() const {
  return std::ranges::any_of(process_.members, &ForeignPointers::leads_to_holders_);
}

bool ForeignPointers::has_other_holders() const {
  if (process_.count <= 1) return false;
  const std::lock_guard lock(process_.mutex);
  return may_objects_hold() || std::ranges::any_of(process_.members, [this](const auto* member) {
           return member != this && member->is_holder_;
         });
}

bool ForeignPointers::has_unsaved_removals(bool may_objects_hold) const {
  Outbox& outbox = heap_.outbox();
  if (is_holder_) return heap_.has_unsaved_plain_writes() || !outbox.is_saved(outbox.seal());
  return may_objects_hold && heap_.has_unsaved_objects();
}

std::function<bool()> ForeignPointers::save_other_holders() {
  std::vector<std::shared_ptr<const std::atomic<bool>>> ends;
  if (process_.count <= 1) return [] { return true; };
  const std::lock_guard lock(process_.mutex);
  const bool objects_hold = may_objects_hold();
  for (const ForeignPointers* member : process_.members) {
    if (member != this && member->has_unsaved_removals(objects_hold)) {
      ends.push_back(member->heap_.barrier().start_saving_writes());
    }
  }
  return [ends = std::move(ends)] {
    return std::ranges::all_of(ends, [](const auto& has_ended) { return has_ended->load(); });
  };
}

}  // namespace farheap::runtime
