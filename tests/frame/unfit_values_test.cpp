// Values that a column cannot hold, and rows that come out of order.
#include <chrono>
#include <cmath>
#include <limits>
#include <vector>

#include "frame/model.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

using UnfitValuesTest = SmallHeapTest;

TEST_F(UnfitValuesTest, ANumberTooLargeForAnIntegerThrows) {
  auto frame = heap().temporary<DataFrame>(Schema{{"life", ColumnType::kFloat64}});
  for (const Cell& life : Row{5.5, {}, 1e19}) frame.append_row({life});
  const Expr whole = col("life").to_int();
  for (const Expr& value : {whole, whole.wrapping(), Expr(Timestamp()).add_seconds(col("life"))}) {
    EXPECT_THROW(frame.aggregate(value.max()), InvalidArgument);
  }
  EXPECT_EQ(frame.filter(col("life").is_null() || col("life") < 1e18).aggregate(whole.max()),
            Cell(5));
}

TEST_F(UnfitValuesTest, AnIntegerIsNeverRoundedToBeStoredOrChosen) {
  constexpr std::int64_t kId = (std::int64_t{1} << 53) + 1;
  const Schema schema = {{"id", ColumnType::kInt64}, {"real", ColumnType::kFloat64}};
  Batch batch(schema);
  for (const std::int64_t number : {kId, -kId, INT64_MAX}) {
    EXPECT_THROW(batch.push_back({1, number}), InvalidArgument);
    EXPECT_THROW(batch["real"].push_back(number), InvalidArgument);
  }
  EXPECT_EQ(batch["id"].size(), 0);
  auto frame = heap().temporary<DataFrame>(schema);
  EXPECT_THROW(frame.append_row({1, kId}), InvalidArgument);
  frame.append_row({kId, kId - 1});
  frame.append_row({{}, INT64_MIN});

  const Expr id = col("id");
  const Expr real = col("real");
  for (const Expr& rounds :
       {id.fill_null(0.0), (real * 0 / 0).fill_null(kId), (real * 0 / 0).fill_null(id),
        if_else(real > 0, id, real), if_else(real < 0, real, id)}) {
    EXPECT_THROW(frame.filter(rounds > 0).size(), InvalidArgument);
  }
  for (const Expr& passes_over : {real.fill_null(kId), real.fill_null(id),
                                  if_else(real < 0, id, real), if_else(real > 0, real, id)}) {
    EXPECT_EQ(frame.filter(passes_over == kId - 1).size(), 1);
  }
  EXPECT_EQ(frame.filter(id.to_float() == real && id - 1 == real && id / 2 > 0.5).size(), 1);
}

TEST_F(UnfitValuesTest, IntegersAndFloatingPointCompareExactly) {
  static_assert(std::numeric_limits<long double>::digits >= 64);
  constexpr double kInfinity = std::numeric_limits<double>::infinity();
  std::vector<std::int64_t> wholes = {INT64_MIN, INT64_MIN + 1, INT64_MAX};
  std::vector<double> reals = {-kInfinity, -0x1p63, 0x1p63, kInfinity};
  for (const std::int64_t middle : {0L, 1L << 53, -(1L << 53), 1L << 62}) {
    for (const int step : {-1, 0, 1}) wholes.push_back(middle + step);
    const auto real = static_cast<double>(middle);
    for (const double to : {-kInfinity, real, kInfinity}) reals.push_back(std::nextafter(real, to));
  }
  auto frame = heap().temporary<DataFrame>(Schema{{"whole", ColumnType::kInt64},
                                                  {"real", ColumnType::kFloat64},
                                                  {"order", ColumnType::kInt64}});
  for (const std::int64_t whole : wholes) {
    for (const double real : reals) {
      const long double gap = static_cast<long double>(whole) - real;
      frame.append_row({whole, real, int{gap > 0} - int{gap < 0}});
    }
  }
  const Expr order = col("order");
  const auto expect_exact = [&](const FrameView& rows, const Expr& whole, const Expr& real,
                                const Expr& is_equal) {
    const Expr agrees = (whole < real) == (order < 0) && (whole > real) == (order > 0) &&
                        (whole <= real) == (order <= 0) && (whole >= real) == (order >= 0) &&
                        (whole != real) == (order != 0) && is_equal == (order == 0);
    EXPECT_GT(rows.size(), 0);
    EXPECT_EQ(rows.filter(agrees).size(), rows.size());
  };
  expect_exact(frame, col("whole"), col("real"), col("whole") == col("real"));
  for (const std::int64_t whole : wholes) {
    expect_exact(frame.filter(col("whole") == whole), whole, col("real"),
                 col("real").is_in({whole}));
  }
  for (const double real : reals) {
    expect_exact(frame.filter(col("real") == real), col("whole"), real, col("whole").is_in({real}));
  }
}

TEST(CellTest, ADistantTimeBecomesTheMostDistantTimestamp) {
  auto never = std::chrono::sys_days::max();
  Row row;
  row.push_back(never);  // NOLINT(modernize-use-emplace)
  row.emplace_back(never);
  row.emplace_back() = std::chrono::sys_days::min();
  EXPECT_EQ(row, (Row{Timestamp::max(), Timestamp::max(), Timestamp::min()}));
}

TEST_F(UnfitValuesTest, TextInAColumnOfNumbersIsRefused) {
  Batch batch({{"zip", ColumnType::kInt64}});
  batch["zip"].push_text("02134");
  auto frame = heap().temporary<DataFrame>();
  EXPECT_THROW(frame.append(batch), InvalidArgument);
}

// The recipe of docs/reference/dataframe.md.
TEST_F(UnfitValuesTest, DroppingOldRowsKeepsTheNewOnesBeforeALateEvent) {
  auto events = heap().temporary<DataFrame>(Schema{{"time", ColumnType::kInt64}});
  for (const int time : {1, 2, 10, 11, 3}) events.append_row({time});
  const auto drop_before = [&](int cutoff) {
    const std::uint64_t end = events.first_row() + events.size();
    const Cell first_new =
        events.filter((col("time") >= cutoff).fill_null(true)).aggregate(row_number().min());
    const auto* row = std::get_if<std::int64_t>(&first_new);
    events.drop_rows_before(row != nullptr ? *row : end);
  };
  drop_before(10);
  EXPECT_TRUE(same_rows(table_of(events), {{10}, {11}, {3}}));
  drop_before(20);
  EXPECT_EQ(events.size(), 0);
}

}  // namespace
}  // namespace farheap::testing
