// A server that has given up its disk takes back unsaved writes in its memory alone.
#include "sim/hazards/last_copy_test.hpp"

namespace farheap::sim {
namespace {

using UnloggedRollback = LastCopy;

TEST_F(UnloggedRollback, IsDoneAgainAfterARestart) {
  start({.servers = 4, .shards = 1, .disks = 4});
  const auto [failed, twin] = members();
  const Value saved = get(0);
  sim.network.block(owner->address(), server_address(twin));
  await(owner->write({{0, 100}}), 100ms);
  ASSERT_NE(stored(failed, 0), saved);
  crash_owner();

  hold_repairs();
  sim.servers[failed]->fail_a_sync();
  reopen();
  ASSERT_EQ(get(0), saved);
  sim.stop_server(failed);
  ASSERT_TRUE(eventually([&] {
    const protocol::OustedCopy* copy = only_shard().find_ousted(sim.servers[failed]->id());
    return copy != nullptr && copy->phase == protocol::CopyPhase::kRolledBack;
  }));
  world.run_for(1s);
  ASSERT_EQ(stored(failed, 0), saved);

  const protocol::ServerId lost = sim.servers[twin]->id();
  sim.give_disk(twin);
  sim.start_server(twin);
  sim.cut_power(failed);
  sim.start_server(failed);
  ASSERT_NE(stored(failed, 0), saved);
  heal();
  EXPECT_EQ(get(0), saved);
  sim.forget(lost);
  expect_everything_back();
}

}  // namespace
}  // namespace farheap::sim
