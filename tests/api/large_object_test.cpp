// The buffers that a large object passes through count against the budget.
#include <absl/base/config.h>
#include <gmock/gmock.h>

#include <chrono>
#include <fstream>
#include <string>
#include <thread>

#include "base/units.hpp"
#include "farheap/farheap.hpp"
#include "support/as_named.hpp"
#include "support/pool_test.hpp"
#include "support/victim.hpp"

namespace farheap::testing {
namespace {

std::uint64_t status_bytes(const std::string& field) {
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != field) {
  }
  std::uint64_t kib = 0;
  status >> kib;
  return kib * kKiB;
}

using LargeObjectTest = PoolTest;

TEST_F(LargeObjectTest, ItsFirstFetchIntoAFullRuntimeStaysWithinTheBudget) {
#if defined(ABSL_HAVE_ADDRESS_SANITIZER) || defined(ABSL_HAVE_THREAD_SANITIZER)
  GTEST_SKIP() << "a sanitizer's own memory would be measured";
#endif
  constexpr std::size_t kBudgetBytes = 160 * kMiB;
  constexpr std::size_t kLargeBytes = 32 * kMiB;
  using Map = HashMap<std::uint64_t, std::string>;
  {
    Heap heap = Heap::open("large", {.runtime = Runtime({.budget_bytes = kBudgetBytes})});
    heap.root<Map>("map").put(0, std::string(kLargeBytes, 'x'));
    heap.close();
  }
  Heap heap = Heap::open("large", {.runtime = Runtime({.budget_bytes = kBudgetBytes})});
  Map map = heap.root<Map>("map");
  const std::string filler(8 * kKiB, 'y');
  for (std::uint64_t key = 1; key <= kBudgetBytes / filler.size(); ++key) map.put(key, filler);
  heap.flush();

  const std::uint64_t full_bytes = status_bytes("VmRSS:");
  std::ofstream("/proc/self/clear_refs") << "5";  // Resets the peak.
  EXPECT_EQ(as_named(map.find(0))->size(), kLargeBytes);
  EXPECT_LT(status_bytes("VmHWM:"), full_bytes + (kLargeBytes / 2));
}

TEST_F(LargeObjectTest, OneThatFillsMostOfTheBudgetStaysUntilItsReaderRuns) {
  constexpr std::size_t kLargeBytes = 21 * kMiB;
  Heap heap = Heap::open("late-reader", {.runtime = Runtime({.budget_bytes = 32 * kMiB})});
  auto files = heap.root<HashMap<int, std::string>>("files");
  files.put(0, std::string(kLargeBytes, 'x'));
  heap.flush();
  files.ref(0).evict();
  const auto misses_before = heap.stats().total.misses;
  TaskGroup tasks;
  tasks.spawn([&] { EXPECT_EQ(as_named(files.find(0))->size(), kLargeBytes); });
  for (; tasks.running() != 0; tasks.poll()) {
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
  tasks.wait();
  EXPECT_EQ(heap.stats().total.misses, misses_before + 1);
}

TEST_F(LargeObjectTest, EachSizeIsStoredOrRefusedWithTheBudgetThatItNeeds) {
  Heap heap = Heap::open("each-size", {.runtime = Runtime({.budget_bytes = 8 * kMiB})});
  auto files = heap.root<HashMap<int, std::string>>("files");
  int stored = 0;
  for (std::size_t bytes = 5 * kMiB; bytes < 7 * kMiB; bytes += 128 * kKiB) {
    try {
      files.put(stored, std::string(bytes, 'x'));
      ++stored;
    } catch (const BudgetExceeded& error) {
      ASSERT_THAT(error.what(), ::testing::HasSubstr("it needs one of"));
    }
    heap.flush();
  }
  EXPECT_GT(stored, 0);
  EXPECT_EQ(files.size(), stored);
}

constexpr std::size_t kNearBudgetBytes = 5750 * kKiB;

Cache<int, std::string> cache_of_two_huge_entries(Heap& heap) {
  return heap.root<Cache<int, std::string>>("pages", (2 * kNearBudgetBytes) + kMiB);
}

void store_two_huge_entries(Progress& progress, std::uint64_t /*argument*/) {
  Heap heap = Heap::open("near-budget", {.runtime = Runtime({.budget_bytes = 128 * kMiB})});
  auto cache = cache_of_two_huge_entries(heap);
  for (int key = 0; key < 200; ++key) {
    if (key % 100 == 0) cache.put(-1 - (key / 100), std::string(kNearBudgetBytes, 'x'));
    cache.put(key, "old");
  }
  heap.flush();
  cache.put(300, "x");
  static_cast<void>(cache.size());
  cache.erase(300);
  auto scratch = heap.temporary<HashMap<int, int>>();
  scratch.put(1, 1);
  scratch.ref(1).evict();
  for (;; progress.flushed = 1) std::this_thread::sleep_for(std::chrono::milliseconds(300));
}
const VictimRole kStoresTwoHugeEntries("stores-two-huge-entries", store_two_huge_entries);

TEST_F(LargeObjectTest, ACacheReplacesAnEntryNearItsBudgetAfterACrash) {
  Victim(kStoresTwoHugeEntries, 0).kill_when([](const Progress& now) { return now.flushed != 0; });
  Heap heap = Heap::open("near-budget", {.runtime = Runtime({.budget_bytes = 8 * kMiB})});
  auto cache = cache_of_two_huge_entries(heap);
  cache.put(-1, "small");
  for (int i = 0; i < 3; ++i) heap.flush();
  EXPECT_EQ(cache.get(-1), "small");
}

}  // namespace
}  // namespace farheap::testing
