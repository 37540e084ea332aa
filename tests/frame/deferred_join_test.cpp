// A join waits for its first reader, and that changes nothing but its cost.
#include <gmock/gmock.h>

#include <thread>

#include "base/pause_point.hpp"
#include "farheap/remote.hpp"
#include "farheap/vector.hpp"
#include "frame/model.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

class DeferredJoinTest : public SmallHeapTest {
 protected:
  DataFrame load(const std::string& name) {
    auto frame = heap().root<DataFrame>(name);
    frame.append(batch_of(sample_schema(), rows));
    return frame;
  }
  /// Each row joins itself, by its ID.
  Table doubled() const { return joined(rows, kId, rows, JoinKind::kInner); }
  std::uint64_t bytes_sent_by(const std::function<void()>& call) {
    heap().flush();
    const std::uint64_t before = heap().stats().bytes_sent;
    call();
    return heap().stats().bytes_sent - before;
  }

  static constexpr std::size_t kPriceRight = kPaid + kPrice;
  Table rows = sample_table(4, 0, 3000);
};

TEST_F(DeferredJoinTest, AReaderKeepsItsDeadlineWhileAnotherRunsTheJoin) {
  const DataFrame frame = load("sample");
  const DataFrame pairs = frame.join(frame, {"id"});
  PauseGate running("frame.storing_group");
  std::jthread other([&] { EXPECT_TRUE(same_rows_in_any_order(table_of(pairs), doubled())); });
  running.wait_until_reached();
  const FrameView late = pairs.with_options(
      {.stop = {.deadline = std::chrono::steady_clock::now() + std::chrono::milliseconds(20)}});
  EXPECT_THROW(late.to_batch(), DeadlinePassed);
  EXPECT_THROW(late.head(1), DeadlinePassed);
  EXPECT_THROW(late.size(), DeadlinePassed);
  running.release();
}

TEST_F(DeferredJoinTest, LeavesOutTheColumnsThatNothingReads) {
  rows = sample_table(4, 0, 60'000);
  const DataFrame frame = load("sample");
  const Table groups = grouped(rows, {kKind}, kPrice);
  const std::uint64_t whole = bytes_sent_by([&] { frame.join(frame, {"id"}).to_batch(); });
  const std::uint64_t grouping = bytes_sent_by([&] {
    const DataFrame twice = frame.join(frame, {"id"})
                                .join(frame.select({"id", "note"}).rename("note", "third"), {"id"});
    EXPECT_TRUE(same_rows_in_any_order(
        table_of(twice.group_by({"kind"}, all_aggregates("price_right"))), groups));
  });
  const std::uint64_t selecting = bytes_sent_by([&] {
    EXPECT_TRUE(
        same_rows_in_any_order(table_of(frame.join(frame, {"id"}).select({"price_right", "kind"})),
                               projected(rows, {kPrice, kKind})));
  });
  EXPECT_LT(grouping, whole / 4);
  EXPECT_LT(selecting, whole / 4);
}

TEST_F(DeferredJoinTest, EveryReaderSeesTheSameRows) {
  const DataFrame frame = load("sample");
  const Table expected = doubled();
  DataFrame pairs = frame.join(frame, {"id"}, JoinKind::kLeft);
  EXPECT_EQ(pairs.size(), rows.size());
  EXPECT_TRUE(
      same_rows_in_any_order(table_of(pairs.group_by({"paid"}, all_aggregates("price_right"))),
                             grouped(expected, {kPaid}, kPriceRight)));
  // This reads fewer columns than the last run kept.
  EXPECT_EQ(pairs.filter(col("price_right") > 0).size(), frame.filter(col("price") > 0).size());

  // These can see the order, so they must agree on it.
  const Cell first_id = pairs.filter(row_number() == 0).aggregate(col("id").max());
  const Table ids = table_of(pairs.share().select({"id"}));
  const Table all = table_of(pairs);
  EXPECT_EQ(first_id, all[0][kId]);
  EXPECT_TRUE(same_rows(ids, projected(all, {kId})));
  EXPECT_TRUE(same_rows_in_any_order(all, expected));
}

TEST_F(DeferredJoinTest, JoinsTheRowsThatWereThereAtTheCall) {
  DataFrame frame = load("sample");
  DataFrame pairs = frame.join(frame, {"id"});
  const DataFrame nested = pairs.join(frame.select({"id"}), {"id"});
  const FrameView selected = frame.join(frame, {"id"}).select({"id"});
  const DataFrame last = frame.join(frame, {"id"});
  frame.append_row(rows[0]);
  pairs.append_row(doubled()[0]);
  EXPECT_EQ(pairs.size(), rows.size() + 1);
  EXPECT_EQ(nested.size(), rows.size());

  heap().remove_root("sample");
  EXPECT_TRUE(same_rows_in_any_order(table_of(last), doubled()));
  EXPECT_TRUE(same_rows_in_any_order(table_of(nested), doubled()));
  EXPECT_TRUE(same_rows_in_any_order(table_of(selected), projected(rows, {kId})));
}

TEST_F(DeferredJoinTest, RunsAtOnceIfASideCouldChangeOrVanish) {
  const DataFrame frame = load("sample");
  auto ids = heap().root<Vector<std::int64_t>>("ids");
  ids.push_back(7);
  const DataFrame with_vector = frame.join(view_of(ids, field<std::int64_t>("id")), {"id"});
  ids.clear();
  EXPECT_TRUE(same_rows(table_of(with_vector), {rows[7]}));

  Heap other = open_small_heap("other");
  auto few = other.root<DataFrame>("few", Schema{{"id", ColumnType::kInt64}});
  few.append_row({9});
  const DataFrame across = frame.join(few, {"id"});
  other.close();
  EXPECT_TRUE(same_rows(table_of(across), {rows[9]}));
}

TEST_F(DeferredJoinTest, ALongChainAndManyThreadsGetTheRightRows) {
  const DataFrame frame = load("sample");
  DataFrame chain = frame.filter(col("id") < 50).collect();
  for (int i = 0; i < 100; ++i) chain = chain.join(frame.select({"id"}), {"id"});
  on_threads(4, [&](unsigned thread) {
    EXPECT_EQ(thread % 2 == 0 ? chain.size() : chain.to_batch().size(), 50);
  });
}

TEST_F(DeferredJoinTest, AJoinThatFailsLetsItsSideBeRemovedAndKeepsTheError) {
  const DataFrame frame = load("sample");
  const DataFrame failing = frame.with_column("n", col("id") * INT64_MAX).join(frame, {"id"});
  const DataFrame nested = failing.join(frame.select({"id"}), {"id"});
  const DataFrame sound = frame.join(frame, {"id"});
  heap().remove_root("sample");
  for (const DataFrame& join : {failing.share(), nested.share()}) {
    EXPECT_THAT(refusal([&] { join.head(1); }), ::testing::HasSubstr("overflows"));
    EXPECT_THAT(refusal([&] { join.size(); }), ::testing::HasSubstr("overflows"));
  }
  EXPECT_TRUE(same_rows_in_any_order(table_of(sound), doubled()));
}

}  // namespace
}  // namespace farheap::testing
