#include "program_sim/machine/threads.hpp"

#include <unistd.h>

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "program_sim/machine/breakpoints.hpp"
#include "program_sim/machine/machine.hpp"

// NOLINTNEXTLINE(*-reserved-identifier,*-identifier-naming): the linker's name for it.
extern "C" int __real_pthread_create(pthread_t*, const pthread_attr_t*, void* (*)(void*), void*);

namespace farheap::sim {
namespace {

constexpr const char* kCallsOfOthers = "calls";

void take(sem_t& semaphore) {
  while (sem_wait(&semaphore) != 0) {
  }
}

}  // namespace

Threads::Threads(World& world, Interruptions interruptions)
    : world_(world), interruptions_(interruptions) {
  FARHEAP_CHECK(pthread_key_create(&exit_key_, finish) == 0);
  sem_init(&started_, 0, 0);
}

void Threads::run(std::function<void()> first) {
  Thread& thread = spawn(std::move(first));
  ready_.clear();
  enable_breakpoints();
  sem_post(&thread.turn);
  for (;;) pause();
}

Thread& Threads::spawn(std::function<void()> body) {
  const Shield shield;
  Thread& thread = all_.emplace_back();
  thread.number = all_.size();
  thread.body = std::move(body);
  sem_init(&thread.turn, 0, 0);
  FARHEAP_CHECK(__real_pthread_create(&thread.handle, nullptr, start, &thread) == 0);
  // A sanitizer maps memory as a thread starts, and addresses must replay.
  take(started_);
  living_.push_back(&thread);
  ready_.push_back(&thread);
  return thread;
}

void* Threads::start(void* thread) {
  Threads& threads = Machine::get().threads;
  sem_post(&threads.started_);
  take(static_cast<Thread*>(thread)->turn);
  running_here = static_cast<Thread*>(thread);
  pthread_setspecific(threads.exit_key_, thread);
  std::exchange(running_here->body, nullptr)();
  return nullptr;
}

// This runs after the thread's `thread_local` destructors. It never returns, since the rest of a
// thread's exit would free memory out of turn.
void Threads::finish(void* /*thread*/) {
  Threads& threads = Machine::get().threads;
  const Shield shield;
  self()->has_ended = true;
  std::erase(threads.living_, self());
  threads.wake(self());
  threads.pass_turn();
}

void Threads::join(pthread_t handle) {
  const Shield shield;
  const Thread& thread = *std::ranges::find(all_, handle, &Thread::handle);
  while (!thread.has_ended) wait(&thread);
}

void Threads::kill_others() {
  for (Thread* thread : std::exchange(living_, {&all_.front()})) {
    thread->has_ended = thread != &all_.front();
  }
  std::erase_if(ready_, [](const Thread* thread) { return thread->has_ended; });
  at_point(0, nullptr);
  set_thaw(world_.now());
  has_called_ = false;
  forget_instructions();
}

Instant Threads::read_clock() {
  if (self()->shields == 0) {
    const Shield shield;
    world_.run_for(100ns + world_.up_to(2us));
    if (self()->has_ended) pass_turn();
  }
  const Instant now = world_.now();
  maybe_interrupt();
  return now;
}

void Threads::maybe_interrupt(std::uint64_t weight) {
  if (self()->shields != 0) return;
  bool learns = false;
  {
    const Shield shield;
    ++points_;
    if (points_ == event_point_) std::exchange(point_event_, nullptr)();
    if (self()->has_ended) pass_turn();
    if (world_.below(interruptions_.one_in) < weight) interrupt_now();
    learns = breakpoints_per_call_ != 0 && has_called_ && world_.one_in(30);
  }
  if (learns) learn_from_next_instructions();
}

void Threads::interrupt_now() {
  if (world_.one_in(3)) {
    ready_.push_back(self());
    pass_turn();
  } else if (world_.one_in(2)) {
    stall();
  } else {
    sleep(world_.up_to(world_.one_in(16) ? interruptions_.longest_stall : 50us));
  }
}

void Threads::note_call() {
  bool learns = false;
  {
    const Shield shield;
    has_called_ = true;
    for (int set = 0; set < breakpoints_per_call_; ++set) set_breakpoint(world_.id());
    learns = breakpoints_per_call_ != 0 && world_.one_in(8);
    end_some_stalls();
  }
  if (learns) learn_from_next_instructions();
}

void Threads::end_some_stalls() {
  const std::size_t ready_before = ready_.size();
  for (Thread* thread : living_) {
    if (thread->awaited == kCallsOfOthers && world_.one_in(4)) make_ready(*thread);
  }
  if (ready_.size() == ready_before) return;
  ready_.push_back(self());
  pass_turn();
}

// Calls on local objects take next to no time, so to sleep would be to miss hundreds of them.
void Threads::stall() {
  const Shield shield;
  wait(kCallsOfOthers,
       world_.now() + world_.up_to(world_.one_in(8) ? interruptions_.longest_stall : 300us));
}

void Threads::at_point(std::uint64_t count, std::function<void()> event) {
  event_point_ = points_ + count;
  pause_points_left_ = 0;
  point_event_ = std::move(event);
}

void Threads::at_pause_point(std::uint64_t count, std::function<void()> event) {
  at_point(0, std::move(event));
  pause_points_left_ = count;
}

void Threads::pass_pause_point() {
  constexpr std::uint64_t kWeight = 8;
  {
    const Shield shield;
    if (pause_points_left_ == 1) event_point_ = points_ + 1;
    if (pause_points_left_ != 0) --pause_points_left_;
  }
  maybe_interrupt(kWeight);
}

void Threads::wait(const void* object, Instant deadline) {
  const Shield shield;
  Thread& thread = *self();
  thread.is_waiting = true;
  thread.awaited = object;
  const std::uint64_t number = ++thread.waits;
  if (deadline != Instant::max()) {
    world_.after(deadline - world_.now(), [&thread, number] {
      if (thread.waits == number) Machine::get().threads.make_ready(thread);
    });
  }
  pass_turn();
}

void Threads::freeze() {
  constexpr Duration kLength = 100ms;
  set_thaw(world_.now() + kLength);
  sleep(kLength);
}

void Threads::set_thaw(Instant at) {
  time_frozen_ += at - std::max(world_.now(), thaws_at_);
  thaws_at_ = at;
}

void Threads::wake(const void* object) {
  const Shield shield;
  for (Thread* thread : living_) {
    if (thread->awaited == object) make_ready(*thread);
  }
}

void Threads::make_ready(Thread& thread) {
  if (std::exchange(thread.is_waiting, false) && !thread.has_ended) ready_.push_back(&thread);
}

void Threads::pass_turn() {
  while (!world_.run_until([this] { return !ready_.empty(); }, 1s)) {
  }
  std::swap(ready_[world_.below(ready_.size())], ready_.back());
  Thread* const next = ready_.back();
  ready_.pop_back();
  if (next == self()) return;
  sem_post(&next->turn);
  take(self()->turn);
}

}  // namespace farheap::sim
