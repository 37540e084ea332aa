// Nodes that have just restarted have no connection from an owner, though it lives.
#include "sim/hazards/hazard_test.hpp"

namespace farheap::sim {
namespace {

using RediallingOwner = Hazard;

TEST_F(RediallingOwner, KeepsItsHeapFromARemovalJustAfterAPowerCut) {
  start({.disks = 3});
  sim.network.block(owner->address(), "*");
  for (std::size_t server = 0; server < 3; ++server) sim.cut_power(server);
  sim.start_coordinator(0);
  for (std::size_t server = 0; server < 3; ++server) sim.start_server(server);
  for (int call = 0; call < 20; ++call) {
    sim.coordinators[0]->call("heap.remove",
                              fmt::format(R"({{"id": "{:016x}"}})", sim.record().heap));
    world.run_for(100ms);
  }
  ASSERT_FALSE(sim.record().removed);
  heal();
  put(0);
  read_all();
}

}  // namespace
}  // namespace farheap::sim
