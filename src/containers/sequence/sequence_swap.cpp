// Exchanging two elements, of one sequence or of two, while both are held.
//
// Both chunks are saved together, and with headers that show both positions, so a crash loses
// neither element.
#include <algorithm>
#include <array>
#include <chrono>
#include <functional>
#include <mutex>
#include <optional>
#include <utility>

#include "base/pause_point.hpp"
#include "containers/common/pinned_together.hpp"
#include "containers/sequence/chunk_ledger.hpp"
#include "farheap/detail/chunked_sequence.hpp"
#include "farheap/detail/undo_copy.hpp"
#include "farheap/errors.hpp"
#include "runtime/groups/joint_save.hpp"
#include "runtime/interface/abandoned_calls.hpp"
#include "runtime/interface/space.hpp"

namespace farheap::detail {
namespace {

// An undo would restore only one side of the swap.
void check_undo_loses_nothing(const ChunkedSequence& one, const ChunkedSequence& other) {
  if (&one == &other || !one.is_rearranged_by_caller() || !unwrap(other.space()).is_flushed())
    return;
  throw UsageError(
      "rearrange() may only move elements within their own container; swap with another root's "
      "outside it");
}

}  // namespace

void ChunkedSequence::swap_elements(Element a, Element b, Take moving) {
  require_outside_group();
  if (std::less()(b.sequence, a.sequence)) std::swap(a, b);  // So that swaps seldom start over.
  const std::array pair{a, b};
  const runtime::OpenChange change_of_a(unwrap(a.sequence->space()).gate());
  const runtime::OpenChange change_of_b(unwrap(b.sequence->space()).gate());
  unwrap(a.sequence->space()).check_writable();
  unwrap(b.sequence->space()).check_writable();
  runtime::JointSave none;
  if (a.sequence->is_rearranged_by_caller() || b.sequence->is_rearranged_by_caller()) {
    check_undo_loses_nothing(*a.sequence, *b.sequence);
    check_undo_loses_nothing(*b.sequence, *a.sequence);
    return swap_pair(pair, none, moving);
  }
  runtime::JointSave joint(unwrap(a.sequence->space()), unwrap(b.sequence->space()),
                           containers::ChunkLedger::kHeaderKey);
  try {
    return swap_pair(pair, joint, moving);
  } catch (const InvalidArgument&) {
    if (!joint.is_too_large() || a.sequence != b.sequence) throw;
  }
  const ItemRange part{std::min(a.position, b.position), std::max(a.position, b.position) + 1};
  a.sequence->rearrange(part, [&](UndoCopy& copy) {
    copy.arm_as_they_stand();
    swap_pair(pair, none, moving);
  });
}

void ChunkedSequence::swap_pair(const std::array<Element, 2>& pair, runtime::JointSave& joint,
                                Take moving) {
  const auto& [a, b] = pair;
  do {
    for (const auto& [sequence, position] : pair) sequence->prepare_to_swap(position);
    if (a == b) return;
    const bool share_stage =
        a.sequence == b.sequence && std::min(a.position, b.position) >= a.sequence->stored_end();
    if (!joint.is_needed() || share_stage) continue;
    for (const auto& [sequence, position] : pair) sequence->publish_position(position);
  } while (!(a.sequence->packing_.packed() ? try_swap_packed(pair, joint, moving)
                                           : try_swap_unpacked(pair, joint, moving)));
}

void ChunkedSequence::prepare_to_swap(std::uint64_t position) {
  const ItemRange one{position, position + 1};
  if (must_wait_to_write(one)) wait_to_write(one);
  require_elements(one);
  note_writer();
  visit(position, Access::kNormal);
}

void ChunkedSequence::publish_position(std::uint64_t position) {
  if (intact_.load().contains(position)) return;
  pause_point("swap.publishing");
  ItemRange saved;
  for (std::optional<std::uint64_t> removals;;) {
    std::unique_lock lock = lock_ahead_of_pops();
    // The caller may be in an update that holds the stage, or its chunk.
    if (position >= stored_end()) drain();
    // A removal lets saved positions be refilled.
    if (std::exchange(removals, removals_.load()) != removals_.load()) saved = intact_.load();
    const ItemRange stored{begin(), stored_end()};
    if (!stored.contains(position)) return;
    if (ledger_->try_save_new(stored, saved)) {
      intact_since_snapshot_ = stored;
      return publish_saved();
    }
    lock.unlock();  // The holder runs none of the program's code, so it ends in time.
    pause_point("swap.chunk_is_held");
    runtime::Caller::current().check_not_cut_short();
    sleep_for(std::chrono::microseconds(200));
  }
}

std::unique_lock<Mutex> ChunkedSequence::lock_ahead_of_pops() {
  ++waiting_swaps_;
  const runtime::CallCleanup leave([this] { --waiting_swaps_; });
  return lock_after_rearranging();
}

bool ChunkedSequence::try_swap_unpacked(const std::array<Element, 2>& pair,
                                        runtime::JointSave& joint, Take moving) {
  const auto object = [](const Element& element) {
    return containers::NumberedObject{&element.sequence->space(), element.position};
  };
  const auto is_writable = [&](const Element& element, const WritePin& pin) {
    const auto& [sequence, position] = element;
    if (sequence->must_wait_to_write({position, position + 1})) return false;
    if (!sequence->is_stored(position)) return false;
    if (joint.is_needed() && !sequence->intact_.load().contains(position)) return false;
    sequence->check_chunk(pin.exists(), pin.view());
    return true;
  };
  const auto are_writable = [&](const WritePin& a, const WritePin& b) {
    return is_writable(pair[0], a) && is_writable(pair[1], b);
  };
  return containers::try_swap_values({object(pair[0]), object(pair[1])}, 0, joint, are_writable,
                                     moving);
}

bool ChunkedSequence::try_swap_packed(const std::array<Element, 2>& pair, runtime::JointSave& joint,
                                      Take moving) {
  const std::size_t element_bytes = pair[0].sequence->packing_.element_bytes;
  std::array<containers::NumberedObject, 2> chunks;
  for (const std::size_t i : {0, 1}) {
    const auto& [sequence, position] = pair[i];
    if (position >= sequence->stored_end()) continue;
    chunks[i] = {&sequence->space(), sequence->packing_.chunk_of(position)};
  }
  std::array<WritePin, 2> pins;
  containers::pin_together(chunks, pins);
  pause_point("swap.pinned");
  const auto pin_of = [&](std::size_t i) -> WritePin& { return pins[pins[i].is_held() ? i : 0]; };

  std::array<std::unique_lock<Mutex>, 2> stages;
  std::array<char*, 2> bytes{};
  for (const std::size_t i : {0, 1}) {
    const auto& [sequence, position] = pair[i];
    const bool was_staged = chunks[i].space == nullptr;
    if (was_staged && stages[0].mutex() != &sequence->stage_mutex_) {
      stages[i] = std::unique_lock(sequence->stage_mutex_, std::defer_lock);
      if (!runtime::AbandonedCalls::try_lock(stages[i])) {
        // Its holder may be an update whose callback reads what is held here.
        stages = {};
        pins = {};
        sequence->lock_stage();
        return false;
      }
    }
    if (sequence->must_wait_to_write({position, position + 1})) return false;
    if (was_staged) {
      if (position < sequence->stored_end() || !sequence->positions().contains(position)) {
        return false;
      }
      bytes[i] = sequence->staged(position, sequence->packing_);
      sequence->stage_was_written_.store(true, std::memory_order_relaxed);
    } else {
      if (!sequence->is_stored(position)) return false;
      sequence->check_chunk(pin_of(i).exists(), pin_of(i).view());
    }
  }
  const bool share_stage =
      pair[0].sequence == pair[1].sequence && bytes[0] != nullptr && bytes[1] != nullptr;
  const bool is_joint = joint.is_needed() && !share_stage;
  const auto is_published = [](const Element& each) {
    return each.sequence->intact_.load().contains(each.position);
  };
  if (is_joint && !std::ranges::all_of(pair, is_published)) return false;
  if (is_joint && !joint.try_admit(pins)) {
    stages = {};
    pins = {};
    joint.wait();
    return false;
  }
  // This may wait, so no chunk is marked as changed yet, and an exit can still give the swap up.
  for (const std::size_t i : {0, 1}) {
    const auto& [sequence, position] = pair[i];
    moving(bytes[i] != nullptr ? std::string_view(bytes[i], element_bytes)
                               : sequence->packing_.part_of(pin_of(i).view(), position, 1));
  }
  for (const std::size_t i : {0, 1}) {
    const auto& [sequence, position] = pair[i];
    if (bytes[i] == nullptr)
      bytes[i] = &pin_of(i).bytes()[sequence->packing_.chunk_offset(position)];
  }
  std::swap_ranges(bytes[0], bytes[0] + element_bytes, bytes[1]);
  for (const std::size_t i : {0, 1}) {
    pair[i].sequence->note_written(pair[i].position, {bytes[i], element_bytes});
  }
  if (is_joint) joint.save(pins);
  return true;
}

}  // namespace farheap::detail
