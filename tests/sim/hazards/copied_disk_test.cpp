// Two processes with copies of one disk, and so with one ID, that take turns.
#include "sim/hazards/hazard_test.hpp"

namespace farheap::sim {
namespace {

/// The copy has taken the place of server 0, which is paused, and has saved newer values.
class CopiedDisk : public Hazard {
 protected:
  void SetUp() override {
    start({.servers = 2, .disks = 2});
    copy.restore(sim.disk(0)->image());
    sim.servers[0]->pause();
    first = std::exchange(sim.servers[0],
                          std::make_unique<ServerNode>(sim.network, server_address(2),
                                                       Shape{}.capacity_bytes, Shape{}.page_bytes,
                                                       std::vector{coordinator_address(0)}, &copy));
    world.run_for(10s);
    for (Key key = 0; key < kKeys; ++key) put(key);
    ASSERT_TRUE(eventually([&] { return sim.healthy(); }));
    sim.servers[0]->pause();
    world.run_for(1s);
  }

  void TearDown() override {
    Hazard::TearDown();
    sim.servers[0] = nullptr;  // Before its disk.
  }

  void expect_the_first_to_stay_out() {
    first->resume();
    world.run_for(2s);
    crash_owner();
    Owner& next = sim.start_owner({.timeout = 30s});  // Its opening writes a record.
    world.run_for(5s);
    EXPECT_EQ(*sim.record().address_of(first->id()), server_address(2));
    sim.crash(next);
    sim.servers[0]->resume();
    reopen();
    read_all();
  }

  SimulatedDisk copy;
  std::unique_ptr<ServerNode> first;
};

TEST_F(CopiedDisk, AProcessThatHasBeenFollowedDoesNotServeAgain) { expect_the_first_to_stay_out(); }

TEST_F(CopiedDisk, NorUnderALeaderThatNeverHeardItsSuccessor) {
  sim.start_coordinator(0);
  expect_the_first_to_stay_out();
}

TEST_F(Hazard, AServerThatMovedIsNotTakenForACopyByADeposedLeader) {
  start({.servers = 3, .coordinators = 2, .disks = 3});
  const std::size_t deposed = sim.coordinators[0]->status().leading ? 0 : 1;
  sim.network.block(coordinator_address(deposed), "etcd");
  world.run_for(5s);
  sim.cut_power(0);
  world.run_for(1500ms);
  sim.servers[0] = std::make_unique<ServerNode>(
      sim.network, server_address(3), Shape{}.capacity_bytes, Shape{}.page_bytes,
      std::vector{coordinator_address(0), coordinator_address(1)}, sim.disk(0));
  const auto is_turned_away = [&] {
    return std::ranges::count(sim.coordinators[deposed]->status().servers, server_address(3),
                              &coordinator::ServerStatus::address) == 0;
  };
  ASSERT_TRUE(eventually(std::not_fn(is_turned_away)));
  EXPECT_FALSE(world.run_until(is_turned_away, 3s));
  EXPECT_TRUE(sim.coordinators[deposed]->status().leading);
}

TEST_F(Hazard, AServerThatMovedIsNotTakenForACopyAfterEtcdHasGoneBack) {
  sim.has_hasty_operator = true;
  start({.servers = 3, .disks = 3});
  world.run_for(1s);
  const testing::MemoryStore backup = sim.etcd;
  hold_repairs();  // So that the records go on naming it.
  sim.cut_power(0);
  world.run_for(1500ms);
  sim.servers[0] = std::make_unique<ServerNode>(sim.network, server_address(3),
                                                Shape{}.capacity_bytes, Shape{}.page_bytes,
                                                std::vector{coordinator_address(0)}, sim.disk(0));
  world.run_for(10s);
  ASSERT_TRUE(sim.healthy());

  crash_owner();
  sim.servers[0]->pause();
  sim.restore_etcd(backup);
  sim.start_coordinator(0);
  world.run_for(5s);
  reopen();
  EXPECT_THAT(sim.record().address_of(sim.servers[0]->id()), ::testing::Pointee(server_address(3)));
  sim.servers[0]->resume();
  world.run_for(10s);
  EXPECT_THAT(sim.coordinators[0]->status().servers,
              ::testing::Each(::testing::Field(&coordinator::ServerStatus::state, "up")));
  read_all();
}

}  // namespace
}  // namespace farheap::sim
