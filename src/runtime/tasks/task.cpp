#include "farheap/task.hpp"

#include <algorithm>
#include <utility>

#include "runtime/interface/unseen_failures.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap {

using runtime::Scheduler;

// The scheduler is made first, so that it outlasts a `thread_local` group.
TaskGroup::TaskGroup(std::size_t stack_bytes) : stack_bytes_(stack_bytes) {
  Scheduler::of_this_thread();
}

TaskGroup::~TaskGroup() {
  wait_until([this] { return running_ == 0; });
  if (must_be_seen_) runtime::count_held_task_errors(-1);
  if (must_be_seen_ && std::uncaught_exceptions() <= exceptions_in_flight_)
    runtime::report_unseen_failure("a task", error_);
}

void TaskGroup::spawn(std::function<void()> body) {
  Scheduler& scheduler = Scheduler::of_this_thread();
  scheduler.wait_for_stack();
  scheduler.spawn(*this, std::move(body));
}

// NOLINTNEXTLINE(readability-convert-member-functions-to-static)
bool TaskGroup::poll() { return Scheduler::of_this_thread().poll(); }

void TaskGroup::wait(std::size_t running) {
  wait_until([&] { return running_ <= running; });
  if (std::exchange(must_be_seen_, false)) runtime::count_held_task_errors(-1);
  if (error_) std::rethrow_exception(std::exchange(error_, nullptr));
}

void TaskGroup::note_error(std::exception_ptr error, bool must_be_seen) {
  if (!error_ || (must_be_seen && !must_be_seen_)) error_ = std::move(error);
  if (must_be_seen && !std::exchange(must_be_seen_, true)) runtime::count_held_task_errors(1);
}

void yield() { Scheduler::of_this_thread().yield(); }

void sleep_until(std::chrono::steady_clock::time_point time) {
  runtime::wait({.ready = [] { return false; }, .deadline = time});
}

void sleep_for(Saturating<Duration> time) {
  const Instant now = Clock::now();
  sleep_until(now + std::min<Duration>(time, Instant::max() - now));
}

void wait_until(FunctionRef<bool()> ready) { runtime::wait({ready}); }

}  // namespace farheap
