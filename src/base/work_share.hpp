// Lets threads with nothing better to do take pieces of one thread's work. Nobody is woken for it.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <thread>

#include "base/spin_lock.hpp"
#include "farheap/function_ref.hpp"

namespace farheap {

class WorkShare {
 public:
  /// Each thread that is at work has a seat to itself. The owner's is 0.
  static constexpr std::size_t kSeats = 8;
  /// A thread whose own work is urgent takes a short stint, and may leave a piece unfinished.
  enum class Stint : std::uint8_t { kShort, kWhole };
  using Work = FunctionRef<void(std::size_t piece, std::size_t seat, Stint stint)>;

  /// For the owner. Returns when `work`, which must not throw, has been done for each piece.
  void run(std::size_t pieces, Work work) {
    work_ = &work;
    unfinished_.store(pieces, std::memory_order_relaxed);
    unclaimed_.store(pieces, std::memory_order_release);
    while (try_piece(0, Stint::kWhole)) {
    }
    while (unfinished_.load(std::memory_order_acquire) != 0) std::this_thread::yield();
  }

  /// For any other thread. Does one piece, and returns whether there was one.
  bool help(Stint stint) {
    if (unclaimed_.load(std::memory_order_relaxed) == 0) return false;
    for (std::size_t seat = 1; seat < kSeats; ++seat) {
      if (!seats_[seat].try_lock()) continue;
      const bool helped = try_piece(seat, stint);
      seats_[seat].unlock();
      return helped;
    }
    return false;
  }

 private:
  bool try_piece(std::size_t seat, Stint stint) {
    std::size_t left = unclaimed_.load(std::memory_order_relaxed);
    do {
      if (left == 0) return false;
    } while (!unclaimed_.compare_exchange_weak(left, left - 1, std::memory_order_acquire));
    (*work_)(left - 1, seat, stint);
    unfinished_.fetch_sub(1, std::memory_order_release);
    return true;
  }

  alignas(kCacheLineBytes) std::atomic<std::size_t> unclaimed_{0};
  std::atomic<std::size_t> unfinished_{0};
  const Work* work_ = nullptr;
  std::array<SpinLock, kSeats> seats_;
};

}  // namespace farheap
