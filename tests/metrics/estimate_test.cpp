// `HeapStats::miss_ratio_at`, beside runs that really have the other budget.
#include <gtest/gtest.h>

#include <array>
#include <span>
#include <vector>

#include "base/units.hpp"
#include "farheap/errors.hpp"
#include "farheap/hash_map.hpp"
#include "farheap/pipeline.hpp"
#include "farheap/task.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

HeapStats stats_with(std::uint64_t accesses, std::uint64_t misses,
                     std::array<std::uint64_t, 4> modelled) {
  return {.total = {.accesses = accesses, .misses = misses},
          .budget_bytes = 1001,
          .modelled_misses = modelled};
}

TEST(MissRatioAt, TakesItsLevelFromTheRealMissesAndItsShapeFromTheModels) {
  const HeapStats stats = stats_with(1000, 200, {500, 400, 200, 100});
  EXPECT_DOUBLE_EQ(stats.miss_ratio_at(500), 0.3);
  EXPECT_DOUBLE_EQ(stats.miss_ratio_at(1001), 0.2);
  EXPECT_NEAR(stats.miss_ratio_at(1416), 0.15, 1e-3);
  EXPECT_DOUBLE_EQ(stats.miss_ratio_at(2002), 0.1);
  EXPECT_DOUBLE_EQ(stats.miss_ratio_at(4004), 0.05);
}

TEST(MissRatioAt, CanLeaveOutWhatCameEarlier) {
  const HeapStats earlier = stats_with(1000, 1000, {1000, 1000, 1000, 1000});
  EXPECT_DOUBLE_EQ(stats_with(2000, 1200, {1500, 1400, 1200, 1100}).miss_ratio_at(2002, earlier),
                   0.1);
  EXPECT_EQ(earlier.miss_ratio_at(2002, earlier), 0);
}

TEST(MissRatioAt, PromisesNoGainThatTheSampleHasNotShown) {
  EXPECT_DOUBLE_EQ(stats_with(10, 1, {}).miss_ratio_at(4004), 0.1);
}

TEST(MissRatioAt, RefusesBudgetsThatAreNotModelled) {
  EXPECT_THROW(stats_with(1, 1, {}).miss_ratio_at(499), InvalidArgument);
  EXPECT_THROW(stats_with(1, 1, {}).miss_ratio_at(4005), InvalidArgument);
  EXPECT_THROW(HeapStats().miss_ratio_at(0), InvalidArgument);
}

using Value = std::array<char, 1000>;
using Values = HashMap<std::uint64_t, Value>;
using KeySpan = std::span<const std::uint64_t>;

struct Idle {
  using Note = int;
  static void read(std::uint64_t /*key*/, const Value& /*value*/, Note& /*note*/) {}
};

// Any eviction misses alike on even traffic, so these do not depend on its timing.
class EstimateTest : public PoolTest {
 protected:
  static constexpr std::uint64_t kBudgetBytes = 32 * kMiB;
  static constexpr std::uint64_t kKeys = 100'000;

  static void expect_true_estimate(const auto& play) {
    const auto [before, after] = run_with(kBudgetBytes, play);
    const auto [larger_before, larger] = run_with(2 * kBudgetBytes, play);
    const double real = larger.miss_ratio_at(2 * kBudgetBytes, larger_before);
    EXPECT_GT(after.miss_ratio_at(kBudgetBytes, before), real + 0.2);
    // The sample has only 1,500 of the keys.
    EXPECT_NEAR(after.miss_ratio_at(2 * kBudgetBytes, before), real, 0.1);
    EXPECT_LT(after.miss_ratio_at(4 * kBudgetBytes, before), 0.1);
    EXPECT_GT(after.miss_ratio_at(kBudgetBytes / 2, before),
              after.miss_ratio_at(kBudgetBytes, before) + 0.07);
  }

 private:
  static std::array<HeapStats, 2> run_with(std::uint64_t budget_bytes, const auto& play) {
    Heap heap = Heap::open("test", {.runtime = Runtime({budget_bytes})});
    Values values = heap.root<Values>("values");
    for (std::uint64_t key = 0; key < kKeys; ++key) values.put(key, {});
    Dice dice(1);
    std::array<HeapStats, 2> stats;
    for (HeapStats& afterwards : stats) {
      std::vector<std::uint64_t> keys(kKeys);
      for (std::uint64_t& key : keys) key = dice.below(kKeys);
      play(values, keys);
      afterwards = heap.stats();
    }
    heap.destroy();
    return stats;
  }
};

TEST_F(EstimateTest, HoldsForReadsAndWritesInBatches) {
  expect_true_estimate([](Values& values, KeySpan keys) {
    for (; !keys.empty(); keys = keys.subspan(50)) {
      values.for_each_ready(keys.first(50), [&](std::size_t i) {
        i % 2 == 0 ? void(values.find(keys[i])) : void(values.find_for_write(keys[i]));
      });
    }
  });
}

TEST_F(EstimateTest, HoldsForMissesThatComeOneAtATime) {
  expect_true_estimate([](const Values& values, KeySpan keys) {
    TaskGroup tasks;
    for (; !keys.empty(); keys = keys.subspan(kKeys / 25)) {
      tasks.spawn([&values, own = keys.first(kKeys / 25)] {
        for (const std::uint64_t key : own) values.find(key);
      });
    }
    tasks.wait();
  });
}

TEST_F(EstimateTest, HoldsForPipelines) {
  expect_true_estimate([](Values& values, KeySpan keys) {
    using Reads = Pipeline<std::uint64_t, Value, Idle>;
    Reads pipeline(values);
    for (; !keys.empty(); keys = keys.subspan(20)) {
      std::array<Reads::Visit, 20> visits{};
      for (std::size_t i = 0; i < visits.size(); ++i) visits[i].key = keys[i];
      pipeline.start(visits,
                     [](auto /*done*/, const std::exception_ptr& error) { EXPECT_FALSE(error); });
      pipeline.wait(8);
    }
    pipeline.wait();
  });
}

}  // namespace
}  // namespace farheap::testing
