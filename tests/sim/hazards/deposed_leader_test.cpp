// etcd goes back to the claim of a leader that has been replaced, and has yet to notice.
#include "sim/hazards/last_copy_test.hpp"

namespace farheap::sim {
namespace {

using DeposedLeader = LastCopy;

TEST_F(DeposedLeader, StoresNoSecondHistoryThatAnOperatorMustChooseFrom) {
  start({.servers = 4, .coordinators = 2, .shards = 1, .disks = 4});
  const std::size_t deposed = sim.coordinators[0]->leads() ? 0 : 1;
  const std::string claim = sim.etcd.claim;
  ASSERT_TRUE(eventually([&] { return sim.etcd.claim != claim; }));
  world.run_for(20ms);
  // It keeps trying to store that the heap is closed.
  sim.network.block(coordinator_address(deposed), kEtcdAddress);
  owner->close(false);
  world.run_for(100ms);
  crash_owner();
  sim.coordinators[deposed]->pause();
  const testing::MemoryStore backup = sim.etcd;
  reopen({.take_over = true});
  put(0);
  crash_owner();

  sim.coordinators[1 - deposed] = nullptr;
  world.run_for(100ms);
  sim.restore_etcd(backup);
  heal();
  sim.coordinators[deposed]->resume();
  ASSERT_TRUE(eventually([&] { return sim.etcd.entries != backup.entries; }));
  const auto stored = protocol::decode<protocol::HeapRecord>(sim.etcd.entries.begin()->second);
  ASSERT_EQ(protocol::lineage_of(stored.value(), sim.record()), protocol::Lineage::kFork);

  world.run_for(5s);
  EXPECT_TRUE(sim.has_doubted);
  ASSERT_EQ(sim.coordinators[deposed]->status().disputed_heaps, 0U);
  expect_everything_back();
}

/// A dead server may hold the deposed leader's record, so the heap is disputed. That server's twin
/// has heard of neither history.
class DeposedLeaderAndASleeper : public LastCopy {
 protected:
  void SetUp() override {
    start({.servers = 7, .coordinators = 2, .shards = 8});
    const std::size_t deposed = sim.coordinators[0]->leads() ? 0 : 1;
    const std::size_t dead = member(0);
    sleeper = member(1);
    const std::string claim = sim.etcd.claim;
    ASSERT_TRUE(eventually([&] { return sim.etcd.claim != claim; }));
    world.run_for(20ms);
    shared = sim.record();
    sim.network.block(coordinator_address(deposed), kEtcdAddress);
    owner->close(false);
    world.run_for(100ms);
    crash_owner();
    sim.coordinators[deposed]->pause();
    const testing::MemoryStore backup = sim.etcd;
    sim.network.block(coordinator_address(1 - deposed), server_address(sleeper));
    owner = &sim.start_owner({.take_over = true});
    ASSERT_TRUE(eventually([&] { return sim.record().owner_epoch > shared.owner_epoch; }));
    world.run_for(20ms);
    crash_owner();

    sim.coordinators[1 - deposed] = nullptr;
    sim.network.reset_streams(server_address(sleeper));
    sim.servers[dead] = nullptr;
    world.run_for(100ms);
    sim.restore_etcd(backup);
    heal();
    sim.coordinators[deposed]->resume();
    sim.start_coordinator(1 - deposed);
    ASSERT_TRUE(eventually([&] { return sim.coordinators[deposed]->status().disputed_heaps > 0; }));
    world.run_for(5s);
  }

  protocol::HeapRecord shared;
  std::size_t sleeper = 0;
};

TEST_F(DeposedLeaderAndASleeper, TheServersHistoryIsAdoptedWithTheSleepersLastCopy) {
  EXPECT_EQ(sim.servers[sleeper]->record(shared.heap).value().id, shared.id);
  sim.forget_the_dead();
  expect_everything_back();
}

}  // namespace
}  // namespace farheap::sim
