#include "farheap/detail/loop_core.hpp"

#include <exception>
#include <string>
#include <utility>

#include "base/fork.hpp"
#include "farheap/errors.hpp"
#include "runtime/interface/space.hpp"
#include "runtime/pipeline/loop_driver.hpp"

namespace farheap::detail {
namespace {

std::exception_ptr partly_made(const Error& cause) {
  return std::make_exception_ptr(
      OutcomeUnknown(std::string(cause.what()) +
                     "; some of the batch's updates were made, and try_visit() would tell which"));
}

// A program repeats a call after these two errors.
std::exception_ptr as_partly_made(const std::exception_ptr& error) try {
  std::rethrow_exception(error);
} catch (const Unavailable& cause) {
  return partly_made(cause);
} catch (const HandedOver& cause) {
  return partly_made(cause);
} catch (...) {
  return error;
}

}  // namespace

void Work::set_waiter(std::function<void()> waiter) { loop_->set_waiter(*this, std::move(waiter)); }

void Work::finish_batch(const std::exception_ptr& batch_error, bool throws) {
  if (batch_error) {
    batch_error_ = batch_error;
    has_unmade_write_ = batch_->has_unmade_write();
    if (throws)
      error = batch_->has_write_that_is(VisitOutcome::kVisited) ? as_partly_made(batch_error)
                                                                : batch_error;
  }
  loop_->finish(*this);
}

void Work::cancel() noexcept { loop_->cancel(*this); }

void Work::drop() noexcept { loop_->drop(*this); }

LoopCore::LoopCore() : driver_(make_shared_in_process<runtime::LoopDriver>()) {}

int LoopCore::descriptor() const { return driver_->descriptor(); }

// What it resumes may destroy the loop.
bool LoopCore::poll() { return std::shared_ptr(driver_)->poll(); }

std::size_t LoopCore::in_progress() const { return driver_->in_progress(); }

void LoopCore::close() noexcept { driver_->close(); }

void LoopCore::add(LoopMember pipeline) { driver_->add(std::move(pipeline)); }

void LoopCore::remove(PipelineCore& pipeline) noexcept { driver_->remove(pipeline); }

void LoopCore::start_call(const std::shared_ptr<Work>& work, Time deadline) {
  driver_->start_call(work, deadline);
}

void LoopCore::start_write(const std::shared_ptr<Work>& work, Time deadline,
                           const ObjectSpace& space, std::string key) {
  driver_->start_write(work, deadline, {&unwrap(space), std::move(key)});
}

void LoopCore::start_batch(const std::shared_ptr<Work>& work, Time deadline, PipelineCore& pipeline,
                           FunctionRef<VisitBatch*()> start) {
  driver_->start_batch(work, deadline, pipeline, start);
}

}  // namespace farheap::detail
