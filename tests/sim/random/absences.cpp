// The nemesis's faults after which servers come back with their copies, and catch up.
#include "sim/nodes/names.hpp"
#include "sim/random/nemesis.hpp"

namespace farheap::sim {

void Nemesis::favour_absences() {
  const std::size_t others = menu_.size();
  menu_.insert(menu_.end(), others / 2 + 1, &Nemesis::silence_server);
  if (simulation_.disk(0) == nullptr) return;
  menu_.insert(menu_.end(), others / 4, &Nemesis::stop_server);
  menu_.insert(menu_.end(), others / 4, &Nemesis::cut_power_of_one);
}

// For long enough to be replaced. Some other fault then falls within its catching up.
void Nemesis::silence_server() {
  const auto& server = world_.pick(simulation_.servers);
  if (!server || server->paused()) return;
  world_.trace("FAULT: {} falls silent", server->address());
  const Duration length = 800ms + world_.up_to(2s);
  world_.after(length, server->pause());
  if (world_.one_in(2)) return;
  world_.after(length + world_.up_to(world_.one_in(2) ? 30ms : 500ms), [this] {
    if (!stopped_) (this->*world_.pick(menu_))();
  });
}

void Nemesis::cut_power_of_one() { cut_power(world_.below(simulation_.servers.size())); }

}  // namespace farheap::sim
