#include "runtime/memory/orphans.hpp"

#include <chrono>

#include "runtime/memory/pin_table.hpp"

namespace farheap::runtime {
namespace {

constexpr int kRestPerDrop = 2;
constexpr Duration kRestForGuard = std::chrono::milliseconds(10);

}  // namespace

void Orphans::adopt(SpaceIndex space) {
  store_.hand_over_space(space, *this, this);
  const std::lock_guard lock(mutex_);
  adopted_.push_back(space);
  ++count_;
}

bool Orphans::step(Instant now) {
  if (!has_work() || now < next_step_) return false;
  if (leaving_.empty()) {
    const std::lock_guard lock(mutex_);
    leaving_.swap(adopted_);
  }
  const bool emptied = drop_partition();
  const Instant done = Clock::now();
  next_step_ = done + (emptied ? kRestPerDrop * (done - now) : kRestForGuard);
  if (!emptied || ++partition_ < store_.index.partitions()) return emptied;
  for (const SpaceIndex space : leaving_) store_.remove_space(space);
  count_ -= leaving_.size();
  leaving_.clear();
  partition_ = 0;
  return true;
}

bool Orphans::drop_partition() {
  bool all = true;
  std::vector<Entry*> locked;
  store_.index.for_each(partition_, [&](Entry& entry) {
    if (store_.group_of(entry) != this) return;
    try_lock_unused(entry) ? locked.push_back(&entry) : static_cast<void>(all = false);
  });
  for (Entry* entry : locked) store_.drop(*entry, store_.hash_of(*entry));
  return all;
}

bool Orphans::try_save(std::span<const Resident> dirty, bool /*admitted*/) {
  for (const Resident& each : dirty) {
    store_.dirty.clear(*each.entry);
    each.entry->state.fetch_and(~State::kDirty);
  }
  return true;
}

}  // namespace farheap::runtime
