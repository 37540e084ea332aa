#include "runtime/pipeline/loop_driver.hpp"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <chrono>
#include <exception>
#include <vector>

#include "farheap/errors.hpp"
#include "runtime/heap/core_space.hpp"
#include "runtime/interface/unseen_failures.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {
namespace {

// To sleep and wake costs about as much.
constexpr Duration kAwakeAfterWork = std::chrono::microseconds(60);
// By then a reply has come, even from a server that was asleep.
constexpr Duration kAwakeForReply = std::chrono::microseconds(250);
// A nap is this share of how long nothing has moved, so it adds little to any wait.
constexpr int kWaitPerNap = 8;
constexpr Duration kLongestLoopNap = std::chrono::milliseconds(2);

[[noreturn]] void throw_loop_is_elsewhere() {
  throw UsageError(
      "this loop has operations in progress on another thread; give each thread its own");
}

// A call that is cut short fails as it would at the heap's timeout, and says so.
std::exception_ptr blame_deadline(const std::exception_ptr& error) try {
  std::rethrow_exception(error);
} catch (const OutcomeUnknown&) {
  return error;
} catch (const Unavailable&) {
  return deadline_error();
} catch (...) {
  return error;
}

std::uint64_t line_of(const Space& space, std::string_view key) {
  return KeyLines::line_of(space, space.hash(key));
}

bool is_unseen_failure(const std::exception_ptr& error) try {
  std::rethrow_exception(error);
} catch (const UnseenFailure&) {
  return true;
} catch (...) {
  return false;
}

}  // namespace

void LoopDriver::enter() {
  if (process_.is_inherited())
    throw Forked("this loop was made before fork(); a child needs one of its own");
  if (is_closed_) throw UsageError("this pipeline's or operation's loop has been destroyed");
  const Caller& caller = Caller::current();
  caller.check_outside_group();
  if (caller.thread_number() == thread_number_) return;
  if (!in_progress_.empty()) throw_loop_is_elsewhere();
  thread_number_ = caller.thread_number();
}

void LoopDriver::add(detail::LoopMember pipeline) {
  enter();
  pipeline.core->join_loop(lines_);
  pipelines_.push_back({std::move(pipeline)});
}

LoopDriver::Member& LoopDriver::member_for(const detail::PipelineCore* pipeline) {
  return *std::ranges::find(pipelines_, pipeline, &Member::core);
}

void LoopDriver::admit(const std::shared_ptr<Work>& work, Instant deadline) {
  work->loop_ = shared_from_this();
  work->place_ = {deadline, DroppedWrites::next_serial()};
  in_progress_.emplace_hint(in_progress_.end(), work->place_, work);
  has_new_work_ = true;
  alarm_.ring();
}

void LoopDriver::start_call(const std::shared_ptr<Work>& work, Instant deadline) {
  enter();
  admit(work, deadline);
  calls_to_begin_.push_back(work);
}

void LoopDriver::start_write(const std::shared_ptr<Work>& work, Instant deadline,
                             Work::Target target) {
  enter();
  work->target_ = std::move(target);
  lines_->reserve(1);
  admit(work, deadline);
  Work::WriteInLine& place = work->in_line_;
  place.write = work.get();
  const auto& [container, key] = work->target_;
  lines_->enter(place, line_of(*static_cast<const Space*>(container), key), *this);
  place.earlier == nullptr ? start_in_turn(place) : lines_->wait(place);
}

void LoopDriver::start_in_turn(detail::PlaceInLine& place) {
  Work& write = *static_cast<Work::WriteInLine&>(place).write;
  calls_to_begin_.push_back(write.shared_from_this());
  has_new_work_ = true;
}

void LoopDriver::leave_line(Work& write) {
  const std::uint64_t serial = write.place_.second;
  if (dropped_writes_.erase(serial) != 0) {
    count_dropped_writes(-1);
    if (dropped_writes_.empty()) DroppedWrites::remove(*this);
  }
  lines_->leave(write.in_line_);
}

void LoopDriver::note_not_to_begin(const Work& work) {
  if (dropped_calls_to_begin_.erase(work.place_.second) != 0) count_dropped_writes(-1);
}

void LoopDriver::start_batch(const std::shared_ptr<Work>& work, Instant deadline,
                             detail::PipelineCore& pipeline,
                             FunctionRef<detail::VisitBatch*()> start) {
  enter();
  admit(work, deadline);
  absl::Cleanup refuse = [&] { in_progress_.erase(work->place_); };
  work->batch_ = start();
  work->pipeline_ = &pipeline;
  std::move(refuse).Cancel();
}

void LoopDriver::set_waiter(Work& work, std::function<void()> waiter) {
  enter();
  if (!waiter) throw InvalidArgument("when_done needs a function to call");
  if (work.waiter_) throw UsageError("something is already waiting for this operation");
  work.waiter_ = std::move(waiter);
  if (!work.is_done) return;
  to_resume_.push_back(work.shared_from_this());
  alarm_.ring();
}

void LoopDriver::finish(Work& work) {
  if (work.batch_ != nullptr && work.batch_->has_expired) --member_for(work.pipeline_).expired;
  work.is_done = true;
  note_not_to_begin(work);
  to_resume_.push_back(std::move(in_progress_.extract(work.place_).mapped()));
  if (work.kind_ == Kind::kWrite) leave_line(work);
  if (work.is_dropped_) report_if_failed(work);
  alarm_.ring();
}

void LoopDriver::report_if_failed(const Work& work) {
  if (work.kind_ == Kind::kBatch)
    return report_unseen_batch(work.batch_error_, work.has_unmade_write_);
  // The next flush meets a flush's other errors again.
  if (work.error && (work.kind_ != Kind::kFlush || is_unseen_failure(work.error)))
    report_unseen_failure("a loop's operation", work.error);
}

void LoopDriver::expire(Work& work) {
  auto listed = in_progress_.extract(work.place_);
  work.place_.first = listed.key().first = Instant::max();
  in_progress_.insert(std::move(listed));
  if (work.batch_ != nullptr) {
    if (work.batch_->has_expired) return;
    work.pipeline_->expire(*work.batch_);
    ++member_for(work.pipeline_).expired;
  } else if (work.task_ == nullptr) {
    work.error = deadline_error();
    finish(work);
  } else if (calls_.running() != 0) {  // Otherwise its thread has ended, and its task with it.
    if (Caller::current().thread_number() != thread_number_) throw_loop_is_elsewhere();
    if (work.kind_ != Kind::kCall) Scheduler::of_this_thread().cut_short(*work.task_);
  }
}

void LoopDriver::await_expired(Work& work) {
  for (; !work.is_done; yield()) {
    if (work.batch_ == nullptr) {
      if (calls_.running() == 0 || work.kind_ == Kind::kCall) return;
    } else {
      if (!work.pipeline_->try_withdraw_expired()) return;
      member_for(work.pipeline_).finish_batches();
      if (work.is_done) return;
    }
  }
}

void LoopDriver::drop(Work& work) {
  const auto waiter = std::exchange(work.waiter_, nullptr);
  if (process_.is_inherited()) return;
  work.is_dropped_ = true;
  if (work.is_done) {
    report_if_failed(work);
  } else if (work.kind_ == Kind::kWrite) {
    if (dropped_writes_.empty()) DroppedWrites::add(shared_from_this());
    dropped_writes_.emplace(work.place_.second, &work);
    count_dropped_writes(1);
  } else if (work.kind_ != Kind::kCall) {
    cancel(work);
  } else if (work.task_ == nullptr) {
    dropped_calls_to_begin_.insert(work.place_.second);
    count_dropped_writes(1);
  }
}

bool LoopDriver::has_dropped_write(const DroppedWrites::Use& use) const {
  if (is_closed_ || process_.is_inherited() || use.lines == lines_.get()) return false;
  if (Caller::current().thread_number() != thread_number_) return false;
  if (use.key && !lines_->has_line(line_of(*use.space, *use.key))) return false;
  for (const auto& [serial, write] : dropped_writes_) {
    if (serial >= Caller::current().place_among_writes()) break;
    const auto& [container, key] = write->target_;
    Space& space = *static_cast<Space*>(const_cast<void*>(container));
    const bool has_ended_with_thread = write->task_ != nullptr && calls_.running() == 0;
    if (has_ended_with_thread || !use.covers(space, key)) continue;
    if (!core_of(space).is_kept_by_caller(key, /*for_write=*/true)) return true;
    throw UsageError(
        "this call must follow a loop's write whose operation was dropped, and that is waiting for "
        "the caller's own guard; release the guard first");
  }
  return false;
}

void LoopDriver::advance_writes() {
  expire_overdue(Clock::now());
  poll_pipelines();  // A write may be in line behind a visit.
  begin_calls();
}

void LoopDriver::cancel(Work& work) {
  const auto waiter = std::exchange(work.waiter_, nullptr);
  if (work.is_done || process_.is_inherited() || !in_progress_.contains(work.place_)) return;
  expire(work);
  await_expired(work);
}

void LoopDriver::end_now_if(FunctionRef<bool(const Work&)> test) {
  std::vector<std::shared_ptr<Work>> ending;
  for (const auto& [place, work] : in_progress_) {
    if (test(*work)) ending.push_back(work);
  }
  for (const auto& work : ending) expire(*work);
  for (const auto& work : ending) await_expired(*work);
}

void LoopDriver::remove(detail::PipelineCore& pipeline) {
  if (process_.is_inherited()) return;
  const auto is_its_own = [&](const Work& work) { return work.pipeline_ == &pipeline; };
  end_now_if(is_its_own);
  // Any that are left were cut short by `exit`.
  std::erase_if(in_progress_, [&](const auto& listed) { return is_its_own(*listed.second); });
  std::erase_if(pipelines_, [&](const Member& member) { return member.core == &pipeline; });
}

void LoopDriver::close() {
  if (process_.is_inherited()) return;
  is_closed_ = true;
  end_now_if([](const Work&) { return true; });
  for (const auto& [place, work] : in_progress_) {
    if (calls_.running() != 0 && work->task_ == &Caller::current()) closing_call_ = work.get();
  }
  closing_call_ == nullptr ? calls_.wait() : outlast_closing_call();
  auto closing = in_progress_.extract(
      closing_call_ == nullptr ? std::pair(Instant(), std::uint64_t{0}) : closing_call_->place_);
  // Any that are left stand at a wait, in a task that has ended with its thread.
  while (!in_progress_.empty()) {
    Work& work = *in_progress_.begin()->second;
    work.error = work.kind_ == Kind::kCall
                     ? std::make_exception_ptr(
                           OutcomeUnknown("the loop's thread ended in the midst of this call; poll "
                                          "until in_progress() is 0 before it ends"))
                     : deadline_error();
    finish(work);
  }
  in_progress_.insert(std::move(closing));
  calls_to_begin_.clear();
  resume_nothing();
}

// Its `TaskGroup` cannot end inside one of its own tasks.
void LoopDriver::outlast_closing_call() {
  wait_until([this] { return calls_.running() == 1; });
  thread_local std::vector<std::shared_ptr<LoopDriver>> closed;
  std::erase_if(closed, [](const auto& loop) { return loop->calls_.running() == 0; });
  closed.push_back(shared_from_this());
}

// A waiter may own its coroutine, and so its operation.
void LoopDriver::resume_nothing() {
  for (const auto& work : std::exchange(to_resume_, {})) cancel(*work);
}

bool LoopDriver::poll() {
  enter();
  if (is_polling_) throw UsageError("a loop cannot be polled from inside its own poll");
  is_polling_ = true;
  const absl::Cleanup end_poll = [this] { is_polling_ = false; };
  Scheduler& scheduler = Scheduler::of_this_thread();
  const std::uint64_t task_runs = scheduler.runs();

  const Instant now = Clock::now();
  expire_overdue(now);
  begin_calls();
  const auto has_tasks = [](const Member& member) { return member.core->has_tasks(); };
  if (calls_.running() != 0 || std::ranges::any_of(pipelines_, has_tasks)) scheduler.poll();
  bool moved = poll_pipelines();
  moved |= resume_waiters();
  if (is_closed_ || process_.is_inherited()) return false;

  if (std::exchange(has_new_work_, false) || moved || scheduler.runs() != task_runs)
    moved_at_ = Clock::now();
  const bool stays_awake =
      now < moved_at_ + (in_progress_.empty() ? kAwakeAfterWork : kAwakeForReply);
  stays_awake ? alarm_.ring() : fall_asleep(now);
  return stays_awake;
}

void LoopDriver::expire_overdue(Instant now) {
  while (!in_progress_.empty() && in_progress_.begin()->first.first <= now) {
    expire(*in_progress_.begin()->second);
  }
}

// While there is no room for a new stack, they stay in line.
void LoopDriver::begin_calls() {
  Scheduler& scheduler = Scheduler::of_this_thread();
  for (std::size_t left = calls_to_begin_.size(); left != 0 && !calls_to_begin_.empty(); --left) {
    if (!calls_to_begin_.front()->is_done && !scheduler.has_spare_stack()) return;
    const std::shared_ptr<Work> work = std::move(calls_to_begin_.front());
    calls_to_begin_.pop_front();
    if (work->is_done) continue;
    try {
      scheduler.spawn(calls_, [this, &call = *work] { run_call(call); });
    } catch (const std::exception&) {
      if (work->task_ != nullptr) throw;
      work->error = std::current_exception();
      finish(*work);
    }
  }
}

void LoopDriver::run_call(Work& work) {
  work.task_ = &Caller::current();
  if (work.kind_ == Kind::kWrite) work.task_->set_place_among_writes(work.place_.second);
  const absl::Cleanup leave_place = [] { Caller::current().set_place_among_writes(UINT64_MAX); };
  note_not_to_begin(work);
  const auto follows_dropped_write = [&] {
    return work.kind_ == Kind::kFlush && !dropped_writes_.empty() &&
           dropped_writes_.begin()->first < work.place_.second;
  };
  wait_until([&] { return !follows_dropped_write() || work.task_->is_cut_short(); });
  follows_dropped_write() ? void(work.error = deadline_error()) : work.run();
  if (work.error && work.task_->is_cut_short()) work.error = blame_deadline(work.error);
  finish(work);
  if (&work == closing_call_) resume_nothing();
}

// What an idle pipeline does for other threads does not keep this one awake.
bool LoopDriver::poll_pipelines() {
  if (std::exchange(is_polling_pipelines_, true)) return false;
  const absl::Cleanup end_poll = [this] { is_polling_pipelines_ = false; };
  bool moved = false;
  for (const Member& member : pipelines_) {
    if (member.expired != 0) member.core->try_withdraw_expired();
    const bool has_batches = member.core->in_progress() != 0;
    moved |= member.poll() && has_batches;
  }
  return moved;
}

// Those that become ready meanwhile wait for the next poll, so that this one ends.
bool LoopDriver::resume_waiters() {
  const std::size_t ready = to_resume_.size();
  for (std::size_t i = 0; i < ready && !to_resume_.empty() && !process_.is_inherited(); ++i) {
    const auto waiter = std::exchange(to_resume_.front()->waiter_, nullptr);
    const std::shared_ptr<Work> work = std::move(to_resume_.front());
    to_resume_.pop_front();
    if (waiter) waiter();
  }
  return ready != 0;
}

void LoopDriver::fall_asleep(Instant now) {
  for (const Member& member : pipelines_) member.core->fall_asleep();
  if (in_progress_.empty()) return alarm_.set(Instant::max());
  const Duration nap = std::min((now - moved_at_) / kWaitPerNap, kLongestLoopNap);
  alarm_.set(std::min(Clock::now() + nap, in_progress_.begin()->first.first));
}

}  // namespace farheap::runtime
