// A barrier's rounds, and how callers wait for them.
#include "runtime/write_back/barrier.hpp"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <chrono>
#include <iterator>
#include <mutex>
#include <utility>

#include "base/check.hpp"
#include "base/pause_point.hpp"
#include "base/uncancellable.hpp"
#include "farheap/errors.hpp"
#include "runtime/tasks/scheduler.hpp"
#include "runtime/write_back/dirty_keys.hpp"

namespace farheap::runtime {
namespace {

constexpr Duration kLongestCallersSleep = std::chrono::milliseconds(100);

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
    *outcome = error ? Unlinks::kAskAgain : Unlinks::kSaved;
  }
  ended.notify_all();
}

bool Barrier::Round::sleep_for(Duration longest) {
  const Uncancellable uncancellable;
  std::unique_lock lock(sleepers_mutex);
  return ended.wait_for(lock, longest, [this] { return has_ended(); });
}

std::shared_ptr<Barrier::Round> Barrier::request(Scope scope, SavedContainer* container) {
  const std::lock_guard lock(lock_);
  for (const auto& round : rounds_) {
    if (round->flush.scope == scope && container == nullptr) {
      round->unasked_at.reset();
      return round;
    }
  }
  if (container != nullptr) container->count_references(1);
  enqueue_locked(std::make_shared<Round>(Flush{scope, container}, listed_));
  return rounds_.back();
}

void Barrier::enqueue_locked(std::shared_ptr<Round> round) {
  rounds_.push_back(std::move(round));
  if (!running_.exchange(true)) background_.spawn([this] { run_rounds(); });
}

std::shared_ptr<const std::atomic<Unlinks>> Barrier::start(Scope scope) {
  FARHEAP_CHECK(scope == Scope::kEverything || scope == Scope::kWrites);
  return request(scope)->outcome;
}

void Barrier::flush(const Flush& wanted) {
  if (wanted.runs_aside()) return flush_aside(wanted);
  if (wanted.scope == Scope::kContainer) return flush_container(wanted);
  if (wanted.scope == Scope::kUnguarded) return flush_unguarded();
  host_.wait_for_barrier([] { return true; }, guard_waits_);
  Scheduler::pins().check_may_flush();
  await(*request(wanted.scope));
}

void Barrier::flush_container(const Flush& wanted) {
  Scheduler::pins().check_may_flush();
  ObjectList unsaved(listed_);
  if (wanted.keys) {
    for (std::string_view left = *wanted.keys; !left.empty();) {
      unsaved.push({wanted.container, std::string(DirtyKeys::next(left))});
    }
  } else {
    const std::shared_ptr<Round> round = request(Scope::kContainer, wanted.container);
    await(*round);
    unsaved.swap(round->unsaved);
  }
  save_leftovers(wanted, unsaved);
  wait_until_saved();
}

void Barrier::flush_unguarded() {
  const std::shared_ptr<Round> whole = request(Scope::kEverything);
  host_.wait_for_task(
      [&] { return whole->has_ended() || waiting_for_guard_ || waiting_for_other_heaps_; },
      nullptr);
  if (!whole->has_ended()) {
    // The round that waits may be an earlier one, which has not seen the latest writes.
    const std::shared_ptr<Round> unguarded = request(Scope::kUnguarded);
    host_.wait_for_task([&] { return unguarded->has_ended(); }, nullptr);
  }
  host_.save_queued();
}

void Barrier::flush_aside(const Flush& wanted) {
  {
    const std::lock_guard lock(lock_);
    ++passes_aside_;
  }
  const absl::Cleanup end = [this] {
    std::vector<std::shared_ptr<SavedContainer>> unused;
    const std::lock_guard lock(lock_);
    if (--passes_aside_ == 0 && !running_) unused.swap(kept_);
  };
  save_dirty(wanted);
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
    host_.wait_for_barrier([&] { return round.has_ended(); }, guard_waits_);
  } catch (const Unavailable&) {
    if (waiting_for_guard_ || guard_waits_.is_held_up()) rethrow_after_guard_wait();
    throw;
  }
  if (round.error) std::rethrow_exception(round.error);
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
  if (round.flush.scope == Scope::kContainer) return run_for_containers(round);
  try {
    round.flush.scope == Scope::kEverything ? save_heap(round) : save_writes(round.flush);
  } catch (...) {
    round.error = std::current_exception();
  }
  round.end();
}

// A pass looks at all that is dirty, so one for each of many containers would take time in the
// square of their number. Each caller still gets only its own leftovers, and so waits for no guard
// in another container.
void Barrier::run_for_containers(Round& first) {
  const std::vector<std::shared_ptr<Round>> sharers = take_rounds_of_containers();
  pause_point("containers.pass_due");
  const auto for_each_round = [&](const auto& visit) {
    visit(first);
    for (const auto& round : sharers) visit(*round);
  };
  std::exception_ptr error;
  try {
    ObjectList unsaved(listed_);
    pass_over_dirty(first.flush, unsaved, sharers);
    while (!unsaved.empty()) {
      const ListedObject object = unsaved.pop();
      for_each_round([&](Round& round) {
        if (round.flush.container == object.container) round.unsaved.push(object);
      });
    }
  } catch (...) {
    error = std::current_exception();
  }
  for_each_round([&](Round& round) {
    round.error = error;
    round.flush.container->count_references(-1);
    round.end();
  });
}

std::vector<std::shared_ptr<Barrier::Round>> Barrier::take_rounds_of_containers() {
  const auto is_wanted = [](const auto& round) { return round->flush.scope == Scope::kContainer; };
  std::vector<std::shared_ptr<Round>> taken;
  const std::lock_guard lock(lock_);
  std::ranges::copy_if(rounds_, std::back_inserter(taken), is_wanted);
  std::erase_if(rounds_, is_wanted);
  return taken;
}

// The caller of an unguarded round does its own waiting.
void Barrier::save_writes(const Flush& wanted) {
  host_.flush_attachments();
  save_dirty(wanted);
  if (!wanted.skips_guarded()) wait_until_saved();
}

bool Barrier::is_in_own_task() const { return &Scheduler::pins() == task_pins_; }

// What a barrier's own attachments write is part of that barrier.
void Barrier::note_first_plain_write() {
  &Scheduler::pins() == own_pins_ ? plain_writes_.note_in_barrier() : plain_writes_.note();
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
  const Ticket queued = outbox_.send_all();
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
    return round->flush.scope != Scope::kEverything &&
           (round->flush.scope != Scope::kWrites || !waits_for_guard);
  });
  if (found == rounds_.end()) return nullptr;
  std::shared_ptr<Round> round = std::move(*found);
  rounds_.erase(found);
  return round;
}

void Barrier::rethrow_after_guard_wait() {
  if (!outbox_.is_saved(outbox_.send_all())) throw;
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
  const Ticket ticket = outbox_.send_all();
  wait_for([&] { return outbox_.is_saved(ticket); });
}

void Barrier::keep_through_round(std::shared_ptr<SavedContainer> container) {
  const std::lock_guard lock(lock_);
  if (running_ || passes_aside_ != 0) kept_.push_back(std::move(container));
}

}  // namespace farheap::runtime
