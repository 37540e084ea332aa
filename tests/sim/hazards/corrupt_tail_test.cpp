// A saved write that is still in the tails, and corrupt on the member that a new owner hears.
#include "sim/hazards/hazard_test.hpp"

namespace farheap::sim {
namespace {

TEST_F(Hazard, ACopyIsNotSetAsideWhileItMayHaveTheOnlySoundVersionOfAWrite) {
  start({.shards = 1});
  world.run_for(1s);
  const std::size_t corrupt = holder(0, 0);
  const std::size_t sound = holder(0, 1);
  put(0);
  crash_owner();
  ASSERT_TRUE(sim.servers[corrupt]->corrupt(sim.record().heap, 0));
  sim.servers[sound]->pause();
  world.after(1500ms, [&] { sim.servers[sound]->resume(); });
  reopen();
  world.run_for(5s);
  EXPECT_EQ(await(owner->read_by_stream(0)), Outcome::kOk);
}

}  // namespace
}  // namespace farheap::sim
