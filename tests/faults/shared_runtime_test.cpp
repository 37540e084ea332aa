// Two heaps in one runtime, each on a pool of its own, while one of the pools is down.
#include <future>
#include <numeric>

#include "faults/fault_test.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"

namespace farheap::faults {
namespace {

class SharedRuntime : public FaultTest {
 protected:
  void SetUp() override {
    start(2);
    const Runtime runtime({.budget_bytes = kBudgetBytes});
    stuck_heap_.emplace(Heap::open("stuck", {.timeout = 60s, .runtime = runtime}));
    stuck_.emplace(*stuck_heap_);
    stuck_->write(kManyKeys, 1);
    stuck_->push_out(kManyKeys);

    other_pool_.emplace(cluster::ClusterOptions{.servers = 2});
    well_heap_.emplace(Heap::open("well", {.pool = other_pool_->pool(),
                                           .key_file = other_pool_->key_file(),
                                           .timeout = 10s,
                                           .runtime = runtime}));
    well_.emplace(*well_heap_);
    well_->write(kKeys, 1);
    well_->push_out(kKeys);
  }

  void TearDown() override {
    stage().heal();
    stuck_heap_.reset();
    well_heap_.reset();
    FaultTest::TearDown();
  }

  void pause_the_pool() {
    stage().pause(kCoordinator);
    for (const std::size_t index : {0, 1}) stage().pause(server(index));
  }

  std::optional<cluster::LocalCluster> other_pool_;
  std::optional<Heap> stuck_heap_;
  std::optional<Heap> well_heap_;
  std::optional<Table> stuck_;
  std::optional<Table> well_;
};

TEST_F(SharedRuntime, AHeapWhosePoolIsDownLeavesFetchesForTheOthers) {
  pause_the_pool();
  std::vector<std::uint32_t> keys(kManyKeys.size());
  std::iota(keys.begin(), keys.end(), 0);
  stuck_->map().prefetch(keys);
  ASSERT_LT(stuck_heap_->stats().total.misses, keys.size()) << "it has not run out of fetches";

  EXPECT_EQ(well_->tally(kKeys), all(kKeys, 1));
  stage().heal();
  EXPECT_EQ(stuck_->tally(kManyKeys), all(kManyKeys, 1));
}

TEST_F(SharedRuntime, AMissDoesNotJoinAStuckFetchWhoseHashLooksAlike) {
  const auto map = well_heap_->root<HashMap<std::string, int>>("empty");
  pause_the_pool();
  std::vector<std::uint32_t> keys(kManyKeys.size());
  std::iota(keys.begin(), keys.end(), 0);
  stuck_->map().prefetch(keys);

  const runtime::CoreSpace& space = runtime::core_of(map.space());
  const runtime::Index& index = space.heap().engine().store().index;
  std::uint64_t number = 0;
  while (!runtime::Index::is_fetch(index.peek(space.hash(std::to_string(number))))) ++number;
  EXPECT_EQ(map.get(std::to_string(number)), std::nullopt);
}

TEST_F(SharedRuntime, AHeapWhosePoolIsDownLeavesWriteBackRoomForTheOthers) {
  // Twice as much as may be queued for the pool.
  constexpr Keys kDirtied{0, 4000};
  ASSERT_EQ(stuck_->tally(kDirtied), all(kDirtied, 1));
  pause_the_pool();
  stuck_->write(kDirtied, 2);
  auto flush = std::async(std::launch::async, [&] { stuck_heap_->flush(); });

  constexpr Keys kFourBudgets{0, 2 * kManyKeys.end};
  well_->write(kFourBudgets, 2);
  well_heap_->flush();
  EXPECT_EQ(well_->tally(kFourBudgets), all(kFourBudgets, 2));
  EXPECT_EQ(flush.wait_for(0s), std::future_status::timeout);
  stage().heal();
  flush.get();
  EXPECT_EQ(stuck_->tally(kDirtied), all(kDirtied, 2));
}

}  // namespace
}  // namespace farheap::faults
