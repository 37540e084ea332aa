// `Cache` against a plain statement of its policy, and its expiry and single flight.
#include "farheap/cache.hpp"

#include <future>
#include <list>
#include <map>
#include <numeric>

#include "base/pause_point.hpp"
#include "farheap/task.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

using namespace std::chrono_literals;
using CacheTest = SmallHeapTest;
using Blobs = Cache<std::uint64_t, std::string>;

std::uint64_t charge(const std::string& value) {
  return sizeof(std::uint64_t) + value.size() + kCacheEntryOverheadBytes;
}

struct SecondChanceModel {
  struct Entry {
    std::string value;
    bool used = false;
  };

  std::optional<std::string> get(std::uint64_t key) {
    if (!entries.contains(key)) return std::nullopt;
    entries[key].used = true;
    return entries[key].value;
  }
  bool erase(std::uint64_t key) {
    if (!entries.contains(key)) return false;
    used_bytes -= charge(entries.extract(key).mapped().value);
    line.erase(std::ranges::find(line, key));
    return true;
  }
  void put(std::uint64_t key, const std::string& value) {
    const auto old_charge = [&] { return entries.contains(key) ? charge(entries[key].value) : 0; };
    while (used_bytes - old_charge() + charge(value) > capacity_bytes) {
      if (std::exchange(entries[line.front()].used, false)) {
        line.splice(line.end(), line, line.begin());
      } else {
        erase(line.front());
      }
    }
    used_bytes += charge(value) - old_charge();
    const bool added = !entries.contains(key);
    if (added) line.push_back(key);
    entries[key] = {value, !added};
  }

  std::uint64_t capacity_bytes = 0;
  std::uint64_t used_bytes = 0;
  std::map<std::uint64_t, Entry> entries;
  std::list<std::uint64_t> line;
};

TEST_F(CacheTest, DropsExactlyWhatItsPolicySays) {
  Dice dice(1);
  SecondChanceModel model{.capacity_bytes = 2 * kSmallBudgetBytes};
  for (int opening = 0; opening < 3; ++opening) {
    auto cache = heap().root<Blobs>("cache", model.capacity_bytes);
    for (int step = 0; step < 15'000; ++step) {
      const std::uint64_t key = dice.one_in(2) ? dice.scaled(14) : dice.below(1 << 14);
      if (dice.one_in(2)) {
        const std::string value = pattern(step, dice.below(8000));
        cache.put(key, value);
        model.put(key, value);
      } else if (dice.one_in(20)) {
        ASSERT_EQ(cache.erase(key), model.erase(key));
      } else {
        ASSERT_TRUE(cache.get(key) == model.get(key)) << step;
      }
      ASSERT_EQ(cache.used_bytes(), model.used_bytes) << step;
      ASSERT_EQ(cache.size(), model.entries.size());
    }
    close_heap();
  }
  auto smaller = heap().root<Blobs>("cache", 100'000);
  for (std::uint64_t key = 0; key < 400; ++key) smaller.put(400 - key, "one");
  EXPECT_LE(smaller.used_bytes(), 100'000U);
  EXPECT_THROW(smaller.put(1, std::string(100'000, 'x')), InvalidArgument);
  EXPECT_EQ(smaller.get(1), "one");
  smaller.clear();
  EXPECT_EQ(smaller.used_bytes(), 0U);
}

TEST_F(CacheTest, PutsThatDoNotWaitAreSeenInOrderAndCountedExactly) {
  constexpr std::uint64_t kThreads = 3;
  std::array<std::map<std::uint64_t, std::string>, kThreads> models;
  for (std::uint64_t opening = 0; opening < 3; ++opening) {
    auto cache = heap().root<Blobs>("cache", 1U << 30);
    on_threads(kThreads, [&](unsigned thread) {
      Dice dice(opening * kThreads + thread);
      auto& model = models[thread];
      for (int step = 0; step < 10'000; ++step) {
        const std::uint64_t key = (step + dice.scaled(13)) % 8000 * kThreads + thread;
        if (!dice.one_in(8)) {
          cache.put(key, model[key] = pattern(step, dice.scaled(13)));
        } else if (dice.one_in(3)) {
          ASSERT_EQ(cache.erase(key), model.erase(key) == 1);
        } else {
          ASSERT_TRUE(cache.get(key) ==
                      (model.contains(key) ? std::optional(model[key]) : std::nullopt));
        }
      }
    });
    close_heap();
  }
  auto cache = heap().root<Blobs>("cache", 1U << 30);
  std::uint64_t bytes = 0;
  for (const auto& model : models) {
    for (const auto& [key, value] : model) {
      ASSERT_TRUE(cache.get(key) == value);
      bytes += charge(value);
    }
  }
  EXPECT_EQ(cache.used_bytes(), bytes);
}

TEST_F(CacheTest, AStoreDoesNotGoRoundALineOfEntriesThatHaveAllBeenUsed) {
  constexpr std::uint64_t kKeys = 20'000;
  auto cache = heap().root<Blobs>("cache", kKeys * charge("value"));
  for (std::uint64_t key = 0; key < kKeys; ++key) cache.put(key, "value");
  for (std::uint64_t key = 0; key < kKeys; ++key) ASSERT_TRUE(cache.get(key));
  std::uint64_t judged = 0;
  const PauseAction count("cache.sweeping", [&] { ++judged; });
  cache.put(kKeys, "value");
  EXPECT_EQ(cache.size(), kKeys);
  EXPECT_EQ(judged, 1025U);
}

TEST_F(CacheTest, PutsOfNewKeysSharePackets) {
  auto cache = heap().root<Blobs>("cache", 1U << 30);
  for (std::uint64_t key = 0; key < 20'000; ++key) cache.put(key, "value");
  EXPECT_EQ(cache.size(), 20'000U);
  EXPECT_LT(heap().stats().datagrams_sent, 10'000U);
}

TEST_F(CacheTest, APutThatALowerCapacityOvertakesLeavesNoOlderValue) {
  heap().root<Blobs>("cache", 10'000).put(1, "old");
  close_heap();
  heap().root<Blobs>("cache", 10'000).put(1, std::string(500, 'n'));
  EXPECT_NE(heap().root<Blobs>("cache", 300).get(1), "old");
}

TEST_F(CacheTest, KeysThatComeAndGoDropNothingAndLeaveNothing) {
  auto cache = heap().root<Cache<std::string, Person>>("cache", 1'000'000);
  cache.put("", {"lasting", 1});
  for (int i = 0; i < 20'000; ++i) {
    cache.put(pattern(i % 7, 500), {"passing", 2});
    ASSERT_TRUE(cache.erase(pattern(i % 7, 500)));
  }
  EXPECT_EQ(cache.get(""), (Person{"lasting", 1}));
  // Without the sweeps, the log would take over 600 segments.
  EXPECT_LE(heap().root_space("cache", decltype(cache)::type_tag()).count(), 50U);
}

TEST_F(CacheTest, EntriesExpireEvenAcrossReopening) {
  auto cache = heap().root<Blobs>("cache", 1'000'000, 50ms);
  cache.put(1, "brief");
  cache.put(2, "long", 1h);
  cache.put(3, "for ever", std::nullopt);
  cache.put(4, "longest", std::chrono::milliseconds::max());
  cache.put(5, "brief");
  close_heap();
  std::this_thread::sleep_for(60ms);
  cache = heap().root<Blobs>("cache", 1'000'000);
  EXPECT_EQ(cache.get(1), std::nullopt);
  EXPECT_FALSE(cache.contains(1));
  EXPECT_EQ(cache.get_or_compute(5, [] { return "again"; }), "again");
  cache.erase_expired();
  EXPECT_EQ(cache.size(), 4U);
  for (const std::uint64_t key : {2, 3, 4, 5}) EXPECT_TRUE(cache.contains(key)) << key;
}

TEST_F(CacheTest, ClearingDropsAnEntryThatAnotherThreadIsJudging) {
  auto cache = heap().root<Blobs>("cache", 3 * charge("old"));
  for (const std::uint64_t key : {0, 1, 2}) cache.put(key, "old");
  ASSERT_EQ(cache.size(), 3U);
  ASSERT_TRUE(cache.get(0));  // So it would go to the back of the line.
  PauseGate judging("cache.sweeping");
  const std::jthread grower([&] { cache.put(2, "longer"); });
  judging.wait_until_reached();
  auto seen_after_clear = std::async(std::launch::async, [&] {
    cache.clear();
    return cache.contains(0);
  });
  seen_after_clear.wait_for(100ms);  // Time for a clear that does not wait to return.
  judging.release();
  EXPECT_FALSE(seen_after_clear.get());
}

TEST_F(CacheTest, ClearingDropsAComputedValueThatIsAboutToBeStored) {
  auto cache = heap().root<Blobs>("cache", 1'000'000);
  {
    PauseGate filling("cache.filling");
    const std::jthread reader(
        [&] { EXPECT_EQ(cache.get_or_compute(1, [] { return "old"; }), "old"); });
    filling.wait_until_reached();
    cache.clear();
    filling.release();
  }
  EXPECT_EQ(cache.get(1), std::nullopt);
  EXPECT_EQ(cache.used_bytes(), 0U);
}

TEST_F(CacheTest, ClearingDropsAValueThatWasComputedFromWhatItDrops) {
  auto cache = heap().root<Blobs>("cache", 1 << 20);
  cache.put(0, "old");
  ASSERT_EQ(cache.size(), 1);
  std::promise<void> cleared;
  std::future<void> computation;
  const PauseAction begin_one("cache.cutting_off", [&] {
    computation = std::async(std::launch::async, [&] {
      cache.get_or_compute(1, [&] {
        std::string source = cache.get(0).value_or("none");
        cleared.get_future().wait();
        return source;
      });
    });
    computation.wait_for(200ms);  // It may rightly be waiting for the clear.
  });
  cache.clear();
  cleared.set_value();
  computation.get();
  EXPECT_NE(cache.get(1), "old");
}

TEST_F(CacheTest, ClearingKeepsWhatIsStoredWhileItRuns) {
  auto cache = heap().root<Blobs>("cache", 1'000'000);
  for (std::uint64_t key = 0; key < 10; ++key) cache.put(key, "old");
  {
    PauseGate judging("cache.sweeping");
    const std::jthread clearer([&] { cache.clear(); });
    judging.wait_until_reached();
    cache.put(0, "new");
    cache.put(5, "new");
    cache.put(6, "newer");
    cache.put(20, "new");
    judging.release();
  }
  EXPECT_EQ(cache.size(), 4U);
  EXPECT_EQ(cache.used_bytes(), 3 * charge("new") + charge("newer"));
  for (const std::uint64_t key : {0, 5, 20}) EXPECT_EQ(cache.get(key), "new") << key;
  cache.clear();
  EXPECT_TRUE(cache.empty());
}

TEST_F(CacheTest, ConcurrentCallersShareOneComputation) {
  constexpr std::uint64_t kKeys = 200;
  auto cache = heap().root<Blobs>("cache", 1'000'000);
  std::atomic<std::uint64_t> computations = 0;
  on_threads(3, [&](unsigned) {
    TaskGroup tasks;
    for (std::uint64_t i = 0; i < 4 * kKeys; ++i) {
      tasks.spawn([&, key = i / 4] {
        const auto compute = [&] {
          ++computations;
          sleep_for(1ms);
          return pattern(key, 100);
        };
        EXPECT_EQ(cache.get_or_compute(key, compute), pattern(key, 100));
      });
      tasks.wait(16);
    }
    tasks.wait();
  });
  EXPECT_EQ(computations, kKeys);
}

TEST_F(CacheTest, AComputationThatFailsOrIsOvertakenStoresNothing) {
  auto cache = heap().root<Blobs>("cache", 1'000'000);
  EXPECT_THROW(cache.get_or_compute(1, []() -> std::string { throw std::domain_error("no"); }),
               std::domain_error);
  EXPECT_FALSE(cache.contains(1));
  EXPECT_EQ(cache.get_or_compute(1, [&] { return cache.put(1, "newer"), "stale"; }), "stale");
  EXPECT_EQ(cache.get(1), "newer");
  EXPECT_EQ(cache.get_or_compute(2, [&] { return cache.erase(2), "stale"; }), "stale");
  EXPECT_FALSE(cache.contains(2));
}

TEST_F(CacheTest, ThreadsNeverPassTheCapacityAndTheTotalsStayExact) {
  constexpr std::uint64_t kCapacity = 2 * kSmallBudgetBytes;
  constexpr std::uint64_t kKeys = 10'000;
  auto cache = heap().root<Blobs>("cache", kCapacity);
  on_threads(4, [&](unsigned thread) {
    Dice dice(thread);
    for (int step = 0; step < 5000; ++step) {
      const std::uint64_t key = dice.one_in(3) ? dice.below(5) : dice.below(kKeys);
      dice.one_in(10) ? (void)cache.erase(key) : cache.put(key, pattern(key, dice.below(8000)));
      ASSERT_LE(cache.used_bytes(), kCapacity);
      if (dice.one_in(2000)) heap().flush();
    }
  });
  std::vector<std::uint64_t> keys(100);
  std::uint64_t found_bytes = 0;
  for (std::uint64_t first = 0; first < kKeys; first += keys.size()) {
    std::iota(keys.begin(), keys.end(), first);
    cache.prefetch(keys);
    for (const std::uint64_t key : keys) {
      if (const auto value = cache.get(key)) found_bytes += charge(*value);
    }
  }
  EXPECT_EQ(cache.used_bytes(), found_bytes);
}

TEST_F(CacheTest, AGroupsBodyComputesNothingThatOthersCouldShare) {
  auto cache = heap().root<Cache<int, int>>("cache", 1U << 20);
  cache.put(1, 1);
  heap().atomically([&](Group&) {
    const auto compute = [] {
      ADD_FAILURE();
      return 0;
    };
    EXPECT_EQ(cache.get_or_compute(1, compute), 1);
    EXPECT_THROW(cache.get_or_compute(2, compute), UsageError);
  });
}

}  // namespace
}  // namespace farheap::testing
