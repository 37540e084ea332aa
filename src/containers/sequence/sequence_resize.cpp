// Adding or removing many elements at one instant, where that takes many steps in the pool.
//
// The steps work on chunks beyond the end, which flushes leave alone meanwhile. The ends do not
// move until those are done, so pushes and pops wait, though not with the lock.
#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <exception>
#include <string>
#include <utility>

#include "base/pause_point.hpp"
#include "containers/common/bytes_of.hpp"
#include "containers/common/deadlines.hpp"
#include "containers/common/deposit.hpp"
#include "containers/common/remains.hpp"
#include "containers/sequence/chunk_ledger.hpp"
#include "containers/sequence/range_leases.hpp"
#include "farheap/detail/chunked_sequence.hpp"
#include "farheap/detail/owning_writes.hpp"
#include "farheap/detail/whole_call.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/interface/abandoned_calls.hpp"
#include "runtime/interface/errors_unheard.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::detail {

/// Elements that have been removed, and whose claims have yet to end.
class ChunkedSequence::CutElements final : public containers::Remains {
 public:
  CutElements(const ObjectSpace& handle, ListClaims list, std::shared_ptr<ChunkedSequence> sequence)
      : Remains(handle, list), sequence_(std::move(sequence)) {}
  CutElements(const CutElements&) = delete;
  CutElements& operator=(const CutElements&) = delete;
  ~CutElements() override { let_go(); }

  void let_go() {
    if (std::exchange(keeps_chunks_, false)) sequence_->kept_end_ = 0;
  }

  /// Takes those from `first` on, just before they are cut off. It needs both locks.
  void take(std::uint64_t first) {
    const std::uint64_t first_staged = std::max(first, sequence_->stored_end());
    if (first_staged < sequence_->end()) {
      staged_.assign(sequence_->staged(first_staged, packing()),
                     (sequence_->end() - first_staged) * packing().element_bytes);
    }
    stored_ = {first, first_staged};
    prefetched_end_ = packing().chunk_of(first);
    keeps_chunks_ = !stored_.empty();
    if (keeps_chunks_) sequence_->kept_end_ = stored_.end;
  }

 private:
  const Packing& packing() const { return sequence_->packing_; }
  std::uint64_t next_count() const {
    return std::min(packing().rest_of_chunk(stored_.begin), stored_.size());
  }
  bool is_empty() const override { return staged_.empty() && stored_.empty(); }
  bool is_batched() const override { return !packing().packed(); }
  void skip_next() override {
    staged_.empty() ? void(stored_.begin += next_count()) : staged_.clear();
  }
  // With a write pin, so that a write which holds one of the elements comes first.
  void free_next() override {
    ValueChange change(holder());
    if (staged_.empty()) {
      prefetch();
      const WritePin chunk = sequence_->write_chunk(stored_.begin, Access::kOnce);
      change.replaces(packing().part_of(chunk.view(), stored_.begin, next_count()), list());
    } else {
      change.replaces(staged_, list());
    }
    change.commit();
    skip_next();
  }
  void prefetch() {
    const std::uint64_t chunk = packing().chunk_of(stored_.begin);
    const std::uint64_t ahead = packing().packed() ? 2 : kDropsPerBatch;
    if (prefetched_end_ > chunk + (ahead / 2)) return;
    const std::uint64_t end = std::min(chunk + ahead, packing().chunk_of(stored_.end - 1) + 1);
    const std::uint64_t first = std::exchange(prefetched_end_, end);
    prefetch_chunks(
        holder(),
        {.first_item = first, .stride = 1, .count = static_cast<std::uint32_t>(end - first)},
        Access::kOnce);
  }

  const std::shared_ptr<ChunkedSequence> sequence_;
  std::string staged_;
  ItemRange stored_;
  std::uint64_t prefetched_end_ = 0;
  bool keeps_chunks_ = false;
};

std::unique_lock<Mutex> ChunkedSequence::lock_after_resizing() {
  while (true) {
    if (std::unique_lock lock = lock_for_undo(); kept_end_ == 0) return lock;
    containers::wait_with_deadline(space(), [this] { return kept_end_ == 0; });
  }
}

bool ChunkedSequence::try_grow(std::uint64_t size,
                               FunctionRef<std::string_view(std::uint64_t)> next) {
  require_outside_group();
  pause_point("sequence.about_to_grow");
  const WholeCall whole;
  ItemRange added;
  {
    const runtime::OpenWrite change(unwrap(space()));
    const auto lock = lock_to_move_ends();
    if (size <= end() - begin()) return size == end() - begin();
    drain();
    stage_limit_ = 0;
    added = {end(), begin() + size};
    ledger_->prepare_to_add({begin(), end()}, added.size());
    kept_end_ = added.end;
  }
  std::exception_ptr error;  // A task must not yield while an exception is in flight.
  try {
    const auto let_go = [this] { kept_end_ = 0; };
    const absl::Cleanup at_end = let_go;
    const runtime::OnAbandon on_exit(let_go);
    while (!added.empty()) {
      pause_point("sequence.growing");
      added.begin += place_beyond_end(
          added.begin, next(std::min(packing_.rest_of_chunk(added.begin), added.size())));
    }
    const runtime::OpenWrite change(unwrap(space()));
    const auto lock = lock_for_undo();
    const auto stage = lock_stage();
    end_.store(added.end, std::memory_order_release);
    stored_end_.store(added.end, std::memory_order_release);
    return true;
  } catch (...) {
    error = std::current_exception();
  }
  trim_after_resizing();
  std::rethrow_exception(error);
}

std::uint64_t ChunkedSequence::place_beyond_end(std::uint64_t position, std::string_view elements) {
  for (containers::Deposit deposit(space());; deposit.wait()) {
    const runtime::OpenChange change(unwrap(space()).gate());
    const auto lock = lock_for_undo();
    if (!try_cover(deposit, position, elements)) continue;
    return place(position, elements, &deposit);
  }
}

// A write that holds one of the elements meanwhile counts as having come first.
bool ChunkedSequence::try_cut(std::uint64_t size, FunctionRef<void(std::uint64_t)> before) {
  require_outside_group();
  for (containers::RangeLeases::Removal removal(*leases_);; removal.wait(space())) {
    const runtime::OpenWrite change(unwrap(space()));
    const auto lock = lock_to_move_ends();
    if (size >= end() - begin()) return false;
    const auto stage = lock_stage();
    if (!removal.may_take({begin() + size, end()})) continue;
    before(begin() + size);
    cut_back(begin() + size);
    return true;
  }
}

bool ChunkedSequence::truncate(std::uint64_t size) {
  const WholeCall whole;
  if (size == 0 && try_clear_past_lost_undo()) return true;
  if (!try_cut(size, [](std::uint64_t /*first*/) {})) return false;
  trim_after_resizing();
  return true;
}

bool ChunkedSequence::truncate(std::uint64_t size, const ObjectSpace& handle, ListClaims list) {
  require_open();
  const WholeCall whole;
  // Some of those elements are there twice, so their claims cannot be trusted.
  if (size == 0 && try_clear_past_lost_undo()) {
    runtime::OpenHeap& heap = unwrap(space()).heap();
    heap.catalog().pending_frees().note_failure(
        {heap.id(), unwrap(space()).id()},
        "it is a sequence that was cleared after it had lost elements in a rearrangement");
    return true;
  }
  auto cut =
      std::make_shared<CutElements>(handle, list, of<ChunkedSequence>(handle, packing_, origin_));
  if (!try_cut(size, [&](std::uint64_t first) { cut->take(first); })) return false;
  {
    const auto let_go = [abandoned = cut.get()] { abandoned->let_go(); };
    const runtime::OnAbandon on_exit(let_go);
    containers::Remains::free(std::move(cut));
  }
  trim_after_resizing();
  return true;
}

void ChunkedSequence::trim_after_resizing() try {
  const runtime::ErrorsUnheard by_the_caller;
  const runtime::OpenChange change(unwrap(space()).gate());
  const auto lock = lock_for_undo();
  if (kept_end_ != 0) return;
  // The sizes of these elements are unknown, so they might be worth freeing at once.
  if (!packing_.packed()) popped_bytes_ = kMaxDeadBytes;
  trim_if_much_is_dead();
} catch (const Error&) {  // NOLINT(bugprone-empty-catch)
  // The next flush frees the chunks.
}

}  // namespace farheap::detail
