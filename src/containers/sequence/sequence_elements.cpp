// Writes of a sequence's existing elements. One of a local element is made where that lies, in its
// chunk or in the stage, and then raises the version of its line.
#include <fmt/core.h>

#include <optional>
#include <stdexcept>
#include <utility>

#include "base/pause_point.hpp"
#include "containers/common/bytes_of.hpp"
#include "containers/common/chunk_turns.hpp"
#include "containers/sequence/range_leases.hpp"
#include "farheap/detail/chunked_sequence.hpp"
#include "farheap/errors.hpp"
#include "runtime/interface/abandoned_calls.hpp"
#include "runtime/interface/caller.hpp"
#include "runtime/interface/headroom.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/revocable_call.hpp"
#include "runtime/interface/space.hpp"

namespace farheap::detail {
namespace {

using containers::bytes_of;
using containers::RangeLeases;

[[noreturn]] void throw_conflict(std::uint64_t index) {
  throw UsageError(fmt::format(
      "update_chunks() changed element {} in its span while another call wrote or removed it, so "
      "the span was not written back; change each element one way at a time",
      index));
}

// So that a stream of other calls cannot starve an update in turn.
constexpr int kMostTurnsGiven = 8;

}  // namespace

class ChunkedSequence::WritableRun {
 public:
  /// From `first` on: at least one element, and at most `most`.
  [[gnu::always_inline]] WritableRun(ChunkedSequence& sequence, std::uint64_t first,
                                     std::uint64_t most, Access access)
      : sequence_(sequence),
        wanted_{first, first + std::min(most, sequence.packing_.rest_of_chunk(first))},
        chunk_(first < sequence.stored_end() ? sequence.write_chunk(first, access) : WritePin()) {
    sequence.note_writer();
    if (!try_use_chunk()) [[unlikely]] {
      pin_slowly(access);
    }
  }
  WritableRun(const WritableRun&) = delete;
  WritableRun& operator=(const WritableRun&) = delete;
  ~WritableRun() {
    unlock_stage();
    if (has_unpinned_write_) runtime::Caller::current().end_unpinned_write();
  }

  /// Calls the program's `change` with `view()`.
  std::string_view show_to(FunctionRef<std::string_view(std::string_view)> change) {
    const std::string_view elements = view();
    if (stage_) runtime::AbandonedCalls::unlist(*stage_.mutex());
    const auto let_go = [this] {
      unlock_stage();
      chunk_.reset();
    };
    runtime::HeapGate& gate = unwrap(sequence_.space()).gate();
    std::optional<DuringCallback> during;
    if (!stage_) during.emplace(chunk_);
    runtime::RevocableCall call(gate, let_go);
    const auto abandon = [&] {
      if (call.try_end()) unlock_stage();
    };
    const runtime::OnAbandon on_own_exit(abandon);
    const std::string_view changed = change(elements);
    if (call.try_end()) return changed;
    change_.reset();
    if (std::exchange(has_unpinned_write_, false)) runtime::Caller::current().end_unpinned_write();
    call.await_revoking_flush();
    const runtime::OpenChange unless_process_ends(gate);
    throw Unavailable("this update held up the flush of an exit, so it was given up");
  }

  std::string_view view() const {
    if (stage_) return {sequence_.stage_.data() + offset_, bytes_};
    return sequence_.packing_.packed() ? std::string_view(&chunk_.view()[offset_], bytes_)
                                       : chunk_.view();
  }
  /// Marks the elements as changed.
  char* data() {
    if (!stage_) return chunk_.bytes().data() + offset_;
    sequence_.stage_was_written_.store(true, std::memory_order_relaxed);
    return sequence_.stage_.data() + offset_;
  }
  bool is_staged() const { return stage_.owns_lock(); }
  /// For an element that is a chunk by itself.
  WritePin& chunk() { return chunk_; }

 private:
  void unlock_stage() {
    if (!stage_) return;
    sequence_.stage_writer_.store(nullptr, std::memory_order_relaxed);
    stage_.unlock();
  }
  std::size_t bytes_before(std::uint64_t end) const {
    return (std::min(wanted_.end, end) - wanted_.begin) * sequence_.packing_.element_bytes;
  }
  bool try_use_chunk() {
    const std::uint64_t stored_end = sequence_.stored_end();
    offset_ = sequence_.packing_.chunk_offset(wanted_.begin);
    bytes_ = bytes_before(stored_end);
    return chunk_.exists() && wanted_.begin >= sequence_.begin() && wanted_.begin < stored_end &&
           !sequence_.must_wait_to_write(wanted_);
  }
  void pin_slowly(Access access) {
    change_.emplace(unwrap(sequence_.space()).gate());
    do {
      chunk_.reset();
      if (sequence_.must_wait_to_write(wanted_)) sequence_.wait_to_write(wanted_);
      if (wanted_.begin < sequence_.begin()) throw_removed();
      stage_ = sequence_.lock_if_staged(wanted_.begin, /*in_turn=*/false);
      if (!stage_) {
        chunk_ = sequence_.write_chunk(wanted_.begin, access);
      } else if (sequence_.must_wait_to_write(wanted_)) {
        stage_.unlock();
      } else {
        return use_stage();
      }
    } while (!try_use_chunk());
  }
  // It counts as a write pin, so a flush under it is refused, and owners' frees wait for its end.
  void use_stage() {
    offset_ = (wanted_.begin - sequence_.stored_end()) * sequence_.packing_.element_bytes;
    bytes_ = bytes_before(sequence_.end());
    sequence_.stage_writer_.store(&runtime::Caller::current(), std::memory_order_relaxed);
    runtime::Caller::current().begin_unpinned_write();
    has_unpinned_write_ = true;
  }

  ChunkedSequence& sequence_;
  const ItemRange wanted_;
  /// For a run that may take no pin.
  std::optional<runtime::OpenChange> change_;
  WritePin chunk_;
  std::unique_lock<Mutex> stage_;
  bool has_unpinned_write_ = false;
  std::size_t offset_ = 0;
  std::size_t bytes_ = 0;
};

// A pop that is under way without a pin ends first.
void ChunkedSequence::note_first_writer() {
  const auto stage = lock_stage();
  has_had_writer_.store(true, std::memory_order_release);
}

// In this order, because an undo is marked as pending before its lease ends.
bool ChunkedSequence::must_wait_to_write(ItemRange positions) const {
  return leases_->blocks(positions, RangeLeases::Intent::kWrite) || undo_pending_;
}

void ChunkedSequence::wait_to_write(ItemRange positions) {
  leases_->wait(positions, RangeLeases::Intent::kWrite, space());
  if (undo_pending_) resume_undo();
}

WritePin ChunkedSequence::write_chunk(std::uint64_t position, Access access) const {
  WritePin chunk = space().write(bytes_of(packing_.chunk_of(position)), access);
  check_chunk(chunk.exists(), chunk.view());
  return chunk;
}

WritePin ChunkedSequence::write_chunk_in_turn(std::uint64_t position) const {
  const containers::ChunkTurns::Place place(*turns_, packing_.chunk_of(position));
  return write_chunk(position, Access::kNormal);
}

void ChunkedSequence::write(std::uint64_t position, std::string_view element) {
  require_outside_group();
  require_elements({position, position + 1});
  if (!packing_.packed()) return write_unpacked(position, element);
  WritableRun run(*this, position, 1, visit(position, Access::kNormal).access);
  store_one(run, position, element);
}

void ChunkedSequence::write_unpacked(std::uint64_t position, std::string_view element) {
  const std::string_view key = bytes_of(position);
  if (space().is_local(key)) {
    for (runtime::Headroom headroom(unwrap(space()), key, element.size());; headroom.wait()) {
      WritableRun run(*this, position, 1, Access::kNormal);
      if (unwrap(space()).try_resize(run.chunk(), headroom, element)) return;
    }
  }
  const runtime::OpenChange change(unwrap(space()).gate());
  // Without the lock, a blind put could bring back an element that another thread has just removed.
  const auto lock = lock_after_rearranging();
  if (!ItemRange{begin(), end()}.contains(position)) throw_removed();
  space().put(key, element);
}

void ChunkedSequence::update(std::uint64_t position,
                             FunctionRef<std::string_view(std::string_view)> change) {
  require_outside_group();
  require_elements({position, position + 1});
  const Access access = visit(position, Access::kNormal).access;
  std::uint64_t held = 0;
  for (int turns_given = 0;; ++turns_given, turns_->give_way(held)) {
    WritableRun run(*this, position, 1, access);
    held = run.is_staged() ? containers::ChunkTurns::kStage : packing_.chunk_of(position);
    if (turns_->is_awaited(held) && turns_given < kMostTurnsGiven) [[unlikely]]
      continue;
    const std::string_view element = run.show_to(change);
    return packing_.packed() ? store_one(run, position, element) : run.chunk().assign(element);
  }
}

void ChunkedSequence::keep_during(ItemRange positions, FunctionRef<void()> write) {
  require_elements(positions);
  leases_->wait(positions, RangeLeases::Intent::kLease, space());
  const RangeLeases::Lease lease(*leases_, positions, RangeLeases::Kind::kRun);
  lock_stage().unlock();  // A removal that has not seen the lease ends first.
  require_elements(positions);
  write();
}

bool ChunkedSequence::try_write_in_one_step(std::uint64_t first, std::string_view elements,
                                            Access access, Take replaced,
                                            FunctionRef<void()> before_writing) {
  const std::uint64_t count = packing_.count(elements.size());
  if (count > packing_.rest_of_chunk(first)) return false;
  WritableRun run(*this, first, count, look_ahead(own_prefetcher(), first, access));
  if (run.view().size() != elements.size()) return false;
  replaced(run.view());
  before_writing();
  elements.copy(run.data(), elements.size());
  invalidate({first, first + count});
  return true;
}

void ChunkedSequence::write_in_turn(std::uint64_t first, std::string_view elements, Access access) {
  keep_during({first, first + packing_.count(elements.size())}, [&] {
    while (!elements.empty()) {
      pause_point("sequence.writing");
      WritableRun run(*this, first, packing_.count(elements.size()),
                      look_ahead(own_prefetcher(), first, access));
      const std::uint64_t count = packing_.count(run.view().size());
      elements.remove_prefix(elements.copy(run.data(), run.view().size()));
      invalidate({first, first + count});
      first += count;
    }
  });
}

std::uint64_t ChunkedSequence::update_some(std::uint64_t first, std::span<char> elements,
                                           std::span<char> originals,
                                           FunctionRef<void(std::uint64_t)> change, Access access) {
  require_outside_group();
  const std::uint64_t most = packing_.count(elements.size());
  leases_->wait({first, first + most}, RangeLeases::Intent::kLease, space());
  std::optional<RangeLeases::Lease> lease;
  std::size_t bytes = 0;
  while (!lease) {
    require_elements({first, first + 1});
    if (first + most > stored_end()) drain_if_local();
    const WritableRun run(*this, first, most, look_ahead(own_prefetcher(), first, access));
    bytes = run.view().copy(elements.data(), elements.size());
    const ItemRange span{first, first + packing_.count(bytes)};
    lease.emplace(*leases_, span, RangeLeases::Kind::kSpan);
    // A truncation or a rearrangement takes no pin, so one may have just missed the lease.
    const auto stage = run.is_staged() ? std::unique_lock<Mutex>() : lock_stage();
    if (span.end > end() || must_wait_to_write(span)) lease.reset();
  }
  std::memcpy(originals.data(), elements.data(), bytes);
  change(packing_.count(bytes));
  write_changes(first, {elements.data(), bytes}, {originals.data(), bytes}, access);
  return packing_.count(bytes);
}

// The holder of a lease may change its own elements, and others may once they have revoked it. The
// span's elements still lie together, so any that the run lacks have been removed.
void ChunkedSequence::write_changes(std::uint64_t first, std::string_view elements,
                                    std::string_view originals, Access access) {
  if (elements == originals) return;
  std::optional<WritableRun> run;
  try {
    run.emplace(*this, first, packing_.count(elements.size()), access);
  } catch (const std::out_of_range&) {  // NOLINT(bugprone-empty-catch): that is a conflict.
  }
  const std::string_view present = run ? run->view() : std::string_view();
  const std::size_t size = packing_.element_bytes;
  const auto differs = [&](std::string_view bytes, std::size_t at) {
    return at >= bytes.size() || bytes.substr(at, size) != originals.substr(at, size);
  };
  if (present == originals) {
    elements.copy(run->data(), present.size());
  } else {
    for (std::size_t at = 0; at < elements.size(); at += size) {
      if (differs(elements, at) && differs(present, at)) throw_conflict(first + at / size);
    }
    for (std::size_t at = 0; at < present.size(); at += size) {
      if (differs(elements, at)) elements.copy(run->data() + at, size, at);
    }
  }
  invalidate({first, first + packing_.count(present.size())});
}

void ChunkedSequence::store_run(WritePin& chunk, std::uint64_t first, std::string_view elements) {
  std::memcpy(&chunk.bytes()[packing_.chunk_offset(first)], elements.data(), elements.size());
  invalidate({first, first + packing_.count(elements.size())});
}

void ChunkedSequence::store_one(WritableRun& run, std::uint64_t position,
                                std::string_view element) {
  std::memcpy(run.data(), element.data(), element.size());
  note_written(position, element);
}

// The writer's own copy of the line stays current, which is what makes std::sort bearable.
void ChunkedSequence::note_written(std::uint64_t position, std::string_view element) {
  const std::uint64_t line = position >> packing_.line_shift;
  const std::uint64_t before = version(line).fetch_add(1, std::memory_order_acq_rel);
  if (packing_.line_shift == 0) return;
  LineCache& lines = own_lines();
  const std::size_t slot = lines.slot_of(line + id_);
  if (!holds(lines.tags[slot], line, before)) return;
  std::memcpy(&lines.bytes[slot][packing_.line_offset(position)], element.data(), element.size());
  lines.tags[slot].version = before + 1;
  newest_line = {line, before + 1, lines.bytes[slot].data()};
}

void ChunkedSequence::invalidate(ItemRange positions) {
  if (!packing_.packed()) return;
  const std::uint64_t last = (positions.end - 1) >> packing_.line_shift;
  for (std::uint64_t line = positions.begin >> packing_.line_shift; line <= last; ++line) {
    version(line).fetch_add(1, std::memory_order_acq_rel);
  }
}

}  // namespace farheap::detail
