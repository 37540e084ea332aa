// Dropping a frame's oldest rows: what queries see afterwards, and when the room comes back.
#include "frame/model.hpp"
#include "frame/query/table.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

class DropRowsTest : public SmallHeapTest {
 protected:
  DataFrame frame() { return heap().root<DataFrame>("frame"); }
  void append(std::int64_t first, std::int64_t count) {
    frame().append(batch_of(sample_schema(), sample_table(1, first, count)));
  }
  void expect_rows(std::int64_t first, std::int64_t end, Placement placement) {
    SCOPED_TRACE(first);
    const FrameView view = frame().with_options({placement});
    const Table rows = sample_table(1, first, end - first);
    EXPECT_EQ(frame().first_row(), first);
    EXPECT_EQ(view.filter(row_number() == col("id")).size(), rows.size());
    EXPECT_EQ(view.size(), rows.size());
    EXPECT_TRUE(same_rows(table_of(view.collect()), rows));
    EXPECT_THROW(view.gather(std::vector<std::uint64_t>(1, first - 1)), InvalidArgument);
    if (rows.empty()) return;
    const std::vector ends{frame().first_row() + rows.size() - 1, frame().first_row()};
    EXPECT_TRUE(same_rows(table_of(view.gather(ends)), {rows.back(), rows.front()}));
    EXPECT_TRUE(same_rows(table_of(view.head(1)), {rows.front()}));
    EXPECT_TRUE(same_rows(table_of(view.top_k(1, {"id"})), {rows.front()}));
  }
  /// Each row is a group.
  void append_long_rows(std::int64_t first, std::int64_t count) {
    Batch rows({{"id", ColumnType::kInt64}, {"text", ColumnType::kString}});
    for (std::int64_t id = first; id < first + count; ++id)
      rows.push_back({id, pattern(id, 33'000)});
    frame().append(rows);
  }

 private:
  cluster::ClusterOptions pool_options() const override {
    return {.servers = 2, .server = {.capacity_bytes = 80U << 20}};
  }
};

TEST_F(DropRowsTest, TheOtherRowsKeepTheirNumbers) {
  append(0, 20'000);
  for (std::int64_t row = 20'000; row < 20'009; row += 3) append(row, 3);
  for (const std::int64_t row : {1, 2, 9000, 19'999, 20'004, 20'009}) {
    frame().drop_rows_before(row);
    expect_rows(row, 20'009, Placement::kLocal);
  }
  append(20'009, 20'000);
  frame().drop_rows_before(21'000);
  frame().drop_rows_before(5);
  EXPECT_THROW(frame().drop_rows_before(40'010), InvalidArgument);
  close_heap();
  expect_rows(21'000, 40'009, Placement::kServers);
}

TEST_F(DropRowsTest, AQueryKeepsItsRowsUntilItEnds) {
  append_long_rows(0, 300);
  std::uint64_t seen = 0;
  frame().with_options({.threads = 1}).for_each_batch([&](const Batch& rows) {
    seen += rows.size();
    if (frame().first_row() != 0) return;
    frame().drop_rows_before(1);
    frame().drop_rows_before(300);
    heap().flush();
  });
  EXPECT_EQ(seen, 300);
  heap().flush();
  EXPECT_EQ(frame().space().count(), 2);  // The header and an index page.
}

TEST_F(DropRowsTest, TheNextOwnerFreesWhatAQueryWasStillKeeping) {
  append_long_rows(0, 100);
  const DataFrame unread = frame().join(frame(), {"id"});
  frame().drop_rows_before(100);
  close_heap();
  ASSERT_GT(frame().space().count(), 100);
  frame().drop_rows_before(100);
  EXPECT_EQ(frame().space().count(), 2);
}

TEST_F(DropRowsTest, AJoinKeepsDroppedRowsOnlyForJoinsThatWaitForIt) {
  append_long_rows(0, 100);
  DataFrame window = frame().join(frame().select({"id"}), {"id"});
  const DataFrame waiting = window.join(frame().select({"id"}), {"id"});
  window.drop_rows_before(100);
  EXPECT_GT(waiting.space().count(), 100);
  EXPECT_EQ(waiting.size(), 100);
  window.drop_rows_before(100);
  EXPECT_EQ(window.space().count(), 2);
}

TEST_F(DropRowsTest, FetchesNoneOfTheVeryLongRowsThatItDrops) {
  constexpr std::size_t kRowBytes = 1'100'000;
  append_long_rows(0, 10);
  for (std::int64_t id = 10; id < 30; ++id) frame().append_row({id, pattern(id, kRowBytes)});
  append_long_rows(30, 10);
  const auto bound = [&] { return frame::snapshot_table(frame().space()).extent.decoded_bytes; };
  const std::uint64_t before = bound();
  frame().drop_rows_before(5);
  EXPECT_EQ(before - bound(), 5 * (33'000 + 2 * agents::kCellBytes));
  close_heap();
  frame().drop_rows_before(35);
  EXPECT_LT(heap().stats().bytes_received, kRowBytes);
  EXPECT_LT(bound(), 6 * kRowBytes);
  EXPECT_EQ(frame().to_batch()["text"].text(0), pattern(35, 33'000));
}

TEST_F(DropRowsTest, MakesRoomInAFullPool) {
  std::int64_t end = 0;
  EXPECT_THROW(for (;; end += 50) append_long_rows(end, 50), PoolFull);
  EXPECT_THROW(while (true) heap().make<std::string>(std::string(10'000, 'y')), PoolFull);
  ASSERT_GT(end, 1100);  // So a whole index page goes.
  frame().drop_rows_before(1100);
  heap().flush();
  const std::int64_t later_pages = (end - 1) / 1024;
  EXPECT_EQ(frame().space().count(), 1 + later_pages + end - 1100);
  EXPECT_EQ(frame().gather(std::vector<std::uint64_t>{1101})["id"].ints.at(0), 1101);
}

}  // namespace
}  // namespace farheap::testing
