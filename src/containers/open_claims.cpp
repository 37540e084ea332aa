#include "containers/open_claims.hpp"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <deque>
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
  const auto spare = std::ranges::find_if(all, [](const OpenClaims& each) {
    return each.pins_ == nullptr && each.changes_.empty() && each.releases_.empty();
  });
  OpenClaims& added = spare == all.end() ? all.emplace_back() : *spare;
  runtime::PinTable& pins = Scheduler::pins();
  if (pins.write_pins() != 0) pins.after_writes(&finish);
  added.pins_ = &pins;
  return added;
}

void OpenClaims::mark(ObjectId id, bool moves) {
  OwnerMarks& marks = OwnerMarks::of_heap(id.heap);
  if (marks.is_in_doubt(id.number)) return;
  marks.open_change(id.number);
  OpenClaims& open = find_or_add();
  open.changes_.push_back({id, moves, open.pins_->undone_writes});
  open.has_moves_ = open.has_moves_ || moves;
  if (open.pins_->write_pins() == 0) finish();
}

bool OpenClaims::defer(const detail::Claim& claim) {
  if (Scheduler::pins().write_pins() == 0) return false;
  OpenClaims& open = find_or_add();
  open.releases_.push_back({claim, open.pins_->undone_writes});
  return true;
}

bool OpenClaims::has_moves() {
  const OpenClaims* open = Scheduler::pins().write_pins() == 0 ? nullptr : find();
  return open != nullptr && open->has_moves_;
}

// The frees take write pins of their own, and so start another of these.
void OpenClaims::finish() noexcept {
  const runtime::ErrorsUnheard by_the_caller;
  OpenClaims& open = *find();
  const std::uint32_t undone_writes = std::exchange(open.pins_, nullptr)->undone_writes;
  open.has_moves_ = false;
  open.close_changes(undone_writes);
  for (const Release& release : open.releases_) {
    if (release.undone_writes == undone_writes) detail::give_up_quietly(release.claim);
  }
  open.changes_.clear();
  open.releases_.clear();
}

void OpenClaims::close_changes(std::uint32_t undone_writes) const noexcept {
  // An object that was taken and then dropped in a write that was undone is back as it was.
  absl::flat_hash_set<std::pair<std::uint64_t, std::uint64_t>> dropped;
  for (const auto& [claim, undone_before] : releases_) {
    if (undone_before != undone_writes) dropped.emplace(claim.id.heap, claim.id.number);
  }
  for (const auto& [id, moves, undone_before] : changes_) {
    try {
      OwnerMarks& marks = OwnerMarks::of_heap(id.heap);
      marks.close_change(id.number, moves && undone_before != undone_writes &&
                                        dropped.erase({id.heap, id.number}) == 0);
      if (&id == &changes_.back().id || id.heap != changes_.back().id.heap) marks.hasten_barrier();
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
      // The mark stays, which can only leak the object.
    }
  }
}

}  // namespace farheap::containers
