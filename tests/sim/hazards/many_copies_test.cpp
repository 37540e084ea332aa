// A restart with more copies than a server compares at once.
#include "sim/hazards/hazard_test.hpp"

namespace farheap::sim {
namespace {

TEST_F(Hazard, ACrowdOfRestartedCopiesPassesInSlices) {
  constexpr protocol::ShardIndex kShards = 2100;
  start({.servers = 2, .shards = kShards, .disks = 2});
  crash_owner();
  world.run_for(1s);
  for (const std::size_t server : {0, 1}) sim.cut_power(server);
  for (const std::size_t server : {0, 1}) sim.start_server(server);
  const protocol::Epoch cut_in = sim.record().epoch;
  const auto has_passed = [&](protocol::ShardIndex index) {
    return sim.servers[0]->extent(sim.record().heap, index).sure_in > cut_in;
  };
  ASSERT_TRUE(eventually([&] { return has_passed(0) || has_passed(kShards - 1); }));
  EXPECT_NE(has_passed(0), has_passed(kShards - 1));
  reopen({.take_over = true});
  read_all();
}

}  // namespace
}  // namespace farheap::sim
