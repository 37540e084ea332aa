// A heap's format is saved, and covers every record in the heap.
#include "farheap/list.hpp"
#include "farheap/vector.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/interface/open_heap.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::heap_format {
namespace {

class HeapFormatTest : public SmallHeapTest {
 protected:
  runtime::OpenHeap& inside() { return unwrap(heap().objects()).heap(); }
  ObjectSpace settings() { return inside().open_space(0, ""); }
  std::string format() { return std::string(settings().read("format").bytes()); }
};

TEST_F(HeapFormatTest, AHeapWhoseFirstOwnerSavedNoneKeepsItsPointersInAnImport) {
  constexpr std::uint64_t kPointerId = 77;
  const ObjectId id = heap().make<int>(42).id();
  settings().erase("format");
  close_heap();
  EXPECT_EQ(format(), "2");

  settings().erase("format");
  inside().catalog().adopt_pointers(kPointerId);
  close_heap();
  heap();
  EXPECT_EQ(Ptr<int>(ObjectId{kPointerId, id.number}).load(), 42);
}

TEST_F(HeapFormatTest, OnlyASortThatStreamsItsCopyRaisesIt) {
  auto numbers = heap().root<Vector<int>>("numbers");
  auto texts = heap().root<Vector<std::string>>("texts");
  for (int i = 9; i > 0; --i) {
    numbers.push_back(i);
    texts.push_back(std::to_string(i));
  }
  numbers.sort();
  EXPECT_EQ(format(), "2");
  texts.sort();
  EXPECT_EQ(format(), "3");
}

TEST_F(HeapFormatTest, AListRaisesItOnlyWhenItsLinksNoLongerSayEnough) {
  auto list = heap().root<List<int>>("list");
  for (int i = 0; i < 3; ++i) list.push_back(i);
  list.pop_front();
  heap().temporary<List<int>>().push_front(1);
  EXPECT_EQ(format(), "2");
  list.push_front(0);
  EXPECT_EQ(format(), "7");
}

}  // namespace
}  // namespace farheap::testing::heap_format
