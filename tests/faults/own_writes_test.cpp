// A flush reports the program's writes to lost shards, and not those that the library makes itself.
#include <array>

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
