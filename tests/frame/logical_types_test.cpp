// Decimals, durations and nanosecond times, against arithmetic in 128 bits.
#include <gmock/gmock.h>

#include <random>
#include <sstream>

#include "agents/logical_types.hpp"
#include "farheap/csv.hpp"
#include "frame/model.hpp"
#include "frame/query/table.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

using ::testing::HasSubstr;

Quantity decimal_of(std::int64_t count, std::uint8_t scale) {
  return {count, LogicalType::decimal(scale)};
}
Quantity nanos_of(std::int64_t count) { return {count, LogicalType::nanosecond_time()}; }
Field counted(const char* name, LogicalType type) { return {name, ColumnType::kInt64, type}; }

class LogicalTypesTest : public SmallHeapTest {
 protected:
  DataFrame frame_of(const Schema& schema, const Table& rows) {
    auto frame = heap().temporary<DataFrame>();
    frame.append(batch_of(schema, rows));
    return frame;
  }
  /// Of one row: a price of -12.55, a wait of 1.5 s, and a nanosecond before 1970.
  DataFrame sample() {
    return frame_of(
        {counted("price", LogicalType::decimal(2)), counted("wait", LogicalType::duration(3)),
         counted("at", LogicalType::nanosecond_time())},
        {{decimal_of(-1255, 2), Quantity{1500, LogicalType::duration(3)}, nanos_of(-1)}});
  }
  Cell value_of(const Expr& value) { return sample().aggregate(value.min()); }
};

TEST_F(LogicalTypesTest, ComparesAndRoundsExactlyAtAnyScale) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc*)
  const auto draw = [&] { return static_cast<std::int64_t>(random()) >> (random() % 4 * 20); };
  for (std::uint8_t scale = 1; scale <= agents::kMaxScale; ++scale) {
    const std::int64_t one = agents::power_of_ten(scale);
    Table rows;
    Table expected;
    for (int i = 0; i < 2000; ++i) {
      const std::int64_t near_whole = draw() / 2 / one * one + (i % 3 - 1);
      const std::int64_t count =
          i == 0 ? INT64_MIN : (i == 1 ? INT64_MAX : (i % 2 == 0 ? draw() : near_whole));
      const std::int64_t whole = i % 5 == 0 ? draw() : count / one;
      __extension__ const auto wide = static_cast<__int128>(whole) * one;
      rows.push_back({decimal_of(count, scale), whole});
      expected.push_back({count < wide, count >= wide, count == wide, count / one,
                          decimal_of(count / one - (count % one < 0 ? 1 : 0), 0)});
    }
    const FrameView answers = frame_of({counted("d", LogicalType::decimal(scale)), {"n"}}, rows)
                                  .with_column("less", col("d") < col("n"))
                                  .with_column("not less", col("d") >= col("n"))
                                  .with_column("equal", col("d") == col("n"))
                                  .with_column("int", col("d").to_int())
                                  .with_column("floor", col("d").floor())
                                  .select({"less", "not less", "equal", "int", "floor"});
    ASSERT_TRUE(same_rows(table_of(answers), expected)) << int{scale};
  }
}

TEST_F(LogicalTypesTest, MoneyStaysExact) {
  EXPECT_EQ(decimal_of(1250, 2), decimal_of(125, 1));
  EXPECT_LT(decimal_of(1250, 2), decimal_of(13, 0));
  const Expr price = col("price");
  EXPECT_EQ(value_of(price + 1), Cell(decimal_of(-1155, 2)));
  EXPECT_EQ(value_of(price - decimal_of(1, 3)), Cell(decimal_of(-12551, 3)));
  EXPECT_EQ(value_of(price.abs() * decimal_of(15, 1)), Cell(decimal_of(18825, 3)));
  EXPECT_EQ(value_of(price % 1), Cell(decimal_of(45, 2)));
  EXPECT_EQ(value_of(if_else(price > 0, price, 7)), Cell(decimal_of(700, 2)));
  EXPECT_EQ(value_of(price / 2), Cell(-6.275));
  EXPECT_EQ(value_of(price == -12.55 || price == 3), Cell(true));
  EXPECT_EQ(value_of(price.is_in({-1255, decimal_of(-12551, 3)})), Cell(false));
  EXPECT_EQ(value_of(price.is_in({decimal_of(-12550, 3)})), Cell(true));
  EXPECT_EQ(value_of(price < INT64_MAX), Cell(true));
  EXPECT_EQ(sample().aggregate(price.mean()), Cell(-12.55));
  EXPECT_EQ(sample().aggregate(price.median()), Cell(-12.55));
  EXPECT_THAT(refusal([&] { value_of((price * INT64_MAX).wrapping()); }), HasSubstr("overflow"));
  EXPECT_THAT(refusal([&] { value_of(price.fill_null(0.5)); }), HasSubstr("decimal(2)"));
  EXPECT_THAT(refusal([&] { value_of(price + col("wait")); }), HasSubstr("duration[ms]"));
}

TEST_F(LogicalTypesTest, TimesKeepTheirNanoseconds) {
  const Expr at = col("at");
  EXPECT_EQ(value_of(at + col("wait")), Cell(nanos_of(1'499'999'999)));
  EXPECT_EQ(value_of(at - std::chrono::microseconds(1)), Cell(nanos_of(-1001)));
  EXPECT_EQ(value_of(at.add_seconds(2)), Cell(nanos_of(1'999'999'999)));
  EXPECT_EQ(value_of(at.year()), Cell(1969));
  EXPECT_EQ(value_of(at.floor(std::chrono::seconds(1))), Cell(Timestamp(std::chrono::seconds(-1))));
  EXPECT_EQ(value_of(at < "1970-01-01" && at > "1969-12-31 23:59:59.999999" && at < "9999-01-01"),
            Cell(true));
  EXPECT_EQ(value_of((at + col("wait")) - at), Cell(1.5));
  EXPECT_EQ(value_of(at - Timestamp()), Cell(-1e-9));
  EXPECT_EQ(value_of(col("wait") * 2), Cell(Quantity{3000, LogicalType::duration(3)}));
  EXPECT_EQ(sample().aggregate(at.median()), Cell(nanos_of(-1)));
  EXPECT_EQ(sample().aggregate(col("wait").mean()), Cell(1.5));
  EXPECT_THAT(refusal([&] { sample().aggregate(at.sum()); }), HasSubstr("timestamp[ns]"));
  EXPECT_THAT(refusal([&] { value_of(col("wait") > 1); }), HasSubstr("does not apply"));
}

TEST_F(LogicalTypesTest, OperatorsKeepTheTypes) {
  constexpr std::int64_t kRows = 200'000;
  Table rows;
  for (std::int64_t i = 0; i < kRows; ++i) rows.push_back({decimal_of(i * 7919 % kRows, 2)});
  const DataFrame prices = frame_of({counted("price", LogicalType::decimal(2))}, rows);
  heap().flush();
  const FrameView remote = prices.with_options({.placement = Placement::kServers});
  EXPECT_EQ(remote.aggregate(col("price").sum()), Cell(decimal_of(kRows * (kRows - 1) / 2, 2)));
  EXPECT_EQ(remote.top_k(40'000, {descending("price")}).aggregate(col("price").min()),
            Cell(decimal_of(kRows - 40'000, 2)));
  EXPECT_EQ(remote.distinct().join(prices, {"price"}).sort({"price"}).schema(), prices.schema());
  EXPECT_THAT(refusal([&] { prices.join(frame_of({{"price"}}, {{1}}), {"price"}); }),
              HasSubstr("decimal(2) on the left and int64 on the right"));
}

TEST_F(LogicalTypesTest, AnAppendConvertsOnlyWhatStaysExact) {
  DataFrame times = frame_of({{"at", ColumnType::kTimestamp}}, {});
  const Schema nanos = {counted("at", LogicalType::nanosecond_time())};
  times.append(batch_of(nanos, {{nanos_of(-2000)}}));
  EXPECT_THAT(refusal([&] { times.append(batch_of(nanos, {{nanos_of(1)}})); }), HasSubstr("fine"));
  EXPECT_THAT(refusal([&] { times.append_row({decimal_of(1, 0)}); }), HasSubstr("\"at\""));
  EXPECT_TRUE(same_rows(table_of(times), {{Timestamp(std::chrono::microseconds(-2))}}));
}

TEST_F(LogicalTypesTest, CsvHasTheValuesAndNotTheCounts) {
  std::ostringstream text;
  write_csv(sample().with_column("small", decimal_of(-5, 2)), text);
  EXPECT_EQ(text.str(), "price,wait,at,small\n-12.55,1.500,1969-12-31 23:59:59.999999999,-0.05\n");
  DataFrame prices = sample().select({"price"}).collect();
  std::istringstream whole("price\n12\n");
  EXPECT_THROW(read_csv(prices, whole), TypeMismatch);
}

// This is how a library of 0.6 reads a header.
TEST_F(LogicalTypesTest, AnOlderLibraryRefusesTheFrame) {
  const auto is_readable = [](const DataFrame& frame) {
    const ReadPin header = frame.space().read(frame::kHeaderKey);
    std::tuple<frame::Extent, std::uint64_t, std::uint64_t, std::vector<std::string>, agents::Types>
        fields;
    protocol::WireReader input(header.bytes());
    return std::apply([&](auto&... each) { return (input.get(each) && ...); }, fields);
  };
  EXPECT_TRUE(is_readable(frame_of(sample_schema(), sample_table(1, 0, 1))));
  for (const char* name : {"price", "wait", "at"}) {
    EXPECT_FALSE(is_readable(sample().select({name}).collect())) << name;
  }
}

}  // namespace
}  // namespace farheap::testing
