// The free room that lets misses go on while no save is acknowledged, as when a disk's sync stalls.
//
// It follows how fast eviction frees memory, so a heap that fits, or is idle, gives up none of its
// cache. It stays at zero until `expect_stalls`. See journal/stalled-syncs.md.
#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cmath>
#include <cstddef>
#include <utility>

#include "base/clock.hpp"
#include "base/spin_lock.hpp"

namespace farheap::runtime {

class StallRoom {
 public:
  /// These three are for any thread.
  void expect_stalls() { is_wanted_.store(true, std::memory_order_relaxed); }
  void note_freed(std::size_t bytes) {
    if (is_wanted_.load(std::memory_order_relaxed))
      freed_bytes_.fetch_add(bytes, std::memory_order_relaxed);
  }
  std::size_t bytes(std::size_t budget_bytes) const {
    return std::min(bytes_.load(std::memory_order_relaxed), budget_bytes / kBudgetBytesPerByte);
  }

  /// For one thread.
  void revise(Instant now) {
    if (!is_wanted_.load(std::memory_order_relaxed) || now < revised_at_ + kPeriod) return;
    const double kept = std::exp(-((now - std::exchange(revised_at_, now)) / kMemory));
    const auto freed = static_cast<double>(freed_bytes_.exchange(0, std::memory_order_relaxed));
    const auto before = static_cast<double>(bytes_.load(std::memory_order_relaxed));
    bytes_.store(static_cast<std::size_t>((before * kept) + (freed * (kLongestStall / kMemory))),
                 std::memory_order_relaxed);
  }

 private:
  static constexpr std::chrono::duration<double> kLongestStall{0.5};
  /// The room's own growth counts as freeing, so this must be well over the stall.
  static constexpr std::chrono::duration<double> kMemory{2};
  static constexpr Duration kPeriod = std::chrono::milliseconds(10);
  static constexpr std::size_t kBudgetBytesPerByte = 4;

  std::atomic<bool> is_wanted_{false};
  std::atomic<std::size_t> bytes_{0};
  alignas(kCacheLineBytes) std::atomic<std::size_t> freed_bytes_{0};
  Instant revised_at_;
};

}  // namespace farheap::runtime
