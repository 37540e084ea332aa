// How many more task stacks the process's memory limit has room for.
//
// Each runtime revises this as it watches the process, and a default budget gives way to the stacks
// as far as it can. With no runtime or no limit, there is no bound. Every call is thread-safe.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "base/fork.hpp"
#include "base/units.hpp"

namespace farheap::runtime {

class StackRoom {
 public:
  static StackRoom& of_this_process() { return per_process<StackRoom>(); }

  /// Until the next revision has measured it, a new stack counts as wholly used.
  void add_stack(std::size_t bytes) {
    ++stacks_;
    unmeasured_bytes_ += bytes;
  }
  void remove_stack() { --stacks_; }
  /// The child of a `fork()` may end stacks that it never counted.
  std::size_t stacks() const {
    return static_cast<std::size_t>(std::max<std::int64_t>(stacks_, 0));
  }
  bool has_unmeasured() const { return unmeasured_bytes_ != 0; }
  /// Page tables and mappings, which the process's own size leaves out.
  std::size_t kernel_bytes() const { return stacks() * kKernelBytes; }

  /// Takes what the process may still add now, and once the budget has given way.
  void revise(std::size_t at_once_bytes, std::size_t in_all_bytes) {
    const std::size_t for_new = in_all_bytes - std::min(in_all_bytes, stacks() * kUsualBytes);
    most_stacks_ = stacks() + (std::min(at_once_bytes, for_new) / (2 * kUsualBytes));
    most_unmeasured_bytes_ = at_once_bytes;
    unmeasured_bytes_ = 0;
  }
  void lift() { most_stacks_ = most_unmeasured_bytes_ = SIZE_MAX; }
  bool has_room() const {
    return stacks() < most_stacks_ && unmeasured_bytes_ < most_unmeasured_bytes_;
  }
  bool has_spare_mappings() const { return stacks() < kStacksInHalfOfMappings; }

 private:
  /// Each takes two, and Linux allows 65,530 by default.
  static constexpr std::size_t kStacksInHalfOfMappings = 16'384;
  /// How deep a miss touches a stack. As much again is kept for each, since it may yet go deeper.
  static constexpr std::size_t kUsualBytes = 16 * kKiB;
  static constexpr std::size_t kKernelBytes = 2 * kKiB;

  std::atomic<std::int64_t> stacks_{0};
  std::atomic<std::size_t> most_stacks_{SIZE_MAX};
  std::atomic<std::size_t> unmeasured_bytes_{0};
  std::atomic<std::size_t> most_unmeasured_bytes_{SIZE_MAX};
};

}  // namespace farheap::runtime
