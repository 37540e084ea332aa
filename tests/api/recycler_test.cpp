// A flush waits for the objects of ended temporaries, so giving those up takes the least work.
#include "runtime/catalog/recycler.hpp"

#include "farheap/hash_map.hpp"
#include "runtime/heap/core_heap.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::recycling {
namespace {

using RecyclerTest = SmallHeapTest;

TEST_F(RecyclerTest, AllGiveUpTheirObjectsBeforeAnyIsEmptied) {
  std::vector<std::function<void()>> workers;
  std::string steps;
  runtime::Recycler recycler(
      [&](std::function<void()> work) { workers.push_back(std::move(work)); },
      [&](runtime::Space&) { steps += 'd'; }, [&](runtime::Space&) { steps += 'e'; });
  runtime::CoreSpace& any = runtime::core_of(heap().objects());
  for (const bool owns_objects : {false, true, true}) recycler.add(any, owns_objects);
  for (const auto& work : workers) work();
  EXPECT_EQ(steps, "ddeee");
  EXPECT_EQ(recycler.take_all().size(), 3U);
}

TEST_F(RecyclerTest, TheSearchForOwnersSkipsJustTheShardsThatWereNeverUsed) {
  for (const int keys : {1, 1000}) {
    auto map = heap().temporary<HashMap<int, int>>();
    for (int key = 0; key < keys; ++key) map.put(key, key);
    map.ref(0).evict();
    runtime::CoreSpace& space = runtime::core_of(map.space());
    space.scan_only_used_shards(true);
    std::uint32_t asked = 0;
    for (protocol::ShardIndex shard = 0; shard < space.heap().shard_count(); ++shard) {
      asked += space.may_skip_in_scan(shard) ? 0 : 1;
    }
    EXPECT_EQ(asked, keys == 1 ? 1 : space.heap().shard_count());
    EXPECT_EQ(std::ranges::distance(map), keys);
    space.scan_only_used_shards(false);
  }
}

}  // namespace
}  // namespace farheap::testing::recycling
