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
// It sends all that is ready before its other work, which helpers can do in shorter steps.
constexpr int kSlicesPerRound = 32;
// Work earns this many times its length in polling, up to a limit.
constexpr int kPollingPerWork = 4;
constexpr Duration kMaxPolling = 20ms;
// Naps double while there is nothing to do, so a wait takes at most twice as long.
constexpr Duration kShortestNap = 20us;
constexpr Duration kLongestNap = 5ms;

struct BackgroundThreads {
  std::atomic<int> begun{0};
  std::atomic<int> ended{0};
};

}  // namespace

Background::Census Background::census() {
  const auto& threads = per_process<BackgroundThreads>();
  return {.begun = threads.begun, .ended = threads.ended};
}

Background::Background(const Roster& roster)
    : roster_(roster), streams_([this] { add_errand(Haste::kAtOnce, [] {}); }) {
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
  add_errand(Haste::kAtOnce, [] {});
  if (thread_.joinable()) thread_.join();
}

void Background::list(Job& job) {
  add_errand(Haste::kAtNextLook, [this, &job] { jobs_.add(job); });
}

void Background::list(LoopJob& job) {
  loop().post([this, &job] { streams_.jobs().add(job); });
}

// Waking under the lock lets the errand's effects end this object's life.
void Background::add_errand(Haste haste, std::function<void()> errand) {
  const std::lock_guard lock(errands_mutex_);
  errands_.push_back(std::move(errand));
  has_errands_ = true;
  loop().wake();
  if (haste == Haste::kAtOnce) called_.notify_one();
}

// It never waits for a stack, since the chore may be what makes room.
void Background::spawn(std::function<void()> chore) {
  add_errand(Haste::kAtOnce, [this, chore = std::move(chore)]() mutable {
    Scheduler::of_this_thread().spawn(chores_, std::move(chore));
  });
}

void Background::call(FunctionRef<void()> action) {
  const Pending<> done;
  add_errand(Haste::kAtOnce, [this, action, finish = done.callback()] {
    calls_.emplace_back([action, finish] {
      action();
      finish(nullptr);
    });
  });
  done.take();
}

void Background::set_alarm(Instant when, std::function<void()> action) {
  alarm_at_ = when;
  alarm_ = std::move(action);
}

void Background::run() {
  id_ = std::this_thread::get_id();
  Caller::note_background_thread();
  pthread_setname_np(pthread_self(), "farheap");
  sigset_t signals;  // They belong to the program's own threads.
  sigfillset(&signals);
  for (const int fault : {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGPROF}) sigdelset(&signals, fault);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);

  const ErrorsUnheard by_the_program;
  const std::uint32_t thread_number = Scheduler::pins().thread().thread_number();
  Duration polling{};
  Duration nap_time = kShortestNap;
  for (Instant now = Clock::now(); !stopping_;) {
    const Instant start = now;
    // Tasks that only prefetch attend the roster too, but do no upkeep.
    const bool others_do_it = roster_.fills_cores(now) && streams_.is_served(now);
    if (others_do_it != is_relieved()) is_relieved_ = others_do_it;
    const auto needs_loop = [this] { return !calls_.empty() || streams_.has_long_work(); };
    bool worked = (!is_relieved() || needs_loop()) && try_run_streams();
    for (int slice = 0; slice < kSlicesPerRound && !is_relieved(); ++slice) {
      if (!streams_.send(StreamRoles::Slice::kLong, thread_number)) break;
      worked = true;
    }
    worked = run_own_work(start) || worked;
    now = Clock::now();
    if (!is_relieved() && worked) {
      polling = std::min(polling + kPollingPerWork * (now - start), kMaxPolling);
      nap_time = kShortestNap;
    } else if (!is_relieved() && polling > Duration::zero()) {
      sched_yield();
      now = Clock::now();
      polling -= now - start;
    } else {
      const bool has_slept = !is_relieved() && try_sleep_in_loop(now);
      nap_time = worked || has_slept ? kShortestNap : std::min(2 * nap_time, kLongestNap);
      if (!has_slept) nap(nap_time);
      polling = {};
      now = Clock::now();
    }
  }
}

bool Background::try_run_streams() {
  const std::unique_lock role = streams_.try_take_loop();
  if (!role) return false;
  const bool worked = streams_.run_in_full() || !calls_.empty();
  for (const auto& action : std::exchange(calls_, {})) action();
  return worked;
}

bool Background::run_own_work(Instant now) {
  bool worked = run_errands();
  if (now >= alarm_at_) {
    alarm_at_ = Instant::max();
    std::exchange(alarm_, nullptr)();
  }
  worked = chores_.poll() || worked;
  return jobs_.step(now) || worked;
}

bool Background::run_errands() {
  if (!has_errands_) return false;
  Actions errands;
  {
    const std::lock_guard lock(errands_mutex_);
    errands.swap(errands_);
    has_errands_ = false;
  }
  for (const auto& errand : errands) errand();
  return true;
}

// Any run of the loop uses up a wake, so the errands are looked at with the role in hand.
bool Background::try_sleep_in_loop(Instant now) {
  const std::unique_lock role = streams_.try_take_loop();
  if (!role) return false;
  if (has_errands_ || !calls_.empty() || stopping_) return true;
  const bool idle = jobs_.empty() && streams_.jobs().empty() && chores_.running() == 0;
  Duration longest = idle ? transport::EventLoop::kForever : kTick;
  if (alarm_) longest = std::min(longest, alarm_at_ - now);
  loop().run_once(longest);
  return true;
}

void Background::nap(Duration time) {
  const Uncancellable uncancellable;
  std::unique_lock lock(errands_mutex_);
  if (errands_.empty() && !stopping_) called_.wait_for(lock, time);
}

}  // namespace farheap::runtime
