// What a cache keeps when a store is refused or a clear is under way, and the keys that it takes.
#include <atomic>
#include <future>
#include <memory>
#include <thread>
#include <tuple>
#include <vector>

#include "base/pause_point.hpp"
#include "farheap/cache.hpp"
#include "runtime/interface/open_heap.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

class CacheLimitsTest : public SmallHeapTest {
 protected:
  using Texts = Cache<int, std::string>;
  static constexpr int kEntries = 1000;

  Texts filled(std::uint64_t capacity_bytes) {
    auto cache = heap().root<Texts>("cache", capacity_bytes);
    for (int key = 0; key < kEntries; ++key) cache.put(key, pattern(key, 1000));
    heap().flush();
    return cache;
  }
  static void expect_unchanged(const Texts& cache) {
    EXPECT_EQ(cache.size(), kEntries);
    EXPECT_EQ(cache.get(0), pattern(0, 1000));
  }

 private:
  cluster::ClusterOptions pool_options() const override {
    return {.servers = 2, .server = {.capacity_bytes = 32U << 20}};
  }
};

TEST_F(CacheLimitsTest, AStoreThatAFullPoolRefusesDropsNothing) {
  Texts cache = filled(2U << 20);
  EXPECT_THROW(while (true) heap().make<std::string>(std::string(10'000, 'y')), PoolFull);
  heap().flush();
  EXPECT_THROW(cache.put(0, std::string(2'000'000, 'z')), PoolFull);
  expect_unchanged(cache);
}

TEST_F(CacheLimitsTest, AStoreThatIsOverTheBudgetDropsNothing) {
  Texts cache = filled(kSmallBudgetBytes + 1000);
  EXPECT_THROW(cache.put(0, std::string(kSmallBudgetBytes, 'z')), BudgetExceeded);
  expect_unchanged(cache);
}

// Returns how many records of the line were judged.
int judged_during(auto work) {
  const auto judged = std::make_shared<std::atomic<int>>(0);
  const PauseAction count("cache.sweeping", [judged] { ++*judged; });
  work();
  return *judged;
}

TEST_F(CacheLimitsTest, EachStoreDropsOnlyALittleOfWhatALowerCapacityLeavesOver) {
  const std::uint64_t full_bytes = filled(2U << 20).used_bytes();
  auto cache = heap().root<Texts>("cache", full_bytes / 2);
  int key = kEntries;
  for (std::uint64_t before = full_bytes; before > full_bytes / 2; ++key) {
    std::uint64_t after = 0;
    ASSERT_LE(judged_during([&] {
                cache.put(key, pattern(key, 1000));
                after = cache.used_bytes();
              }),
              33);
    ASSERT_LT(after, before);
    ASSERT_EQ(cache.get(key), pattern(key, 1000));
    before = after;
  }
  EXPECT_EQ(key - kEntries, 16);
  EXPECT_EQ(cache.size(), kEntries / 2);
}

TEST_F(CacheLimitsTest, AnExcessShrinksThoughEveryEntryIsInUse) {
  const std::uint64_t full_bytes = filled(2U << 20).used_bytes();
  auto cache = heap().root<Texts>("cache", full_bytes / 2);
  for (int key = 0; key < kEntries; ++key) ASSERT_TRUE(cache.get(key));
  cache.put(kEntries - 1, "shorter");  // It needs no room of its own.
  EXPECT_EQ(cache.size(), kEntries - 1);
}

TEST_F(CacheLimitsTest, NoOneStoreSweepsAllTheRecordsOfErasedEntries) {
  constexpr int kErased = 20'000;
  constexpr std::uint64_t kEntryBytes = (2 * sizeof(int)) + kCacheEntryOverheadBytes;
  constexpr int kMostEntries = 3 * kErased;
  auto cache = heap().root<Cache<int, int>>("cache", kMostEntries * kEntryBytes);
  int key = 0;
  for (; key < kMostEntries; ++key) cache.put(key, key);
  for (int oldest = 0; oldest < kErased; ++oldest) ASSERT_TRUE(cache.erase(oldest));
  for (; key < kMostEntries + kErased; ++key) cache.put(key, key);
  ASSERT_EQ(cache.size(), kMostEntries);
  for (const int end = key + 10; key < end; ++key) {
    ASSERT_LT(judged_during([&] {
                cache.put(key, key);
                EXPECT_LE(cache.size(), kMostEntries + 4);
              }),
              kErased / 4);
    ASSERT_EQ(cache.get(key), key);
  }
  EXPECT_EQ(cache.size(), kMostEntries);
}

TEST_F(CacheLimitsTest, ClearKeepsWhatIsStoredWhileItAppliesWaitingPuts) {
  filled(2U << 20);
  close_heap();
  auto cache = heap().root<Texts>("cache", 2U << 20);
  // Puts wait for their lookups only once their shards have credit at hand.
  for (int key = 1; key < kEntries / 2; ++key) cache.put(key, "earlier");
  heap().flush();
  ASSERT_TRUE(cache.get(0));
  for (int key = kEntries; key < kEntries + 10; ++key) cache.put(key, "waiting");

  PauseGate applying("cache.applying");
  std::jthread clearer([&] { cache.clear(); });
  applying.wait_until_reached();
  cache.put(0, pattern(7, 1000));
  applying.release();
  clearer.join();
  EXPECT_EQ(cache.get(0), pattern(7, 1000));
  EXPECT_EQ(cache.size(), 1);
}

TEST_F(CacheLimitsTest, ClearTakesEffectWhileAnotherThreadIsStoppedInAWaitingPut) {
  filled(2U << 20);
  close_heap();
  auto cache = heap().root<Texts>("cache", 2U << 20);
  for (int key = 1; key < kEntries / 2; ++key) cache.put(key, "earlier");  // For credit at hand.
  heap().flush();
  ASSERT_TRUE(cache.get(0));
  for (int key = kEntries; key < kEntries + 10; ++key) cache.put(key, "waiting");

  PauseGate applying("cache.applying");
  const std::jthread counter([&] { EXPECT_NO_THROW(std::ignore = cache.size()); });
  applying.wait_until_reached();
  const std::jthread clearer([&] { cache.clear(); });
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(10);
  while (cache.contains(0) && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  EXPECT_FALSE(cache.contains(0));
  EXPECT_FALSE(cache.contains(kEntries + 9));
  applying.release();
}

TEST_F(CacheLimitsTest, ClearDropsNoPutThatFollowsOneThatItKeeps) {
  filled(2U << 20);
  close_heap();
  auto cache = heap().root<Texts>("cache", 2U << 20);
  for (int key = 1; key < kEntries / 2; ++key) cache.put(key, "earlier");  // For credit at hand.
  heap().flush();
  ASSERT_TRUE(cache.get(0));

  std::future<void> puts;
  const PauseAction put_twice("cache.cutting_off", [&] {
    puts = std::async(std::launch::async, [&] {
      cache.put(kEntries - 1, "waits for its lookup");
      cache.put(0, pattern(7, 1000));
    });
    puts.wait_for(std::chrono::milliseconds(200));  // They may rightly be waiting for the clear.
  });
  cache.clear();
  puts.get();
  EXPECT_EQ(cache.contains(kEntries - 1), cache.contains(0));
}

TEST_F(CacheLimitsTest, ClearDropsNoOverwriteThatFollowsANewEntryThatItKeeps) {
  auto cache = heap().root<Texts>("cache", 2U << 20);
  cache.put(0, "old");
  ASSERT_EQ(cache.size(), 1);

  std::future<void> stores;
  const PauseAction store_twice("cache.chose_cut_off", [&] {
    stores = std::async(std::launch::async, [&] {
      cache.get_or_compute(1, [] { return std::string("added"); });
      cache.put(0, "new");
    });
    stores.wait_for(std::chrono::milliseconds(200));  // They may rightly be waiting for the clear.
  });
  cache.clear();
  stores.get();
  EXPECT_EQ(cache.contains(1), cache.contains(0));
}

// A large put is neither left pending nor computed, so only its ticket waits for the cut-off.
TEST_F(CacheLimitsTest, ClearDropsNoOverwriteThatFollowsALargePutThatItKeeps) {
  auto cache = heap().root<Texts>("cache", 2U << 20);
  cache.put(0, "old");
  ASSERT_EQ(cache.size(), 1);

  std::future<void> stores;
  const PauseAction store_twice("cache.chose_cut_off", [&] {
    stores = std::async(std::launch::async, [&] {
      cache.put(1, std::string(kMaxChunkBytes + 1, 'x'));
      cache.put(0, "new");
    });
    stores.wait_for(std::chrono::milliseconds(200));
  });
  cache.clear();
  stores.get();
  EXPECT_EQ(cache.contains(1), cache.contains(0));
}

TEST_F(CacheLimitsTest, TheTotalsLeaveOutWhatARunningClearHasDropped) {
  auto cache = filled(2U << 20);
  PauseGate cut_off("cache.cut_off");
  const std::jthread clearer([&] { cache.clear(); });
  cut_off.wait_until_reached();
  EXPECT_FALSE(cache.get(0));
  EXPECT_TRUE(cache.empty());
  cache.put(0, "later");
  EXPECT_EQ(cache.size(), 1);
  EXPECT_EQ(cache.used_bytes(), sizeof(int) + 5 + kCacheEntryOverheadBytes);
  cut_off.release();
}

TEST_F(CacheLimitsTest, AClearThatIsCutOffLeavesNoTraceOfThePutsThatWaited) {
  auto cache = filled(2U << 20);
  int key = kEntries;
  // A put waits for its lookup only if its shard has credit at hand.
  const auto fails_to_clear_a_waiting_put = [&] {
    while (key < 2 * kEntries) {
      cache.clear();
      cache.put(++key, "waiting");
      const auto has_failed = std::make_shared<std::atomic<bool>>(false);
      const PauseAction outage("cache.applying", [has_failed] {
        *has_failed = true;
        throw Unavailable("the pool is away");
      });
      cache.clear();
      if (!*has_failed) continue;
      EXPECT_FALSE(cache.contains(key));
      return true;
    }
    return false;
  };
  ASSERT_TRUE(fails_to_clear_a_waiting_put());
  EXPECT_FALSE(cache.contains(key));
  EXPECT_TRUE(cache.empty());
  ASSERT_TRUE(fails_to_clear_a_waiting_put());
  EXPECT_EQ(cache.size(), 0);
  EXPECT_EQ(cache.used_bytes(), 0);
}

TEST_F(CacheLimitsTest, APutAfterAClearOutlastsTheWaitingPutThatWasBeingApplied) {
  auto cache = filled(2U << 20);
  int key = kEntries;
  std::future<void> clear;
  std::future<void> later_put;
  std::atomic<bool> has_raced = false;
  const PauseAction race("cache.handing_over", [&] {
    if (has_raced.exchange(true)) return;
    PauseGate cut_off("cache.cut_off");
    clear = std::async(std::launch::async, [&] { cache.clear(); });
    cut_off.wait_until_reached();
    later_put = std::async(std::launch::async, [&] { cache.put(key, "new"); });
    later_put.wait_for(std::chrono::milliseconds(200));  // It may rightly wait for this one.
  });
  // A put waits for its lookup only if its shard has credit at hand.
  while (!has_raced && key < 2 * kEntries) {
    cache.put(++key, "old");
    (void)cache.size();
  }
  ASSERT_TRUE(has_raced);
  clear.get();
  later_put.get();
  EXPECT_EQ(cache.get(key), "new");
  EXPECT_EQ(cache.size(), 1);
}

TEST_F(CacheLimitsTest, KeysMayBeAsLongAsAnyOthers) {
  const auto open = [&] { return heap().root<Cache<std::string, int>>("cache", 1U << 20); };
  std::vector<std::string> keys;
  std::uint64_t used_bytes = 0;
  for (std::size_t bytes = kMaxKeyBytes - 3; bytes <= kMaxKeyBytes; ++bytes) {
    for (const char last : {'a', 'b'}) {
      keys.push_back(std::string(bytes - 1, 'a') + last);
      open().put(keys.back(), static_cast<int>(keys.size()));
      used_bytes += bytes + sizeof(int) + kCacheEntryOverheadBytes;
    }
  }
  EXPECT_THROW(open().put(std::string(kMaxKeyBytes + 1, 'a'), 0), InvalidArgument);
  close_heap();
  for (std::size_t i = 0; i < keys.size(); ++i) EXPECT_EQ(open().get(keys[i]), i + 1);
  EXPECT_EQ(open().used_bytes(), used_bytes);
  EXPECT_EQ(unwrap(heap().objects()).heap().open_space(0, "").read("format").bytes(), "4");
  open().clear();
  EXPECT_EQ(open().used_bytes(), 0);
  EXPECT_FALSE(open().contains(keys.back()));
}

}  // namespace
}  // namespace farheap::testing
