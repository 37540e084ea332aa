// A large value in a pool that has room for little more than its two copies.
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

}  // namespace
}  // namespace farheap::sim
