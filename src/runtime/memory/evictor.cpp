#include "runtime/memory/evictor.hpp"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <chrono>
#include <mutex>
#include <utility>

#include "runtime/memory/snapshots.hpp"

namespace farheap::runtime {
namespace {

using namespace std::chrono_literals;

// When to look at a block again.
constexpr Duration kPinTime = 50us;
constexpr Duration kSaveTime = 250us;
// While the pool takes more at least this often, blocks wait their turn, and so come free evenly.
constexpr Duration kLongestHoldBack = 5ms;
// After these, a block is put back to use around whatever could not leave it.
constexpr Duration kPinnedPatience = 5ms;
constexpr Duration kUnsavedPatience = 250ms;
// While this share of the budget waits for the pool, nothing more is evicted. A slow pool then
// paces the writers, instead of flushing the hot set out.
constexpr std::size_t kSetAsideDivisor = 16;
constexpr std::size_t kSlackDivisor = 64;
// What a busy process fetches while a machine stalls for 20 ms. A small budget keeps less.
constexpr std::size_t kHiccupBytes = std::size_t{16} << 20;
constexpr std::size_t kSmallSlackDivisor = 28;
// After this, the few entries that one slow server has yet to save make way, if room is short.
constexpr Duration kStragglerPatience = 4ms;
// Objects that a stalled shard cannot take are moved on like hot ones, so that they fill neither
// their blocks nor the outbox. Past this share of the budget in this time, writers are paced.
constexpr std::size_t kDeferralDivisor = 4;
constexpr Duration kDeferralPeriod = 10s;
constexpr std::size_t kEntriesPerStep = 32;
// After this, another thread may go on with a sweep.
constexpr Duration kLongestAbsence = 100us;
// Threads that kept looking for work while all of it waits for the pool would slow those who save.
constexpr Duration kRestTime = 25us;
constexpr Duration kLargeObjectMemory = 1s;

// Visits entries from `at` until `visit` returns false, and returns where the next one starts.
template <class Visit>
char* walk(char* at, const char* end, Visit visit) {
  constexpr std::size_t kAheadBytes = 4096;
  const char* fetched = at;
  for (bool more = true; more && at < end;) {
    fetched = std::max<const char*>(fetched, at);
    for (; fetched < at + kAheadBytes; fetched += kCacheLineBytes) prefetch_for_read(fetched);
    auto& entry = *reinterpret_cast<Entry*>(at);
    // The state is read first: once an entry is dead, its size is final.
    const bool dead = is_gone(entry);
    const std::size_t bytes = entry.bytes();
    more = visit(entry, dead, bytes);
    at += bytes;
  }
  return at;
}

bool try_save(EntryOwner& owner, const Resident& dirty) {
  return owner.try_save({&dirty, 1}, false);
}

bool is_watched(const Block& block) {
  // A full fence, in a form that ThreadSanitizer accepts: this thread's erasures from the index
  // must be visible before it reads the hazard slots.
  static std::atomic<unsigned> fence{0};
  ++fence;
  return ThreadHazards::any(
      [&](const ThreadHazards&, std::uint32_t, Entry* entry) { return block.contains(entry); });
}

}  // namespace

std::int64_t Evictor::slack_bytes() const {
  const std::size_t limit = store_.arena.limit_bytes();
  return static_cast<std::int64_t>(
      std::max({limit / kSlackDivisor, std::min(limit / kSmallSlackDivisor, kHiccupBytes),
                3 * store_.arena.segment_bytes()}) +
      std::min(limit / 4, 2 * largest_object_bytes_.load(std::memory_order_relaxed)));
}

bool Evictor::is_short_of(std::int64_t slack_bytes) const {
  const std::int64_t demand = store_.log.demand_bytes();
  const std::int64_t room = store_.arena.room();
  if (room < store_.log.reserve_bytes(Urgency::kEviction)) return true;
  // Gaps are of no use to the large allocations that make up the demand.
  return room + (demand == 0 ? store_.log.offered_bytes() : 0) <
         store_.log.reserve_bytes(Urgency::kNormal) + demand + slack_bytes;
}

// From 0, while half of the slack is free, to 1 when none is.
double Evictor::shortage() const {
  const auto free_bytes = static_cast<double>(store_.log.free_bytes());
  return std::clamp(1 - (2 * free_bytes / static_cast<double>(slack_bytes())), 0.0, 1.0);
}

void Evictor::expect_large_object(std::size_t bytes) {
  const std::size_t largest = largest_object_bytes_.load(std::memory_order_relaxed);
  if (bytes >= largest / 2) largest_object_at_ = Clock::now();
  if (bytes > largest) largest_object_bytes_ = bytes;
}

void Evictor::forget_large_objects(Instant now) {
  if (largest_object_bytes_ != 0 && now >= largest_object_at_.load() + kLargeObjectMemory) {
    largest_object_bytes_ = 0;
  }
}

bool Evictor::step(Instant now, std::uint32_t thread_number) {
  Seat& seat = seats_[thread_number % seats_.size()];
  if (!seat.lock.try_lock()) return false;
  const std::lock_guard lock(seat.lock, std::adopt_lock);
  if (!seat.sweep) {
    if (now < seat.rests_until) return false;
    SweepPtr sweep = take_sweep(now);
    if (!sweep) {
      if (set_aside_bytes_.load(std::memory_order_relaxed) != 0) seat.rests_until = now + kRestTime;
      return false;
    }
    if (still_waits_for_pool(*sweep, now)) {
      const Instant until = now + std::max(kSaveTime, (now - sweep->started) / 8);
      set_aside(set_aside_, std::move(sweep), until);
      return true;
    }
    sweep->awaits_pool = false;
    seat.sweep = std::move(sweep);
    ++under_way_count_;
  }
  seat.sweep = advance(std::move(seat.sweep), now, thread_number);
  seat.left_at.store(seat.sweep ? now : Instant::max(), std::memory_order_relaxed);
  if (!seat.sweep) --under_way_count_;
  return true;
}

bool Evictor::clean_ahead(PinTable& pins) {
  const std::lock_guard lock(cleaning_);
  return cleaner_.step(pins.lookup_slot());
}

void Evictor::wait_for_steps() {
  for (Seat& seat : seats_) const std::lock_guard lock(seat.lock);
  const std::lock_guard lock(cleaning_);
}

Evictor::SweepPtr Evictor::adopt_sweep(Instant now) {
  if (under_way_count_.load(std::memory_order_relaxed) == 0) return nullptr;
  for (Seat& seat : seats_) {
    if (seat.left_at.load(std::memory_order_relaxed) > now - kLongestAbsence ||
        !seat.lock.try_lock())
      continue;
    const std::lock_guard lock(seat.lock, std::adopt_lock);
    if (!seat.sweep) continue;
    seat.left_at = Instant::max();
    --under_way_count_;
    return std::move(seat.sweep);
  }
  return nullptr;
}

bool Evictor::recycle_borrowed(Instant now, std::uint32_t thread_number) {
  const std::lock_guard seat(seats_[thread_number % seats_.size()].lock);
  const std::optional<QueuedBlock> victim = store_.log.pop_borrowed();
  if (!victim) return false;
  for (SweepPtr sweep = start(*victim, now); sweep;) {
    sweep = advance(std::move(sweep), now, thread_number);
  }
  return true;
}

Evictor::SweepPtr Evictor::resume_sweep(Instant now, bool admitted) {
  if (set_aside_bytes_ == 0) return nullptr;
  const std::lock_guard lock(lock_);
  const auto is_due = [now](const std::deque<SweepPtr>& list) {
    return !list.empty() && now >= list.front()->retry_at;
  };
  const bool refused = (admitted && !refused_.empty()) || is_due(refused_);
  if (!refused && !is_due(set_aside_)) return nullptr;
  std::deque<SweepPtr>& list = refused ? refused_ : set_aside_;
  SweepPtr sweep = std::move(list.front());
  list.pop_front();
  set_aside_bytes_ -= sweep->victim.block.bytes;
  sweep->admitted = admitted;
  return sweep;
}

Evictor::SweepPtr Evictor::take_sweep(Instant now) {
  const bool admitted = write_back_.admits(Saver::kEviction);
  if (SweepPtr sweep = adopt_sweep(now)) return sweep;
  if (SweepPtr sweep = resume_sweep(now, admitted)) return sweep;
  if (const auto victim = store_.log.pop_closing()) return start(*victim, now);
  // Erasures that wait for the pool must leave room to set other blocks aside.
  if (set_aside_bytes_ < store_.arena.limit_bytes() / kSetAsideDivisor / 2) {
    if (const auto victim = store_.log.pop_emptied()) return start(*victim, now);
  }
  if (!is_short_of(slack_bytes()) ||
      set_aside_bytes_ >= store_.arena.limit_bytes() / kSetAsideDivisor) {
    return nullptr;
  }
  if (admitted) held_back_since_.store(Instant::max(), std::memory_order_relaxed);
  if (!admitted && is_held_back(now)) return nullptr;
  if (const auto victim = store_.log.pop_victim(now, shortage())) {
    SweepPtr sweep = start(*victim, now);
    sweep->admitted = admitted;
    return sweep;
  }
  if (set_aside_bytes_ == 0) store_.log.seal_all();
  return nullptr;
}

bool Evictor::is_held_back(Instant now) {
  const Instant since = held_back_since_.load(std::memory_order_relaxed);
  if (since == Instant::max()) held_back_since_.store(now, std::memory_order_relaxed);
  return since > now - kLongestHoldBack;
}

// A pass over a block whose entries have not been saved would only get in the sender's way, so a
// few are looked at first.
bool Evictor::still_waits_for_pool(const Sweep& sweep, Instant now) const {
  constexpr std::size_t kSamples = 6;
  if (!sweep.awaits_pool || now - sweep.started > kUnsavedPatience) return false;
  const std::size_t samples = std::min(kSamples, sweep.left.size());
  std::size_t waiting = 0;
  for (std::size_t i = 0; i < samples; ++i) {
    waiting += waits_for_pool(sweep.left[sweep.left.size() - 1 - (i * sweep.left.size() / samples)])
                   ? 1
                   : 0;
  }
  return waiting > (must_make_way(sweep, now) ? samples / 3 : 0);
}

bool Evictor::waits_for_pool(const Resident& resident) const {
  Entry& entry = *resident.entry;
  if (!try_share(entry)) return false;
  const bool waits = !entry.has(State::kDirty | State::kHeld) &&
                     !store_.owner_of(entry).is_saved(resident) && !is_deferred(resident);
  unshare(entry);
  return waits;
}

bool Evictor::must_make_way(const Sweep& sweep, Instant now) const {
  return now - sweep.started >= kStragglerPatience && sweep.victim.queue != Queue::kBorrowed &&
         store_.arena.is_segment(sweep.victim.block) && is_short_of(slack_bytes() / 2);
}

void Evictor::set_aside(std::deque<SweepPtr>& list, SweepPtr sweep, Instant until) {
  sweep->retry_at = until;
  const std::lock_guard lock(lock_);
  set_aside_bytes_ += sweep->victim.block.bytes;
  const auto place = std::ranges::upper_bound(
      list, until, {}, [](const SweepPtr& other) { return other->retry_at; });
  list.insert(place, std::move(sweep));
}

Evictor::SweepPtr Evictor::start(const QueuedBlock& victim, Instant now) {
  auto sweep =
      std::make_unique<Sweep>(Sweep{.victim = victim, .walked_to = victim.first(), .started = now});
  sweep->left.reserve(1024);
  return sweep;
}

Evictor::SweepPtr Evictor::advance(SweepPtr sweep, Instant now, std::uint32_t thread_number) {
  // Each step starts the cache misses of the slice that the next one settles.
  const std::size_t ahead = sweep->next + (2 * kEntriesPerStep);
  while (sweep->walked_to < sweep->victim.last() && sweep->left.size() < ahead) walk_slice(*sweep);
  prepare(*sweep, std::min(ahead, sweep->left.size()));
  settle_slice(*sweep, thread_number);
  if (sweep->next < sweep->left.size() || sweep->walked_to < sweep->victim.last()) return sweep;
  sweep->left.resize(sweep->kept);
  return end_pass(std::move(sweep), now);
}

void Evictor::walk_slice(Sweep& sweep) {
  const std::size_t before = sweep.left.size();
  const Queue queue = sweep.victim.queue;
  const auto salt = static_cast<std::uint64_t>(sweep.started.time_since_epoch().count());
  const auto list = [&](Entry& entry, bool dead, std::size_t bytes) {
    if (dead) return true;
    const std::uint64_t hash = store_.hash_of(entry);
    const float weight = SizeBias::weight_of(bytes);
    KeepRule rule = size_bias_.rule_for(weight, static_cast<std::uint16_t>((hash >> 16) + salt));
    if (sweep.victim.early) rule.uses = 0;
    if (queue != Queue::kMain || entry.has(State::kAbsent)) rule.uses = 1;
    sweep.weight_walked += weight;
    sweep.left.push_back({{&entry, hash}, rule, static_cast<std::uint32_t>(bytes)});
    return sweep.left.size() < before + kEntriesPerStep;
  };
  sweep.walked_to = walk(sweep.walked_to, sweep.victim.last(), list);
  if (queue == Queue::kProbation && sweep.walked_to >= sweep.victim.last()) {
    size_bias_.learn(sweep.weight_walked, sweep.left.size());
  }
}

void Evictor::prepare(Sweep& sweep, std::size_t end) const {
  // Only the first pass has just read the headers.
  const bool just_walked = sweep.passes == 0;
  for (; sweep.prepared < end; ++sweep.prepared) {
    const Candidate& resident = sweep.left[sweep.prepared];
    const Entry& entry = *resident.entry;
    if (just_walked) {
      const std::uint32_t state = entry.state.load(std::memory_order_relaxed);
      if (resident.rule.is_met_by(state)) continue;
      (state & State::kDirty) != 0 ? store_.dirty.prefetch(entry)
                                   : store_.index.prefetch_change(resident.hash);
    } else {
      store_.index.prefetch_change(resident.hash);
    }
    prefetch_for_write(&entry.state);
    if (!sweep.promoting) continue;
    Whereabouts{&entry, Whereabouts::kUsualBytes}.prefetch(false);
    store_.dirty.prefetch(entry);
  }
}

void Evictor::settle_slice(Sweep& sweep, std::uint32_t thread_number) {
  const std::size_t count = std::min(sweep.left.size() - sweep.next, kEntriesPerStep);
  const std::span slice = std::span(sweep.left).subspan(sweep.next, count);
  sweep.next += count;
  save_dirty(sweep, slice);
  for (const Candidate resident : slice) {
    const Fate fate = sweep.promoting ? promote(resident, sweep.victim.queue, thread_number)
                                      : evict_if_cold(resident, sweep.victim.queue);
    if (fate == Fate::kGone) continue;
    sweep.fates |= 1U << static_cast<unsigned>(fate);
    sweep.left[sweep.kept++] = resident;
  }
}

// Saves those that are about to leave, or to move behind a barrier, a heap's worth to a lock.
void Evictor::save_dirty(const Sweep& sweep, std::span<const Candidate> slice) {
  const bool promoting = sweep.promoting;
  absl::InlinedVector<Resident, kEntriesPerStep> shared;
  const auto save_shared = [&] {
    if (!shared.empty()) store_.owner_of(*shared.front().entry).try_save(shared, sweep.admitted);
    for (const Resident& each : shared) unshare(*each.entry);
    shared.clear();
  };
  for (const Candidate& resident : slice) {
    Entry& entry = *resident.entry;
    if (!entry.has(State::kDirty) || (!promoting && resident.rule.is_met_by(entry.state))) continue;
    if (!try_share(entry)) continue;
    if ((promoting && !store_.owner_of(entry).is_awaited(entry)) || is_deferred(resident)) {
      unshare(entry);
      continue;
    }
    if (!shared.empty() && store_.group_of(*shared.front().entry) != store_.group_of(entry)) {
      save_shared();
    }
    shared.push_back(resident);
  }
  save_shared();
}

Evictor::SweepPtr Evictor::end_pass(SweepPtr sweep, Instant now) {
  const auto bit = [](Fate fate) { return 1U << static_cast<unsigned>(fate); };
  const unsigned fates = std::exchange(sweep->fates, 0);
  const Block block = sweep->victim.block;
  sweep->next = sweep->kept = sweep->prepared = 0;
  ++sweep->passes;
  // Hot entries move last, so that the room they take is given back at once.
  const auto bytes_left = [&] {
    std::size_t bytes = 0;
    for (const Candidate& resident : sweep->left) bytes += resident.bytes;
    return bytes;
  };
  const bool has_stragglers = (fates & (bit(Fate::kUnsaved) | bit(Fate::kRefused))) != 0;
  if (has_stragglers && !sweep->promoting && must_make_way(*sweep, now) &&
      bytes_left() <= block.bytes / 3) {
    sweep->promoting = true;
    return sweep;
  }
  sweep->promoting = fates == bit(Fate::kHot);
  if (sweep->promoting) {
    const std::size_t hot_bytes = bytes_left();
    const std::size_t dense_bytes = block.bytes / 8 * (store_.arena.is_segment(block) ? 7 : 4);
    if (hot_bytes < dense_bytes || sweep->victim.queue == Queue::kBorrowed ||
        store_.arena.closing_page().contains(block.begin)) {
      return sweep;
    }
    // Blocks that are full of deferred objects must not go round for free.
    const Resident& any = sweep->left.front();
    if (try_share(*any.entry)) {
      if (is_deferred(any)) spend_on_deferral(hot_bytes);
      unshare(*any.entry);
    }
    keep_in_place(*sweep);
    return nullptr;
  }
  if (sweep->left.empty() && !is_watched(block)) {
    store_.arena.give_back(block);
    return nullptr;
  }
  const Duration waited = now - sweep->started;
  const bool refused = (fates & bit(Fate::kRefused)) != 0;
  const bool unsaved = refused || (fates & bit(Fate::kUnsaved)) != 0;
  if (!sweep->left.empty() && waited > (unsaved ? kUnsavedPatience : kPinnedPatience)) {
    if (!offer_gaps(*sweep)) keep_in_place(*sweep);
    return nullptr;
  }
  sweep->awaits_pool = unsaved && !refused;
  // A refusal in spite of admission may last, as when the heap is fenced.
  std::deque<SweepPtr>& list = refused && !sweep->admitted ? refused_ : set_aside_;
  // One that was refused resumes as soon as there is room, whatever its time.
  const Duration pause = &list == &refused_ ? kLongestHoldBack : unsaved ? kSaveTime : kPinTime;
  set_aside(list, std::move(sweep), now + std::max(pause, waited / 4));
  return nullptr;
}

// For a pinned entry. A large one is left to wait, because moving it would free nothing.
bool Evictor::is_deferred(const Resident& resident) const {
  const Entry& entry = *resident.entry;
  const EntryOwner& owner = store_.owner_of(entry);
  return owner.is_stalled(resident.hash) &&
         (entry.has(State::kDirty) || !owner.is_saved(resident)) &&
         store_.log.block_bytes_for(entry.bytes()) == store_.arena.segment_bytes() &&
         deferrals_repaid_at_.load(std::memory_order_relaxed) < Clock::now() + kDeferralPeriod;
}

void Evictor::spend_on_deferral(std::size_t bytes) {
  const double share = static_cast<double>(bytes * kDeferralDivisor) /
                       static_cast<double>(store_.arena.limit_bytes());
  // A race loses one object's share, which does no harm.
  deferrals_repaid_at_.store(
      std::max(deferrals_repaid_at_.load(std::memory_order_relaxed), Clock::now()) +
          std::chrono::duration_cast<Duration>(kDeferralPeriod * share),
      std::memory_order_relaxed);
}

Evictor::Fate Evictor::evict_if_cold(const Candidate& resident, Queue queue) {
  Entry& entry = *resident.entry;
  if (entry.has(State::kDead)) return is_gone(entry) ? Fate::kGone : Fate::kPinned;
  // A held erasure waits for a barrier, so it moves out of the way instead of keeping its block.
  if (entry.has(State::kHeld)) return Fate::kHot;
  if (resident.rule.is_met_by(entry.state) && queue != Queue::kBorrowed) return Fate::kHot;
  if (!try_lock_unused(entry)) return Fate::kPinned;
  if (!entry.has(State::kDirty | State::kHeld) && store_.owner_of(entry).is_saved(resident)) {
    drop(resident, queue);
    return Fate::kGone;
  }
  if (!is_deferred(resident)) return evict_locked(resident, queue);
  entry.change_locked(0, State::kWriter);
  return Fate::kHot;
}

Evictor::Fate Evictor::evict_locked(const Candidate& resident, Queue queue) {
  Entry& entry = *resident.entry;
  EntryOwner& owner = store_.owner_of(entry);
  if (entry.has(State::kDirty)) try_save(owner, resident);
  const bool held = entry.has(State::kHeld);
  const bool dirty = entry.has(State::kDirty);
  if (held || dirty || !owner.is_saved(resident)) {
    entry.change_locked(0, State::kWriter);
    if (held) return Fate::kPinned;
    return dirty ? Fate::kRefused : Fate::kUnsaved;
  }
  drop(resident, queue);
  return Fate::kGone;
}

void Evictor::drop(const Candidate& resident, Queue queue) {
  const bool was_new = queue == Queue::kProbation || queue == Queue::kBorrowed;
  store_.drop(*resident.entry, resident.hash, was_new && resident.rule.remembered);
}

Evictor::Fate Evictor::promote(const Candidate& resident, Queue queue,
                               std::uint32_t thread_number) {
  Entry& entry = *resident.entry;
  if (!try_lock_unused(entry)) return is_gone(entry) ? Fate::kGone : Fate::kPinned;
  // Saving it now, while it is in the cache, spares the barrier a search.
  EntryOwner& owner = store_.owner_of(entry);
  const bool deferred = is_deferred(resident);
  if (deferred) {
    spend_on_deferral(entry.bytes());
  } else if (entry.has(State::kDirty) && owner.is_awaited(entry) && !try_save(owner, resident)) {
    entry.change_locked(0, State::kWriter);
    return Fate::kRefused;
  }
  // A held erasure cannot be dropped instead, so it must find room.
  const Urgency urgency = entry.has(State::kHeld) ? Urgency::kReadMiss : Urgency::kEviction;
  const std::string_view value = entry.value();
  const bool is_hot = deferred || entry.has(State::kHeld) || resident.rule.is_met_by(entry.state);
  Entry* fresh = store_.log.try_allocate(is_hot ? Queue::kMain : Queue::kProbation, urgency,
                                         thread_number, entry.space(), entry.key(), value.size());
  if (fresh == nullptr) return evict_locked(resident, queue);
  value.copy(fresh->value_data(), value.size());
  store_.supersede(entry, *fresh, resident.hash);
  // Uses during probation come in bursts, and say little about the long run.
  const std::uint32_t state =
      queue == Queue::kMain ? resident.rule.spend_uses(fresh->state) : fresh->state & ~State::kUses;
  fresh->state.store(state & ~State::kWriter, std::memory_order_release);
  return Fate::kGone;
}

void Evictor::keep_in_place(const Sweep& sweep) {
  for (const Candidate& resident : sweep.left) {
    std::uint32_t state = resident.entry->state.load();
    if ((state & (State::kWriter | State::kDead)) != 0) continue;
    resident.entry->state.compare_exchange_strong(state, resident.rule.spend_uses(state));
  }
  const bool borrowed = sweep.victim.queue == Queue::kBorrowed;
  store_.log.requeue(sweep.victim.block, borrowed ? Queue::kBorrowed : Queue::kMain);
}

bool Evictor::offer_gaps(const Sweep& sweep) {
  const Block& block = sweep.victim.block;
  if (!store_.arena.is_segment(block) || sweep.victim.queue == Queue::kBorrowed) return false;
  std::vector<Block> gaps;
  std::size_t gap_bytes = 0;
  walk(sweep.victim.first(), sweep.victim.last(), [&](Entry& entry, bool dead, std::size_t bytes) {
    if (!dead) return true;
    if (gaps.empty() || gaps.back().end() != entry.start()) gaps.push_back({entry.start(), 0});
    gaps.back().bytes += bytes;
    gap_bytes += bytes;
    return true;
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
