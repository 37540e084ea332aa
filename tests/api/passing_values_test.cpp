// Moves and views that the standard containers allow lose nothing here either.
#include <ranges>
#include <string>
#include <type_traits>
#include <utility>

#include "farheap/farheap.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::passing_values {
namespace {

using PassingValuesTest = SmallHeapTest;
using Texts = OrderedMap<std::string, std::string>;

TEST_F(PassingValuesTest, ViewsOfAMapsKeysAndValuesGiveConstantsThatLast) {
  auto map = heap().root<Texts>("map");
  map.put("key", "value");
  using Values = decltype(map | std::views::values);
  static_assert(std::is_same_v<std::ranges::range_reference_t<Values>, const std::string&>);
  std::string keys;
  for (const std::string_view key : map | std::views::keys) keys += key;
  EXPECT_EQ(keys, "key");
}

TEST_F(PassingValuesTest, AnAssignmentThatThrowsLeavesTheMovedValue) {
  auto map = heap().root<Texts>("map");
  std::string too_long(kMaxOrderedValueBytes + 1, 'x');
  EXPECT_THROW(map["key"] = std::move(too_long), InvalidArgument);
  // NOLINTBEGIN(bugprone-use-after-move)
  EXPECT_THROW(map.try_emplace("key", std::move(too_long)), InvalidArgument);
  EXPECT_EQ(too_long.size(), kMaxOrderedValueBytes + 1);
  // NOLINTEND(bugprone-use-after-move)
}

TEST_F(PassingValuesTest, AQuerysResultCannotTakeARootFramesPlace) {
  auto frame = heap().root<DataFrame>("frame");
  EXPECT_THROW(frame = heap().temporary<DataFrame>(), UsageError);
}

TEST_F(PassingValuesTest, AMigrationThatMovesTheOldHandleIsRefused) {
  heap().root<Texts>("map").put("key", "value");
  const auto move_handle = [](Texts& old, Texts& fresh) { fresh = std::move(old); };
  EXPECT_THROW((migrate_root<Texts, Texts>(heap(), "map", 1, move_handle)), UsageError);
  EXPECT_EQ(heap().root<Texts>("map").get("key"), "value");
}

}  // namespace
}  // namespace farheap::testing::passing_values
