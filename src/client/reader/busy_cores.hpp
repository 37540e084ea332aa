// Tells the background thread whether a heap's misses come from one busy core alone.
//
// Busy cores take turns to sign, seldom enough that its line is mostly read. It is only a hint, so
// races are harmless.
#pragma once

#include <atomic>
#include <chrono>
#include <optional>

#include "base/clock.hpp"
#include "base/spin_lock.hpp"

namespace farheap::client {

class alignas(kCacheLineBytes) BusyCores {
 public:
  void note(int core, Instant now) {
    if (now < signed_at_.load(kHint) + kSigningGap) return;
    signed_at_.store(now, kHint);
    if (core_.exchange(core, kHint) != core) changed_at_.store(now, kHint);
  }

  std::optional<int> the_only_one(Instant now) const {
    if (now > signed_at_.load(kHint) + 4 * kSigningGap ||
        now < changed_at_.load(kHint) + 40 * kSigningGap)
      return std::nullopt;
    return core_.load(kHint);
  }

 private:
  static constexpr Duration kSigningGap = std::chrono::microseconds(250);
  static constexpr std::memory_order kHint = std::memory_order_relaxed;

  std::atomic<Instant> signed_at_{};
  std::atomic<Instant> changed_at_{};
  std::atomic<int> core_{-1};
};

}  // namespace farheap::client
