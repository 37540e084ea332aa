// Both disks of a shard fail before its repair, while their servers run on.
#include "sim/hazards/hazard_test.hpp"

namespace farheap::sim {
namespace {

TEST_F(Hazard, TwoFailedDisksStopNoRead) {
  start({.servers = 5, .shards = 8, .disks = 5}, {.timeout = 5s});
  world.run_for(2s);
  const std::size_t first = holder(0, 0);
  const std::size_t second = holder(0, 1);
  Key neighbour = 1;
  while (owner->shard_of(neighbour) != owner->shard_of(0)) ++neighbour;
  sim.disk(first)->set_capacity(0);
  put(neighbour);
  sim.servers[second]->fail_a_sync();
  owner->write({{neighbour, 100}});
  world.run_for(30s);
  EXPECT_EQ(await(owner->read(0)), Outcome::kOk);
  sim.disk(first)->set_capacity(1 << 30);
  world.run_for(30s);
  read_all();
}

}  // namespace
}  // namespace farheap::sim
