// Rearranging a sequence so that neither a crash nor an exception loses an element.
#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <exception>
#include <mutex>
#include <utility>

#include "base/pause_point.hpp"
#include "containers/common/deadlines.hpp"
#include "containers/ownership/local_claims.hpp"
#include "containers/sequence/chunk_ledger.hpp"
#include "containers/sequence/range_leases.hpp"
#include "farheap/detail/chunked_sequence.hpp"
#include "farheap/detail/rearranged_owners.hpp"
#include "farheap/detail/undo_copy.hpp"
#include "farheap/detail/whole_call.hpp"
#include "farheap/errors.hpp"
#include "runtime/interface/abandoned_calls.hpp"
#include "runtime/interface/caller.hpp"
#include "runtime/interface/errors_unheard.hpp"
#include "runtime/interface/space.hpp"

namespace farheap::detail {

void require_mere_copy(const AnyOwningField& field) {
  const auto local = containers::find_local_claim(*field.content);
  if (!local || local->state() == containers::LocalClaim::State::kSpent) return;
  throw UsageError(
      "rearrange() may only move a container's own elements, and this value owns an object from "
      "elsewhere; store it before or after");
}

bool ChunkedSequence::is_rearranged_by_caller() const {
  return rearranger_ == &runtime::Caller::current();
}

void ChunkedSequence::rearrange(std::optional<ItemRange> part,
                                FunctionRef<void(UndoCopy&)> change) {
  if (is_rearranged_by_caller()) {
    throw UsageError(
        "sort() and rearrange() cannot be called inside another on the same container");
  }
  using containers::RangeLeases;
  const WholeCall whole;
  {
    const runtime::OpenWrite before_any_lock(unwrap(space()));
  }
  const auto alone = containers::lock_with_deadline(space(), rearranging_mutex_);
  constexpr ItemRange kEverything{0, UINT64_MAX};
  const RangeLeases::Lease lease(*leases_, kEverything, RangeLeases::Kind::kRearrangement);
  rearranger_ = &runtime::Caller::current();
  may_reorder_ = !part;
  const absl::Cleanup leave = [this] {
    end_reordering();
    rearranger_ = nullptr;
  };
  const auto undo_later = [this] {
    if (undo_) leave_undo_pending();
    end_reordering();
    rearranger_ = nullptr;
  };
  const runtime::OnAbandon on_exit(undo_later);
  finish_undo();
  while (leases_->blocks(kEverything, RangeLeases::Intent::kRemove)) {
    leases_->wait(kEverything, RangeLeases::Intent::kRemove, space());
  }
  ItemRange positions;
  {
    const runtime::OpenChange publication(unwrap(space()).gate());
    const auto lock = lock_after_resizing();
    // These send pushes and pops the slow way, where they find the lease.
    stage_limit_ = 0;
    note_writer();
    positions = {begin(), end()};
    if (part && (part->begin < positions.begin || part->end > positions.end)) throw_removed();
    if (positions.empty()) return;
    drain();
    // Under an older header, an element could move to a position that a restart does not see.
    if (unwrap(space()).is_flushed()) {
      publish_all();
      ledger_->wait_for_header();
    }
  }
  if (part) {  // A copy has all the elements of each of its chunks.
    const std::uint64_t last = part->end - 1;
    positions = {std::max(positions.begin, packing_.chunk_of(part->begin) << packing_.chunk_shift),
                 std::min(positions.end, last + packing_.rest_of_chunk(last))};
  }
  undo_ = std::make_unique<UndoCopy>(*this, positions);
  try {
    change(*undo_);
  } catch (...) {
    rearranging_error_ = std::current_exception();  // A task must not yield while one is in flight.
  }
  if (const std::exception_ptr error = std::exchange(rearranging_error_, nullptr)) {
    finish_undo();
    std::rethrow_exception(error);
  }
  end_reordering();
  try {
    undo_->commit();
  } catch (...) {
    begin_reordering();
    leave_undo_pending();  // To undo it now would be to wait for the pool a second time.
    throw;
  }
  try {
    const runtime::ErrorsUnheard by_the_caller;
    finish_undo();
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch)
    // The new order is saved, and the next write or flush frees the copy.
  }
}

void ChunkedSequence::begin_reordering() {
  if (!may_reorder_ || order_ % 2 != 0) return;
  if (last_reorderer_.exchange(rearranger_) != rearranger_) order_before_reorderer_ = order_.load();
  ++order_;
}

void ChunkedSequence::end_reordering() { order_ += order_ % 2; }

std::uint64_t ChunkedSequence::await_order() const {
  std::uint64_t order = order_;
  if (is_rearranged_by_caller()) return order;
  if (runtime::GroupHooks* const group = runtime::Caller::current().group()) {
    // The rearranger may want to read the group's objects.
    while ((order = order_) % 2 != 0) group->step_out([this] { await_order(); });
    return order;
  }
  pause_point("sequence.pass_waits");
  try {
    containers::wait_with_deadline(space(), [&] { return (order = order_) % 2 == 0; });
  } catch (const Unavailable&) {
    throw Unavailable(
        "a loop has waited past the heap's timeout for another thread's sort() or rearrange() of "
        "its sequence; try again when that has ended");
  }
  return order;
}

void ChunkedSequence::check_reordered_by_caller(std::uint64_t since) const {
  if (last_reorderer_ == &runtime::Caller::current() && since >= order_before_reorderer_) return;
  throw UsageError(
      "another thread or task has begun to sort or rearrange this sequence since this loop or "
      "iterator began, so it would miss elements; start it again");
}

// Whoever holds the lock finishes the undo first, and may then keep it for long.
std::unique_lock<Mutex> ChunkedSequence::lock_if_undo_pending() {
  std::unique_lock alone(rearranging_mutex_, std::defer_lock);
  containers::wait_with_deadline(
      space(), [&] { return !undo_pending_ || runtime::AbandonedCalls::try_lock(alone); });
  return alone;
}

void ChunkedSequence::resume_undo() {
  if (!undo_pending_) return;
  const runtime::OpenChange change(unwrap(space()).gate());
  if (const std::unique_lock alone = lock_if_undo_pending()) finish_undo();
}

bool ChunkedSequence::is_restored(ItemRange positions) const {
  const std::lock_guard lock(undo_gaps_mutex_);
  const auto gap = std::ranges::upper_bound(undo_gaps_, positions.begin, {}, &ItemRange::end);
  return !undo_gaps_.empty() && (gap == undo_gaps_.end() || gap->begin >= positions.end);
}

void ChunkedSequence::resume_undo_to_read(ItemRange positions) {
  if (is_restored(positions)) return;
  try {
    resume_undo();
  } catch (const DataLost&) {
    if (!is_restored(positions)) throw;
  }
}

void ChunkedSequence::write_back_undo() {
  const auto set_gaps = [this](const std::vector<ItemRange>& gaps) {
    const std::lock_guard lock(undo_gaps_mutex_);
    undo_gaps_ = gaps;
  };
  undo_->check_lost_block();
  set_gaps({});
  const absl::Cleanup publish = [&] { set_gaps(undo_->gaps()); };
  undo_->write_back();
}

// Without the copy, a restart that still saw the elements would take them for sound.
void ChunkedSequence::give_up_undo() {
  if (unwrap(space()).is_flushed()) {
    const auto lock = lock_for_undo();
    take_snapshot();
    publish_snapshot();
    ledger_->wait_for_header();
  }
  undo_->give_up();
  const std::lock_guard lock(undo_gaps_mutex_);
  undo_gaps_.clear();
}

bool ChunkedSequence::try_clear_past_lost_undo() {
  if (!undo_pending_ || is_rearranged_by_caller()) return false;
  require_outside_group();
  const runtime::OpenWrite change(unwrap(space()));
  const std::unique_lock alone = lock_if_undo_pending();
  if (!alone) return false;
  try {
    finish_undo();
    return false;
  } catch (const DataLost&) {
    if (!undo_->is_armed() || begin() == end()) throw;
  }
  for (containers::RangeLeases::Removal removal(*leases_);; removal.wait(space())) {
    const auto lock = lock_for_undo();
    const auto stage = lock_stage();
    if (!removal.may_take({begin(), end()})) continue;
    cut_back(begin());
    break;
  }
  try {
    const runtime::ErrorsUnheard by_the_caller;
    finish_undo();
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch)
    // The next write gives the copy up.
  }
  return true;
}

// Makes a restart see what readers will. A copy that cannot be written back thus fails no flush.
void ChunkedSequence::secure_undo() {
  const std::unique_lock alone = lock_if_undo_pending();
  if (!alone || !undo_) return;
  undo_->is_armed() ? undo_->secure_record() : finish_undo();
}

void ChunkedSequence::leave_undo_pending() {
  undo_pending_ = true;
  unwrap(space()).wake_attachment();
  if (!undo_->is_armed()) return;
  elements_scrambled_ = true;
  for (std::atomic<std::uint64_t>& version : versions_) ++version;
}

void ChunkedSequence::finish_undo() {
  if (!undo_) return;
  const runtime::OwnChanges recovery;
  const runtime::OpenChange change(unwrap(space()).gate());
  leave_undo_pending();
  if (undo_->is_armed()) begin() == end() ? give_up_undo() : write_back_undo();
  elements_scrambled_ = false;
  undo_->finish();
  undo_.reset();
  undo_pending_ = false;
}

// Positions that have been removed meanwhile are skipped.
void ChunkedSequence::overwrite(ItemRange positions, std::string_view elements) {
  const runtime::OpenChange change(unwrap(space()).gate());
  const auto lock = lock_for_undo();
  const std::size_t element_bytes = packing_.packed() ? packing_.element_bytes : elements.size();
  const std::uint64_t end = std::min(positions.end, stored_end());
  for (std::uint64_t at = std::max(positions.begin, begin()); at < end;) {
    at += place(
        at, elements.substr((at - positions.begin) * element_bytes, (end - at) * element_bytes));
  }
}

void ChunkedSequence::save_first(ItemRange positions) const { ledger_->save_first(positions); }

}  // namespace farheap::detail
