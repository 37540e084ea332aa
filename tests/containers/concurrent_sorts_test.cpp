// Sorts that run at once, each on a sequence of its own.
#include <algorithm>
#include <latch>

#include "farheap/vector.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::concurrent_sorts {
namespace {

using ConcurrentSortsTest = SmallHeapTest;

// A sort first compares when it has reserved its whole share, and here waits for all the others.
TEST_F(ConcurrentSortsTest, ShareTheBudget) {
  constexpr unsigned kSorts = 9;
  using Item = std::array<std::uint64_t, 32>;
  std::vector<Item> items(kSmallBudgetBytes / 8 / sizeof(Item));
  for (std::size_t i = 0; i < items.size(); ++i) items[i][0] = items.size() - i;
  std::vector<Vector<Item>> parts;
  while (parts.size() < kSorts) parts.emplace_back(heap().temporary<Vector<Item>>()).append(items);
  std::latch comparing(kSorts);
  on_threads(kSorts, [&](unsigned part) {
    bool has_arrived = false;
    const auto less = [&](const Item& a, const Item& b) {
      if (!std::exchange(has_arrived, true)) comparing.arrive_and_wait();
      return a < b;
    };
    EXPECT_NO_THROW(parts[part].sort(less));
    if (!has_arrived) comparing.count_down();
    EXPECT_TRUE(std::ranges::is_sorted(std::as_const(parts[part])));
  });
}

}  // namespace
}  // namespace farheap::testing::concurrent_sorts
