#include "runtime/memory/sweep.hpp"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <utility>

#include "base/prefetch_to_l2.hpp"
#include "base/units.hpp"
#include "runtime/memory/pin_table.hpp"
#include "runtime/memory/snapshots.hpp"

namespace farheap::runtime {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kEntriesPerSlice = 32;
constexpr std::size_t kStayingEntriesPerSlice = 160;
constexpr std::size_t kBytesPerSlice = 24 * kKiB;
// Objects that a stalled shard cannot take are moved on like hot ones, so that they fill neither
// their blocks nor the outbox. Past this share of the budget in this time, writers are paced.
constexpr std::size_t kDeferralDivisor = 4;
constexpr Duration kDeferralPeriod = 10s;
// An object that has lain in probation for this long without its first use was fetched in vain.
constexpr Duration kTimeForFirstUse = 1s;
constexpr std::size_t kWalkAheadBytes = 4 * kKiB;

// Visits entries from `at` until `visit` returns false, and returns where the next one starts.
template <class Visit>
char* walk(char* at, const char* end, Visit visit) {
  constexpr std::size_t kLinesAtOnce = 8;
  const char* loaded = at + kWalkAheadBytes;
  for (bool more = true; more && at < end;) {
    auto& entry = *reinterpret_cast<Entry*>(at);
    // The state is read first: once an entry is dead, its size is final.
    const bool dead = is_gone(entry);
    const std::size_t bytes = entry.bytes();
    // A count that followed each size would be mispredicted, which costs more than a few repeats.
    const char* const wanted = std::min<const char*>(at + bytes + kWalkAheadBytes, end);
    loaded = std::max<const char*>(std::min(loaded, wanted), at + bytes);
    do {
      for (std::size_t line = 0; line < kLinesAtOnce; ++line, loaded += kCacheLineBytes)
        prefetch_to_l2(loaded);
    } while (loaded < wanted);
    loaded = wanted;
    more = visit(entry, dead, bytes);
    at += bytes;
  }
  return at;
}

bool try_save(EntryOwner& owner, const Resident& dirty) {
  return owner.try_save({&dirty, 1}, false);
}

bool is_unused(std::uint32_t state) {
  return (state & (State::kFresh | State::kDirty)) == State::kFresh;
}

// Probation may be far shorter than the time by which a program fetches ahead.
bool spares_unused(const Sweep& sweep) {
  return sweep.victim.queue == Queue::kProbation &&
         sweep.started < sweep.victim.queued + kTimeForFirstUse;
}

// A held erasure waits for a barrier, so it moves out of the way instead of keeping its block.
bool is_hot(const Sweep& sweep, const Sweep::Candidate& resident, std::uint32_t state) {
  return (state & State::kHeld) != 0 ||
         (resident.rule.is_met_by(state) && sweep.victim.queue != Queue::kBorrowed);
}

bool leaves_ghosts(const Sweep& sweep) {
  return sweep.victim.queue == Queue::kProbation || sweep.victim.queue == Queue::kBorrowed;
}

std::size_t slice_of(const Sweep& sweep, std::size_t usual) {
  return sweep.is_brief ? usual / 2 : usual;
}

std::size_t end_of_slice(const Sweep& sweep, std::size_t first) {
  const std::size_t most = std::min(first + slice_of(sweep, kEntriesPerSlice), sweep.left.size());
  for (std::size_t bytes = 0; first < most && bytes < slice_of(sweep, kBytesPerSlice); ++first) {
    bytes += sweep.left[first].bytes;
  }
  return first;
}

// Some of a slice. What becomes of an entry is random, so they are sorted without a branch.
class SliceList {
 public:
  void add_if(bool condition, const Sweep::Candidate& resident) {
    residents_[count_] = resident;
    count_ += condition ? 1 : 0;
  }
  std::span<const Sweep::Candidate> all() const { return {residents_.data(), count_}; }

 private:
  std::array<Sweep::Candidate, kEntriesPerSlice> residents_;
  std::size_t count_ = 0;
};

void note_fate(Sweep& sweep, const Sweep::Candidate& resident, Fate fate) {
  if (fate == Fate::kGone) return;
  if (fate == Fate::kHot) return sweep.hot.push_back(resident);
  sweep.fates |= 1U << static_cast<unsigned>(fate);
  sweep.left[sweep.kept++] = resident;
}

void spend_uses(std::span<const Sweep::Candidate> staying) {
  constexpr std::size_t kEntriesAhead = 8;
  for (std::size_t i = 0; i < staying.size(); ++i) {
    prefetch_for_write(&staying[std::min(i + kEntriesAhead, staying.size() - 1)].entry->state);
    std::uint32_t state = staying[i].entry->state.load();
    if ((state & (State::kWriter | State::kDead)) != 0) continue;
    staying[i].entry->state.compare_exchange_strong(state, staying[i].rule.spend_uses(state));
  }
}

}  // namespace

std::size_t Sweep::bytes_left() const {
  std::size_t bytes = 0;
  for (const Candidate& resident : left) bytes += resident.bytes;
  for (const Candidate& resident : hot) bytes += resident.bytes;
  return bytes;
}

void Sweep::start_pass() {
  next = kept = prepared = fates = 0;
  is_moving = false;
}

void Sweep::start_moving() {
  start_pass();
  left.swap(hot);
  left.insert(left.end(), hot.begin(), hot.end());
  hot.clear();
  is_moving = true;
}

bool BlockSweeper::advance(Sweep& sweep) {
  if (sweep.is_staying) {
    const std::size_t count = std::min(kStayingEntriesPerSlice, sweep.left.size() - sweep.next);
    spend_uses(std::span(sweep.left).subspan(sweep.next, count));
    return (sweep.next += count) == sweep.left.size();
  }
  // Each step starts the cache misses of the slice that the next one settles.
  if (sweep.walked_to == sweep.victim.first()) {
    prefetch_to_l2(sweep.walked_to, kWalkAheadBytes);
    if (sweep.victim.queue != Queue::kMain) walk_slice(sweep);
  }
  if (sweep.victim.queue == Queue::kMain && sweep.walked_to < sweep.victim.last())
    return survey(sweep);
  const std::size_t end = end_of_slice(sweep, sweep.next);
  if (sweep.walked_to < sweep.victim.last()) walk_slice(sweep);
  if (sweep.prepared < sweep.left.size()) prepare(sweep, end_of_slice(sweep, end));

  const std::span slice = std::span(sweep.left).subspan(sweep.next, end - sweep.next);
  sweep.next = end;
  sweep.is_moving ? move_all(sweep, slice) : evict_cold(sweep, slice);
  if (end < sweep.left.size() || sweep.walked_to < sweep.victim.last()) return false;
  sweep.left.resize(sweep.kept);
  return true;
}

bool BlockSweeper::is_dense(const Sweep& sweep, std::size_t staying_bytes) const {
  const Block& block = sweep.victim.block;
  return staying_bytes >= block.bytes / 8 * (store_.arena.is_segment(block) ? 7 : 4) &&
         sweep.victim.queue != Queue::kBorrowed &&
         !store_.arena.closing_page().contains(block.begin);
}

// True if the block is to stay.
bool BlockSweeper::survey(Sweep& sweep) {
  constexpr int kSlices = 3;
  for (int i = 0; i < kSlices; ++i) walk_slice(sweep);
  sweep.prepared = 0;
  if (sweep.walked_to < sweep.victim.last()) return false;
  if (!sweep.victim.early) {
    const auto cold = std::ranges::count(sweep.left, false, &Candidate::was_hot);
    store_.admission.note_main_swept(sweep.left.size(), static_cast<std::size_t>(cold));
  }
  if (!is_dense(sweep, sweep.hot_bytes)) return false;
  sweep.hot.swap(sweep.left);
  return true;
}

[[gnu::flatten]] void BlockSweeper::walk_slice(Sweep& sweep) {
  const std::size_t most_entries = sweep.left.size() + slice_of(sweep, kEntriesPerSlice);
  const char* const enough = sweep.walked_to + slice_of(sweep, kBytesPerSlice);
  const Queue queue = sweep.victim.queue;
  const auto salt = static_cast<std::uint64_t>(sweep.started.time_since_epoch().count());
  const auto list = [&](Entry& entry, bool dead, std::size_t bytes) {
    if (dead) return entry.start() < enough;
    const std::uint64_t hash = store_.hash_of(entry);
    const std::uint32_t state = entry.state.load(std::memory_order_relaxed);
    KeepRule rule{1};
    if (queue != Queue::kMain) {
      prefetch_for_write(&entry.state);  // The walk has only shared its line with the writer.
      store_.dirty.prefetch_if((state & State::kDirty) != 0, entry);
      sweep.seen.add(bytes);
      sweep.seen.used_again += (state & State::kUses) != 0 ? 1 : 0;
      sweep.unused_bytes += is_unused(state) ? bytes : 0;
    } else if ((state & State::kAbsent) == 0) {
      const auto random = static_cast<std::uint16_t>((hash >> 16) + salt);
      rule = sweep.victim.early ? KeepRule{0} : store_.admission.rule_for(bytes, random);
    }
    const bool was_hot = rule.is_met_by(state);
    const bool may_leave =
        !std::max({was_hot, (state & State::kDirty) != 0, queue == Queue::kMain});
    sweep.hot_bytes += was_hot ? bytes : 0;
    const std::array<const void*, 2> lines = {&sweep, &store_.index.home_of(hash)};
    prefetch_for_write(lines[may_leave ? 1 : 0]);
    Candidate& listed = sweep.left.emplace_back();
    listed.entry = &entry;
    listed.hash = hash;
    listed.rule = rule;
    listed.was_hot = was_hot;
    listed.bytes = static_cast<std::uint32_t>(bytes);
    return sweep.left.size() < most_entries && entry.start() < enough;
  };
  sweep.walked_to = walk(sweep.walked_to, sweep.victim.last(), list);
  sweep.prepared = sweep.left.size();
  if (queue != Queue::kProbation || sweep.walked_to < sweep.victim.last()) return;
  sweep.seen.bytes = sweep.victim.block.bytes;
  store_.admission.learn(sweep.seen);
}

void BlockSweeper::prepare(Sweep& sweep, std::size_t end) const {
  for (; sweep.prepared < end; ++sweep.prepared) {
    const Candidate& resident = sweep.left[sweep.prepared];
    const std::array<const void*, 2> lines = {&store_.index.home_of(resident.hash), &sweep};
    prefetch_to_l2(lines[resident.was_hot && !sweep.is_moving ? 1 : 0]);
    prefetch_to_l2(resident.entry->start(), sizeof(Entry));
    if (!sweep.is_moving) continue;
    prefetch_to_l2(resident.entry->start(), std::min<std::size_t>(resident.bytes, 2 * kKiB));
    store_.dirty.prefetch(*resident.entry);
  }
}

// Saves those that are about to leave, or to move behind a barrier, a heap's worth to a lock.
void BlockSweeper::save(const Sweep& sweep, std::span<const Candidate> dirty) {
  absl::InlinedVector<Resident, kEntriesPerSlice> shared;
  const auto save_shared = [&] {
    if (!shared.empty()) store_.owner_of(*shared.front().entry).try_save(shared, sweep.admitted);
    for (const Resident& each : shared) unshare(*each.entry);
    shared.clear();
  };
  for (const Candidate& resident : dirty) store_.dirty.prefetch(*resident.entry);
  for (const Candidate& resident : dirty) {
    Entry& entry = *resident.entry;
    if (!try_share(entry)) continue;
    if ((sweep.is_moving && !store_.owner_of(entry).is_awaited(entry)) || is_deferred(resident)) {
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

void BlockSweeper::move_all(Sweep& sweep, std::span<const Candidate> slice) {
  SliceList dirty;
  for (const Candidate& each : slice) dirty.add_if(each.entry->has(State::kDirty), each);
  save(sweep, dirty.all());
  for (const Candidate& each : slice) note_fate(sweep, each, move(sweep, each));
}

void BlockSweeper::evict_cold(Sweep& sweep, std::span<const Candidate> slice) {
  SliceList hot;
  SliceList dirty;
  SliceList rest;
  const unsigned may_stay = sweep.victim.queue != Queue::kBorrowed ? 1 : 0;
  for (const Candidate& each : slice) {
    const std::uint32_t state = each.entry->state.load(std::memory_order_relaxed);
    const unsigned stays = each.rule.is_met_by(state) ? may_stay & ~(state / State::kDead) : 0;
    const unsigned is_dirty = state / State::kDirty % 2;
    hot.add_if(stays != 0, each);
    dirty.add_if(is_dirty > stays, each);
    rest.add_if(is_dirty + stays == 0, each);
  }
  sweep.hot.insert(sweep.hot.end(), hot.all().begin(), hot.all().end());
  save(sweep, dirty.all());
  for (const Candidate& each : dirty.all()) {
    each.entry->has(State::kDirty) ? rest.add_if(true, each)
                                   : note_fate(sweep, each, Fate::kUnsaved);
  }

  std::array<Leaver, kEntriesPerSlice> leavers;
  std::size_t count = 0;
  for (const Candidate& each : rest.all()) {
    const Fate fate = lock_if_cold(sweep, each);
    if (fate == Fate::kLeaving) {
      leavers[count++] = {{each.entry, each.hash}, leaves_ghosts(sweep)};
    } else {
      note_fate(sweep, each, fate);
    }
  }
  store_.drop({leavers.data(), count});
}

Fate BlockSweeper::lock_if_cold(const Sweep& sweep, const Candidate& resident) const {
  Entry& entry = *resident.entry;
  const std::uint32_t state = entry.state.load();
  if ((state & State::kDead) != 0) return is_gone(entry) ? Fate::kGone : Fate::kPinned;
  if (is_hot(sweep, resident, state)) return Fate::kHot;
  return try_lock_unused(entry) ? check_locked(sweep, resident) : Fate::kPinned;
}

// A pass that moves entries comes here only if it has no room for one.
Fate BlockSweeper::check_locked(const Sweep& sweep, const Resident& resident) const {
  Entry& entry = *resident.entry;
  EntryOwner& owner = store_.owner_of(entry);
  const std::uint32_t state = entry.state.load(std::memory_order_relaxed);
  const bool is_spared = is_unused(state) && !sweep.is_moving && spares_unused(sweep);
  Fate fate = Fate::kUnsaved;
  if ((state & State::kHeld) != 0 ||
      (is_unused(state) && !is_spared && store_.awaited.contains(resident.hash))) {
    fate = Fate::kPinned;
  } else if (!is_spared && (state & State::kDirty) == 0 && owner.is_saved(resident)) {
    return Fate::kLeaving;
  } else if (is_spared || (!sweep.is_moving && is_deferred(resident))) {
    fate = Fate::kHot;
  } else if (entry.has(State::kDirty) && !try_save(owner, resident)) {
    fate = Fate::kRefused;
  }
  entry.change_locked(0, State::kWriter);
  return fate;
}

Fate BlockSweeper::move(const Sweep& sweep, const Candidate& resident) {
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
  Queue queue = is_unused(entry.state) ? Queue::kOnce : Queue::kProbation;
  if (deferred || is_hot(sweep, resident, entry.state)) queue = Queue::kMain;
  Entry* fresh = store_.log.try_allocate(queue, urgency, sweep.victim.partition, entry.space(),
                                         entry.key(), value.size());
  if (fresh == nullptr) {
    const Fate fate = check_locked(sweep, resident);
    if (fate != Fate::kLeaving) return fate;
    store_.drop(entry, resident.hash, leaves_ghosts(sweep));
    return Fate::kGone;
  }
  value.copy(fresh->value_data(), value.size());
  store_.supersede(entry, *fresh, resident.hash);
  // Uses during probation come in bursts, and say little about the long run.
  const std::uint32_t state = sweep.victim.queue == Queue::kMain
                                  ? resident.rule.spend_uses(fresh->state)
                                  : fresh->state & ~State::kUses;
  fresh->state.store(state & ~State::kWriter, std::memory_order_release);
  return Fate::kGone;
}

// For a pinned entry. A large one is left to wait, because moving it would free nothing.
bool BlockSweeper::is_deferred(const Resident& resident) const {
  const Entry& entry = *resident.entry;
  const EntryOwner& owner = store_.owner_of(entry);
  return owner.is_stalled(resident.hash) &&
         (entry.has(State::kDirty) || !owner.is_saved(resident)) &&
         store_.log.block_bytes_for(entry.bytes()) == store_.arena.segment_bytes() &&
         deferrals_repaid_at_.load(std::memory_order_relaxed) < Clock::now() + kDeferralPeriod;
}

void BlockSweeper::spend_on_deferral(std::size_t bytes) {
  const double share = static_cast<double>(bytes * kDeferralDivisor) /
                       static_cast<double>(store_.arena.limit_bytes());
  // A race loses one object's share, which does no harm.
  deferrals_repaid_at_.store(
      std::max(deferrals_repaid_at_.load(std::memory_order_relaxed), Clock::now()) +
          std::chrono::duration_cast<Duration>(kDeferralPeriod * share),
      std::memory_order_relaxed);
}

double BlockSweeper::share_unsaved(const Sweep& sweep) const {
  constexpr std::size_t kSamples = 6;
  const std::size_t samples = std::min(kSamples, sweep.left.size());
  std::size_t waiting = 0;
  for (std::size_t i = 0; i < samples; ++i) {
    if (waits_for_pool(sweep.left[sweep.left.size() - 1 - (i * sweep.left.size() / samples)]))
      ++waiting;
  }
  return waiting == 0 ? 0 : static_cast<double>(waiting) / static_cast<double>(samples);
}

bool BlockSweeper::waits_for_pool(const Resident& resident) const {
  Entry& entry = *resident.entry;
  if (!try_share(entry)) return false;
  const bool waits = !entry.has(State::kDirty | State::kHeld) &&
                     !store_.owner_of(entry).is_saved(resident) && !is_deferred(resident);
  unshare(entry);
  return waits;
}

void BlockSweeper::keep_hot_block(const Sweep& sweep) {
  // Blocks that are full of deferred objects must not go round for free.
  const Resident& any = sweep.left.front();
  if (try_share(*any.entry)) {
    if (is_deferred(any)) spend_on_deferral(sweep.bytes_left());
    unshare(*any.entry);
  }
  queue_again(sweep);
}

void BlockSweeper::give_up(const Sweep& sweep) {
  if (offer_gaps(sweep)) return;
  spend_uses(sweep.left);
  queue_again(sweep);
}

bool BlockSweeper::try_free(const Sweep& sweep) {
  const Block block = sweep.victim.block;
  // A full fence, in a form that ThreadSanitizer accepts: this thread's erasures from the index
  // must be visible before it reads the hazard slots.
  ++fence_;
  const bool is_watched = ThreadHazards::any(
      [&](const ThreadHazards&, std::uint32_t, Entry* entry) { return block.contains(entry); });
  if (is_watched) return false;
  store_.dirty.note_emptied(block);
  store_.arena.give_back(block);
  return true;
}

void BlockSweeper::queue_again(const Sweep& sweep) {
  Queue queue = sweep.victim.queue == Queue::kBorrowed ? Queue::kBorrowed : Queue::kMain;
  if (spares_unused(sweep) && 2 * sweep.unused_bytes > sweep.bytes_left()) queue = Queue::kOnce;
  store_.log.queues().push(sweep.victim.block, queue, sweep.victim.partition);
}

bool BlockSweeper::offer_gaps(const Sweep& sweep) {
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
