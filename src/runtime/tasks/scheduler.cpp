#include "runtime/tasks/scheduler.hpp"

#include <absl/container/inlined_vector.h>
#include <sched.h>

#include <algorithm>
#include <chrono>
#include <thread>
#include <utility>

#include "base/per_thread.hpp"
#include "client/reader/reader.hpp"

namespace farheap::runtime {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxIdleTasks = 256;

// Spins at first, then lets other threads have the core, and at last sleeps, for a time that is
// small beside how long the wait has already been.
void back_off(Duration idle, bool replies_due, Duration until_deadline) {
  if (idle < (replies_due ? 60us : 10us)) {
    cpu_relax();
  } else if (idle < (replies_due ? 1ms : 100us) || until_deadline < 100us) {
    sched_yield();
  } else {
    // Thousands of threads that woke every 2 ms would starve what they are waiting for.
    const Duration longest = replies_due ? 2ms : std::clamp<Duration>(idle / 32, 2ms, 50ms);
    std::this_thread::sleep_for(std::min({idle / 8, longest, until_deadline - 60us}));
  }
}

}  // namespace

constinit thread_local PinTable* running_pins = nullptr;

Scheduler& Scheduler::of_this_thread() { return per_thread<Scheduler>(); }

Scheduler::Scheduler() : own_pins_(ThreadHazards::acquire()) { running_pins = &own_pins_; }

Scheduler::~Scheduler() {
  running_pins = nullptr;
  own_pins_.thread().release();
}

Scheduler::Task::Task(Scheduler& owner, std::size_t bytes)
    : scheduler(owner),
      stack_bytes(bytes),
      fiber(bytes, &Scheduler::task_main, this),
      pins(owner.own_pins_.thread()) {}

void Scheduler::task_main(void* argument) {
  Task& task = *static_cast<Task*>(argument);
  while (true) {
    try {
      std::exchange(task.body, nullptr)();
    } catch (...) {
      if (!task.group->error_) task.group->error_ = std::current_exception();
    }
    --std::exchange(task.group, nullptr)->running_;
    task.fiber.suspend();
  }
}

void Scheduler::spawn(TaskGroup& group, std::function<void()> body) {
  std::unique_ptr<Task> task;
  if (!idle_.empty()) {
    task = std::move(idle_.back());
    idle_.pop_back();
  }
  if (!task || task->stack_bytes < group.stack_bytes_) {
    task = std::make_unique<Task>(*this, group.stack_bytes_);
  }
  task->group = &group;
  task->body = std::move(body);
  ++group.running_;
  run(*task);
  (task->group != nullptr ? waiting_ : idle_).push_back(std::move(task));
  // Otherwise a burst of spawns would leave replies unread until it ended.
  if (running_ == nullptr) poll();
}

void Scheduler::run(Task& task) {
  Task* const outer = std::exchange(running_, &task);
  PinTable* const outer_pins = std::exchange(running_pins, &task.pins);
  task.fiber.resume();
  running_ = outer;
  running_pins = outer_pins;
}

bool Scheduler::wait(const Wait& wait) {
  if (wait.ready()) return true;
  if (running_ == nullptr) return wait_on_thread(wait);
  Task& task = *running_;
  task.wait = &wait;
  task.fiber.suspend();
  return !task.timed_out;
}

void Scheduler::yield() {
  if (running_ == nullptr) {
    if (!poll()) sched_yield();
    return;
  }
  bool asked = false;
  wait({[&] { return std::exchange(asked, true); }});
}

bool Scheduler::poll() {
  if (running_ != nullptr) {
    yield();
    return true;
  }
  bool replies_due = false;
  return !waiting_.empty() && run_round(Clock::now(), nullptr, replies_due);
}

bool Scheduler::wait_on_thread(const Wait& wait) {
  Instant now = Clock::now();
  for (Instant idle_since = now;; now = Clock::now()) {
    bool replies_due = false;
    if (run_round(now, wait.reader, replies_due)) idle_since = now;
    if (wait.ready()) return true;
    if (now >= wait.deadline) return false;
    Instant deadline = wait.deadline;
    for (const auto& task : waiting_) deadline = std::min(deadline, task->wait->deadline);
    back_off(now - idle_since, replies_due, deadline - now);
  }
}

bool Scheduler::run_round(Instant now, client::Reader* reader, bool& replies_due) {
  absl::InlinedVector<client::Reader*, 4> readers;
  if (reader != nullptr) readers.push_back(reader);
  for (const auto& task : waiting_) {
    client::Reader* wanted = task->wait->reader;
    if (wanted != nullptr) task->pins.lookahead().prefetch_ends();
    if (wanted != nullptr && std::ranges::find(readers, wanted) == readers.end()) {
      readers.push_back(wanted);
    }
  }
  replies_due = !readers.empty();
  for (client::Reader* each : readers) each->poll(now);

  // Oldest first. Tasks that are spawned meanwhile wait for the next round.
  bool ran = false;
  bool ended = false;
  // NOLINTNEXTLINE(modernize-loop-convert): a task that runs may add to the vector.
  for (std::size_t i = 0, count = waiting_.size(); i < count; ++i) {
    Task& task = *waiting_[i];
    task.timed_out = !task.wait->ready();
    if (task.timed_out && now < task.wait->deadline) continue;
    run(task);
    ran = true;
    if (task.group != nullptr) continue;
    std::unique_ptr<Task> done = std::move(waiting_[i]);
    if (idle_.size() < kMaxIdleTasks) idle_.push_back(std::move(done));
    ended = true;
  }
  if (ended) std::erase(waiting_, nullptr);
  return ran;
}

}  // namespace farheap::runtime
