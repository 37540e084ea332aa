// Growing, shrinking and publishing a sequence. Each change runs under the sequence's lock.
//
// A chunk is made at its full size before anything is staged for it, so `PoolFull` goes to the
// caller that adds an element and never to a flush.
#include <algorithm>
#include <optional>
#include <stdexcept>
#include <utility>

#include "base/check.hpp"
#include "base/pause_point.hpp"
#include "containers/common/at_hand.hpp"
#include "containers/common/bytes_of.hpp"
#include "containers/common/chunk_turns.hpp"
#include "containers/common/deadlines.hpp"
#include "containers/common/deposit.hpp"
#include "containers/common/thread_state.hpp"
#include "containers/sequence/chunk_ledger.hpp"
#include "containers/sequence/range_leases.hpp"
#include "farheap/detail/chunked_sequence.hpp"
#include "farheap/detail/undo_copy.hpp"
#include "farheap/errors.hpp"
#include "runtime/interface/abandoned_calls.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::detail {
namespace {

std::string_view empty_chunk(Packing packing) {
  static constinit std::array<char, kMaxChunkBytes> zeros{};
  return {zeros.data(), packing.chunk_bytes()};
}

}  // namespace

ChunkedSequence::ChunkedSequence(const ObjectSpace& space, Packing packing, std::uint64_t origin)
    : SharedState(space),
      packing_(packing),
      id_(containers::new_owner_id()),
      origin_(origin),
      leases_(std::make_unique<containers::RangeLeases>()),
      turns_(std::make_unique<containers::ChunkTurns>()),
      pop_prefetcher_(packing.chunk_elements(), packing.chunk_bytes()) {
  for (std::atomic<std::uint64_t>& version : versions_)
    version.store(id_, std::memory_order_relaxed);
  // Only dead chunks are erased, and the longer keys are those of undo copies.
  unwrap(space).tell_own_writes_by([](const protocol::WriteRecord& record) {
    return record.erased || record.key.size() > sizeof(std::uint64_t);
  });
}

ChunkedSequence::~ChunkedSequence() = default;

void ChunkedSequence::open() {
  if (opened_.load(std::memory_order_acquire)) return;
  const auto lock = containers::lock_with_deadline(space(), open_mutex_);
  if (opened_.load(std::memory_order_relaxed)) return;
  space().prefetch({&UndoCopy::kRecordKey, 1}, Access::kOnce);
  ledger_ = std::make_unique<containers::ChunkLedger>(space(), packing_, origin_, *turns_);
  const ItemRange positions = ledger_->published();
  intact_.store(positions);
  begin_ = positions.begin;
  end_ = stored_end_ = positions.end;
  // An opening that failed may have left the undo half done, with its record already erased.
  if (!undo_) undo_ = UndoCopy::left_in(*this);
  undo_pending_ = undo_ != nullptr;
  resume_undo_to_read({});
  // It would free the copy.
  if (!undo_pending_ && !unwrap(space()).heap().is_published()) ledger_->finish_opening();
  opened_.store(true, std::memory_order_release);
}

void ChunkedSequence::refuse_calls() noexcept {
  SharedState::refuse_calls();
  for (std::atomic<std::uint64_t>& version : versions_) ++version;
}

// The slow parts run without the lock, so pushes and pops go on. Those that come after the snapshot
// need not show in this flush's header.
//
// Once it has ended with nothing left, all new work begins in `lock_for_undo` or
// `leave_undo_pending`, since the snapshot has closed the fast ways to push and pop.
void ChunkedSequence::before_flush() {
  if (!opened_.load(std::memory_order_acquire)) return;
  unwrap(space()).let_attachment_rest();
  if (undo_pending_) secure_undo();
  if (const std::uint64_t first_staged = stored_end(); first_staged < end()) {
    // An update is awaited here, and not behind a push that awaits it, so that callers see why.
    lock_stage().unlock();
    try {
      const containers::ChunkTurns::Place place(*turns_, packing_.chunk_of(first_staged));
      space().write(containers::bytes_of(packing_.chunk_of(first_staged)));  // Only to fetch it.
    } catch (const DataLost&) {  // NOLINT(bugprone-empty-catch)
      // The snapshot reports it.
    }
  }
  std::unique_lock lock = lock_for_flush();
  const ItemRange snapshot = take_snapshot();
  const ItemRange saved = intact_.load();
  lock.unlock();
  pause_point("sequence.snapshot");
  ledger_->save_new(snapshot, saved);
  lock = lock_for_flush();
  publish_snapshot();
  const ItemRange positions{begin(), end()};
  if (undo_pending_ || kept_end_ != 0 || stored_end() != end() || has_noted_removal_ ||
      ledger_->published() != positions || ledger_->dead_chunks(positions) != 0) {
    unwrap(space()).wake_attachment();
  }
}

std::unique_lock<Mutex> ChunkedSequence::lock_for_flush() {
  flush_waits_ = true;
  std::unique_lock lock(mutex_);
  flush_waits_ = false;
  return lock;
}

ItemRange ChunkedSequence::take_snapshot() {
  // A pop and a push leave the positions as they were, too.
  const bool has_changed = stage_was_written_.exchange(false) || has_noted_removal_;
  if (!try_drain()) {
    const ItemRange staged{stored_end(), end()};
    if (std::exchange(reported_lost_, staged) != staged || has_changed) {
      unwrap(space()).heap().note_lost_write();
    }
  }
  // The next push and the next pop take the slow way, where they can be held up.
  stage_limit_ = 0;
  has_noted_removal_ = false;
  return intact_since_snapshot_ = {begin(), std::max(begin(), stored_end())};
}

void ChunkedSequence::note_removal() {
  unwrap(space()).heap().note_plain_write();
  has_noted_removal_ = true;
}

void ChunkedSequence::publish_snapshot() {
  prepare_to_free();
  publish_saved();
}

void ChunkedSequence::publish_saved() {
  ledger_->publish(intact_since_snapshot_, {begin(), std::max(end(), kept_end_.load())});
  intact_.store(ledger_->published());
}

void ChunkedSequence::publish_all() {
  ledger_->save_new({begin(), end()}, intact_.load());
  take_snapshot();
  publish_snapshot();
}

std::unique_lock<Mutex> ChunkedSequence::lock_after_flush() {
  if (undo_pending_) resume_undo();
  return lock_for_undo();
}

// The lock is not fair, and a flush must finish however busy the sequence is.
std::unique_lock<Mutex> ChunkedSequence::lock_for_undo() {
  require_open();
  FARHEAP_CHECK(runtime::Caller::current().has_open_change());
  containers::wait_with_deadline(space(), [this] { return !flush_waits_; });
  std::unique_lock lock = containers::lock_with_deadline(space(), mutex_);
  unwrap(space()).wake_attachment();
  return lock;
}

std::unique_lock<Mutex> ChunkedSequence::lock_after_rearranging() {
  // Only a rearrangement leases this position.
  constexpr ItemRange kPastEveryElement{UINT64_MAX - 1, UINT64_MAX};
  for (;; wait_to_write(kPastEveryElement)) {
    std::unique_lock lock = lock_after_resizing();
    if (!must_wait_to_write(kPastEveryElement)) return lock;
  }
}

std::unique_lock<Mutex> ChunkedSequence::lock_to_move_ends() {
  if (is_rearranged_by_caller()) {
    throw UsageError("elements cannot be added or removed inside sort() or rearrange()");
  }
  return lock_after_rearranging();
}

std::uint64_t ChunkedSequence::settle() {
  if (unwrap(space()).heap().is_published()) return end();  // Nothing is staged.
  if (runtime::GroupHooks* const group = runtime::Caller::current().group()) {
    std::uint64_t settled_end = 0;
    group->step_out([&] { settled_end = settle(); });
    return settled_end;
  }
  const runtime::OpenChange change(unwrap(space()).gate());
  const auto lock = lock_after_flush();
  drain();
  return end();
}

void ChunkedSequence::drain() {
  if (stored_end() == end()) return;
  const runtime::OwnChanges already_made;
  WritePin chunk = write_chunk_in_turn(stored_end());
  drain_into(chunk);
}

bool ChunkedSequence::try_drain() {
  try {
    drain();
    return true;
  } catch (const DataLost&) {
    if (begin() != end()) return false;
  }
  // All that was staged has been popped, so the chunk may be freed.
  const auto stage = lock_stage();
  stored_end_.store(end(), std::memory_order_release);
  stage_limit_ = 0;
  return true;
}

// Elements are read faster from a chunk, since threads can keep copies of its lines.
void ChunkedSequence::drain_if_local() {
  if (stored_end() >= end() || flush_waits_) return;
  std::unique_lock lock(mutex_, std::defer_lock);
  if (!runtime::AbandonedCalls::try_lock(lock) || stored_end() == end()) return;
  const std::uint64_t number = packing_.chunk_of(stored_end());
  const containers::ChunkTurns::Place place(*turns_, number);
  std::optional<WritePin> chunk = space().write_if_local(containers::bytes_of(number));
  if (chunk && chunk->view().size() == packing_.chunk_bytes()) drain_into(*chunk);
}

void ChunkedSequence::drain_into(WritePin& chunk) {
  const auto stage = lock_stage();
  const std::uint64_t first = stored_end();
  store_run(chunk, first, {stage_.data(), (end() - first) * packing_.element_bytes});
  stored_end_.store(end(), std::memory_order_release);
}

// Writes as many of the elements as fit the chunk of `position`, and returns how many that was.
std::uint64_t ChunkedSequence::place(std::uint64_t position, std::string_view elements,
                                     containers::Deposit* deposit) {
  const std::uint64_t chunk = packing_.chunk_of(position);
  if (!packing_.packed()) {
    ledger_->put(chunk, elements, deposit);
    return 1;
  }
  const std::uint64_t count =
      std::min(packing_.rest_of_chunk(position), packing_.count(elements.size()));
  elements = elements.substr(0, count * packing_.element_bytes);
  if (count == packing_.chunk_elements()) {
    ledger_->put(chunk, elements, deposit);
    invalidate({position, position + count});
    return count;
  }
  if (!ledger_->holds(chunk)) ledger_->put(chunk, empty_chunk(packing_), deposit);
  WritePin pin = write_chunk_in_turn(position);
  store_run(pin, position, elements);
  return count;
}

// Whether the deposit covers the new chunks that these elements need, if they start at `position`.
bool ChunkedSequence::try_cover(containers::Deposit& deposit, std::uint64_t position,
                                std::string_view elements) const {
  const std::uint64_t count = packing_.packed() ? packing_.count(elements.size()) : 1;
  ItemRange chunks{packing_.chunk_of(position), packing_.chunk_of(position + count - 1) + 1};
  while (!chunks.empty() && ledger_->holds(chunks.begin)) ++chunks.begin;
  return deposit.try_cover(chunks, packing_.packed() ? packing_.chunk_bytes() : elements.size());
}

bool ChunkedSequence::try_stage(std::string_view elements) {
  const std::uint64_t new_end = end() + packing_.count(elements.size());
  if (new_end > stage_limit_) return false;
  elements.copy(staged(end(), packing_), elements.size());
  end_.store(new_end, std::memory_order_release);
  return true;
}

void ChunkedSequence::append(std::string_view elements) {
  require_outside_group();
  const runtime::OpenWrite change(unwrap(space()));
  const auto take_lock = [this] { return lock_to_move_ends(); };
  const auto last_chunk = [&]() -> std::optional<std::uint64_t> {
    if (!packing_.packed() || elements.empty() ||
        end() + packing_.count(elements.size()) <= stage_limit_) {
      return std::nullopt;
    }
    const std::uint64_t chunk = packing_.chunk_of(stored_end());
    const bool is_begun = packing_.chunk_offset(stored_end()) != 0 || stored_end() != end();
    return is_begun && ledger_->holds(chunk) ? std::optional(chunk) : std::nullopt;
  };
  for (containers::Deposit deposit(space());; deposit.wait()) {
    const auto lock = containers::lock_with_resident(space(), take_lock, last_chunk, turns_.get());
    if (packing_.packed() && (elements.empty() || try_stage(elements))) return;
    if (try_cover(deposit, end(), elements)) return append_covered(deposit, elements);
  }
}

void ChunkedSequence::append_covered(containers::Deposit& deposit, std::string_view elements) {
  drain();
  std::uint64_t position = end();
  if (packing_.packed())
    ledger_->prepare_to_add({begin(), position}, packing_.count(elements.size()));
  do {
    pause_point("sequence.appending");
    const std::uint64_t placed = place(position, elements, &deposit);
    position += placed;
    elements.remove_prefix(packing_.packed() ? placed * packing_.element_bytes : elements.size());
  } while (!elements.empty());
  const auto stage = lock_stage();  // For those who see only the first of these two.
  end_.store(position, std::memory_order_release);
  stored_end_.store(position, std::memory_order_release);
  if (!packing_.packed()) return;
  stage_limit_ = std::min(position + packing_.count(stage_.size()),
                          position - 1 + packing_.rest_of_chunk(position - 1));
}

void ChunkedSequence::push_front(std::string_view element) {
  require_outside_group();
  const runtime::OpenWrite change(unwrap(space()));
  const auto take_lock = [this] { return lock_to_move_ends(); };
  const auto first_chunk = [this]() -> std::optional<std::uint64_t> {
    const std::uint64_t chunk = packing_.chunk_of(begin() - 1);
    const bool is_stored = packing_.packed() && begin() <= stored_end() && ledger_->holds(chunk);
    return is_stored ? std::optional(chunk) : std::nullopt;
  };
  for (containers::Deposit deposit(space());; deposit.wait()) {
    const auto lock = containers::lock_with_resident(space(), take_lock, first_chunk, turns_.get());
    const std::uint64_t position = begin() - 1;
    intact_.begin = std::max(intact_.begin.load(), begin());
    intact_since_snapshot_.begin = std::max(intact_since_snapshot_.begin, begin());
    if (position >= stored_end()) {
      element.copy(staged(position, packing_), element.size());
    } else {
      if (!try_cover(deposit, position, element)) continue;
      place(position, element, &deposit);
    }
    return move_front(position);
  }
}

// The update that holds the element may be waiting for that swap.
std::optional<ReadPin> ChunkedSequence::hold_unless_swap_waits(std::uint64_t position) {
  if (!has_had_writer_) return ReadPin();
  const std::uint64_t chunk = packing_.chunk_of(position);
  return unwrap(space()).read_unless(containers::bytes_of(chunk),
                                     [this] { return waiting_swaps_ != 0; });
}

bool ChunkedSequence::pop(End side, Take take) {
  require_outside_group();
  unwrap(space()).check_writable();
  if (size() == 0) return false;  // A consumer that polls would keep the lock from the producer.
  const runtime::OpenWrite change(unwrap(space()));
  const auto take_lock = [this] { return lock_to_move_ends(); };
  const auto outermost = [&] { return side == End::kFront ? begin() : end() - 1; };
  const auto its_chunk = [&]() -> std::optional<std::uint64_t> {
    if (begin() == end() || outermost() >= stored_end()) return std::nullopt;
    return packing_.chunk_of(outermost());
  };
  for (containers::RangeLeases::Removal removal(*leases_);; removal.wait(space())) {
    auto lock = containers::lock_with_resident(space(), take_lock, its_chunk, turns_.get());
    if (begin() == end()) return false;
    trim_if_much_is_dead();
    const std::uint64_t position = outermost();
    const bool is_staged = position >= stored_end();
    bool removed = false;
    const auto take_and_remove = [&](std::string_view element) {
      const auto stage = is_staged || side == End::kBack ? lock_stage() : std::unique_lock<Mutex>();
      if (!removal.may_take({position, position + 1})) return;
      take(element);
      pause_point("sequence.popping");
      remove(side, position);
      removed = true;
      if (packing_.packed()) return;
      pop_prefetcher_.saw_chunk_bytes(element.size());
      popped_bytes_ += element.size();
    };
    if (is_staged) {
      take_and_remove({staged(position, packing_), packing_.element_bytes});
    } else {
      const containers::ChunkTurns::Place place(*turns_, packing_.chunk_of(position));
      if (const std::optional<ReadPin> held = hold_unless_swap_waits(position)) {
        try_read_stored(position, visit(position, Access::kNormal, &pop_prefetcher_),
                        take_and_remove);
      }
    }
    if (removed) return true;
    lock.unlock();
    containers::wait_with_deadline(space(), [this] { return waiting_swaps_ == 0; });
  }
}

void ChunkedSequence::trim_if_much_is_dead() {
  const std::uint64_t dead = ledger_->dead_chunks({begin(), end()});
  const std::uint64_t bytes = packing_.packed() ? dead * packing_.chunk_bytes() : popped_bytes_;
  if (dead < kMaxDeadChunks && bytes < kMaxDeadBytes) return;
  prepare_to_free();
  ledger_->trim({begin(), end()});
}

void ChunkedSequence::prepare_to_free() {
  try_drain();
  stage_limit_ = 0;  // The chunk that the stage was for may be among the dead.
  popped_bytes_ = 0;
}

}  // namespace farheap::detail
