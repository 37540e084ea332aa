// Rearranging a sequence so that neither a crash nor an exception loses an element.
#include <absl/cleanup/cleanup.h>

#include "containers/chunk_ledger.hpp"
#include "containers/deadlines.hpp"
#include "containers/range_leases.hpp"
#include "farheap/detail/chunked_sequence.hpp"
#include "farheap/detail/undo_copy.hpp"
#include "farheap/errors.hpp"
#include "runtime/heap/space.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::detail {

bool ChunkedSequence::is_rearranged_by_caller() const {
  return rearranger_ == &runtime::Scheduler::pins();
}

void ChunkedSequence::rearrange(FunctionRef<void(UndoCopy&)> change) {
  if (is_rearranged_by_caller()) {
    throw UsageError(
        "sort() and rearrange() cannot be called inside another on the same container");
  }
  using containers::RangeLeases;
  const auto alone = containers::lock_with_deadline(space(), rearranging_mutex_);
  const RangeLeases::Lease everything(*leases_, {0, UINT64_MAX}, RangeLeases::Kind::kFirm);
  rearranger_ = &runtime::Scheduler::pins();
  const absl::Cleanup leave = [this] { rearranger_ = nullptr; };
  finish_undo();
  ItemRange positions;
  {
    const auto lock = lock_after_flush();
    positions = {begin(), end()};
    if (positions.empty()) return;
    drain();
    // Under an older header, an element could move to a position that a restart does not see.
    if (unwrap(space()).is_flushed()) {
      ledger_->save_new(take_snapshot(), intact_);
      publish_snapshot();
      ledger_->wait_for_header();
    }
  }
  undo_ = std::make_unique<UndoCopy>(*this, positions);
  try {
    change(*undo_);
    undo_->disarm();
  } catch (...) {
    finish_undo();
    throw;
  }
  finish_undo();
}

void ChunkedSequence::resume_undo() {
  const auto alone = containers::lock_with_deadline(space(), rearranging_mutex_);
  finish_undo();
}

void ChunkedSequence::finish_undo() {
  if (!undo_) return;
  undo_pending_ = true;
  if (undo_->is_armed()) {
    elements_scrambled_ = true;
    for (std::atomic<std::uint64_t>& version : versions_) ++version;
    undo_->write_back();
    elements_scrambled_ = false;
  }
  undo_->finish();
  undo_.reset();
  undo_pending_ = false;
}

// Positions that have been removed meanwhile are skipped.
void ChunkedSequence::overwrite(ItemRange positions, std::string_view elements) {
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
