// Whether a heap has had a write outside any group that no finished barrier covers. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>

#include "base/spin_lock.hpp"

namespace farheap::runtime {

class alignas(kCacheLineBytes) PlainWrites {
 public:
  bool any_unsaved() const { return state_ != 0; }
  bool any_since_barrier_began() const { return (state_ & kNew) != 0; }

  /// Call it once a barrier that starts would save the write.
  void note() { state_ |= kNew; }
  /// For one that the running barrier will save.
  void note_in_barrier() { state_ |= kBeingSaved; }
  /// From now on there may be some that are not noted.
  void lose_track() { state_ |= kUnknown; }

  void begin_barrier() {
    if (!any_since_barrier_began()) return;
    state_ |= kBeingSaved;
    state_ &= ~kNew;
  }
  void finish_barrier() { state_ &= ~kBeingSaved; }

 private:
  static constexpr std::uint32_t kNew = 1;
  static constexpr std::uint32_t kBeingSaved = 2;
  static constexpr std::uint32_t kUnknown = 4;

  std::atomic<std::uint32_t> state_{0};
};

}  // namespace farheap::runtime
