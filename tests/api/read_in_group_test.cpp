// A plain read in a group's body takes part in the group, or throws.
#include <optional>
#include <string>

#include "base/pause_point.hpp"
#include "farheap/farheap.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::read_in_group {
namespace {

using ReadInGroupTest = SmallHeapTest;

TEST_F(ReadInGroupTest, SeesTheGroupsOwnWrites) {
  auto hashed = heap().root<HashMap<int, int>>("hashed");
  auto ordered = heap().root<OrderedMap<int, int>>("ordered");
  const auto freed = heap().make<int>(1);
  hashed.put(1, 1), hashed.put(2, 2), ordered.put(1, 1);
  heap().atomically([&](Group& group) {
    group.put(hashed, 1, 10), group.erase(hashed, 2), group.put(ordered, 1, 20), group.free(freed);
    const auto made = group.make<int>(30);
    EXPECT_EQ(hashed.get(1), 10);
    EXPECT_EQ(hashed.ref(1).load(), 10);
    EXPECT_EQ(read_part(hashed, 1, 0, 1), "\x0A");
    EXPECT_FALSE(hashed.contains(2));
    EXPECT_EQ(ordered.get(1), 20);
    EXPECT_FALSE(freed.exists());
    EXPECT_EQ(made.load(), 30);
    const auto before = hashed.find(1);
    group.put(hashed, 1, 11);
    EXPECT_EQ(*before, 10);
  });
  EXPECT_EQ(hashed.get(1), 11);
}

TEST_F(ReadInGroupTest, StartsTheBodyAgainIfWhatItSawChanges) {
  auto map = heap().root<HashMap<int, int>>("map");
  map.put(1, 1), map.put(2, 0);
  map.ref(2).evict();
  PauseGate missed("group.released");
  std::jthread copier(
      [&] { heap().atomically([&](Group& group) { group.put(map, 2, map.get(1).value_or(0)); }); });
  missed.wait_until_reached();
  map.put(1, 7);
  missed.release();
  copier.join();
  EXPECT_EQ(map.get(2), 7);
}

TEST_F(ReadInGroupTest, ThrowsNothingThroughItsReaderToStartAgain) {
  auto map = heap().root<HashMap<int, int>>("map");
  map.put(1, 1), map.put(2, 10);
  map.ref(2).evict();
  const auto sum = [&]() noexcept { return map.get(1).value_or(0) + map.get(2).value_or(0); };
  PauseGate missed("group.released");
  std::jthread reader([&] {
    EXPECT_EQ(heap().atomically([&](Group& group) { return group.get(map, 1) ? sum() : 0; }), 17);
  });
  missed.wait_until_reached();
  map.put(1, 7);
  missed.release();
}

TEST_F(ReadInGroupTest, AGuardMayOutlastTheBody) {
  auto map = heap().root<HashMap<int, int>>("map");
  const auto guard = heap().atomically([&](Group& group) {
    group.put(map, 1, 5);
    return map.find(1);
  });
  for (int key = 2; key < 1000; ++key) map.put(key, key);
  ASSERT_TRUE(guard);
  EXPECT_EQ(*guard, 5);
}

TEST_F(ReadInGroupTest, AReadOfAWholeMapIsRefused) {
  const auto hashed = heap().root<HashMap<int, int>>("hashed");
  const auto ordered = heap().root<OrderedMap<int, int>>("ordered");
  Heap other = open_small_heap("other");
  const auto elsewhere = other.root<OrderedMap<int, int>>("ordered");
  heap().atomically([&](Group&) {
    EXPECT_THROW(hashed.size(), UsageError);
    EXPECT_THROW((void)hashed.empty(), UsageError);
    EXPECT_THROW(hashed.begin(), UsageError);
    EXPECT_THROW(ordered.size(), UsageError);
    EXPECT_THROW(ordered.lower_bound(1), UsageError);
    EXPECT_EQ(elsewhere.size(), 0);
    EXPECT_EQ(elsewhere.get(1), std::nullopt);
  });
}

TEST_F(ReadInGroupTest, AnAbsentKeyIsNotAnEmptyOptional) {
  const auto map = heap().root<HashMap<int, std::optional<int>>>("map");
  EXPECT_FALSE(heap().atomically([&](Group& group) { return group.get(map, 1).has_value(); }));
}

}  // namespace
}  // namespace farheap::testing::read_in_group
