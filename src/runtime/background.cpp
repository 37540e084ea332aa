#include "runtime/background.hpp"

#include <pthread.h>
#include <sched.h>

#include <algorithm>
#include <chrono>
#include <csignal>
#include <utility>

#include "base/fork.hpp"
#include "base/uncancellable.hpp"
#include "runtime/interface/errors_unheard.hpp"
#include "runtime/interface/pending.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTick = 1ms;
constexpr Duration kDozeTime = 20ms;
// Work earns this many times its length in polling, up to a limit.
constexpr int kPollingPerWork = 4;
constexpr Duration kMaxPolling = 20ms;

struct BackgroundThreads {
  std::atomic<int> begun{0};
  std::atomic<int> ended{0};
};

}  // namespace

Background::Census Background::census() {
  const auto& threads = per_process<BackgroundThreads>();
  return {.begun = threads.begun, .ended = threads.ended};
}

Background::Background() {
  make_room_for_descriptors();  // It is free while this may be the only thread.
  thread_ = std::thread([this, &threads = per_process<BackgroundThreads>()] {
    ++threads.begun;
    run();
    ++threads.ended;
  });
}

void Background::stop() {
  const Uncancellable uncancellable;
  stopping_ = true;
  loop_.wake();
  if (thread_.joinable()) thread_.join();
}

void Background::list(Job& job) {
  if (job.awake_.exchange(true)) return;
  loop_.post([this, &job] {
    unlist(job);
    if (!job.retired_) jobs_.push_back({&job, Clock::now()});
  });
}

void Background::retire(Job& job) {
  job.awake_ = true;
  job.retired_ = true;
  unlist(job);
}

void Background::unlist(const Job& job) {
  std::erase_if(jobs_, [&](const Listed& listed) { return listed.job == &job; });
}

// It never waits for a stack, since the chore may be what makes room.
void Background::spawn(std::function<void()> chore) {
  loop_.post([this, chore = std::move(chore)]() mutable {
    Scheduler::of_this_thread().spawn(chores_, std::move(chore));
  });
}

void Background::call(FunctionRef<void()> action) {
  const Pending<> done;
  loop_.post([action, finish = done.callback()] {
    action();
    finish(nullptr);
  });
  done.take();
}

void Background::run() {
  id_ = std::this_thread::get_id();
  pthread_setname_np(pthread_self(), "farheap");
  sigset_t signals;  // They belong to the program's own threads.
  sigfillset(&signals);
  for (const int fault : {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGPROF}) sigdelset(&signals, fault);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);

  const ErrorsUnheard by_the_program;
  Duration polling{};
  for (Instant now = Clock::now(); !stopping_;) {
    const Instant start = now;
    bool worked = loop_.run_once(Duration::zero());
    worked = chores_.poll() || worked;
    worked = step_jobs(start) || worked;
    now = Clock::now();
    if (worked) {
      polling = std::min(polling + kPollingPerWork * (now - start), kMaxPolling);
    } else if (polling > Duration::zero()) {
      if (!offer_idle_time(now)) sched_yield();
      now = Clock::now();
      polling -= now - start;
    } else if (!stopping_) {
      const bool idle = jobs_.empty() && chores_.running() == 0;
      loop_.run_once(idle ? transport::EventLoop::kForever : kTick);
      polling = {};
      now = Clock::now();
    }
  }
}

bool Background::offer_idle_time(Instant now) {
  return std::ranges::any_of(jobs_,
                             [&](const Listed& each) { return each.job->use_idle_time(now); });
}

// A job stays listed for a while after its flag is lowered, so a waker that saw the flag just
// before that is not missed.
bool Background::step_jobs(Instant now) {
  bool worked = false;
  std::erase_if(jobs_, [&](Listed& listed) {
    auto& [job, last_active] = listed;
    const Job::Progress progress = job->step(now);
    worked = worked || progress == Job::Progress::kWorked;
    if (progress != Job::Progress::kIdle) last_active = now;
    if (now - last_active < kDozeTime) return false;
    if (!job->awake_.exchange(false)) return true;
    last_active = now - kDozeTime / 2;
    return false;
  });
  return worked;
}

}  // namespace farheap::runtime
