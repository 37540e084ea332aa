// Quantiles, counts of distinct values and time arithmetic, at the edges. pandas_test.cpp has the
// usual cases.
#include <malloc.h>

#include <cmath>

#include "base/pause_point.hpp"
#include "farheap/remote.hpp"
#include "frame/model.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

using RankedAggregatesTest = SmallHeapTest;

TEST_F(RankedAggregatesTest, AreExactOverMoreValuesThanFitTheBudget) {
  constexpr std::int64_t kValues = 1'000'001;
  auto numbers = heap().temporary<Vector<std::int64_t>>();
  for (std::int64_t i = 0; i < kValues; ++i) numbers.push_back(i * 7919 % kValues);
  const Batch row = view_of(numbers, field<std::int64_t>("n"))
                        .aggregate({{"distinct", col("n").count_distinct()},
                                    {"least", col("n").quantile(0)},
                                    {"median", col("n").median()},
                                    {"most", col("n").quantile(1)}});
  EXPECT_EQ(row.row(0), (Row{kValues, 0.0, 500'000.0, 1'000'000.0}));
}

// A sanitizer has its own allocator, so there this checks only the answers.
TEST_F(RankedAggregatesTest, ManyQuantilesTakeLittleMemory) {
  constexpr std::int64_t kGroups = 2000;
  constexpr int kSteps = 512;
  Batch batch(Schema{{"key"}, {"n"}});
  for (std::int64_t row = 0; row < 2 * kGroups; ++row) batch.push_back({row / 2, row * kSteps});
  auto frame = heap().temporary<DataFrame>();
  frame.append(batch);
  std::vector<NamedAggregate> quantiles;
  for (int step = kSteps; step >= 0; --step)
    quantiles.push_back({std::to_string(step), col("n").quantile(1.0 * step / kSteps)});

  const std::size_t before = ::mallinfo2().uordblks;
  std::size_t most = 0;
  const PauseAction measure("ranked.made_rows",
                            [&] { most = std::max(most, ::mallinfo2().uordblks); });
  const Batch result =
      frame.group_by({"key"}, quantiles).select({"key", "0", "7", "512"}).to_batch();
  EXPECT_LT(most, before + (std::size_t{8} << 20));
  for (std::int64_t key = 0; key < kGroups; ++key) {
    const double least = 2.0 * kSteps * static_cast<double>(key);
    ASSERT_EQ(result.row(key), (Row{key, least, least + 7, least + kSteps}));
  }
}

TEST_F(RankedAggregatesTest, TakeNoValuesAndInfiniteOnesAndTimes) {
  auto frame = heap().temporary<DataFrame>(
      Schema{{"value", ColumnType::kInt64}, {"count", ColumnType::kFloat64}});
  EXPECT_EQ(frame.aggregate(col("count").median()), Cell());
  EXPECT_EQ(frame.aggregate(col("count").count_distinct()), Cell(0));
  EXPECT_EQ(frame.group_by({"value"}, {{"m", col("count").median()}}).size(), 0);
  for (const Row& row : Table{{1, Cell()}, {3, HUGE_VAL}, {3, 1.0}, {1, Cell()}})
    frame.append_row(row);
  const DataFrame groups = frame.group_by({"value"}, {{"median", col("count").median()},
                                                      {"least", col("count").quantile(0)},
                                                      {"keys", col("value").count_distinct()}});
  EXPECT_TRUE(
      same_rows_in_any_order(table_of(groups), {{1, Cell(), Cell(), 1}, {3, HUGE_VAL, 1.0, 1}}));
  EXPECT_EQ(frame.aggregate(col("value").to_timestamp().median()),
            Cell(Timestamp(std::chrono::microseconds(2))));
}

TEST_F(RankedAggregatesTest, RefuseWhatHasNoMeaning) {
  const auto frame = heap().temporary<DataFrame>(sample_schema());
  for (const double fraction : {-0.1, 99.0, std::nan("")}) {
    EXPECT_THROW(frame.aggregate(col("price").quantile(fraction)), InvalidArgument);
  }
  EXPECT_THROW(frame.aggregate(col("note").median()), InvalidArgument);
  EXPECT_THROW(frame.group_by({"id"}, {{"id", col("price").median()}}), InvalidArgument);
  EXPECT_THROW(frame.with_column("x", col("id") + std::chrono::hours(1)), InvalidArgument);
  EXPECT_THROW(frame.with_column("x", col("time").add_seconds(col("time"))), InvalidArgument);
  EXPECT_THROW(col("time").floor(std::chrono::hours(0)), InvalidArgument);
}

}  // namespace
}  // namespace farheap::testing
