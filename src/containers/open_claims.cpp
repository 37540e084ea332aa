#include "containers/open_claims.hpp"

#include <algorithm>
#include <deque>
#include <iterator>
#include <ranges>
#include <utility>

#include "base/per_thread.hpp"
#include "containers/owner_marks.hpp"
#include "runtime/errors_unheard.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::containers {
namespace {

using runtime::Scheduler;

// One for each of the thread's tasks that has any. They stay in place, and keep their buffers.
std::deque<OpenClaims>& claims_of_thread() { return per_thread<std::deque<OpenClaims>>(); }

}  // namespace

OpenClaims* OpenClaims::find() {
  auto& all = claims_of_thread();
  const auto found = std::ranges::find(all, &Scheduler::pins(), &OpenClaims::pins_);
  return found == all.end() ? nullptr : &*found;
}

OpenClaims& OpenClaims::find_or_add() {
  if (OpenClaims* open = find()) return *open;
  auto& all = claims_of_thread();
  const auto spare = std::ranges::find_if(
      all, [](const OpenClaims& each) { return each.pins_ == nullptr && !each.finishing_; });
  OpenClaims& added = spare == all.end() ? all.emplace_back() : *spare;
  added.pins_ = &Scheduler::pins();
  return added;
}

void OpenClaims::mark(ObjectId id) {
  OwnerMarks& marks = OwnerMarks::of_heap(id.heap);
  marks.open_change(id.number);
  OpenClaims& open = find_or_add();
  open.marked_.push_back(id);
  open.finish_unless_open();
}

bool OpenClaims::defer_if_moving(const detail::Claim& claim) {
  OpenClaims* const open = find();
  if (open == nullptr || !open->has_moves_) return false;
  open->release_later(claim);
  return true;
}

bool OpenClaims::cancel_release(ObjectId id) {
  const auto found =
      std::ranges::find(releases_.rbegin(), releases_.rend(), id, &detail::Claim::id);
  if (found == releases_.rend()) return false;
  releases_.erase(std::prev(found.base()));
  return true;
}

void OpenClaims::finish_unless_open() noexcept {
  if (!values_.empty() || waits_for_pins_) return;
  if (pins_->write_pins() == 0) return finish();
  waits_for_pins_ = true;
  pins_->after_writes([this] {
    waits_for_pins_ = false;
    finish_unless_open();
  });
}

// The frees take write pins of their own, and so start another of these.
void OpenClaims::finish() noexcept {
  const runtime::ErrorsUnheard by_the_caller;
  pins_ = nullptr;
  finishing_ = true;
  has_moves_ = false;
  // An object that was taken and then dropped in a write that was undone is back as it was.
  std::erase_if(doubled_, [this](ObjectId id) { return cancel_release(id); });
  close_marks();
  detail::give_up_quietly(releases_);
  marked_.clear();
  doubled_.clear();
  releases_.clear();
  finishing_ = false;
}

void OpenClaims::close_marks() noexcept {
  std::ranges::sort(doubled_);
  for (const ObjectId& id : marked_) {
    try {
      OwnerMarks& marks = OwnerMarks::of_heap(id.heap);
      marks.close_change(id.number, /*in_doubt=*/std::ranges::binary_search(doubled_, id));
      if (&id == &marked_.back() || id.heap != marked_.back().heap) marks.hasten_barrier();
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
      // The mark stays, which can only leak the object.
    }
  }
}

}  // namespace farheap::containers
