// What pandas, Polars and DuckDB write by default loads rightly, or the error names its option.
// csv_samples/make.py wrote the files.
#include <gmock/gmock.h>

#include <filesystem>

#include "frame/csv_fixture.hpp"

namespace farheap::testing {
namespace {

class CsvSamplesTest : public CsvTest {
 protected:
  DataFrame sample(const std::string& name, const CsvReadOptions& options = {}) {
    auto frame = heap().temporary<DataFrame>();
    read_csv(frame, std::filesystem::path(FARHEAP_CSV_SAMPLES) / name, options);
    return frame;
  }
};

TEST_F(CsvSamplesTest, EachProgramsTableLoadsWithNoOptions) {
  using namespace std::chrono;
  const Timestamp day = sys_days(2023y / January / 2);
  const Table expected = {{1, 1.5, "Doe, \"J\"\nx", true, day, day + 13h + 250ms, "02134"},
                          Row(7),
                          {2, {}, {}, false, day + 24h, {}, "10001"},
                          {3, 1e20, "NA", true, {}, day, {}}};
  for (const char* name : {"pandas.csv", "polars.csv", "duckdb.csv"}) {
    EXPECT_TRUE(same_rows(table_of(sample(name)), expected)) << name;
  }
}

TEST_F(CsvSamplesTest, TablesWithNumbersForNamesLoad) {
  for (const auto& [name, first] :
       std::vector<std::pair<std::string, Row>>{{"pandas-series.csv", {0, 3}},
                                                {"pandas-matrix.csv", {0, 0, 1, 2}},
                                                {"pandas-pivot-by-month.csv", {"a", 1.5, 2.5, 5.5}},
                                                {"pandas-quantiles.csv", {"a", 2.0, 2.5, 4.0}},
                                                {"polars-pivot-by-year.csv", {"a", 1, 2}}}) {
    const Table table = table_of(sample(name));
    EXPECT_EQ(table.size(), 2) << name;
    EXPECT_EQ(table.at(0), first) << name;
  }
}

TEST_F(CsvSamplesTest, TheRestNameTheirOption) {
  for (const auto& [name, option] : std::vector<std::pair<std::string, std::string>>{
           {"pandas-group-sizes.csv", "`trust_header`"},
           {"pandas-two-level-header.csv", "`skip_lines`"},
           {"pandas-two-level-pivot.csv", "`skip_lines`"},
           {"duckdb-last-row-null.csv", "`keep_empty_rows`"},
           {"polars.jsonl", "JSON"}}) {
    EXPECT_THAT(refusal([&, file = name] { sample(file); }), ::testing::HasSubstr(option)) << name;
  }
  EXPECT_EQ(sample("pandas-group-sizes.csv", {.trust_header = true}).size(), 2);
  EXPECT_EQ(sample("duckdb-last-row-null.csv", {.keep_empty_rows = true}).size(), 2);
}

}  // namespace
}  // namespace farheap::testing
