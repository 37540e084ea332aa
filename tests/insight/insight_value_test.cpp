// What is worked out from an `Insight`, with no heap.
#include <gtest/gtest.h>

#include <cmath>
#include <cstdio>
#include <filesystem>

#include "farheap/errors.hpp"
#include "farheap/insight.hpp"
#include "runtime/insight/heap_meters.hpp"

namespace farheap {
namespace {

using namespace std::chrono_literals;

Insight with_odd_names(const std::string& heap) {
  Insight insight;
  insight.heap = heap;
  for (const char* name : {"a\"b\\c\nd", "\xff", "\xfe", "\\xff", "caf\xc3\xa9", "\xed\xa0\x80",
                           "\xc0\x80", "\xe2\x82", "\x1b[2J{}"})
    insight.containers.emplace_back().name = name;
  insight.miss_times.counts[1] = 2;
  insight.miss_times.counts.back() = 1;
  return insight;
}

TEST(InsightValueTest, NamesStayText) {
  const std::string page = with_odd_names("h").prometheus();
  for (const char* part :
       {R"(container="a\"b\\c\nd"} 0)", R"(container="\\xff",container_hex="ff"} 0)",
        R"(container="\\xff"} 0)", "container=\"caf\xc3\xa9\"} 0", R"(container_hex="eda080")",
        R"(container_hex="c080")", R"(container_hex="e282")",
        R"(miss_seconds_bucket{heap="h",le="8e-06"} 2)", R"(le="+Inf"} 3)"}) {
    EXPECT_NE(page.find(part), std::string::npos) << part;
  }
  EXPECT_EQ(with_odd_names("\xff").report().find_first_of("\x1b\xff\xfe"), std::string::npos);
}

TEST(InsightValueTest, PromtoolAcceptsAPageOfSeveralHeaps) {
  if (!std::filesystem::exists("/usr/bin/promtool")) GTEST_SKIP() << "promtool is not installed";
  const std::string page =
      Insight::prometheus(std::array{with_odd_names("\xff\"\n"), with_odd_names("b")});
  FILE* const tool = popen("/usr/bin/promtool check metrics", "w");  // NOLINT(cert-env33-c)
  ASSERT_NE(tool, nullptr);
  EXPECT_EQ(std::fwrite(page.data(), 1, page.size(), tool), page.size());
  EXPECT_EQ(pclose(tool), 0);
}

TEST(InsightValueTest, RefusesBadArguments) {
  const Insight first = with_odd_names("a");
  Insight later = first;
  later.total.misses = 1;
  EXPECT_THROW(Insight::prometheus(std::array{first, later}), InvalidArgument);
  EXPECT_THROW(first.since(later), InvalidArgument);
  EXPECT_THROW(first.since(with_odd_names("b")), InvalidArgument);
  for (const double share : {-0.1, 1.1, std::nan("")})
    EXPECT_THROW(first.miss_times.quantile(share), InvalidArgument);
}

TEST(InsightValueTest, TheCurvePassesThroughTheMeasuredRatio) {
  Insight insight;
  for (const CurvePoint& point : insight.miss_ratio_curve()) EXPECT_EQ(point.miss_ratio, 0);
  insight.total.accesses = 1000;
  insight.total.misses = 200;
  insight.modelled_misses = {1100, 350, 250, 125, 130};
  const std::array expected = {1.0, 0.3, 0.2, 0.1, 0.1};
  for (std::size_t i = 0; i < expected.size(); ++i)
    EXPECT_NEAR(insight.miss_ratio_curve().at(i).miss_ratio, expected[i], 1e-9);
}

TEST(InsightValueTest, EachTimeFallsInItsBucket) {
  struct NoBudget final : runtime::Budget {
    std::size_t limit_bytes() const override { return 0; }
    void charge(std::int64_t /*bytes*/) override {}
  } budget;
  runtime::HeapMeters meters(budget);
  runtime::HeapMeters::Arrivals arrivals(meters, 99);
  for (const Duration time : std::array<Duration, 6>{-1us, 4us, 4001ns, 8us, 100us, 1h})
    arrivals.add(time, false);
  arrivals.add(1h, true);
  arrivals.end_run();
  Insight insight;
  meters.add_to(insight);
  EXPECT_EQ(insight.miss_times.counts[0], 2U);
  EXPECT_EQ(insight.miss_times.counts[1], 2U);
  EXPECT_EQ(insight.miss_times.quantile(0.8), 128us);
  EXPECT_EQ(insight.miss_times.counts.back(), 1U);
  EXPECT_EQ(insight.prefetch_times.sum, 1h);
}

}  // namespace
}  // namespace farheap
