#include "sim/random/hasty_operator.hpp"

namespace farheap::sim {

HastyOperator::HastyOperator(Simulation& simulation, bool accepts_losses)
    : simulation_(simulation),
      world_(simulation.world),
      accepts_losses_(accepts_losses),
      longest_gap_(world_.pick<Duration>({200ms, 1s, 3s})) {
  simulation.model.doubt([](const protocol::HeapRecord& record, protocol::ShardIndex shard) {
    return record.shards[shard].lost;
  });
  act();
}

void HastyOperator::act() {
  if (stopped_) return;
  world_.after(world_.up_to(longest_gap_), [this] { act(); });
  // With an old etcd or an old disk, what is given up may be the only proof of that.
  const protocol::HeapRecord& record = simulation_.record();
  if (record.servers.empty() || simulation_.etcd_is_behind()) return;
  if (accepts_losses_ && !simulation_.has_spoiled_disk() && world_.one_in(3)) {
    world_.trace("FAULT: an operator accepts any loss");
    has_accepted_ = true;
    simulation_.copies.stop();
    return simulation_.accept_loss();
  }
  const protocol::ServerAddress named = world_.pick(record.servers);
  world_.trace("FAULT: an operator forgets {}, unless it is heard", named.address);
  simulation_.forget(named.server);
}

}  // namespace farheap::sim
