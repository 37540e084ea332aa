// Hands out positions from a run for each thread. Threads then share no counter, and the objects
// that one makes have consecutive ones, which is what lets them be prefetched. Thread-safe.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "base/spin_lock.hpp"
#include "runtime/formats/making_order.hpp"

namespace farheap::runtime {

class IdRuns {
 public:
  static constexpr std::uint64_t kRunIds = MakingOrder::kRunIds;

  /// `take_run()` returns the first of `kRunIds` unused IDs, which is a multiple of that number.
  std::uint64_t next(std::uint32_t thread, auto take_run) {
    std::atomic<std::uint64_t>& next = lanes_[thread % lanes_.size()].next;
    for (std::uint64_t id = next; id % kRunIds != 0;) {
      if (next.compare_exchange_weak(id, id + 1)) return id;
    }
    const std::uint64_t first = take_run();
    next = first + 1;
    return first;
  }
  /// The position after the last that this thread has had.
  std::uint64_t peek(std::uint32_t thread) const { return lanes_[thread % lanes_.size()].next; }
  /// The first unused ID of the run that this one is in, if a thread is still drawing on it.
  std::uint64_t first_unused_near(std::uint64_t id) const {
    for (const Lane& lane : lanes_) {
      if (const std::uint64_t next = lane.next;
          next % kRunIds != 0 && next / kRunIds == id / kRunIds)
        return next;
    }
    return UINT64_MAX;
  }

 private:
  struct alignas(kCacheLineBytes) Lane {
    std::atomic<std::uint64_t> next{0};
  };

  std::array<Lane, 16> lanes_;
};

}  // namespace farheap::runtime
