// How an exit uses the gates of the open heaps, so that no write returns after its last flush.
//
// An exit never seals a gate, since an exception could end the process from a thread that does not
// expect one. Other threads' writes wait instead, and the process usually ends meanwhile. But later
// exit handlers may write, or wait for those threads. The gates then open again, once another flush
// is sure to follow. Thread-safe.
#pragma once

#include <chrono>
#include <memory>

#include "base/clock.hpp"
#include "runtime/api/process_heaps.hpp"

namespace farheap::runtime {

/// Calls that take longer are left as after a crash, and do not return.
inline constexpr Duration kTimeToDrainAtExit = std::chrono::seconds(1);

/// As `on_exit` takes it.
using ExitHandler = void (*)(int status, void* argument);

/// For `handler`, which is registered again if another flush is needed. `save` may be called twice
/// for a heap, unless it has returned false. Gives the heaps, which now last for good.
OpenHeaps save_behind_gates(bool (*save)(CoreHeap&), ExitHandler handler);
/// Revokes each `RevocableCall` that is running on the heap now, unless it ends in time. None of
/// them throws while the result lasts.
std::shared_ptr<void> revoke_stuck_calls(CoreHeap& heap);
/// For a heap that has just been listed, which an exit may have missed.
void hold_gate_if_exiting(const std::shared_ptr<CoreHeap>& heap);

}  // namespace farheap::runtime
