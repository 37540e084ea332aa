// Keeps a heap's gate shut, and finds out when it has drained.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "runtime/interface/abandoned_calls.hpp"
#include "runtime/interface/heap_gate.hpp"
#include "runtime/memory/pin_table.hpp"

namespace farheap::runtime {

/// Looks through the process's threads and tasks for those that are inside a gate which is shut.
/// It leaves out the calls that `exit` has cut short, which never end.
class GateDrain {
 public:
  GateDrain(const HeapGate& gate, HeapGate::Keeper keeper) : gate_(gate), keeper_(keeper) {}
  /// Gives a mark at which nobody was inside, if there has been one. It never waits.
  std::optional<HeapGate::Mark> look();
  /// For after a time in which the gate has let callers in.
  void start_over() { started_at_.reset(); }
  /// Those that have been inside at every look.
  std::vector<const Caller*> slow_callers();

 private:
  void start();
  void forget_those_outside();

  const HeapGate& gate_;
  const HeapGate::Keeper keeper_;
  /// A migration may be one step of a whole call.
  const Caller* const migrator_ =
      keeper_ == HeapGate::Keeper::kMigration ? &Caller::current() : nullptr;
  std::optional<HeapGate::Mark> started_at_;
  /// A writer is first seen by its lookup slot, and from before it clears that, by its table.
  std::vector<const ThreadHazards*> looking_up_;
  std::optional<std::vector<std::shared_ptr<PinTable>>> inside_;
};

/// For a handover, a close or a migration. At its end it opens the gate again, unless that is
/// sealed.
class ShutGate {
 public:
  ShutGate(HeapGate& gate, HeapGate::Keeper keeper);

  /// Waits until the gate has drained, and holds it. If those inside stall, they may be waiting for
  /// one outside. So all others are then let in, until those have left. The program goes on after a
  /// migration, so that lets them in beside a long call too.
  bool drain(FunctionRef<bool()> gives_up, FunctionRef<void()> on_stall = [] {});
  /// False once a caller has had to be let in. The gate must then drain again, and a flush follow.
  bool is_held() const { return gate_.stage(keeper_) >= HeapGate::Stage::kHeld; }
  /// When it was shut, or the callers that had stalled a drain had last all left.
  Instant last_progress() const { return last_progress_; }
  bool try_seal() { return gate_.try_seal(keeper_); }

 private:
  bool try_hold();
  void open_unless_sealed();

  HeapGate& gate_;
  const HeapGate::Keeper keeper_;
  GateDrain drain_;
  Instant last_progress_ = Clock::now();
  CallCleanup<std::function<void()>> at_end_{[this] { open_unless_sealed(); }};
};

}  // namespace farheap::runtime
