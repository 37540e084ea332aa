#include "sim/random/known_bugs.hpp"

namespace farheap::sim {
namespace {

bool lasts(World& world, const std::function<bool()>& condition) {
  return condition() && !world.run_until(std::not_fn(condition), 25s);
}

ShardSet unchecked_on_old_disk(Simulation& simulation, const Nemesis& nemesis) {
  const ServerNode* old = simulation.find_server(nemesis.old_disk().server);
  if (old == nullptr || !simulation.has_spoiled_disk()) return {};
  ShardSet shards = nemesis.destroyed_shards();
  std::erase_if(shards, [&](protocol::ShardIndex shard) { return !old->doubts(shard); });
  return shards;
}

}  // namespace

bool has_lost_every_trace(Simulation& simulation, const Nemesis& nemesis) {
  return !nemesis.destroyed_shards().empty() &&
         lasts(simulation.world, [&] { return simulation.record().heap == 0; });
}

bool waits_on_old_disk(Simulation& simulation, const Nemesis& nemesis) {
  return lasts(simulation.world,
               [&] { return !unchecked_on_old_disk(simulation, nemesis).empty(); });
}

bool expect_unnoted_saves_lost(Simulation& simulation, const Nemesis& nemesis) {
  if (nemesis.old_disk().is_known) return false;
  const ShardSet shards = unchecked_on_old_disk(simulation, nemesis);
  for (const Key key : simulation.model.keys()) {
    if (shards.contains(simulation.shard_of(key)))
      simulation.model.take_back_saves(key, nemesis.old_disk().since);
  }
  return true;
}

}  // namespace farheap::sim
