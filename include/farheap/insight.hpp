// What `Heap::insight()` reports: how much local memory a heap needs, and where its time goes.
#pragma once

#include <array>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "farheap/stats.hpp"

namespace farheap {

/// The times of fetches, from asking to answer.
struct FetchTimes {
  static constexpr std::size_t kBuckets = 23;
  /// From 4 µs, doubling. The last bucket also has all longer times.
  static constexpr std::chrono::nanoseconds upper_bound(std::size_t bucket) {
    return std::chrono::microseconds(std::int64_t{4}
                                     << (bucket < kBuckets ? bucket : kBuckets - 1));
  }

  std::uint64_t count() const;
  /// The upper bound of the quantile's bucket, or zero with no fetches. Throws `InvalidArgument`
  /// unless `share` is from 0 to 1.
  std::chrono::nanoseconds quantile(double share) const;

  std::array<std::uint64_t, kBuckets> counts{};
  std::chrono::nanoseconds sum{0};
};

struct ContainerInsight : ContainerStats {
  /// Tells temporaries apart, and passes to a later one with its counts. It is zero for other
  /// containers, and for the one row that sums all temporaries after the first 32.
  std::uint64_t temporary_id = 0;
  /// With keys and headers. It is an estimate once the runtime has over 130,000 local objects.
  std::uint64_t resident_bytes = 0;
};

struct CurvePoint {
  /// Of the present budget.
  double factor = 0;
  std::uint64_t budget_bytes = 0;
  /// Fetches for each access.
  double miss_ratio = 0;
};

/// A plain value. Its counts run from the opening of the heap.
struct Insight {
  static constexpr std::array<double, 5> kBudgetFactors = {0.25, 0.5, 1, 2, 4};

  /// With only what was counted after `earlier`. Throws `InvalidArgument` if that is later, or is
  /// of another heap.
  Insight since(const Insight& earlier) const;
  /// For each of `kBudgetFactors`: measured at the present budget, and estimated at the others.
  std::vector<CurvePoint> miss_ratio_curve() const;
  /// For people.
  std::string report() const;
  /// In Prometheus's text format.
  std::string prometheus() const { return prometheus({this, 1}); }
  /// One page for several heaps. Throws `InvalidArgument` if two have one name.
  static std::string prometheus(std::span<const Insight> heaps);

  std::string heap;
  /// Of the runtime, which other heaps may share.
  std::uint64_t budget_bytes = 0;
  /// The heap's own records are "(internal)".
  std::vector<ContainerInsight> containers;
  ContainerInsight total;
  /// Of the fetches that an access or a batch needed at once.
  FetchTimes miss_times;
  /// Of those that the program or the library started ahead of need.
  FetchTimes prefetch_times;
  /// What the curve is made from: the misses of a model of eviction, at each of `kBudgetFactors`.
  std::array<std::uint64_t, kBudgetFactors.size()> modelled_misses{};
};

}  // namespace farheap
