#include "runtime/heap/foreign_pointers.hpp"

#include <algorithm>
#include <memory>

#include "base/fork.hpp"
#include "runtime/heap/core_heap.hpp"

namespace farheap::runtime {

ForeignPointers::ForeignPointers(CoreHeap& heap) : heap_(heap), process_(per_process<Process>()) {}

void ForeignPointers::enter() {
  const std::lock_guard lock(process_.mutex);
  for (const ForeignPointers* member : process_.members) {
    if (member->has_lost_removals_ && !member->heap_.has_told_fenced()) keep_objects_for(*member);
  }
  process_.members.push_back(this);
  ++process_.count;
}

void ForeignPointers::leave() {
  const std::lock_guard lock(process_.mutex);
  if (std::ranges::count(process_.members, this) == 0) return;
  give_up_removals();
  std::erase(process_.members, this);
  --process_.count;
  // The program may still have the pointers that led to the other heaps' objects.
  for (ForeignPointers* member : process_.members) member->leads_to_holders_ |= leads_to_holders_;
}

void ForeignPointers::note_nothing_to_lose() {
  const std::lock_guard lock(process_.mutex);
  has_nothing_to_lose_ = true;
}

void ForeignPointers::note_failure() {
  const std::lock_guard lock(process_.mutex);
  give_up_removals();
}

// A write may end just after the failure, so a heap that had nothing unsaved is asked again.
void ForeignPointers::give_up_removals() {
  if (has_nothing_to_lose_ || has_lost_removals_ || !has_unsaved_removals(may_objects_hold()))
    return;
  has_lost_removals_ = true;
  for (ForeignPointers* member : process_.members) member->keep_objects_for(*this);
}

void ForeignPointers::keep_objects_for(const ForeignPointers& holder) {
  if (holder.heap_.id() == heap_.id()) return;
  kept_below_ = std::max<std::uint64_t>(heap_.hooks().next_id(), 1);
}

bool ForeignPointers::must_keep(std::uint64_t number) const {
  return must_keep_any() && (number < kept_below_ || number < heap_.hooks().first_own_id());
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
  if (is_holder_) {
    return heap_.has_unsaved_plain_writes() || heap_.hooks().is_behind_clear(nullptr) ||
           !outbox.is_saved(outbox.send_all());
  }
  return may_objects_hold && heap_.has_unsaved_objects();
}

bool ForeignPointers::is_another_clearing() const {
  return std::ranges::any_of(process_.members, [this](const ForeignPointers* member) {
    return member != this && member->is_holder_ && !member->heap_.outbox().has_failed() &&
           member->heap_.hooks().is_behind_clear(nullptr);
  });
}

std::function<Unlinks()> ForeignPointers::save_other_holders() {
  if (process_.count <= 1) return [] { return Unlinks::kSaved; };
  const std::lock_guard lock(process_.mutex);
  if (is_another_clearing()) {
    return [this] {
      const std::lock_guard again(process_.mutex);
      return is_another_clearing() ? Unlinks::kUnsaved : Unlinks::kAskAgain;
    };
  }
  std::vector<std::shared_ptr<const std::atomic<Unlinks>>> rounds;
  const bool objects_hold = may_objects_hold();
  for (ForeignPointers* member : process_.members) {
    if (member->heap_.id() == heap_.id()) continue;
    if (member->heap_.outbox().has_failed()) {
      member->give_up_removals();
    } else if (member->has_unsaved_removals(objects_hold)) {
      rounds.push_back(member->heap_.barrier().start(Flush::Scope::kWrites));
    }
  }
  return [rounds = std::move(rounds)] {
    Unlinks all = Unlinks::kSaved;
    for (const auto& round : rounds) {
      const Unlinks one = *round;
      if (one == Unlinks::kUnsaved) return one;
      if (one == Unlinks::kAskAgain) all = one;
    }
    return all;
  };
}

}  // namespace farheap::runtime
