#include "farheap/detail/loop_core.hpp"

#include <utility>

#include "base/fork.hpp"
#include "runtime/pipeline/loop_driver.hpp"

namespace farheap::detail {

void Work::set_waiter(std::function<void()> waiter) { loop_->set_waiter(*this, std::move(waiter)); }

void Work::finish() { loop_->finish(*this); }

void Work::abandon() noexcept { loop_->abandon(*this); }

LoopCore::LoopCore() : driver_(make_shared_in_process<runtime::LoopDriver>()) {}

int LoopCore::descriptor() const { return driver_->descriptor(); }

// What it resumes may destroy the loop.
bool LoopCore::poll() { return std::shared_ptr(driver_)->poll(); }

std::size_t LoopCore::in_progress() const { return driver_->in_progress(); }

void LoopCore::close() noexcept { driver_->close(); }

void LoopCore::add(LoopMember pipeline) { driver_->add(std::move(pipeline)); }

void LoopCore::remove(PipelineCore& pipeline) noexcept { driver_->remove(pipeline); }

void LoopCore::start_call(const std::shared_ptr<Work>& work, Time deadline, bool may_be_cut_short) {
  driver_->start_call(work, deadline, may_be_cut_short);
}

void LoopCore::start_batch(const std::shared_ptr<Work>& work, Time deadline, PipelineCore& pipeline,
                           FunctionRef<VisitBatch*()> start) {
  driver_->start_batch(work, deadline, pipeline, start);
}

}  // namespace farheap::detail
