// Follows a thread that uses most of a stretch of numbers, in no order but slowly upwards. So it
// goes with objects that were placed near others, when they are read in the order of their making.
//
// It fetches just ahead of the highest number used, and never more than twice as many items as the
// thread has used. Not thread-safe.
#pragma once

#include <algorithm>
#include <cstdint>

#include "farheap/prefetcher.hpp"

namespace farheap::runtime {

class Drift {
 public:
  /// Call it for each first use of an item that no other guess explains. It returns what to fetch.
  ItemRange visit(std::uint64_t item) {
    if (item + kBehind < fetched_to_ || item >= fetched_to_ + kAhead) {
      if (++strays_ == kStraysToMove) move_to(item);
      return {};
    }
    strays_ = 0;
    uses_ = std::min(uses_ + 1, kMostUses);
    if (uses_ < kUsesToBegin) {
      fetched_to_ = std::max(fetched_to_, item - std::min(item, kAhead / 2));
      return {};
    }
    credit_ = std::min(credit_ + 2, kAhead);
    highest_ = std::max(highest_, item);
    if (highest_ + kLead < fetched_to_ || credit_ < kStep) return {};
    credit_ -= kStep;
    fetched_to_ += kStep;
    return {fetched_to_ - kStep, fetched_to_};
  }

 private:
  static constexpr std::uint64_t kBehind = 3072;
  static constexpr std::uint64_t kAhead = 2048;
  static constexpr std::uint64_t kLead = 384;
  static constexpr std::uint64_t kStep = 256;
  static constexpr std::uint32_t kUsesToBegin = 256;
  static constexpr std::uint32_t kMostUses = 1024;
  static constexpr std::uint32_t kStraysToMove = 8;

  // A walk that has lasted may only have come to the end of its maker's run of IDs.
  void move_to(std::uint64_t item) {
    fetched_to_ = highest_ = item;
    strays_ = 0;
    uses_ /= 2;
  }

  std::uint64_t fetched_to_ = 0;
  std::uint64_t highest_ = 0;
  std::uint64_t credit_ = 0;
  std::uint32_t uses_ = 0;
  std::uint32_t strays_ = 0;
};

}  // namespace farheap::runtime
