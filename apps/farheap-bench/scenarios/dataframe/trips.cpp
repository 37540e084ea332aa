#include "scenarios/dataframe/trips.hpp"

#include <algorithm>
#include <atomic>
#include <cmath>
#include <functional>
#include <mutex>

#include "agents/row_group.hpp"
#include "harness/cpus.hpp"
#include "harness/random.hpp"

namespace farheap::bench {
namespace {

constexpr std::int64_t kBlockTrips = 16'384;
constexpr std::int64_t kDaySeconds = 86'400;
constexpr std::int64_t kFirstMonday = 17'903 * kDaySeconds;  // 7 January 2019.

/// Money is in cents, and distance in hundredths of a mile.
struct Trip {
  explicit Trip(Random& random) {
    const auto below = [&](std::uint64_t bound) {
      return static_cast<std::int64_t>(random.below(bound));
    };
    vendor = 1 + below(2);
    pickup = below(364 * kDaySeconds);
    passengers = below(100) == 0 ? 0 : below(10) < 7 ? 1 : 2 + below(5);
    const bool airport = below(25) == 0;
    distance = 10 + std::llround(random.exponential(airport ? 1200 : 230));
    seconds = 60 + distance * (100 + below(300)) / 100;
    rate = airport ? 2 : 1;
    forwarded = below(200) == 0;
    from = 1 + std::min(below(kZones), below(kZones));
    to = 1 + below(kZones);
    payment = below(10) < 7 ? 1 : 2 + below(kPayments - 1);
    fare = 250 + distance / 20 * 50;
    extra = 50 * below(3);
    tip = payment == 1 ? fare * below(31) / 100 : 0;
    tolls = airport && below(2) == 0 ? 576 : 0;
    congestion = below(2) == 0 ? -1 : 250 * below(2);
    total = fare + extra + 50 + tip + tolls + 30 + std::max<std::int64_t>(congestion, 0);
  }

  std::int64_t vendor, pickup, seconds, passengers, distance, rate, from, to, payment;
  std::int64_t fare, extra, tip, tolls, congestion, total;
  bool forwarded;
};

farheap::Batch empty_trips() {
  using enum ColumnType;
  return farheap::Batch({{"vendor", kInt64},
                         {"pickup", kTimestamp},
                         {"dropoff", kTimestamp},
                         {"passengers", kInt64},
                         {"miles", kFloat64},
                         {"rate", kInt64},
                         {"forwarded", kString},
                         {"zone", kInt64},
                         {"to_zone", kInt64},
                         {"payment", kInt64},
                         {"fare", kFloat64},
                         {"extra", kFloat64},
                         {"tax", kFloat64},
                         {"tip", kFloat64},
                         {"tolls", kFloat64},
                         {"surcharge", kFloat64},
                         {"total", kFloat64},
                         {"congestion", kFloat64}});
}

double hundredths(std::int64_t count) { return static_cast<double>(count) / 100; }

void add_row(const Trip& trip, farheap::Batch& batch) {
  auto column = batch.columns.begin();
  const auto whole = [&](std::int64_t value) { column++->push_int(value); };
  const auto decimal = [&](std::int64_t value) { column++->push_float(hundredths(value)); };
  whole(trip.vendor);
  whole((kFirstMonday + trip.pickup) * 1'000'000);
  whole((kFirstMonday + trip.pickup + trip.seconds) * 1'000'000);
  trip.passengers == 0 ? column++->push_null() : whole(trip.passengers);
  decimal(trip.distance);
  whole(trip.rate);
  column++->push_text(trip.forwarded ? "Y" : "N");
  for (const std::int64_t value : {trip.from, trip.to, trip.payment}) whole(value);
  for (const std::int64_t cents :
       {trip.fare, trip.extra, 50L, trip.tip, trip.tolls, 30L, trip.total}) {
    decimal(cents);
  }
  trip.congestion < 0 ? column->push_null() : decimal(trip.congestion);
}

void add_answers(const Trip& trip, TripAnswers& answers) {
  const auto seconds = static_cast<double>(trip.seconds);
  answers.vendor_loads |= 1U << (trip.vendor * 8 + trip.passengers);
  if (trip.passengers >= 2 && trip.distance > 500) answers.shared_fares.add(hundredths(trip.fare));
  answers.speed_by_hour[trip.pickup / 3600 % 24].add(hundredths(trip.distance) * 3600 / seconds);
  answers.tip_share_by_day_and_payment[trip.pickup / kDaySeconds % 7 * kPayments + trip.payment - 1]
      .add(hundredths(trip.tip) / hundredths(trip.fare));
  answers.takings_by_borough[borough_of(trip.from)].add(hundredths(trip.total));
  answers.dearest.push_back(hundredths(trip.total));
  if (trip.distance > 1500) answers.long_trips.add(seconds);
  answers.all_trips.add(seconds);
}

TripAnswers make_block(std::uint64_t block, farheap::Batch& batch) {
  Random random(block);
  TripAnswers answers;
  agents::clear_rows(batch.columns);
  for (std::int64_t i = 0; i < kBlockTrips; ++i) {
    const Trip trip(random);
    add_row(trip, batch);
    add_answers(trip, answers);
  }
  return answers;
}

std::uint64_t stored_block_bytes() {
  farheap::Batch batch = empty_trips();
  make_block(0, batch);
  std::uint64_t bytes = 0;
  for (const auto& group : agents::GroupEncoder().encode_all(agents::borrow(batch.columns))) {
    bytes += group.bytes.size();
  }
  return bytes;
}

template <std::size_t kCount>
void merge_each(std::array<Total, kCount>& totals, const std::array<Total, kCount>& others) {
  for (std::size_t i = 0; i < kCount; ++i) totals[i].add(others[i]);
}

}  // namespace

void TripAnswers::merge(const TripAnswers& other) {
  vendor_loads |= other.vendor_loads;
  shared_fares.add(other.shared_fares);
  merge_each(speed_by_hour, other.speed_by_hour);
  merge_each(tip_share_by_day_and_payment, other.tip_share_by_day_and_payment);
  merge_each(takings_by_borough, other.takings_by_borough);
  long_trips.add(other.long_trips);
  all_trips.add(other.all_trips);
  dearest.insert(dearest.end(), other.dearest.begin(), other.dearest.end());
  const auto kept = std::ssize(std::span(dearest).first(std::min(dearest.size(), kDearestTrips)));
  std::ranges::partial_sort(dearest, dearest.begin() + kept, std::greater());
  dearest.resize(kept);
}

Trips::Trips(Heap& heap, std::uint64_t stored_bytes, unsigned threads)
    : trips(heap.root<DataFrame>("trips")),
      zones(heap.root<DataFrame>(
          "zones", Schema{{"zone", ColumnType::kInt64}, {"borough", ColumnType::kInt64}})) {
  for (std::int64_t zone = 1; zone <= kZones; ++zone) zones.append_row({zone, borough_of(zone)});
  const std::uint64_t blocks = stored_bytes / stored_block_bytes() + 1;
  std::atomic<std::uint64_t> next = 0;
  std::mutex merging;
  run_threads(threads, {}, [&](unsigned /*thread*/) {
    farheap::Batch batch = empty_trips();
    for (std::uint64_t block = next++; block < blocks; block = next++) {
      const TripAnswers more = make_block(block, batch);
      trips.append(batch);
      const std::scoped_lock lock(merging);
      answers.merge(more);
    }
  });
  heap.flush();
}

}  // namespace farheap::bench
