// Gets back the credit that a heap has spent beyond what it stores, without the program's flush.
//
// Deposits, blind puts over existing objects and frees all hold credit until they are saved. So one
// background task saves what no write guard holds. It starts when the heap is refused, when the
// leader recalls credit for another heap, and when deposits outgrow the cost of saving.
// Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <utility>

#include "base/spin_lock.hpp"
#include "runtime/background.hpp"

namespace farheap::runtime {

class Settler {
 public:
  /// Saves all that no guard holds, and settles the deposits that were paid before. It may wait.
  using Settle = std::function<void()>;

  Settler(Background& background, Settle settle)
      : background_(background), settle_(std::move(settle)) {}

  /// Notes a change that may give credit back once it is saved.
  void expect_credit_back() {
    if (!is_due_.load(std::memory_order_relaxed)) is_due_ = true;
  }
  /// Starts a settling, unless one has begun since the last such change. Returns what `finished`
  /// will have reached once that has ended.
  std::uint64_t request();
  std::uint64_t finished() const { return finished_; }
  bool is_idle() const;

 private:
  void run();

  Background& background_;
  const Settle settle_;
  std::atomic<bool> is_due_{false};
  std::atomic<std::uint64_t> finished_{0};
  mutable SpinLock lock_;
  std::uint64_t requested_ = 0;
};

}  // namespace farheap::runtime
