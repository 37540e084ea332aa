// A fetch that cannot start holds up no other of its batch.
#include <atomic>
#include <new>
#include <vector>

#include "base/pause_point.hpp"
#include "farheap/hash_map.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

using UnstartedFetchTest = SmallHeapTest;

TEST_F(UnstartedFetchTest, EveryKeyOfABatchCanBeReadAfterTheIndexFailsToGrow) {
  const std::vector keys{1, 2, 3, 4, 5};
  for (const int key : keys) heap().root<HashMap<int, int>>("map").put(key, -key);
  close_heap();
  const auto map = heap().root<HashMap<int, int>>("map");
  std::atomic<int> claims{0};
  const PauseAction fail("fetch.claiming", [&, caller = std::this_thread::get_id()] {
    if (std::this_thread::get_id() == caller && ++claims == 3) throw std::bad_alloc();
  });
  EXPECT_NO_THROW(map.prefetch(keys));
  ASSERT_GE(claims, 3);
  for (const int key : keys) EXPECT_EQ(map.get(key), -key);
}

}  // namespace
}  // namespace farheap::testing
