// What one heap counts for `Insight`. It is charged to the budget. Thread-safe.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "base/clock.hpp"
#include "base/spin_lock.hpp"
#include "farheap/insight.hpp"
#include "runtime/insight/budget_models.hpp"
#include "runtime/interface/budget.hpp"

namespace farheap::runtime {

class HeapMeters {
  struct alignas(kCacheLineBytes) Histogram {
    std::atomic<std::int64_t> sum_ns{0};
    std::array<std::atomic<std::uint64_t>, FetchTimes::kBuckets> counts{};
  };
  /// Of misses, and of prefetches.
  using Lane = std::array<Histogram, 2>;

 public:
  /// Counts fetches that end together. A run of like ones costs as much as one.
  class Arrivals {
   public:
    Arrivals(HeapMeters& meters, std::uint32_t thread_number)
        : lane_(meters.lanes_[thread_number % meters.lanes_.size()]) {}

    void add(Duration time, bool is_prefetch);
    /// Call it after the last.
    void end_run();

   private:
    Lane& lane_;
    bool is_prefetch_ = false;
    std::size_t bucket_ = 0;
    std::uint64_t count_ = 0;
    std::int64_t sum_ns_ = 0;
  };

  explicit HeapMeters(Budget& budget) : budget_(budget) { budget_.charge(sizeof(HeapMeters)); }
  HeapMeters(const HeapMeters&) = delete;
  HeapMeters& operator=(const HeapMeters&) = delete;
  ~HeapMeters() { budget_.charge(-std::int64_t{sizeof(HeapMeters)}); }

  BudgetModels::Misses& modelled_misses() { return modelled_misses_; }
  void add_to(Insight& insight) const;

 private:
  Budget& budget_;
  BudgetModels::Misses modelled_misses_{};
  std::array<Lane, 16> lanes_;
};

}  // namespace farheap::runtime
