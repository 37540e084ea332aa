// A call that breaks a rule throws `UsageError`, and changes nothing.
#include <gmock/gmock.h>

#include "support/one_of_each.hpp"
#include "support/small_heap.hpp"

// NOLINTBEGIN(bugprone-use-after-move)
namespace farheap::testing {
namespace {

using MisuseTest = SmallHeapTest;
using SmallMap = HashMap<int, int>;

TEST_F(MisuseTest, ARootThatCannotBeRemovedUnderAGuardStaysWhole) {
  auto map = heap().root<SmallMap>("map");
  const Ptr<int> single = heap().root<int>("single");
  map.put(1, 1);
  {
    const auto guard = single.write();
    EXPECT_THROW(heap().remove_root("map"), UsageError);
    EXPECT_THROW(heap().remove_root("single"), UsageError);
  }
  {
    const auto entry = map.find(1);
    const auto value = single.read();
    EXPECT_THROW(heap().remove_root("map"), UsageError);
    EXPECT_THROW(heap().remove_root("single"), UsageError);
  }
  map.put(2, 2);
  single.store(3);
  close_heap();
  EXPECT_THAT(heap().root_names(), ::testing::ElementsAre("map", "single"));
  EXPECT_EQ(heap().root<SmallMap>("map").size(), 2U);
  EXPECT_EQ(heap().root<int>("single").load(), 3);
}

TEST_F(MisuseTest, EmptyPinsAndGuardsThrow) {
  auto map = heap().root<SmallMap>("map");
  map.put(1, 1);
  const std::string key("\1\0\0\0", sizeof(int));
  std::array<WritePin, 3> pins;
  pins[0] = map.space().write(key);
  pins[1] = std::move(pins[0]);
  pins[1].reset();
  for (WritePin& pin : pins) {
    EXPECT_THROW(pin.erase(), UsageError);
    EXPECT_THROW(pin.erase_last(), UsageError);
    EXPECT_THROW(pin.save_first(), UsageError);
    EXPECT_THROW(pin.assign("four"), UsageError);
    EXPECT_THROW(pin.resize(4), UsageError);
    EXPECT_TRUE(pin.bytes().empty());
  }
  EXPECT_THROW(*map.find(2), UsageError);
  EXPECT_THROW(*map.find_for_write(2), UsageError);
  EXPECT_THROW(*ReadGuard<std::string>(), UsageError);
  EXPECT_THROW(WriteGuard<int>().assign(1), UsageError);
  EXPECT_EQ(map.get(1), 1);
}

TEST_F(MisuseTest, EmptyHandlesThrow) {
  EXPECT_THROW(ObjectSpace().read("key"), UsageError);
  EXPECT_THROW(ObjectSpace().put("key", "value"), UsageError);
  EXPECT_THROW(Vector<int>{ObjectSpace()}, UsageError);

  OneOfEach handles(heap());
  ObjectScan scan = handles.map.space().scan();
  Runtime runtime({.budget_bytes = kSmallBudgetBytes});
  auto frame = heap().temporary<DataFrame>();
  const auto moved =
      std::tuple(std::move(handles), std::move(scan), std::move(runtime), std::move(frame));
  EXPECT_THROW(handles.map.get(1), UsageError);
  EXPECT_THROW(handles.map.size(), UsageError);
  EXPECT_THROW(handles.vector.at(0), UsageError);
  EXPECT_THROW(handles.queue.pop_front(), UsageError);
  EXPECT_THROW(handles.cache.get(1), UsageError);
  EXPECT_THROW(handles.list.push_back(1), UsageError);
  EXPECT_THROW(frame.schema(), UsageError);
  EXPECT_THROW(scan.next(), UsageError);
  EXPECT_THROW(runtime.budget_bytes(), UsageError);
  EXPECT_THROW(Heap::open("other", {.runtime = runtime}), UsageError);
}

TEST_F(MisuseTest, EveryHandleThrowsOnceItsHeapHasClosed) {
  OneOfEach handles(heap());
  heap().close();
  EXPECT_TRUE(handles.all_throw<UsageError>());
}

}  // namespace
}  // namespace farheap::testing
// NOLINTEND(bugprone-use-after-move)
