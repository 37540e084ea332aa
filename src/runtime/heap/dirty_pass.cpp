#include "runtime/heap/dirty_pass.hpp"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <chrono>
#include <mutex>
#include <utility>

#include "base/units.hpp"
#include "runtime/heap/open_heap.hpp"
#include "runtime/heap/space.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {
namespace {

// Help delays the helpers' own replies a little, so a short pass does without.
constexpr Duration kTimeBeforeHelp = std::chrono::milliseconds(200);
constexpr std::size_t kEntriesPerCopy = 16;
constexpr std::size_t kEntriesAhead = 2 * kEntriesPerCopy;
constexpr std::size_t kBytesPerCopy = 32 * kKiB;
constexpr std::size_t kCardsPerCollection = 1024;

}  // namespace

void DirtyPass::start() {
  const std::lock_guard lock(lock_);
  next_address_ = 0;
  ranges_ = heap_.engine().store().arena.used_ranges();
  help_from_ = Clock::now() + kTimeBeforeHelp;
}

std::vector<ListedObject> DirtyPass::finish() {
  const std::lock_guard lock(lock_);
  help_from_ = Instant::max();
  next_address_ = kNoPass;
  entries_ = std::vector<Entry*>();
  prefetched_ = saved_ = 0;
  return std::exchange(busy_, {});
}

bool DirtyPass::help(Instant now) {
  if (!wants_help(now) || !heap_.outbox().has_room(Saver::kBarrier)) return false;
  advance(kEntriesAhead);
  return true;
}

void DirtyPass::advance(std::size_t entries) {
  if (!lock_.try_lock()) return;
  const std::lock_guard lock(lock_, std::adopt_lock);
  Store& store = heap_.engine().store();
  for (std::size_t done = 0;
       done < entries && !is_done() && heap_.outbox().has_room(Saver::kBarrier);
       done += kEntriesPerCopy) {
    if (entries_.size() - saved_ < kEntriesAhead) collect();
    // Nothing is loaded for the next step, which another core may take.
    const std::size_t ahead = saved_ + std::min(kEntriesAhead, entries - done);
    for (; prefetched_ < std::min(ahead, entries_.size()); ++prefetched_) {
      Entry& entry = *entries_[prefetched_];
      prefetch_for_write(&entry.state);
      Whereabouts{&entry, Whereabouts::kUsualBytes}.prefetch(false);
      store.dirty.prefetch(entry);
    }
    const std::span left = std::span(entries_).subspan(saved_);
    saved_ += save_few(left.first(std::min(left.size(), kEntriesPerCopy)));
    if (saved_ == entries_.size()) publish_position();
  }
  if (!is_done()) publish_position();
}

void DirtyPass::collect() {
  Store& store = heap_.engine().store();
  entries_.erase(entries_.begin(), entries_.begin() + static_cast<std::ptrdiff_t>(saved_));
  prefetched_ -= std::min(prefetched_, std::exchange(saved_, 0));
  const bool is_large = ranges_[0].bytes == 0;
  // A large object takes too long for a helper.
  if (is_large) help_from_ = Instant::max();
  Block& range = ranges_[is_large ? 1 : 0];
  const Block some{range.begin, std::min(range.bytes, kCardsPerCollection * DirtyMap::kCardBytes)};
  const std::size_t bytes = store.dirty.collect(some, entries_, 4 * kEntriesAhead);
  range = {range.begin + bytes, range.bytes - bytes};
}

void DirtyPass::publish_position() {
  const Block& range = ranges_[ranges_[0].bytes == 0 ? 1 : 0];
  if (saved_ < entries_.size()) {
    next_address_ = reinterpret_cast<std::uintptr_t>(entries_[saved_]);
  } else {
    next_address_ = range.bytes == 0 ? kNoPass : reinterpret_cast<std::uintptr_t>(range.begin);
  }
}

// Returns how many it dealt with. Entries that are being written go to `busy_`.
std::size_t DirtyPass::save_few(std::span<Entry*> entries) {
  Store& store = heap_.engine().store();
  const HazardScope hazard(Scheduler::pins().lookup_slot());
  absl::InlinedVector<Resident, kEntriesPerCopy> shared;
  Space* space = nullptr;
  std::size_t done = 0;
  for (std::size_t bytes = 0; done < entries.size() && bytes < kBytesPerCopy; ++done) {
    Entry& entry = *entries[done];
    hazard.slot().exchange(&entry);
    if (!store.dirty.contains(entry) || store.group_of(entry) != &heap_) continue;
    space = &static_cast<Space&>(store.owner_of(entry));  // NOLINT(*-static-cast-downcast)
    if (!space->is_flushed()) continue;
    if (try_share(entry)) {
      entry.whereabouts().prefetch(false);
      shared.push_back({&entry, space->hash(entry.key())});
      bytes += entry.bytes();
    } else {
      busy_.push_back({space, std::string(entry.key())});
    }
  }
  if (!shared.empty()) space->save(shared, Saver::kBarrier);
  for (const Resident& each : shared) unshare(*each.entry);
  return done;
}

}  // namespace farheap::runtime
