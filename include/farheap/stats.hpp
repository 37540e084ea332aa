// What `Heap::stats()` reports. Counts run from the opening of the heap.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <vector>

namespace farheap {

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

  ContainerStats& operator+=(const ContainerStats& other) {
    accesses += other.accesses;
    misses += other.misses;
    miss_time += other.miss_time;
    write_backs += other.write_backs;
    dirty_bytes += other.dirty_bytes;
    time_paced += other.time_paced;
    return *this;
  }
  double hit_ratio() const {
    if (misses >= accesses) return 0;
    return 1 - static_cast<double>(misses) / static_cast<double>(accesses);
  }
  std::chrono::nanoseconds mean_miss_latency() const {
    return misses == 0 ? miss_time : miss_time / static_cast<std::int64_t>(misses);
  }
};

struct HeapStats {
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
};

/// What is resident for one heap.
struct Residency {
  std::uint64_t objects = 0;
  std::uint64_t value_bytes = 0;
};

}  // namespace farheap
