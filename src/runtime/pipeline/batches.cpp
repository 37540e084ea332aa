#include "runtime/pipeline/batches.hpp"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "base/uncancellable.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"
#include "runtime/heap/upkeep.hpp"
#include "runtime/interface/dropped_writes.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {

Batches::Batches(const ObjectSpace& handle, const detail::VisitorCalls& calls, const void* visitor,
                 const std::shared_ptr<KeyLines>& lines_of_loop)
    : space_(core_of(handle)),
      heap_(space_.heap()),
      thread_number_(Caller::current().thread_number()),
      membership_(handle, calls, visitor, thread_number_),
      is_in_loop_(lines_of_loop != nullptr),
      lines_(is_in_loop_ ? lines_of_loop : std::make_shared<KeyLines>()),
      settled_(*lines_, *this),
      dispatcher_(space_, heap_.deal(), membership_, settled_),
      errands_(space_, membership_, calls, Scheduler::pins().thread()),
      stragglers_(handle, calls, visitor, settled_) {}

// Only `exit` leaves any.
Batches::~Batches() {
  for (KeyLines::Place* place : lines_->all_of(*this)) lines_->leave(*place);
}

bool Batches::follows_dropped_write(const detail::VisitBatch& batch) const {
  return std::ranges::any_of(batch.requests, [this](const detail::VisitRequest& request) {
    const DroppedWrites::Use use{.space = &space_, .key = request.key, .lines = lines_.get()};
    if (!is_in_loop_) DroppedWrites::await(use);
    return is_in_loop_ && DroppedWrites::precede(use);
  });
}

[[gnu::flatten]] void Batches::enter_lines(std::span<detail::VisitRequest> requests) {
  for (detail::VisitRequest& request : requests) {
    const std::uint64_t hash = request.key.size() == kShortKeyBytes
                                   ? space_.hash({request.key.data(), kShortKeyBytes})
                                   : space_.hash(request.key);
    request.line = KeyLines::line_of(space_, hash);
    lines_->expect(request.line);
  }
  for (detail::VisitRequest& request : requests) lines_->enter(request, request.line, *this);
}

void Batches::start(detail::VisitBatch& batch) {
  space_.check_open();
  for (const detail::VisitRequest& request : batch.requests) {
    if (request.key.size() > kMaxKeyBytes) [[unlikely]]
      check_sizes(request.key, 0);
  }
  batch.follows_dropped_write = DroppedWrites::may_precede_any() && follows_dropped_write(batch);
  batch.unfinished = batch.requests.size();
  batch.has_timed_out = batch.has_expired = false;
  if (batch.requests.empty()) return settled_.batches.push_back(&batch);
  lines_->reserve(batch.requests.size());
  if (batch.follows_dropped_write) [[unlikely]] {
    stragglers_.note_behind_dropped_writes(batch);
    enter_lines(batch.requests);
    for (detail::VisitRequest& request : batch.requests) settled_.give_up(request);
    return;
  }
  unsent_.push_back(batch.requests);
  enter_lines(batch.requests);
}

void Batches::start_in_turn(detail::PlaceInLine& place) {
  auto& request = static_cast<detail::VisitRequest&>(place);
  if (request.batch->follows_dropped_write) [[unlikely]]
    return settled_.give_up(request);
  unsent_.emplace_back(&request, 1);
}

// It goes by the time of the last turn, so that nothing is overdue for the thread's own absence.
void Batches::settle() {
  // Once it is closed, the ordinary calls say why.
  space_.is_open() ? dispatcher_.settle(turn_began_, false) : give_up_all();
  stragglers_.take_on_given_up();
  if (!is_in_loop_) stragglers_.poll();  // A loop runs them, since one of its own may end this.
}

void Batches::give_up_all() {
  dispatcher_.settle(turn_began_, true);
  for (; !unsent_.empty(); unsent_.pop_front()) {
    for (detail::VisitRequest& request : unsent_.front()) settled_.give_up(request);
  }
}

void Batches::expire(detail::VisitBatch& batch) {
  batch.has_expired = true;
  stragglers_.cut_short(batch);
}

// Each step may move an expired visit to where a later step finds it.
void Batches::withdraw_expired() {
  dispatcher_.withdraw_expired();
  settled_.drop_expired_in_line();
  for (const std::span<detail::VisitRequest> requests : std::exchange(unsent_, {})) {
    if (!requests.front().batch->has_expired) {
      unsent_.push_back(requests);
      continue;
    }
    for (detail::VisitRequest& request : requests) settled_.try_expire(request);
  }
  settled_.drop_expired(settled_.given_up);
}

detail::VisitBatch* Batches::take_finished() {
  if (handed_over_ < settled_.batches.size()) {
    stragglers_.forget(*settled_.batches[handed_over_]);
    return settled_.batches[handed_over_++];
  }
  settled_.batches.clear();
  handed_over_ = 0;
  return nullptr;
}

Turn Batches::attend() {
  const Instant now = Clock::now();
  Roster& roster = heap_.engine().roster();
  const Roster::View& view = roster.attend(thread_number_, now);
  dispatcher_.follow(view, now);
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

  errands_.expect_more();  // Those that have come since the last turn load while this sends.
  Turn turn = attend();
  turn_began_ = turn.now;
  dispatch();
  // A reply's visits are older than any that are still to be collected.
  bool worked = errands_.take_due_replies();
  if (worked) {
    errands_.serve(turn);
    errands_.expect_more();
  }
  errands_.collect();
  worked |= errands_.serve(turn);
  if (worked) {
    was_idle_ = false;
    turn = attend();
  }

  const bool replied = errands_.exchange(turn);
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

bool Batches::has_own_work() const {
  return !unsent_.empty() || !dispatcher_.is_empty() || handed_over_ < settled_.batches.size();
}

bool Batches::rest() {
  if (has_own_work()) {
    yield();
    return true;
  }
  step_out();
  const std::size_t tasks = stragglers_.tasks();
  wait_until([&] { return has_own_work() || tasks == 0 || stragglers_.tasks() != tasks; });
  return has_own_work() || stragglers_.any();
}

void Batches::step_out() { heap_.engine().roster().step_out(Clock::now()); }

void Batches::fall_asleep() {
  step_out();
  heap_.fetcher().reader().leave_lane(thread_number_, Clock::now());
}

}  // namespace farheap::runtime
