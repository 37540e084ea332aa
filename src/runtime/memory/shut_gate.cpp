#include "runtime/memory/shut_gate.hpp"

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <iterator>
#include <utility>

#include "runtime/memory/abandoned_pins.hpp"

namespace farheap::runtime {

void GateDrain::start() {
  started_at_ = gate_.mark();
  inside_.reset();
  ThreadHazards::any([this](const ThreadHazards& thread, std::uint32_t slot, Entry* /*entry*/) {
    if (slot == ThreadHazards::kLookupSlot) looking_up_.push_back(&thread);
    return false;
  });
}

void GateDrain::forget_those_outside() {
  if (!inside_) return;
  std::erase_if(*inside_, [this](const std::shared_ptr<PinTable>& table) {
    return table->is_background() || table.get() == migrator_ ||
           !gate_.has_inside(*table, keeper_) || AbandonedPins::is_left_by_exit(*table);
  });
}

std::vector<const Caller*> GateDrain::slow_callers() {
  forget_those_outside();
  std::vector<const Caller*> callers;
  if (!inside_) return callers;
  for (const std::shared_ptr<PinTable>& table : *inside_) callers.push_back(table.get());
  return callers;
}

// A caller that is seen outside stays so, unless the mark moves.
std::optional<HeapGate::Mark> GateDrain::look() {
  if (!started_at_) start();
  std::erase_if(looking_up_, [](const ThreadHazards* thread) {
    return thread->slots[ThreadHazards::kLookupSlot] == nullptr;
  });
  if (!looking_up_.empty()) return std::nullopt;
  if (!inside_) inside_ = PinTable::all();
  forget_those_outside();
  if (!inside_->empty()) return std::nullopt;
  const std::optional<HeapGate::Mark> mark = std::exchange(started_at_, std::nullopt);
  return mark == gate_.mark() ? mark : std::nullopt;
}

ShutGate::ShutGate(HeapGate& gate, HeapGate::Keeper keeper)
    : gate_(gate), keeper_(keeper), drain_(gate, keeper) {
  if (keeper == HeapGate::Keeper::kClose) {
    gate.leave(Caller::current());
    gate.set_closer(Caller::current());
  }
  gate.set_stage(keeper, HeapGate::Stage::kDraining);
}

void ShutGate::open_unless_sealed() {
  using enum HeapGate::Stage;
  gate_.set_stage(keeper_, keeper_ == HeapGate::Keeper::kClose ? kUnchanged : kOpen);
}

bool ShutGate::drain(FunctionRef<bool()> gives_up, FunctionRef<void()> on_stall) {
  constexpr Duration kLongestStall = std::chrono::seconds(10);
  Duration stall = std::chrono::milliseconds(50);
  const auto wait_for = [&](Duration longest, FunctionRef<bool()> ready) {
    return wait_no_later_than(Clock::now() + longest, [&] { return ready() || gives_up(); });
  };
  std::vector<const Caller*> held_back;
  // One that has left may hold what another needs, so the wait for them has an end too.
  for (Duration time_to_leave = std::chrono::seconds(1);;) {
    const HeapGate::Mark before = gate_.mark();
    const Instant began = Clock::now();
    wait_for(stall, [this] { return try_hold(); });
    if (is_held()) return true;
    if (gives_up()) return false;
    if (gate_.mark() != before && keeper_ != HeapGate::Keeper::kMigration) continue;
    const std::vector<const Caller*> slow = drain_.slow_callers();
    std::ranges::copy(slow, std::back_inserter(held_back));
    gate_.hold_back(keeper_, held_back);
    on_stall();
    if (!wait_for(time_to_leave, [this] { return drain_.slow_callers().empty(); })) {
      time_to_leave *= 2;
      held_back.clear();
    }
    if (!slow.empty() && drain_.slow_callers().empty()) {
      // They were only slow, and those that were let in may be as slow.
      last_progress_ = Clock::now();
      if (keeper_ == HeapGate::Keeper::kMigration)
        stall = std::min<Duration>(2 * (last_progress_ - began), kLongestStall);
    }
    gate_.set_stage(keeper_, HeapGate::Stage::kDraining);
    drain_.start_over();
  }
}

bool ShutGate::try_hold() {
  if (is_held()) return true;
  const std::optional<HeapGate::Mark> drained_at = drain_.look();
  return drained_at && gate_.try_hold(keeper_, *drained_at);
}

}  // namespace farheap::runtime
