// The prefetcher alone, on a simulated clock.
#include "farheap/prefetcher.hpp"

#include <set>

#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

using std::chrono::microseconds;

constexpr std::uint64_t kChunkItems = 1000;
constexpr ItemRange kItems{5500, 100'000'000};

// Counts which of the chunks that were touched had been asked for in time.
struct Trace {
  void visit(std::uint64_t item) {
    const std::uint64_t chunk = item / kChunkItems;
    if (touched.insert(chunk).second) {
      conditions.now += step;
      misses += asked.contains(chunk) ? 0 : 1;
    }
    const PrefetchPlan plan = prefetcher.visit(item, kItems, [&] { return conditions; });
    for (std::uint32_t i = 0; i < plan.count; ++i) {
      EXPECT_GE(plan.chunk(i), kItems.begin / kChunkItems);
      EXPECT_LE(plan.chunk(i), (kItems.end - 1) / kChunkItems);
      asked.insert(plan.chunk(i));
      ++requests;
    }
  }
  void walk(std::uint64_t item, std::int64_t stride, int steps) {
    for (int i = 0; i < steps && kItems.contains(item); ++i, item += stride) visit(item);
  }
  std::uint64_t unused() const {
    return std::ranges::count_if(asked, [&](std::uint64_t at) { return !touched.contains(at); });
  }

  microseconds step{10};
  Prefetcher::Conditions conditions{.round_trip = microseconds(100), .budget_bytes = 1U << 30};
  Prefetcher prefetcher{kChunkItems, 4096};
  std::set<std::uint64_t> touched;
  std::set<std::uint64_t> asked;
  std::uint64_t misses = 0;
  std::uint64_t requests = 0;
};

TEST(PrefetcherTest, FollowsAnyConstantStrideInEitherDirection) {
  for (const std::int64_t stride : {7, 999, 1000, 1001, 1500, 2000, 12'345}) {
    for (const std::int64_t direction : {1, -1}) {
      Trace trace;
      trace.walk(50'000'123, stride * direction, 3000);
      EXPECT_LE(trace.misses, 6U) << stride * direction;
      EXPECT_EQ(trace.requests, trace.asked.size()) << stride * direction;
    }
  }
}

TEST(PrefetcherTest, StopsAtTheEnds) {
  Trace trace;
  trace.walk(200'000, -500, 1000);
  trace.walk(kItems.end - 200'000, 3100, 1000);
  EXPECT_LE(trace.misses, 8U);
  EXPECT_EQ(trace.unused(), 0U);
}

TEST(PrefetcherTest, FollowsSeveralStreamsAmongRandomAccesses) {
  Trace trace;
  Dice dice(1);
  constexpr std::uint64_t kSteps = 2000;
  for (std::uint64_t i = 0; i < kSteps; ++i) {
    trace.visit(1'000'000 + i * 1000);
    trace.visit(9'000'000 - i * 400);
    trace.visit(10'000'000 + i * 7777);
    trace.visit(30'000'000 + i * 1000);
    trace.visit(40'000'000 + dice.below(60'000'000));
  }
  EXPECT_LE(trace.misses, kSteps + 20);
}

TEST(PrefetcherTest, TheWindowFollowsTheRoundTripThePaceAndTheBudget) {
  const auto window = [](microseconds round_trip, microseconds step, std::size_t budget_bytes) {
    Trace trace{.step = step,
                .conditions = {.round_trip = round_trip, .budget_bytes = budget_bytes}};
    trace.walk(10'000, 1000, 2000);
    return trace.unused();
  };
  EXPECT_GE(window(microseconds(100), microseconds(10), 1U << 30), 10U);
  EXPECT_LE(window(microseconds(100), microseconds(10), 1U << 30), 50U);
  EXPECT_GE(window(microseconds(1000), microseconds(10), 1U << 30), 100U);
  EXPECT_LE(window(microseconds(100), microseconds(5000), 1U << 30), 2U);
  EXPECT_LE(window(microseconds(1000), microseconds(10), 1U << 20), 16U);
}

TEST(PrefetcherTest, FetchesAlmostNothingForRandomAccessesAndThenFindsAStream) {
  Trace trace;
  Dice dice(2);
  for (int i = 0; i < 100'000; ++i) trace.visit(10'000 + dice.below(5'000'000));
  EXPECT_LE(trace.requests, 100U);
  trace.misses = 0;
  trace.walk(10'000'000, 100, 10'000);
  EXPECT_LE(trace.misses, 100U);
}

TEST(PrefetcherTest, BacksOffFromRunsThatEndAsSoonAsTheyAreFound) {
  Trace trace;
  Dice dice(3);
  for (int run = 0; run < 2000; ++run) trace.walk(10'000 + dice.below(90'000'000), 1000, 5);
  EXPECT_LE(trace.unused(), 2000U / 5);
}

}  // namespace
}  // namespace farheap::testing
