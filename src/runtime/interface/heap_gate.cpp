#include "runtime/interface/heap_gate.hpp"

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <mutex>
#include <utility>

#include "base/check.hpp"
#include "base/pause_point.hpp"
#include "runtime/interface/abandoned_calls.hpp"

namespace farheap::runtime {
namespace {

constinit std::atomic<Caller::Gates> last_listed_gate{Caller::kListedGate};
constinit std::atomic<Caller::Gates> taken_gate_bits{0};

Caller::Gates take_gate_bit() {
  for (Caller::Gates bit = 1; bit != Caller::kListedGate; bit <<= 1) {
    if ((taken_gate_bits.fetch_or(bit) & bit) == 0) return bit;
  }
  return ++last_listed_gate;
}

bool is_changing(const Caller& caller) { return (caller.gates() | caller.kept_gates()) != 0; }

}  // namespace

HeapGate::HeapGate(const Host& host) : bit_(take_gate_bit()), host_(host) {}

HeapGate::~HeapGate() {
  if (bit_ < Caller::kListedGate) taken_gate_bits &= ~bit_;
}

HeapGate::Stage HeapGate::stage_in(std::uint64_t state, Keeper keeper) {
  return static_cast<Stage>((state >> (static_cast<unsigned>(keeper) * kBitsPerStage)) %
                            (1U << kBitsPerStage));
}

std::uint64_t HeapGate::with_stage(std::uint64_t state, Keeper keeper, Stage stage) {
  const std::uint64_t difference =
      static_cast<std::uint64_t>(stage_in(state, keeper)) ^ static_cast<std::uint64_t>(stage);
  return state ^ (difference << (static_cast<unsigned>(keeper) * kBitsPerStage));
}

bool HeapGate::is_sealed() const {
  return stage(Keeper::kHandover) == Stage::kSealed || stage(Keeper::kClose) == Stage::kSealed ||
         stage(Keeper::kReadOnly) == Stage::kSealed;
}

bool HeapGate::lets_caller_tidy_up() const {
  return Caller::is_on_background_thread() ||
         (running_caller != nullptr && running_caller == closer_);
}

void HeapGate::check_not_sealed() const {
  for (const Keeper keeper : {Keeper::kHandover, Keeper::kClose, Keeper::kReadOnly}) {
    if (stage(keeper) == Stage::kSealed)
      std::rethrow_exception(refusals_.at(static_cast<std::size_t>(keeper)));
  }
}

void HeapGate::set_stage(Keeper keeper, Stage stage) {
  std::uint64_t state = state_;
  while (stage_in(state, keeper) != Stage::kSealed &&
         !state_.compare_exchange_weak(state, with_stage(state, keeper, stage))) {
  }
}

void HeapGate::hold_back(Keeper keeper, std::vector<const Caller*> slow_callers) {
  std::ranges::sort(slow_callers);
  {
    const std::lock_guard lock(slow_callers_lock_);
    slow_callers_.at(static_cast<std::size_t>(keeper)).swap(slow_callers);
  }
  set_stage(keeper, Stage::kSifting);
}

bool HeapGate::holds_back(Keeper keeper, const Caller& caller) const {
  const std::lock_guard lock(slow_callers_lock_);
  return std::ranges::binary_search(slow_callers_.at(static_cast<std::size_t>(keeper)), &caller);
}

bool HeapGate::try_hold(Keeper keeper, Mark drained_at) {
  std::uint64_t state = state_;
  return state / kPassage == drained_at &&
         state_.compare_exchange_strong(state, with_stage(state, keeper, Stage::kHeld));
}

bool HeapGate::try_seal(Keeper keeper) {
  std::uint64_t state = state_;
  do {
    if (stage_in(state, keeper) < Stage::kHeld) return false;
    if (keeper == Keeper::kHandover && stage_in(state, Keeper::kClose) >= Stage::kDraining)
      return false;
  } while (!state_.compare_exchange_weak(state, with_stage(state, keeper, Stage::kSealed)));
  return true;
}

void HeapGate::seal_for_good() {
  closer_ = nullptr;
  set_stage(Keeper::kClose, Stage::kSealed);
}

void HeapGate::set_refusal(Keeper keeper, std::exception_ptr refusal) {
  refusals_.at(static_cast<std::size_t>(keeper)) = std::move(refusal);
}

bool HeapGate::admits(std::uint64_t state, const Entrant& entrant) const {
  const auto gets_past = [&](Keeper keeper) {
    // An exit shuts all gates, so a caller must not wait at one while it is inside another.
    const bool is_exit = keeper == Keeper::kExit;
    const bool is_inside = entrant.is_inside || is_migrating_past(entrant.caller, keeper);
    switch (stage_in(state, keeper)) {
      case Stage::kOpen:
      case Stage::kUnchanged:
        return true;
      case Stage::kSifting:
        return is_inside || entrant.is_in_a_writers_way || !holds_back(keeper, entrant.caller);
      case Stage::kDraining:
        if (is_exit && entrant.has_waited_long) return true;  // An exit cannot try again later.
        return (is_exit ? entrant.is_changing : is_inside) || entrant.is_in_a_writers_way;
      case Stage::kParking:
        return entrant.may_hold_locks || entrant.is_in_a_writers_way || entrant.may_hold_up_exit;
      case Stage::kHeld:
        return !is_exit && entrant.is_in_a_writers_way;
      case Stage::kSealed:
        break;
    }
    return false;
  };
  return gets_past(Keeper::kHandover) && gets_past(Keeper::kMigration) &&
         gets_past(Keeper::kExit) && gets_past(Keeper::kReadOnly) &&
         (gets_past(Keeper::kClose) || &entrant.caller == closer_);
}

bool HeapGate::may_hold_up_exit(const Entrant& entrant) const {
  return stage(Keeper::kExit) == Stage::kParking &&
         (entrant.is_changing || AbandonedCalls::has_locked_any()) &&
         exit_hooks_.load()->is_flush_held_up();
}

void HeapGate::ask_exit_to_reopen() const {
  if (stage(Keeper::kExit) == Stage::kHeld) exit_hooks_.load()->reopen_if_due();
}

bool HeapGate::try_pass(const Entrant& entrant) {
  if (entrant.caller.is_background()) return stage(Keeper::kReadOnly) != Stage::kSealed;
  ask_exit_to_reopen();
  for (std::uint64_t state = state_; admits(state, entrant);) {
    std::uint64_t next = state + kPassage;
    for (const Keeper keeper : {Keeper::kHandover, Keeper::kMigration}) {
      if (stage_in(state, keeper) == Stage::kHeld)
        next = with_stage(next, keeper, Stage::kDraining);
    }
    if (stage_in(state, Keeper::kClose) == Stage::kHeld && &entrant.caller != closer_)
      next = with_stage(next, Keeper::kClose, Stage::kDraining);
    if (state_.compare_exchange_weak(state, next)) return true;
  }
  return false;
}

bool HeapGate::try_pass_to_pin(const Caller& caller) {
  return try_pass({caller, has_inside(caller), is_changing(caller), caller.has_open_change()});
}

// The caller's scope has begun, and it lasts only if this returns.
void HeapGate::enter_slowly(Caller& caller, bool was_inside) {
  // Only a wait that has an end is cut short at the caller's deadline.
  constexpr Duration kLongestSleep = std::chrono::seconds(1);
  constexpr Duration kLongWait = std::chrono::milliseconds(50);
  const auto step_back = [&] {
    caller.end_scope(Caller::Scope::kChange);
    if (!was_inside) caller.leave_gate(bit_);
  };
  step_back();
  Entrant entrant{caller, was_inside, is_changing(caller),
                  caller.has_open_change() || caller.write_pins() > caller.guards_at_rest()};
  while (true) {
    // In this order, so that whoever sees the passage sees the caller inside.
    caller.begin_scope(Caller::Scope::kChange, bit_);
    if (try_pass(entrant)) return;
    step_back();
    pause_point("gate.waiting");
    const Instant began = Clock::now();
    wait_no_later_than(began + kLongestSleep, [&] {
      if (is_sealed()) return true;
      ask_exit_to_reopen();
      entrant.is_in_a_writers_way = host_.is_in_a_writers_way(caller);
      entrant.may_hold_up_exit = may_hold_up_exit(entrant);
      entrant.has_waited_long = Clock::now() - began >= kLongWait;
      return admits(state_, entrant);
    });
    check_not_sealed();
    caller.check_not_cut_short();
  }
}

void HeapGate::note_changed_while_shut(const Caller& caller) noexcept {
  if (caller.is_background()) return;
  const std::uint64_t state = state_.fetch_add(kPassage);
  // The rule itself: once the gate has drained, the program changes nothing behind it.
  FARHEAP_CHECK(stage_in(state, Keeper::kHandover) != Stage::kHeld &&
                stage_in(state, Keeper::kMigration) != Stage::kHeld &&
                (stage_in(state, Keeper::kClose) != Stage::kHeld || &caller == closer_));
  for (std::uint64_t now = state_; stage_in(now, Keeper::kClose) == Stage::kUnchanged;)
    state_.compare_exchange_weak(now, with_stage(now, Keeper::kClose, Stage::kOpen));
  if (stage_in(state, Keeper::kExit) == Stage::kHeld) exit_hooks_.load()->save_late_change();
}

}  // namespace farheap::runtime
