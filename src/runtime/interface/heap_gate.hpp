// The gate through which a program's changes enter a heap. A handover, a close and an exit each
// shut it, drain it, flush and seal it, so that the last flush covers every call that has returned.
// A migration shuts and drains it to freeze a root, and then opens it again.
//
// A caller enters with its first write pin or `OpenChange`, before it takes any lock that a flush
// needs. It is then *inside* until its whole call has ended, with the frees that follow. While the
// gate drains, those inside pass, and others wait. Reads never enter, and background tasks always
// pass, since flushes wait for them. Nobody enters a published heap. Thread-safe.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <exception>
#include <vector>

#include "base/spin_lock.hpp"
#include "farheap/task.hpp"
#include "runtime/interface/caller.hpp"

namespace farheap::runtime {

class HeapGate {
 public:
  /// Each has a stage of its own, and a change must get past all of them. The last is sealed from
  /// the start in a published heap.
  enum class Keeper : std::uint8_t { kHandover, kClose, kMigration, kExit, kReadOnly };
  enum class Stage : std::uint8_t {
    kOpen,
    /// Open again after a close that failed, with no change since.
    kUnchanged,
    /// After a drain that has stalled: only those wait who were too slow to leave.
    kSifting,
    kDraining,
    /// For an exit, which cannot wait for all: only those pass who may hold what a flush needs.
    kParking,
    /// A caller whose read guard holds up the flush puts it back to draining, except at an exit.
    kHeld,
    /// Changes throw.
    kSealed,
  };

  class Host {
   public:
    /// Whether a writer is waiting for one of the caller's read pins on the heap.
    virtual bool is_in_a_writers_way(const Caller& caller) const = 0;

   protected:
    ~Host() = default;
  };

  /// For a gate that an exit holds, while the process goes on.
  struct ExitHooks {
    /// Opens the gates if the caller's change may be made, with another flush to follow.
    void (*reopen_if_due)();
    /// The caller has ended a change. It returns only if another flush will follow.
    void (*save_late_change)();
    /// Whether its flush is waiting for a write in progress.
    bool (*is_flush_held_up)();
  };

  explicit HeapGate(const Host& host);
  HeapGate(const HeapGate&) = delete;
  HeapGate& operator=(const HeapGate&) = delete;
  ~HeapGate();

  // For changes.

  /// Ask before each write lock, once a fence has shown the lookup slot. If it refuses, wait in an
  /// `OpenChange`.
  bool try_enter_to_pin(Caller& caller) {
    if (!is_open() && !try_pass_to_pin(caller)) [[unlikely]]
      return false;
    caller.enter(bit_);
    return true;
  }
  /// Call it at the end of each write pin, once a flush would find the change.
  void note_changed(const Caller& caller) noexcept {
    if (!is_open()) [[unlikely]]
      note_changed_while_shut(caller);
  }
  bool has_inside(const Caller& caller) const { return caller.is_inside(bit_); }
  /// Whether that keeper must wait for the caller.
  bool has_inside(const Caller& caller, Keeper keeper) const {
    return has_inside(caller) || is_migrating_past(caller, keeper);
  }
  /// Whether the caller is the closer or a background task.
  [[gnu::cold]] bool lets_caller_tidy_up() const;
  /// Throws what it was sealed with, if it is.
  void check_not_sealed() const;

  // For `ShutGate`, and the exit.

  /// Differs from an earlier one if any caller has passed or ended a change since.
  using Mark = std::uint64_t;
  Mark mark() const { return state_ / kPassage; }
  Stage stage(Keeper keeper) const { return stage_in(state_, keeper); }
  bool is_sealed() const;
  void set_stage(Keeper keeper, Stage stage);
  /// Begins `kSifting`.
  void hold_back(Keeper keeper, std::vector<const Caller*> slow_callers);
  /// Fails unless the mark is still the present one.
  bool try_hold(Keeper keeper, Mark drained_at);
  /// Fails unless it is held. A close comes before a handover.
  bool try_seal(Keeper keeper);
  /// For a heap that ends, whether or not it has drained. Not even the closer passes.
  void seal_for_good();
  /// Once, before that keeper can seal it.
  void set_refusal(Keeper keeper, std::exception_ptr refusal);
  /// Its own changes get past the close.
  void set_closer(const Caller& closer) { closer_ = &closer; }
  /// For one who has no guard on the heap, and closes it in the midst of a call on another.
  void leave(Caller& closer) const {
    closer.leave_gate(bit_);
    closer.set_kept_gates(closer.kept_gates() & ~kept_bit());
  }
  /// Migrations share one stage, so each holds this while it has the gate shut.
  Mutex& migrations_turn() { return migrations_turn_; }
  void set_exit_hooks(const ExitHooks& hooks) { exit_hooks_ = &hooks; }
  void open_in_child() { state_ = 0; }

 private:
  friend class OpenChange;
  friend class OpenMigration;

  /// What a caller was doing before it asked.
  struct Entrant {
    const Caller& caller;
    bool is_inside;
    /// Inside any heap's gate.
    bool is_changing;
    bool may_hold_locks;
    bool is_in_a_writers_way = false;
    /// It may hold a lock of the program's that a caller inside needs.
    bool has_waited_long = false;
    /// A write that holds up the flush of an exit may be waiting for its call.
    bool may_hold_up_exit = false;
  };

  static constexpr unsigned kKeepers = 5;
  static constexpr unsigned kBitsPerStage = 4;
  static constexpr std::uint64_t kPassage = std::uint64_t{1} << (kKeepers * kBitsPerStage);

  static Stage stage_in(std::uint64_t state, Keeper keeper);
  static std::uint64_t with_stage(std::uint64_t state, Keeper keeper, Stage stage);

  bool is_open() const { return state_ % kPassage == 0; }
  Caller::Gates kept_bit() const { return std::min(bit_, Caller::kListedGate); }
  bool is_migrating_past(const Caller& caller, Keeper keeper) const {
    return keeper != Keeper::kMigration && (caller.kept_gates() & kept_bit()) != 0;
  }
  bool admits(std::uint64_t state, const Entrant& entrant) const;
  bool holds_back(Keeper keeper, const Caller& caller) const;
  bool try_pass(const Entrant& entrant);
  bool may_hold_up_exit(const Entrant& entrant) const;
  void ask_exit_to_reopen() const;
  [[gnu::cold, gnu::noinline]] bool try_pass_to_pin(const Caller& caller);
  [[gnu::cold, gnu::noinline]] void enter_slowly(Caller& caller, bool was_inside);
  [[gnu::cold, gnu::noinline]] void note_changed_while_shut(const Caller& caller) noexcept;

  /// The stages, and above them a count of passages. It is written only while the gate is shut.
  alignas(kCacheLineBytes) std::atomic<std::uint64_t> state_{0};
  const Caller::Gates bit_;
  const Host& host_;
  std::atomic<const Caller*> closer_{nullptr};
  std::atomic<const ExitHooks*> exit_hooks_{nullptr};
  mutable SpinLock slow_callers_lock_;
  /// Of a handover, a close and a migration.
  std::array<std::vector<const Caller*>, 3> slow_callers_;
  std::array<std::exception_ptr, kKeepers> refusals_;
  Mutex migrations_turn_;
};

/// Keeps its caller inside a gate, for a change that takes a lock or that no single pin covers. It
/// may wait, until the caller's deadline, and throws once the gate is sealed.
class OpenChange {
 public:
  explicit OpenChange(HeapGate& gate) : gate_(gate) {
    const bool was_inside = gate.has_inside(caller_);
    caller_.begin_scope(Caller::Scope::kChange, gate.bit_);
    if (!gate.is_open()) [[unlikely]]
      gate.enter_slowly(caller_, was_inside);
  }
  OpenChange(const OpenChange&) = delete;
  OpenChange& operator=(const OpenChange&) = delete;
  ~OpenChange() {
    gate_.note_changed(caller_);
    caller_.end_scope(Caller::Scope::kChange);
  }

 private:
  HeapGate& gate_;
  Caller& caller_ = Caller::current();
};

/// Enters as an `OpenChange` does. A handover, a close and an exit then wait until it ends, but
/// another migration waits only for each of its caller's changes, so that several can run at once.
class OpenMigration {
 public:
  explicit OpenMigration(HeapGate& gate) {
    const OpenChange entering(gate);
    caller_.set_kept_gates(caller_.kept_gates() | gate.kept_bit());
  }
  OpenMigration(const OpenMigration&) = delete;
  OpenMigration& operator=(const OpenMigration&) = delete;
  ~OpenMigration() {
    if (is_outermost_) caller_.set_kept_gates(0);
  }

 private:
  Caller& caller_ = Caller::current();
  const bool is_outermost_ = caller_.kept_gates() == 0;
};

}  // namespace farheap::runtime
