// A large value in a pool that has room for little more than its two copies.
#include <algorithm>
#include <functional>
#include <random>
#include <vector>

#include "base/units.hpp"
#include "sim/hazards/hazard_test.hpp"

namespace farheap::sim {
namespace {

/// The value's share of the room that is left, in percent.
class LargePut : public Hazard, public ::testing::WithParamInterface<std::uint64_t> {
 protected:
  void SetUp() override {
    start({.servers = 2, .shards = 4, .capacity_bytes = 4 * kMiB, .page_bytes = 64 * kKiB});
    for (Key key = kKeys; sim.heap_bytes() < sim.limit_bytes() * 3 / 4; ++key) {
      ASSERT_EQ(await(owner->write({{key, 8000}})), Outcome::kOk);
    }
    world.run_for(2s);
  }

  Ticket put_share(std::uint64_t percent) {
    const std::uint64_t room = (sim.limit_bytes() - sim.heap_bytes()) / 2;
    return owner->write({{0, static_cast<std::uint32_t>(room * percent / 100)}});
  }
};

TEST_P(LargePut, ThatFitsIsTaken) { EXPECT_EQ(await(put_share(GetParam())), Outcome::kOk); }

TEST_P(LargePut, ThatDoesNotFitIsRefusedPromptly) {
  EXPECT_EQ(await(put_share(GetParam() + 60), 5s), Outcome::kPoolFull);
}

TEST_P(LargePut, WaitsForAServerThatIsLateToReportAFree) {
  ASSERT_EQ(await(put_share(GetParam())), Outcome::kOk);
  world.run_for(1s);
  sim.network.block(server_address(1), coordinator_address(0));
  put(0);
  world.run_for(600ms);
  const Ticket again = put_share(GetParam());
  world.run_for(1500ms);
  heal();
  EXPECT_EQ(await(again), Outcome::kOk);
}

INSTANTIATE_TEST_SUITE_P(Shares, LargePut, ::testing::Values(45, 55, 65, 75, 85));

/// The parameter chooses the values' sizes.
class RivalLoads : public Hazard, public ::testing::WithParamInterface<int> {
 protected:
  struct Load {
    Owner* owner = nullptr;
    Key next = 0;
    std::size_t most_bytes = 0;
    Ticket write;
    Instant asked_at;

    bool is_refused() const { return write && write->outcome == Outcome::kPoolFull; }
  };
};

TEST_P(RivalLoads, EachGetRoomOrAreToldThatThereIsNone) {
  start({.servers = 4,
         .shards = 64,
         .capacity_bytes = 4 * kMiB,
         .page_bytes = 64 * kKiB,
         .rebalance = true});
  std::mt19937_64 dice(GetParam());
  std::vector<Load> loads;
  for (const std::size_t most_bytes : {256 * kKiB, 256 * kKiB, 256 * kKiB, kKiB}) {
    Owner& loader = sim.start_owner({.heap = fmt::format("load{}", loads.size()), .timeout = 60s});
    ASSERT_TRUE(eventually([&] { return loader.opened() == Outcome::kOk; }));
    loads.push_back({&loader, static_cast<Key>(1'000'000 * (loads.size() + 1)), most_bytes});
  }
  while (!std::all_of(loads.begin(), loads.end() - 1, std::mem_fn(&Load::is_refused))) {
    for (Load& load : loads) {
      if (load.is_refused()) continue;
      if (load.write && !load.write->paid) {
        ASSERT_LT(world.now() - load.asked_at, 30s);
        continue;
      }
      // Values that are not yet evicted keep their credit.
      const Duration dirty_for = dice() % 2 == 0 ? 200s : 0s;
      load.write = load.owner->write({{load.next++, 20 + (dice() % load.most_bytes)}}, dirty_for);
      load.asked_at = world.now();
    }
    world.run_for(std::chrono::milliseconds(1 + (dice() % 60)));
  }
}

INSTANTIATE_TEST_SUITE_P(Sizes, RivalLoads, ::testing::Range(0, 24));

}  // namespace
}  // namespace farheap::sim
