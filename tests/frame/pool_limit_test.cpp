// How much of the pool a query may take, and how little the first rows of a join do.
#include <gmock/gmock.h>

#include "frame/model.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

class PoolLimitTest : public SmallHeapTest {
 protected:
  DataFrame load(std::int64_t count) {
    rows = sample_table(3, 0, count);
    auto frame = heap().root<DataFrame>("rows");
    frame.append(batch_of(sample_schema(), rows));
    return frame;
  }

  Table rows;
  const QueryOptions tight{.pool_bytes = 256 << 10};

 private:
  cluster::ClusterOptions pool_options() const override {
    return {.servers = 2, .server = {.capacity_bytes = 400U << 20}};
  }
};

TEST_F(PoolLimitTest, EveryQueryThatStoresRowsKeepsToIt) {
  DataFrame frame = load(60'000);
  const FrameView view = frame.with_options(tight);
  const auto is_refused = ThrowsMessage<PoolFull>(HasSubstr("pool_bytes"));
  EXPECT_THAT([&] { view.collect(); }, is_refused);
  EXPECT_THAT([&] { view.sort({"price"}); }, is_refused);
  EXPECT_THAT([&] { view.distinct(); }, is_refused);
  EXPECT_THAT([&] { frame.append(view); }, is_refused);
  EXPECT_EQ(frame.size(), rows.size());
  EXPECT_EQ(view.top_k(10, {"price"}).size(), 10);

  const DataFrame pairs = view.join(frame.select({"id"}), {"id"});
  EXPECT_THAT([&] { pairs.to_batch(); }, is_refused);
  EXPECT_TRUE(same_rows_in_any_order(table_of(pairs.with_options({.pool_bytes = 64 << 20})), rows));
}

TEST_F(PoolLimitTest, SpilledRowsCount) {
  const FrameView spilling =
      load(60'000).with_options({.memory_bytes = 1 << 20, .pool_bytes = tight.pool_bytes});
  const FrameView other = spilling.with_column("id", -1 - col("id"));
  EXPECT_THROW(spilling.join(other, {"id"}).to_batch(), PoolFull);  // It would have no rows.
}

TEST_F(PoolLimitTest, AJoinThatExplodesStopsByItself) {
  Batch same({{"key", ColumnType::kInt64}, {"text", ColumnType::kString}});
  for (int row = 0; row < 150; ++row) same.push_back({1, pattern(row, 20'000)});
  auto frame = heap().temporary<DataFrame>();
  frame.append(same);
  const DataFrame pairs = frame.join(frame, {"key"});
  EXPECT_THAT([&] { pairs.collect(); }, ThrowsMessage<PoolFull>(HasSubstr("keys for repeats")));
  EXPECT_EQ(pairs.head(1).size(), 1);
}

TEST_F(PoolLimitTest, ASideIsNotRemovedWhileALimitStopsItsJoin) {
  const DataFrame frame = load(60'000);
  const DataFrame pairs = frame.with_options(tight).join(frame.select({"id"}), {"id"});
  EXPECT_THAT([&] { heap().remove_root("rows"); },
              ThrowsMessage<PoolFull>(HasSubstr("was not removed")));
  EXPECT_EQ(frame.size(), rows.size());
  pairs.with_options({.pool_bytes = 64 << 20}).to_batch();
  heap().remove_root("rows");
  EXPECT_TRUE(same_rows_in_any_order(table_of(pairs), rows));
}

TEST_F(PoolLimitTest, TheFirstRowsOfAJoinNeedLittleAndStayFirst) {
  DataFrame frame = load(60'000);
  frame.drop_rows_before(1000);
  rows.erase(rows.begin(), rows.begin() + 1000);
  for (const JoinKind kind : {JoinKind::kInner, JoinKind::kLeft}) {
    DataFrame pairs = frame.join(frame.filter(col("id") % 3 == 0), {"id"}, kind);
    const FrameView limited = pairs.with_options(tight);
    const Table five = table_of(limited.head(5));
    const Table more = table_of(limited.head(50));
    EXPECT_EQ(limited.filter(col("id") >= 1400).head(2).size(), 2);
    const Table all = table_of(pairs);
    EXPECT_TRUE(same_rows(five, {all.begin(), all.begin() + 5}));
    EXPECT_TRUE(same_rows(more, {all.begin(), all.begin() + 50}));
    const Table right =
        filtered(rows, [](const Row& row) { return std::get<std::int64_t>(row[kId]) % 3 == 0; });
    EXPECT_TRUE(same_rows_in_any_order(all, joined(rows, kId, right, kind)));
  }
}

TEST_F(PoolLimitTest, AJoinThatHasBegunIsWholeForEveryReader) {
  const DataFrame frame = load(20'000);
  const FrameView ids = frame.select({"id"});
  DataFrame pairs = frame.join(ids, {"id"}).join(ids, {"id"});
  const Table first = table_of(pairs.head(5));
  EXPECT_EQ(pairs.size(), rows.size());
  EXPECT_EQ(pairs.join(ids, {"id"}).size(), rows.size());
  const Table all = table_of(std::move(pairs).select({"id"}));
  ASSERT_EQ(all.size(), rows.size());
  EXPECT_TRUE(same_rows(projected(first, {kId}), {all.begin(), all.begin() + 5}));
  EXPECT_EQ(frame.join(ids.filter(col("id") > 19'997), {"id"}).head(5).size(), 2);
}

}  // namespace
}  // namespace farheap::testing
