// One thread's tasks, and the one way in which anything in the runtime waits.
//
// A wait is a condition that is polled. Nothing wakes anything: a thread that completes a fetch
// only stores a word, so there are no cross-thread queues and no system calls on the miss path.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <vector>

#include "base/clock.hpp"
#include "farheap/task.hpp"
#include "runtime/memory/pin_table.hpp"
#include "runtime/tasks/fiber.hpp"
#include "runtime/tasks/load_meter.hpp"
#include "runtime/tasks/watch_board.hpp"

namespace farheap::runtime {

/// Where replies come from. They are too near for a waiting thread to sleep.
class ReplySource {
 public:
  virtual ~ReplySource() = default;
  /// Sends reads, and takes in replies.
  virtual client::Polled poll(Instant now, client::Pace pace) = 0;
};

/// Background work that a waiting thread may share in.
class Backlog {
 public:
  virtual ~Backlog() = default;
  /// The thread has nothing to run, and can spare a few microseconds. True if it used them.
  virtual bool use_spare_time(Instant now) = 0;
};

struct Wait {
  FunctionRef<bool()> ready;
  ReplySource* replies = nullptr;
  Instant deadline = Instant::max();
  Backlog* backlog = nullptr;
  /// If given, `ready` leaves here what must change before it is worth asking again.
  const Watch* watch = nullptr;
  /// If given, a thread that shares its core shows its watch here.
  WatchBoard* board = nullptr;
};

class Scheduler {
 public:
  static Scheduler& of_this_thread();
  static PinTable& pins() { return static_cast<PinTable&>(Caller::current()); }

  /// In the child of a fork: the tasks that were waiting never go on, and count as having thrown
  /// `Forked`.
  static void disown_tasks_in_child();

  Scheduler();
  Scheduler(const Scheduler&) = delete;
  Scheduler& operator=(const Scheduler&) = delete;
  ~Scheduler();

  /// Returns false if the deadline came first. Other tasks run meanwhile.
  bool wait(const Wait& wait);
  void yield();
  /// Whether memory allows another task.
  bool has_stack() const;
  /// Whether work that could stay in line may have a task. That also takes a mapping to spare,
  /// since with none left even `new` fails.
  bool has_spare_stack() const;
  /// Waits until a task has ended, if memory allows no new stack. Throws `BudgetExceeded`.
  void wait_for_stack();
  void spawn(TaskGroup& group, std::function<void()> body);
  /// The same, but no other task runs meanwhile.
  void start(TaskGroup& group, std::function<void()> body);
  /// Runs each task that can go on, once. True if any did.
  bool poll();
  /// Ends the timed waits of one of this thread's tasks, from now until it ends.
  void cut_short(Caller& task);
  /// How many times a task has run.
  std::uint64_t runs() const { return runs_; }
  void note_misses(std::size_t count) {
    if (has_tasks()) load_.note_misses(count);
  }
  client::Pace pace(Instant now) const;
  bool takes_turns() const { return !waiting_.empty() && load_.pace().takes_turns; }
  bool has_tasks() const { return running_ != nullptr || !waiting_.empty(); }
  bool has_other_tasks() const { return waiting_.size() > 1; }

 private:
  friend class Caller;

  struct Task {
    Task(Scheduler& owner, std::size_t bytes);
    Task(const Task&) = delete;
    Task& operator=(const Task&) = delete;
    ~Task();
    void wait_for(const Wait& next);
    /// Whether its wait is over, one way or the other.
    bool may_run(Instant now);
    /// It will never go on, since its thread has called `exit`.
    void abandon();

    /// Copied from `wait`, so that a round need not touch the task's stack.
    Watch watch;
    ReplySource* replies = nullptr;
    Backlog* backlog = nullptr;
    Instant deadline;

    Scheduler& scheduler;
    std::size_t stack_bytes;
    Fiber fiber;
    std::shared_ptr<PinTable> pins;
    TaskGroup* group = nullptr;
    int unheard_scopes = 0;
    /// While it runs: the task that spawned it, if that is running too.
    Task* outer = nullptr;
    std::function<void()> body;
    const Wait* wait = nullptr;
    bool suspended = false;
    bool timed_out = false;
  };

  struct Round {
    /// True if the round had nothing to do, and its backlog had.
    bool help_if_idle(Instant now) const {
      return !ran && !replied && backlog != nullptr && backlog->use_spare_time(now);
    }

    bool ran = false;
    bool replied = false;
    bool replies_due = false;
    /// That of one of the waits, if any has one.
    Backlog* backlog = nullptr;
    /// The source that first wants another poll. A task may end it, so it is only compared.
    const ReplySource* attended = nullptr;
    Instant poll_again_at = Instant::max();
  };

  static void task_main(void* argument) noexcept;
  bool needs_no_room() const;
  void run(Task& task);
  Round run_round(Instant now, const Wait* own);
  void run_ready_tasks(Instant now, client::Pace pace, Round& round);
  bool wait_on_thread(const Wait& wait);

  std::shared_ptr<PinTable> own_pins_;
  LoadMeter load_;
  Instant next_round_in_burst_;
  Task* running_ = nullptr;
  std::uint64_t runs_ = 0;
  std::vector<std::unique_ptr<Task>> waiting_;
  std::vector<std::unique_ptr<Task>> idle_;
};

inline bool wait(const Wait& wait) { return Scheduler::of_this_thread().wait(wait); }

}  // namespace farheap::runtime
