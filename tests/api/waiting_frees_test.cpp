// The frees that wait for the end of a write guard stay within the budget.
#include "farheap/farheap.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

using WaitingFrees = PoolTest;

TEST_F(WaitingFrees, AreRefusedWhenTheirListWouldTakeAQuarterOfTheBudget) {
  constexpr int kMost = kSmallBudgetBytes / 4 / 32;
  Heap heap = Heap::open("test", {.runtime = Runtime({.budget_bytes = kSmallBudgetBytes})});
  auto other = heap.root<HashMap<int, int>>("other");
  auto owners = heap.root<HashMap<int, UniqueField<int>>>("owners");
  for (int key = 0; key <= kMost; ++key) owners.put(key, make_unique<int>(heap, key));
  const Ptr<int> first = owners.get(0)->get();
  const Ptr<int> last = owners.get(kMost)->get();

  auto guard = other.find_for_write(1);
  for (int key = 0; key < kMost; ++key) owners.erase(key);
  EXPECT_THROW(owners.erase(kMost), BudgetExceeded);
  guard.reset();
  heap.flush();

  EXPECT_THROW((void)first.read(), NotFound);
  EXPECT_NO_THROW((void)last.read());
  EXPECT_TRUE(owners.erase(kMost));
}

}  // namespace
}  // namespace farheap::testing
