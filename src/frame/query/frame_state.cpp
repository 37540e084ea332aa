#include "frame/query/frame_state.hpp"

#include <utility>

#include "frame/query/table.hpp"
#include "runtime/interface/abandoned_calls.hpp"
#include "runtime/interface/caller.hpp"
#include "runtime/interface/errors_unheard.hpp"
#include "runtime/interface/space.hpp"

namespace farheap::frame {

std::shared_ptr<FrameState> FrameState::for_reader(const ObjectSpace& frame) {
  unwrap(frame).check_open();
  std::shared_ptr<SpaceAttachment> state = unwrap(frame).attachment();
  if (!state) state = unwrap(frame).attachment([&] { return std::make_shared<FrameState>(frame); });
  return std::static_pointer_cast<FrameState>(state);
}

std::shared_ptr<FrameState> FrameState::for_writer(const ObjectSpace& frame) {
  unwrap(frame).tell_own_writes_by([](const protocol::WriteRecord& record) {
    return record.erased || record.key == kReservationKey;
  });
  return std::static_pointer_cast<FrameState>(
      frame.attachment([&] { return std::make_shared<FrameState>(frame); }));
}

FrameState::Turn::Turn(FrameState& state) : state_(state), lock_(state.turn_, std::defer_lock) {
  const void* const caller = &runtime::Caller::current();
  if (!runtime::AbandonedCalls::try_lock(lock_)) {
    if (state.turn_holder_ == caller) {
      throw UsageError(
          "a frame cannot be changed by a callback of its own load; do that after the load");
    }
    lock_ = runtime::AbandonedCalls::lock(state.turn_);
  }
  state.turn_holder_ = caller;
}

void FrameState::finish_before_removal(std::weak_ptr<FrameReader> reader) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(readers_, [](const auto& other) { return other.expired(); });
  readers_.push_back(std::move(reader));
}

void FrameState::before_removal() {
  std::unique_lock lock(mutex_);
  const std::vector<std::weak_ptr<FrameReader>> waiting = readers_;
  lock.unlock();
  for (const std::weak_ptr<FrameReader>& each : waiting) {
    if (const std::shared_ptr<FrameReader> reader = each.lock()) reader->let_go();
  }
}

std::shared_ptr<const void> FrameState::keep_rows() {
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<const void> row_hold = row_hold_.lock();
  if (!row_hold) row_hold_ = row_hold = std::make_shared<char>();
  return row_hold;
}

void FrameState::note_drop(Dropped before, Dropped after) {
  const std::scoped_lock lock(mutex_);
  drops_.push_back(
      {std::exchange(row_hold_, {}), before.groups, std::move(before), std::move(after)});
  unwrap(space()).wake_attachment();
}

// These erasures stay in local memory until the barrier that is waiting for this call has ended.
void FrameState::before_flush() {
  constexpr std::uint64_t kMostGroupsPerFlush = 1024;
  unwrap(space()).let_attachment_rest();
  free_unkept_rows(kMostGroupsPerFlush);
}

// In order, since an older query reads the rows of every later drop too.
bool FrameState::free_unkept_rows(std::uint64_t most_groups) {
  std::unique_lock lock(mutex_);
  while (!drops_.empty() && drops_.front().row_hold.expired()) {
    Drop drop = std::move(drops_.front());
    drops_.pop_front();
    lock.unlock();
    const bool is_done = try_free(drop, most_groups);
    lock.lock();
    if (is_done) continue;
    drops_.push_front(std::move(drop));
    break;
  }
  if (!drops_.empty()) unwrap(space()).wake_attachment();
  return drops_.empty();
}

bool FrameState::try_free(Drop& drop, std::uint64_t& most_groups) const try {
  const runtime::ErrorsUnheard by_the_caller;
  const Dropped& before = drop.before;
  for (; drop.next_group < drop.after.groups; ++drop.next_group, --most_groups) {
    if (most_groups == 0) return false;
    space().erase_last(protocol::encode(drop.next_group));
  }
  for (std::uint64_t copy = 0; copy < before.copy_starts.size(); ++copy) {
    space().erase_last(protocol::encode(before.first_copy_key() + copy));
  }
  for (auto page = first_index_page(before); page < first_index_page(drop.after); ++page) {
    space().erase_last(index_page_key(page));
  }
  return true;
} catch (const Error&) {
  return false;
}

}  // namespace farheap::frame
