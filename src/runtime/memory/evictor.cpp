#include "runtime/memory/evictor.hpp"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <deque>
#include <mutex>
#include <utility>

#include "runtime/memory/sweep.hpp"

namespace farheap::runtime {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kDesks = 32;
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
// After these, another thread may go on with a sweep: if room is short, and in any case.
constexpr Duration kShortAbsence = 100us;
constexpr Duration kLongAbsence = 5ms;
// Threads that kept looking for work while all of it waits for the pool would slow those who save.
constexpr Duration kRestTime = 25us;
// A look for work reads lines that other keepers write.
constexpr Duration kKeepersRestTime = 60us;
constexpr Duration kLargeObjectMemory = 1s;
// From this backlog on, a keeper sweeps for others too.
constexpr Pressure kKeepersReachOut = 1;
constexpr double kShortestProbationSegments = 1.5;
// Long runs of the main queue are all hot, and free nothing. Probation gives way meanwhile.
constexpr double kProbationShareInNeed = 0.01;

}  // namespace

struct alignas(kCacheLineBytes) Evictor::Desk {
  void note_due() {
    Instant due =
        set_aside.empty() ? Instant::max() : std::max(left_at, set_aside.front()->retry_at);
    if (sweep || !refused.empty()) due = left_at;
    due_at.store(due, std::memory_order_relaxed);
  }

  SpinLock lock;
  /// Since when its thread could have done something here.
  std::atomic<Instant> due_at{Instant::max()};
  /// When it last found nothing to do.
  std::atomic<Instant> idle_at{};
  Reach idle_reach = Reach::kOwn;
  Instant left_at;
  SweepPtr sweep;
  /// One that is over, for its memory.
  SweepPtr spare;
  std::deque<SweepPtr> set_aside;
  /// Those that the outbox had no room for. They get it before any new block, oldest first.
  std::deque<SweepPtr> refused;
};

Evictor::Evictor(Store& store, const WriteBackRoom& write_back)
    : store_(store),
      write_back_(write_back),
      sweeper_(std::make_unique<BlockSweeper>(store)),
      desks_(kDesks) {}

Evictor::~Evictor() = default;

std::int64_t Evictor::slack_bytes() const {
  const std::size_t limit = store_.arena.limit_bytes();
  return static_cast<std::int64_t>(
      std::max({limit / kSlackDivisor, std::min(limit / kSmallSlackDivisor, kHiccupBytes),
                3 * store_.arena.segment_bytes(), stall_room_.bytes(limit)}) +
      std::min(limit / 4, 2 * largest_object_bytes_.load(std::memory_order_relaxed)));
}

std::int64_t Evictor::lacking_bytes(std::int64_t coming_bytes) const {
  const std::int64_t demand = store_.log.demand_bytes();
  if (store_.arena.room() < store_.log.reserve_bytes(Urgency::kEviction)) return slack_bytes();
  // Gaps are of no use to the large allocations that make up the demand.
  const std::int64_t gaps = demand == 0 ? store_.log.offered_bytes() : 0;
  return demand + slack_bytes() - (store_.log.free_bytes() + gaps + coming_bytes);
}

// Blocks that wait for a slow pool must not stand in for much of the slack.
std::int64_t Evictor::coming_bytes() const {
  return std::min(static_cast<std::int64_t>(sweeping_bytes_.load(std::memory_order_relaxed)),
                  slack_bytes() / 4);
}

Pressure Evictor::eighths_of_slack(std::int64_t bytes) const {
  return static_cast<Pressure>(
      std::clamp<std::int64_t>(bytes * kFullPressure / slack_bytes(), 0, kFullPressure));
}

bool Evictor::is_main_full() const {
  return store_.log.queues().is_probation_short() && lacking_bytes(0) > -slack_bytes();
}

double Evictor::probation_share() const {
  const double shortest = kShortestProbationSegments *
                          static_cast<double>(store_.arena.segment_bytes()) /
                          static_cast<double>(store_.arena.limit_bytes());
  // From 0, while half of the slack is free, to 1 when none is.
  const double shortage = std::max(0.0, (2.0 * pressure() / kFullPressure) - 1);
  return std::min(std::max(store_.admission.probation.share(), shortest),
                  std::lerp(ProbationGauge::kLongestShare, kProbationShareInNeed, shortage));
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

bool Evictor::step(Instant now, const Worker& worker) {
  Desk& desk = desks_[worker.thread_number % kDesks];
  if (worker.reach == Reach::kOwn &&
      now < desk.idle_at.load(std::memory_order_relaxed) + kKeepersRestTime) {
    return false;
  }
  const std::unique_lock lock(desk.lock, std::try_to_lock);
  if (!lock || (!desk.sweep && !find_sweep(desk, now, worker))) return false;
  if (desk.sweep) {
    desk.sweep->is_brief = worker.is_brief;
    desk.sweep = advance(desk, std::move(desk.sweep), now);
  }
  desk.left_at = now;
  desk.note_due();
  return true;
}

// True if there was one, even if it has been set aside again.
bool Evictor::find_sweep(Desk& desk, Instant now, const Worker& worker) {
  if (desk.idle_reach == worker.reach && now < desk.idle_at.load() + kRestTime &&
      set_aside_bytes_ != 0) {
    return false;
  }
  Worker reaching = worker;
  if (worker.reach == Reach::kOwn && backlog() >= kKeepersReachOut) reaching.reach = Reach::kAny;
  const bool admitted = write_back_.admits(Saver::kEviction);
  SweepPtr sweep = resume_sweep(desk, now, admitted);
  if (!sweep && reaching.reach != Reach::kOwn) {
    sweep =
        adopt_sweep(now, reaching.reach == Reach::kAny ? kShortAbsence : kLongAbsence, admitted);
  }
  if (!sweep) sweep = start_sweep(desk, now, reaching, admitted);
  desk.idle_at.store(sweep ? Instant{} : now, std::memory_order_relaxed);
  desk.idle_reach = worker.reach;
  if (!sweep) return false;
  if (still_waits_for_pool(*sweep, now)) {
    const Instant until = now + std::max(kSaveTime, (now - sweep->started) / 8);
    set_aside(desk, std::move(sweep), until);
  } else {
    sweep->awaits_pool = false;
    desk.sweep = std::move(sweep);
  }
  return true;
}

bool Evictor::has_sweeps(std::uint32_t thread_number) const {
  return desks_[thread_number % kDesks].due_at.load(std::memory_order_relaxed) != Instant::max();
}

void Evictor::wait_for_steps() {
  for (Desk& desk : desks_) const std::lock_guard lock(desk.lock);
}

bool Evictor::recycle_borrowed(Instant now, std::uint32_t thread_number) {
  Desk& desk = desks_[thread_number % kDesks];
  const std::lock_guard lock(desk.lock);
  const std::optional<QueuedBlock> victim = store_.log.queues().pop_borrowed();
  if (!victim) return false;
  for (SweepPtr sweep = start(desk, *victim, now); sweep;) {
    sweep = advance(desk, std::move(sweep), now);
  }
  desk.note_due();
  return true;
}

Evictor::SweepPtr Evictor::resume_sweep(Desk& from, Instant now, bool admitted) {
  const auto is_due = [now](const std::deque<SweepPtr>& list) {
    return !list.empty() && now >= list.front()->retry_at;
  };
  const bool refused = (admitted && !from.refused.empty()) || is_due(from.refused);
  if (!refused && !is_due(from.set_aside)) return nullptr;
  std::deque<SweepPtr>& list = refused ? from.refused : from.set_aside;
  SweepPtr sweep = std::move(list.front());
  list.pop_front();
  set_aside_bytes_ -= sweep->victim.block.bytes;
  sweep->admitted = admitted;
  return sweep;
}

Evictor::SweepPtr Evictor::adopt_sweep(Instant now, Duration absence, bool admitted) {
  if (sweeping_bytes_.load(std::memory_order_relaxed) == 0) return nullptr;
  for (Desk& other : desks_) {
    if (other.due_at.load(std::memory_order_relaxed) > now - absence) continue;
    const std::unique_lock lock(other.lock, std::try_to_lock);
    if (!lock) continue;
    SweepPtr sweep = other.sweep ? std::move(other.sweep) : resume_sweep(other, now, admitted);
    other.note_due();
    if (sweep) return sweep;
  }
  return nullptr;
}

Evictor::SweepPtr Evictor::start_sweep(Desk& desk, Instant now, const Worker& worker,
                                       bool admitted) {
  BlockQueues& queues = store_.log.queues();
  const std::size_t most_set_aside = store_.arena.limit_bytes() / kSetAsideDivisor;
  // Erasures that wait for the pool must leave room to set other blocks aside.
  if (set_aside_bytes_ < most_set_aside / 2) {
    if (const auto victim = queues.pop_emptied()) return start(desk, *victim, now);
  }
  if (worker.reach == Reach::kLeftovers) return nullptr;
  if (const auto victim = store_.log.pop_closing()) return start(desk, *victim, now);
  if (lacking_bytes(coming_bytes()) <= 0 || set_aside_bytes_ >= most_set_aside) return nullptr;
  if (admitted) held_back_since_.store(Instant::max(), std::memory_order_relaxed);
  if (!admitted && is_held_back(now)) return nullptr;
  const bool takes_any = worker.reach == Reach::kAny;
  if (const auto victim = queues.pop_victim(
          {now, store_.log.partition_for(worker.home), takes_any, probation_share()})) {
    SweepPtr sweep = start(desk, *victim, now);
    sweep->admitted = admitted;
    return sweep;
  }
  if (takes_any && set_aside_bytes_ == 0) store_.log.seal_all();
  return nullptr;
}

Evictor::SweepPtr Evictor::start(Desk& desk, const QueuedBlock& victim, Instant now) {
  SweepPtr sweep = desk.spare ? std::move(desk.spare) : std::make_unique<Sweep>();
  sweep->left.clear();
  *sweep = {.victim = victim,
            .walked_to = victim.first(),
            .left = std::move(sweep->left),
            .hot = std::move(sweep->hot),
            .started = now};
  sweeping_bytes_ += victim.block.bytes;
  return sweep;
}

void Evictor::finish(Desk& desk, SweepPtr sweep) {
  sweeping_bytes_ -= sweep->victim.block.bytes;
  desk.spare = std::move(sweep);
}

bool Evictor::is_held_back(Instant now) {
  const Instant since = held_back_since_.load(std::memory_order_relaxed);
  if (since == Instant::max()) held_back_since_.store(now, std::memory_order_relaxed);
  return since > now - kLongestHoldBack;
}

// A pass over a block whose entries have not been saved would only get in the sender's way, so a
// few are looked at first.
bool Evictor::still_waits_for_pool(const Sweep& sweep, Instant now) const {
  if (!sweep.awaits_pool || now - sweep.started > kUnsavedPatience) return false;
  constexpr double kShareOfStragglers = 0.34;
  const double share = sweeper_->share_unsaved(sweep);
  return share > kShareOfStragglers || (share > 0 && !must_make_way(sweep, now));
}

bool Evictor::must_make_way(const Sweep& sweep, Instant now) const {
  return now - sweep.started >= kStragglerPatience && sweep.victim.queue != Queue::kBorrowed &&
         store_.arena.is_segment(sweep.victim.block) && pressure() >= kFullPressure / 2;
}

void Evictor::set_aside(Desk& desk, SweepPtr sweep, Instant until, bool wants_admission) {
  std::deque<SweepPtr>& list = wants_admission ? desk.refused : desk.set_aside;
  sweep->retry_at = until;
  set_aside_bytes_ += sweep->victim.block.bytes;
  const auto place = std::ranges::upper_bound(
      list, until, {}, [](const SweepPtr& other) { return other->retry_at; });
  list.insert(place, std::move(sweep));
}

Evictor::SweepPtr Evictor::advance(Desk& desk, SweepPtr sweep, Instant now) {
  return sweeper_->advance(*sweep) ? end_pass(desk, std::move(sweep), now) : std::move(sweep);
}

Evictor::SweepPtr Evictor::end_pass(Desk& desk, SweepPtr sweep, Instant now) {
  const Block block = sweep->victim.block;
  const bool refused = sweep->has_met(Fate::kRefused);
  const bool unsaved = refused || sweep->has_met(Fate::kUnsaved);
  const Duration waited = now - sweep->started;
  if (unsaved && !sweep->is_moving && must_make_way(*sweep, now) &&
      sweep->bytes_left() <= block.bytes / 2) {
    sweep->start_moving();
    return sweep;
  }
  if (sweep->left.empty() && !sweep->hot.empty()) {
    sweep->start_moving();
    sweep->is_staying = sweeper_->is_dense(*sweep, sweep->bytes_left());
    return sweep;
  }
  if (sweep->is_staying) {
    sweeper_->keep_hot_block(*sweep);
  } else if (!sweep->left.empty() && waited > (unsaved ? kUnsavedPatience : kPinnedPatience)) {
    sweep->start_moving();
    sweeper_->give_up(*sweep);
  } else if (!sweep->left.empty() || !sweeper_->try_free(*sweep)) {
    sweep->start_pass();
    sweep->awaits_pool = unsaved && !refused;
    // A refusal in spite of admission may last, as when the heap is fenced. Any other ends as soon
    // as there is room, whatever the time.
    const bool wants_admission = refused && !sweep->admitted;
    const Duration pause = wants_admission ? kLongestHoldBack : unsaved ? kSaveTime : kPinTime;
    set_aside(desk, std::move(sweep), now + std::max(pause, waited / 4), wants_admission);
    return nullptr;
  } else if (lacking_bytes(0) > -slack_bytes()) {
    stall_room_.note_freed(block.bytes);
  }
  finish(desk, std::move(sweep));
  return nullptr;
}

}  // namespace farheap::runtime
