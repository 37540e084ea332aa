// One Poisson stream of arrivals that all query threads draw from, as a server's threads share an
// accept queue. A thread that stalls delays only the queries that it has already taken.
//
// The stream is just the time of its next arrival. When service falls behind, that time falls
// into the past, so a backlog of any length costs no memory and still counts as latency.
#pragma once

#include <atomic>
#include <optional>
#include <utility>

#include "base/clock.hpp"
#include "base/spin_lock.hpp"
#include "harness/random.hpp"

namespace farheap::bench {

class Arrivals {
 public:
  /// With `bursts`, the rate is three times the mean for 70 ms, and then half of it for 280 ms.
  Arrivals(Instant first, double per_s, bool bursts = false)
      : next_(first), mean_gap_s_(1 / per_s), first_(first), bursts_(bursts) {}

  /// Each thread keeps one gap drawn in advance, and draws again once `take` has used it.
  Duration draw_gap(Random& random) const {
    return std::chrono::round<Duration>(
        std::chrono::duration<double>(random.exponential(mean_gap_s_)));
  }
  Instant next() const { return next_.load(std::memory_order_relaxed); }
  void expect_to_take() const { prefetch_for_write(&next_); }
  /// The intended start of the next arrival, if that is before `until`. `seen` is what the caller
  /// last knew of `next()`, which saves it trips to the other threads' cache line.
  std::optional<Instant> take(Instant until, Duration gap, Instant& seen) {
    while (seen < until) {
      const Instant after = seen + gap_at(seen, gap);
      if (next_.compare_exchange_weak(seen, after, std::memory_order_relaxed))
        return std::exchange(seen, after);
    }
    return std::nullopt;
  }

 private:
  static constexpr Duration kBurst = std::chrono::milliseconds(70);

  Duration gap_at(Instant due, Duration gap) const {
    if (!bursts_) return gap;
    return (due - first_) % (5 * kBurst) < kBurst ? gap / 3 : gap * 2;
  }

  alignas(64) std::atomic<Instant> next_;
  alignas(64) double mean_gap_s_;
  Instant first_;
  bool bursts_;
};

}  // namespace farheap::bench
