#include "runtime/pipeline/batches.hpp"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "base/bits.hpp"
#include "base/uncancellable.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"
#include "runtime/heap/upkeep.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {

Batches::Batches(const ObjectSpace& handle, const detail::VisitorCalls& calls, const void* visitor)
    : space_(core_of(handle)),
      heap_(space_.heap()),
      thread_number_(Caller::current().thread_number()),
      membership_(handle, calls, visitor, thread_number_),
      dispatcher_(space_, heap_.deal(), membership_),
      errands_(space_, membership_, calls, Scheduler::pins().thread()),
      stragglers_(handle, calls, visitor, settled_) {}

void Batches::start(detail::VisitBatch& batch) {
  space_.check_open();
  for (const detail::VisitRequest& request : batch.requests) {
    if (request.key.size() > kMaxKeyBytes) [[unlikely]]
      check_sizes(request.key, 0);
  }
  batch.unfinished = batch.requests.size();
  batch.has_timed_out = batch.has_expired = false;
  batch.requests.empty() ? settled_.batches.push_back(&batch) : unsent_.push_back(batch.requests);
}

// It goes by the time of the last turn, so that nothing is overdue for the thread's own absence.
void Batches::settle() {
  // Once it is closed, the ordinary calls say why.
  space_.is_open() ? dispatcher_.settle(turn_began_, false, settled_) : give_up_all();
  stragglers_.poll();
}

void Batches::give_up_all() {
  dispatcher_.settle(turn_began_, true, settled_);
  for (; !unsent_.empty(); unsent_.pop_front()) {
    for (detail::VisitRequest& request : unsent_.front()) settled_.given_up.push_back(&request);
  }
}

void Batches::expire(detail::VisitBatch& batch) {
  batch.has_expired = true;
  stragglers_.cut_short(batch);
}

void Batches::withdraw_expired() {
  std::erase_if(unsent_, [this](std::span<detail::VisitRequest> requests) {
    return std::ranges::all_of(requests, [this](auto& each) { return settled_.try_expire(each); });
  });
  dispatcher_.withdraw_expired(settled_);
  settled_.drop_expired(settled_.given_up);
}

detail::VisitBatch* Batches::take_finished() {
  if (handed_over_ < settled_.batches.size()) return settled_.batches[handed_over_++];
  settled_.batches.clear();
  handed_over_ = 0;
  return nullptr;
}

Turn Batches::attend() {
  const Instant now = Clock::now();
  Roster& roster = heap_.engine().roster();
  const Roster::View& view = roster.attend(thread_number_, now);
  dispatcher_.follow(view, roster.partitions(), now);
  return {now, thread_number_, view.kept | view.stood_in_for, was_idle_};
}

void Batches::dispatch() {
  for (std::size_t room = Dispatcher::kMostQueued;
       room != 0 && !unsent_.empty() && dispatcher_.has_room();) {
    std::span<detail::VisitRequest>& requests = unsent_.front();
    const std::size_t count = std::min(room, requests.size());
    dispatcher_.queue(requests.first(count));
    room -= count;
    requests = requests.subspan(count);
    if (requests.empty()) unsent_.pop_front();
  }
  dispatcher_.send();
}

bool Batches::take_turn() {
  if (!space_.is_open() || std::exchange(is_in_turn_, true)) return false;
  const absl::Cleanup end_turn = [this] { is_in_turn_ = false; };
  const Uncancellable uncancellable;
  const std::uint64_t itself = only_bit(membership_.index());

  Turn turn = attend();
  turn_began_ = turn.now;
  errands_.collect(~itself);
  dispatch();
  errands_.collect(itself);
  bool worked = errands_.serve(turn);
  if (worked) {
    was_idle_ = false;
    turn = attend();
  }

  const bool replied = heap_.fetcher().exchange(turn);
  errands_.collect_arrivals();
  if (errands_.serve(turn) || replied) {
    worked = true;
    was_idle_ = false;
    turn = attend();
  }

  const bool kept_up = do_upkeep(heap_, turn);
  errands_.expect_more();
  dispatcher_.expect_outcomes();
  was_idle_ = !worked;
  return worked || kept_up;
}

bool Batches::rest() {
  const auto has_own_work = [this] {
    return !unsent_.empty() || !dispatcher_.is_empty() || handed_over_ < settled_.batches.size();
  };
  if (has_own_work()) {
    yield();
    return true;
  }
  step_out();
  wait_until([&] { return has_own_work() || !stragglers_.any(); });
  return has_own_work();
}

void Batches::step_out() { heap_.engine().roster().step_out(Clock::now()); }

void Batches::fall_asleep() {
  step_out();
  heap_.fetcher().reader().leave_lane(thread_number_, Clock::now());
}

}  // namespace farheap::runtime
