// How much more state of open containers the process's memory limit has room for.
//
// That state lies outside the budget, and lasts until its container is removed or its heap closes.
// Each runtime revises this as it watches the process. With no limit, there is no bound. Every call
// is thread-safe.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "base/fork.hpp"
#include "base/units.hpp"

namespace farheap::runtime {

class StateRoom {
 public:
  static StateRoom& of_this_process() { return per_process<StateRoom>(); }

  bool has_room_for(std::size_t bytes) const {
    return used_bytes_ + bytes <= std::max(most_bytes_.load(), kAlwaysAllowedBytes);
  }
  void take(std::size_t bytes) { used_bytes_ += bytes; }
  void give_back(std::size_t bytes) { used_bytes_ -= bytes; }

  /// Takes what the process may still add. Half is left for what a state's size does not show.
  void revise(std::size_t spare_bytes) { most_bytes_ = used_bytes_ + (spare_bytes / 2); }
  void lift() { most_bytes_ = SIZE_MAX; }

 private:
  static constexpr std::size_t kAlwaysAllowedBytes = 4 * kMiB;

  std::atomic<std::size_t> used_bytes_{0};
  std::atomic<std::size_t> most_bytes_{SIZE_MAX};
};

}  // namespace farheap::runtime
