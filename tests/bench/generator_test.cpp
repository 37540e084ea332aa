// The main job's inputs follow the laws that define it.
#include <gtest/gtest.h>
#include <cmath>
#include <numeric>
#include <vector>

#include "job/arrivals.hpp"
#include "job/checker.hpp"
#include "job/zipf.hpp"

namespace farheap::bench {
namespace {

// How many standard deviations the counts' chi-squared is from what `weights` predicts.
double misfit(const std::vector<double>& counts, const std::vector<double>& weights) {
  const double scale =
      std::reduce(counts.begin(), counts.end()) / std::reduce(weights.begin(), weights.end());
  double chi_squared = 0;
  for (std::size_t i = 0; i < counts.size(); ++i) {
    chi_squared += std::pow(counts[i] - (scale * weights[i]), 2) / (scale * weights[i]);
  }
  const auto freedom = static_cast<double>(counts.size() - 1);
  return std::abs(chi_squared - freedom) / std::sqrt(2 * freedom);
}

TEST(GeneratorTest, RanksFollowZipfsLaw) {
  constexpr std::size_t kRanks = 700;
  for (const double exponent : {0.0, 0.8, 0.99}) {
    const Zipf zipf(kRanks, exponent);
    Random random(1);
    std::vector<double> counts(kRanks);
    std::vector<double> weights;
    for (int i = 0; i < 4'000'000; ++i) ++counts.at(zipf.draw(random));
    while (weights.size() < kRanks) weights.push_back(std::pow(weights.size() + 1, -exponent));
    EXPECT_LT(misfit(counts, weights), 4) << exponent;
  }
}

TEST(GeneratorTest, SizesAreLogNormalWithTheStatedMean) {
  constexpr int kKeys = 1'000'000;
  const Checker checker({});
  double bytes = 0;
  double logs = 0;
  double squared_logs = 0;
  for (int rank = 0; rank < kKeys; ++rank) {
    const double size = checker.size_of(Checker::key_of(rank));
    bytes += size;
    logs += std::log(size);
    squared_logs += std::pow(std::log(size), 2);
  }
  EXPECT_NEAR(bytes / kKeys, 256, 0.8);
  EXPECT_NEAR(std::sqrt((squared_logs / kKeys) - std::pow(logs / kKeys, 2)), 0.7, 0.003);
}

TEST(GeneratorTest, ContentHasNoBiasBetweenNeighbouringBytes) {
  const Checker checker({});
  std::vector<double> pairs(1 << 16);
  std::string buffer;
  for (int rank = 0; rank < 40'000; ++rank) {
    const std::string_view value = checker.first_value(Checker::key_of(rank), buffer);
    for (std::size_t i = 1; i < value.size(); i += 2) {
      ++pairs[(static_cast<std::uint8_t>(value[i - 1]) << 8) | static_cast<std::uint8_t>(value[i])];
    }
  }
  EXPECT_LT(misfit(pairs, std::vector<double>(pairs.size(), 1)), 4);
}

TEST(GeneratorTest, ArrivalsArePoisson) {
  constexpr int kWindows = 20'000;
  constexpr Duration kWindow = std::chrono::microseconds(100);
  Arrivals arrivals(Instant(), 300'000);
  Random random(1);
  double total = 0;
  double squares = 0;
  Duration gap = arrivals.draw_gap(random);
  Instant seen;
  for (int window = 1; window <= kWindows; ++window) {
    double count = 0;
    for (; arrivals.take(Instant(window * kWindow), gap, seen); ++count)
      gap = arrivals.draw_gap(random);
    total += count;
    squares += count * count;
  }
  EXPECT_NEAR(total / kWindows, 30, 0.15);
  EXPECT_NEAR((squares / kWindows) - std::pow(total / kWindows, 2), 30, 1.2);
}

TEST(GeneratorTest, BurstsKeepTheMeanRate) {
  Arrivals arrivals(Instant(), 1e6, /*bursts=*/true);
  Random random(1);
  const auto count_until = [&](int ms) {
    double count = 0;
    Instant seen;  // It is out of date.
    while (arrivals.take(Instant(std::chrono::milliseconds(ms)), arrivals.draw_gap(random), seen))
      ++count;
    return count;
  };
  for (const int start_ms : {0, 350}) {
    EXPECT_NEAR(count_until(start_ms + 70), 210'000, 2'000);
    EXPECT_NEAR(count_until(start_ms + 350), 140'000, 2'000);
  }
}

}  // namespace
}  // namespace farheap::bench
