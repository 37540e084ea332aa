#include "runtime/memory/index_fitter.hpp"

#include <algorithm>
#include <chrono>

namespace farheap::runtime {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kSlotsPerGhost = 2;
constexpr std::size_t kSlotsToTakeAtOnce = 32768;
constexpr std::size_t kSlotsToMoveAtOnce = 4096;
constexpr Duration kTimeBetweenLooks = 1s;
// Each step is followed by a rest of this many times its length.
constexpr int kRestPerWork = 4;
constexpr Duration kRestForEviction = 1ms;

std::size_t bytes_for(std::size_t slots) {
  return (slots * sizeof(Index::Slot)) + (slots / kSlotsPerGhost * sizeof(Ghosts::Print));
}

}  // namespace

IndexFitter::IndexFitter(Store& store) : store_(store) {
  pay_for(store_.index.slots());
  store_.ghosts.resize(paid_slots_ / kSlotsPerGhost);
}

std::size_t IndexFitter::bytes() const { return bytes_for(paid_slots_); }

void IndexFitter::step(Instant now) {
  if (now < next_step_ && (has_work() || !store_.index.is_crowded())) return;
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return;
  const Duration least_rest = needs_memory() ? kRestForEviction : Duration{};
  if (!has_work()) {
    plan();
  } else if (!needs_memory()) {
    for (std::size_t slots = 0; slots < kSlotsToMoveAtOnce && has_work(); slots += most_slots_) {
      move_partition();
    }
  } else {
    take_memory([] {});
  }
  const Instant done = Clock::now();
  next_step_ =
      done + (has_work() ? std::max(kRestPerWork * (done - now), least_rest) : kTimeBetweenLooks);
}

void IndexFitter::fit_now(FunctionRef<void()> make_room) {
  const std::lock_guard lock(mutex_);
  if (!has_work()) plan();
  while (needs_memory()) take_memory(make_room);
  while (has_work()) move_partition();
}

void IndexFitter::plan() {
  wanted_slots_ = store_.index.fitted_partition_slots(least_slots_);
  resizing_ = wanted_slots_ != least_slots_;
  // So that every partition moves up, or stays.
  if (wanted_slots_ > least_slots_) wanted_slots_ = std::max(wanted_slots_, most_slots_);
  moved_ = packed_slots_ = 0;
}

void IndexFitter::take_memory(FunctionRef<void()> make_room) {
  const std::size_t before = paid_slots_;
  pay_for(std::min(before + kSlotsToTakeAtOnce, store_.index.partitions() * wanted_slots_));
  make_room();
  store_.index.prepare(before, paid_slots_);
  store_.ghosts.prepare(paid_slots_ / kSlotsPerGhost);
}

void IndexFitter::move_partition() {
  Index& index = store_.index;
  const bool grows = wanted_slots_ > least_slots_;
  if (grows) {
    const std::size_t partition = index.partitions() - 1 - moved_;
    index.move(partition, partition * wanted_slots_, wanted_slots_);
  } else {
    const std::size_t first = packed_slots_;
    packed_slots_ = index.move(moved_, first, wanted_slots_);
    most_slots_ =
        std::max(moved_ == 0 ? 0 : most_slots_, static_cast<std::uint32_t>(packed_slots_ - first));
  }
  if (++moved_ < index.partitions()) return;
  if (grows) {
    most_slots_ = wanted_slots_;
  } else {
    const std::size_t end = packed_slots_ * sizeof(Index::Slot);
    index.memory().release(end, index.memory().size() - end);
    pay_for(packed_slots_);
  }
  least_slots_ = wanted_slots_;
  store_.ghosts.resize(paid_slots_ / kSlotsPerGhost);
  resizing_ = false;
}

void IndexFitter::pay_for(std::size_t slots) {
  store_.arena.charge(static_cast<std::int64_t>(bytes_for(slots)) -
                      static_cast<std::int64_t>(bytes_for(paid_slots_.exchange(slots))));
}

}  // namespace farheap::runtime
