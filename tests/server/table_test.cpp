// The table against a std::map, and under concurrent readers.
#include <absl/base/config.h>
#include <gtest/gtest.h>

#include <atomic>
#include <map>
#include <random>
#include <set>
#include <thread>

#include "farheap/errors.hpp"
#include "server/store/memory_plan.hpp"
#include "server/store_fixture.hpp"

namespace farheap::server {
namespace {

using Model = std::map<std::string, std::string>;

Model scan_all(const Table& table) {
  Model found;
  std::vector<HashedObject> objects;
  std::string scratch;
  std::uint64_t last_hash = 0;
  for (std::optional<std::uint64_t> cursor = 0; cursor;) {
    cursor = table.scan(*cursor, objects);
    for (const auto& [hash, object, stray] : objects) {
      EXPECT_GE(hash, std::exchange(last_hash, hash));
      EXPECT_TRUE(found.emplace(object->key(), object->value(scratch)).second);
    }
  }
  return found;
}

std::size_t draw_size(std::mt19937_64& random) {
  const std::uint64_t kind = random() % 200;
  if (kind == 0) return random() % 200'000;
  return random() % (kind < 20 ? 5000 : 300);
}

class TableModel : public testing::TestWithParam<std::uint32_t> {};

TEST_P(TableModel, AgreesWithAMapThroughGrowthShrinkingAndCompaction) {
  const std::uint32_t shard_count = GetParam();
  const protocol::ShardIndex shard = shard_count - 1;
  TestTable stored(1, HashRange::of_shard(shard, shard_count));
  std::vector<std::string> keys;
  for (int i = 0; keys.size() < 20'000; ++i) {
    std::string key = std::string(i % 97 == 0 ? 1000 : i % 5, '\0') + std::to_string(i);
    if (protocol::shard_of(stored.table->hash_of(key), shard_count) == shard) keys.push_back(key);
  }

  std::mt19937_64 random(shard_count);
  Model model;
  for (const unsigned put_percent : {90, 10, 60, 2}) {
    for (int step = 0; step < 30'000; ++step) {
      const std::string& key = keys[random() % keys.size()];
      if (random() % 100 < put_percent) {
        stored.put(key, model[key] = patterned(random(), draw_size(random)));
      } else {
        stored.erase(key);
        model.erase(key);
      }
      stored.lane().tidy();
      const std::string& probe = keys[random() % keys.size()];
      const auto expected = model.find(probe);
      ASSERT_EQ(stored.get(probe),
                expected == model.end() ? std::nullopt : std::optional(expected->second));
    }
    ASSERT_TRUE(scan_all(*stored.table) == model);
    ASSERT_EQ(stored.table->live_count(), model.size());
  }
  EXPECT_GT(stored.lane().moved_bytes(), 0U);
}

INSTANTIATE_TEST_SUITE_P(ShardCounts, TableModel, testing::Values(1, 3, 64));

class LargeStore : public testing::TestWithParam<std::uint64_t> {};

// Small pages start in the middle of the addresses, and huge ones at the bottom.
TEST_P(LargeStore, FindsObjectsTerabytesApartAsItsIndexGrowsAndShrinks) {
#if defined(ABSL_HAVE_ADDRESS_SANITIZER) || defined(ABSL_HAVE_THREAD_SANITIZER)
  GTEST_SKIP() << "a sanitizer leaves too few addresses";
#endif
  TestTable stored(1, {}, GetParam());
  Model model;
  for (int i = 0; i < 70'000; ++i) {
    const std::string key = std::to_string(i);
    if (i == 30'000) {
      ASSERT_TRUE(stored.store.pages().add_huge_page());
    }
    stored.put(key, model[key] = patterned(i, i % 100));
    if (i == 2 || i == 1000) {
      ASSERT_TRUE(scan_all(*stored.table) == model);
    }
  }
  std::set<const char*> places;
  for (const auto& [key, value] : model) {
    ASSERT_EQ(stored.get(key), value);
    places.insert(stored.table->find(stored.table->hash_of(key), key)->key().data());
  }
  EXPECT_GE(*places.rbegin() - *places.begin(), static_cast<std::ptrdiff_t>(GetParam()));
  ASSERT_TRUE(scan_all(*stored.table) == model);

  for (int i = 0; i < 70'000; ++i) {
    if (i % 50 == 0) continue;
    stored.erase(std::to_string(i));
    model.erase(std::to_string(i));
  }
  stored.settle();
  EXPECT_GT(stored.lane().moved_bytes(), 0U);
  EXPECT_TRUE(scan_all(*stored.table) == model);
}

INSTANTIATE_TEST_SUITE_P(Capacities, LargeStore,
                         testing::Values(6'700'000'000'000, 16'000'000'000'000, kMaxCapacityBytes));

TEST(LargestStore, IsTheDefaultOnALargerMachineAndMoreIsRefused) {
  EXPECT_EQ(capacity_within(2 * kMaxCapacityBytes, 4), kMaxCapacityBytes);
  EXPECT_THROW(Store({.capacity_bytes = kMaxCapacityBytes + 1}), InvalidArgument);
}

TEST(EntryFormat, ReachesTheLastSlotAndLeavesSmallerStoresTheirWholeTags) {
  EXPECT_EQ(EntryFormat(8'790'000'000'000).implied_bits(), 0);
  EXPECT_EQ(EntryFormat(std::uint64_t{1} << 43).implied_bits(), 1);
  EXPECT_EQ(EntryFormat(32'002'000'000'000).implied_bits(), 2);
}

TEST(Table, KeepsTheNewestVersionWhateverTheOrder) {
  TestTable stored;
  const auto merge = [&](protocol::Version version, std::string_view value, bool erased = false) {
    return stored.table->merge(stored.lane(),
                               {stored.table->hash_of("k"), "k", value, version, 0, erased});
  };
  const std::uint64_t large = std::uint64_t{1} << 40;
  merge({1, large}, "first owner");
  merge({1, 5}, "older");
  EXPECT_EQ(stored.get("k"), "first owner");
  EXPECT_EQ(merge({2, 1}, {}, true).footprint_bytes, -std::int64_t{protocol::footprint(1, 11)});
  merge({1, large + 1}, "late");
  EXPECT_EQ(stored.get("k"), std::nullopt);
  EXPECT_EQ(stored.table->tombstone_count(), 1U);
}

TEST(Table, HoldsTheLargestObject) {
  TestTable stored;
  const std::string key(protocol::kMaxKeyBytes, 'k');
  const std::string value = patterned(3, protocol::kMaxValueBytes);
  stored.put(key, value);
  EXPECT_TRUE(stored.get(key) == value);
}

TEST(Table, AScanSeesEachOldObjectOnceWhileTheIndexGrowsByALevel) {
  TestTable stored;
  for (int i = 0; i < 2000; ++i) stored.put("old" + std::to_string(i), "");
  std::multiset<std::string> seen;
  std::vector<HashedObject> objects;
  int added = 0;
  for (std::optional<std::uint64_t> cursor = 0; cursor;) {
    cursor = stored.table->scan(*cursor, objects);
    for (const auto& [hash, object, stray] : objects) {
      if (object->key().starts_with("old")) seen.emplace(object->key());
    }
    for (int i = 0; i < 10'000 && added < 100'000; ++i) stored.put(std::to_string(added++), "");
  }
  EXPECT_EQ(seen.size(), 2000U);
  EXPECT_EQ(std::set(seen.begin(), seen.end()).size(), 2000U);
  for (int i = 0; i < added; ++i) ASSERT_TRUE(stored.get(std::to_string(i)));
}

TEST(Table, RefusesAFloodOfKeysWithOneHash) {
  TestTable stored;
  std::size_t refused = 0;
  for (std::uint64_t i = 1; i <= 400; ++i) {
    const std::string key = std::to_string(i);
    const auto change =
        stored.table->merge(stored.lane(), {stored.table->hash_of("1"), key, "", {1, i}});
    refused += change.outcome == Table::Outcome::kTooManyCollisions ? 1 : 0;
  }
  EXPECT_EQ(stored.table->live_count() + refused, 400U);
}

TEST(Table, AHeldObjectKeepsItsBytesWhileItIsFreedAndOthersAreAllocated) {
  TestTable stored(2);
  stored.put("held", patterned(1, 200));
  stored.store.lane(1).enter();
  const Object* held = stored.table->find(stored.table->hash_of("held"), "held");
  stored.erase("held");
  for (int i = 0; i < 1000; ++i) stored.put(std::to_string(1000 + i), patterned(2, 200));
  std::string scratch;
  EXPECT_EQ(held->value(scratch), patterned(1, 200));
  EXPECT_TRUE(stored.lane().awaits_others());
  stored.store.lane(1).leave();
  for (int i = 0; i < 1000; ++i) stored.lane().quiesce();
  EXPECT_FALSE(stored.lane().awaits_others());
}

TEST(Table, EveryLaneReadsWholeAndFreshValuesWhileAllWriteAndCompact) {
  constexpr std::size_t kLanes = 3;
  constexpr std::size_t kKeys = 600;
  TestTable stored(kLanes);
  stored.lane().leave();
  Table& table = *stored.table;
  std::vector<std::atomic<std::uint64_t>> written(kKeys);
  const auto value_of = [](std::uint64_t number) { return patterned(number, number * 37 % 4500); };

  const auto run = [&](std::size_t index) {
    Lane& lane = stored.store.lane(index);
    std::mt19937_64 random(index);
    std::string scratch;
    lane.enter();
    for (std::uint64_t step = 1; step <= 20'000; ++step) {
      const std::size_t mine = (random() % (kKeys / kLanes) * kLanes) + index;
      const std::string key = std::to_string(mine);
      table.merge(lane, {table.hash_of(key), key, value_of(step), {1, step}});
      written[mine] = step;
      // Short-lived keys make the index split and shrink, and leave holes.
      const std::string extra =
          std::to_string(index) + "/" + std::to_string(step % 5000 * 7 % 5000);
      const bool erase = step / 5000 % 2 == 1 && step % 5 != 0;
      table.merge(
          lane, {table.hash_of(extra), extra, erase ? "" : patterned(0, 900), {1, step}, 0, erase});
      table.forget(lane, table.hash_of(extra), extra, {1, step});

      const std::size_t any = random() % kKeys;
      const std::uint64_t at_least = written[any];
      const Object* object = table.find(table.hash_of(std::to_string(any)), std::to_string(any));
      if (at_least != 0) {
        ASSERT_NE(object, nullptr);
        ASSERT_GE(object->version().number, at_least);
        ASSERT_TRUE(object->value(scratch) == value_of(object->version().number));
      }
      if (PagePool& pool = stored.store.pages(); index == 0 && step % 20 == 0) {
        pool.vacating_count() == 0 ? pool.start_vacating_block()
                                   : static_cast<void>(pool.release_some());
      }
      lane.tidy();
      lane.quiesce();
    }
    lane.leave();
  };
  std::vector<std::jthread> threads;
  threads.reserve(kLanes);
  for (std::size_t index = 0; index < kLanes; ++index) threads.emplace_back(run, index);
  threads.clear();
  EXPECT_GT(stored.store.pages().vacatings_begun(), 0U);
}

}  // namespace
}  // namespace farheap::server
