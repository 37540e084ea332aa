// clear() means the same at any size, beside guards and groups. size() sees whole groups.
#include <atomic>
#include <future>
#include <stdexcept>

#include "base/pause_point.hpp"
#include "farheap/farheap.hpp"
#include "farheap/remote.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::clear_meaning {
namespace {

using namespace std::chrono_literals;
using Numbers = HashMap<int, int>;

class ClearAtAnySizeTest : public SmallHeapTest, public ::testing::WithParamInterface<int> {
 protected:
  Numbers filled() {
    Numbers map = heap().root<Numbers>("map");
    for (int key = 0; key < GetParam(); ++key) map.put(key, 1);
    heap().flush();
    return map;
  }
  Numbers reopened() {
    close_heap();
    return heap().root<Numbers>("map");
  }
  static void clear_elsewhere(Numbers& map) {
    std::async(std::launch::async, [&] { map.clear(); }).get();
  }
};

INSTANTIATE_TEST_SUITE_P(Entries, ClearAtAnySizeTest, ::testing::Values(100, 10'000));

TEST_P(ClearAtAnySizeTest, IsRefusedInAGroupsBody) {
  Numbers map = filled();
  EXPECT_THROW(heap().atomically([&](Group&) { map.clear(); }), UsageError);
  heap().atomically([&](Group&) {
    const int key = 1;
    EXPECT_FALSE(map.space().write_if_local({reinterpret_cast<const char*>(&key), sizeof key}));
  });
  EXPECT_EQ(reopened().size(), GetParam());
}

TEST_P(ClearAtAnySizeTest, ALaterWriteIsKeptThoughItsThreadHasAReadGuardFromBefore) {
  Numbers map = filled();
  map.put(6, 2);
  {
    const std::array guards{map.find(5), map.find(6), map.find(7)};
    clear_elsewhere(map);
    EXPECT_EQ(*guards[0], 1);
    EXPECT_FALSE(map.contains(5));
    map.put(5, 77);
    map.update(6, [](int& count) { count += 10; });
    EXPECT_FALSE(map.erase(7));
    EXPECT_EQ(*guards[2], 1);
    EXPECT_EQ(map.size(), 2);
  }
  map = reopened();
  EXPECT_EQ(map.get(5), 77);
  EXPECT_EQ(map.get(6), 10);
  EXPECT_EQ(map.size(), 2);
}

TEST_P(ClearAtAnySizeTest, WorksUnderTheCallersOwnGuards) {
  Numbers map = filled();
  {
    const auto reading = map.find(50);
    auto writing = map.find_for_write(60);
    map.clear();
    EXPECT_EQ(*reading, 1);
    *writing = 2;
  }
  EXPECT_TRUE(map.empty());
  EXPECT_EQ(reopened().size(), 0);
}

using SizeUnderGuardTest = SmallHeapTest;

TEST_F(SizeUnderGuardTest, DoesNotWaitForAnotherThreadsSave) {
  heap().root<Numbers>("map").put(0, 0);
  close_heap();
  Numbers map = heap().root<Numbers>("map");
  const auto count = heap().root<std::uint64_t>("count");
  const auto record_size = [&] { count.update([&](std::uint64_t& size) { size = map.size(); }); };
  map.put(1, 0);
  {
    PauseGate saving("container.saving");
    const std::jthread other([&] { EXPECT_EQ(map.size(), 2); });
    saving.wait_until_reached();
    EXPECT_THROW(record_size(), UsageError);
    saving.release();
  }
  EXPECT_THROW(record_size(), UsageError);
  EXPECT_EQ(map.size(), 2);
}

using ClearOfOwnersTest = SmallHeapTest;

TEST_F(ClearOfOwnersTest, IsRefusedWholeUnderTheCallersOwnGuard) {
  constexpr int kEntries = 20;
  auto map = heap().root<HashMap<int, UniqueField<int>>>("map");
  for (int key = 0; key < kEntries; ++key) map.put(key, make_unique<int>(heap(), key));
  for (const int key : {3, 7}) {  // At most one is the first to be visited.
    {
      const auto reading = map.find(key);
      ASSERT_THROW(map.clear(), UsageError);
      EXPECT_EQ(map.size(), kEntries);
    }
    const auto writing = map.find_for_write(key);
    ASSERT_THROW(map.clear(), UsageError);
  }
  EXPECT_EQ(map.size(), kEntries);

  const UniquePtr<int> other = make_unique<int>(heap(), 0);
  const auto elsewhere = other.read();
  map.clear();
  EXPECT_TRUE(map.empty());
}

TEST_P(ClearAtAnySizeTest, ManyUnderAGuardNeedNoPool) {
  start_pool({.servers = 2});
  Numbers map = filled();
  pool().pause(cluster::NodeKind::kServer, 0);
  for (int round = 0; round < 100; ++round) {
    map.put(-round, round);
    const auto guard = map.find(-round);
    map.clear();
    ASSERT_TRUE(map.empty());
  }
  map.put(1, 3);
  pool().resume(cluster::NodeKind::kServer, 0);
  EXPECT_EQ(reopened().size(), 1);
}

TEST_P(ClearAtAnySizeTest, AGroupThatItOvertakesStartsAgain) {
  for (const bool after_last_use : {false, true}) {
    Numbers map = filled();
    bool cleared = false;
    heap().atomically([&](Group& group) {
      int first = 0;
      for (int key = 0; key < 100; ++key) {
        const int count = group.update(map, key, [](int& value) { return ++value; });
        if (key == 0) first = count;
        EXPECT_EQ(count, first) << "the body saw a mix of states";
        if (key == (after_last_use ? 99 : 80) && !std::exchange(cleared, true))
          clear_elsewhere(map);
      }
    });
    map = reopened();
    EXPECT_EQ(map.size(), 100);
    EXPECT_EQ(map.get(0), 1);
    EXPECT_EQ(map.get(99), 1);
  }
}

/// A map that is not wholly resident has been cleared, and a paused server keeps that from the
/// pool.
class UnsavedClearTest : public SmallHeapTest {
 protected:
  using Texts = HashMap<int, std::string>;
  static constexpr int kKeys = 200;

  cluster::ClusterOptions pool_options() const override { return {.servers = 2}; }
  void SetUp() override {
    SmallHeapTest::SetUp();
    heap() = Heap::open("short",
                        {.timeout = 2s, .runtime = Runtime({.budget_bytes = kSmallBudgetBytes})});
    std::array maps{heap().root<Texts>("first"), heap().root<Texts>("second")};
    heap().root<Texts>("filler");
    for (Texts& map : maps) {
      for (int key = 0; key < kKeys; ++key) map.put(key, "old");
      map.ref(0).evict();
    }
    heap().flush();
    pool().pause(cluster::NodeKind::kServer, 0);
    for (Texts& map : maps) map.clear();  // The second drop waits here for the first.
  }
  void TearDown() override {
    pool().resume(cluster::NodeKind::kServer, 0);
    SmallHeapTest::TearDown();
  }
};

TEST_F(UnsavedClearTest, EvictingAKeyThatWasSeenGoneWaitsForIt) {
  Texts map = heap().root<Texts>("second");
  EXPECT_FALSE(map.contains(0));
  EXPECT_THROW(map.ref(0).evict(), Unavailable);
}

TEST_F(UnsavedClearTest, AnAgentSeesItThoughTheBudgetIsFull) {
  Texts map = heap().root<Texts>("second");
  Texts filler = heap().root<Texts>("filler");
  const auto fill = [&] {
    for (int key = 0; key < 100'000; ++key) filler.put(key, std::string(200, 'x'));
  };
  ASSERT_THROW(fill(), Unavailable);
  for (int key = 0; key < kKeys; ++key) {
    ASSERT_FALSE(map.get(key));
    ASSERT_FALSE(read_part(map, key, 0, 3));
  }
}

using SizeBesideGroupsTest = SmallHeapTest;

TEST_F(SizeBesideGroupsTest, NeverShowsAPartOfOne) {
  Numbers map = heap().root<Numbers>("map");
  map.put(0, 0);
  PauseGate half_applied("group.applied_one");
  const std::jthread mover([&] {
    heap().atomically([&](Group& group) {
      group.erase(map, 0);
      group.put(map, 1, 0);
    });
  });
  half_applied.wait_until_reached();
  auto size = std::async(std::launch::async, [&] { return map.size(); });
  auto empty = std::async(std::launch::async, [&] { return map.empty(); });
  size.wait_for(50ms);
  half_applied.release();
  EXPECT_EQ(size.get(), 1);
  EXPECT_FALSE(empty.get());
}

TEST_F(SizeBesideGroupsTest, NorDoesOneThatThePoolCounts) {
  constexpr int kEntries = 64;
  for (int key = 0; key < kEntries; ++key) heap().root<Numbers>("map").put(key, 0);
  close_heap();
  Numbers map = heap().root<Numbers>("map");
  std::atomic<int> moves{0};
  const std::jthread mover([&](const std::stop_token& stop) {
    for (int first = 0; !stop.stop_requested(); first += kEntries, ++moves) {
      heap().atomically([&](Group& group) {
        for (int key = first; key < first + kEntries; ++key) {
          group.erase(map, key);
          group.put(map, key + kEntries, 0);
        }
      });
    }
  });
  for (int round = 0; round < 300 || moves < 20; ++round) ASSERT_EQ(map.size(), kEntries);
}

}  // namespace
}  // namespace farheap::testing::clear_meaning
