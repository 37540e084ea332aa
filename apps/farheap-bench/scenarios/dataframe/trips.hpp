// Made-up taxi trips with the columns of New York's, and the right answers about them.
//
// The answers are added up in plain code as the trips are made, apart from the dataframe.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "farheap/dataframe.hpp"
#include "farheap/heap.hpp"

namespace farheap::bench {

inline constexpr std::int64_t kZones = 265;
inline constexpr std::int64_t kBoroughs = 6;
inline constexpr std::size_t kDearestTrips = 100;
inline constexpr std::int64_t kPayments = 4;

constexpr std::int64_t borough_of(std::int64_t zone) { return zone * 7 % kBoroughs; }

struct Total {
  std::int64_t count = 0;
  double sum = 0;

  void add(double value) { add({1, value}); }
  void add(Total other) {
    count += other.count;
    sum += other.sum;
  }
};

struct TripAnswers {
  /// A bit for each pair of vendor and passenger count, null being count 0.
  std::uint32_t vendor_loads = 0;
  /// Fares of trips with two or more passengers and over five miles.
  Total shared_fares;
  std::array<Total, 24> speed_by_hour;
  std::array<Total, 7 * kPayments> tip_share_by_day_and_payment;
  std::array<Total, kBoroughs> takings_by_borough;
  /// In descending order, once merged.
  std::vector<double> dearest;
  /// Seconds of trips over fifteen miles, and of all trips.
  Total long_trips;
  Total all_trips;

  void merge(const TripAnswers& other);
};

struct Trips {
  /// Appends trips that take about `stored_bytes` in one copy, from `threads` threads.
  Trips(Heap& heap, std::uint64_t stored_bytes, unsigned threads);

  DataFrame trips;
  DataFrame zones;
  TripAnswers answers;
};

}  // namespace farheap::bench
