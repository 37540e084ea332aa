// Owners that have nothing to ask of the pool, while its leader hangs or is out of reach.
#include "protocol/owner_label.hpp"
#include "sim/hazards/hazard_test.hpp"

namespace farheap::sim {
namespace {

class IdleOwner : public Hazard {
 protected:
  void SetUp() override {
    start({.coordinators = 2});
    world.run_for(5s);
    leader = sim.coordinators[0]->leads() ? 0 : 1;
  }

  /// With the owner cut off from its servers, only a link to the leader can show that it lives.
  void expect_new_leader_to_know_it() {
    world.run_for(10s);
    ASSERT_TRUE(sim.coordinators[1 - leader]->leads());
    for (const auto& server : sim.servers) sim.network.block(owner->address(), server->address());
    expect_rival_to_be_refused();
  }

  void expect_rival_to_be_refused() {
    const protocol::Epoch epoch = sim.record().owner_epoch;
    const Owner& rival = sim.start_owner();
    ASSERT_TRUE(eventually([&] { return rival.opened() != Outcome::kPending; }));
    EXPECT_EQ(rival.opened(), Outcome::kInUse);
    EXPECT_EQ(sim.record().owner_epoch, epoch);
  }

  std::size_t leader = 0;
};

TEST_F(IdleOwner, LeavesALeaderThatHangs) {
  sim.coordinators[leader]->pause();
  expect_new_leader_to_know_it();
}

TEST_F(IdleOwner, LeavesALeaderThatHasLostEtcd) {
  sim.network.block(sim.coordinators[leader]->address(), kEtcdAddress);
  expect_new_leader_to_know_it();
}

TEST_F(IdleOwner, KeepsItsHeapWhileOnlyTheServersCanHearIt) {
  for (const auto& node : sim.coordinators) sim.network.block(owner->address(), node->address());
  expect_rival_to_be_refused();
}

TEST_F(IdleOwner, ThatHasStoppedLosesItsHeapUnderANewLeader) {
  owner->pause();
  sim.coordinators[leader]->pause();
  reopen({.replace_silent_owner_after = 3s});
  read_all();
}

}  // namespace
}  // namespace farheap::sim
