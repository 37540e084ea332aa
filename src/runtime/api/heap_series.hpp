// One open heap as Prometheus's series, with what must be kept from one scrape to the next.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <string>
#include <vector>

#include "base/clock.hpp"
#include "farheap/stats.hpp"

namespace farheap::runtime {

class CoreHeap;

/// Each metric's lines in Prometheus's text format, which wants them together.
using MetricFamilies = std::map<std::string, std::string>;

class HeapSeries {
 public:
  explicit HeapSeries(CoreHeap& heap) : heap_(heap) {}

  const CoreHeap& heap() const { return heap_; }
  void add_to(MetricFamilies& families);

 private:
  CoreHeap& heap_;
  /// Each row's counters at the last scrape.
  absl::flat_hash_map<std::string, std::vector<double>> shown_;
  /// The miss ratios are of the accesses since the first. The second takes its place each minute.
  HeapStats window_start_;
  HeapStats next_window_start_;
  Instant window_moved_at_ = Clock::now();
};

}  // namespace farheap::runtime
