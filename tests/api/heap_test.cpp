// Opening heaps and roots.
#include <gmock/gmock.h>

#include "farheap/hash_map.hpp"
#include "runtime/interface/open_heap.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

using HeapTest = SmallHeapTest;
using Numbers = HashMap<std::uint64_t, std::uint64_t>;

TEST_F(HeapTest, ARootKeepsItsTypeAndItsOwnEntries) {
  heap().root<Numbers>("a").put(1, 10);
  heap().root<Numbers>("b").put(1, 20);
  heap().root<std::uint64_t>("single").store(7UL);
  for (int opening = 0; opening < 2; ++opening) {
    EXPECT_THROW((heap().root<HashMap<std::uint64_t, double>>("a")), TypeMismatch);
    EXPECT_THROW(heap().root<std::uint64_t>("a"), TypeMismatch);
    EXPECT_THROW(heap().root<std::int64_t>("single"), TypeMismatch);
    EXPECT_THROW(heap().root<Numbers>("single"), TypeMismatch);
    EXPECT_EQ(heap().root<Numbers>("a").get(1), 10U);
    EXPECT_EQ(heap().root<Numbers>("b").get(1), 20U);
    EXPECT_EQ(heap().root<std::uint64_t>("single").load(), 7U);
    EXPECT_THAT(heap().root_names(), ::testing::UnorderedElementsAre("a", "b", "single"));
    close_heap();
  }
}

TEST_F(HeapTest, HandlesThrowOnceTheirRootOrHeapHasGone) {
  auto removed = heap().root<Numbers>("map");
  removed.put(1, 10);
  heap().remove_root("map");
  EXPECT_THROW(removed.get(1), UsageError);
  EXPECT_THROW(heap().remove_root("map"), NotFound);

  auto remade = heap().root<HashMap<std::uint64_t, std::string>>("map");
  EXPECT_TRUE(remade.empty());
  remade.put(2, "two");
  close_heap();
  EXPECT_THROW(remade.get(2), UsageError);
  EXPECT_THROW(remade.put(2, "deux"), UsageError);
}

TEST_F(HeapTest, AHeapOfTheFirstFormatIsConvertedAndALaterOneRefused) {
  const auto map = [this] { return heap().root<HashMap<int, int>>("map"); };
  const auto settings = [&] {
    runtime::OpenHeap& open = unwrap(map().space()).heap();
    return open.handle(open.space(0, ""));
  };
  map().put(1, 2);
  settings().put("format", "1");
  close_heap();
  EXPECT_EQ(map().get(1), 2);
  close_heap();
  EXPECT_EQ(settings().read("format").bytes(), "2");

  settings().put("format", "1000");
  close_heap();
  EXPECT_THROW(heap(), InvalidArgument);
}

TEST_F(HeapTest, AHeapHasOneOwnerAtATime) {
  EXPECT_THROW(Heap::open("test", {.create = false}), NotFound);
  auto old_map = heap().root<Numbers>("map");
  old_map.put(1, 10);
  heap().flush();
  EXPECT_THROW(open_small_heap(), HeapInUse);

  Heap usurper = Heap::open("test", {.take_over = true, .wait_for_owner = Milliseconds(0)});
  EXPECT_THROW(old_map.put(1, 11), Fenced);
  EXPECT_THROW(heap().flush(), Fenced);
  EXPECT_EQ(usurper.root<Numbers>("map").get(1), 10U);
  usurper.destroy();
  EXPECT_THROW(Heap::open("test", {.create = false}), NotFound);
}

TEST_F(HeapTest, HeapsThatShareARuntimeKeepTheirObjectsApart) {
  const Runtime runtime({.budget_bytes = kSmallBudgetBytes});
  std::vector<Heap> heaps;
  for (const char* name : {"a", "b", "c"}) heaps.push_back(Heap::open(name, {.runtime = runtime}));
  on_threads(3, [&](unsigned index) {
    auto map = heaps[index].root<HashMap<std::uint64_t, std::string>>("map");
    for (std::uint64_t key = 0; key < 5000; ++key) map.put(key, pattern(key * 3 + index, 2000));
    for (std::uint64_t key = 0; key < 5000; ++key) {
      ASSERT_EQ(map.get(key), pattern(key * 3 + index, 2000));
    }
    EXPECT_LE(heaps[index].stats().committed_bytes, kSmallBudgetBytes);
    heaps[index].close();
  });
}

}  // namespace
}  // namespace farheap::testing
