#include "runtime/memory/evictor.hpp"

#include <algorithm>
#include <chrono>
#include <mutex>
#include <utility>

namespace farheap::runtime {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRetryTime = 300us;
// After these, a block is put back to use around whatever could not leave it.
constexpr Duration kPinnedPatience = 5ms;
constexpr Duration kUnsavedPatience = 250ms;
// While this share of the budget waits for the pool, nothing more is evicted. A slow pool then
// paces the writers, instead of flushing the hot set out.
constexpr std::size_t kSetAsideDivisor = 16;
constexpr std::size_t kSlackDivisor = 128;
constexpr std::size_t kPrefetchDistance = 8;

// A survivor pays one use for another turn in the main queue.
constexpr std::uint32_t after_surviving(std::uint32_t state) {
  return (state & State::kUses) != 0 ? state - State::kUseUnit : state;
}

template <class Visit>
void walk(const QueuedBlock& block, Visit visit) {
  constexpr std::size_t kAheadBytes = 2048;
  const char* fetched = block.first();
  for (char* at = block.first(); at < block.last();) {
    fetched = std::max<const char*>(fetched, at);
    for (; fetched < at + kAheadBytes; fetched += kCacheLineBytes) prefetch_for_read(fetched);
    auto& entry = *reinterpret_cast<Entry*>(at);
    // The state is read first: once an entry is dead, its size is final.
    const std::uint32_t state = entry.state.load(std::memory_order_acquire);
    const std::size_t bytes = entry.bytes();
    visit(entry, state, bytes);
    at += bytes;
  }
}

bool is_watched(const Block& block) {
  return ThreadHazards::any(
      [&](const ThreadHazards&, std::uint32_t, Entry* entry) { return block.contains(entry); });
}

}  // namespace

bool Evictor::is_short_of_room() const {
  const std::size_t limit = store_.arena.limit_bytes();
  const std::size_t slack =
      std::max(limit / kSlackDivisor, 3 * store_.arena.segment_bytes()) +
      std::min(limit / 4, 2 * largest_object_bytes_.load(std::memory_order_relaxed));
  const std::int64_t demand = store_.log.demand_bytes();
  const std::int64_t room = store_.arena.room();
  if (room < store_.log.reserve_bytes(Urgency::kEviction)) return true;
  // Gaps are of no use to the large allocations that make up the demand.
  return room + (demand == 0 ? store_.log.offered_bytes() : 0) <
         store_.log.reserve_bytes(Urgency::kNormal) + demand + static_cast<std::int64_t>(slack);
}

void Evictor::expect_large_object(std::size_t bytes) {
  if (bytes > largest_object_bytes_.load(std::memory_order_relaxed)) largest_object_bytes_ = bytes;
}

bool Evictor::step(Instant now, std::uint32_t thread_number) {
  if (std::optional<Sweep> due = take_due(now)) {
    advance(std::move(*due), now, thread_number);
    return true;
  }
  if (!is_short_of_room() || set_aside_bytes_ >= store_.arena.limit_bytes() / kSetAsideDivisor) {
    return false;
  }
  const std::optional<QueuedBlock> victim = store_.log.pop_victim(now, false);
  if (victim) {
    start(*victim, now, thread_number);
  } else if (set_aside_bytes_ == 0) {
    store_.log.seal_all();
  }
  return victim.has_value();
}

bool Evictor::recycle_borrowed(Instant now, std::uint32_t thread_number) {
  const std::optional<QueuedBlock> victim = store_.log.pop_victim(now, true);
  if (victim) start(*victim, now, thread_number);
  return victim.has_value();
}

std::optional<Evictor::Sweep> Evictor::take_due(Instant now) {
  if (set_aside_bytes_.load(std::memory_order_relaxed) == 0) return std::nullopt;
  const std::lock_guard lock(lock_);
  if (set_aside_.empty() || now < set_aside_.front().retry_at) return std::nullopt;
  Sweep sweep = std::move(set_aside_.front());
  set_aside_.pop_front();
  set_aside_bytes_ -= sweep.victim.block.bytes;
  return sweep;
}

void Evictor::start(const QueuedBlock& victim, Instant now, std::uint32_t thread_number) {
  Sweep sweep{.victim = victim, .started = now};
  sweep.left.reserve(1024);
  std::size_t hot_bytes = 0;
  walk(victim, [&](Entry& entry, std::uint32_t state, std::size_t bytes) {
    if ((state & State::kDead) != 0) return;
    sweep.left.push_back({&entry, store_.hash_of(entry)});
    if ((state & State::kUses) != 0) hot_bytes += bytes;
  });
  const bool mostly_hot = store_.arena.is_segment(victim.block)
                              ? hot_bytes >= victim.block.bytes / 8 * 7
                              : hot_bytes != 0;
  if (mostly_hot && victim.queue != Queue::kBorrowed) {
    keep_in_place(sweep);
  } else {
    advance(std::move(sweep), now, thread_number);
  }
}

void Evictor::advance(Sweep sweep, Instant now, std::uint32_t thread_number) {
  const auto bit = [](Fate fate) { return 1U << static_cast<unsigned>(fate); };
  const Queue queue = sweep.victim.queue;
  unsigned fates = settle_each(sweep, [&](const Resident& at) { return evict_if_cold(at, queue); });
  // Hot entries move last, so that the room they take is given back at once.
  if (fates == bit(Fate::kHot) &&
      (store_.arena.is_segment(sweep.victim.block) || sweep.left[0].entry->has(State::kHeld))) {
    fates =
        settle_each(sweep, [&](const Resident& at) { return promote(at, queue, thread_number); });
  }
  if (sweep.left.empty() && !is_watched(sweep.victim.block)) {
    return store_.arena.give_back(sweep.victim.block);
  }
  const Duration patience = (fates & bit(Fate::kUnsaved)) != 0 ? kUnsavedPatience : kPinnedPatience;
  if (!sweep.left.empty() && now - sweep.started > patience) {
    if (!offer_gaps(sweep)) keep_in_place(sweep);
    return;
  }
  sweep.retry_at = now + std::max(kRetryTime, (now - sweep.started) / 4);
  const std::lock_guard lock(lock_);
  set_aside_bytes_ += sweep.victim.block.bytes;
  const auto place = std::ranges::upper_bound(set_aside_, sweep.retry_at, {}, &Sweep::retry_at);
  set_aside_.insert(place, std::move(sweep));
}

template <class Settle>
unsigned Evictor::settle_each(Sweep& sweep, Settle settle) {
  unsigned fates = 0;
  std::size_t kept = 0;
  for (std::size_t i = 0; i < sweep.left.size(); ++i) {
    if (i + kPrefetchDistance < sweep.left.size()) {
      const Resident& ahead = sweep.left[i + kPrefetchDistance];
      prefetch_for_write(&ahead.entry->state);
      store_.index.prefetch_change(ahead.hash);
      store_.ghosts.prefetch(ahead.hash);
    }
    const Fate fate = settle(sweep.left[i]);
    if (fate == Fate::kGone) continue;
    fates |= 1U << static_cast<unsigned>(fate);
    sweep.left[kept++] = sweep.left[i];
  }
  sweep.left.resize(kept);
  return fates;
}

Evictor::Fate Evictor::evict_if_cold(const Resident& resident, Queue queue) {
  Entry& entry = *resident.entry;
  if (entry.has(State::kDead)) return Fate::kGone;
  // A held erasure waits for a barrier, so it moves out of the way instead of keeping its block.
  if (entry.has(State::kHeld)) return Fate::kHot;
  if (entry.has(State::kUses) && queue != Queue::kBorrowed) return Fate::kHot;
  return try_lock_unused(entry) ? evict_locked(resident, queue) : Fate::kPinned;
}

Evictor::Fate Evictor::evict_locked(const Resident& resident, Queue queue) {
  Entry& entry = *resident.entry;
  EntryOwner& owner = store_.owner_of(entry);
  if (entry.has(State::kDirty)) owner.try_save(entry, resident.hash);
  if (entry.has(State::kDirty | State::kHeld) || !owner.is_saved(entry.ticket)) {
    entry.change_locked(0, State::kWriter);
    return Fate::kUnsaved;
  }
  if (queue == Queue::kProbation || queue == Queue::kBorrowed) store_.ghosts.add(resident.hash);
  store_.drop(entry, resident.hash);
  return Fate::kGone;
}

Evictor::Fate Evictor::promote(const Resident& resident, Queue queue, std::uint32_t thread_number) {
  Entry& entry = *resident.entry;
  if (!try_lock_unused(entry)) return entry.has(State::kDead) ? Fate::kGone : Fate::kPinned;
  // Saving it now, while it is in the cache, spares the barrier a search.
  EntryOwner& owner = store_.owner_of(entry);
  if (entry.has(State::kDirty) && owner.is_awaited(entry) && !owner.try_save(entry, resident.hash)) {
    entry.change_locked(0, State::kWriter);
    return Fate::kUnsaved;
  }
  const std::string_view value = entry.value();
  Entry* fresh = store_.log.try_allocate(Queue::kMain, Urgency::kEviction, thread_number,
                                         entry.space(), entry.key(), value.size());
  if (fresh == nullptr) return evict_locked(resident, queue);
  value.copy(fresh->value_data(), value.size());
  store_.supersede(entry, *fresh, resident.hash);
  fresh->state.store(after_surviving(fresh->state) & ~State::kWriter, std::memory_order_release);
  return Fate::kGone;
}

void Evictor::keep_in_place(const Sweep& sweep) {
  for (const Resident& resident : sweep.left) {
    std::uint32_t state = resident.entry->state.load();
    if ((state & (State::kWriter | State::kDead)) != 0) continue;
    resident.entry->state.compare_exchange_strong(state, after_surviving(state));
  }
  const bool borrowed = sweep.victim.queue == Queue::kBorrowed;
  store_.log.requeue(sweep.victim.block, borrowed ? Queue::kBorrowed : Queue::kMain);
}

bool Evictor::offer_gaps(const Sweep& sweep) {
  const Block& block = sweep.victim.block;
  if (!store_.arena.is_segment(block) || sweep.victim.queue == Queue::kBorrowed) return false;
  std::vector<Block> gaps;
  std::size_t gap_bytes = 0;
  walk(sweep.victim, [&](Entry& entry, std::uint32_t state, std::size_t bytes) {
    if ((state & State::kDead) == 0) return;
    if (gaps.empty() || gaps.back().end() != entry.start()) gaps.push_back({entry.start(), 0});
    gaps.back().bytes += bytes;
    gap_bytes += bytes;
  });
  const bool watched = ThreadHazards::any([&](const ThreadHazards&, std::uint32_t, Entry* entry) {
    return block.contains(entry) &&
           std::ranges::any_of(gaps, [&](const Block& gap) { return gap.contains(entry); });
  });
  if (watched || gap_bytes < block.bytes / 8) return false;
  store_.log.offer_gaps(block, std::move(gaps));
  return true;
}

}  // namespace farheap::runtime
