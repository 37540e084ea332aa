// Decides after which misses a thread's accesses are worth watching for a pattern.
//
// While its misses are scattered and nothing is fetched ahead, that is one stretch in eight. Misses
// that keep falling close together end the rest at once. Not thread-safe.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <utility>

namespace farheap::runtime {

class Attention {
 public:
  bool heeds_miss_in(std::uint64_t page) {
    const bool is_close = std::exchange(pages_[page % pages_.size()], page) == page;
    closeness_ = std::clamp(closeness_ + (is_close ? 2 : -1), 0, kClosenessToWake);
    if (closeness_ == kClosenessToWake) wake();
    return misses_++ % kMissesInCycle < kWatchedMisses;
  }
  void wake() { misses_ = 0; }

 private:
  static constexpr int kClosenessToWake = 8;
  static constexpr std::uint32_t kWatchedMisses = 128;
  static constexpr std::uint32_t kMissesInCycle = 1024;

  std::array<std::uint64_t, 17> pages_{};
  int closeness_ = 0;
  std::uint32_t misses_ = 0;
};

}  // namespace farheap::runtime
