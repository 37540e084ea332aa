// What a group's body may do besides its own calls, and how much it may take.
#include <malloc.h>

#include <barrier>
#include <string>

#include "base/pause_point.hpp"
#include "farheap/farheap.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::group_body {
namespace {

using GroupBodyTest = SmallHeapTest;

TEST_F(GroupBodyTest, TwoThatEachReadTheOthersObjectPlainlyBothEnd) {
  const std::array accounts{heap().make<int>(10), heap().make<int>(10)};
  std::barrier both_reading(2);
  on_threads(2, [&](unsigned own) {
    bool is_first_try = true;
    heap().atomically([&](Group& group) {
      const auto other = accounts[1 - own].read();
      if (std::exchange(is_first_try, false)) both_reading.arrive_and_wait();
      group.write(accounts[own]) += 1;
    });
  });
  EXPECT_EQ(accounts[0].load() + accounts[1].load(), 22);
}

TEST_F(GroupBodyTest, MayLoopOverAListMapThatIsNotResident) {
  auto map = heap().root<HashMap<int, int>>("map");
  auto lists = heap().root<ListMap<int, int>>("lists");
  for (int key = 0; key < 10; ++key) lists.push_back(key, 1);
  lists.evict(0);
  lists.push_back(1, 2);
  heap().atomically([&](Group& group) {
    group.put(map, 1, 100);
    std::uint64_t sum = 0;
    lists.for_each_key([&](int key) { sum += lists.count(key); });
    group.put(map, 10, static_cast<int>(sum + lists.size()));
  });
  EXPECT_EQ(map.get(10), 21);
  EXPECT_EQ(map.get(1), 100);
}

TEST_F(GroupBodyTest, AppendsToAListMapWithItsOtherWrites) {
  auto map = heap().root<HashMap<int, int>>("map");
  auto lists = heap().root<ListMap<int, int>>("lists");
  lists.push_back(1, 0);
  lists.push_back(3, 0);
  std::vector<int> expected{0};
  for (int i = 1; i < 400; ++i) expected.push_back(i);  // They fill several chunks.
  const auto add = [&](Group& group) {
    group.put(map, 1, 1);
    for (int i = 1; i < 400; ++i) group.push_back(lists, 1, i);
    group.push_back(lists, 2, 7);
    EXPECT_EQ(lists.get(1), expected);
    EXPECT_EQ(lists.count(2), 1);
    EXPECT_EQ(lists.size(), 2);  // It is no part of the group.
  };
  EXPECT_THROW(heap().atomically([&](Group& group) {
    add(group);
    throw std::range_error("given up");
  }),
               std::range_error);
  EXPECT_EQ(lists.count(1) + lists.count(2) + map.size(), 1);
  heap().atomically(add);
  lists.evict(1);
  EXPECT_EQ(lists.get(1), expected);
  EXPECT_EQ(lists.size(), 3);
}

TEST_F(GroupBodyTest, MayEvictAListThatItUses) {
  auto lists = heap().root<ListMap<int, int>>("lists");
  lists.append(1, std::vector<int>(400, 1));
  heap().atomically([&](Group& group) {
    lists.evict(1);
    EXPECT_EQ(lists.get(1).size(), 400);
    for (int i = 0; i < 200; ++i) group.push_back(lists, 1, 2);
    lists.evict(1);
  });
  EXPECT_EQ(lists.get(1).size(), 600);
}

TEST_F(GroupBodyTest, AValueThatGrowsStepByStepTakesLittleMemory) {
  auto map = heap().root<HashMap<int, std::string>>("map");
  const auto allocated = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  const std::size_t before = allocated();
  heap().atomically([&](Group& group) {
    for (int i = 0; i < 4000; ++i) {
      group.update(map, 1, [](std::string& text) { text += "12345678"; });
    }
    EXPECT_LT(allocated(), before + (std::size_t{8} << 20));
  });
  EXPECT_EQ(map.get(1)->size(), 32'000);
}

// The empty key and its empty value take no bytes, so the next key has their address.
TEST_F(GroupBodyTest, AnEmptyKeyDoesNotTakeTheRoomOfTheNext) {
  auto map = heap().root<HashMap<std::string, std::string>>("map");
  heap().atomically([&](Group& group) { group.put(map, "", ""), group.put(map, "b", "small"); });
  const std::string large = pattern(1, 900'000);
  PauseGate waits_for_room("group.released");
  std::jthread grower([&] {
    heap().atomically([&](Group& group) { group.put(map, "", ""), group.put(map, "b", large); });
  });
  waits_for_room.wait_until_reached();
  map.put("", "plain");
  waits_for_room.release();
  grower.join();
  EXPECT_EQ(map.get(""), "");
  EXPECT_TRUE(map.get("b") == large);
}

TEST_F(GroupBodyTest, ErasuresCountTowardItsLimit) {
  auto map = heap().root<HashMap<std::string, int>>("map");
  constexpr int kEntries = 1500;
  for (int i = 0; i < kEntries; ++i) map.put(pattern(i, 1000), i);
  const auto erase_all = [&](Group& group) {
    for (int i = 0; i < kEntries; ++i) group.erase(map, pattern(i, 1000));
  };
  EXPECT_THROW(heap().atomically(erase_all), InvalidArgument);
  EXPECT_EQ(map.size(), kEntries);
}

}  // namespace
}  // namespace farheap::testing::group_body
