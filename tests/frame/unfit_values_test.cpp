// Values that a column cannot hold, and rows that come out of order.
#include <chrono>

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
