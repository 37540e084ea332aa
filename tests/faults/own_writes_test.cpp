// A flush reports the program's writes to lost shards, and not those that the library makes itself.
#include <array>
#include <atomic>
#include <memory>

#include "base/pause_point.hpp"
#include "faults/lost_shards_test.hpp"

namespace farheap::faults {
namespace {

using OwnWritesToLostShards = LostShardsTest;

TEST_F(OwnWritesToLostShards, TheErasureOfDeadChunksFailsNoFlush) {
  constexpr int kPages = 400;
  auto queue = own_heap().root<Queue<std::array<char, 2000>>>("queue");
  for (int i = 0; i < kPages; ++i) queue.push_back({});
  own_heap().flush();
  lose_shards();
  for (int i = 0; i < kPages; ++i) queue.pop_front();
  EXPECT_NO_THROW(own_heap().flush());
}

TEST_F(OwnWritesToLostShards, ATemporaryFailsNoFlush) {
  auto temporary = own_heap().temporary<HashMap<int, int>>();
  for (int key = 0; key < 100; ++key) temporary.put(key, key);
  lose_shards();
  for (int key = 0; key < 100; ++key) temporary.ref(key).evict();
  EXPECT_NO_THROW(own_heap().flush());
}

TEST_F(OwnWritesToLostShards, TheHotKeysOfAHandoverFailNoFlush) {
  auto map = own_heap().root<HashMap<int, int>>("map");
  for (int key = 0; key < 100; ++key) map.put(key, key);
  own_heap().flush();
  lose_shards();
  const auto is_loaded = std::make_shared<std::atomic<bool>>();
  const PauseAction note("hot_keys.loaded", [=] { *is_loaded = true; });
  Heap next = open_heap({.ask_for_handover = true, .wait_for_owner = 5min});
  ASSERT_TRUE(eventually([&] { return is_loaded->load(); }));
  EXPECT_NO_THROW(next.flush());
  close_own_heap();
}

TEST_F(OwnWritesToLostShards, AHandoverHidesNoneOfThePrograms) {
  auto map = own_heap().root<HashMap<int, int>>("map");
  for (int key = 0; key < 100; ++key) map.put(key, key);
  own_heap().flush();
  lose_shards();
  for (int key = 0; key < 100; ++key) map.put(key, -1);
  const Heap next = open_heap({.ask_for_handover = true, .wait_for_owner = 5min});
  EXPECT_THROW(close_own_heap(), DataLost);
}

TEST_F(OwnWritesToLostShards, HideNoneOfThePrograms) {
  auto temporary = own_heap().temporary<HashMap<int, int>>();
  auto map = own_heap().root<HashMap<int, int>>("map");
  lose_shards();
  for (int key = 0; key < 100; ++key) {
    map.put(key, key);
    temporary.put(key, key);
  }
  meets_loss([&] { map.size(); });
  meets_loss([&] { temporary.size(); });
  EXPECT_THROW(own_heap().flush(), DataLost);
}

}  // namespace
}  // namespace farheap::faults
