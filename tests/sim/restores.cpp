// The part of Simulation that takes etcd back, and says when that is within the promises.
#include <algorithm>

#include "coordinator/state/witnesses.hpp"
#include "sim/simulation.hpp"

namespace farheap::sim {

using coordinator::ServerList;
using coordinator::Stamp;
using protocol::HeapRecord;
using protocol::Roll;

void Simulation::restore_etcd(const testing::MemoryStore& backup) {
  etcd = backup;
  restored_ = true;
  const protocol::HeapId heap = std::exchange(record_, {}).heap;
  const auto consider = [&](const std::optional<HeapRecord>& record) {
    if (record && record->epoch > record_.epoch) record_ = *record;
  };
  for (const auto& server : servers) {
    if (server) consider(server->record(heap));
  }
  for (const auto& [key, value] : etcd.entries) consider(protocol::decode<HeapRecord>(value));
}

std::uint64_t Simulation::newest_roll() const {
  std::uint64_t number = 0;
  for (const auto& server : servers) number = std::max(number, server ? server->roll().number : 0);
  for (const auto& [index, drive] : drives_) number = std::max(number, drive.last_roll);
  return number;
}

bool Simulation::etcd_is_behind() const {
  const std::string newest = protocol::encode(record_);
  return Stamp::in(etcd.claim).number < newest_roll() ||
         (record_.heap != 0 &&
          std::ranges::none_of(
              etcd.entries, [&](const auto& entry) { return entry.second == newest; }));
}

bool Simulation::can_restore(const testing::MemoryStore& backup) const {
  // A server that is stopping may lose its memory at any moment, which no restraint could time.
  if (std::ranges::any_of(servers, [](const auto& one) { return one && one->stopping(); }))
    return false;
  const auto is_off = [this](const auto& entry) { return !servers[entry.first]; };
  if (has_spoiled_disk() || std::ranges::any_of(drives_, is_off)) return false;
  // A leader may take any of these for the newest, and then asks its witnesses.
  std::vector<Roll> rolls{Stamp::in(backup.claim).roll()};
  for (const auto& server : servers) rolls.push_back(server ? server->roll() : Roll{});
  // Two servers that know nothing, over an etcd that knows nothing, are a new pool.
  const auto blank = [](const Roll& roll) { return roll.number == 0; };
  if (record_.heap != 0 && blank(rolls.front()) && std::ranges::count_if(rolls, blank) > 2) {
    return false;
  }
  const auto half_dead = [&](const ServerList& group) {
    const auto dead = [&](const auto& named) { return find_server(named.server) == nullptr; };
    return !group.empty() && 2 * std::ranges::count_if(group, dead) >= std::ssize(group);
  };
  const std::uint64_t oldest = rolls.front().number;
  return std::ranges::none_of(rolls, [&](const Roll& roll) {
    const auto witnesses = coordinator::Witnesses::of(roll);
    const auto knows_better = [&](const auto& named) {
      const ServerNode* server = find_server(named.server);
      return server != nullptr && server->roll().number > roll.number;
    };
    const auto misleads = [&](const ServerList& group) {
      return half_dead(group) && std::ranges::none_of(group, knows_better);
    };
    const bool outdated = roll.number < std::max(newest_roll(), Stamp::in(etcd.claim).number);
    return roll.number >= oldest && outdated &&
           (misleads(witnesses.present) || misleads(witnesses.former));
  });
}

bool Simulation::forget_the_dead() {
  const auto stuck = [&] {
    return restored_ &&
           std::ranges::any_of(coordinators, [](const auto& one) { return one->stands_still(); });
  };
  if (world.run_until([&] { return !stuck(); }, 5s)) return false;
  std::size_t dead = 0;
  for (const protocol::ServerId id : servers_started_) {
    if (find_server(id) != nullptr) continue;
    forget(id);
    ++dead;
  }
  // Two of them may have saved more without the survivors. The audit then excuses nothing.
  const auto holds_back_the_heap = [](const auto& one) {
    return one->status().shards.unchecked > 0;
  };
  world.run_for(1s);
  if (dead >= 2 && std::ranges::any_of(coordinators, holds_back_the_heap)) accept_loss();
  return true;
}

}  // namespace farheap::sim
