#include "runtime/api/exit_gates.hpp"

#include <sysexits.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

#include "base/fork.hpp"
#include "base/pause_point.hpp"
#include "base/uncancellable.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/interface/revocable_call.hpp"
#include "runtime/memory/shut_gate.hpp"

namespace farheap::runtime {
namespace {

struct ExitState {
  std::atomic<std::thread::id> thread;
  /// When the last flush ended, while the gates are held.
  std::atomic<Instant> saved_at{Instant::max()};

  /// Guards what follows.
  std::mutex mutex;
  /// Null while a flush has yet to begin.
  ExitHandler handler = nullptr;
  /// Other threads may still be using these, so they are never released.
  OpenHeaps heaps;
};

void set_exit_stage(const OpenHeaps& heaps, HeapGate::Stage stage) {
  for (const auto& heap : heaps) heap->gate().set_stage(HeapGate::Keeper::kExit, stage);
}

// It needs the lock. glibc runs every handler that it has accepted.
bool try_order_flush(ExitState& state) {
  if (state.handler != nullptr && on_exit(state.handler, nullptr) == 0) state.handler = nullptr;
  if (state.handler == nullptr) return true;
  if (std::this_thread::get_id() != state.thread) return false;
  const Uncancellable uncancellable;
  std::fputs("farheap: a write came after the last exit handler, and cannot be saved\n", stderr);
  std::_Exit(EX_IOERR);
}

void reopen_gates_if_due() {
  // A process that lasts this long after its flush may be waiting for the caller's thread.
  constexpr Duration kTimeToEnd = std::chrono::seconds(1);
  auto& state = per_process<ExitState>();
  const Duration delay = std::this_thread::get_id() == state.thread ? Duration::zero() : kTimeToEnd;
  const auto is_due = [&] { return Clock::now() - delay >= state.saved_at.load(); };
  if (!is_due()) return;
  const std::lock_guard lock(state.mutex);
  if (!is_due() || !try_order_flush(state)) return;
  set_exit_stage(state.heaps, HeapGate::Stage::kOpen);
}

void order_flush_or_stop() {
  auto& state = per_process<ExitState>();
  if (const std::lock_guard lock(state.mutex); try_order_flush(state)) return;
  const Uncancellable uncancellable;
  while (true) std::this_thread::sleep_for(std::chrono::hours(1));
}

bool is_any_flush_held_up() {
  auto& state = per_process<ExitState>();
  const std::lock_guard lock(state.mutex);
  return std::ranges::any_of(
      state.heaps, [](const auto& heap) { return heap->barrier().guard_waits().is_held_up(); });
}

constexpr HeapGate::ExitHooks kExitHooks{reopen_gates_if_due, order_flush_or_stop,
                                         is_any_flush_held_up};

// It needs the lock.
void shut_for_exit(ExitState& state, const std::shared_ptr<CoreHeap>& heap, HeapGate::Stage stage) {
  state.heaps.push_back(heap);
  heap->gate().set_exit_hooks(kExitHooks);
  heap->gate().set_stage(HeapGate::Keeper::kExit, stage);
}

// A heap that is listed too late for this finds the handler set.
OpenHeaps shut_all_for_exit(ExitState& state, ExitHandler handler) {
  {
    const std::lock_guard lock(state.mutex);
    state.thread = std::this_thread::get_id();
    state.saved_at = Instant::max();
    state.handler = handler;
  }
  OpenHeaps heaps = copy_of_open_heaps();
  const std::lock_guard lock(state.mutex);
  for (const auto& heap : heaps) shut_for_exit(state, heap, HeapGate::Stage::kDraining);
  return heaps;
}

}  // namespace

OpenHeaps save_behind_gates(bool (*save)(CoreHeap&), ExitHandler handler) {
  auto& state = per_process<ExitState>();
  OpenHeaps heaps = shut_all_for_exit(state, handler);
  const Instant deadline = Clock::now() + kTimeToDrainAtExit;
  for (const auto& heap : heaps) {
    GateDrain drain(heap->gate(), HeapGate::Keeper::kExit);
    wait_no_later_than(deadline, [&] { return drain.look().has_value(); });
  }
  set_exit_stage(heaps, HeapGate::Stage::kParking);
  // All before any flush, since a write to one heap may be waiting for a call on another.
  for (const auto& heap : heaps) revoke_stuck_calls(*heap);

  struct Saved {
    CoreHeap* heap;
    HeapGate::Mark before;
  };
  std::vector<Saved> saved;
  for (const auto& heap : heaps) {
    const HeapGate::Mark before = heap->gate().mark();
    if (save(*heap)) saved.push_back({heap.get(), before});
  }
  set_exit_stage(heaps, HeapGate::Stage::kHeld);
  for (const auto& [heap, before] : saved) {
    if (heap->gate().mark() != before) save(*heap);
  }
  pause_point("exit.saved");
  state.saved_at = Clock::now();
  return heaps;
}

std::shared_ptr<void> revoke_stuck_calls(CoreHeap& heap) {
  const HeapGate& gate = heap.gate();
  std::vector<std::pair<std::shared_ptr<PinTable>, std::uint64_t>> running;
  for (const auto& caller : PinTable::all()) {
    if (const auto call = RevocableCall::outermost(*caller, gate))
      running.emplace_back(caller, *call);
  }
  wait_no_later_than(Clock::now() + kTimeToDrainAtExit, [&] {
    std::erase_if(running, [&](const auto& each) {
      return RevocableCall::outermost(*each.first, gate) != each.second;
    });
    return running.empty();
  });
  std::shared_ptr<void> flush = std::make_shared<bool>();
  for (const auto& each : running) RevocableCall::revoke(*each.first, gate, flush);
  return flush;
}

void hold_gate_if_exiting(const std::shared_ptr<CoreHeap>& heap) {
  auto& state = per_process<ExitState>();
  const std::lock_guard lock(state.mutex);
  if (state.handler != nullptr) shut_for_exit(state, heap, HeapGate::Stage::kHeld);
}

}  // namespace farheap::runtime
