// In a full pool, growth fails cleanly, while flushing and removal still work.
#include "farheap/cache.hpp"
#include "farheap/list.hpp"
#include "farheap/vector.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

class ContainersInFullPoolTest : public SmallHeapTest {
  cluster::ClusterOptions pool_options() const override {
    return {.server = {.capacity_bytes = 32U << 20}};
  }
};

// Returns how many calls of `add(number)` succeeded.
template <class Add>
std::uint64_t fill(Add add) {
  for (std::uint64_t number = 0;; ++number) {
    try {
      add(number);
    } catch (const PoolFull&) {
      return number;
    }
  }
}

TEST_F(ContainersInFullPoolTest, KeepWhatTheyAcceptedAndCanBeEmptied) {
  using Row = std::array<std::uint64_t, 64>;
  using Rows = Cache<std::uint64_t, Row>;
  auto vector = heap().root<Vector<Row>>("vector");
  auto list = heap().root<List<Row>>("list");
  auto cache = heap().root<Rows>("cache", 1U << 30);
  list.push_back({});
  cache.put(UINT64_MAX, {});
  const std::uint64_t pushed = fill([&](std::uint64_t number) { vector.push_back({number}); });
  const std::uint64_t linked = fill([&](std::uint64_t number) { list.push_back({number}); }) + 1;
  const std::uint64_t cached = fill([&](std::uint64_t number) { cache.put(number, {number}); }) + 1;
  close_heap();

  vector = heap().root<Vector<Row>>("vector");
  list = heap().root<List<Row>>("list");
  cache = heap().root<Rows>("cache", 1U << 30);
  ASSERT_EQ(vector.size(), pushed);
  EXPECT_EQ(vector.back()->front(), pushed - 1);
  EXPECT_EQ(list.size(), linked);
  EXPECT_EQ(cache.size(), cached);
  list.clear();
  cache.clear();
  vector.clear();
  heap().flush();
  vector.resize(pushed / 2);
  EXPECT_EQ(vector.size(), pushed / 2);
}

}  // namespace
}  // namespace farheap::testing
