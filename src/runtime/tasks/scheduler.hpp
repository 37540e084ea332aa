// One thread's tasks, and the one way in which anything in the runtime waits.
//
// A wait is a condition that is polled. Nothing wakes anything: a thread that completes a fetch
// only stores a word, so there are no cross-thread queues and no system calls on the miss path.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/clock.hpp"
#include "farheap/task.hpp"
#include "runtime/memory/pin_table.hpp"
#include "runtime/tasks/fiber.hpp"

namespace farheap::client {
class Reader;
}

namespace farheap::runtime {

struct Wait {
  FunctionRef<bool()> ready;
  /// Polled meanwhile. Its replies are too near for the thread to sleep.
  client::Reader* reader = nullptr;
  Instant deadline = Instant::max();
};

/// The pins of the running task, or of the thread outside any task.
extern constinit thread_local PinTable* running_pins;

class Scheduler {
 public:
  static Scheduler& of_this_thread();
  static PinTable& pins() {
    PinTable* table = running_pins;
    return table != nullptr ? *table : of_this_thread().own_pins_;
  }

  Scheduler();
  Scheduler(const Scheduler&) = delete;
  Scheduler& operator=(const Scheduler&) = delete;
  ~Scheduler();

  /// Returns false if the deadline came first. Other tasks run meanwhile.
  bool wait(const Wait& wait);
  void yield();
  void spawn(TaskGroup& group, std::function<void()> body);
  /// Runs each task that can go on, once. True if any did.
  bool poll();
  bool has_other_tasks() const { return waiting_.size() > 1; }

 private:
  struct Task {
    Task(Scheduler& owner, std::size_t bytes);

    Scheduler& scheduler;
    std::size_t stack_bytes;
    Fiber fiber;
    PinTable pins;
    TaskGroup* group = nullptr;
    std::function<void()> body;
    const Wait* wait = nullptr;
    bool timed_out = false;
  };

  static void task_main(void* argument);
  void run(Task& task);
  bool run_round(Instant now, client::Reader* reader, bool& replies_due);
  bool wait_on_thread(const Wait& wait);

  PinTable own_pins_;
  Task* running_ = nullptr;
  std::vector<std::unique_ptr<Task>> waiting_;
  std::vector<std::unique_ptr<Task>> idle_;
};

inline bool wait(const Wait& wait) { return Scheduler::of_this_thread().wait(wait); }

}  // namespace farheap::runtime
