// The one measure by which threads decide to help with background work, and writes are paced.
//
// Each kind of background work has an allowance: eviction its free room, sending the upper half
// of the outbox, and a flush the time by which it may lag its schedule. Pressure is how many
// eighths of the allowance are gone.
#pragma once

#include <atomic>
#include <cstdint>
#include <type_traits>

namespace farheap::runtime {

using Pressure = int;

/// From these on:
inline constexpr Pressure kIdleThreadsHelp = 2;
inline constexpr Pressure kBusyThreadsHelp = 3;
inline constexpr Pressure kBarrierIsLate = 3;
inline constexpr Pressure kBackgroundJoinsKeepers = 3;
inline constexpr Pressure kWritesArePaced = 4;
/// Sending comes in longer pieces than other work. Idle threads take it from the first of these if
/// keepers fill the cores, and from the second if the background thread has one.
inline constexpr Pressure kIdleKeepersSend = 4;
inline constexpr Pressure kIdleHelpersSend = 7;
/// Room is running out, so helpers do whatever makes it, however long their queries then wait.
inline constexpr Pressure kRateComesFirst = 5;
inline constexpr Pressure kFullPressure = 8;

/// A thread that could help, by the pressure at which it does.
enum class Helper : std::uint8_t {
  /// It has nothing to run.
  kIdle = kIdleThreadsHelp,
  /// It has just sent a miss, and has other tasks to run.
  kBusy = kBusyThreadsHelp,
};

constexpr bool calls_for(Pressure pressure, Helper helper) {
  return pressure >= static_cast<Pressure>(helper);
}

/// Every miss reads the pressure, so its cache line is written only when it changes.
template <class Value>
void publish(std::atomic<Value>& place, std::type_identity_t<Value> value) {
  if (place.load(std::memory_order_relaxed) != value) place.store(value, std::memory_order_relaxed);
}

}  // namespace farheap::runtime
