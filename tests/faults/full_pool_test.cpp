// A pool with no room left, and room that comes back.
#include <random>

#include "farheap/dataframe.hpp"
#include "faults/fault_test.hpp"
#include "faults/other_owner.hpp"
#include "faults/server_memory.hpp"

namespace farheap::faults {
namespace {

constexpr std::uint64_t kCapacity = 32 * kMiB;

class FullPool : public FaultTest {
 protected:
  void start_full() {
    start(3, kCapacity);
    open();
    keys_ = table().fill_pool(1);
    ASSERT_GT(keys_.size() * 500, kCapacity / 2);
  }
  Keys keys() const { return keys_; }

  void overwrite_in_large_groups(std::uint64_t capacity_bytes, std::chrono::milliseconds timeout) {
    constexpr int kInGroup = 400;
    start(3, capacity_bytes);
    roomy_ =
        Heap::open("test", {.timeout = timeout, .runtime = Runtime({.budget_bytes = 512 * kMiB})});
    auto texts = roomy_->root<HashMap<int, std::string>>("texts");
    const auto fill = [&] {
      for (int key = 0;; ++key) texts.put(key, std::string(10'000, 'a'));
    };
    EXPECT_THROW(insist(fill), PoolFull);
    insist([&] { roomy_->flush(); });
    for (int first = 0; first < 3 * kInGroup; first += kInGroup) {
      roomy_->atomically([&](Group& group) {
        for (int i = 0; i < kInGroup; ++i) group.put(texts, first + i, std::string(10'000, 'b'));
      });
    }
    roomy_->flush();
  }
  Heap& roomy() { return *roomy_; }
  void TearDown() override {
    roomy_.reset();
    FaultTest::TearDown();
  }

  /// Frees reach the pool, and their credit comes back, in the background.
  static bool fits_eventually(Table& table, Keys keys) {
    return eventually([&] {
      try {
        table.write(keys, 1);
        return true;
      } catch (const PoolFull&) {
        return false;
      }
    });
  }

 private:
  Keys keys_;
  std::optional<Heap> roomy_;
};

TEST_F(FullPool, IsNotOverfilledByTheMirrorsOfFrames) {
  start(3, kCapacity);
  Heap roomy = Heap::open("test", {.runtime = Runtime({.budget_bytes = 64 * kMiB})});
  const Schema schema{{"n", ColumnType::kInt64}};
  Batch rows(schema);
  std::mt19937_64 random(1);
  while (rows.size() < 3000) rows.push_back({static_cast<std::int64_t>(random())});
  const auto fill = [&] {
    for (int i = 0;; ++i) roomy.root<DataFrame>(std::to_string(i), schema).append(rows);
  };
  EXPECT_THROW(fill(), PoolFull);
  roomy.close();
  std::this_thread::sleep_for(500ms);  // The pool's figures lag.
  EXPECT_LE(pool().status().used_bytes, 2 * kCapacity);
}

TEST_F(FullPool, RefusesSplitsOfTreesWhoseMirrorsHaveNoRoom) {
  using Tree = OrderedMap<int, std::string>;
  constexpr int kTrees = 100;  // Their new leaves take 0.9 MB, and their roots' mirrors 1.7 MB.
  start(2, kCapacity);
  Heap roomy = Heap::open("test", {.runtime = Runtime({.budget_bytes = 64 * kMiB})});
  std::vector<Tree> trees;
  for (int i = 0; i < kTrees; ++i)
    trees.emplace_back(roomy.root<Tree>(std::to_string(i))).put(0, "");
  auto ballast = roomy.root<HashMap<int, std::string>>("ballast");
  EXPECT_THROW(for (int key = 0;; ++key) ballast.put(key, std::string(10'000, 'x')), PoolFull);
  roomy.flush();
  for (int key = 0; key < 150; ++key) ballast.erase(key);
  roomy.flush();
  const auto split_all = [&](Group& group) {
    for (Tree& tree : trees) {
      for (int key = 0; key < 12; ++key) group.put(tree, key, std::string(400, 'x'));
    }
  };
  ASSERT_THROW(roomy.atomically(split_all), PoolFull);
  EXPECT_EQ(trees.back().size(), 1);
}

TEST_F(FullPool, IsNotOverfilledByTheMirrorsOfRoots) {
  start(3, kCapacity);
  Heap roomy = Heap::open("test", {.runtime = Runtime({.budget_bytes = 256 * kMiB})});
  const std::string prefix(500, 'n');
  const auto fill = [&] {
    for (int i = 0;; ++i) roomy.root<Queue<int>>(prefix + std::to_string(i));
  };
  EXPECT_THROW(fill(), PoolFull);
  roomy.close();
  std::this_thread::sleep_for(500ms);  // The pool's figures lag.
  EXPECT_LE(pool().status().used_bytes, 2 * kCapacity);
}

TEST_F(FullPool, TakesTheLargestGroupsOneAfterAnother) {
  overwrite_in_large_groups(kCapacity, 30s);
}

TEST_F(FullPool, RefusesAGroupWhoseJournalTheSmallestServersCannotHold) {
  EXPECT_THROW(overwrite_in_large_groups(16 * kMiB, kShortDeadline), PoolFull);
  auto texts = roomy().root<HashMap<int, std::string>>("texts");
  insist([&] {
    EXPECT_TRUE(texts.get(0) == std::string(10'000, 'a'));
    roomy().atomically([&](Group& group) {
      for (int key = 0; key < 100; ++key) group.put(texts, key + 1, std::string(10'000, 'c'));
    });
    roomy().flush();
  });
}

TEST_F(FullPool, RefusesNewObjectsAndStillDoesEverythingElse) {
  start_full();
  EXPECT_EQ(table().read(keys().end), kAbsent);
  heap().flush();
  EXPECT_EQ(table().tally(keys()), all(keys(), 1));
  table().write(keys(), 2);
  heap().flush();

  stage().kill(server(0));
  pool().wait_until_healthy();
  lose_server(1, keys());
  EXPECT_EQ(table().tally(keys()), all(keys(), 2));
}

TEST_F(FullPool, LeavesTheOldValueWhenAnObjectCannotGrow) {
  start_full();
  EXPECT_THROW(for (std::uint32_t key = 1; key < 200; ++key) table().map().put(
                   key, std::string(kMiB / 2, 'x')),
               PoolFull);
  EXPECT_THROW(table().map().find_for_write(0).resize(kMiB), PoolFull);
  EXPECT_THROW(heap().make<std::string>(kMiB, 'x'), PoolFull);
  table().push_out({0, 1});
  EXPECT_EQ(table().read(0), 1);
}

TEST_F(FullPool, WithAllLocalMemoryPinnedGivesTypedErrorsAndCanBeFreed) {
  start_full();
  std::vector<ReadGuard<std::string>> pins;
  EXPECT_THROW(
      for (std::uint32_t key = 0; key < keys().end; ++key) pins.push_back(table().map().find(key)),
      BudgetExceeded);
  EXPECT_THROW(table().write({keys().end, 2 * keys().end}, 1), Error);
  table().write({keys().end - 1000, keys().end}, kAbsent);
  heap().flush();

  pins.clear();
  table().write({0, keys().end / 2}, kAbsent);
  EXPECT_TRUE(fits_eventually(table(), {keys().end, keys().end + keys().end / 4}));
}

TEST_F(FullPool, ReusesScatteredSmallHolesForLargeObjects) {
  start(3, kCapacity);
  open();
  Table small(heap(), 100);
  const Keys filled = small.fill_pool(1);
  chaos::Dice dice(1, 0);
  std::size_t kept = filled.size();
  for (std::uint32_t key = 0; key < filled.end; ++key) {
    if (dice.one_in(10)) continue;
    small.map().discard(key);
    --kept;
  }
  heap().flush();

  constexpr std::size_t kLargeBytes = 20'000;
  Table large(heap(), kLargeBytes);
  const Keys refill{0, static_cast<std::uint32_t>((filled.size() - kept) * 100 / kLargeBytes)};
  ASSERT_TRUE(fits_eventually(large, refill));
  EXPECT_EQ(large.tally(refill), all(refill, 1));
  EXPECT_GT(heap().residency().value_bytes, kBudgetBytes / 4);
  EXPECT_EQ(small.map().size(), kept);
  EXPECT_TRUE(stayed_within(pool().pid(NodeKind::kServer, 0), kCapacity));
}

TEST_F(FullPool, GrowsAnIndexOnANearlyFullServer) {
  start(3, kCapacity);
  open();
  Table large(heap(), 20'000);
  const Keys filled = large.fill_pool(1);
  large.write({0, filled.end / 20}, kAbsent);
  heap().flush();
  Table tiny(heap(), 16);
  const Keys many{0, 8 * filled.end};
  ASSERT_TRUE(fits_eventually(tiny, many));
  const Keys more = tiny.fill_pool(1, many.end);
  tiny.push_out({0, more.end});
  EXPECT_EQ(tiny.tally({0, more.end}), all({0, more.end}, 1));
  for (std::size_t index = 0; index < 3; ++index) {
    EXPECT_LE(summary_of(index).used_bytes, kCapacity);
    EXPECT_TRUE(stayed_within(pool().pid(NodeKind::kServer, index), kCapacity));
  }
}

TEST_F(FullPool, OneFullServerMovesShardsAndFailsNoAllocation) {
  // The heap starts on two small servers, and can only be moved to the others.
  start(2, 16 * kMiB);
  open_with(kKeys);
  for (int i = 0; i < 3; ++i) pool().add_server({.capacity_bytes = 256 * kMiB});
  wait_for_servers(5);
  const Keys keys{0, 120'000};
  table().write(keys, 1);
  heap().flush();
  EXPECT_EQ(table().map().size(), keys.size());
}

using SpaceReturns = FullPool;

TEST_F(SpaceReturns, WhenAHeapIsDestroyed) {
  start_full();
  heap().destroy();
  open();
  EXPECT_EQ(table().read(0), kAbsent);
  EXPECT_TRUE(fits_eventually(table(), {0, keys().end * 9 / 10}));
}

TEST_F(SpaceReturns, WhenOwnersCrashWithCreditInHand) {
  start_full();
  heap().destroy();
  for (int round = 0; round < 8; ++round) {
    OtherOwner other(pool(), "client-" + std::to_string(round));
    other.run({"write 0 100 1", "flush"});
  }
  Heap second = open_heap({}, "second");
  Table table(second);
  EXPECT_TRUE(fits_eventually(table, {0, keys().end * 9 / 10}));
}

TEST_F(SpaceReturns, AfterFreesThoughAHotObjectNeverCoolsAndNobodyFlushes) {
  start(3);
  open();
  const Ptr<std::uint64_t> hot = heap().make<std::uint64_t>();
  const auto writer = repeat_in_background([&] {
    ++*hot.write();
    std::this_thread::yield();
  });
  std::vector<Ptr<std::string>> objects(2000);
  for (auto& object : objects) object = heap().make<std::string>(16 * kKiB, 'x');
  ASSERT_TRUE(eventually([&] { return pool().status().used_bytes > 40 * kMiB; }));
  for (const auto& object : objects) object.free();
  EXPECT_TRUE(eventually([&] { return pool().status().used_bytes < kMiB; }));
}

}  // namespace
}  // namespace farheap::faults
