// `HashMap` against `std::map`, with several times more data than the local budget.
#include "farheap/hash_map.hpp"

#include <map>
#include <numeric>

#include "farheap/task.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

using HashMapTest = SmallHeapTest;
using Blobs = HashMap<std::uint64_t, std::string>;

template <class K, class V>
class MapModel {
 public:
  using MakeKey = K (*)(std::uint64_t);
  using MakeValue = V (*)(Dice&);

  MapModel(std::uint64_t seed, MakeKey make_key, MakeValue make_value)
      : dice_(seed), make_key_(make_key), make_value_(make_value) {}

  void run(HashMap<K, V> map, int steps) {
    for (int step = 0; step < steps && !::testing::Test::HasFailure(); ++step) {
      dice_.one_in(50) ? batch_step(map) : single_step(map);
    }
    compare(map);
  }
  void compare(const HashMap<K, V>& map) const {
    EXPECT_EQ(map.size(), model_.size());
    std::map<K, V> seen;
    for (const auto& [key, value] : map) EXPECT_TRUE(seen.emplace(key, value).second);
    EXPECT_TRUE(seen == model_);
  }

 private:
  static constexpr std::uint64_t kKeys = 6000;

  K any_key() { return make_key_(dice_.one_in(3) ? dice_.below(20) : dice_.below(kKeys)); }
  std::optional<V> expected(const K& key) const {
    const auto found = model_.find(key);
    return found == model_.end() ? std::nullopt : std::optional(found->second);
  }

  void single_step(HashMap<K, V>& map) {
    const K key = any_key();
    const V value = make_value_(dice_);
    switch (dice_.below(10)) {
      case 0:
        EXPECT_EQ(map.insert(key, value), model_.emplace(key, value).second);
        break;
      case 1:
        EXPECT_EQ(map.erase(key), model_.erase(key) == 1);
        break;
      case 2:
        map.discard(key);
        model_.erase(key);
        break;
      case 3:
        EXPECT_TRUE(map.update(key, [&](V& old) { return std::exchange(old, value); }) ==
                    std::exchange(model_[key], value));
        break;
      case 4:
        EXPECT_EQ(map.contains(key), model_.contains(key));
        EXPECT_EQ(static_cast<bool>(map.find(key)), model_.contains(key));
        if (dice_.one_in(20)) map.ref(key).evict();
        break;
      case 5:
      case 6:
        EXPECT_TRUE(map.get(key, dice_.one_in(4) ? Access::kOnce : Access::kNormal) ==
                    expected(key));
        break;
      default:
        map.put(key, value);
        model_.insert_or_assign(key, value);
    }
  }

  // Keys repeat within a batch.
  void batch_step(HashMap<K, V>& map) {
    std::vector<K> keys(dice_.scaled(8));
    std::ranges::generate(keys, [&] { return any_key(); });
    const std::vector<std::optional<V>> values = map.get_many(keys);
    for (std::size_t i = 0; i < keys.size(); ++i) EXPECT_TRUE(values[i] == expected(keys[i]));
    if (dice_.one_in(4)) {
      std::size_t erased = 0;
      for (const K& key : keys) erased += model_.erase(key);
      EXPECT_EQ(map.erase_many(keys), erased);
    } else if (dice_.one_in(2)) {
      map.update_many(keys, [&](std::size_t i, V& value) {
        EXPECT_TRUE(value == model_[keys[i]]);
        value = model_[keys[i]] = make_value_(dice_);
      });
    } else {
      std::vector<std::pair<K, V>> entries;
      entries.reserve(keys.size());
      for (const K& key : keys) entries.emplace_back(key, model_[key] = make_value_(dice_));
      map.put_many(entries);
    }
  }

  Dice dice_;
  MakeKey make_key_;
  MakeValue make_value_;
  std::map<K, V> model_;
};

std::string any_blob(Dice& dice) {
  const std::uint64_t bytes = dice.one_in(200) ? dice.below(200'000) : dice.scaled(15);
  return pattern(dice(), bytes);
}

TEST_F(HashMapTest, FollowsAModelWithIntegerKeysThatHoldZeroBytes) {
  MapModel<std::uint64_t, std::string> model(
      1, [](std::uint64_t n) { return (n / 7) << (8 * (n % 7)); }, any_blob);
  model.run(heap().root<Blobs>("map"), 20'000);
  EXPECT_GT(heap().stats().total.misses, 1000U);
  close_heap();
  model.run(heap().root<Blobs>("map"), 3000);
}

TEST_F(HashMapTest, FollowsAModelWithStringKeysThatShareLongPrefixes) {
  using Map = HashMap<std::string, std::vector<std::uint32_t>>;
  MapModel<std::string, std::vector<std::uint32_t>> model(
      2,
      [](std::uint64_t n) {
        if (n < 10) return std::string(n, '\0');
        return std::string(n % 2 == 0 ? kMaxKeyBytes - 8 : n % 100, 'k') + pattern(n, 8);
      },
      [](Dice& dice) { return std::vector<std::uint32_t>(dice.scaled(13), dice.below(1 << 30)); });
  model.run(heap().root<Map>("map"), 20'000);
  close_heap();
  model.compare(heap().root<Map>("map"));
}

TEST_F(HashMapTest, FollowsAModelWithCodecTypesInATemporary) {
  MapModel<Person, Person> model(
      3, [](std::uint64_t n) { return Person{pattern(n, n % 30), n}; },
      [](Dice& dice) { return Person{any_blob(dice), dice()}; });
  model.run(heap().temporary<HashMap<Person, Person>>(), 15'000);
}

TEST_F(HashMapTest, StoresEverySizeUpToTheLimit) {
  std::vector<std::size_t> sizes{0, 1, kMaxObjectBytes};
  for (std::size_t bytes = 8; bytes <= (4U << 20); bytes *= 2) {
    sizes.insert(sizes.end(), {bytes - 1, bytes, bytes + 1, bytes * 5 / 4});
  }
  start_pool({.server = {.capacity_bytes = 1U << 30}});
  for (const bool writing : {true, false}) {
    Heap roomy = Heap::open("sizes", {.runtime = Runtime({.budget_bytes = 4 * kMaxObjectBytes})});
    auto map = roomy.root<Blobs>("map");
    for (const std::size_t bytes : sizes) {
      if (writing) map.put(bytes, pattern(bytes, bytes));
      EXPECT_TRUE(map.get(bytes) == pattern(bytes, bytes)) << bytes;
    }
    EXPECT_THROW(map.put(1, std::string(kMaxObjectBytes + 1, 'x')), InvalidArgument);
    for (const auto& [bytes, value] : map) EXPECT_TRUE(value == pattern(bytes, bytes)) << bytes;
    roomy.close();
  }
}

TEST_F(HashMapTest, AFailedChangeLeavesTheOldValue) {
  auto map = heap().root<HashMap<std::string, std::string>>("map");
  map.put("key", "old");
  const auto fail = [](std::string& value) {
    value = "new";
    throw std::domain_error("no");
  };
  EXPECT_THROW(map.update("key", fail), std::domain_error);
  EXPECT_THROW(map.update("absent", fail), std::domain_error);
  EXPECT_THROW(map.put("key", std::string(2 * kSmallBudgetBytes, 'x')), BudgetExceeded);
  EXPECT_THROW(map.find_for_write("key").resize(2 * kSmallBudgetBytes), BudgetExceeded);
  EXPECT_THROW(map.put(std::string(kMaxKeyBytes + 1, 'k'), "value"), InvalidArgument);
  EXPECT_EQ(map.get("key"), "old");
  EXPECT_EQ(map.size(), 1U);
}

TEST_F(HashMapTest, IterationSeesEachLastingEntryOnceWhileTheLoopChangesTheMap) {
  constexpr std::uint64_t kLasting = 20'000;
  auto map = heap().root<Blobs>("map");
  for (std::uint64_t key = 0; key < kLasting; ++key) map.put(key, pattern(key, 600));
  std::vector<int> visits(kLasting);
  for (const auto& [key, value] : map) {
    if (key >= kLasting) continue;
    ++visits[key];
    ASSERT_EQ(value, pattern(key, 600));
    map.put(kLasting + key, "added");
    if (key % 2 == 0) map.discard(key);
  }
  EXPECT_EQ(std::ranges::count(visits, 1), kLasting);
  EXPECT_EQ(map.size(), kLasting * 3 / 2);

  map.clear();
  EXPECT_FALSE(map.contains(1));
  map.put(3, "after");
  close_heap();
  map = heap().root<Blobs>("map");
  EXPECT_EQ(map.size(), 1U);
  EXPECT_EQ(map.get(1), std::nullopt);
  EXPECT_EQ(map.get(3), "after");
}

TEST_F(HashMapTest, ForEachReadyVisitsEachKeyOnceAndLocalOnesFirst) {
  auto map = heap().root<HashMap<std::uint64_t, std::uint64_t>>("map");
  for (const std::size_t count : {0, 1, 40, 64, 65, 200}) {
    std::vector<std::uint64_t> keys(count);
    std::iota(keys.begin(), keys.end(), count * 1000);
    for (const std::uint64_t key : keys) map.put(key, key);
    for (std::size_t i = 0; i < count; i += 3) map.ref(keys[i]).evict();

    std::vector<std::size_t> order;
    map.for_each_ready(keys, [&](std::size_t i) {
      order.push_back(i);
      map.update(keys[i], [](std::uint64_t& value) { ++value; });
    });
    ASSERT_EQ(order.size(), count);
    for (const std::uint64_t key : keys) EXPECT_EQ(map.get(key), key + 1);
    order.resize(std::min<std::size_t>(count, 64));
    EXPECT_TRUE(std::ranges::is_partitioned(order, [](std::size_t i) { return i % 3 != 0; }));
  }
}

TEST_F(HashMapTest, ForEachReadyVisitsAKeyThatOthersWantInOneGo) {
  auto map = heap().root<HashMap<std::uint64_t, std::uint64_t>>("map");
  const std::vector<std::uint64_t> keys{1, 7, 2, 7, 1, 3, 4, 5, 6, 7, 8};
  for (const std::uint64_t key : keys) map.put(key, 0);
  bool wanted = false;
  TaskGroup holder;
  holder.spawn([&] {
    const auto guard = map.find_for_write(7);
    while (!wanted) yield();
  });
  wanted = true;
  EXPECT_EQ(map.get(7), 0U);

  std::vector<std::size_t> order;
  map.for_each_ready(keys, [&](std::size_t i) { order.push_back(i); });
  EXPECT_EQ(order, (std::vector<std::size_t>{0, 2, 4, 5, 6, 7, 8, 10, 1, 3, 9}));

  for (const std::vector<std::uint64_t>& given : {keys, std::vector<std::uint64_t>(130, 7)}) {
    std::vector<std::size_t> all(given.size());
    std::iota(all.begin(), all.end(), 0);
    order.clear();
    map.update_many(given, [&](std::size_t i, std::uint64_t& /*value*/) { order.push_back(i); });
    EXPECT_EQ(order, all);
    order.clear();
    map.for_each_ready(given, [&](std::size_t i) { order.push_back(i); });
    EXPECT_TRUE(std::ranges::is_permutation(order, all));
  }
  holder.wait();
}

TEST_F(HashMapTest, IteratingAResidentMapFetchesFewValuesAndSeesThoseEvictedMeanwhile) {
  constexpr std::uint64_t kKeys = 600;
  constexpr std::size_t kValueBytes = 4000;
  auto map = heap().root<HashMap<std::uint64_t, std::string>>("map");
  for (std::uint64_t key = 0; key < kKeys; ++key) map.put(key, pattern(key, kValueBytes));
  const auto count_right = [&](std::uint64_t evict_after) {
    std::set<std::uint64_t> right;
    for (const auto& [key, value] : map) {
      EXPECT_TRUE(value == pattern(key, kValueBytes) && right.insert(key).second);
      if (right.size() != evict_after) continue;
      for (std::uint64_t each = 0; each < kKeys; ++each) map.ref(each).evict();
    }
    return right.size();
  };
  const std::uint64_t before = heap().stats().bytes_received;
  EXPECT_EQ(count_right(0), kKeys);
  EXPECT_LT(heap().stats().bytes_received - before, kKeys * kValueBytes / 2);
  EXPECT_EQ(count_right(kKeys / 2), kKeys);
}

TEST_F(HashMapTest, NewKeysOfANewMapNeedFewRoundTripsThoughItOutgrowsTheBudget) {
  constexpr std::uint64_t kKeys = 30'000;
  constexpr std::size_t kValueBytes = 1000;
  auto map = heap().root<Blobs>("map");
  for (std::uint64_t key = 0; key < kKeys; ++key) {
    ASSERT_TRUE(map.insert(key, pattern(key, kValueBytes)));
    if (key == 1000) {
      EXPECT_LT(heap().stats().total.misses, 10U);
    }
  }
  EXPECT_LT(heap().stats().total.misses, kKeys / 20);
  for (std::uint64_t key = 0; key < kKeys; ++key)
    ASSERT_EQ(map.get(key), pattern(key, kValueBytes));
}

TEST_F(HashMapTest, AReopenedMapHasItsKeysWhereANewOneHadItsPlaceInTheRuntime) {
  const HeapOptions options{.runtime = Runtime({.budget_bytes = kSmallBudgetBytes})};
  for (std::uint64_t round = 0; round < 6; ++round) {
    Heap reopened = Heap::open("reopened", options);
    for (std::uint64_t name = 0; name <= round; ++name) {
      auto map = reopened.root<Blobs>(std::to_string(name));
      EXPECT_EQ(map.insert(1, "value"), name == round);
    }
  }
}

TEST_F(HashMapTest, EachKeyIsInsertedOnceThoughOtherThreadsEvictIt) {
  constexpr std::uint64_t kKeys = 2000;
  auto map = heap().temporary<Blobs>();
  std::atomic<std::uint64_t> inserted{0};
  on_threads(4, [&](unsigned /*thread*/) {
    for (std::uint64_t key = 0; key < kKeys; ++key) {
      if (!map.insert(key, "value")) continue;
      ++inserted;
      if (key > 100) map.ref(key).evict();
    }
  });
  EXPECT_EQ(inserted, kKeys);
}

TEST_F(HashMapTest, ALoopThatChangesEachEntrySharesPacketsAndOneThatOnlyLooksFetchesNothing) {
  constexpr std::uint64_t kKeys = 20'000;
  using Numbers = HashMap<std::uint64_t, std::uint64_t>;
  for (std::uint64_t key = 0; key < kKeys; ++key) heap().root<Numbers>("map").put(key, key);
  close_heap();
  auto map = heap().root<Numbers>("map");
  for (const auto& [key, value] : map) ASSERT_EQ(key, value);
  EXPECT_LT(heap().stats().total.misses, 10U);
  for (const auto& [key, value] : map) map.update(key, [](std::uint64_t& number) { ++number; });
  const HeapStats stats = heap().stats();
  EXPECT_LT(stats.datagrams_sent, kKeys / 2 + stats.hedged_reads);
  for (const auto& [key, value] : map) ASSERT_EQ(key + 1, value);
}

TEST_F(HashMapTest, AppendsToOneValuePushNoOthersOut) {
  constexpr std::uint64_t kOthers = 500;
  auto map = heap().root<Blobs>("map");
  for (std::uint64_t key = 1; key <= kOthers; ++key) map.put(key, pattern(key, 1000));
  const std::string whole = pattern(0, 60'000);
  for (const char next : whole) map.update(0, [&](std::string& text) { text += next; });
  EXPECT_EQ(map.get(0), whole);
  for (std::uint64_t key = 1; key <= kOthers; ++key) ASSERT_TRUE(map.ref(key).is_local());
}

TEST_F(HashMapTest, ValuesThatGrowAndShrinkInSmallStepsSurviveEviction) {
  constexpr std::uint64_t kKeysPerThread = 300;
  constexpr unsigned kThreads = 3;
  auto map = heap().root<Blobs>("map");
  std::vector<std::string> model(kThreads * kKeysPerThread);
  on_threads(kThreads, [&](unsigned thread) {
    Dice dice(thread);
    for (int step = 0; step < 8000; ++step) {
      const std::uint64_t key = thread * kKeysPerThread + dice.scaled(12) % kKeysPerThread;
      std::string& expected = model[key];
      auto guard = map.find_for_write(key);
      ASSERT_TRUE(!guard || std::ranges::equal(*guard, expected));
      if (!guard) expected = pattern(step, dice.one_in(2) ? dice.below(80'000) : dice.scaled(12));
      const std::size_t change = dice.below(expected.size() / 32 + 2);
      dice.one_in(3) ? expected.resize(expected.size() - std::min(change, expected.size()))
                     : void(expected += pattern(step, change));
      if (expected.size() > 100'000) expected.resize(10);
      guard.assign(expected);
    }
  });
  close_heap();
  map = heap().root<Blobs>("map");
  for (std::uint64_t key = 0; key < model.size(); ++key)
    ASSERT_EQ(map.get(key).value_or(""), model[key]);
}

TEST_F(HashMapTest, ClearErasesAKeyOnlyOnceBesideItsWriter) {
  auto counters = heap().root<HashMap<std::uint64_t, std::uint64_t>>("counters");
  constexpr std::uint64_t kCounters = 16;
  for (int round = 0; round < 5; ++round) {
    for (std::uint64_t key = 0; key < 20'000; ++key) counters.put(key, 1);
    std::array<int, kCounters> restarts{};
    {
      const std::jthread writer([&](const std::stop_token& stop) {
        for (bool last = false; !last;) {
          last = stop.stop_requested();
          for (std::uint64_t key = 0; key < kCounters; ++key) {
            counters.update(key,
                            [&](std::uint64_t& count) { restarts[key] += count++ == 0 ? 1 : 0; });
          }
        }
      });
      counters.clear();
    }
    for (const int count : restarts) EXPECT_EQ(count, 1);
    EXPECT_EQ(counters.size(), kCounters);
  }
}

TEST_F(HashMapTest, CountersFromManyThreadsLoseNoUpdateAndAreNeverTorn) {
  using Counter = std::array<std::uint64_t, 256>;
  constexpr unsigned kThreads = 6;
  constexpr std::uint64_t kUpdates = 8000;
  auto map = heap().root<HashMap<std::uint64_t, Counter>>("counters");
  on_threads(kThreads, [&](unsigned thread) {
    Dice dice(thread);
    for (std::uint64_t i = 0; i < kUpdates; ++i) {
      map.update(dice.one_in(2) ? dice.below(4) : dice.below(10'000), [](Counter& counter) {
        for (std::uint64_t& copy : counter) ++copy;
      });
      if (const auto seen = map.find(dice.scaled(13))) {
        ASSERT_EQ(seen->front(), seen->back());
      }
      if (dice.one_in(2000)) heap().flush();
    }
  });
  close_heap();
  std::uint64_t total = 0;
  for (const auto& [key, counter] : heap().root<decltype(map)>("counters")) total += counter.back();
  EXPECT_EQ(total, kThreads * kUpdates);
}

}  // namespace
}  // namespace farheap::testing
