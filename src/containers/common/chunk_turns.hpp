// Who is waiting for a sequence's chunks and its stage. Thread-safe.
//
// Pins and locks go to whoever asks at the right instant, which in a loop of updates is always the
// updater. So an update that has got its element first lets in those who were waiting for it.
#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <mutex>
#include <vector>

#include "base/clock.hpp"
#include "base/spin_lock.hpp"
#include "runtime/interface/caller.hpp"

namespace farheap::containers {

class ChunkTurns {
 public:
  /// Stands for the stage, in place of a chunk's number.
  static constexpr std::uint64_t kStage = UINT64_MAX;

  /// A place in line. It must last for no other wait, or updates would share that.
  class Place {
   public:
    Place(ChunkTurns& turns, std::uint64_t chunk) : turns_(turns) {
      const std::lock_guard lock(turns.lock_);
      serial_ = turns.waiters_.emplace_back(Waiter{chunk, turns.next_serial_++}).serial;
      turns.has_waiters_.store(true, std::memory_order_relaxed);
    }
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place() {
      const std::lock_guard lock(turns_.lock_);
      std::erase_if(turns_.waiters_, [this](const Waiter& one) { return one.serial == serial_; });
      turns_.has_waiters_.store(!turns_.waiters_.empty(), std::memory_order_relaxed);
    }

   private:
    ChunkTurns& turns_;
    std::uint64_t serial_ = 0;
  };

  bool is_awaited(std::uint64_t chunk) {
    return has_waiters_.load(std::memory_order_relaxed) && is_awaited_before(chunk, UINT64_MAX);
  }
  /// Waits for those who are in line now. A task among them may be on a thread that waits for the
  /// caller, so one that does not come is passed over for a while.
  void give_way(std::uint64_t chunk) {
    const std::uint64_t serial = next_serial_;
    const auto have_gone = [&] { return !is_awaited_before(chunk, serial); };
    if (runtime::wait_no_later_than(Clock::now() + kPatience, have_gone)) return;
    const std::lock_guard lock(lock_);
    for (Waiter& waiter : waiters_) {
      if (waiter.chunk == chunk && waiter.serial < serial)
        waiter.passed_until = Clock::now() + kPatience;
    }
  }

 private:
  static constexpr Duration kPatience = std::chrono::milliseconds(100);

  struct Waiter {
    std::uint64_t chunk;
    std::uint64_t serial;
    Instant passed_until = Instant::min();
  };

  bool is_awaited_before(std::uint64_t chunk, std::uint64_t serial) {
    const Instant now = Clock::now();
    const std::lock_guard lock(lock_);
    return std::ranges::any_of(waiters_, [&](const Waiter& waiter) {
      return waiter.chunk == chunk && waiter.serial < serial && waiter.passed_until <= now;
    });
  }

  std::atomic<bool> has_waiters_{false};
  SpinLock lock_;
  std::atomic<std::uint64_t> next_serial_{0};
  std::vector<Waiter> waiters_;
};

}  // namespace farheap::containers
