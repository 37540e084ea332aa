// Answers against those of pandas, and files from outside the project. Those tests are skipped
// unless FARHEAP_TEST_DATA names a folder with csv-spectrum/ and the sample of New York taxi trips.
#include <cmath>
#include <cstdlib>
#include <fstream>
#include <nlohmann/json.hpp>

#include "farheap/csv.hpp"
#include "frame/model.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

namespace fs = std::filesystem;

fs::path outside_data() {
  const char* folder = std::getenv("FARHEAP_TEST_DATA");
  return folder != nullptr ? folder : "";
}

FrameView computed(const FrameView& trips) {
  const Expr time = col("pickup_datetime");
  const Expr seconds = col("dropoff_datetime") - time;
  const Expr fare = col("fare_amount");
  return trips.with_column("seconds", seconds)
      .with_column("speed", col("trip_distance") * 3600 / col("seconds"))
      .with_column("date", time.year() * 10000 + time.month() * 100 + time.day())
      .with_column("minute", (time.weekday() * 24 + time.hour()) * 60 + time.minute())
      .with_column("modulo", (col("vendor_id") - col("passenger_count")) % 4)
      .with_column("curve", fare.sqrt() + (fare.abs() + 1).log())
      .with_column("wave", (seconds.sin() * seconds.cos()).asin() * (-col("trip_distance")).exp())
      .with_column("dollars", fare.floor().to_int())
      .with_column("surcharge", col("congestion_surcharge").fill_null(-1))
      .with_column("size", if_else(col("passenger_count") > 2, "group", "small"))
      .select({"seconds", "speed", "date", "minute", "modulo", "curve", "wave", "dollars",
               "surcharge", "size"});
}

FrameView moved_times(const FrameView& trips) {
  const Expr time = col("pickup_datetime");
  return trips.with_column("later", time + std::chrono::minutes(90))
      .with_column("earlier", time - std::chrono::days(400))
      .with_column("quarter", time.floor(std::chrono::minutes(15)))
      .with_column("tipped", time.add_seconds(-col("tip_amount")))
      .select({"later", "earlier", "quarter", "tipped"});
}

std::vector<NamedAggregate> ranks() {
  return {{"median", col("tip_amount").median()},
          {"flags", col("store_and_fwd_flag").count_distinct()},
          {"most", col("fare_amount").max()},
          {"p90", col("tip_amount").quantile(0.9)},
          {"riders", col("passenger_count").quantile(0.25)},
          {"fares", col("fare_amount").count_distinct()}};
}

DataFrame ranked(const FrameView& trips, const std::vector<std::string>& keys) {
  return trips.group_by(keys, ranks()).sort({keys.begin(), keys.end()});
}

DataFrame summary(const FrameView& trips, const std::vector<std::string>& keys, const char* value) {
  return trips.group_by(keys, all_aggregates(value)).sort({keys.begin(), keys.end()});
}

class PandasTest : public SmallHeapTest {
 protected:
  /// The script makes up the trips if `file` is "plain" or "odd".
  void compare_on(const fs::path& file) {
    const std::string command = std::string(FARHEAP_PYTHON " '" FARHEAP_PANDAS_SCRIPT "' '") +
                                pool().folder().string() + "' '" + file.string() + "'";
    ASSERT_EQ(std::system(command.c_str()), 0) << command;
    auto frame = heap().root<DataFrame>("trips");
    read_csv(frame, file.has_extension() ? file : pool().folder() / "trips.csv");
    compare(frame.with_options({Placement::kLocal}));
    close_heap();
    compare(heap().root<DataFrame>("trips").with_options({Placement::kServers}));

    frame = heap().root<DataFrame>("trips");
    auto window = heap().root<DataFrame>("window");
    window.append(frame);
    window.drop_rows_before(frame.size() * 2 / 3);
    window.append(frame);
    expect("window", window);
  }

 private:
  void compare(const FrameView& trips) {
    // These come first, while nothing is resident.
    expect("by_passengers", summary(trips, {"passenger_count"}, "trip_distance"));
    expect("by_flag", summary(trips, {"store_and_fwd_flag", "vendor_id"}, "congestion_surcharge"));
    expect("by_route", summary(trips, {"pickup_location_id", "dropoff_location_id"}, "tip_amount"));
    expect("top", trips.top_k(25, {descending("fare_amount")}));
    expect("computed", computed(trips));
    expect("times", moved_times(trips));
    auto overall = heap().temporary<DataFrame>();
    overall.append(trips.aggregate(ranks()));
    expect("ranked", overall);
    expect("ranked_by_place", ranked(trips, {"pickup_location_id", "vendor_id"}));
    expect("ranked_by_distance", ranked(trips.filter(col("trip_distance") < 0.05),
                                        {"trip_distance", "store_and_fwd_flag"}));
    expect("filter", trips.filter((col("fare_amount") > 20 || col("tip_amount") >= 5) &&
                                  col("pickup_datetime") < "2019-01-20"));
    expect("distinct", trips.select({"store_and_fwd_flag", "passenger_count"})
                           .distinct()
                           .sort({"store_and_fwd_flag", "passenger_count"}));
    const FrameView usual =
        trips.group_by({"pickup_location_id"}, {{"usual_tip", col("tip_amount").mean()}})
            .rename("pickup_location_id", "dropoff_location_id");
    const FrameView numbered =
        trips.select({"dropoff_location_id", "fare_amount"}).with_column("row", row_number());
    expect("inner_join", numbered.join(usual, {"dropoff_location_id"}).sort({"row"}));
    expect("left_join",
           numbered.join(usual, {"dropoff_location_id"}, JoinKind::kLeft).sort({"row"}));
    expect("sort", trips.sort({"passenger_count", descending("tip_amount")}));
    expect("all", trips);
  }

  void expect(const std::string& name, const FrameView& answer) {
    CsvReadOptions options{.skip_lines = 1, .keep_empty_rows = true};
    for (const Field& field : answer.schema()) options.column_names.push_back(field.name);
    auto theirs = heap().temporary<DataFrame>(answer.schema());
    read_csv(theirs, pool().folder() / (name + ".csv"), options);
    const Table expected = table_of(theirs);
    Table actual = table_of(answer);
    // Sums and elementary functions may differ in their last digits.
    for (std::size_t row = 0; row < std::min(actual.size(), expected.size()); ++row) {
      for (std::size_t column = 0; column < actual[row].size(); ++column) {
        auto* ours = std::get_if<double>(&actual[row][column]);
        const auto* right = std::get_if<double>(&expected[row][column]);
        if (ours == nullptr || right == nullptr) continue;
        if (std::abs(*ours - *right) <= 1e-12 * std::abs(*ours)) *ours = *right;
      }
    }
    EXPECT_FALSE(expected.empty()) << name;
    EXPECT_TRUE(same_rows(actual, expected)) << name;
  }
};

TEST_F(PandasTest, AgreesOnGeneratedTrips) { compare_on("plain"); }

TEST_F(PandasTest, AgreesOnOddValues) { compare_on("odd"); }

TEST_F(PandasTest, AgreesOnRealTrips) {
  if (outside_data().empty()) GTEST_SKIP() << "FARHEAP_TEST_DATA is not set";
  compare_on(outside_data() / "yellow_tripdata_sample_2019-01.csv");
}

using CsvSpectrumTest = SmallHeapTest;

TEST_F(CsvSpectrumTest, EveryCaseParsesAsGiven) {
  if (outside_data().empty()) GTEST_SKIP() << "FARHEAP_TEST_DATA is not set";
  const fs::path folder = outside_data() / "csv-spectrum";
  int cases = 0;
  for (const auto& entry : fs::directory_iterator(folder / "csvs")) {
    const fs::path& file = entry.path();
    const auto rows = nlohmann::ordered_json::parse(
        std::ifstream(folder / "json" / file.filename().replace_extension("json")));
    Schema schema;
    for (const auto& cell : rows.at(0).items()) schema.push_back({cell.key(), ColumnType::kString});
    Table expected;
    for (const auto& row : rows) {
      expected.emplace_back();
      for (const auto& cell : row) expected.back().emplace_back(cell.get<std::string>());
    }
    auto frame = heap().temporary<DataFrame>(schema);
    read_csv(frame, file);
    EXPECT_TRUE(same_rows(table_of(frame), expected)) << file;
    ++cases;
  }
  EXPECT_GT(cases, 0);
}

}  // namespace
}  // namespace farheap::testing
