// Keeps new entries out of a container while it is being dropped. Thread-safe.
//
// The gate opens once the pool has saved the drop and the resident entries have been removed.
#pragma once

#include <atomic>

#include "base/clock.hpp"

namespace farheap::runtime {

class DropGate {
 public:
  bool is_closed() const { return open_since_.load() == Instant::max(); }
  /// Whether a fetch that began then cannot have seen an object that has been dropped.
  bool admits_fetch_from(Instant started) const { return started >= open_since_.load(); }

  /// False if it is closed already.
  bool try_close() {
    Instant since = open_since_.load();
    if (since == Instant::max() || !open_since_.compare_exchange_strong(since, Instant::max())) {
      return false;
    }
    steps_left_ = 2;
    return true;
  }
  /// Returns true after the second of the two steps. The caller then opens the gate.
  bool finish_step() { return --steps_left_ == 0; }
  void open() { open_since_ = Clock::now(); }

 private:
  std::atomic<Instant> open_since_{Instant::min()};
  std::atomic<int> steps_left_{0};
};

}  // namespace farheap::runtime
