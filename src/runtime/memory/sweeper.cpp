#include "runtime/memory/sweeper.hpp"

#include <algorithm>
#include <chrono>
#include <utility>

#include "runtime/memory/pin_table.hpp"

namespace farheap::runtime {
namespace {

// Each step is followed by a rest of this many times its length.
constexpr int kRestPerHastyStep = 2;
constexpr int kRestPerLeisurelyStep = 50;
constexpr Duration kRestForGuard = std::chrono::milliseconds(10);
constexpr std::size_t kMostSpacesAtLeisure = 1024;
constexpr std::size_t kEntriesToDropAhead = 16;

}  // namespace

void Sweeper::add(SpaceIndex space, Haste haste) {
  const std::lock_guard lock(mutex_);
  waiting_.push_back(space);
  if (++count_ > kMostSpacesAtLeisure || haste == Haste::kSoon) {
    hurries_ = next_pass_hurries_ = true;
  }
}

void Sweeper::adopt(const void* group, std::span<const SpaceIndex> spaces) {
  for (const SpaceIndex space : spaces) add(space, Haste::kSoon);
  const auto take_over = [&](SpaceIndex space) {
    if (store_.group_of(space) == group) store_.hand_over_space(space, *this, this);
  };
  const std::lock_guard lock(mutex_);
  std::ranges::for_each(waiting_, take_over);
  std::ranges::for_each(leaving_, take_over);
}

bool Sweeper::step(Instant now) {
  if (!has_work() || now < next_step_) return false;
  if (!is_in_pass_) start_pass();
  if (!is_in_pass_) {
    // Only guards are in the way. Their partitions take turns.
    const auto next = pinned_.upper_bound(partition_);
    partition_ = (next != pinned_.end() ? next : pinned_.begin())->first;
    sweep(partition_);
    remove_emptied();
    next_step_ = Clock::now() + (pinned_.contains(partition_) ? kRestForGuard : Duration{});
    return false;
  }
  sweep(partition_);
  is_in_pass_ = ++partition_ < store_.index.partitions();
  if (!is_in_pass_) remove_emptied();
  const Instant done = Clock::now();
  next_step_ = done + (hurries_ ? kRestPerHastyStep : kRestPerLeisurelyStep) * (done - now);
  return true;
}

void Sweeper::start_pass() {
  const std::lock_guard lock(mutex_);
  if (waiting_.empty()) return;
  for (const SpaceIndex space : std::exchange(waiting_, {})) leaving_.insert(space);
  hurries_ = std::exchange(next_pass_hurries_, false);
  is_in_pass_ = true;
  partition_ = 0;
}

void Sweeper::sweep(std::size_t partition) {
  pinned_.erase(partition);
  std::vector<Entry*> locked;
  store_.index.for_each(partition, [&](Entry& entry) {
    if (!leaving_.contains(entry.space())) return;
    if (!try_lock_unused(entry)) {
      pinned_[partition].insert(entry.space());
    } else if (leaving_.contains(entry.space())) {
      locked.push_back(&entry);
    } else {
      entry.change_locked(0, State::kWriter);  // Its holder has just made it current again.
    }
  });
  for (std::size_t i = 0; i < locked.size(); ++i) {
    if (i + kEntriesToDropAhead < locked.size()) {
      const Entry& ahead = *locked[i + kEntriesToDropAhead];
      prefetch_bytes(ahead.start(), sizeof(Entry) + (kCacheLineBytes / 2), true);
      store_.dirty.prefetch(ahead);
    }
    Entry& entry = *locked[i];
    store_.log.note_waste(entry, entry.bytes());
    store_.drop(entry, store_.hash_of(entry));
  }
}

void Sweeper::remove_emptied() {
  Spaces kept;
  for (const auto& [partition, spaces] : pinned_) kept.insert(spaces.begin(), spaces.end());
  const std::lock_guard lock(mutex_);
  for (const SpaceIndex space : leaving_) {
    if (!kept.contains(space)) store_.remove_space(space);
  }
  count_ -= leaving_.size() - kept.size();
  leaving_ = std::move(kept);
}

bool Sweeper::try_save(std::span<const Resident> dirty, bool /*admitted*/) {
  for (const Resident& each : dirty) {
    store_.dirty.clear(*each.entry);
    each.entry->state.fetch_and(~State::kDirty);
  }
  return true;
}

}  // namespace farheap::runtime
