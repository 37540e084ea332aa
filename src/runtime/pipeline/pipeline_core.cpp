#include "farheap/detail/pipeline_core.hpp"

#include <utility>

#include "base/fork.hpp"
#include "farheap/errors.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"
#include "runtime/interface/unseen_failures.hpp"
#include "runtime/memory/abandoned_pins.hpp"
#include "runtime/pipeline/batches.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::detail {
namespace {

[[noreturn]] void throw_busy_elsewhere() {
  throw UsageError(
      "this pipeline has batches in progress on another thread; give each thread its own");
}

}  // namespace

PipelineCore::PipelineCore(ObjectSpace space, const VisitorCalls& calls, const void* visitor)
    : space_(std::move(space)), calls_(calls), visitor_(visitor) {
  unwrap(space_).check_open();
  runtime::Scheduler::of_this_thread();  // So that it outlasts a `thread_local` pipeline.
}

// NOLINTNEXTLINE(bugprone-exception-escape): other threads may still be using the batches.
PipelineCore::~PipelineCore() {
  if (in_progress_ == 0 || batches_->is_inherited()) return;
  const runtime::Caller& caller = runtime::Caller::current();
  const bool is_home = batches_->thread_number() == caller.thread_number();
  batches_->dismiss_tasks_of_other_thread();
  // It is in a turn if a visitor has called `exit`.
  const bool takes_turns = is_home && !batches_->is_in_turn() && caller.group() == nullptr;
  try {
    while (in_progress_ != 0) {
      if (!takes_turns) batches_->give_up_all();
      if (!runtime::AbandonedPins::is_exiting()) batches_->expire_those_of_ended_tasks();
      batches_->settle();
      while (const VisitBatch* const batch = take_finished()) {
        if (std::uncaught_exceptions() > exceptions_in_flight_) continue;  // It is being told.
        runtime::report_unseen_batch(batch->error, batch->has_unmade_write());
      }
      if (is_home && batches_->waits_only_for_caller()) batches_->expire_stragglers();
      if (!(takes_turns && batches_->take_turn()) && !batches_->rest()) break;
    }
  } catch (const Forked&) {  // NOLINT(bugprone-empty-catch): the batches are the parent's.
  }
}

runtime::Batches& PipelineCore::of_this_thread() {
  const runtime::Caller& caller = runtime::Caller::current();
  caller.check_outside_group();
  if (batches_ && !batches_->is_inherited() && batches_->thread_number() == caller.thread_number())
      [[likely]] {
    return *batches_;
  }
  runtime::core_of(space_).heap().check_own_process();
  if (in_progress_ != 0) throw_busy_elsewhere();
  batches_.reset();
  batches_ = make_shared_in_process<runtime::Batches>(space_, calls_, visitor_, lines_of_loop_);
  return *batches_;
}

void PipelineCore::start(VisitBatch& batch) {
  of_this_thread().start(batch);
  ++in_progress_;
}

void PipelineCore::settle() { of_this_thread().settle(); }

VisitBatch* PipelineCore::take_finished() {
  if (batches_->is_inherited()) return nullptr;  // The last batch's function has forked.
  VisitBatch* const batch = batches_->take_finished();
  if (batch != nullptr) --in_progress_;
  return batch;
}

bool PipelineCore::take_turn() { return of_this_thread().take_turn(); }

bool PipelineCore::has_tasks() const { return batches_ && batches_->has_tasks(); }

bool PipelineCore::rest() {
  if (of_this_thread().waits_only_for_caller()) {
    throw UsageError(
        "this wait could never end, because a visit needs an object on which the caller holds a "
        "guard; release that, and wait again");
  }
  return batches_->rest();
}

void PipelineCore::step_out() { of_this_thread().step_out(); }

void PipelineCore::fall_asleep() { of_this_thread().fall_asleep(); }

// Like the destructor, these two may run on another thread than the batches' own.
void PipelineCore::expire(VisitBatch& batch) {
  batches_->dismiss_tasks_of_other_thread();
  batches_->expire(batch);
}

bool PipelineCore::try_withdraw_expired() {
  if (batches_->is_in_turn()) return false;
  batches_->withdraw_expired();
  return true;
}

}  // namespace farheap::detail
