// The space that a drop frees, when its owner crashes.
#include "sim/hazards/hazard_test.hpp"

namespace farheap::sim {
namespace {

using DropSpace = Hazard;

TEST_F(DropSpace, IsFreeThoughTheOwnerCrashesAsSoonAsTheDropIsSaved) {
  start({});
  ASSERT_EQ(await(owner->drop(container_of(0))), Outcome::kOk);
  crash_owner();
  world.run_for(1s);
  for (const auto& server : sim.servers) EXPECT_EQ(server->discarded_bytes(), 0U);
}

TEST_F(DropSpace, IsFreedByTheNextOpenIfOneMemberMissedTheWatermark) {
  start({.shards = 1});
  ServerNode& told = *sim.servers[holder(0, 0)];
  ServerNode& untold = *sim.servers[holder(0, 1)];
  world.run_for(2s);
  owner->drop(container_of(0));
  for (int step = 0; step < 100'000 && untold.discarded_bytes() == 0; ++step) world.run_for(1us);
  sim.network.block(owner->address(), server_address(holder(0, 1)));
  world.run_for(50ms);
  crash_owner();
  ASSERT_EQ(told.discarded_bytes(), 0U);
  world.run_for(1s);
  ASSERT_GT(untold.discarded_bytes(), 0U);

  owner = &sim.start_owner({.take_over = true});
  world.run_for(3s);
  ASSERT_EQ(owner->opened(), Outcome::kOk);
  EXPECT_EQ(untold.discarded_bytes(), 0U);
}

TEST_F(DropSpace, CountsAsUsedWhileTheDropIsUnsaved) {
  start({.shards = 1});
  ServerNode& dropping = *sim.servers[holder(0, 0)];
  const std::uint64_t before = dropping.balance().used_bytes;
  sim.network.block(owner->address(), server_address(holder(0, 1)));
  ASSERT_EQ(await(owner->drop(container_of(0)), 10ms), Outcome::kPending);
  crash_owner();
  ASSERT_GT(dropping.discarded_bytes(), 0U);
  EXPECT_GE(dropping.balance().used_bytes, before);
}

}  // namespace
}  // namespace farheap::sim
