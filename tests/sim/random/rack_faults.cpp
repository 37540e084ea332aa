// The nemesis's faults of whole racks, and of servers that nobody can dial.
#include "sim/nodes/names.hpp"
#include "sim/random/nemesis.hpp"

namespace farheap::sim {

void Nemesis::favour_racks(std::size_t racks) {
  racks_ = racks;
  const std::size_t share = (menu_.size() / 6) + 1;
  menu_.insert(menu_.end(), share, &Nemesis::pause_rack);
  menu_.insert(menu_.end(), share, &Nemesis::restart_out_of_reach);
}

void Nemesis::pause_rack() {
  for (std::size_t index = world_.below(racks_); index < simulation_.servers.size();
       index += racks_) {
    if (const auto& server = simulation_.servers[index]) pause(*server);
  }
}

void Nemesis::restart_out_of_reach() {
  const std::size_t index = world_.below(simulation_.servers.size());
  const auto& server = simulation_.servers[index];
  if (!server || simulation_.etcd_is_behind() ||
      (simulation_.disk(index) == nullptr && !simulation_.can_lose(server->id()))) {
    return;
  }
  world_.trace("FAULT: {} restarts where nobody can reach it", server->address());
  simulation_.network.hide(server_address(index));
  undo_later([this, index] { simulation_.network.reveal(server_address(index)); });
  simulation_.kill(index);
  simulation_.start_server(index);
}

}  // namespace farheap::sim
