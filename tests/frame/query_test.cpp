// Every query against the model, on a frame larger than the budget, wherever the work is placed.
#include <gmock/gmock.h>

#include <set>
#include <sstream>

#include "farheap/csv.hpp"
#include "frame/model.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

constexpr std::int64_t kRows = 70'000;  // About 10 MB as stored.

class QueryTest : public SmallHeapTest, public ::testing::WithParamInterface<QueryOptions> {
 protected:
  FrameView load(const std::string& name, const Schema& schema, const Table& rows) {
    auto frame = heap().root<DataFrame>(name);
    frame.append(batch_of(schema, rows));
    return frame.with_options(GetParam());
  }
  FrameView load_sample() { return load("sample", sample_schema(), rows); }

  const Table rows = sample_table(1, 0, kRows);
};

TEST_P(QueryTest, FiltersProjectsAndGathers) {
  const FrameView frame = load_sample();
  EXPECT_TRUE(same_rows(table_of(frame), rows));
  EXPECT_TRUE(same_rows(table_of(frame.select({"time", "id"})), projected(rows, {kTime, kId})));
  for (const double least : {-1000.0, 500.0, 870.0, 5000.0}) {
    const FrameView dear = frame.filter(col("price") > least && col("paid"));
    const Table expected = filtered(rows, [&](const Row& row) {
      return row[kPrice] > Cell(least) && row[kPaid] == Cell(true);
    });
    EXPECT_EQ(dear.size(), expected.size());
    EXPECT_TRUE(same_rows(table_of(dear.collect()), expected));
    const auto first = std::min<std::ptrdiff_t>(10, std::ssize(expected));
    EXPECT_TRUE(same_rows(table_of(dear.head(10)), {expected.begin(), expected.begin() + first}));
  }
  // Nothing passes for a long time, and then everything does.
  EXPECT_TRUE(same_rows(table_of(frame.filter(row_number() >= kRows / 2)),
                        {rows.begin() + kRows / 2, rows.end()}));

  Dice dice(2);
  std::vector<std::uint64_t> positions = {kRows - 1, 0, 0};
  while (positions.size() < 3000) positions.push_back(dice.below(kRows));
  Table expected;
  expected.reserve(positions.size());
  for (const std::uint64_t position : positions) expected.push_back(rows[position]);
  EXPECT_TRUE(same_rows(table_of(frame.gather(positions)), expected));
}

TEST_P(QueryTest, AggregatesAndGroups) {
  const FrameView frame = load_sample();
  const std::vector<NamedAggregate> aggregates = all_aggregates("price");
  EXPECT_TRUE(same_rows(table_of(frame.aggregate(aggregates)), grouped(rows, {}, kPrice)));
  EXPECT_TRUE(same_rows(table_of(frame.filter(col("id") < 0).aggregate(aggregates)),
                        grouped({}, {}, kPrice)));
  const std::vector<std::vector<std::size_t>> key_sets = {
      {kKind}, {kUser}, {kNote}, {kPrice}, {kPaid, kKind, kUser}};
  for (const std::vector<std::size_t>& keys : key_sets) {
    std::vector<std::string> names;
    for (const std::size_t key : keys) names.push_back(sample_schema()[key].name);
    EXPECT_TRUE(same_rows_in_any_order(table_of(frame.group_by(names, aggregates)),
                                       grouped(rows, keys, kPrice)))
        << names.front();
  }
  EXPECT_TRUE(same_rows_in_any_order(table_of(frame.select({"kind", "paid"}).distinct()),
                                     projected(grouped(rows, {kKind, kPaid}, kPrice), {0, 1})));
  EXPECT_EQ(frame.aggregate(col("note").max()), sorted(rows, {{kNote, true}})[0][kNote]);
  EXPECT_EQ(frame.aggregate(col("time").min()), sorted(rows, {{kTime}})[0][kTime]);
}

TEST_P(QueryTest, SortsStablyAndRanks) {
  const FrameView frame = load_sample();
  const Table by_kind = sorted(rows, {{kKind, true}, {kPaid}});
  EXPECT_TRUE(same_rows(table_of(frame.sort({descending("kind"), "paid"})), by_kind));
  const Table paid = filtered(rows, [](const Row& row) { return row[kPaid] == Cell(true); });
  EXPECT_TRUE(
      same_rows(table_of(frame.filter(col("paid")).sort({"note"})), sorted(paid, {{kNote}})));

  EXPECT_TRUE(same_rows(table_of(frame.select({"note", "id"}).sort({descending("note")})),
                        sorted(projected(rows, {kNote, kId}), {{0, true}})));

  const Table by_price = sorted(rows, {{kPrice, true}});
  for (const std::ptrdiff_t k : {0, 1, 50, 20'000}) {
    EXPECT_TRUE(same_rows(table_of(frame.top_k(k, {descending("price")})),
                          {by_price.begin(), by_price.begin() + k}));
  }
  EXPECT_EQ(frame.filter(col("id") < 5).top_k(UINT64_MAX, {"time"}).size(), 5);
}

TEST_P(QueryTest, RanksManyRowsWhateverTheKeyAndItsSample) {
  const FrameView frame = load_sample();
  const auto expect_top = [](const FrameView& view, const SortKey& key, Table in_order,
                             std::size_t k) {
    in_order.resize(std::min(k, in_order.size()));
    EXPECT_TRUE(same_rows(table_of(view.top_k(k, {key})), in_order)) << key.column << k;
  };
  for (const std::size_t column : {kId, kKind, kNote, kTime, kPaid}) {
    SortKey key(sample_schema()[column].name);
    key.descending = column % 2 == 0;
    expect_top(frame, key, sorted(rows, {{column, key.descending}}), 3000);
  }
  // Only the first part, which is always sampled, has small keys, so the first bound is too tight.
  Table misleading = projected(rows, {kId});
  for (std::int64_t id = 200; id < kRows; ++id) misleading[id][0] = 1'000'000 - id;
  const Expr id = col("id");
  expect_top(frame.with_column("id", if_else(id < 200, id, 1'000'000 - id)).select({"id"}), "id",
             sorted(misleading, {{0}}), 2500);
  expect_top(frame.filter(id < 100), "id", {rows.begin(), rows.begin() + 100}, 5000);

  Table urls;
  for (std::int64_t i = 0; i < 30'000; ++i) {
    urls.push_back(
        {i, i % 9 == 0 ? Cell() : "https://example.com/" + std::to_string(i * 77 % 5000)});
  }
  const FrameView links =
      load("urls", {{"id", ColumnType::kInt64}, {"url", ColumnType::kString}}, urls);
  expect_top(links, "url", sorted(urls, {{1}}), 40);
  expect_top(links, descending("url"), sorted(urls, {{1, true}}), 40);
}

TEST_P(QueryTest, TestsMembershipOfAList) {
  const FrameView frame = load_sample();
  for (const std::size_t column : {kUser, kPrice, kNote, kTime}) {
    const Expr cell = col(sample_schema()[column].name);
    for (const std::size_t count : {0, 2, 5000}) {
      std::set<Cell> wanted;
      for (std::size_t i = 0; i < count; ++i) wanted.insert(rows[i * 13][column]);
      wanted.erase(Cell());
      const Expr test = cell.is_in({wanted.begin(), wanted.end()});
      const auto matches = [&](const Row& row) { return wanted.contains(row[column]); };
      const auto misses = [&](const Row& row) { return !matches(row) && !is_null(row[column]); };
      EXPECT_EQ(frame.filter(test).size(), std::ranges::count_if(rows, matches));
      EXPECT_EQ(frame.filter(!test).size(), std::ranges::count_if(rows, misses));
    }
  }
  // A chain of comparisons converts its constants as each would alone, and may be of any length.
  Expr chain = col("id") == 0.5;
  for (int id = 0; id < 1000; ++id)
    chain = chain || (id % 2 == 0 ? col("id") == id : col("id") == id * 1.0);
  EXPECT_EQ(frame.filter(chain || col("kind") == 12345).size(), 1000);
  EXPECT_THAT(refusal([&] { frame.filter(col("id").is_in({"a", "b", "c", "d"})); }),
              ::testing::HasSubstr("int64 and string"));
}

TEST_P(QueryTest, RefusesIntegersThatOverflow) {
  const FrameView frame = load_sample();
  const auto overflows = ::testing::HasSubstr("overflows an int64");
  const Expr id = col("id");
  for (const Expr& value : {id + INT64_MAX, INT64_MIN - id, id * (INT64_MAX / (kRows - 2)),
                            -(id + INT64_MIN), (id + INT64_MIN).abs()}) {
    EXPECT_THAT(refusal([&] { frame.aggregate(value.max()); }), overflows);
    EXPECT_EQ(frame.aggregate(value.wrapping().count()), Cell(kRows));
  }
  EXPECT_EQ(frame.aggregate((id + INT64_MAX).wrapping().min()), Cell(INT64_MIN));
  EXPECT_EQ(frame.filter(id < 2).aggregate((id * INT64_MAX).sum()), Cell(INT64_MAX));
  EXPECT_EQ(frame.aggregate((id % 0 + INT64_MAX + INT64_MAX).count()), Cell(0));
  const Aggregate total = (id + (std::int64_t{1} << 52)).sum();
  EXPECT_THAT(refusal([&] { frame.aggregate(total); }), overflows);
  EXPECT_THAT(refusal([&] { frame.group_by({"paid"}, {{"total", total}}); }), overflows);
}

TEST_P(QueryTest, SortsAndGathersHundredsOfColumns) {
  constexpr std::size_t kCopies = 30;
  Schema schema;
  Table wide(3000);
  for (std::size_t copy = 0; copy < kCopies; ++copy) {
    for (const Field& field : sample_schema()) {
      schema.push_back({field.name + std::to_string(copy), field.type});
    }
    for (std::size_t i = 0; i < wide.size(); ++i) {
      const Row& part = rows[copy * 2000 + i];
      wide[i].insert(wide[i].end(), part.begin(), part.end());
    }
  }
  const FrameView frame = load("wide", schema, wide);
  const std::size_t last = schema.size() - sample_schema().size();
  const Table expected = sorted(wide, {{last + kKind, true}, {kNote}});
  const std::vector<SortKey> keys = {descending("kind29"), "note0"};
  EXPECT_TRUE(same_rows(table_of(frame.sort(keys)), expected));
  EXPECT_TRUE(same_rows(table_of(frame.top_k(5, keys)), {expected.begin(), expected.begin() + 5}));
  EXPECT_TRUE(same_rows(table_of(frame.sort({"paid0"})), sorted(wide, {{kPaid}})));
  EXPECT_TRUE(same_rows(table_of(frame.gather(std::vector<std::uint64_t>{2999, 7, 2999})),
                        {wide[2999], wide[7], wide[2999]}));
}

TEST_P(QueryTest, JoinsSmallLargeAndSkewedSides) {
  const FrameView frame = load_sample().select({"id", "kind", "user"});
  const Table left = projected(rows, {kId, kKind, kUser});
  const Table kinds = {{1, "one"}, {2, "two"}, {2, "deux"}, {{}, "none"}, {99, "unused"}};
  const FrameView names =
      load("kinds", {{"kind", ColumnType::kInt64}, {"id", ColumnType::kString}}, kinds);
  EXPECT_EQ(frame.join(names, {"kind"}).schema().back().name, "id_right");

  // One user has more rows than fit in memory, so no partitioning can separate them.
  Table users = projected(sample_table(2, 3000, 12'000), {kUser, kNote});
  for (std::size_t i = 0; i < users.size(); i += 2) users[i][0] = rows[2500][kUser];
  const FrameView notes =
      load("users", {{"user", ColumnType::kInt64}, {"note", ColumnType::kString}}, users);
  for (const JoinKind kind : {JoinKind::kInner, JoinKind::kLeft}) {
    EXPECT_TRUE(same_rows_in_any_order(table_of(frame.join(names, {"kind"}, kind)),
                                       joined(left, 1, kinds, kind)));
    EXPECT_TRUE(same_rows_in_any_order(table_of(frame.join(notes, {"user"}, kind)),
                                       joined(left, 2, users, kind)));
  }
  // An inner join holds the left side in memory if that is the smaller.
  EXPECT_TRUE(same_rows_in_any_order(
      table_of(names.join(frame.select({"kind", "id", "user"}), {"kind"})),
      joined(kinds, 0, projected(rows, {kKind, kId, kUser}), JoinKind::kInner)));
  EXPECT_EQ(frame.join(frame, {"id", "kind"}).size(), frame.filter(!col("kind").is_null()).size());
}

TEST_P(QueryTest, JoinsAFewLeftRowsWithoutStoringTheRightSideAgain) {
  const FrameView frame = load_sample();
  const FrameView notes = frame.select({"user", "note"});
  const Table right = projected(rows, {kUser, kNote});
  // Among them are null keys, a repeated key and keys with no match.
  const Table few = {{rows[7][kUser], 1}, {{}, 2}, {-5, 3}, {rows[7][kUser], 4}, {-5, 5}, {{}, 6}};
  const FrameView small =
      load("few", {{"user", ColumnType::kInt64}, {"n", ColumnType::kInt64}}, few);
  const FrameView rare = frame.filter(col("id") % 500 == 0).select({"id", "user"});
  const Table rare_rows = filtered(projected(rows, {kId, kUser}), [](const Row& row) {
    return std::get<std::int64_t>(row[0]) % 500 == 0;
  });
  heap().flush();
  const std::uint64_t sent = heap().stats().bytes_sent;
  for (const JoinKind kind : {JoinKind::kInner, JoinKind::kLeft}) {
    EXPECT_TRUE(same_rows_in_any_order(table_of(small.join(notes, {"user"}, kind)),
                                       joined(few, 0, right, kind)));
    EXPECT_TRUE(same_rows_in_any_order(table_of(rare.join(notes, {"user"}, kind)),
                                       joined(rare_rows, 1, right, kind)));
    EXPECT_EQ(frame.filter(col("id") < 0).join(notes, {"user"}, kind).size(), 0);
  }
  EXPECT_LT(heap().stats().bytes_sent - sent, std::uint64_t{8} << 20);
}

TEST_P(QueryTest, JoinsAKeyWhoseRowsFitInMemoryOnNeitherSide) {
  Table side;
  for (std::int64_t i = 0; i < 60; ++i) side.push_back({7, pattern(i, 4000)});
  Table left = side;
  for (std::int64_t key = 100; key < 140; ++key) left.push_back({key, "alone"});
  left.push_back({{}, "null"});
  const Schema schema = {{"key", ColumnType::kInt64}, {"text", ColumnType::kString}};
  const FrameView lefts = load("left", schema, left);
  const FrameView rights = load("right", schema, side);
  for (const JoinKind kind : {JoinKind::kInner, JoinKind::kLeft}) {
    EXPECT_TRUE(same_rows_in_any_order(table_of(lefts.join(rights, {"key"}, kind)),
                                       joined(left, 0, side, kind)));
  }
}

TEST_P(QueryTest, ADifferenceOfDistantTimesKeepsItsSign) {
  const FrameView frame =
      load("times", {{"t", ColumnType::kTimestamp}}, {{Timestamp::min()}, {Timestamp::max()}});
  EXPECT_EQ(frame.aggregate((Expr(Timestamp::max()) - col("t")).max()), Cell(0x1p64 / 1e6));
  EXPECT_EQ(frame.aggregate((Expr(Timestamp::min()) - col("t")).min()), Cell(-0x1p64 / 1e6));
}

TEST_P(QueryTest, FloorLeavesAnIntegerAsItIs) {
  const Table large = {{9'007'199'254'740'993}, {INT64_MAX}, {Cell{}}};
  const FrameView frame = load("large", {{"n", ColumnType::kInt64}}, large);
  EXPECT_TRUE(same_rows(table_of(frame.with_column("n", col("n").floor())), large));
}

TEST_P(QueryTest, AFrameWithNoColumnsYetHasNoRows) {
  const FrameView frame = heap().root<DataFrame>("new").with_options(GetParam());
  const FrameView ids = frame.with_column("id", row_number());
  EXPECT_EQ(ids.head(5).size(), 0);
  EXPECT_EQ(ids.filter(col("id") > 0).size(), 0);
  for (const DataFrame& result :
       {frame.collect(), frame.distinct(), ids.collect(), ids.distinct(), ids.sort({"id"}),
        ids.top_k(1, {"id"}), ids.join(ids, {"id"}), ids.join(ids, {"id"}, JoinKind::kLeft)}) {
    EXPECT_EQ(result.to_batch().size(), 0);
  }
  std::ostringstream text;
  write_csv(frame, text);
  write_csv(ids, text);
  EXPECT_EQ(text.str(), "id\n");
}

std::string placement_name(const ::testing::TestParamInfo<QueryOptions>& info) {
  return std::array{"Auto", "Local", "Servers"}[static_cast<std::size_t>(info.param.placement)];
}

INSTANTIATE_TEST_SUITE_P(
    Placements, QueryTest,
    ::testing::Values(QueryOptions{}, QueryOptions{Placement::kLocal, 3, std::size_t{1} << 20},
                      QueryOptions{Placement::kServers, 2, std::size_t{512} << 10}),
    placement_name);

}  // namespace
}  // namespace farheap::testing
