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

TEST_F(UnfitValuesTest, AnIntegerIsNeverRoundedToBeStoredOrMatched) {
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
       {id == real, id != real, real == kId, id.is_in({0x1p53}), id.fill_null(0.0) > 0,
        real.fill_null(kId) > 0, if_else(real > 0, id, real) > 0}) {
    EXPECT_THROW(frame.filter(rounds).size(), InvalidArgument);
  }
  EXPECT_THROW(frame.filter(real.is_in({kId})), InvalidArgument);
  EXPECT_EQ(frame.filter(id.to_float() == real && id - 1 == real && id / 2 > 0.5).size(), 1);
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
