#include "runtime/tasks/scheduler.hpp"

#include <absl/container/inlined_vector.h>
#include <fmt/core.h>
#include <sched.h>

#include <algorithm>
#include <chrono>
#include <optional>
#include <thread>
#include <utility>

#include "base/fork.hpp"
#include "base/per_thread.hpp"
#include "base/uncancellable.hpp"
#include "base/units.hpp"
#include "farheap/errors.hpp"
#include "runtime/interface/abandoned_calls.hpp"
#include "runtime/interface/unheard_scopes.hpp"
#include "runtime/memory/abandoned_pins.hpp"
#include "runtime/tasks/core_waiter.hpp"
#include "runtime/tasks/stack_room.hpp"

namespace farheap::runtime {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxIdleTasks = 256;
// So a thread always has a task to wait for, and the library's own few never wait.
constexpr std::size_t kTasksAlwaysAllowed = 32;
constexpr Duration kLongestWaitForStack = 3s;
constexpr const char* kWaitedAcrossFork =
    "a task or call that was waiting when the process forked goes on only in the parent";
// Each source costs a system call. Were all polled at each spawn, late replies would slow a thread
// that serves many heaps until it never caught up.
constexpr Duration kBurstTimePerSource = 4us;
// Threads that take turns on a core keep it as busy as tasks would, and gain as much by fewer
// packets.
constexpr client::Pace kPaceOnASharedCore{.gather_time = 36us};
// A thread whose answer has come may be kept off its core by something else.
constexpr Duration kLongestGivingWay = 300us;
constexpr Duration kSpinForReply = 60us;
constexpr int kTightPolls = 8;

// A reply waits for half of the time between two polls, so most of them do nothing else.
bool poll_tightly(const Wait& wait) {
  for (int i = 0; i < kTightPolls; ++i) {
    wait.replies->poll(Clock::now(), {});
    if (wait.ready()) return true;
  }
  return false;
}

// Spins at first, then lets other threads have the core, and at last sleeps, for a time that is
// small beside how long the wait has already been.
void back_off(Duration idle, bool replies_due, bool shares_core, Duration until_deadline) {
  if (!shares_core && idle < (replies_due ? kSpinForReply : 10us)) {
    cpu_relax();
  } else if (idle < (replies_due ? 1ms : 100us) || until_deadline < 100us) {
    sched_yield();
  } else {
    // Thousands of threads that woke every 2 ms would starve what they are waiting for.
    const Duration longest = replies_due ? 2ms : std::clamp<Duration>(idle / 32, 2ms, 50ms);
    const Uncancellable uncancellable;
    std::this_thread::sleep_for(std::min({idle / 8, longest, until_deadline - 60us}));
  }
}

}  // namespace

Caller& Caller::of_new_thread() {
  Scheduler::of_this_thread();
  if (running_caller != nullptr) return *running_caller;
  throw UsageError(
      "a pipeline's visitor cannot call farheap; make the call when its batch is done");
}

bool wait_no_later_than(Instant deadline, FunctionRef<bool()> ready) {
  return wait({.ready = ready, .deadline = deadline});
}

Scheduler& Scheduler::of_this_thread() { return per_thread<Scheduler>(); }

Scheduler::Scheduler() : own_pins_(PinTable::make(ThreadHazards::acquire())) {
  running_caller = own_pins_.get();
}

Scheduler::~Scheduler() {
  // `exit` ends a thread's objects while it has tasks, and may itself be running on one's stack.
  AbandonedCalls::end_all();
  for (std::unique_ptr<Task>& task : waiting_) {
    Task* const left = task.release();
    if (left != nullptr && left->suspended) left->abandon();
  }
  for (Task* task = running_; task != nullptr; task = task->outer) task->abandon();
  running_caller = nullptr;
  if (own_pins_->write_pins() != 0 || own_pins_->holds_any()) {
    AbandonedPins::add(std::move(own_pins_));
    return;
  }
  PinTable::leave(own_pins_);
  own_pins_->thread().release();
}

// They stay in the list, because a round may be going through it.
void Scheduler::disown_tasks_in_child() {
  if (running_caller == nullptr) return;
  AbandonedCalls::forget_all();
  static constexpr auto kNever = [] { return false; };
  static const Wait kForever{kNever};
  static auto* const disowned = new TaskGroup;
  for (const std::unique_ptr<Task>& task : of_this_thread().waiting_) {
    if (!task || !task->suspended || task->group == disowned) continue;
    TaskGroup& group = *std::exchange(task->group, disowned);
    --group.running_;
    group.note_error(std::make_exception_ptr(Forked(kWaitedAcrossFork)), /*must_be_seen=*/false);
    task->wait_for(kForever);
  }
}

Scheduler::Task::Task(Scheduler& owner, std::size_t bytes)
    : scheduler(owner),
      stack_bytes(bytes),
      fiber(bytes, &Scheduler::task_main, this),
      pins(PinTable::make(owner.own_pins_->thread())) {
  StackRoom::of_this_process().add_stack(bytes);
}

Scheduler::Task::~Task() { StackRoom::of_this_process().remove_stack(); }

void Scheduler::Task::abandon() {
  group->running_ = 0;
  AbandonedPins::add_of_task(pins);
}

void Scheduler::Task::wait_for(const Wait& next) {
  wait = &next;
  watch = next.watch != nullptr ? *next.watch : Watch{};
  replies = next.replies;
  backlog = next.backlog;
  deadline = pins->is_cut_short() && next.deadline != Instant::max() ? Instant() : next.deadline;
}

bool Scheduler::Task::may_run(Instant now) {
  if (watch.is_unchanged() && now < deadline) return false;
  timed_out = !wait->ready();
  if (wait->watch != nullptr) watch = *wait->watch;
  return !timed_out || now >= deadline;
}

void Scheduler::task_main(void* argument) noexcept {
  Task& task = *static_cast<Task*>(argument);
  try {
    std::exchange(task.body, nullptr)();
  } catch (...) {
    task.group->note_error(std::current_exception(), /*must_be_seen=*/unheard_scopes == 0);
  }
  --std::exchange(task.group, nullptr)->running_;
}

bool Scheduler::needs_no_room() const {
  return !idle_.empty() || waiting_.size() < kTasksAlwaysAllowed;
}

bool Scheduler::has_stack() const {
  return needs_no_room() || StackRoom::of_this_process().has_room();
}

bool Scheduler::has_spare_stack() const {
  return has_stack() && (needs_no_room() || StackRoom::of_this_process().has_spare_mappings());
}

void Scheduler::wait_for_stack() {
  const auto ready = [this] { return has_stack(); };
  if (ready() || wait({.ready = ready, .deadline = Clock::now() + kLongestWaitForStack})) {
    return;
  }
  throw BudgetExceeded(fmt::format(
      "the process's memory limit has no room for another task's stack, and none of this thread's "
      "{} tasks has ended in {}; run fewer at once, or raise the limit",
      waiting_.size(), format_duration(kLongestWaitForStack)));
}

void Scheduler::start(TaskGroup& group, std::function<void()> body) {
  const Uncancellable uncancellable;
  std::unique_ptr<Task> task;
  if (!idle_.empty()) {
    task = std::move(idle_.back());
    idle_.pop_back();
  }
  if (!task || task->stack_bytes < group.stack_bytes_) {
    task = std::make_unique<Task>(*this, group.stack_bytes_);
  }
  task->group = &group;
  task->pins->set_cut_short(false);
  task->unheard_scopes = unheard_scopes;
  task->body = std::move(body);
  ++group.running_;
  run(*task);
  (task->group != nullptr ? waiting_ : idle_).push_back(std::move(task));
}

void Scheduler::spawn(TaskGroup& group, std::function<void()> body) {
  start(group, std::move(body));
  // Otherwise a burst of spawns would leave replies unread until it ended.
  if (running_ != nullptr || waiting_.empty()) return;
  const Instant now = Clock::now();
  if (now < next_round_in_burst_) return;
  const Uncancellable uncancellable;
  run_round(now, nullptr);
}

void Scheduler::cut_short(Caller& task) {
  task.set_cut_short(true);
  const auto found = std::ranges::find_if(
      waiting_, [&](const auto& each) { return each && each->pins.get() == &task; });
  if (found != waiting_.end() && (*found)->suspended) (*found)->wait_for(*(*found)->wait);
}

void Scheduler::run(Task& task) {
  ++runs_;
  load_.note_work();
  task.outer = std::exchange(running_, &task);
  Caller* const outer_pins = std::exchange(running_caller, task.pins.get());
  std::swap(unheard_scopes, task.unheard_scopes);
  task.fiber.resume();
  std::swap(unheard_scopes, task.unheard_scopes);
  running_ = task.outer;
  running_caller = outer_pins;
  if (task.group != nullptr) return;
  // Traces and guards that the task has handed on are not those of the next one.
  if (task.pins->traces().any()) [[unlikely]]
    task.pins->traces() = {};
  if (!task.pins->is_unused()) [[unlikely]]
    PinTable::leave(std::exchange(task.pins, PinTable::make(own_pins_->thread())));
}

bool Scheduler::wait(const Wait& wait) {
  if (wait.ready()) return true;
  if (running_ == nullptr) return wait_on_thread(wait);
  Task& task = *running_;
  task.wait_for(wait);
  task.suspended = true;
  task.fiber.suspend();
  task.suspended = false;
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
  if (waiting_.empty()) return false;
  const Uncancellable uncancellable;
  const Instant now = Clock::now();
  const Round round = run_round(now, nullptr);
  round.help_if_idle(now);
  return round.ran;
}

client::Pace Scheduler::pace(Instant now) const {
  if (!waiting_.empty() || (running_ != nullptr && load_.is_current(now))) return load_.pace();
  return CoreWaiter::is_core_shared(now) ? kPaceOnASharedCore : client::Pace{};
}

bool Scheduler::wait_on_thread(const Wait& wait) {
  const Uncancellable uncancellable;
  const ProcessMark process;
  std::optional<CoreWaiter> waiter;
  std::optional<WatchBoard::Notice> notice;
  Instant now = Clock::now();
  for (Instant idle_since = now;; now = Clock::now()) {
    if (wait.board != nullptr && waiting_.empty() && CoreWaiter::is_core_shared(now)) {
      notice.emplace(*wait.board, *wait.watch);
    }
    const bool gives_way =
        notice && now < idle_since + kLongestGivingWay && notice->another_can_go_on();
    const Round round = gives_way ? Round{.replies_due = true} : run_round(now, &wait);
    // One of the tasks has forked, and the child has come back to its parent's wait for the pool.
    if (process.is_inherited() && (wait.replies != nullptr || wait.backlog != nullptr)) {
      throw Forked(kWaitedAcrossFork);
    }
    if (round.ran) idle_since = now;
    if (wait.ready()) return true;
    if (now >= wait.deadline) return false;
    if (round.help_if_idle(now)) idle_since = now;
    Instant deadline = wait.deadline;
    for (const auto& task : waiting_) deadline = std::min(deadline, task->deadline);
    if (round.replies_due && !waiter) waiter.emplace();
    const bool shares_core = waiter && CoreWaiter::is_core_shared(now);
    if (!shares_core && waiting_.empty() && wait.replies != nullptr &&
        now < idle_since + kSpinForReply && poll_tightly(wait)) {
      return true;
    }
    back_off(now - idle_since, round.replies_due, shares_core, deadline - now);
    // Its answer has probably come while others had the core. Their packets can wait for them.
    if (shares_core && waiting_.empty() && wait.ready()) return true;
  }
}

Scheduler::Round Scheduler::run_round(Instant now, const Wait* own) {
  Round round{.backlog = own != nullptr ? own->backlog : nullptr};
  absl::InlinedVector<ReplySource*, 4> sources;
  if (own != nullptr && own->replies != nullptr) sources.push_back(own->replies);
  for (const auto& task : waiting_) {
    if (round.backlog == nullptr) round.backlog = task->backlog;
    ReplySource* source = task->replies;
    if (source == nullptr) continue;
    if (task->watch.word != nullptr) prefetch_for_read(task->watch.word);
    if (std::ranges::find(sources, source) == sources.end()) sources.push_back(source);
  }
  load_.start_round(now);
  const client::Pace round_pace = pace(now);
  round.replies_due = !sources.empty();
  for (ReplySource* source : sources) {
    const client::Polled polled = source->poll(now, round_pace);
    round.replied = round.replied || polled.replied;
    if (polled.met_busy_server && waiting_.size() > 1) load_.note_busy_server(now);
    if (polled.again_at >= round.poll_again_at) continue;
    round.attended = source;
    round.poll_again_at = polled.again_at;
  }
  run_ready_tasks(now, round_pace, round);
  next_round_in_burst_ = std::min(now + round_pace.gather_time / 3, round.poll_again_at) +
                         kBurstTimePerSource * (std::ssize(sources) - 1);
  using Spent = LoadMeter::Spent;
  load_.note(waiting_.empty()             ? Spent::kElsewhere
             : round.ran || round.replied ? Spent::kBusy
                                          : Spent::kIdle);
  return round;
}

// Oldest first. Tasks that are spawned meanwhile wait for the next round.
void Scheduler::run_ready_tasks(Instant now, client::Pace pace, Round& round) {
  bool ended = false;
  bool time_has_passed = false;
  // NOLINTNEXTLINE(modernize-loop-convert): a task that runs may add to the vector.
  for (std::size_t i = 0, count = waiting_.size(); i < count; ++i) {
    Task& task = *waiting_[i];
    // Other threads' tasks wait for the links that this one attends.
    if (round.attended != nullptr && task.replies == round.attended &&
        std::exchange(time_has_passed, false)) {
      if (const Instant later = Clock::now(); later >= round.poll_again_at) {
        round.poll_again_at = task.replies->poll(later, pace).again_at;
      }
    }
    if (!task.may_run(now)) continue;
    run(task);
    round.ran = time_has_passed = true;
    if (task.group != nullptr) continue;
    std::unique_ptr<Task> done = std::move(waiting_[i]);
    if (idle_.size() < kMaxIdleTasks) idle_.push_back(std::move(done));
    ended = true;
  }
  if (ended) std::erase(waiting_, nullptr);
}

}  // namespace farheap::runtime
