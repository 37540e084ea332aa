#include "farheap/detail/pipeline_core.hpp"

#include <utility>

#include "base/fork.hpp"
#include "farheap/errors.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"
#include "runtime/pipeline/batches.hpp"

namespace farheap::detail {

PipelineCore::PipelineCore(ObjectSpace space, const VisitorCalls& calls, const void* visitor)
    : space_(std::move(space)), calls_(calls), visitor_(visitor) {
  unwrap(space_).check_open();
}

// NOLINTNEXTLINE(bugprone-exception-escape): other threads may still be using the batches.
PipelineCore::~PipelineCore() {
  if (!batches_ || batches_->is_inherited()) return;
  while (in_progress_ != 0) {
    settle();
    while (take_finished() != nullptr) {
    }
    if (!take_turn() && !rest()) break;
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
  if (in_progress_ != 0) {
    throw UsageError(
        "this pipeline has batches in progress on another thread; give each thread its own");
  }
  batches_.reset();
  batches_ = make_shared_in_process<runtime::Batches>(space_, calls_, visitor_);
  return *batches_;
}

void PipelineCore::start(VisitBatch& batch) {
  of_this_thread().start(batch);
  ++in_progress_;
}

void PipelineCore::settle() { of_this_thread().settle(); }

VisitBatch* PipelineCore::take_finished() {
  VisitBatch* const batch = batches_->take_finished();
  if (batch != nullptr) --in_progress_;
  return batch;
}

bool PipelineCore::take_turn() { return of_this_thread().take_turn(); }

bool PipelineCore::rest() { return of_this_thread().rest(); }

void PipelineCore::step_out() { of_this_thread().step_out(); }

}  // namespace farheap::detail
