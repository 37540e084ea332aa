#include "runtime/memory/dirty_walk.hpp"

#include <algorithm>
#include <utility>

#include "base/units.hpp"
#include "runtime/memory/pin_table.hpp"

namespace farheap::runtime {
namespace {

constexpr std::size_t kBytesInAFew = 32 * kKiB;
constexpr std::size_t kCardsPerCollection = 1024;

}  // namespace

void DirtyWalk::start(Block range) {
  range_ = range;
  entries_.clear();
  prefetched_ = next_ = 0;
}

const char* DirtyWalk::position() const {
  if (next_ < entries_.size()) return entries_[next_]->start();
  return range_.bytes != 0 ? range_.begin : nullptr;
}

DirtyWalk::Shared DirtyWalk::share_few(Store& store, HazardSlot& slot, bool goes_on,
                                       FunctionRef<Choice(const Entry&, const Shared&)> choose,
                                       FunctionRef<void(const Entry&)> on_busy) {
  if (entries_.size() - next_ < 2 * kFew && range_.bytes != 0) collect(store.dirty);
  const std::size_t end = std::min(next_ + kFew, entries_.size());
  for (const std::size_t ahead = std::min(end + (goes_on ? kFew : 0), entries_.size());
       prefetched_ < ahead; ++prefetched_) {
    Entry& entry = *entries_[prefetched_];
    prefetch_for_write(&entry.state);
    Whereabouts{&entry, Whereabouts::kUsualBytes}.prefetch(false);
    store.dirty.prefetch(entry);
  }

  const HazardScope hazard(slot);
  Shared shared;
  for (std::size_t bytes = 0; next_ < end && bytes < kBytesInAFew; ++next_) {
    Entry& entry = *entries_[next_];
    slot.exchange(&entry);
    const Choice choice = store.dirty.contains(entry) ? choose(entry, shared) : Choice::kSkip;
    if (choice == Choice::kStopBefore) break;
    if (choice == Choice::kSkip) continue;
    if (!try_share(entry)) {
      on_busy(entry);
      continue;
    }
    entry.whereabouts().prefetch(false);
    shared.push_back({&entry, store.hash_of(entry)});
    bytes += entry.bytes();
  }
  return shared;
}

void DirtyWalk::collect(DirtyMap& dirty) {
  entries_.erase(entries_.begin(), entries_.begin() + static_cast<std::ptrdiff_t>(next_));
  prefetched_ -= std::min(prefetched_, std::exchange(next_, 0));
  const Block some{range_.begin,
                   std::min(range_.bytes, kCardsPerCollection * DirtyMap::kCardBytes)};
  const std::size_t bytes = dirty.collect(some, entries_, 8 * kFew);
  range_ = {range_.begin + bytes, range_.bytes - bytes};
}

}  // namespace farheap::runtime
