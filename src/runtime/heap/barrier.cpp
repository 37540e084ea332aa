#include "runtime/heap/barrier.hpp"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <chrono>
#include <iterator>
#include <utility>

#include "base/pause_point.hpp"
#include "farheap/errors.hpp"
#include "runtime/heap/open_heap.hpp"
#include "runtime/heap/space.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLongestHold = 200ms;
// A barrier may be waiting for something that a paced caller holds.
constexpr Duration kLongestPace = 1ms;
// The lists of held erasures and moved objects lie outside the budget, so they are kept small.
constexpr std::size_t kBudgetBytesPerListedObject = 8192;
constexpr std::size_t kEntriesPerTurn = 512;
constexpr std::size_t kObjectsToWarm = 16;

}  // namespace

std::shared_ptr<Barrier::Round> Barrier::request() {
  const std::lock_guard lock(lock_);
  if (!next_round_) next_round_ = std::make_shared<Round>();
  if (!running_.exchange(true)) heap_.engine().background().spawn([this] { run_rounds(); });
  return next_round_;
}

void Barrier::check_may_flush() {
  if (Scheduler::pins().write_pins() != 0) {
    throw UsageError(
        "a flush cannot start while the caller holds a write guard, and neither can size(), "
        "iteration or remove_root(), which flush; release the guard first");
  }
}

void Barrier::flush() {
  heap_.check_owned();
  check_may_flush();
  const std::shared_ptr<Round> round = request();
  heap_.wait_for_pool([&] { return round->done.load(); });
  heap_.check_owned();
  if (round->error) std::rethrow_exception(round->error);
}

void Barrier::flush_unguarded(Duration patience, FunctionRef<bool()> give_up) {
  const Instant deadline = Clock::now() + patience;
  const std::shared_ptr<Round> round = request();
  wait({.ready = [&] { return round->done || waiting_for_guard_ || give_up(); },
        .deadline = deadline});
  const Ticket ticket = heap_.outbox().seal();
  wait({.ready = [&] { return heap_.outbox().is_saved(ticket) || give_up(); },
        .deadline = deadline});
}

void Barrier::run_rounds() {
  while (true) {
    std::shared_ptr<Round> round;
    std::vector<std::shared_ptr<Space>> unused;
    {
      const std::lock_guard lock(lock_);
      unused.swap(kept_);
      round.swap(next_round_);
      running_ = round != nullptr;
    }
    if (!round) return;
    try {
      run_round();
    } catch (...) {
      round->error = std::current_exception();
    }
    round->done = true;
  }
}

// This barrier covers the erasures that came before, and those that its attachments make. One that
// another thread makes meanwhile may follow a change, such as a pop, that its container will not
// write until the next barrier.
void Barrier::run_attachments() {
  covered_count_ += held_.take(covered_);
  own_pins_ = &Scheduler::pins();
  const absl::Cleanup disown = [this] { own_pins_ = nullptr; };
  flush_attachments();
}

void Barrier::flush_attachments() {
  for (const auto& space : heap_.spaces().all()) {
    const auto attachment = space->is_flushed() ? space->attachment() : nullptr;
    if (attachment) attachment->before_flush();
  }
}

void Barrier::run_round() {
  run_attachments();
  std::vector<Object> erasures = std::exchange(covered_, {});
  const absl::Cleanup uncount = [this] { held_.forget(std::exchange(covered_count_, 0)); };
  const absl::Cleanup settle = [this, deposits = heap_.table_deposits().take()] {
    if (!deposits.empty()) heap_.session().settle(deposits);
  };
  pause_point("flush.started");
  save_dirty();
  pause_point("flush.queued");
  wait_until_saved();
  pause_point("flush.saved");
  if (erasures.empty()) return;
  save_listed(erasures, State::kHeld);
  for (const Object& erasure : erasures) erasure.space->count_references(-1);
  wait_until_saved();
}

void Barrier::save_dirty() {
  std::vector<Object> later;
  {
    pass_.start();
    const absl::Cleanup finish = [&] {
      std::ranges::move(pass_.finish(), std::back_inserter(later));
    };
    for (pass_.advance(kEntriesPerTurn); !pass_.is_done(); pass_.advance(kEntriesPerTurn)) {
      save_some_moved(later);
      yield();
      wait_for([&] { return pass_.is_done() || is_time_to_copy(); });
    }
  }
  {
    const std::lock_guard lock(lock_);
    std::ranges::move(std::exchange(moved_, {}), std::back_inserter(later));
    moved_count_ = 0;
  }
  save_listed(std::move(later), State::kDirty);
}

// Only this thread can send, so while there is enough to send it leaves the copying to helpers.
bool Barrier::is_time_to_copy() const {
  const Outbox& outbox = heap_.outbox();
  return outbox.has_room(Saver::kBarrier) &&
         !(outbox.has_unsent() && pass_.wants_help(Clock::now()) &&
           heap_.engine().write_back().is_half_full(Saver::kBarrier));
}

// No more than the pass itself saves in a turn, so that the pass still ends.
void Barrier::save_some_moved(std::vector<Object>& later) {
  std::vector<Object> some;
  {
    const std::lock_guard lock(lock_);
    const auto first = moved_.end() - std::min<std::ptrdiff_t>(std::ssize(moved_), kEntriesPerTurn);
    some.assign(std::make_move_iterator(first), std::make_move_iterator(moved_.end()));
    moved_.erase(first, moved_.end());
    moved_count_ = moved_.size();
  }
  for (Object& object : some) {
    wait_for([&] { return heap_.outbox().has_room(Saver::kBarrier); });
    if (!try_save_listed(object, State::kDirty)) later.push_back(std::move(object));
  }
}

// Starts the cache misses of the first few: all their slots, and then all their entries.
void Barrier::warm(std::span<const Object> objects) const {
  const Index& index = heap_.engine().store().index;
  objects = objects.first(std::min(objects.size(), kObjectsToWarm));
  for (const Object& object : objects) index.prefetch_change(object.space->hash(object.key));
  for (const Object& object : objects) {
    const std::uint64_t content = index.peek(object.space->hash(object.key));
    if (content != 0 && !Index::is_fetch(content))
      prefetch_for_write(&index.entry_of(content)->state);
  }
}

void Barrier::save_listed(std::vector<Object> objects, std::uint32_t wanted_state) {
  while (!objects.empty()) {
    std::vector<Object> busy;
    for (std::size_t i = 0; i < objects.size(); ++i) {
      if (i % kEntriesPerTurn == kEntriesPerTurn - 1) yield();
      if (i % kObjectsToWarm == 0) warm(std::span(objects).subspan(i));
      wait_for([&] { return heap_.outbox().has_room(Saver::kBarrier); });
      if (!try_save_listed(objects[i], wanted_state)) busy.push_back(std::move(objects[i]));
    }
    if (busy.empty()) return;
    heap_.outbox().seal();
    waiting_for_guard_ = true;
    const absl::Cleanup done_waiting = [this] { waiting_for_guard_ = false; };
    wait_for([&] { return try_save_listed(busy.back(), wanted_state); });
    busy.pop_back();
    objects = std::move(busy);
  }
}

// False if the object is being written.
bool Barrier::try_save_listed(const Object& object, std::uint32_t wanted_state) {
  const std::uint64_t hash = object.space->hash(object.key);
  const HazardScope hazard(Scheduler::pins().lookup_slot());
  Entry* entry =
      heap_.engine().store().protect_surely(hash, object.space->index(), object.key, hazard.slot());
  if (entry == nullptr) return true;
  if (wanted_state == State::kDirty && !entry->has(State::kDirty | State::kDead)) return true;
  if (!try_share(*entry)) return false;
  // An erasure with another serial number came after this barrier began. If a write has cancelled
  // the erasure, that write is saved in its place.
  const bool due =
      wanted_state == State::kHeld && entry->has(State::kHeld) && entry->ticket == object.serial;
  object.space->save(*entry, hash, Saver::kBarrier, !due);
  unshare(*entry);
  return true;
}

// A barrier has no deadline, though its callers have. It ends early only if the heap is lost.
void Barrier::wait_for(FunctionRef<bool()> ready) {
  const Outbox& outbox = heap_.outbox();
  wait_until([&] { return outbox.has_failed() || ready(); });
  if (outbox.has_failed()) std::rethrow_exception(outbox.failure());
}

void Barrier::wait_until_saved() {
  const Ticket ticket = heap_.outbox().seal();
  wait_for([&] { return heap_.outbox().is_saved(ticket); });
}

void Barrier::keep_through_round(std::shared_ptr<Space> space) {
  const std::lock_guard lock(lock_);
  if (running_) kept_.push_back(std::move(space));
}

void Barrier::save_by_key(Space& space, std::string_view key) {
  const std::lock_guard lock(lock_);
  moved_.push_back({&space, std::string(key)});
  moved_count_ = moved_.size();
}

void Barrier::pace_moves(Space& space) {
  const auto eased = [&] { return moved_count_ < most_listed() || heap_.outbox().has_failed(); };
  if (eased()) return;
  const PacedTime paced(space);
  wait({.ready = eased, .deadline = Clock::now() + kLongestPace});
}

std::uint32_t Barrier::hold_erasure(Space& space, std::string_view key, PinTable& pins) {
  const std::uint32_t thread = pins.thread().thread_number();
  const std::uint32_t serial = held_.next_serial(thread);
  space.count_references(1);
  if (&pins == own_pins_) {
    covered_.push_back({&space, std::string(key), serial});
    space.mark_unsaved();
    return serial;
  }
  // An open write may be the one that unlinks this object.
  pins.after_writes([this, thread,
                     alive = pins.write_pins() > 1 ? heap_.shared_from_this() : nullptr,
                     erasure = Object{&space, std::string(key), serial}]() mutable {
    if (heap_.is_inherited()) return;
    Space& erased_from = *erasure.space;
    held_.add(std::move(erasure), thread);
    erased_from.mark_unsaved();
    heap_.engine().background().keep_awake(heap_);
  });
  return serial;
}

std::size_t Barrier::most_listed() const {
  return heap_.engine().store().arena.limit_bytes() / kBudgetBytesPerListedObject;
}

void Barrier::pace_erasures(Space& space) {
  if (held_.count() < 2 * most_listed() || Scheduler::pins().write_pins() != 0) return;
  const PacedTime paced(space);
  const auto eased = [&] {
    return held_.count() < 2 * most_listed() || heap_.outbox().has_failed();
  };
  wait({.ready = eased, .deadline = Clock::now() + kLongestPace});
}

bool Barrier::tick(Instant now) {
  const std::size_t held = held_.count();
  if (held == 0 || running_ || heap_.outbox().has_failed()) {
    held_since_ = Instant::max();
    return running_;
  }
  held_since_ = std::min(held_since_, now);
  if (held >= most_listed() || now - held_since_ >= kLongestHold) request();
  return true;
}

}  // namespace farheap::runtime
