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

TEST_F(ClearTest, WritesThatItOvertakesVanishAndLaterOnesStay) {
  TextMap map = large_map();
  const std::uint64_t resident = kLargeMapKeys - 1;
  map.put(resident, "old");
  PauseGate dropped("clear.dropped");
  std::future<void> clearing = std::async(std::launch::async, [&] { map.clear(); });
  dropped.wait_until_reached();
  map.put(resident, "mid");
  heap().flush();
  std::future<void> putting =
      std::async(std::launch::async, [&] { map.put(kLargeMapKeys, "new"); });
  std::future<bool> reading = std::async(std::launch::async, [&] { return map.contains(0); });
  dropped.release();
  clearing.get();
  putting.get();
  EXPECT_FALSE(reading.get());
  expect_only({{kLargeMapKeys, "new"}});
}

TEST_F(ClearTest, AReplyThatWasOnItsWayBringsNothingBack) {
  TextMap map = large_map();
  heap().flush();
  const std::uint64_t key = 7;
  map.space().evict({reinterpret_cast<const char*>(&key), sizeof key});
  PauseGate answered("fetch.answered");
  std::future<bool> reading = std::async(std::launch::async, [&] { return map.contains(key); });
  answered.wait_until_reached();
  PauseGate removed("clear.removed");
  std::future<void> clearing = std::async(std::launch::async, [&] { map.clear(); });
  removed.wait_until_reached();
  removed.release();
  answered.release();
  clearing.get();
  reading.get();
  EXPECT_FALSE(map.contains(key));
}

TEST_F(ClearTest, AGuardsHolderMayMissWhileItRuns) {
  TextMap map = large_map();
  auto guard = map.find_for_write(3);
  PauseGate removed("clear.removed");
  std::future<void> clearing = std::async(std::launch::async, [&] { map.clear(); });
  removed.wait_until_reached();
  removed.release();
  EXPECT_FALSE(map.contains(4));
  guard.assign("changed");
  guard.reset();
  clearing.get();
  expect_only({});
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
