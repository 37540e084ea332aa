// A large value takes no more of the budget, or of the stack, than it must.
#include <array>
#include <cstdint>
#include <string>

#include "farheap/farheap.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::large_values {
namespace {

using LargeValuesTest = PoolTest;

Heap open_heap() { return Heap::open("test", {.runtime = Runtime({.budget_bytes = 32 << 20})}); }

struct Document {
  int version = 0;
  std::string text;
};

TEST_F(LargeValuesTest, AnAssignmentNeedsRoomForOneValue) {
  Heap heap = open_heap();
  auto documents = heap.root<HashMap<int, Document>>("documents");
  for (int version = 0; version < 2; ++version) {
    const Document next{version, std::string((18 << 20) + (version * 100'000), 'x')};
    documents[1] = next;
  }
  EXPECT_EQ(documents.get(1).value().version, 1);
}

/// It is larger than a task's stack.
struct Counts {
  std::array<std::uint64_t, 131'072> of;
};

TEST_F(LargeValuesTest, ACallThatReturnsNoValuePutsNoneOnTheStack) {
  Heap heap = open_heap();
  const auto count = [](Counts& counts) { return ++counts.of.back(); };
  TaskGroup tasks;
  tasks.spawn([&] {
    const Ptr<Counts> root = heap.root<Counts>("counts");
    EXPECT_EQ(root.update(count), 1);
    EXPECT_EQ(heap.make<Counts>().update(count), 1);
    auto map = heap.root<HashMap<int, Counts>>("map");
    EXPECT_EQ(map.update(1, count), 1);
    heap.atomically([&](Group& group) {
      EXPECT_EQ(group.update(root, count), 2);
      EXPECT_EQ(group.update(map, 1, count), 2);
      EXPECT_EQ(group.update(group.make<Counts>(), count), 1);
    });
    const auto first = map.begin();
    EXPECT_EQ(first->second.of.back(), 2);
    auto vector = heap.root<Vector<Counts>>("vector");
    vector.push_back(first->second);
    EXPECT_EQ(vector.update(0, count), 3);
  });
  tasks.wait();
}

}  // namespace
}  // namespace farheap::testing::large_values
