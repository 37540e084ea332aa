// Reads of one field of a map's value, and of many pointers at once.
#include <gtest/gtest.h>

#include <array>
#include <string>
#include <vector>

#include "farheap/hash_map.hpp"
#include "farheap/ordered_map.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

using FieldReadsTest = SmallHeapTest;

struct Shipment {
  std::string city;
  bool is_paid = false;
  std::array<int, 2> size{};
};
struct Crate {
  int sides[2];  // NOLINT(*-avoid-c-arrays)
};

template <template <class, class> class Map>
void expect_fields(Heap& heap) {
  auto map = heap.temporary<Map<int, Shipment>>();
  map.put(1, {"Oslo", false, {3, 4}});
  EXPECT_EQ(map.get(1, &Shipment::city), "Oslo");
  EXPECT_EQ(map.get(1, &Shipment::is_paid), std::optional(false));
  EXPECT_FALSE(map.get(2, &Shipment::size, Access::kOnce));
  auto crates = heap.temporary<Map<int, Crate>>();
  crates.put(1, {{5, 6}});
  EXPECT_EQ(crates.get(1, &Crate::sides), (std::array{5, 6}));
}

TEST_F(FieldReadsTest, AMapGivesOneField) {
  expect_fields<HashMap>(heap());
  expect_fields<OrderedMap>(heap());
}

TEST_F(FieldReadsTest, LoadsManyPointersInOrder) {
  std::vector<Ptr<std::string>> pointers;
  std::vector<std::string> texts;
  for (int i = 0; i < 300; ++i) {
    pointers.push_back(heap().make<std::string>(texts.emplace_back(pattern(i, 40))));
    pointers.back().evict();
  }
  EXPECT_EQ(load_many(pointers), texts);
  EXPECT_TRUE(load_many(std::span(pointers).first(0)).empty());
  pointers[200].free();
  EXPECT_THROW(load_many(pointers), NotFound);
}

}  // namespace
}  // namespace farheap::testing
