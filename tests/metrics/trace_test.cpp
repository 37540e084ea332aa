#include "farheap/trace.hpp"

#include <gmock/gmock.h>

#include <array>
#include <memory>

#include "farheap/hash_map.hpp"
#include "farheap/pipeline.hpp"
#include "farheap/task.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

using ::testing::_;
using ::testing::ElementsAre;
using ::testing::FieldsAre;
using ::testing::Gt;
using Numbers = HashMap<std::uint64_t, std::uint64_t>;

class TraceTest : public SmallHeapTest {
 protected:
  /// Nothing of it is local.
  Numbers far_map(const std::string& name, std::uint64_t keys = 20) {
    Numbers map = heap().root<Numbers>(name);
    for (std::uint64_t key = 0; key < keys; ++key) map.put(key, key);
    heap().flush();
    for (std::uint64_t key = 0; key < keys; ++key) map.ref(key).evict();
    return map;
  }
};

TEST_F(TraceTest, CountsMissesBatchesAndPrefetchesByContainer) {
  const Numbers users = far_map("users");
  const Numbers orders = far_map("orders");
  const Ptr<int> pointer = heap().make<int>(1);
  pointer.evict();
  users.get(9);
  const Trace trace;
  for (const std::uint64_t key : {1, 2, 1, 9}) users.get(key);
  const std::array<std::uint64_t, 3> batch{1, 2, 3};
  orders.for_each_ready(batch, [&](std::size_t i) { orders.get(batch.at(i)); });
  orders.prefetch(std::array<std::uint64_t, 3>{3, 4, 5});
  pointer.load();
  EXPECT_THAT(trace.containers(),
              ElementsAre(FieldsAre("users", 2, 2, Gt(std::chrono::nanoseconds(0))),
                          FieldsAre("orders", 2, 5, _), FieldsAre("(objects)", 1, 1, _)));
  EXPECT_THAT(trace.total(), FieldsAre("", 5, 8, _));
}

TEST_F(TraceTest, EachTaskAndThreadCountsOnlyItsOwn) {
  const Numbers map = far_map("map");
  const Trace outside;
  const auto read = [&](std::uint64_t first, std::uint64_t count) {
    const Trace own;
    for (std::uint64_t key = first; key < first + count; ++key) {
      map.get(key);
      yield();
    }
    EXPECT_EQ(own.total().round_trips, count);
  };
  TaskGroup tasks;
  tasks.spawn([&] { read(0, 3); });
  tasks.spawn([&] { read(5, 4); });
  tasks.wait();
  on_new_thread([&] { read(10, 5); });
  EXPECT_EQ(outside.total().round_trips, 0U);
}

TEST_F(TraceTest, OneThatOutlivesItsTaskCountsNoLaterTask) {
  const Numbers map = far_map("map");
  std::unique_ptr<Trace> trace;
  TaskGroup tasks;
  tasks.spawn([&] {
    trace = std::make_unique<Trace>();
    map.get(0);
  });
  tasks.wait();
  tasks.spawn([&] { map.get(1); });
  tasks.wait();
  EXPECT_EQ(trace->total().round_trips, 1U);
}

TEST_F(TraceTest, TheyNestAndMayEndInAnyOrderAndOnAnyThread) {
  const Numbers map = far_map("map");
  auto first = std::make_unique<Trace>();
  map.get(0);
  const Trace second;
  map.get(1);
  EXPECT_EQ(first->total().round_trips, 2U);
  on_new_thread([&] { first.reset(); });
  map.get(2);
  EXPECT_EQ(second.total().round_trips, 2U);
}

TEST_F(TraceTest, CountsThePagesOfAScan) {
  const Numbers map = far_map("map");
  const Trace trace;
  std::uint64_t sum = 0;
  for (const auto& [key, value] : map) sum += value;
  EXPECT_EQ(sum, 190U);
  EXPECT_THAT(trace.containers(), ElementsAre(FieldsAre("map", Gt(0), 0, _)));
}

TEST_F(TraceTest, CountsTheRoundTripsOfSizeAndEmpty) {
  const Numbers map = far_map("map");
  const Trace trace;
  EXPECT_EQ(map.size(), 20U);
  EXPECT_FALSE(map.empty());
  EXPECT_THAT(trace.containers(),
              ElementsAre(FieldsAre("map", 2, 0, Gt(std::chrono::nanoseconds(0)))));
}

TEST_F(TraceTest, SumsTheContainersAfterItsFirst64) {
  std::vector<Numbers> maps;
  maps.reserve(70);
  for (int i = 0; i < 70; ++i) maps.push_back(far_map(std::to_string(i), 1));
  const Trace trace;
  for (const Numbers& map : maps) map.get(0);
  ASSERT_EQ(trace.containers().size(), 65U);
  EXPECT_THAT(trace.containers().back(), FieldsAre("(others)", 6, 6, _));
}

struct Fetch {
  using Note = std::uint64_t;
  static void read(std::uint64_t /*key*/, std::uint64_t value, Note& note) { note = value; }
};

TEST_F(TraceTest, LeavesOutAPipelinesFetchesWhichStatsCountsAsNeededAtOnce) {
  using Reads = Pipeline<std::uint64_t, std::uint64_t, Fetch>;
  Reads pipeline(far_map("map"));
  const ContainerStats before = heap().stats().total;
  const Trace trace;
  std::array<Reads::Visit, 2> visits{{{.key = 1}, {.key = 2}}};
  pipeline.start(visits, [](auto done, const std::exception_ptr&) { EXPECT_EQ(done[1].note, 2U); });
  pipeline.wait();
  EXPECT_EQ(trace.total().round_trips, 0U);
  const ContainerStats after = heap().stats().total;
  EXPECT_GE(after.demand_misses.count(), before.demand_misses.count() + 2);
  EXPECT_EQ(after.prefetches, before.prefetches);
}

TEST(MissTimesTest, ABucketIncludesItsUpperBound) {
  using namespace std::chrono_literals;
  for (std::size_t i = 0; i + 1 < MissTimes::kBuckets; ++i) {
    EXPECT_EQ(MissTimes::bucket_of(MissTimes::upper_bound(i)), i);
    EXPECT_EQ(MissTimes::bucket_of(MissTimes::upper_bound(i) + 1ns), i + 1);
  }
  EXPECT_EQ(MissTimes::bucket_of(-1s), 0U);
  EXPECT_EQ(MissTimes::bucket_of(1h), MissTimes::kBuckets - 1);
}

}  // namespace
}  // namespace farheap::testing
