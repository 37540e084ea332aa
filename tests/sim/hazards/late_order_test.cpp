// An order ousts a whole copy, and is published only after the members that it names have died.
// The owner then goes too, so only the leader knows that nothing was saved without that copy.
#include "protocol/sealed_heap.hpp"
#include "sim/hazards/last_copy_test.hpp"

namespace farheap::sim {
namespace {

class LateOrder : public LastCopy {
 protected:
  static constexpr std::size_t kSleeper = 0;

  /// Leaves the order in etcd, where it waits for the witnesses.
  void oust_at_a_standstill(std::size_t disks = 0) {
    start({.servers = 2, .shards = 1, .disks = disks});
    for (int added = 0; added < 5; ++added) sim.add_server(Shape{}.capacity_bytes);
    world.run_for(2s);
    const protocol::ServerId sleeper = sim.servers[kSleeper]->id();
    sim.servers[kSleeper]->pause();
    owner->write({{0, 100}});
    world.run_for(500ms);
    sim.network.block(coordinator_address(0), kEtcdAddress);
    world.run_for(600ms);
    for (const auto& server : sim.servers) {
      if (!server->paused()) server->pause();
    }
    heal();
    ASSERT_TRUE(eventually([&] { return only_shard().find_member(sleeper) == nullptr; }));
    ASSERT_TRUE(eventually([&] { return sim.coordinators[0]->stands_still(); }));
  }

  void publish_and_crash_owner() {
    const protocol::Epoch order = sim.record().epoch;
    for (const auto& server : sim.servers) {
      if (server && server->paused()) server->resume();
    }
    ASSERT_TRUE(eventually([&] { return owner->record().epoch >= order; }));
    crash_owner();
  }

  bool is_called_lost() {
    return world.run_until([&] { return only_shard().lost; }, 10s);
  }
};

TEST_F(LateOrder, CostsNothingIfItsMembersDieInAStandstill) {
  oust_at_a_standstill();
  kill_members();
  world.run_for(500ms);
  publish_and_crash_owner();
  ASSERT_FALSE(is_called_lost());
  expect_everything_back();
}

TEST_F(LateOrder, CostsNothingIfItsMembersAreProvedDeadOnlyAfterwards) {
  oust_at_a_standstill();
  const std::array silent = members();
  for (const std::size_t server : silent) sim.network.block(server_address(server), "*");
  sim.servers[kSleeper]->resume();
  for (std::size_t server = 0; server < sim.servers.size(); ++server) {
    if (server != kSleeper && std::ranges::count(silent, server) == 0) {
      sim.network.block(coordinator_address(0), server_address(server));
      sim.servers[server]->resume();
    }
  }
  world.run_for(8s);
  ASSERT_TRUE(sim.coordinators[0]->stands_still());
  kill_members();
  for (std::size_t server = 0; server < sim.servers.size(); ++server)
    sim.network.unblock(coordinator_address(0), server_address(server));
  publish_and_crash_owner();
  world.run_for(1s);
  heal();
  for (const std::size_t server : silent) sim.start_server(server);
  ASSERT_FALSE(is_called_lost());
  expect_everything_back();
}

TEST_F(LateOrder, CostsNothingIfABriefingEndsItsEpoch) {
  oust_at_a_standstill(/*disks=*/1);
  kill_members();
  sim.cut_power(kSleeper);
  sim.start_server(kSleeper);
  world.run_for(500ms);
  publish_and_crash_owner();
  ASSERT_FALSE(is_called_lost());
  sim.give_up_lost_disks();  // No other copy is left to vouch for the disk.
  expect_everything_back();
}

// The newcomer's disk is old and cannot vouch for the sleeper, but its twin never saw the order.
TEST_F(LateOrder, SealsNothingIfOneMembersDiskIsLostBeforeItAndTheOthersGoesBack) {
  oust_at_a_standstill(/*disks=*/7);
  const std::size_t twin = 1;
  const std::size_t newcomer = member(0) == twin ? member(1) : member(0);
  const SimulatedDisk::Image image = sim.disk(newcomer)->image();
  sim.give_disk(twin);
  sim.start_server(twin);
  world.run_for(500ms);
  const protocol::Epoch order = sim.record().epoch;
  for (std::size_t server = twin + 1; server < sim.servers.size(); ++server)
    sim.servers[server]->resume();
  ASSERT_TRUE(eventually([&] { return owner->record().epoch >= order; }));
  world.run_for(2s);  // etcd learns how often the newcomer's disk has synced.
  crash_owner();
  sim.spoil_disk(newcomer, [&](SimulatedDisk& disk) { disk.restore(image); });
  sim.start_server(newcomer);
  world.run_for(2s);
  sim.servers[kSleeper]->resume();
  sim.give_up_lost_disks();
  ASSERT_FALSE(protocol::is_sealed(sim.record()));
  expect_everything_back();
}

// The sleeper's copy is whole. But to every survivor this is the run of
// `LastCopy.IsNotUsedAfterAWriteThatNoHeartbeatToldOf`, where it is stale.
TEST_F(LateOrder, LimitIsTakenForReceivedIfItsMembersDieUnnoticed) {
  start({.servers = 7, .shards = 1});
  const std::size_t sleeper = member(0);
  hold_repairs();
  sim.servers[sleeper]->pause();
  ASSERT_TRUE(world.run_until([&] { return member(0) != sleeper; }, 10s));
  const protocol::HeapRecord order = sim.record();
  for (const std::size_t server : members()) sim.servers[server]->pause();
  ASSERT_TRUE(eventually([&] { return owner->record().epoch >= order.epoch; }));
  for (const std::size_t server : members()) {
    const auto held = sim.servers[server]->record(order.heap);
    ASSERT_TRUE(!held || held->epoch < order.epoch);
  }
  crash_owner();
  kill_members();
  sim.servers[sleeper]->resume();
  heal();
  world.run_for(10s);
  reopen();
  sim.model.excuse_loss(0);
  EXPECT_EQ(await(owner->read_by_stream(0)), Outcome::kDataLost);
}

}  // namespace
}  // namespace farheap::sim
