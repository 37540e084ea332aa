#include "scenarios/dataframe/analysis.hpp"

#include <algorithm>
#include <cmath>

namespace farheap::bench {
namespace {

using Wrong = std::uint64_t;

Wrong unless(bool right) { return right ? 0 : 1; }

/// Sums of floating point depend a little on their order.
Wrong compare(Total got, Total expected) {
  return unless(got.count == expected.count &&
                std::abs(got.sum - expected.sum) <= 1e-9 * std::abs(expected.sum));
}

std::vector<NamedAggregate> total_of(const Expr& value) {
  return {{"count", count_rows()}, {"sum", value.sum()}};
}

Total total_at(const Batch& rows, std::size_t row) {
  return {rows["count"].ints[row], rows["sum"].floats[row]};
}

/// `rows` are in the order of `expected`.
Wrong compare(const Batch& rows, std::span<const Total> expected) {
  if (rows.size() != expected.size()) return 1;
  Wrong wrong = 0;
  for (std::size_t row = 0; row < rows.size(); ++row)
    wrong += compare(total_at(rows, row), expected[row]);
  return wrong;
}

Expr seconds() { return col("dropoff") - col("pickup"); }

/// Reads every row, which must be in descending order of seconds.
Wrong check_longest_first(const FrameView& sorted, Total expected) {
  Total total;
  Wrong wrong = 0;
  double last = INFINITY;
  sorted.select({"seconds"}).for_each_batch([&](const Batch& batch) {
    for (const double value : batch.columns[0].floats) {
      wrong += unless(value <= last);
      total.add(last = value);
    }
  });
  return wrong + compare(total, expected);
}

Wrong shared_fares(const FrameView& trips, const Trips& data) {
  const FrameView shared = trips.filter(col("passengers") >= 2 && col("miles") > 5);
  return compare(total_at(shared.aggregate(total_of(col("fare"))), 0), data.answers.shared_fares);
}

Wrong vendor_loads(const FrameView& trips, const Trips& data) {
  const Batch pairs = trips.select({"vendor", "passengers"}).distinct().to_batch();
  std::uint32_t bits = 0;
  for (std::size_t row = 0; row < pairs.size(); ++row) {
    const Column& passengers = pairs["passengers"];
    bits ^= 1U << (pairs["vendor"].ints[row] * 8 +
                   (passengers.is_null(row) ? 0 : passengers.ints[row]));
  }
  return unless(bits == data.answers.vendor_loads);
}

Wrong speed_by_hour(const FrameView& trips, const Trips& data) {
  const DataFrame hours = trips.with_column("hour", col("pickup").hour())
                              .group_by({"hour"}, total_of(col("miles") * 3600 / seconds()));
  return compare(hours.sort({"hour"}).to_batch(), data.answers.speed_by_hour);
}

Wrong tips_by_day(const FrameView& trips, const Trips& data) {
  const DataFrame days = trips.with_column("day", col("pickup").weekday())
                             .group_by({"day", "payment"}, total_of(col("tip") / col("fare")));
  return compare(days.sort({"day", "payment"}).to_batch(),
                 data.answers.tip_share_by_day_and_payment);
}

Wrong takings_by_borough(const FrameView& trips, const Trips& data) {
  const DataFrame boroughs =
      trips.group_by({"zone"}, total_of(col("total")))
          .join(data.zones, {"zone"})
          .group_by({"borough"}, {{"count", col("count").sum()}, {"sum", col("sum").sum()}});
  return compare(boroughs.sort({"borough"}).to_batch(), data.answers.takings_by_borough);
}

Wrong dearest_trips(const FrameView& trips, const Trips& data) {
  const Batch dearest = trips.top_k(kDearestTrips, {descending("total")}).to_batch();
  return unless(dearest["total"].floats == data.answers.dearest);
}

Wrong long_trips(const FrameView& trips, const Trips& data) {
  const DataFrame sorted = trips.filter(col("miles") > 15)
                               .with_column("seconds", seconds())
                               .select({"pickup", "zone", "miles", "total", "seconds"})
                               .join(data.zones, {"zone"})
                               .sort({descending("seconds")});
  return check_longest_first(sorted, data.answers.long_trips);
}

FrameView narrow(const FrameView& trips) {
  return trips.with_column("seconds", seconds()).select({"pickup", "zone", "seconds"});
}

Wrong sort_all(const FrameView& trips, const Trips& data) {
  return check_longest_first(narrow(trips).sort({descending("seconds")}), data.answers.all_trips);
}

Wrong group_all(const FrameView& trips, const Trips& data) {
  const DataFrame groups = narrow(trips).group_by({"pickup", "zone"}, total_of(col("seconds")));
  const Batch sums = groups.aggregate({{"count", col("count").sum()}, {"sum", col("sum").sum()}});
  return compare(total_at(sums, 0), data.answers.all_trips);
}

Wrong join_all(const FrameView& trips, const Trips& data) {
  const FrameView numbered = trips.with_column("id", row_number());
  const DataFrame pairs =
      numbered.select({"id", "pickup"}).join(numbered.select({"id", "dropoff"}), {"id"});
  return compare(total_at(pairs.aggregate(total_of(seconds())), 0), data.answers.all_trips);
}

constexpr std::array<Step, 7> kAnalysis = {{{"filtered_aggregate", shared_fares},
                                            {"distinct", vendor_loads},
                                            {"speed_by_hour", speed_by_hour},
                                            {"tips_by_day", tips_by_day},
                                            {"takings_by_borough", takings_by_borough},
                                            {"top_k", dearest_trips},
                                            {"filter_join_sort", long_trips}}};
constexpr std::array<Step, 3> kSpilling = {
    {{"sort_all", sort_all}, {"group_all", group_all}, {"join_all", join_all}}};

}  // namespace

std::span<const Step> analysis_steps() { return kAnalysis; }
std::span<const Step> spilling_steps() { return kSpilling; }

}  // namespace farheap::bench
