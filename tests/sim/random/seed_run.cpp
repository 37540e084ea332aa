#include "sim/random/seed_run.hpp"

#include "sim/audit.hpp"
#include "sim/random/nemesis.hpp"

namespace farheap::sim {

SeedResult run_seed(std::uint64_t seed) {
  Simulation simulation(seed);
  World& world = simulation.world;
  simulation.network.set_weather({.latency = world.pick<Duration>({50us, 1ms, 10ms}),
                                  .spike = world.pick<Duration>({0ms, 20ms, 300ms}),
                                  .datagram_mishap_percent = world.pick<std::uint64_t>({0, 10})});
  simulation.start({.servers = 2 + world.below(5),
                    .coordinators = 1 + world.below(3),
                    .shards = 1 + static_cast<std::uint32_t>(world.below(6)),
                    .page_bytes = world.pick<std::size_t>({64, 1024, 65536}),
                    .rebalance = world.one_in(2)});

  Workload workload(simulation);
  Nemesis nemesis(simulation, workload);
  world.run_for(12s);
  nemesis.stop();
  world.run_for(Nemesis::kLongestFault / 2);
  workload.stop();
  world.run_for(Nemesis::kLongestFault / 2);
  // The call that ended a drain may have found no leader.
  world.run_for(2s);
  const bool needed_operator = simulation.forget_the_dead();
  for (std::size_t server = 0; server < simulation.servers.size(); ++server)
    simulation.drain(server, false);
  audit(simulation);
  return {world.violations(),
          nemesis.faults(),
          simulation.model.reads_checked(),
          simulation.model.all_excused(),
          needed_operator,
          world.fingerprint()};
}

}  // namespace farheap::sim
