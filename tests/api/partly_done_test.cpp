// A call that has made some of its steps says how many, in an error that no retry takes for its
// own.
#include <array>
#include <span>

#include "farheap/farheap.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::partly_done {
namespace {

using PartlyDoneTest = SmallHeapTest;

TEST_F(PartlyDoneTest, ARetryGoesOnFromTheStepThatFailed) {
  auto map = heap().root<HashMap<int, int>>("map");
  const std::array keys{1, 2, 3, 4};
  int calls = 0;
  const auto increment = [&](std::size_t, int& value) {
    if (++calls == 3) throw Unavailable("as if the pool were down");
    ++value;
  };
  for (std::span<const int> left(keys); !left.empty();) {
    try {
      map.update_many(left, increment);
      left = {};
    } catch (const Unavailable&) {  // NOLINT(bugprone-empty-catch): it is repeated.
    } catch (const PartlyDone& error) {
      left = left.subspan(error.steps());
    }
  }
  for (const int key : keys) EXPECT_EQ(map.get(key), 1);
}

TEST_F(PartlyDoneTest, AnotherHeapsHandoverAfterAStepIsNotSafeToRepeat) {
  auto numbers = heap().root<HashMap<int, int>>("handed");
  for (const int key : {1, 2}) numbers.put(key, 0);
  bool is_first = true;
  const auto reads_another_heap = [&](const auto& /*entry*/) {
    if (!std::exchange(is_first, false)) throw HandedOver("the other heap was handed over");
    return true;
  };
  EXPECT_THROW(numbers.erase_if(reads_another_heap), PartlyDone);
}

}  // namespace
}  // namespace farheap::testing::partly_done
