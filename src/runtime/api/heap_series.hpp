// One open heap as Prometheus's series, with what must be kept from one scrape to the next.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <prometheus/metric_family.h>

#include <memory>
#include <string>
#include <vector>

#include "base/clock.hpp"
#include "farheap/stats.hpp"

namespace farheap::runtime {

class CoreHeap;

class HeapSeries {
 public:
  explicit HeapSeries(const std::shared_ptr<CoreHeap>& heap);

  /// Null once the heap has closed.
  std::shared_ptr<CoreHeap> heap() const;
  void add_to(std::vector<prometheus::MetricFamily>& families);

 private:
  std::weak_ptr<CoreHeap> heap_;
  /// Each row's counters at the last scrape.
  absl::flat_hash_map<std::string, std::vector<double>> shown_;
  /// The miss ratios are of the accesses since the first. The second takes its place each minute.
  HeapStats window_start_;
  HeapStats next_window_start_;
  Instant window_moved_at_ = Clock::now();
};

}  // namespace farheap::runtime
