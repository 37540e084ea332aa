// A container that met a loss is whole again, in the same opening, once the shards have returned.
#include <thread>
#include <vector>

#include "faults/lost_shards_test.hpp"

namespace farheap::faults {
namespace {

class ReturnedShards : public LostShardsTest {
 protected:
  static constexpr int kEntries = 2000;
  using Numbers = Cache<int, int>;

  /// Leaves the container as a crash does, with a summary that is not to be trusted, and opens it
  /// again while shards are lost.
  ObjectSpace crash_and_lose_shards(const ObjectSpace& space) {
    own_heap().flush();
    space.put("m", "");  // The checkpoint's mark.
    const std::uint64_t id = unwrap(space).id();
    own_heap().flush();
    forget_two_servers();
    reopen();
    return unwrap(own_heap().objects()).heap().open_space(id, "container");
  }
  void bring_back() {
    stage().heal();
    wait_until_whole();
    const runtime::LostShards& lost = unwrap(own_heap().objects()).heap().lost_shards();
    ASSERT_TRUE(eventually([&] { return !lost.any(); }));
    learn_of_loss(own_heap());  // A round trip, by whose end reads have heard too.
  }
};

TEST_F(ReturnedShards, AListIsCountedAndChanged) {
  const ObjectSpace before = space_of<List<int>>("list");
  for (int i = 0; i < kEntries; ++i) List<int>(before).push_back(i);
  List<int> list(crash_and_lose_shards(before));
  EXPECT_THROW(static_cast<void>(list.size()), DataLost);
  bring_back();
  list.push_back(kEntries);
  EXPECT_EQ(list.pop_front(), 0);
  EXPECT_EQ(list.size(), kEntries);
  EXPECT_EQ(std::ranges::distance(list.cbegin(), list.cend()), kEntries);
}

TEST_F(ReturnedShards, AnOrderedMapIsCountedWhileItChanges) {
  using Texts = OrderedMap<int, std::string>;
  const std::string value(500, 'v');
  const ObjectSpace before = space_of<Texts>("tree");
  for (int key = 0; key < kEntries; ++key) Texts(before).put(key, value);
  Texts tree(crash_and_lose_shards(before));
  EXPECT_THROW(static_cast<void>(tree.size()), DataLost);
  bring_back();
  tree.put(-1, value);
  std::jthread writer([&] {
    for (int key = 2; key <= kEntries; ++key) tree.put(-key, value);
  });
  EXPECT_GT(tree.size(), kEntries);
  writer.join();
  EXPECT_EQ(tree.size(), 2 * kEntries);
}

TEST_F(ReturnedShards, AnOrderedMapIsCountedWhileGroupsChangeIt) {
  constexpr int kMany = 50'000;  // Over the budget, so that a count takes many misses.
  using Texts = OrderedMap<int, std::string>;
  const std::string value(500, 'v');
  const ObjectSpace before = space_of<Texts>("tree");
  for (int key = 0; key < kMany; ++key) Texts(before).put(key, value);
  Texts tree(crash_and_lose_shards(before));
  bring_back();
  std::atomic<int> moved = 0;
  const std::jthread mover = repeat_in_background([&] {
    own_heap().atomically([&](Group& group) {
      group.erase(tree, moved % 2 == 0 ? 0 : -1);
      group.put(tree, moved % 2 == 0 ? -1 : 0, value);
    });
    ++moved;
  });
  ASSERT_TRUE(eventually([&] { return moved != 0; }));
  EXPECT_EQ(tree.size(), kMany);
}

TEST_F(ReturnedShards, ACacheIsCountedWhileItChanges) {
  const ObjectSpace before = space_of<Numbers>("cache");
  for (int key = 0; key < kEntries; ++key) Numbers(before, kMiB).put(key, key);
  Numbers cache(crash_and_lose_shards(before), kMiB);
  EXPECT_THROW(static_cast<void>(cache.size()), DataLost);
  bring_back();
  std::jthread writer([&] {
    for (int key = 0; key < kEntries; key += 2) cache.erase(key);
  });
  EXPECT_GE(cache.size(), kEntries / 2);
  writer.join();
  EXPECT_EQ(cache.size(), kEntries / 2);
  cache.clear();
  EXPECT_EQ(cache.used_bytes(), 0);
  for (int key = 0; key < kEntries; ++key) ASSERT_FALSE(cache.contains(key));
}

TEST_F(ReturnedShards, ACacheClearsTheEntriesThatWereLost) {
  const ObjectSpace before = space_of<Numbers>("cache");
  for (int key = 0; key < kEntries; ++key) Numbers(before, kMiB).put(key, key);
  own_heap().flush();
  reopen();
  Numbers cache(space_of<Numbers>("cache"), kMiB);
  ASSERT_EQ(cache.size(), kEntries);
  forget_two_servers();
  learn_of_loss(own_heap());
  cache.clear();
  EXPECT_THROW(own_heap().flush(), DataLost);
  bring_back();
  cache.clear();
  EXPECT_EQ(cache.size(), 0);
  for (int key = 0; key < kEntries; ++key) ASSERT_FALSE(cache.contains(key));
}

}  // namespace
}  // namespace farheap::faults
