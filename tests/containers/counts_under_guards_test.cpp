// A map is counted while the caller is writing another container.
#include "farheap/hash_map.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::counts_under_guards {
namespace {

using CountsUnderGuardsTest = SmallHeapTest;
using Map = HashMap<int, std::uint64_t>;

TEST_F(CountsUnderGuardsTest, AMapThatIsNotResidentIsCountedInAnothersUpdate) {
  heap().root<Map>("users").put(-1, 0);
  close_heap();
  auto users = heap().root<Map>("users");
  auto stats = heap().root<Map>("stats");
  for (const int added : {1, 30'000}) {  // The second is more than a map lists of its dirty keys.
    for (int user = 0; user < added; ++user) users.put(user, 0);
    stats.update(0, [&](std::uint64_t& count) { count = users.size(); });
    EXPECT_EQ(stats.get(0), added + 1);
  }
  users.put(0, 1);
  EXPECT_THROW(users.update(0, [&](std::uint64_t& count) { count = users.size(); }), UsageError);
  EXPECT_EQ(users.size(), 30'001U);
}

}  // namespace
}  // namespace farheap::testing::counts_under_guards
