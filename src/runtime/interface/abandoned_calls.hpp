// The library's calls that `exit` cuts short: those of the thread that called it, and of its tasks.
//
// Their stacks are never unwound. But each stands at a wait or in a callback, where an exception
// may come too, so all is in order once what they hold is given up. The last flush and the
// program's exit handlers need that.
#pragma once

#include <mutex>
#include <utility>

#include "farheap/function_ref.hpp"
#include "farheap/task.hpp"

namespace farheap::runtime {

class AbandonedCalls {
 public:
  // These lock a mutex for one call, and list it. The same thread must unlock it.

  [[nodiscard]] static std::unique_lock<Mutex> lock(Mutex& mutex) {
    std::unique_lock lock(mutex);
    list(mutex);
    return lock;
  }
  /// Also true if it is held already.
  static bool try_lock(std::unique_lock<Mutex>& lock) {
    if (!lock && lock.try_lock()) list(*lock.mutex());
    return lock.owns_lock();
  }

  static bool has_locked_any() { return first_locked != nullptr; }
  /// Any thread may then unlock it.
  static void unlist(Mutex& mutex) { mutex.unlist(); }

  /// Runs this thread's `OnAbandon` actions, the newest first, and unlocks its listed mutexes.
  static void end_all();
  /// In the child of a fork, where they concern only the parent's heaps.
  static void forget_all();

 private:
  friend class farheap::Mutex;
  static constinit inline thread_local Mutex* first_locked = nullptr;

  static void list(Mutex& mutex) {
    mutex.next_listed_ = std::exchange(first_locked, &mutex);
    mutex.is_listed_ = true;
  }
};

/// Runs an action, which must not wait, if `exit` abandons the call in which this exists.
class OnAbandon {
 public:
  explicit OnAbandon(FunctionRef<void()> action) : action_(action), next_(first) {
    if (next_ != nullptr) next_->link_ = &next_;
    first = this;
  }
  OnAbandon(const OnAbandon&) = delete;
  OnAbandon& operator=(const OnAbandon&) = delete;
  ~OnAbandon() { unlink(); }

 private:
  friend class AbandonedCalls;
  static constinit inline thread_local OnAbandon* first = nullptr;

  void unlink() {
    if (link_ == nullptr) return;
    if (next_ != nullptr) next_->link_ = link_;
    *std::exchange(link_, nullptr) = next_;
  }

  FunctionRef<void()> action_;
  OnAbandon* next_;
  /// What points to this one.
  OnAbandon** link_ = &first;
};

/// Runs an action, which must not wait, at the end of its scope or if `exit` abandons that. Use it
/// for whatever a call must put right if one of its waits fails.
template <class Action>
class CallCleanup {
 public:
  explicit CallCleanup(Action action) : action_(std::move(action)) {}
  CallCleanup(const CallCleanup&) = delete;
  CallCleanup& operator=(const CallCleanup&) = delete;
  ~CallCleanup() { (*this)(); }

  /// Runs it now, unless it has run or been cancelled.
  void operator()() {
    if (std::exchange(is_due_, false)) action_();
  }
  void cancel() { is_due_ = false; }

 private:
  Action action_;
  bool is_due_ = true;
  const OnAbandon on_exit_{*this};
};

}  // namespace farheap::runtime
