// Temporaries that begin or end in a group's body.
#include "farheap/hash_map.hpp"
#include "farheap/ordered_map.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/interface/open_heap.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::group_temporaries {
namespace {

template <class Map>
class GroupTemporaryTest : public SmallHeapTest {};
using Maps = ::testing::Types<HashMap<int, int>, OrderedMap<int, int>>;
TYPED_TEST_SUITE(GroupTemporaryTest, Maps);

TYPED_TEST(GroupTemporaryTest, OneThatEndsInTheBodyLeavesNothingToTheNext) {
  Heap& heap = this->heap();
  const runtime::Catalog& catalog = unwrap(heap.objects()).heap().catalog();
  const auto wait_for_recycler = [&] {
    while (!catalog.is_idle()) std::this_thread::yield();
  };
  std::optional<TypeParam> scratch = heap.temporary<TypeParam>();
  heap.atomically([&](Group& group) {
    if (!scratch) return;
    group.put(*scratch, 1, 42);
    scratch.reset();
    wait_for_recycler();
  });
  wait_for_recycler();
  EXPECT_FALSE(heap.temporary<TypeParam>().contains(1));
}

using GroupScratchTest = SmallHeapTest;

TEST_F(GroupScratchTest, TheBodyCanMakeOneThoughNoneIsRecycled) {
  const auto stored = heap().atomically([&](Group& group) {
    auto scratch = heap().temporary<HashMap<int, int>>();
    group.put(scratch, 1, 42);
    return group.get(scratch, 1);
  });
  EXPECT_EQ(stored, 42);
}

}  // namespace
}  // namespace farheap::testing::group_temporaries
