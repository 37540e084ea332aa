// The task that is running, or the thread outside any task, and what it has open.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <exception>
#include <functional>
#include <memory>

#include "base/clock.hpp"
#include "base/spin_lock.hpp"
#include "farheap/function_ref.hpp"

namespace farheap::runtime {

class Caller;
class GuardWaits;

/// What the core asks of an atomic group whose body is running.
class GroupHooks {
 public:
  virtual ~GroupHooks() = default;

  /// For a read that the body makes past the group. It may start the body again.
  virtual void wait_for_holder(FunctionRef<bool()> ready) = 0;
  /// For a read in the body that must save writes first. It runs as if no group were open.
  virtual void step_out(FunctionRef<void()> step) = 0;
};

/// Null until the thread has made its first call, and while a pipeline's visitor runs.
extern constinit thread_local Caller* running_caller;

class Caller {
 public:
  static Caller& current() {
    Caller* const caller = running_caller;
    return caller != nullptr ? *caller : of_new_thread();
  }
  Caller(const Caller&) = delete;
  Caller& operator=(const Caller&) = delete;
  virtual ~Caller() = default;

  /// Small, and differs among live threads.
  virtual std::uint32_t thread_number() const = 0;
  virtual std::size_t read_pins() const = 0;
  std::uint32_t write_pins() const { return writes_begun_ - writes_ended_by_visitors_; }
  /// Throws `UsageError` if it holds a write pin, for which a flush would wait.
  void check_may_flush() const;

  /// Between these two, a write to bytes that are not yet in an object counts as a write pin.
  void begin_unpinned_write() { add_unshared(writes_begun_, 1U); }
  void end_unpinned_write() {
    add_unshared(writes_begun_, ~0U);
    if (reasons_to_look_.load(std::memory_order_relaxed) != 0) run_due_actions();
  }
  /// Between these two it makes one change with several pins in turn, which a handover waits for.
  void begin_steps() { add_unshared(changes_in_steps_, 1U); }
  void end_steps() { add_unshared(changes_in_steps_, ~0U); }
  /// Any thread may ask, so the counts are read in the order in which they could hide a change.
  bool is_mid_change(std::uint32_t pins_to_ignore = 0) const {
    if (changes_in_steps_ != 0) return true;
    const std::uint32_t ended = writes_ended_by_visitors_;
    return writes_begun_ - ended != pins_to_ignore;
  }
  /// Runs `action` when the last of the present write pins ends, on the thread that ends it.
  virtual void after_writes(std::function<void()> action) = 0;
  /// Other threads may add such actions only between these two.
  void expect_actions() { ++reasons_to_look_; }
  void stop_expecting_actions() { --reasons_to_look_; }

  /// The atomic group whose body is running, or null. Writes must go through it.
  GroupHooks* group() const { return group_; }
  void set_group(GroupHooks* group) { group_ = group; }
  void check_outside_group() const {
    if (group_ != nullptr) [[unlikely]]
      throw_inside_group();
  }

  /// Where a task that callers wait for shows its waits for guards. Null for any other.
  GuardWaits* guard_waits() const { return guard_waits_; }
  void set_guard_waits(GuardWaits* waits) { guard_waits_ = waits; }

  /// Whether the deadline of this task's operation has passed. Each of its waits then ends as it
  /// would at the heap's timeout.
  bool is_cut_short() const { return is_cut_short_; }
  void set_cut_short(bool is_cut_short) { is_cut_short_ = is_cut_short; }
  /// Throws `DeadlinePassed` if it is.
  void check_not_cut_short() const;

  /// For what the containers keep about its open writes. Only it sets this.
  std::shared_ptr<void>& open_claims() { return open_claims_; }

 protected:
  Caller() = default;

  /// Less those that it has ended itself.
  std::atomic<std::uint32_t> writes_begun_{0};
  std::atomic<std::uint32_t> writes_ended_by_visitors_{0};
  /// While there are any, the end of a write looks for actions.
  std::atomic<std::uint32_t> reasons_to_look_{0};

 private:
  /// The scheduler defines it.
  static Caller& of_new_thread();
  [[noreturn]] static void throw_inside_group();
  virtual void run_due_actions() = 0;

  bool is_cut_short_ = false;
  std::atomic<std::uint32_t> changes_in_steps_{0};
  GroupHooks* group_ = nullptr;
  GuardWaits* guard_waits_ = nullptr;
  std::shared_ptr<void> open_claims_;
};

/// A `DeadlinePassed`.
std::exception_ptr deadline_error();

/// As `farheap::wait_until`, but it returns false if the deadline comes first. The scheduler
/// defines it.
bool wait_no_later_than(Instant deadline, FunctionRef<bool()> ready);

}  // namespace farheap::runtime
