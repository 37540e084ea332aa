// Queries that would spill wait for earlier ones, and others do not.
#include <atomic>
#include <chrono>
#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <stop_token>
#include <thread>

#include "base/pause_point.hpp"
#include "farheap/dataframe.hpp"
#include "frame/query/memory_line.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

class MemoryLineTest : public PoolTest {
 protected:
  static constexpr std::int64_t kRows = 40'000;

  /// Stands in the line as a running query does.
  struct Running {
    explicit Running(const FrameView& rows) : job(unwrap(rows).start()) {}

    QueryOptions options;
    frame::Job job;
    frame::PlaceInLine place{job, options};
  };

  void SetUp() override {
    PoolTest::SetUp();
    // No wait in the line ends by its patience.
    heap = Heap::open("line", {.timeout = std::chrono::hours(1),
                               .runtime = Runtime({.budget_bytes = kSmallBudgetBytes})});
    rows = load(kRows);
  }
  void TearDown() override {
    rows = {};
    heap.reset();
    PoolTest::TearDown();
  }
  DataFrame load(std::int64_t count) {
    Batch batch({{"id", ColumnType::kInt64}, {"parity", ColumnType::kInt64}});
    for (std::int64_t row = 0; row < count; ++row) batch.push_back({row * 7919 % count, row % 2});
    auto loaded = heap->temporary<DataFrame>();
    loaded.append(batch);
    return loaded;
  }
  static std::uint64_t count_ids(const FrameView& view) {
    return view.group_by({"id"}, {{"rows", count_rows()}}).size();
  }

  /// Runs the query behind two others. If it waits, `meanwhile` runs, and then one of them ends.
  bool waits(
      const FrameView& earlier, const std::function<void()>& query,
      const std::function<void()>& meanwhile = [] {}) {
    const Running first(earlier);
    std::optional<Running> second(earlier);
    const auto has_waited = std::make_shared<std::atomic<bool>>(false);
    const PauseAction note("query.waits_for_memory", [has_waited] { *has_waited = true; });
    std::future<void> done = std::async(std::launch::async, query);
    while (!*has_waited && !ends_soon(done)) {
    }
    if (*has_waited) {
      EXPECT_FALSE(ends_soon(done));
      meanwhile();
    }
    second.reset();
    done.get();
    return *has_waited;
  }
  static bool ends_soon(const std::future<void>& done) {
    return done.wait_for(std::chrono::milliseconds(50)) == std::future_status::ready;
  }

  std::optional<Heap> heap;
  DataFrame rows;
};

TEST_F(MemoryLineTest, AGroupByWaitsBeforeItSpills) {
  const auto spills = std::make_shared<std::atomic<int>>(0);
  const PauseAction count("group_by.spills", [spills] { ++*spills; });
  EXPECT_TRUE(
      waits(rows, [&] { EXPECT_EQ(count_ids(rows), kRows); }, [&] { EXPECT_EQ(*spills, 0); }));
}

TEST_F(MemoryLineTest, ASortAndAJoinWaitToo) {
  EXPECT_TRUE(waits(rows, [&] {
    const Batch sorted = rows.filter(col("id") > 0).sort({{"id"}}).to_batch();
    ASSERT_EQ(sorted.size(), kRows - 1);
    for (std::int64_t row = 0; row < kRows - 1; ++row)
      ASSERT_EQ(sorted.columns[0].ints[row], row + 1);
  }));
  EXPECT_TRUE(waits(rows, [&] { EXPECT_EQ(rows.join(rows, {"id"}).to_batch().size(), kRows); }));
}

TEST_F(MemoryLineTest, AQueryThatFitsOrSetsItsOwnResourcesDoesNotWait) {
  const DataFrame few = load(2);
  EXPECT_FALSE(waits(rows, [&] {
    EXPECT_EQ(rows.group_by({"parity"}, {{"rows", count_rows()}}).size(), 2U);
    EXPECT_EQ(rows.filter(col("id") < 10).sort({{"id"}}).size(), 10U);
    EXPECT_EQ(rows.join(few, {"id"}).to_batch().size(), 2U);
    EXPECT_EQ(count_ids(rows.with_options({.threads = 1})), kRows);
    EXPECT_EQ(count_ids(rows.with_options({.memory_bytes = 256U << 10})), kRows);
  }));
}

TEST_F(MemoryLineTest, NoQueryWaitsForFarLargerOnesOrUnderAGuard) {
  EXPECT_FALSE(waits(load(10 * kRows), [&] { EXPECT_EQ(count_ids(rows), kRows); }));
  auto number = heap->make<int>(1);
  EXPECT_FALSE(waits(rows, [&] {
    const auto guard = number.read();
    EXPECT_EQ(count_ids(rows), kRows);
  }));
}

TEST_F(MemoryLineTest, AWaitingQueryCanBeCancelled) {
  std::stop_source stop;
  std::promise<void> cancelled;
  const auto query = [&] {
    EXPECT_THROW(count_ids(rows.with_options({.stop = {.token = stop.get_token()}})), Cancelled);
    cancelled.set_value();
  };
  EXPECT_TRUE(waits(rows, query, [&] {
    stop.request_stop();
    cancelled.get_future().wait();
  }));
}

TEST_F(MemoryLineTest, AQuerySpillsOnceTheLineHasStoodStill) {
  rows = {};
  heap = Heap::open("brief", {.timeout = std::chrono::seconds(10),
                              .runtime = Runtime({.budget_bytes = kSmallBudgetBytes})});
  rows = load(kRows);
  const Running first(rows);
  const Running second(rows);
  EXPECT_EQ(count_ids(rows), kRows);
}

TEST_F(MemoryLineTest, ManyAtOnceAllEnd) {
  on_threads(8, [&](unsigned thread) {
    const DataFrame result = thread % 2 == 0 ? rows.distinct() : rows.sort({{"id"}});
    EXPECT_EQ(result.aggregate(col("id").sum()), Cell(kRows * (kRows - 1) / 2));
  });
}

}  // namespace
}  // namespace farheap::testing
