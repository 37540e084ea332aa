#include "farheap/insight.hpp"

#include <gtest/gtest.h>

#include <atomic>
#include <numeric>

#include "base/units.hpp"
#include "farheap/hash_map.hpp"
#include "farheap/pipeline.hpp"
#include "farheap/task.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

using Texts = HashMap<std::uint64_t, std::string>;
using InsightTest = SmallHeapTest;

struct IgnoreValue {
  using Note = int;
  static void read(std::uint64_t /*key*/, std::string_view /*value*/, Note& /*note*/) {}
};

std::vector<std::uint64_t> fill_texts(Texts& map, std::size_t count, std::size_t bytes) {
  std::vector<std::uint64_t> keys(count);
  std::iota(keys.begin(), keys.end(), 0);
  for (const std::uint64_t key : keys) map.put(key, std::string(bytes, 'v'));
  return keys;
}

std::vector<ContainerInsight> rows_named(Insight insight, std::string_view name) {
  std::erase_if(insight.containers, [&](const auto& row) { return row.name != name; });
  return insight.containers;
}

// A quarter of the budget holds a third of the keys. The sample's size varies by about 4%.
TEST_F(InsightTest, EachKindOfAccessReachesTheCurveOnce) {
  constexpr std::size_t kKeys = 40'000;
  Heap roomy = Heap::open("roomy", {.runtime = Runtime({.budget_bytes = 32 * kMiB})});
  auto map = roomy.root<Texts>("map");
  const std::vector keys = fill_texts(map, kKeys, 400);
  const auto check = [&](const char* kind, auto pass) {
    const Insight before = roomy.insight();
    pass();
    const Insight span = roomy.insight().since(before);
    EXPECT_GT(span.modelled_misses.front(), kKeys / 3) << kind;
    EXPECT_LT(span.modelled_misses.front(), kKeys * 4 / 3) << kind;
    EXPECT_GT(span.miss_ratio_curve().front().miss_ratio, 0.3) << kind;
    EXPECT_LT(span.miss_ratio_curve().back().miss_ratio, 0.02) << kind;
  };
  check("read guards", [&] {
    for (const std::uint64_t key : keys) ASSERT_TRUE(map.find(key));
  });
  check("write guards", [&] {
    for (const std::uint64_t key : keys) ASSERT_TRUE(map.find_for_write(key));
  });
  check("batches", [&] { EXPECT_EQ(map.get_many(keys).size(), kKeys); });
  check("tasks", [&] {
    TaskGroup tasks;
    for (const std::size_t first : {0U, 1U}) {
      tasks.spawn([&, first] {
        for (std::size_t key = first; key < kKeys; key += 2) ASSERT_TRUE(map.get(key));
      });
    }
    tasks.wait();
  });
  check("pipelines", [&] {
    using Reads = Pipeline<std::uint64_t, std::string, IgnoreValue>;
    Reads pipeline(map);
    for (const std::uint64_t key : keys) {
      pipeline.start(std::array{Reads::Visit{key}}, [](auto, const auto&) {});
      pipeline.wait(32);
    }
    pipeline.wait();
  });
}

TEST_F(InsightTest, TellsEachContainersBytesTemporariesToo) {
  auto root = heap().root<Texts>("root");
  auto first = heap().temporary<Texts>();
  auto second = heap().temporary<Texts>();
  fill_texts(root, 300, 1000);
  fill_texts(first, 100, 1000);
  fill_texts(second, 100, 1000);
  const Insight insight = heap().insight();
  EXPECT_EQ(rows_named(insight, "root").at(0).resident_bytes, 300 * kKiB);
  EXPECT_EQ(std::ranges::count(rows_named(insight, "(temporary)"), 100 * kKiB,
                               &ContainerInsight::resident_bytes),
            2);
  EXPECT_GE(insight.total.resident_bytes, 500 * kKiB);
  root.clear();
  EXPECT_LT(rows_named(heap().insight(), "root").at(0).resident_bytes, 30 * kKiB);
}

TEST_F(InsightTest, CountsPrefetchesApartFromMisses) {
  auto map = heap().root<Texts>("map");
  const std::vector keys = fill_texts(map, 30, 100);
  heap().flush();
  for (const std::uint64_t key : keys) map.ref(key).evict();
  const Insight start = heap().insight();
  map.prefetch(std::span(keys).first(10));
  while (heap().insight().since(start).prefetch_times.count() < 10) yield();
  const Insight prefetched = heap().insight();
  EXPECT_EQ(prefetched.since(start).miss_times.count(), 0U);

  for (std::uint64_t key = 10; key < 20; ++key) ASSERT_TRUE(map.get(key));
  ASSERT_TRUE(map.get_many(std::span(keys).last(10)).back());
  const Insight missed = heap().insight().since(prefetched);
  EXPECT_GE(missed.miss_times.count(), 20U);  // One that is restarted may be answered twice.
  EXPECT_EQ(missed.prefetch_times.count(), 0U);
  EXPECT_EQ(rows_named(missed, "map").at(0).misses, 20U);
}

TEST_F(InsightTest, RunsBesideEvictionClearsAndGuards) {
  auto map = heap().root<Texts>("map");
  std::atomic<int> working = 2;
  on_threads(3, [&](unsigned thread) {
    if (thread == 0) {
      for (Insight last = heap().insight(); working != 0; yield()) {
        const Insight next = heap().insight();
        EXPECT_GE(next.modelled_misses.front(), last.modelled_misses.front());
        last = next;
      }
      return;
    }
    for (int round = 0; round < 2; ++round) {
      Texts own = thread == 1 ? map : heap().temporary<Texts>();
      for (const auto& value : own.get_many(fill_texts(own, 6000, 1000))) EXPECT_TRUE(value);
      {
        const auto guard = own.find_for_write(0);
        EXPECT_GE(heap().insight().total.accesses, 1000U);
      }
      own.clear();
    }
    --working;
  });
}

}  // namespace
}  // namespace farheap::testing
