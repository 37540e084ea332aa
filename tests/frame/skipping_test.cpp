// Queries leave out the row groups that their filters rule out, and no others.
#include <cmath>
#include <limits>
#include <random>

#include "base/pause_point.hpp"
#include "frame/model.hpp"
#include "frame/query/job.hpp"
#include "frame/query/table.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();

class SkippingTest : public SmallHeapTest {
 protected:
  DataFrame frame() { return heap().root<DataFrame>("frame"); }
  static double share_read(const FrameView& view) {
    const frame::Job job = unwrap(view).start();
    return static_cast<double>(job.parts()) / static_cast<double>(job.source.parts());
  }
  /// A computed column is no filter, so nothing is skipped for it.
  void expect_every_match(const Expr& test) {
    const Expr id = if_else(test, row_number(), -1);
    const Batch all = frame().aggregate(
        {{"rows", test.to_int().sum()}, {"last", id.max()}, {"ids", (id + 1).sum()}});
    const Batch kept =
        frame().filter(test).aggregate({{"rows", count_rows()}, {"ids", (row_number() + 1).sum()}});
    EXPECT_EQ(kept["rows"].at(0), all["rows"].at(0));
    EXPECT_EQ(kept["ids"].at(0), all["ids"].at(0));
  }
  /// Each row is a group.
  static Batch long_rows(std::int64_t first, std::int64_t count) {
    Batch rows({{"id", ColumnType::kInt64}, {"text", ColumnType::kString}});
    for (std::int64_t id = first; id < first + count; ++id)
      rows.push_back({id, pattern(id, 33'000)});
    return rows;
  }
  void expect_ids(std::int64_t first, std::int64_t end) {
    for (std::int64_t id = first; id < end; ++id)
      EXPECT_EQ(frame().filter(col("id") == id).size(), 1) << id;
  }
};

/// Ascending values for each column, with the awkward ones of its type.
std::vector<std::vector<Cell>> awkward_values() {
  using namespace std::string_literals;
  const auto time = [](std::int64_t count) { return Timestamp(Timestamp::duration(count)); };
  const auto cents = [](std::int64_t count) { return Quantity{count, LogicalType::decimal(2)}; };
  return {{INT64_MIN, -(1L << 53) - 1, -1, 0, 2, (1L << 53) + 1, INT64_MAX},
          {-kInfinity, -2.5, -0.0, 0.0, 5e-324, 0x1p53, kInfinity},
          {""s, "\0"s, "a"s, "same start 1"s, "same start 2"s, "\x80"s, std::string(9, '\xFF')},
          {time(-1'000'000), time(-1), time(0), time(1), time(2), time(1L << 40), time(1L << 50)},
          {cents(-250), cents(-1), cents(0), cents(1), cents(200), cents(250), cents(1L << 60)},
          {false, false, false, true, true, true, true}};
}

TEST_F(SkippingTest, RandomFiltersKeepEveryMatch) {
  const Schema schema = {{"int", ColumnType::kInt64},
                         {"real", ColumnType::kFloat64},
                         {"text", ColumnType::kString},
                         {"time", ColumnType::kTimestamp},
                         {"money", ColumnType::kInt64, LogicalType::decimal(2)},
                         {"flag", ColumnType::kBool},
                         {"filler", ColumnType::kString}};
  auto values = awkward_values();
  std::mt19937_64 random(1);
  // Each zone has a value or two of each column, or only nulls.
  Batch rows(schema);
  for (int zone = 0; zone < 24; ++zone) {
    std::vector<std::size_t> picks(values.size());
    for (std::size_t& pick : picks) pick = random() % 9;
    for (int group = 0; group < 8; ++group) {
      Row row;
      for (std::size_t column = 0; column < values.size(); ++column) {
        const std::size_t pick = picks[column] + (zone % 2 * random() % 2);
        row.push_back(pick < 7 && random() % 8 != 0 ? values[column][pick] : Cell{});
      }
      row.emplace_back(pattern(random(), 33'000));
      rows.push_back(row);
    }
  }
  frame().append(rows);

  // These are only compared with.
  values[0].insert(values[0].end(), {0.5, -0.0, 0x1p53, 0x1p63, -kInfinity});
  values[1].insert(values[1].end(), {0, -3, (1L << 53) + 1});
  values[2].insert(values[2].end(), {"same sta", "same", "b"});
  values[3].emplace_back(Quantity{1500, LogicalType::nanosecond_time()});
  values[4].insert(values[4].end(), {2, 2.5, Quantity{2505, LogicalType::decimal(3)},
                                     Quantity{-25, LogicalType::decimal(1)}});
  const std::function<Expr(int)> any_test = [&](int depth) -> Expr {
    const std::size_t column = random() % values.size();
    const auto any_cell = [&] { return values[column][random() % values[column].size()]; };
    const auto any_value = [&] {
      return std::visit(
          []<class T>(const T& value) -> Expr {
            if constexpr (std::is_same_v<T, std::monostate>) {
              return 0;
            } else {
              return value;
            }
          },
          any_cell());
    };
    const Expr cell = col(schema[column].name);
    const std::vector<std::function<Expr()>> kinds = {
        [&] { return cell == any_value(); },
        [&] { return cell != any_value(); },
        [&] { return cell < any_value(); },
        [&] { return cell <= any_value(); },
        [&] { return cell > any_value(); },
        [&] { return cell >= any_value(); },
        [&] { return cell.is_in({any_cell(), any_cell(), any_cell(), any_cell()}); },
        [&] { return cell.is_null(); },
        [&] { return col("flag"); },
        [&] { return col("int") < col("real"); },
        [&] { return col("text").starts_with(std::get<std::string>(values[2][random() % 10])); },
        [&] { return row_number() >= static_cast<std::int64_t>(random() % 200); },
        [&] { return !any_test(depth - 1); },
        [&] { return !any_test(depth - 1); },
        [&] { return any_test(depth - 1) && any_test(depth - 1); },
        [&] { return any_test(depth - 1) || any_test(depth - 1); },
        [&] { return any_test(depth - 1).fill_null(random() % 2 == 0); },
        [&] { return if_else(any_test(depth - 1), any_test(depth - 1), any_test(depth - 1)); }};
    return kinds[random() % (depth == 0 ? 12 : kinds.size())]();
  };
  constexpr int kFilters = 1000;
  double read = 0;
  for (int i = 0; i < kFilters; ++i) {
    SCOPED_TRACE(i);
    const Expr test = any_test(i % 3);
    expect_every_match(test);
    read += share_read(frame().filter(test));
  }
  EXPECT_LT(read / kFilters, 0.8);
}

TEST_F(SkippingTest, EveryOperatorReadsOnlyTheRowsAroundARange) {
  const Table rows = sample_table(1, 0, 150'000);
  frame().append(batch_of(sample_schema(), rows));
  const Table wanted(rows.begin() + 90'000, rows.begin() + 95'000);
  const auto expect_little_moves = [&](const std::function<Table(const FrameView&)>& query,
                                       const Table& expected) {
    close_heap();
    const FrameView some =
        frame().with_options({Placement::kLocal}).filter(col("id") >= 90'000 && col("id") < 95'000);
    EXPECT_TRUE(same_rows_in_any_order(query(some), expected));
    EXPECT_LT(heap().stats().bytes_received,
              frame::snapshot_table(frame().space()).parts() * kMaxChunkBytes / 3);
  };
  expect_little_moves([](auto& some) { return table_of(some); }, wanted);
  expect_little_moves([](auto& some) { return table_of(some.sort({"price"})); }, wanted);
  expect_little_moves([](auto& some) { return table_of(some.top_k(2001, {"id"})); },
                      {wanted.begin(), wanted.begin() + 2001});
  expect_little_moves([](auto& some) { return table_of(some.top_k(2, {"id"})); },
                      {wanted[0], wanted[1]});
  expect_little_moves([](auto& some) { return table_of(some.join(some.select({"id"}), {"id"})); },
                      wanted);
  expect_little_moves(
      [](auto& some) { return table_of(some.group_by({"kind"}, all_aggregates("price"))); },
      grouped(wanted, {kKind}, kPrice));
}

TEST_F(SkippingTest, AllPartsMayBeLeftOut) {
  frame().append(long_rows(0, 8));
  const FrameView none = frame().filter(col("id") < 0);
  ASSERT_EQ(share_read(none), 0);
  EXPECT_EQ(none.size(), 0);
  EXPECT_EQ(none.top_k(3, {"id"}).size() + none.top_k(3000, {"id"}).size(), 0);
  EXPECT_EQ(none.distinct().size() + none.sort({"id"}).size() + none.head(1).size(), 0);
  EXPECT_EQ(frame().join(none, {"id"}, JoinKind::kLeft).size(), 8);
  EXPECT_EQ(none.aggregate(col("id").median()), Cell{});
}

TEST_F(SkippingTest, BoundsFollowAppendsAndDropsAcrossPages) {
  for (std::int64_t first = 0; first < 1030; first += 103) frame().append(long_rows(first, 103));
  frame().append_row({1030, "in the tail"});
  expect_ids(1020, 1031);
  for (const std::int64_t first : {1, 1023, 1025}) {
    frame().drop_rows_before(first);
    expect_ids(first, first + 3);
    EXPECT_EQ(frame().filter(col("id") < first).size(), 0);
    EXPECT_LE(unwrap(frame().filter(col("id") == 1029)).start().parts(), 4);
  }
}

TEST_F(SkippingTest, TheBoundsOfAFailedAppendHideNoLaterRows) {
  frame().append(long_rows(0, 1021));
  int groups = 0;
  {
    const PauseAction fail("frame.storing_group", [&] {
      if (++groups == 6) throw InvalidArgument("after its first page was stored");
    });
    EXPECT_THROW(frame().append(long_rows(5000, 10)), InvalidArgument);
  }
  close_heap();
  frame().append(long_rows(1021, 10));
  expect_ids(1018, 1031);
}

TEST_F(SkippingTest, APageThatAnOlderLibraryWroteRulesNothingOut) {
  frame().append(long_rows(0, 9));
  // It keeps only the starts.
  const std::string key = frame::index_page_key(0);
  const std::string starts(frame().space().read(key).bytes().substr(0, 9 * sizeof(std::uint64_t)));
  frame().space().put(key, starts);
  EXPECT_EQ(share_read(frame().filter(col("id") == 3)), 1);
  frame().append(long_rows(9, 31));
  expect_ids(0, 40);
  EXPECT_EQ(share_read(frame().filter(col("id") == 3)), 0.25);
}

TEST_F(SkippingTest, AFilterNeedsNoIndexPage) {
  frame().append(long_rows(0, 9));
  frame().space().erase(frame::index_page_key(0));
  expect_ids(0, 9);
}

}  // namespace
}  // namespace farheap::testing
