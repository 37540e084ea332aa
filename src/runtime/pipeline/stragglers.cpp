#include "runtime/pipeline/stragglers.hpp"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <exception>
#include <mutex>
#include <string>
#include <utility>

#include "base/fork.hpp"
#include "farheap/errors.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"
#include "runtime/interface/dropped_writes.hpp"
#include "runtime/interface/space.hpp"
#include "runtime/pipeline/visitor_call.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {
namespace {

constexpr std::size_t kStragglersFetchedTogether = 16;

VisitOutcome outcome_of(detail::VisitRequest& request, FunctionRef<void()> call) try {
  call();
  return VisitOutcome::kVisited;
} catch (...) {
  request.batch->note_error(std::current_exception());
  return VisitOutcome::kFailed;
}

}  // namespace

auto Stragglers::Crew::stand_by_for(auto step) {
  --working;
  decltype(step()) result;
  std::exception_ptr error;
  try {
    result = step();
  } catch (...) {
    error = std::current_exception();
  }
  int others = working;
  do {
    if (others == kDismissed) throw Dismissed{};  // NOLINT(*-exception-baseclass)
  } while (!working.compare_exchange_weak(others, others + 1));
  if (error) std::rethrow_exception(error);
  return result;
}

void Stragglers::note_behind_dropped_writes(const detail::VisitBatch& batch) {
  places_among_writes_[&batch] = DroppedWrites::next_serial();
}

void Stragglers::take_on() {
  for (detail::VisitRequest* request : std::exchange(settled_.given_up, {})) {
    const auto [place, is_new] = waiting_.try_emplace(request->batch);
    place->second.requests.push_back(request);
    if (is_new) in_line_.push_back(request->batch);
  }
  start_tasks();
}

// While a batch is in line there is always a task, which goes on to it when its own has ended.
void Stragglers::start_tasks() {
  Scheduler& scheduler = Scheduler::of_this_thread();
  while (!in_line_.empty() && (!any() || scheduler.has_spare_stack())) {
    scheduler.start(crew_->tasks, [this, handle = space_] { serve_line(); });
  }
}

void Stragglers::serve_line() try {
  ++crew_->working;
  while (!in_line_.empty()) {
    detail::VisitBatch& batch = *in_line_.front();
    in_line_.pop_front();
    serve(batch);
  }
  --crew_->working;
} catch (const Crew::Dismissed&) {  // NOLINT(bugprone-empty-catch)
}

// Only their own thread could tell when they have ended, so their group is kept for good.
void Stragglers::dismiss_tasks() {
  struct DismissedCrews {
    std::mutex mutex;
    std::vector<std::unique_ptr<Crew>> all;
  };
  for (int none = 0; !crew_->working.compare_exchange_strong(none, Crew::kDismissed); none = 0)
    yield();
  auto& dismissed = per_process<DismissedCrews>();
  {
    const std::lock_guard lock(dismissed.mutex);
    dismissed.all.push_back(std::exchange(crew_, std::make_unique<Crew>()));
  }
  expire_all();
}

void Stragglers::cut_short(detail::VisitBatch& batch) {
  const auto found = waiting_.find(&batch);
  if (found == waiting_.end()) return;
  const auto& [requests, next, task] = found->second;
  if (task != nullptr && any()) return Scheduler::of_this_thread().cut_short(*task);
  // It is in line, or its task has ended with its thread.
  if (task == nullptr) in_line_.erase(std::ranges::find(in_line_, &batch));
  for (detail::VisitRequest* each : std::span(requests).subspan(next)) settled_.try_expire(*each);
  waiting_.erase(found);
}

bool Stragglers::all_wait_for_caller() const {
  const auto is_stuck = [this](const auto& each) {
    const auto& [requests, next, task] = each.second;
    return task == nullptr ||
           core_of(space_).is_kept_by_caller(requests[next]->key, requests[next]->writes);
  };
  return any() && !waiting_.empty() && Scheduler::pins().holds_any() &&
         std::ranges::all_of(waiting_, is_stuck);
}

void Stragglers::expire_all() {
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    detail::VisitBatch& batch = *next++->first;
    batch.has_expired = true;
    cut_short(batch);
  }
}

void Stragglers::expire_those_of_ended_tasks() {
  if (!any()) expire_all();
}

// After one timeout the rest fail too, and do not each wait as long again.
void Stragglers::serve(detail::VisitBatch& batch) {
  auto& [requests, i, task] = waiting_.at(&batch);
  task = &Caller::current();
  task->set_cut_short(false);  // Its last batch may have expired.
  for (; i < requests.size(); ++i) {
    if (settled_.try_expire(*requests[i])) continue;
    VisitOutcome outcome = VisitOutcome::kFailed;
    try {
      if (!batch.has_timed_out) {
        if (i % kStragglersFetchedTogether == 0) prefetch(std::span(requests).subspan(i + 1));
        await_dropped_writes(*requests[i]);
        outcome = visit(*requests[i]);
      }
    } catch (const Crew::Dismissed&) {
      throw;
    } catch (const Unavailable&) {
      if (settled_.try_expire(*requests[i])) continue;
      batch.has_timed_out = true;
      batch.note_error(std::current_exception());
      settled_.fail_overdue_in_line(core_of(space_).heap().timeout(), std::current_exception());
    } catch (...) {
      batch.note_error(std::current_exception());
    }
    settled_.finish(*requests[i], outcome);
  }
  waiting_.erase(&batch);
}

// Large values would push each other out.
void Stragglers::prefetch(std::span<detail::VisitRequest* const> requests) const {
  std::vector<std::string_view> keys(std::min(requests.size(), kStragglersFetchedTogether));
  for (std::size_t i = 0; i < keys.size(); ++i) keys[i] = requests[i]->key;
  unwrap(space_).prefetch(keys, Access::kNormal, kMaxChunkBytes);
}

// Later writes may be in line behind visits that wait for this one.
void Stragglers::await_dropped_writes(const detail::VisitRequest& request) const {
  const auto place = places_among_writes_.find(request.batch);
  if (place == places_among_writes_.end()) return;
  Caller& task = Caller::current();
  task.set_place_among_writes(place->second);
  const absl::Cleanup leave_place = [&] { task.set_place_among_writes(UINT64_MAX); };
  const std::string key(request.key);
  const DroppedWrites::Use use{.space = &unwrap(space_), .key = key, .lines = &settled_.lines};
  crew_->stand_by_for([&] {
    DroppedWrites::await(use);
    return true;
  });
}

VisitOutcome Stragglers::visit(detail::VisitRequest& request) const {
  Space& space = unwrap(space_);
  const std::string key(request.key);
  if (!request.writes) {
    const ReadPin pin = crew_->stand_by_for([&] { return space.read(key, Access::kNormal); });
    if (!pin) return VisitOutcome::kAbsent;
    return outcome_of(request, [&] {
      call_visitor(calls_, visitor_, request.key, pin.bytes(), false, request.note);
    });
  }
  WritePin pin = crew_->stand_by_for([&] { return space.write(key, Access::kNormal); });
  if (!pin.exists()) return VisitOutcome::kAbsent;
  const VisitOutcome outcome = outcome_of(request, [&] {
    PinTable& pins = Scheduler::pins();
    const PinTable::Pin slot = CoreSpace::slot_of(pin);
    std::string old_value;
    call_updater(calls_, visitor_, pins, slot, pins.entry(slot), request.note, old_value);
  });
  if (outcome == VisitOutcome::kVisited) pin.bytes();  // This marks it as changed.
  return outcome;
}

}  // namespace farheap::runtime
