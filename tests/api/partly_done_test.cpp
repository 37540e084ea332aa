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

}  // namespace
}  // namespace farheap::testing::partly_done
