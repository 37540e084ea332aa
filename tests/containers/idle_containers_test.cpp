// A flush passes by the containers that have not changed, and by no others.
#include <atomic>
#include <memory>
#include <string>

#include "base/pause_point.hpp"
#include "farheap/farheap.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

class IdleContainersTest : public PoolTest {
 protected:
  using Numbers = Vector<int, 512>;
  using Entries = Cache<int, int>;
  static constexpr std::uint64_t kCacheBytes = 1U << 20;

  static void use_one_of_each(Heap& heap, const std::string& name, int value) {
    heap.root<Numbers>("vector" + name).push_back(value);
    heap.root<Queue<int>>("queue" + name).push_back(value);
    heap.root<List<int>>("list" + name).push_back(value);
    heap.root<HashMap<int, int>>("map" + name).put(value, value);
    heap.root<OrderedMap<int, int>>("ordered" + name).put(value, value);
    heap.root<ListMap<int, int>>("lists" + name).push_back(0, value);
    heap.root<Entries>("cache" + name, kCacheBytes).put(value, value);
    Batch rows({{"value", ColumnType::kInt64}});
    rows.push_back({value});
    heap.root<DataFrame>("frame" + name).append(rows);
  }
  /// The second flush finds that the first has left nothing.
  static void let_rest(Heap& heap) {
    heap.flush();
    heap.flush();
  }
  static int visits_of_a_small_flush(Heap& heap) {
    auto counter = heap.root<HashMap<int, int>>("counter");
    let_rest(heap);
    const auto visits = std::make_shared<std::atomic<int>>(0);
    const PauseAction count("spaces.visiting", [visits] { ++*visits; });
    counter.put(0, 0);
    heap.flush();
    return *visits;
  }
};

TEST_F(IdleContainersTest, AFlushVisitsNoMoreContainersBesideManyIdleOnes) {
  Heap heap = Heap::open("idle");
  use_one_of_each(heap, "first", 1);
  const int beside_few = visits_of_a_small_flush(heap);
  EXPECT_GT(beside_few, 0);
  for (int i = 0; i < 50; ++i) use_one_of_each(heap, std::to_string(i), 1);
  EXPECT_LT(visits_of_a_small_flush(heap), beside_few + 50);
}

// These changes write no object, so only the container's own state can tell of them.
TEST_F(IdleContainersTest, AFlushSavesWhatOnlyTheStateOfARestedContainerHolds) {
  Heap heap = Heap::open("idle");
  auto popped = heap.root<Queue<int>>("popped");
  auto cut = heap.root<Numbers>("cut");
  auto cache = heap.root<Entries>("cache", kCacheBytes);
  for (int i = 0; i < 1000; ++i) {
    popped.push_back(i);
    cut.push_back(i);
    cache.put(i, i);
  }
  heap.close();
  heap = Heap::open("idle");
  popped = heap.root<Queue<int>>("popped");
  cut = heap.root<Numbers>("cut");
  cache = heap.root<Entries>("cache", kCacheBytes);
  for (int i = 0; i < 500; ++i) cache.put(i, -1);  // Puts wait only with credit at hand.
  let_rest(heap);

  EXPECT_EQ(popped.pop_front(), 0);
  cut.resize(999);
  cache.put(700, -1);
  heap.flush();

  Heap next = Heap::open("idle", {.take_over = true});
  EXPECT_EQ(next.root<Queue<int>>("popped").size(), 999U);
  EXPECT_EQ(next.root<Numbers>("cut").size(), 999U);
  EXPECT_EQ(next.root<Entries>("cache", kCacheBytes).get(700), -1);
}

TEST_F(IdleContainersTest, AFlushMeetsAContainerThatWakesAheadOfIt) {
  Heap heap = Heap::open("idle");
  auto earlier = heap.root<Numbers>("earlier");
  auto later = heap.root<Queue<int>>("later");
  later.push_back(1);
  later.push_back(2);
  let_rest(heap);
  earlier.push_back(1);
  {
    PauseGate gate("sequence.snapshot");
    const std::jthread flush([&] { heap.flush(); });
    gate.wait_until_reached();
    EXPECT_EQ(later.pop_front(), 1);
    gate.release();
  }
  EXPECT_EQ(Heap::open("idle", {.take_over = true}).root<Queue<int>>("later").size(), 1U);
}

}  // namespace
}  // namespace farheap::testing
