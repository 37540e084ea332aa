// The whole job notices a store that misbehaves, and judges latency by the stated rule.
#include "job/job.hpp"

#include <gtest/gtest.h>
#include <map>
#include <string>
#include <thread>

#include "farheap/errors.hpp"
#include "job/rate_search.hpp"
#include "job/run_list.hpp"

namespace farheap::bench {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kKeys = 2000;

class PlainStore : public Store {
 public:
  void load(std::uint64_t key, std::string_view value) override { values.emplace(key, value); }
  void serve(Batch& batch, Checker& checker) override {
    std::this_thread::sleep_for(std::exchange(stall, {}));
    for (std::size_t i = 0; i < batch.size; ++i) {
      const auto found = values.find(batch.keys[i]);
      found == values.end() ? checker.missing(batch.ranks[i])
                            : batch.visit(checker, i, found->second);
    }
  }
  std::uint64_t count() override { return values.size(); }
  std::uint64_t resident_value_bytes() const override { return 0; }

  std::map<std::uint64_t, std::string> values;
  Duration stall{};
};

class JobTest : public ::testing::Test {
 protected:
  void SetUp() override {
    job_.load();
    loaded_ = store_.values[hottest_];
    job_.run({}, {.accesses_per_s = 16'000, .length = 100ms, .lead_in = {}});
    job_.check_every_key();
    ASSERT_EQ(job_.checker().wrong(), 0);
    ASSERT_NE(store_.values[hottest_], loaded_);
  }
  std::uint64_t wrong_at_the_end() {
    job_.check_every_key();
    return job_.checker().wrong();
  }

  const std::uint64_t hottest_ = Checker::key_of(0);
  std::string loaded_;
  Bookkeeping bookkeeping_{kKeys * Checker::kMeanValueBytes};
  PlainStore store_;
  Job job_{store_, bookkeeping_.versions(), {.threads = 1, .unpinned = true}};
};

TEST_F(JobTest, FailsAStaleValue) {
  store_.values[hottest_] = loaded_;
  EXPECT_EQ(wrong_at_the_end(), 1);
}

TEST_F(JobTest, FailsATornValue) {
  store_.values[hottest_].replace(0, 8, loaded_, 0, 8);
  EXPECT_EQ(wrong_at_the_end(), 1);
}

TEST_F(JobTest, FailsAMissingValueAndTheCount) {
  store_.values.erase(Checker::key_of(kKeys - 1));
  EXPECT_EQ(wrong_at_the_end(), 2);
}

TEST_F(JobTest, AStallDelaysTheQueriesThatArriveDuringIt) {
  store_.stall = 300ms;
  const RunResult result = job_.run({}, {.accesses_per_s = 16'000, .length = 200ms, .lead_in = {}});
  EXPECT_GT(result.tally.latency.count(), 100);
  EXPECT_GT(result.tally.latency.quantile_us(0.01), 99'000);
  EXPECT_FALSE(result.within_budget());
}

TEST_F(JobTest, QueriesThatAreNeverStartedCountAsLate) {
  store_.stall = 300ms;
  const RunResult result =
      job_.run({}, {.accesses_per_s = 16'000, .length = 200ms, .lead_in = {}, .patience = 50ms});
  EXPECT_GT(result.tally.unserved, 100);
  EXPECT_GE(result.tally.seconds.at(0).late, result.tally.unserved);
}

TEST_F(JobTest, AnOverloadComesFirstAndIsNotCounted) {
  std::uint64_t made = 0;
  const RunPlan plan{.query = [&](std::uint64_t) { ++made; },
                     .accesses_per_s = 16'000,
                     .length = 100ms,
                     .overloaded_first = true};
  const RunResult result = timed_run(store_, job_.crew(), plan);
  EXPECT_NEAR(static_cast<double>(result.tally.latency.count()), 100, 50);
  EXPECT_GT(made, 5000);  // At the run's own rate, there would have been 2,100.
}

TEST_F(JobTest, ALostRunIsCutShort) {
  const RunPlan plan{.query = [](std::uint64_t) { std::this_thread::sleep_for(1ms); },
                     .accesses_per_s = 1600,
                     .length = 19s,
                     .lead_in = {},
                     .stops_when_lost = true};
  const RunResult result = timed_run(store_, job_.crew(), plan);
  EXPECT_TRUE(result.lost);
  EXPECT_FALSE(result.within_budget());
}

// Sixty seconds of 1,000 queries, of which `late` are late in each of the first `seconds`.
RunResult run_with_late(int seconds, int late) {
  RunResult result{.elapsed = 60s};
  for (int second = 0; second < 60; ++second) {
    for (int query = 0; query < 1000; ++query) {
      result.tally.record(second * 1s, second < seconds && query < late ? 200'001ns : 200us);
    }
  }
  return result;
}

TEST(BudgetTest, MustHoldOverTheRunAndIn57Of60Seconds) {
  EXPECT_TRUE(run_with_late(60, 10).within_budget());
  EXPECT_TRUE(run_with_late(3, 200).within_budget());
  EXPECT_FALSE(run_with_late(3, 201).within_budget());
  EXPECT_FALSE(run_with_late(4, 11).within_budget());
}

TEST(BudgetTest, ASlowFlushBreaksIt) {
  RunResult result = run_with_late(0, 0);
  result.longest_flush = 1001ms;
  EXPECT_FALSE(result.within_budget());
}

TEST(RateSearchTest, BelievesOnlyAFullLengthRun) {
  const auto holds_up_to = [](double limit) {
    return [limit](double rate) {
      RunResult result = run_with_late(rate <= limit ? 0 : 60, 1000);
      result.offered_per_s = rate;
      return result;
    };
  };
  const RunResult found = RateSearch{holds_up_to(700), holds_up_to(650)}.run(1000);
  EXPECT_TRUE(found.within_budget());
  EXPECT_GT(found.offered_per_s, 590);
  EXPECT_FALSE(RateSearch({holds_up_to(700), holds_up_to(0)}).run(1000).within_budget());
}

TEST(HistogramTest, QuantilesAreWithinOnePercent) {
  Histogram histogram;
  for (int us = 1; us <= 100'000; ++us) histogram.record(us * 1us);
  for (const double fraction : {0.001, 0.5, 0.99}) {
    EXPECT_NEAR(histogram.quantile_us(fraction), fraction * 1e5, fraction * 1e3);
  }
  histogram.record(24h);
  EXPECT_EQ(histogram.max_us(), to_us(24h));
}

TEST(RunListTest, ParsesRunsAndRefusesNonsense) {
  const Companion usual = Companion::named("no-flush");
  const std::vector<RunRequest> runs = parse_runs("2e6,flat@search,far@max", usual);
  ASSERT_EQ(runs.size(), 3);
  EXPECT_TRUE(runs[0].accesses_per_s == 2e6 && !runs[0].companion.mix.flush);
  EXPECT_TRUE(runs[1].search && runs[1].companion.mix.zipf == 0.8);
  EXPECT_TRUE(runs[2].accesses_per_s == 0 && runs[2].companion.delay == 50us);
  EXPECT_EQ(runs[1].companion.mix.workers, Workers::kPipelines);
  const Mix in_tasks = parse_runs("tasks+flat@max", usual)[0].companion.mix;
  EXPECT_TRUE(in_tasks.workers == Workers::kTasks && in_tasks.zipf == 0.8);
  const Mix after = parse_runs("overload+sleeping-tasks+flat@2e6", usual)[0].companion.mix;
  EXPECT_TRUE(after.overloaded_first && after.workers == Workers::kSleepingTasks &&
              after.zipf == 0.8 && !in_tasks.overloaded_first);
  EXPECT_THROW(parse_runs("flat+tasks@2e6", usual), InvalidArgument);
  for (const char* text : {"", "fast", "-1", "nan", "flap@1e6", "1e6,", "failure@search"}) {
    EXPECT_THROW(parse_runs(text, usual), InvalidArgument) << text;
  }
}

}  // namespace
}  // namespace farheap::bench
