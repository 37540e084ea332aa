// Calls on a whole map, made under another container's write guard.
#include "farheap/hash_map.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

using GuardedCountTest = SmallHeapTest;

TEST_F(GuardedCountTest, IsRefusedThoughTheMapIsWhollyResident) {
  auto users = heap().root<HashMap<int, int>>("users");
  auto totals = heap().root<HashMap<int, int>>("totals");
  users.put(1, 1);
  totals.update(0, [&](int& /*total*/) {
    EXPECT_THROW(users.size(), UsageError);
    EXPECT_THROW(static_cast<void>(users.empty()), UsageError);
    EXPECT_THROW(users.begin(), UsageError);
  });
  EXPECT_EQ(users.size(), 1U);
}

}  // namespace
}  // namespace farheap::testing
