#include "runtime/write_back/barrier.hpp"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <mutex>
#include <ranges>
#include <utility>

#include "base/pause_point.hpp"
#include "base/uncancellable.hpp"
#include "base/units.hpp"
#include "farheap/codec.hpp"
#include "farheap/errors.hpp"
#include "runtime/tasks/scheduler.hpp"
#include "runtime/write_back/dirty_keys.hpp"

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
constexpr std::size_t kEntriesPerTurn = 512;
constexpr std::size_t kObjectsToWarm = 16;
// A pass at full speed leaves eviction to the program's threads. So while that goes on, and they
// are busy enough to take turns, a long pass keeps to its schedule, unless erasures pile up behind
// it.
constexpr Duration kLongestBurst = 20ms;
constexpr Duration kLullInEviction = 1ms;
constexpr Duration kLongestCallersSleep = 100ms;

}  // namespace

Barrier::Barrier(Host& host, Store& store, const void* group, Outbox& outbox,
                 Background& background, Job& job, std::size_t partitions)
    : host_(host),
      store_(store),
      outbox_(outbox),
      background_(background),
      job_(job),
      pass_(store, group, outbox, partitions, [&background] { background.wake_chores(); }),
      held_(store.arena),
      behind_clears_(store.arena),
      listed_(store.arena) {}

void Barrier::Round::end() {
  {
    const std::lock_guard lock(sleepers_mutex);
    done = true;
  }
  if (writes_saved) *writes_saved = error ? Unlinks::kAskAgain : Unlinks::kSaved;
  ended.notify_all();
}

bool Barrier::Round::sleep_for(Duration longest) {
  const Uncancellable uncancellable;
  std::unique_lock lock(sleepers_mutex);
  return ended.wait_for(lock, longest, [this] { return done.load(); });
}

std::shared_ptr<Barrier::Round> Barrier::request() {
  const std::lock_guard lock(lock_);
  for (const auto& round : rounds_) {
    if (round->only == nullptr && !round->skips_guarded && !round->writes_saved) {
      round->unasked_at.reset();
      return round;
    }
  }
  enqueue_locked(std::make_shared<Round>(listed_));
  return rounds_.back();
}

void Barrier::enqueue_locked(std::shared_ptr<Round> round) {
  rounds_.push_back(std::move(round));
  if (!running_.exchange(true)) background_.spawn([this] { run_rounds(); });
}

void Barrier::flush() {
  host_.wait_for_barrier([] { return true; }, guard_waits_);
  Scheduler::pins().check_may_flush();
  await(*request());
}

std::shared_ptr<const std::atomic<Unlinks>> Barrier::start_saving_writes() {
  const std::lock_guard lock(lock_);
  for (const auto& round : rounds_) {
    if (round->writes_saved) return round->writes_saved;
  }
  const auto round = std::make_shared<Round>(listed_);
  round->writes_saved = std::make_shared<std::atomic<Unlinks>>(Unlinks::kUnsaved);
  enqueue_locked(round);
  return round->writes_saved;
}

void Barrier::flush_container(SavedContainer& container, std::optional<std::string> keys) {
  Scheduler::pins().check_may_flush();
  const auto round = std::make_shared<Round>(listed_);
  if (keys) {
    for (std::string_view left = *keys; !left.empty();) {
      round->unsaved.push({&container, std::string(DirtyKeys::next(left))});
    }
  } else {
    round->only = &container;
    container.count_references(1);
    {
      const std::lock_guard lock(lock_);
      enqueue_locked(round);
    }
    await(*round);
  }
  save_listed(round->unsaved, State::kDirty);
  wait_until_saved();
}

// It ends at the first sign of trouble, which only the ordinary wait can time and explain.
void Barrier::sleep_while_others_save(Round& round) {
  if (Scheduler::of_this_thread().has_tasks()) return;
  while (background_.is_relieved() && !guard_waits_.is_held_up()) {
    const Ticket saved = outbox_.saved_ticket();
    if (round.sleep_for(kLongestCallersSleep) || outbox_.saved_ticket() == saved) return;
  }
}

void Barrier::await(Round& round) {
  sleep_while_others_save(round);
  try {
    host_.wait_for_barrier([&] { return round.done.load(); }, guard_waits_);
  } catch (const Unavailable&) {
    if (waiting_for_guard_ || guard_waits_.is_held_up()) rethrow_after_guard_wait();
    throw;
  }
  if (round.error) std::rethrow_exception(round.error);
}

void Barrier::flush_unguarded(Duration patience) {
  const Instant deadline = Clock::now() + patience;
  const auto wait_a_while = [&](FunctionRef<bool()> is_done) {
    wait({.ready = is_done, .deadline = deadline});
    return Clock::now() < deadline;
  };
  queue_unguarded(wait_a_while);
  const Ticket ticket = outbox_.seal();
  wait_a_while([&] { return outbox_.is_saved(ticket); });
}

void Barrier::queue_unguarded(FunctionRef<bool(FunctionRef<bool()>)> wait_for) {
  const std::shared_ptr<Round> round = request();
  const auto is_done_or_stuck = [&] {
    return round->done || waiting_for_guard_ || waiting_for_other_heaps_;
  };
  if (wait_for(is_done_or_stuck) && !round->done) {
    // The round that waits may be an earlier one, which has not seen the latest writes.
    const auto unguarded = std::make_shared<Round>(listed_);
    unguarded->skips_guarded = true;
    {
      const std::lock_guard lock(lock_);
      enqueue_locked(unguarded);
    }
    wait_for([&] { return unguarded->done.load(); });
  }
}

void Barrier::queue_to_regain_credit(FunctionRef<bool(FunctionRef<bool()>)> wait_for) try {
  const std::shared_ptr<Round> round = request();
  if (wait_for([&] { return round->done || waiting_for_guard_ || guard_waits_.is_held_up(); })) {
    save_objects_aside(DirtyPass::Extra::kErasures);
  }
} catch (const Error&) {  // NOLINT(bugprone-empty-catch)
  // The pool is out of reach, and the round goes on.
}

void Barrier::run_rounds() {
  PinTable& pins = Scheduler::pins();
  task_pins_ = &pins;
  pins.set_guard_waits(&guard_waits_);
  const absl::Cleanup leave = [&] { pins.set_guard_waits(nullptr); };
  while (true) {
    std::shared_ptr<Round> round;
    std::vector<std::shared_ptr<SavedContainer>> unused;
    {
      const std::lock_guard lock(lock_);
      if (passes_aside_ == 0) unused.swap(kept_);
      running_ = !rounds_.empty();
      if (rounds_.empty()) {
        task_pins_ = nullptr;
        return;
      }
      round = std::move(rounds_.front());
      rounds_.pop_front();
    }
    run(*round);
  }
}

void Barrier::run(Round& round) {
  try {
    if (round.only != nullptr) {
      pass_over_dirty(round.only, round.unsaved);
    } else if (round.writes_saved) {
      save_writes(round.unsaved);
    } else {
      round.skips_guarded ? save_unguarded(round.unsaved) : save_heap(round);
    }
  } catch (...) {
    round.error = std::current_exception();
  }
  if (round.only != nullptr) round.only->count_references(-1);
  round.end();
}

bool Barrier::is_in_own_task() const { return &Scheduler::pins() == task_pins_; }

// What a barrier's own attachments write is part of that barrier.
void Barrier::note_first_plain_write() {
  &Scheduler::pins() == own_pins_ ? plain_writes_.note_in_barrier() : plain_writes_.note();
}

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
  ObjectList& unsaved = round.unsaved;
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
    if (has_young_plain_free(now)) return set_aside(erasures, now, unsaved);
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
    pass_over_dirty(nullptr, unsaved);
    save_listed(unsaved, State::kDirty);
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
void Barrier::set_aside(std::deque<ObjectList>& erasures, Instant now, ObjectList& unsaved) {
  erasures.swap(set_aside_);
  set_aside_until_ = now + kTimeToUnlink;
  if (std::ranges::all_of(erasures, &ObjectList::empty)) return;
  save_writes(unsaved);
  follow_other_heaps(erasures);
  release(erasures);
  copied_at_last_barrier_ = outbox_.copied_bytes();
}

void Barrier::save_writes(ObjectList& unsaved) {
  host_.flush_attachments();
  pass_over_dirty(nullptr, unsaved);
  save_listed(unsaved, State::kDirty);
  wait_until_saved();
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

void Barrier::save_unguarded(ObjectList& unsaved) {
  host_.flush_attachments();
  save_unguarded_objects(unsaved);
}

bool Barrier::try_save_objects_alone() try {
  if (!guard_waits_.is_held_up() && !outbox_.is_saved(outbox_.seal())) return false;
  save_objects_aside(DirtyPass::Extra::kNothing);
  wait_until_saved();
  return true;
} catch (const Error&) {
  return false;
}

void Barrier::flush_aside(SavedContainer& container,
                          FunctionRef<bool(std::string_view)> try_save_held) {
  run_aside([&](ObjectList& unsaved) {
    pass_over_dirty(&container, unsaved);
    while (!unsaved.empty()) {
      wait_for_room();
      const ListedObject object = unsaved.pop();
      const SaveRequests::Request request(container.save_requests(), object.key);
      wait_for_guard([&] {
        return request.is_met() || try_save_listed(object, State::kDirty) ||
               try_save_held(object.key);
      });
    }
  });
  wait_until_saved();
}

void Barrier::save_objects_aside(DirtyPass::Extra extra) {
  run_aside([&](ObjectList& unsaved) { save_unguarded_objects(unsaved, extra); });
}

void Barrier::run_aside(FunctionRef<void(ObjectList&)> pass) {
  {
    const std::lock_guard lock(lock_);
    ++passes_aside_;
  }
  const absl::Cleanup end = [this] {
    std::vector<std::shared_ptr<SavedContainer>> unused;
    const std::lock_guard lock(lock_);
    if (--passes_aside_ == 0 && !running_) unused.swap(kept_);
  };
  ObjectList unsaved(listed_);
  pass(unsaved);
}

void Barrier::save_unguarded_objects(ObjectList& unsaved, DirtyPass::Extra extra) {
  pass_over_dirty(nullptr, unsaved, extra);
  while (!unsaved.empty()) {
    wait_for_room();
    try_save_listed(unsaved.pop(), State::kDirty);
  }
}

void Barrier::release(std::deque<ObjectList>& erasures) {
  ObjectList last(listed_);
  for (ObjectList& list : erasures) save_listed(list, State::kHeld, &last);
  wait_until_saved();
  if (last.empty()) return;
  save_listed(last, State::kHeld);
  wait_until_saved();
}

void Barrier::pass_over_dirty(const SavedContainer* only, ObjectList& unsaved,
                              DirtyPass::Extra extra) {
  ObjectList later(listed_);
  {
    std::unique_lock alone(pass_mutex_, std::defer_lock);
    wait_for([&] { return alone || alone.try_lock(); });
    pass_.start(only, extra, Clock::now());
    const absl::Cleanup finish = [&] {
      pass_.finish(later);
      const std::lock_guard lock(lock_);
      unsaved.swap(moved_);
    };
    const Instant started = Clock::now();
    const bool has_keepers = background_.roster().has_keepers(started);
    const auto duty = [&] {
      if (background_.is_relieved()) return DirtyPass::Duty::kOnlyNeglected;
      if (!has_keepers) return DirtyPass::Duty::kEverything;
      const bool program_goes_on =
          background_.jobs_worked_at() >=
          std::max(started + kLongestBurst, Clock::now() - kLullInEviction);
      return program_goes_on && held_.bytes() == 0 ? DirtyPass::Duty::kWhatIsDue
                                                   : DirtyPass::Duty::kEverything;
    };
    while (true) {
      pass_.advance(duty(), Clock::now());
      if (pass_.is_done()) break;
      save_some_moved(later);
      yield();
      wait_for([&] {
        const Instant now = Clock::now();
        pass_.revise_pressure(now);
        return pass_.is_done() ||
               (outbox_.has_room(Saver::kBarrier) && (pass_.has_work(duty(), now) || has_moved()));
      });
    }
  }
  // In one list, so that a guard on one of them holds up none of the others.
  while (!later.empty()) unsaved.push(later.pop());
}

bool Barrier::has_moved() {
  const std::unique_lock lock(lock_, std::try_to_lock);
  return lock && !moved_.empty();
}

// No more than the pass itself saves at a time, so that the pass still ends.
void Barrier::save_some_moved(ObjectList& later) {
  ObjectList some(listed_);
  {
    const std::lock_guard lock(lock_);
    while (!moved_.empty() && some.objects().size() < kEntriesPerTurn) some.push(moved_.pop());
  }
  for (std::size_t done = 0; !some.empty(); ++done) {
    if (done % kObjectsToWarm == 0) warm(some);
    wait_for_room();
    ListedObject object = some.pop();
    if (!try_save_listed(object, State::kDirty)) later.push(std::move(object));
  }
}

// Starts the cache misses of the first few: all their slots, and then all their entries.
void Barrier::warm(const ObjectList& list) const {
  const Index& index = store_.index;
  std::array<std::uint64_t, kObjectsToWarm> hashes{};
  const std::size_t count = std::min(list.objects().size(), hashes.size());
  for (std::size_t i = 0; i < count; ++i) {
    const ListedObject& object = list.objects()[i];
    hashes[i] = object.container->hash(object.key);
    index.prefetch_change(hashes[i]);
  }
  for (const std::uint64_t hash : std::span(hashes).first(count)) {
    const std::uint64_t content = index.peek(hash);
    if (content != 0 && !Index::is_fetch(content))
      prefetch_for_write(&index.entry_of(content)->state);
  }
}

// Objects that are being written go to the back. Only when all that are left are, it waits for one.
void Barrier::save_listed(ObjectList& list, std::uint32_t wanted_state, ObjectList* put_off) {
  const auto try_first = [&] { return try_save_listed(list.objects().front(), wanted_state); };
  for (std::size_t done = 0, busy = 0; !list.empty(); ++done) {
    if (done % kEntriesPerTurn == kEntriesPerTurn - 1) yield();
    if (done % kObjectsToWarm == 0) warm(list);
    if (put_off != nullptr && list.objects().front().container == released_last_) {
      put_off->push(list.pop());
      busy = 0;
      continue;
    }
    wait_for_room();
    if (busy == list.objects().size()) {
      const ListedObject& first = list.objects().front();
      const SaveRequests::Request request(first.container->save_requests(), first.key);
      wait_for_guard([&] { return request.is_met() || try_first(); });
    } else if (!try_first()) {
      list.push(list.pop());
      ++busy;
      continue;
    }
    busy = 0;
    const ListedObject saved = list.pop();
    if (wanted_state == State::kHeld) saved.container->on_erasure_released();
  }
}

// False if the object is being written.
bool Barrier::try_save_listed(const ListedObject& object, std::uint32_t wanted_state) {
  SavedContainer& container = *object.container;
  const std::uint64_t hash = container.hash(object.key);
  const HazardScope hazard(Scheduler::pins().lookup_slot());
  Entry* entry = store_.protect_surely(hash, container.index(), object.key, hazard.slot());
  if (entry == nullptr) return true;
  if (wanted_state == State::kDirty && !entry->has(State::kDirty | State::kDead)) return true;
  if (!try_share(*entry)) return false;
  // An erasure with another serial number came after this barrier began. If a write has cancelled
  // the erasure, that write is saved in its place.
  const bool due =
      wanted_state == State::kHeld && entry->has(State::kHeld) && entry->ticket == object.serial;
  container.save(*entry, hash, Saver::kBarrier, !due);
  unshare(*entry);
  return true;
}

// A barrier has no deadline, though its callers have. It ends early only if the heap is lost.
void Barrier::wait_for(FunctionRef<bool()> ready) {
  if (!is_in_own_task()) return host_.wait_for_barrier(ready, GuardWaits());
  wait_until([&] { return outbox_.has_failed() || ready(); });
  if (outbox_.has_failed()) std::rethrow_exception(outbox_.failure());
}

// The guard may last long, so rounds that wait for none go ahead meanwhile. It is the only
// thing in the way once all that was queued before is saved.
void Barrier::wait_for_guard(FunctionRef<bool()> try_save) {
  const Ticket queued = outbox_.seal();
  GuardWaits callers_own;
  const GuardWaits::Wait shown(is_in_own_task() ? &guard_waits_ : &callers_own);
  const auto try_or_show = [&] {
    if (try_save()) return true;
    if (outbox_.is_saved(queued)) shown.note_still_held();
    return false;
  };
  if (!is_in_own_task()) {
    try {
      return host_.wait_for_barrier(try_or_show, callers_own);
    } catch (const Unavailable&) {
      rethrow_after_guard_wait();
    }
  }
  waiting_for_guard_ = true;
  const absl::Cleanup done_waiting = [this] { waiting_for_guard_ = false; };
  while (true) {
    std::shared_ptr<Round> other;
    wait_for([&] {
      return other || try_or_show() || (other = take_round_that_may_pass(/*waits_for_guard=*/true));
    });
    if (!other) return;
    shown.look_away();
    run(*other);
  }
}

std::shared_ptr<Barrier::Round> Barrier::take_round_that_may_pass(bool waits_for_guard) {
  const std::lock_guard lock(lock_);
  const auto found = std::ranges::find_if(rounds_, [&](const auto& round) {
    return round->only != nullptr || round->skips_guarded ||
           (round->writes_saved && !waits_for_guard);
  });
  if (found == rounds_.end()) return nullptr;
  std::shared_ptr<Round> round = std::move(*found);
  rounds_.erase(found);
  return round;
}

void Barrier::rethrow_after_guard_wait() {
  if (!outbox_.is_saved(outbox_.seal())) throw;
  throw_held_up_by_guard();
}

void Barrier::throw_held_up_by_guard() {
  throw Unavailable(
      "saving has waited out the heap's timeout for a write guard or an update in another thread "
      "or task; the pool is not at fault, and nothing was lost");
}

void Barrier::wait_for_room() {
  wait_for([&] { return outbox_.has_room(Saver::kBarrier); });
}

void Barrier::wait_until_saved() {
  const Ticket ticket = outbox_.seal();
  wait_for([&] { return outbox_.is_saved(ticket); });
}

void Barrier::keep_through_round(std::shared_ptr<SavedContainer> container) {
  const std::lock_guard lock(lock_);
  if (running_ || passes_aside_ != 0) kept_.push_back(std::move(container));
}

// The pass has already dealt with an object that is reported after it has ended.
void Barrier::save_by_key(SavedContainer& container, std::string_view key) {
  const std::lock_guard lock(lock_);
  if (pass_.is_on()) moved_.push({&container, std::string(key)});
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
    request();
  } else if (is_due && (!awaits_unlinks || now >= set_aside_until_)) {
    const auto round = std::make_shared<Round>(listed_);
    round->unasked_at = now;
    const std::lock_guard lock(lock_);
    enqueue_locked(round);
  }
  return true;
}

}  // namespace farheap::runtime
