// The task that is running, or the thread outside any task, and what it has open.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <exception>
#include <functional>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "base/clock.hpp"
#include "base/spin_lock.hpp"
#include "farheap/detail/codec_calls.hpp"
#include "farheap/function_ref.hpp"
#include "runtime/interface/traces.hpp"

namespace farheap::runtime {

class Caller;
class GuardWaits;
class RevocableCall;

/// What the core asks of an atomic group whose body is running.
class GroupHooks {
 public:
  virtual ~GroupHooks() = default;

  /// For a read that the body makes past the group. It may start the body again.
  virtual void wait_for_holder(FunctionRef<bool()> ready) = 0;
  /// For a read in the body that must save writes first. It runs as if no group were open.
  virtual void step_out(FunctionRef<void()> step) = 0;
  /// The body has a copy of an owning field, which is sound only if its element is unchanged.
  virtual void note_named_object() = 0;
};

/// Null until the thread has made its first call, and while a pipeline's visitor runs.
extern constinit thread_local Caller* running_caller;

class Caller {
 public:
  /// A bit for each `HeapGate`. Once those run out, a gate has `kListedGate` and a number, and a
  /// set has only that bit for it. The caller then lists such gates.
  using Gates = std::uint64_t;
  static constexpr Gates kListedGate = Gates{1} << 63;
  static constexpr Gates kAllGates = ~Gates{0};
  enum class Scope : std::uint64_t {
    /// A call of several steps, between which it holds nothing that a flush needs.
    kCall = 1,
    /// An `OpenChange`.
    kChange = std::uint64_t{1} << 32,
  };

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
  std::uint32_t write_pins() const {
    const std::uint32_t ended = writes_ended_by_visitors_;  // First, for other threads that ask.
    return writes_begun_ - ended;
  }
  /// Throws `UsageError` if it holds a write pin, for which a flush would wait.
  void check_may_flush() const;

  /// Between these two, a write to bytes that are not yet in an object counts as a write pin.
  void begin_unpinned_write() { add_unshared(writes_begun_, 1U); }
  void end_unpinned_write() {
    if (reasons_to_look_.load(std::memory_order_relaxed) != 0) return end_write_with_actions();
    add_unshared(writes_begun_, ~0U);
    leave_unused_gates();
  }
  /// How many of its write pins are guards on which no call is running.
  virtual std::size_t guards_at_rest() const = 0;
  /// Runs `action` when the last of the present write pins ends, on the thread that ends it.
  virtual void after_writes(std::function<void()> action) = 0;
  /// Other threads may add such actions only between these two.
  void expect_actions() { ++reasons_to_look_; }
  void stop_expecting_actions() { --reasons_to_look_; }

  /// The gates that it is inside. Any thread may ask, so it looks at the scopes on both sides of
  /// the pins.
  Gates gates() const {
    return scopes_ != 0 || write_pins() != 0 || scopes_ != 0 ? gates_.load() : 0;
  }
  /// For the write pin or the scope that it is about to begin.
  void enter(Gates entered) {
    newest_gates_ = entered;
    if (entered > kListedGate) [[unlikely]]
      return enter_listed(entered);
    gates_.store(gates() | entered, std::memory_order_release);
  }
  /// For a write pin that it borrows, which then keeps it inside all of its gates.
  void enter_gates_of(const Caller& holder);
  /// These two take one gate. Any thread may ask the first.
  bool is_inside(Gates gate) const {
    return gate > kListedGate ? is_inside_listed(gate) : (gates() & gate) != 0;
  }
  void leave_gate(Gates gate);
  void leave_gates(Gates left) { gates_.store(gates_ & ~left, std::memory_order_release); }
  /// Between these two it leaves no gate. The first is a fence.
  void begin_scope(Scope scope, Gates entered = 0) {
    enter(entered);
    scopes_ += static_cast<std::uint64_t>(scope);
  }
  void end_scope(Scope scope) {
    scopes_.store(scopes_ - static_cast<std::uint64_t>(scope), std::memory_order_release);
    leave_unused_gates();
  }
  /// The gates that a migration keeps it inside between its changes. One bit stands for all that
  /// are listed. Any thread may ask, after `gates`.
  Gates kept_gates() const { return kept_gates_; }
  void set_kept_gates(Gates kept) { kept_gates_ = kept; }
  bool has_open_change() const { return scopes_ >= static_cast<std::uint64_t>(Scope::kChange); }

  /// Whether it runs on one of the library's background threads, which must say so first.
  bool is_background() const { return is_background_; }
  static bool is_on_background_thread() { return is_background_thread; }
  static void note_background_thread() { is_background_thread = true; }

  /// The atomic group whose body is running, or null. Writes must go through it.
  GroupHooks* group() const { return group_; }
  void set_group(GroupHooks* group) { group_ = group; }
  void check_outside_group() const {
    if (group_ != nullptr) [[unlikely]]
      throw_inside_group();
  }

  /// Whether its changes are those of a group, which reports them to change watches at one instant.
  bool applies_group() const { return applies_group_; }
  void set_applies_group(bool applies) { applies_group_ = applies; }

  /// Whether it is in an `OwnChanges`.
  bool makes_own_changes() const { return makes_own_changes_; }

  /// Where a task that callers wait for shows its waits for guards. Null for any other.
  GuardWaits* guard_waits() const { return guard_waits_; }
  void set_guard_waits(GuardWaits* waits) { guard_waits_ = waits; }

  /// Whether the deadline of this task's operation has passed. Each of its waits then ends as it
  /// would at the heap's timeout.
  bool is_cut_short() const { return is_cut_short_; }
  void set_cut_short(bool is_cut_short) { is_cut_short_ = is_cut_short; }
  /// Throws `DeadlinePassed` if it is.
  void check_not_cut_short() const;

  /// The serial number of the loop's write that this task makes. Any other caller comes last.
  std::uint64_t place_among_writes() const { return place_among_writes_; }
  void set_place_among_writes(std::uint64_t serial) { place_among_writes_ = serial; }

  struct RevocableCalls {
    /// Guards what follows, and the calls.
    SpinLock lock;
    RevocableCall* innermost = nullptr;
    std::uint64_t begun = 0;
  };
  RevocableCalls& revocable_calls() { return revocable_calls_; }

  /// For what the containers keep about its open writes. Only it sets this.
  std::shared_ptr<void>& open_claims() { return open_claims_; }
  /// The same for the innermost value that it is building.
  void*& open_build() { return open_build_; }
  /// How often it has left the end of owners' claims to the background.
  std::uint64_t background_frees() const { return background_frees_; }
  static void count_background_free() {
    if (running_caller != nullptr) ++running_caller->background_frees_;
  }
  detail::CodecStep& codec_step() { return codec_step_; }
  Traces& traces() { return traces_; }

 protected:
  Caller() = default;

  /// Less those that it has ended itself.
  std::atomic<std::uint32_t> writes_begun_{0};
  std::atomic<std::uint32_t> writes_ended_by_visitors_{0};
  /// While there are any, the end of a write looks for actions.
  std::atomic<std::uint32_t> reasons_to_look_{0};
  /// Those of the last `enter`.
  Gates newest_gates_ = 0;

 private:
  friend class OwnChanges;

  /// The scheduler defines it.
  static Caller& of_new_thread();
  [[noreturn]] static void throw_inside_group();
  virtual void run_due_actions() = 0;
  virtual bool may_have_write_pin_in(Gates gate) const = 0;
  [[gnu::cold]] void enter_listed(Gates gate) { enter_all(kListedGate, {&gate, 1}); }
  void enter_all(Gates set, std::span<const Gates> listed);
  [[gnu::cold]] bool is_inside_listed(Gates gate) const;
  void leave_listed_if(FunctionRef<bool(Gates)> test);
  void end_write_with_actions();
  /// So that a guard on one heap does not keep its holder inside another's gate.
  void leave_unused_gates() {
    if (const Gates all = gates_.load(std::memory_order_relaxed);
        (all & ((all - 1) | kListedGate)) != 0) [[unlikely]]
      leave_unused_gates_slowly();
  }
  void leave_unused_gates_slowly();

  static constinit inline thread_local bool is_background_thread = false;

  const bool is_background_ = is_background_thread;
  bool is_cut_short_ = false;
  detail::CodecStep codec_step_ = detail::CodecStep::kNone;
  /// A sum of `Scope`s.
  std::atomic<std::uint64_t> scopes_{0};
  /// Stale while it has no scope and no write pin.
  std::atomic<Gates> gates_{0};
  mutable SpinLock listed_gates_lock_;
  /// Stale unless `gates()` has `kListedGate`.
  std::vector<Gates> listed_gates_;
  GroupHooks* group_ = nullptr;
  bool applies_group_ = false;
  bool makes_own_changes_ = false;
  GuardWaits* guard_waits_ = nullptr;
  std::uint64_t place_among_writes_ = UINT64_MAX;
  std::shared_ptr<void> open_claims_;
  void* open_build_ = nullptr;
  std::uint64_t background_frees_ = 0;
  std::atomic<Gates> kept_gates_{0};
  RevocableCalls revocable_calls_;
  Traces traces_;
};

/// While it lasts, its caller's changes are the library's, as in a recovery, so they pass a freeze.
class OwnChanges {
 public:
  OwnChanges() = default;
  OwnChanges(const OwnChanges&) = delete;
  OwnChanges& operator=(const OwnChanges&) = delete;
  ~OwnChanges() { caller_.makes_own_changes_ = before_; }

 private:
  Caller& caller_ = Caller::current();
  const bool before_ = std::exchange(caller_.makes_own_changes_, true);
};

/// A `DeadlinePassed`.
std::exception_ptr deadline_error();

/// As `farheap::wait_until`, but it returns false if the deadline comes first. The scheduler
/// defines it.
bool wait_no_later_than(Instant deadline, FunctionRef<bool()> ready);

}  // namespace farheap::runtime
