// A large value takes no more of the budget, or of the stack, than it must.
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

}  // namespace
}  // namespace farheap::testing::large_values
