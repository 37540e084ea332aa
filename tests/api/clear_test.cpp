// Large maps are emptied by the servers, whatever else the program is doing.
#include <atomic>
#include <future>
#include <map>

#include "base/pause_point.hpp"
#include "farheap/farheap.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

using namespace std::chrono_literals;
using TextMap = HashMap<std::uint64_t, std::string>;

/// Twice the budget.
constexpr std::uint64_t kLargeMapKeys = 60'000;

class ClearTest : public SmallHeapTest {
 protected:
  static std::string value_of(std::uint64_t key) { return pattern(key, 240); }

  TextMap large_map(const char* name = "map") {
    TextMap map = heap().root<TextMap>(name);
    for (std::uint64_t key = 0; key < kLargeMapKeys; ++key) map.put(key, value_of(key));
    return map;
  }
  std::uint64_t write_backs() { return heap().stats().total.write_backs; }
  void await_an_empty_pool() {
    pool().wait_until([](const auto& now) { return now.used_bytes < 100'000; });
  }
  /// Checks it again after a reattach, when only the pool answers.
  void expect_only(const std::map<std::uint64_t, std::string>& expected) {
    for (int round = 0; round < 2; ++round) {
      {
        const TextMap map = heap().root<TextMap>("map");
        EXPECT_EQ(map.size(), expected.size());
        for (const auto& [key, value] : expected) EXPECT_EQ(map.get(key), value);
      }
      close_heap();
    }
  }
};

TEST_F(ClearTest, WritesNoErasuresAndLeavesTheMapUsable) {
  TextMap other = heap().root<TextMap>("other");
  other.put(1, "kept");
  TextMap map = large_map();
  const std::uint64_t before = write_backs();
  map.clear();
  heap().flush();
  EXPECT_LT(write_backs() - before, kLargeMapKeys / 10);
  EXPECT_EQ(heap().stats().total.dirty_bytes, 0U);
  for (std::uint64_t key = 0; key < kLargeMapKeys; key += 101) ASSERT_FALSE(map.contains(key));
  EXPECT_EQ(other.get(1), "kept");
  await_an_empty_pool();
  map.put(5, "new");
  expect_only({{5, "new"}});
}

TEST_F(ClearTest, RemovingARootWritesNoErasuresAndFreesThePool) {
  TextMap map = large_map();
  heap().flush();
  const std::uint64_t before = write_backs();
  heap().remove_root("map");
  EXPECT_THROW(map.get(kLargeMapKeys - 1), UsageError);
  heap().flush();
  EXPECT_LT(write_backs() - before, 10U);
  await_an_empty_pool();
  large_map("next");
  expect_only({});
}

TEST_F(ClearTest, OtherRootsOpenWhileOneIsBeingRemoved) {
  large_map();
  PauseGate freeing("root.freeing");
  const std::jthread remover([&] { heap().remove_root("map"); });
  freeing.wait_until_reached();
  EXPECT_TRUE(heap().root<TextMap>("map").empty());
  freeing.release();
}

TEST_F(ClearTest, AFullPoolTakesAsMuchAgainAtOnce) {
  start_pool({.servers = 2, .server = {.capacity_bytes = 24U << 20}});
  for (int round = 0; round < 4; ++round) {
    TextMap map = large_map();
    round % 2 == 0 ? map.clear() : heap().remove_root("map");
  }
}

TEST_F(ClearTest, NeedsNoPoolAndKeepsWhatIsWrittenBeforeThePoolKnows) {
  start_pool({.servers = 2});
  TextMap map = large_map();
  const std::uint64_t resident = kLargeMapKeys - 1;
  map.put(resident, "old");
  pool().pause(cluster::NodeKind::kServer, 0);
  pool().pause(cluster::NodeKind::kServer, 1);
  map.clear();
  EXPECT_TRUE(map.empty());
  for (std::uint64_t key = 0; key < kLargeMapKeys; key += 101) ASSERT_FALSE(map.contains(key));
  EXPECT_TRUE(map.ref(0).is_local()) << "its erasure is not saved yet";
  map.put(resident, "new");
  map.put(0, "new");
  EXPECT_EQ(map.size(), 2U);
  EXPECT_EQ(std::ranges::distance(map.begin(), map.end()), 2);
  pool().resume(cluster::NodeKind::kServer, 0);
  pool().resume(cluster::NodeKind::kServer, 1);
  map.ref(0).evict();
  for (std::uint64_t key = 1; key < resident; key += 101) ASSERT_FALSE(map.contains(key));
  expect_only({{0, "new"}, {resident, "new"}});
}

TEST_F(ClearTest, AWhollyResidentMapIsNotErasedKeyByKey) {
  TextMap map = heap().root<TextMap>("map");
  for (std::uint64_t key = 0; key < 10'000; ++key) map.put(key, "old");
  heap().flush();
  const HeapStats before = heap().stats();
  map.clear();
  heap().flush();
  EXPECT_LT(heap().stats().total.accesses - before.total.accesses, 10U);
  EXPECT_LT(write_backs() - before.total.write_backs, 10U);
  expect_only({});
}

TEST_F(ClearTest, WhatWasResidentLeavesByItselfEvenPastAGuard) {
  TextMap map = large_map();
  map.put(3, "dirty");
  ReadGuard<std::string> guard = map.find(3);
  std::async(std::launch::async, [&] { map.clear(); }).get();
  const auto await_dirty_bytes = [&](std::uint64_t bytes) {
    while (heap().stats().total.dirty_bytes > bytes) std::this_thread::sleep_for(1ms);
  };
  await_dirty_bytes(100);
  EXPECT_EQ(*guard, "dirty");
  guard.reset();
  await_dirty_bytes(0);
  expect_only({});
}

TEST_F(ClearTest, AReplyThatWasOnItsWayBringsNothingBack) {
  TextMap map = large_map();
  heap().flush();
  map.ref(7).evict();
  PauseGate answered("fetch.answered");
  std::future<bool> reading = std::async(std::launch::async, [&] { return map.contains(7); });
  answered.wait_until_reached();
  map.clear();
  answered.release();
  reading.get();
  EXPECT_FALSE(map.contains(7));
}

TEST_F(ClearTest, AGuardKeepsItsObjectForItsHolderAlone) {
  TextMap map = large_map();
  auto guard = map.find_for_write(3);
  std::async(std::launch::async, [&] {
    map.clear();
    EXPECT_FALSE(map.contains(3));
  }).get();
  EXPECT_FALSE(map.contains(4));
  EXPECT_TRUE(map.contains(3));
  guard.assign(pattern(1, 5000));
  EXPECT_TRUE(std::ranges::equal(*guard, pattern(1, 5000)));
  EXPECT_EQ(map.space().count(), 0U);
  guard.reset();
  EXPECT_FALSE(map.contains(3));
  expect_only({});
}

TEST_F(ClearTest, GuardsExcludeEachOtherAcrossIt) {
  TextMap map = large_map();
  auto guard = map.find_for_write(3);
  std::async(std::launch::async, [&] { map.clear(); }).get();
  std::future<bool> inserting =
      std::async(std::launch::async, [&] { return map.insert(3, "new"); });
  EXPECT_EQ(inserting.wait_for(50ms), std::future_status::timeout);
  guard.assign("changed");
  guard.reset();
  EXPECT_TRUE(inserting.get());
  expect_only({{3, "new"}});
}

TEST_F(ClearTest, ManyInARowEachStartAfresh) {
  TextMap map = large_map();
  for (std::uint64_t round = 0; round < 200; ++round) {
    map.clear();
    ASSERT_TRUE(map.empty());
    for (std::uint64_t key = 0; key <= round % 5; ++key) ASSERT_TRUE(map.insert(key, "some"));
    ASSERT_EQ(map.size(), (round % 5) + 1);
    map.ref(0).evict();
  }
  map.clear();
  map.put(1, "last");
  expect_only({{1, "last"}});
}

TEST_F(ClearTest, AHeapMayCloseWhileItsEntriesAreStillLeaving) {
  const Runtime shared({.budget_bytes = kSmallBudgetBytes});
  for (int round = 0; round < 3; ++round) {
    Heap passing = Heap::open("passing", {.runtime = shared});
    TextMap map = passing.root<TextMap>("map");
    EXPECT_TRUE(map.empty());
    for (std::uint64_t key = 0; key < kLargeMapKeys / 4; ++key) map.put(key, value_of(key));
    map.clear();
    passing.close();
  }
}

// A counter is only ever raised by one or erased, so each thread knows what it may find.
TEST_F(ClearTest, CountersOnOtherThreadsStartAgainOncePerClear) {
  using Counters = HashMap<std::uint64_t, std::array<std::uint64_t, 32>>;
  constexpr unsigned kThreads = 3;
  constexpr std::uint64_t kKeysEach = 15'000;
  constexpr std::uint64_t kClears = 5;
  Counters map = heap().root<Counters>("counters");
  std::atomic<std::uint64_t> begun{0};
  std::atomic<std::uint64_t> ended{0};
  std::atomic<std::uint64_t> updates{0};
  on_threads(kThreads + 1, [&](unsigned thread) {
    if (thread == kThreads) {
      for (; ended < kClears; ++ended) {
        for (const std::uint64_t enough = updates + 50'000; updates < enough;) {
          std::this_thread::sleep_for(1ms);
        }
        ++begun;
        map.clear();
      }
      return;
    }
    struct Last {
      std::uint64_t count = 0;
      std::uint64_t ended_before = 0;
      std::uint64_t begun_after = 0;
    };
    std::vector<Last> last(kKeysEach);
    Dice dice(thread);
    for (; ended < kClears; ++updates) {
      const std::uint64_t index = dice.one_in(2) ? dice.below(50) : dice.below(kKeysEach);
      Last now{.ended_before = ended};
      map.update((index * kThreads) + thread, [&](auto& value) { now.count = ++value[0]; });
      now.begun_after = begun;
      const Last before = std::exchange(last[index], now);
      const bool may_be_erased = now.begun_after > before.ended_before;
      const bool must_be_erased = now.ended_before > before.begun_after;
      EXPECT_TRUE((now.count == 1 && may_be_erased) ||
                  (now.count == before.count + 1 && (!must_be_erased || before.count == 0)));
    }
  });
  const std::uint64_t size = map.size();
  std::uint64_t found = 0;
  for (std::uint64_t key = 0; key < kThreads * kKeysEach; ++key) found += map.contains(key) ? 1 : 0;
  EXPECT_EQ(found, size);
}

}  // namespace
}  // namespace farheap::testing
