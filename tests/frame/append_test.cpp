// Appends: their order, their atomicity, and what a crash leaves.
#include <gmock/gmock.h>

#include <cmath>
#include <sstream>

#include "farheap/csv.hpp"
#include "farheap/task.hpp"
#include "frame/model.hpp"
#include "support/small_heap.hpp"
#include "support/victim.hpp"

namespace farheap::testing {
namespace {

using ::testing::HasSubstr;
using AppendTest = SmallHeapTest;

/// The size of the append that starts at this row: mostly tiny, sometimes many groups.
std::int64_t step_rows(std::uint64_t seed, std::int64_t first) {
  return static_cast<std::int64_t>(Dice(seed * 977 + first).scaled(14)) + 1;
}

Batch step_batch(std::uint64_t seed, std::int64_t first) {
  return batch_of(sample_schema(), sample_table(seed, first, step_rows(seed, first)));
}

TEST_F(AppendTest, MatchesTheModelThroughAppendsOfEverySizeAndReopening) {
  constexpr std::uint64_t kSeed = 3;
  Dice dice(kSeed);
  Table model;
  while (model.size() < 100'000) {
    auto frame = heap().root<DataFrame>("frame", sample_schema());
    const Batch batch = step_batch(kSeed, std::ssize(model));
    if (batch.size() < 600 && dice.one_in(2)) {
      for (const Row& row : table_of(batch)) frame.append_row(row);
    } else {
      frame.append(batch);
    }
    for (Row& row : table_of(batch)) model.push_back(std::move(row));
    ASSERT_EQ(frame.size(), model.size());
    const std::vector<std::uint64_t> positions = {dice.below(model.size()), model.size() - 1};
    ASSERT_TRUE(same_rows(table_of(frame.gather(positions)), {model[positions[0]], model.back()}));
    if (dice.one_in(40)) close_heap();
  }
  auto frame = heap().root<DataFrame>("frame");
  frame.append(frame.filter(col("id") < 20'000));
  const Table again(model.begin(), model.begin() + 20'000);
  model.insert(model.end(), again.begin(), again.end());
  EXPECT_TRUE(same_rows(table_of(frame), model));
}

TEST_F(AppendTest, FindsRowsAcrossIndexPagesAndHoldsHugeCells) {
  auto frame = heap().root<DataFrame>("frame");
  Batch batch({{"text", ColumnType::kString}});
  const auto text = [](std::uint64_t row) { return pattern(row, row == 7 ? 1'100'000 : 17'000); };
  constexpr std::uint64_t kRows = 2200;  // Each is a group of its own.
  for (std::uint64_t row = 0; row < kRows; ++row) {
    batch["text"].push_text(text(row));
    if (row % 100 != 99) continue;
    frame.append(batch);
    batch["text"].clear();
  }
  const std::vector<std::uint64_t> rows = {2199, 1023, 1024, 0, 7, 2047, 2048, 1500, 2198};
  const Batch found = frame.gather(rows);
  for (std::size_t i = 0; i < rows.size(); ++i) EXPECT_TRUE(found["text"].text(i) == text(rows[i]));
  EXPECT_EQ(frame.aggregate(col("text").length().max()), Cell(1'100'000));
}

TEST_F(AppendTest, QueriesOnThreadsAndTasksSeeWholeAppendsOnly) {
  constexpr std::int64_t kBatchRows = 700;
  auto frame = heap().root<DataFrame>("frame", sample_schema());
  const Batch batch = batch_of(sample_schema(), sample_table(4, 3000, kBatchRows));
  const std::int64_t batch_sum = (3000 + 3000 + kBatchRows - 1) * kBatchRows / 2;
  on_threads(3, [&](unsigned /*thread*/) {
    TaskGroup tasks;
    for (int task = 0; task < 2; ++task) {
      tasks.spawn([&] {
        for (int step = 0; step < 15; ++step) {
          frame.append(batch);
          const Batch seen = frame.aggregate({{"rows", count_rows()}, {"sum", col("id").sum()}});
          EXPECT_EQ(seen["rows"].ints[0] % kBatchRows, 0);
          EXPECT_EQ(seen["sum"].ints[0], seen["rows"].ints[0] / kBatchRows * batch_sum);
        }
      });
    }
    tasks.wait();
  });
  EXPECT_EQ(frame.size(), 90 * kBatchRows);
}

TEST_F(AppendTest, RefusesWhatDoesNotFitAndChangesNothing) {
  auto frame = heap().root<DataFrame>("frame");
  EXPECT_EQ(frame.size(), 0);
  EXPECT_EQ(frame.collect().to_batch().size(), 0);
  EXPECT_THROW(frame.append_row({1}), UsageError);
  Batch batch({{"x", ColumnType::kFloat64}, {"name", ColumnType::kString}});
  batch.push_back({1, "a"});
  batch["x"].floats[0] = NAN;
  frame.append(batch);

  EXPECT_THAT(refusal([&] { frame.append_row({"a", "b"}); }), HasSubstr("\"x\" has type float64"));
  EXPECT_THAT(refusal([&] { frame.append_row({1.0}); }), HasSubstr("1 cells"));
  EXPECT_THROW(frame.append(batch_of(sample_schema(), sample_table(1, 0, 1))), TypeMismatch);
  EXPECT_THROW(heap().root<DataFrame>("frame", sample_schema()), TypeMismatch);
  batch["name"].ints[0] = 99;
  EXPECT_THAT(refusal([&] { frame.append(batch); }), HasSubstr("\"name\" has string ends"));
  batch["x"].push_float(2);
  EXPECT_THAT(refusal([&] { frame.append(batch); }), HasSubstr("as many rows"));
  EXPECT_THAT(refusal([&] { frame.gather(std::array<std::uint64_t, 1>{1}); }),
              HasSubstr("no row 1"));
  EXPECT_THAT(refusal([&] { frame.select({"x", "x"}); }), HasSubstr("two columns"));
  EXPECT_TRUE(same_rows(table_of(frame), {{{}, "a"}}));
}

TEST_F(AppendTest, AFullPoolFailsAnAppendAndGivesItsSpaceBack) {
  start_pool({.server = {.capacity_bytes = std::uint64_t{48} << 20}});
  auto frame = heap().root<DataFrame>("frame");
  const Batch batch = batch_of(sample_schema(), sample_table(5, 3000, 3000));
  frame.append(batch);
  std::uint64_t rows = batch.size();
  const auto double_until_full = [&] {
    for (; rows < 100'000'000; rows *= 2) frame.append(frame);
  };
  EXPECT_THROW(double_until_full(), PoolFull);
  EXPECT_EQ(frame.aggregate(count_rows()), Cell(static_cast<std::int64_t>(rows)));
  heap().flush();
  frame.append(batch);
  EXPECT_EQ(frame.size(), rows + batch.size());
}

/// Its progress is counted in rows.
const VictimRole kAppender("frame-appender", [](Progress& progress, std::uint64_t seed) {
  Heap heap = open_small_heap();
  auto frame = heap.root<DataFrame>("frame", sample_schema());
  for (Dice dice(frame.size());;) {
    const Batch batch = step_batch(seed, static_cast<std::int64_t>(frame.size()));
    progress.started = frame.size() + batch.size();
    frame.append(batch);
    if (dice.one_in(10)) {
      heap.flush();
      progress.flushed = frame.size();
    } else if (dice.one_in(3)) {
      frame.space().evict("h");  // Sends the header to the pool as early as it may go.
    }
  }
});

TEST_F(AppendTest, ACrashLeavesWholeAppendsIncludingAllThatWereFlushed) {
  constexpr std::uint64_t kSeed = 6;
  std::uint64_t rows = 0;
  for (std::uint64_t round = 0; round < 6; ++round) {
    Victim victim(kAppender, kSeed);
    const Progress& progress = victim.kill_when([&](const Progress& now) {
      return now.flushed > rows && now.started > rows + 6000 * round;
    });
    const auto frame = heap().root<DataFrame>("frame");
    rows = frame.size();
    EXPECT_GE(rows, progress.flushed);
    EXPECT_LE(rows, progress.started);
    std::int64_t boundary = 0;
    while (std::cmp_less(boundary, rows)) boundary += step_rows(kSeed, boundary);
    EXPECT_EQ(boundary, rows);
    ASSERT_TRUE(same_rows(table_of(frame), sample_table(kSeed, 0, boundary)));
    close_heap();
  }
}

const VictimRole kLoader("frame-loader", [](Progress& progress, std::uint64_t /*argument*/) {
  Heap heap = open_small_heap();
  auto frame = heap.root<DataFrame>("frame", Schema{{"n", ColumnType::kInt64}});
  std::stringstream text;
  text << "n\n";
  for (int row = 0; row < 500'000; ++row) text << row << '\n';
  const auto stall_half_way = [&](const CsvProgress& loaded) {
    if (loaded.rows < 400'000) return;
    heap.flush();
    progress.flushed = loaded.rows;
    std::this_thread::sleep_for(std::chrono::hours(1));
  };
  read_csv(frame, text, {.on_progress = stall_half_way});
});

TEST_F(AppendTest, TheNextHandleFreesWhatACrashedOneLeftBehind) {
  Victim victim(kLoader, 0);
  victim.kill_when([](const Progress& progress) { return progress.flushed > 0; });
  EXPECT_GT(heap().root_space("frame", DataFrame::type_tag()).count(), 90);
  auto frame = heap().root<DataFrame>("frame");
  EXPECT_EQ(frame.size(), 0);
  EXPECT_EQ(frame.space().count(), 1);
  frame.append(batch_of(frame.schema(), Table(300, Row{1})));
  EXPECT_EQ(frame.space().count(), 1);
  EXPECT_EQ(frame.aggregate(col("n").sum()), Cell(300));
}

}  // namespace
}  // namespace farheap::testing
