// The erasures that a barrier holds: when it starts for them, and what it saves before they go.
#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <chrono>
#include <mutex>
#include <ranges>
#include <utility>

#include "base/pause_point.hpp"
#include "base/units.hpp"
#include "farheap/codec.hpp"
#include "runtime/tasks/scheduler.hpp"
#include "runtime/write_back/barrier.hpp"

namespace farheap::runtime {
namespace {

using namespace std::chrono_literals;

// A barrier for held erasures saves everything that is dirty. So it waits until other write-backs
// have come to this many times that, or for a second for each MiB. See journal/write-back.md.
constexpr std::uint64_t kWriteBacksPerBarrierByte = 6;
constexpr Duration kHoldPerDirtyMiB = 1s;
constexpr Duration kShortestHold = 200ms;
constexpr Duration kLongestHold = 60s;
// A program may remove a pointer after it has freed the object. So a barrier that nobody asked for
// releases no plain free sooner than this, unless so much has been written that its room is needed.
constexpr Duration kTimeToUnlink = 10s;
constexpr std::uint64_t kMostBytesBehindPlainFree = 64 * kMiB;
// It also starts when their list takes this share of the budget. At twice that, callers wait.
constexpr std::size_t kBudgetBytesPerHeldByte = 32;

}  // namespace

void Barrier::admit_those_behind_ended_clears() {
  const auto must_wait = [this] { return host_.is_behind_clear(nullptr) && !outbox_.has_failed(); };
  const std::lock_guard lock(admitting_mutex_);
  if (behind_clears_.bytes() == 0 || must_wait()) return;
  std::deque<ObjectList> erasures = behind_clears_.take();
  HeldErasures& next = must_wait() ? behind_clears_ : held_;  // Another may just have come.
  for (ObjectList& list : erasures) {
    while (!list.empty()) next.add(list.pop(), 0);
  }
}

// This barrier covers the erasures that came before, and those that its attachments make. One that
// another thread makes meanwhile may follow a change, such as a pop, that its container will not
// write until the next barrier.
void Barrier::save_heap(Round& round) {
  plain_writes_.begin_barrier();
  admit_those_behind_ended_clears();
  const bool had_new_plain_free = has_new_plain_free_.exchange(false);
  std::deque<ObjectList> erasures = held_.take();
  held_since_ = Instant::max();
  // If it fails, a later barrier must take them up.
  const absl::Cleanup give_back = [&] {
    for (ObjectList& list : erasures) {
      while (!list.empty()) held_.add(list.pop(), 0);
    }
  };
  if (round.unasked_at) {
    const Instant now = std::max(*round.unasked_at, Clock::now());
    if (had_new_plain_free || has_new_plain_free_) plain_free_at_ = now;
    if (has_young_plain_free(now)) return set_aside(erasures, now);
  }
  plain_free_at_.reset();
  for (ObjectList& list : set_aside_ | std::views::reverse) {
    if (!list.empty()) erasures.emplace_front(held_.account()).swap(list);
  }
  set_aside_.clear();
  {
    own_erasures_ = &erasures.back();
    own_pins_ = &Scheduler::pins();
    const absl::Cleanup disown = [this] { own_pins_ = nullptr; };
    host_.flush_attachments();
  }
  host_.around_saving([&] {
    pause_point("flush.started");
    save_dirty(round.flush);
    pause_point("flush.queued");
    wait_until_saved();
    pause_point("flush.saved");
    if (erasures.front().empty()) return;
    if (has_had_plain_free_) follow_other_heaps(erasures);
    release(erasures);
  });
  plain_writes_.finish_barrier();
  copied_at_last_barrier_ = outbox_.copied_bytes();
}

// They take the place of those that were set aside before, which go now. What follows a free is
// never released ahead of it, since all that was held moves together.
void Barrier::set_aside(std::deque<ObjectList>& erasures, Instant now) {
  const bool is_due = now >= set_aside_until_;
  if (is_due) {
    erasures.swap(set_aside_);
    set_aside_until_ = now + kTimeToUnlink;
  }
  // An attachment may have started this barrier, to be rid of what it keeps in memory.
  if (!is_due || std::ranges::all_of(erasures, &ObjectList::empty))
    return host_.flush_attachments();
  save_writes({Scope::kWrites});
  follow_other_heaps(erasures);
  release(erasures);
  copied_at_last_barrier_ = outbox_.copied_bytes();
}

// What an object owned is freed, counted and marked by other erasures, which cannot all be found.
// So such a free is dropped as a crash would drop it: with all that follows.
void Barrier::follow_other_heaps(const std::deque<ObjectList>& erasures) {
  await_unlinks_elsewhere();
  if (!host_.must_keep_any()) return;
  std::size_t dropped = 0;
  for (const ObjectList& list : erasures) {
    for (const ListedObject& erasure : list.objects()) {
      if (erasure.free == PlainFree::kNone ||
          !host_.must_keep(Stored<std::uint64_t>::load(erasure.key))) {
        continue;
      }
      if (erasure.free == PlainFree::kWithOwned) host_.refuse_free();
      const auto try_drop = [&] { return try_drop_erasure(erasure); };
      if (!try_drop()) wait_for_guard(try_drop);
      if (++dropped % kEntriesPerTurn == 0) yield();
    }
  }
}

// Those heaps may be waiting here too, for this one.
void Barrier::await_unlinks_elsewhere() {
  std::function<Unlinks()> unlinks = host_.save_unlinks_elsewhere();
  if (unlinks() == Unlinks::kSaved) return;
  waiting_for_other_heaps_ = true;
  const absl::Cleanup done_waiting = [this] { waiting_for_other_heaps_ = false; };
  while (true) {
    std::shared_ptr<Round> other;
    Unlinks seen = Unlinks::kUnsaved;
    wait_for([&] {
      if (seen == Unlinks::kUnsaved) seen = unlinks();
      return other || seen != Unlinks::kUnsaved ||
             (other = take_round_that_may_pass(/*waits_for_guard=*/false));
    });
    if (other) run(*other);
    if (seen == Unlinks::kSaved) return;
    if (seen == Unlinks::kAskAgain) unlinks = host_.save_unlinks_elsewhere();
  }
}

// The pool has the object as it was when it was freed, so the next read finds it there. False if
// the entry is pinned.
bool Barrier::try_drop_erasure(const ListedObject& erasure) {
  const SavedContainer& container = *erasure.container;
  const std::uint64_t hash = container.hash(erasure.key);
  const HazardScope hazard(Scheduler::pins().lookup_slot());
  Entry* entry = store_.protect_surely(hash, container.index(), erasure.key, hazard.slot());
  if (entry == nullptr) return true;
  if (!try_lock_unused(*entry)) return false;
  if (!entry->has(State::kHeld) || entry->ticket != erasure.serial) {
    entry->change_locked(0, State::kWriter);
    return true;
  }
  store_.evicted.note_leaving(store_.record_of(entry->space()), hash);
  store_.log.note_waste(*entry, entry->bytes());
  store_.drop(*entry, hash);
  return true;
}

void Barrier::release(std::deque<ObjectList>& erasures) {
  std::size_t next = 0;
  for (int turn = 0;; ++turn) {
    ObjectList& later = erasures.emplace_back(held_.account());
    for (; next + 1 < erasures.size(); ++next)
      save_listed(erasures[next], State::kHeld, nullptr, &later, turn);
    wait_until_saved();
    pause_point("flush.erased");
    if (later.empty()) return;
  }
}

std::uint32_t Barrier::hold_erasure(SavedContainer& container, std::string_view key, PlainFree free,
                                    PinTable& pins) {
  const std::uint32_t thread = pins.thread().thread_number();
  const std::uint32_t serial = held_.next_serial(thread);
  if (&pins == own_pins_) {
    own_erasures_->push({&container, std::string(key), serial, free});
    container.mark_unsaved();
    return serial;
  }
  // An open write may be the one that unlinks this object.
  pins.after_writes([this, thread, waits = pins.guard_waits(), is_plain = pins.group() == nullptr,
                     alive = pins.write_pins() > 1 ? host_.keep_alive() : nullptr,
                     erasure = ListedObject{&container, std::string(key), serial, free}]() mutable {
    if (process_.is_inherited()) return;
    SavedContainer& erased_from = *erasure.container;
    (host_.is_behind_clear(waits) ? behind_clears_ : held_).add(std::move(erasure), thread);
    erased_from.mark_unsaved();
    if (is_plain) note_plain_write();
    background_.keep_awake(job_);
  });
  return serial;
}

std::int64_t Barrier::most_held_bytes() const {
  return static_cast<std::int64_t>(store_.arena.limit_bytes() / kBudgetBytesPerHeldByte);
}

bool Barrier::has_room_to_list(const PinTable& pins) const {
  const std::int64_t behind =
      host_.is_behind_clear(pins.guard_waits()) ? behind_clears_.bytes() : 0;
  return held_.bytes() + behind + listed_.total() < 2 * most_held_bytes() || outbox_.has_failed();
}

bool Barrier::is_worth_its_cost(Duration held_for) const {
  const std::uint64_t cost_bytes = host_.flushable_bytes();
  return outbox_.copied_bytes() - copied_at_last_barrier_ >=
             kWriteBacksPerBarrierByte * cost_bytes ||
         held_for >= std::min<Duration>(kHoldPerDirtyMiB * (cost_bytes / kMiB), kLongestHold);
}

bool Barrier::has_young_plain_free(Instant now) const {
  return plain_free_at_ && now - *plain_free_at_ < kTimeToUnlink;
}

void Barrier::start_unasked(Instant now) {
  const auto round = std::make_shared<Round>(Flush(), listed_);
  round->unasked_at = now;
  const std::lock_guard lock(lock_);
  enqueue_locked(round);
}

bool Barrier::tick(Instant now) {
  if (running_) return true;
  if (has_new_plain_free_ && has_new_plain_free_.exchange(false)) plain_free_at_ = now;
  if (behind_clears_.bytes() != 0) admit_those_behind_ended_clears();
  if (held_.bytes() != 0 && outbox_.has_failed()) {
    held_.take();
    set_aside_.clear();
  }
  if (held_.bytes() == 0) return behind_clears_.bytes() != 0;
  if (held_since_ == Instant::max()) {
    held_since_ = now;
    next_look_ = now + kShortestHold;
  }
  const bool looks = now >= next_look_;
  if (looks) next_look_ = now + kShortestHold;
  const bool awaits_unlinks = has_young_plain_free(now);
  const int barriers_to_release = awaits_unlinks || !set_aside_.empty() ? 2 : 1;
  const bool is_due = looks && is_worth_its_cost(barriers_to_release * (now - held_since_));
  if (held_.bytes() >= most_held_bytes() ||
      (is_due && awaits_unlinks &&
       outbox_.copied_bytes() - copied_at_last_barrier_ >= kMostBytesBehindPlainFree)) {
    request(Scope::kEverything);
  } else if (is_due && (!awaits_unlinks || now >= set_aside_until_)) {
    start_unasked(now);
  }
  return true;
}

}  // namespace farheap::runtime
