// Queries on rows of megabytes give the right answer in bounded memory, or name the rows' size.
#include <gmock/gmock.h>

#include <algorithm>
#include <sstream>

#include "base/units.hpp"
#include "farheap/csv.hpp"
#include "frame/model.hpp"
#include "harness/memory_cap.hpp"
#include "harness/sanitizers.hpp"
#include "support/small_heap.hpp"
#include "support/victim.hpp"

namespace farheap::testing {
namespace {

const Schema kDocuments = {{"id", ColumnType::kInt64}, {"text", ColumnType::kString}};
constexpr std::int64_t kCappedRows = 16;

/// Runs each query under a cap of 64 MiB. Counts in `started` those that gave all their rows.
const VictimRole kCappedQueries("capped-queries", [](Progress& progress, std::uint64_t row_bytes) {
  const bench::MemoryCap cap(64 * kMiB);
  cap.enter();
  Heap heap = Heap::open("test");
  const auto frame = heap.root<DataFrame>("documents");
  const std::vector<std::function<DataFrame()>> queries = {
      [&] { return frame.distinct(); }, [&] { return frame.sort({"text"}); },
      [&] { return frame.join(frame.select({"id"}), {"id"}); }};
  for (const auto& query : queries) {
    try {
      const DataFrame result = query();
      result.space();  // A join would otherwise leave out its text.
      if (result.size() != kCappedRows) throw Error("rows are missing");
      ++progress.started;
    } catch (const BudgetExceeded& error) {
      if (std::string(error.what()).find(format_bytes(row_bytes)) == std::string::npos) throw;
    }
  }
  progress.flushed = 1;
});

constexpr std::uint64_t kWantedRows = 12'000;

/// Under a cap of 64 MiB, with as many threads as a large machine would give.
const VictimRole kCappedTopK("capped-top-k", [](Progress& progress, std::uint64_t /*unused*/) {
  const bench::MemoryCap cap(64 * kMiB);
  cap.enter();
  Heap heap = Heap::open("test");
  const FrameView frame = heap.root<DataFrame>("documents").with_options({.threads = 32});
  const std::vector<SortKey> keys = {descending("text")};
  progress.started = frame.top_k(kWantedRows, keys).size() + frame.sort(keys).head(1).size();
  progress.flushed = 1;
});

class LongRowsTest : public SmallHeapTest {
 protected:
  cluster::ClusterOptions pool_options() const override {
    return {.server = {.capacity_bytes = 512 * kMiB}};
  }
  static Heap open_with_budget(std::size_t bytes) {
    return Heap::open("test", {.runtime = Runtime({.budget_bytes = bytes})});
  }
  static std::uint64_t answers_under_the_cap(std::size_t row_bytes) {
    {
      Heap heap = open_with_budget(64 * kMiB);
      auto frame = heap.root<DataFrame>("documents", kDocuments);
      for (std::int64_t id = 0; id < kCappedRows; ++id)
        frame.append_row({id, pattern(id, row_bytes)});
    }
    Victim victim(kCappedQueries, row_bytes);
    return victim.kill_when([](const Progress& progress) { return progress.flushed != 0; }).started;
  }
};

// The long texts are too few to raise the average much, and some differ only at their ends.
TEST_F(LongRowsTest, AFewAmongManyShortOnesGiveTheRightAnswers) {
  Table rows;
  for (std::int64_t id = 0; id < 3000; ++id) {
    const bool is_long = id % 250 == 0;
    rows.push_back({id * 7 % 1500, is_long ? pattern(id % 4, kMiB) + std::to_string(id % 1500)
                                           : pattern(id % 1500, 20)});
  }
  Heap heap = open_with_budget(16 * kMiB);
  auto frame = heap.root<DataFrame>("documents");
  frame.append(batch_of(kDocuments, rows));
  const Table by_text = sorted(rows, {{1, true}});
  EXPECT_TRUE(table_of(frame.sort({descending("text")})) == by_text);
  EXPECT_TRUE(table_of(frame.top_k(700, {descending("text")})) ==
              Table(by_text.begin(), by_text.begin() + 700));
  EXPECT_TRUE(table_of(frame.sort({"id"})) == sorted(rows, {{0}}));
  Table unique = sorted(rows, {{0}, {1}});
  unique.erase(std::ranges::unique(unique).begin(), unique.end());
  EXPECT_TRUE(sorted(table_of(frame.distinct()), {{0}, {1}}) == unique);
  EXPECT_TRUE(sorted(table_of(frame.join(frame, {"id"})), {{0}, {1}, {2}}) ==
              sorted(joined(rows, 0, rows, JoinKind::kInner), {{0}, {1}, {2}}));
}

TEST_F(LongRowsTest, KeysThatShareALongStartAreSorted) {
  Table rows;
  for (std::int64_t id = 0; id < 100; ++id) {
    rows.push_back({id, pattern(1, 100 * kKiB) + std::to_string(id * 37 % 40)});
  }
  auto frame = heap().temporary<DataFrame>();
  frame.append(batch_of(kDocuments, rows));
  EXPECT_TRUE(table_of(frame.sort({"text"})) == sorted(rows, {{1}}));
  EXPECT_TRUE(table_of(frame.sort({descending("text")})) == sorted(rows, {{1, true}}));
}

TEST_F(LongRowsTest, ARowTooLongForTheBudgetIsNamedAfterARestart) {
  {
    Heap roomy = open_with_budget(64 * kMiB);
    auto frame = roomy.root<DataFrame>("documents", kDocuments);
    frame.append_row({0, pattern(0, 3 * kMiB)});
    for (std::int64_t id = 1; id < 1000; ++id) frame.append_row({id, pattern(id, 100)});
  }
  const auto frame = heap().root<DataFrame>("documents");
  const auto names_the_row =
      ::testing::ThrowsMessage<BudgetExceeded>(::testing::HasSubstr("rows of up to 3 MiB"));
  EXPECT_THAT([&] { frame.distinct(); }, names_the_row);
  EXPECT_THAT([&] { frame.sort({"id"}); }, names_the_row);
  EXPECT_THAT([&] { frame.join(frame.select({"id"}), {"id"}).head(1); }, names_the_row);
  EXPECT_EQ(frame.select({"id"}).sort({"id"}).size(), 1000);
}

TEST_F(LongRowsTest, ShortStringsBesideALongOneNeedNoMoreMemory) {
  Heap heap = open_with_budget(16 * kMiB);
  auto frame = heap.temporary<DataFrame>(
      Schema{{"title", ColumnType::kString}, {"text", ColumnType::kString}});
  for (const char* title : {"b", "a"}) frame.append_row({title, pattern(0, 3 * kMiB)});
  EXPECT_TRUE(same_rows(table_of(frame.select({"title"}).sort({"title"})), {{"a"}, {"b"}}));
}

TEST_F(LongRowsTest, GoThroughCsv) {
  Table rows;
  for (std::int64_t id = 0; id < 2000; ++id) {
    rows.push_back({id, std::string(id == 700 ? 17 * kMiB : id % 500 == 0 ? 2 * kMiB : 9, 'x')});
  }
  Heap heap = open_with_budget(256 * kMiB);
  auto frame = heap.temporary<DataFrame>();
  frame.append(batch_of(kDocuments, rows));
  std::stringstream text;
  write_csv(frame, text);
  auto back = heap.temporary<DataFrame>();
  read_csv(back, text);
  EXPECT_TRUE(table_of(back) == rows);
}

TEST_F(LongRowsTest, OfTwoMebibytesAreAnsweredUnderACapOf64) {
  if (bench::kSanitized) GTEST_SKIP() << "a sanitizer's own memory would be measured";
  EXPECT_EQ(answers_under_the_cap(2 * kMiB), 3);
}

TEST_F(LongRowsTest, AmongManyShortOnesAreRankedUnderACapOf64) {
  if (bench::kSanitized) GTEST_SKIP() << "a sanitizer's own memory would be measured";
  {
    Heap heap = open_with_budget(64 * kMiB);
    auto frame = heap.root<DataFrame>("documents", kDocuments);
    for (int part = 0; part < 20; ++part) {
      const bool is_long = part >= 18;
      Batch rows(kDocuments);
      for (int row = 0; row < (is_long ? 20'000 : 400'000); ++row) {
        rows.columns[0].push_int(row % 100);
        rows.columns[1].push_text(std::string(is_long ? 4000 : 0, "abc"[row % 3]));
      }
      frame.append(rows);
    }
  }
  Victim victim(kCappedTopK, 0);
  EXPECT_EQ(
      victim.kill_when([](const Progress& progress) { return progress.flushed != 0; }).started,
      kWantedRows + 1);
}

TEST_F(LongRowsTest, OfFourMebibytesAreAnsweredOrNamedUnderACapOf64) {
  if (bench::kSanitized) GTEST_SKIP() << "a sanitizer's own memory would be measured";
  EXPECT_NO_THROW(answers_under_the_cap(4 * kMiB));
}

}  // namespace
}  // namespace farheap::testing
