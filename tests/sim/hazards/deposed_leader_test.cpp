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

}  // namespace
}  // namespace farheap::sim
