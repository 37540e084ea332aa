// What `Heap::stats()` reports. Counts run from the opening of the heap.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

namespace farheap {

/// A histogram of the times from asking to answer.
struct MissTimes {
  static constexpr std::size_t kBuckets = 16;
  /// From 10 µs, doubling. The last bucket also has all longer times.
  static constexpr std::chrono::nanoseconds upper_bound(std::size_t bucket) {
    return std::chrono::microseconds(std::int64_t{10} << bucket);
  }
  static constexpr std::size_t bucket_of(std::chrono::nanoseconds time) {
    const auto ns = static_cast<std::uint64_t>(std::max<std::int64_t>(time.count() - 1, 0));
    const auto first_ns = static_cast<std::uint64_t>(upper_bound(0).count());
    return std::min(static_cast<std::size_t>(std::bit_width(ns / first_ns)), kBuckets - 1);
  }

  std::array<std::uint64_t, kBuckets> counts{};
  std::chrono::nanoseconds sum{0};

  MissTimes& operator+=(const MissTimes& other) {
    for (std::size_t i = 0; i < kBuckets; ++i) counts[i] += other.counts[i];
    sum += other.sum;
    return *this;
  }
  std::uint64_t count() const {
    std::uint64_t all = 0;
    for (const std::uint64_t each : counts) all += each;
    return all;
  }
};

struct ContainerStats {
  /// The root's name. Objects behind `Ptr`s are "(objects)", and temporaries "(temporary)".
  std::string name;
  /// May run low when more than 32 threads use one container.
  std::uint64_t accesses = 0;
  /// Fetches from the pool, prefetches included.
  std::uint64_t misses = 0;
  /// The time from asking to answer, summed over the misses.
  std::chrono::nanoseconds miss_time{0};
  std::uint64_t write_backs = 0;
  std::uint64_t dirty_bytes = 0;
  /// Time that calls waited for local room, credit or write-back.
  std::chrono::nanoseconds time_paced{0};
  /// These two divide the misses that have been answered. The first are those that an access, a
  /// batch or a pipeline needed at once. The program or the library started the rest ahead of need.
  MissTimes demand_misses{};
  std::uint64_t prefetches = 0;

  ContainerStats& operator+=(const ContainerStats& other) {
    accesses += other.accesses;
    misses += other.misses;
    miss_time += other.miss_time;
    write_backs += other.write_backs;
    dirty_bytes += other.dirty_bytes;
    time_paced += other.time_paced;
    demand_misses += other.demand_misses;
    prefetches += other.prefetches;
    return *this;
  }
  /// Accesses that started no fetch, since the object was local or had been prefetched.
  std::uint64_t hits() const { return accesses - std::min(accesses, demand_misses.count()); }
  /// Here a prefetch counts as a miss.
  double hit_ratio() const {
    if (misses >= accesses) return 0;
    return 1 - static_cast<double>(misses) / static_cast<double>(accesses);
  }
  std::chrono::nanoseconds mean_miss_latency() const {
    return misses == 0 ? miss_time : miss_time / static_cast<std::int64_t>(misses);
  }
};

struct HeapStats {
  static constexpr std::array<double, 4> kBudgetFactors = {0.5, 1, 2, 4};

  /// Estimates the fetches for each access, prefetches included, had the runtime had this budget.
  /// Throws `InvalidArgument` unless that is from half to four times `budget_bytes`.
  double miss_ratio_at(std::uint64_t other_budget_bytes) const;
  /// The same for only the accesses since an earlier call of `stats()` on the same open heap.
  double miss_ratio_at(std::uint64_t other_budget_bytes, const HeapStats& since) const;

  std::vector<ContainerStats> containers;
  ContainerStats total;

  /// Of the runtime, which other heaps may share.
  std::uint64_t budget_bytes = 0;
  std::uint64_t committed_bytes = 0;

  std::uint64_t datagrams_sent = 0;
  /// A reply that is cut into fragments counts once.
  std::uint64_t datagrams_received = 0;
  /// Reads that were repeated because a reply was late.
  std::uint64_t hedged_reads = 0;
  std::uint64_t stream_sends = 0;
  /// Over datagrams and streams together.
  std::uint64_t bytes_sent = 0;
  std::uint64_t bytes_received = 0;
  /// The credit that all copies of this heap use, as last reported.
  std::uint64_t pool_bytes = 0;
  /// What `miss_ratio_at` goes by: the misses of a model of eviction, at each of `kBudgetFactors`.
  std::array<std::uint64_t, kBudgetFactors.size()> modelled_misses{};
};

/// What is resident for one heap.
struct Residency {
  std::uint64_t objects = 0;
  std::uint64_t value_bytes = 0;
};

}  // namespace farheap
