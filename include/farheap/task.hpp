// Tasks: ordinary blocking code that gives its thread to another task whenever farheap waits.
//
// A task stays on the thread that spawned it, and runs only while that thread is inside a farheap
// call that waits, or `TaskGroup::poll()`. Tasks of one thread share its `thread_local` variables.
// A task that holds a lock across a farheap call needs `farheap::Mutex`.
#pragma once

#include <atomic>
#include <chrono>
#include <cstddef>
#include <exception>
#include <functional>

#include "farheap/duration.hpp"
#include "farheap/function_ref.hpp"

namespace farheap {

namespace runtime {
class AbandonedCalls;
class Scheduler;
}  // namespace runtime

/// Tasks that are waited for together. Only the thread that made a group may use it.
class TaskGroup {
 public:
  static constexpr std::size_t kDefaultStackBytes = std::size_t{256} << 10;

  /// A stack has at least 64 KiB, uses memory only as deep as it is touched, and ends in a guard.
  explicit TaskGroup(std::size_t stack_bytes = kDefaultStackBytes);
  TaskGroup(const TaskGroup&) = delete;
  TaskGroup& operator=(const TaskGroup&) = delete;
  /// Waits for the tasks. An exception that `wait()` has not thrown becomes an `UnseenFailure`,
  /// unless another exception is what ends the group.
  ~TaskGroup();

  /// Runs `body` at once, until it ends or first waits. Outside a task, it then calls `poll()`.
  /// If the memory limit has no room for another stack, it first waits for one of this thread's
  /// tasks to end, and throws `BudgetExceeded` if none does in 3 s.
  void spawn(std::function<void()> body);
  /// Takes in replies, and runs this thread's tasks that can go on. Never waits. Call it in the
  /// loop that accepts new work. Returns whether any task ran.
  bool poll();
  /// Runs tasks until at most `running` of this group's remain. Rethrows the first exception that
  /// one of them ended with.
  void wait(std::size_t running = 0);
  std::size_t running() const { return running_; }

 private:
  friend class runtime::Scheduler;

  void note_error(std::exception_ptr error, bool must_be_seen);

  std::size_t stack_bytes_;
  std::size_t running_ = 0;
  std::exception_ptr error_;
  /// Not for the library's own chores, nor for a task that goes on in the parent of a fork.
  bool must_be_seen_ = false;
  int exceptions_in_flight_ = std::uncaught_exceptions();
};

/// These work on ordinary threads too.
void yield();
void sleep_until(std::chrono::steady_clock::time_point time);
template <class Unit>
void sleep_until(const std::chrono::time_point<std::chrono::steady_clock, Unit>& time) {
  sleep_until(detail::saturated<std::chrono::steady_clock::time_point>(time));
}
void sleep_for(Saturating<std::chrono::steady_clock::duration> time);
/// Waits by polling. `ready` must be quick, must not throw and must not call farheap.
void wait_until(FunctionRef<bool()> ready);

/// A lock for threads and tasks alike. A task that waits for it yields.
class Mutex {
 public:
  void lock() {
    while (!try_lock()) wait_until([this] { return !locked_.load(std::memory_order_relaxed); });
  }
  bool try_lock() { return !locked_.exchange(true, std::memory_order_acquire); }
  void unlock() {
    if (is_listed_) unlist();
    locked_.store(false, std::memory_order_release);
  }

 private:
  friend class runtime::AbandonedCalls;
  void unlist() noexcept;

  std::atomic<bool> locked_{false};
  /// The library lists those of its own that a thread holds, for `exit` to unlock.
  bool is_listed_ = false;
  Mutex* next_listed_ = nullptr;
};

}  // namespace farheap
