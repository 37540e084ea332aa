#include "runtime/insight/heap_meters.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace farheap::runtime {

void HeapMeters::Arrivals::add(Duration time, bool is_prefetch) {
  // A poll may have read the clock before another thread started the fetch.
  const std::int64_t ns = std::max<std::int64_t>(time.count(), 1);
  const auto steps = static_cast<std::uint64_t>((ns - 1) / FetchTimes::upper_bound(0).count());
  const auto bucket = std::min<std::size_t>(std::bit_width(steps), FetchTimes::kBuckets - 1);
  if (bucket != bucket_ || is_prefetch != is_prefetch_) end_run();
  bucket_ = bucket;
  is_prefetch_ = is_prefetch;
  ++count_;
  sum_ns_ += ns;
}

void HeapMeters::Arrivals::end_run() {
  if (count_ == 0) return;
  Histogram& histogram = lane_[is_prefetch_ ? 1 : 0];
  histogram.counts[bucket_].fetch_add(std::exchange(count_, 0), std::memory_order_relaxed);
  histogram.sum_ns.fetch_add(std::exchange(sum_ns_, 0), std::memory_order_relaxed);
}

void HeapMeters::add_to(Insight& insight) const {
  const auto add = [](const Histogram& from, FetchTimes& to) {
    to.sum += std::chrono::nanoseconds(from.sum_ns.load());
    for (std::size_t i = 0; i < FetchTimes::kBuckets; ++i) to.counts[i] += from.counts[i];
  };
  for (const auto& [misses, prefetches] : lanes_) {
    add(misses, insight.miss_times);
    add(prefetches, insight.prefetch_times);
  }
  for (std::size_t i = 0; i < modelled_misses_.size(); ++i)
    insight.modelled_misses[i] += modelled_misses_[i];
}

}  // namespace farheap::runtime
