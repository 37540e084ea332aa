// A server whose disk has failed hands on what it has in memory before it stops.
#include "sim/hazards/hazard_test.hpp"

namespace farheap::sim {
namespace {

class FailedDisk : public Hazard {
 protected:
  void start_with(std::size_t servers) {
    start({.servers = servers, .shards = 1, .disks = servers});
    world.run_for(1s);
    failed = holder(0, 0);
    twin = holder(0, 1);
  }
  /// Once it has gone, so has all that its disk held.
  void stop(std::size_t server) {
    sim.stop_server(server, [this, server] { sim.give_disk(server); });
  }
  bool leaves(std::size_t server) {
    return world.run_until([&] { return !sim.servers[server]; }, 60s);
  }

  std::size_t failed = 0;
  std::size_t twin = 0;
};

TEST_F(FailedDisk, HandsOnTheLastCopy) {
  start_with(5);
  sim.servers[failed]->fail_a_sync();
  sim.give_disk(twin);
  world.run_for(10s);
  stop(failed);
  ASSERT_TRUE(leaves(failed));
  crash_owner();
  reopen();
  read_all();
  put(0);
}

TEST_F(FailedDisk, OfBothCopiesLosesNothing) {
  start_with(5);
  for (const std::size_t server : {failed, twin}) sim.servers[server]->fail_a_sync();
  const Ticket write = owner->write({{0, 100}});
  world.run_for(10s);
  for (const std::size_t server : {failed, twin}) stop(server);
  ASSERT_TRUE(leaves(failed) && leaves(twin));
  EXPECT_EQ(await(write), Outcome::kOk);
  read_all();
}

TEST_F(FailedDisk, StaysUntilTheRepairThatReplacesItHasEnded) {
  start_with(5);
  hold_repairs();
  sim.servers[failed]->fail_a_sync();
  put(0);
  stop(failed);
  world.run_for(10s);
  ASSERT_NE(sim.servers[failed], nullptr);
  sim.give_disk(twin);
  heal();
  ASSERT_TRUE(leaves(failed));
  read_all();
}

TEST_F(FailedDisk, LeavesNoShardToAnotherFailedOneAlone) {
  start_with(2);
  for (const std::size_t server : {failed, twin}) sim.servers[server]->fail_a_sync();
  for (const std::size_t server : {failed, twin}) stop(server);
  world.run_for(60s);
  EXPECT_NE(sim.servers[failed], nullptr);
  EXPECT_NE(sim.servers[twin], nullptr);
}

TEST_F(FailedDisk, GoesIfNoServerIsSpareButItsTwinHasADisk) {
  start_with(2);
  sim.servers[failed]->fail_a_sync();
  stop(failed);
  ASSERT_TRUE(leaves(failed));
  read_all();
}

TEST_F(FailedDisk, StaysBesideATwinWithNoDiskAndSoOutlivesIt) {
  start({.servers = 2, .shards = 1, .disks = 1});
  world.run_for(1s);
  twin = 1;
  sim.servers[failed]->fail_a_sync();
  stop(failed);
  ASSERT_FALSE(leaves(failed));
  EXPECT_THAT(sim.servers[failed]->waiting_for(), ::testing::HasSubstr("SIGKILL"));
  crash_owner();
  sim.servers[twin] = nullptr;
  for (int added = 0; added < 2; ++added) sim.add_server(Shape{}.capacity_bytes);
  ASSERT_TRUE(leaves(failed));
  reopen();
  read_all();
}

TEST_F(FailedDisk, StaysWhileNoLeaderAnswers) {
  start_with(3);
  sim.coordinators[0] = nullptr;
  sim.servers[failed]->fail_a_sync();
  stop(failed);
  EXPECT_FALSE(leaves(failed));
  sim.start_coordinator(0);
  EXPECT_TRUE(leaves(failed));
  read_all();
}

TEST_F(FailedDisk, ConfirmsNoWriteWhileItWaits) {
  start_with(2);
  for (const std::size_t server : {failed, twin}) sim.servers[server]->fail_a_sync();
  for (const std::size_t server : {failed, twin}) sim.stop_server(server);
  world.run_for(5s);
  EXPECT_EQ(await(owner->write({{0, 100}}), 5s), Outcome::kPending);
  crash_owner();
  for (const std::size_t server : {failed, twin}) sim.cut_power(server);
  for (const std::size_t server : {failed, twin}) sim.start_server(server);
  reopen();
  read_all();
}

}  // namespace
}  // namespace farheap::sim
