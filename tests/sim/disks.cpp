// The part of Simulation that gives servers disks, cuts their power and spoils them.
#include <fmt/core.h>

#include <algorithm>

#include "coordinator/state/sync_counts.hpp"
#include "protocol/disk_id.hpp"
#include "sim/nodes/names.hpp"
#include "sim/simulation.hpp"

namespace farheap::sim {

void Simulation::give_disk(std::size_t server) {
  servers[server] = nullptr;
  drives_.erase(server);
  Drive& drive = drives_.try_emplace(server, world.id()).first->second;
  drive.id = protocol::id_with_disk(world.id());
  server::initialise_disk(drive.disk,
                          {.server = drive.id, .salt = static_cast<std::uint32_t>(world.id())});
  excuse_ruined_keys();
}

SimulatedDisk* Simulation::disk(std::size_t server) {
  const auto found = drives_.find(server);
  return found != drives_.end() ? &found->second.disk : nullptr;
}

void Simulation::cut_power(std::size_t server) {
  kill(server);
  if (SimulatedDisk* own = disk(server)) own->cut_power();
}

void Simulation::spoil_disk(std::size_t server, const std::function<void(SimulatedDisk&)>& spoil) {
  cut_power(server);
  Drive& drive = drives_.at(server);
  spoil(drive.disk);
  drive.is_spoiled = true;
  excuse_ruined_keys();
}

bool Simulation::has_spoiled_disk() const {
  return std::ranges::any_of(drives_, [](const auto& entry) { return entry.second.is_spoiled; });
}

std::uint64_t Simulation::stored_sync_count(protocol::ServerId server) const {
  coordinator::SyncCounts counts;
  counts.load(etcd.sync_counts);
  return counts.of(server);
}

void Simulation::check_sync_count(std::size_t server) {
  const Drive& drive = drives_.at(server);
  if (!drive.is_spoiled && !drive.has_twin &&
      servers[server]->sync_count() < stored_sync_count(drive.id))
    world.violate(fmt::format("the sound disk of server {} would be taken for an old one", server));
}

void Simulation::note_mended_disks() {
  for (auto& [index, drive] : drives_) {
    if (servers[index] && !servers[index]->has_doubts() && servers[index]->is_synced()) {
      drive.is_spoiled = false;
    }
  }
}

bool Simulation::keeps_data(protocol::ServerId id) const {
  for (const auto& [index, drive] : drives_) {
    if (drive.id == id) return !drive.is_spoiled;
  }
  return find_server(id) != nullptr;
}

bool Simulation::keeps_copy(protocol::ShardIndex shard, protocol::ServerId id) const {
  const ServerNode* server = find_server(id);
  return keeps_data(id) || (server != nullptr && !server->doubts(shard));
}

void Simulation::accept_loss() {
  has_accepted_loss_ = true;
  has_sealed_a_frozen_heap = has_sealed_a_frozen_heap || (is_frozen() && !is_frozen_for_owner());
  const auto is_attached = [](const auto& one) {
    return one->opened() == Outcome::kOk && !one->ended();
  };
  if (std::ranges::none_of(owners, is_attached)) copies.give_up_lost_shards();
  call("heap.accept_loss", fmt::format(R"({{"id": "{:016x}"}})", record_.heap));
}

void Simulation::check_spans_of_disks(const protocol::HeapRecord& record) {
  for (auto& [index, drive] : drives_) {
    const std::string* address = record.address_of(drive.id);
    // The record speaks of a twin, with a copy of this disk.
    if (address != nullptr && *address != server_address(index)) {
      drive.has_twin = true;
      continue;
    }
    ServerNode* server = servers[index].get();
    const auto held = server != nullptr ? server->record(record.heap) : std::nullopt;
    // A record that is rebuilt for a restored etcd can be older than the disk's.
    if (!held || held->epoch > record.epoch) continue;
    for (protocol::ShardIndex shard = 0; shard < record.shards.size(); ++shard) {
      protocol::Epoch since = UINT64_MAX;
      for (const protocol::OustedCopy& copy : record.shards[shard].ousted) {
        if (copy.server == drive.id) since = copy.since;
      }
      if (const auto* member = record.shards[shard].find_member(drive.id)) since = member->since;
      const protocol::Extent known = server->extent(record.heap, shard);
      if (since < known.since && known.last_saved.number != 0 && !server->doubts(shard)) {
        world.violate(
            fmt::format("record {} has shard {} on server {} since epoch {}, and its disk since {}",
                        record.epoch, shard, index, since, known.since));
      }
    }
  }
}

bool Simulation::is_settled(protocol::ShardIndex shard) const {
  return std::ranges::none_of(servers,
                              [&](const auto& one) { return one && one->doubts(shard); }) &&
         std::ranges::all_of(record_.shards[shard].members, [&](const protocol::Member& member) {
           return keeps_copy(shard, member.server);
         });
}

void Simulation::note_weakened_shards() {
  for (protocol::ShardIndex index = 0; index < record_.shards.size(); ++index) {
    const protocol::Shard& shard = record_.shards[index];
    const auto is_destroyed = [&](const auto& copy) { return !keeps_copy(index, copy.server); };
    if (std::ranges::any_of(shard.members, is_destroyed) ||
        std::ranges::any_of(shard.ousted, is_destroyed)) {
      weakened_.insert(index);
    } else if (weakened_.contains(index) && is_healthy(shard) && is_settled(index)) {
      weakened_.erase(index);
    }
  }
}

void Simulation::check_causes_of_waits() {
  // A leader that waits for its witnesses judges no copy.
  const auto stands_still = [](const auto& one) { return one && one->stands_still(); };
  if (has_lost_a_server() && std::ranges::any_of(coordinators, stands_still)) return;
  for (protocol::ShardIndex shard = 0; shard < record_.shards.size(); ++shard) {
    if (is_settled(shard) || weakened_.contains(shard)) continue;
    world.violate(fmt::format("shard {} needed an operator, though every disk was sound", shard));
  }
}

bool Simulation::give_up_lost_disks() {
  const auto is_settled = [&] {
    return std::ranges::none_of(servers,
                                [](const auto& one) { return one && one->has_doubts(); }) &&
           std::ranges::all_of(record_.shards, [&](const protocol::Shard& shard) {
             return std::ranges::all_of(shard.members, [&](const protocol::Member& member) {
               return keeps_data(member.server);
             });
           });
  };
  const auto is_its_record = [&](const auto& entry) {
    const auto stored = protocol::decode<protocol::HeapRecord>(entry.second);
    return stored && stored->heap == record_.heap;
  };
  release_heap_of_ended_owner();
  bool needs_operator = !world.run_until(is_settled, 25s);
  // No copy of an orphan is checked, whatever its disk is like. They must pass once it is adopted.
  if (needs_operator && restored_ && std::ranges::none_of(etcd.entries, is_its_record)) {
    adopt_disputed_heap();
    needs_operator = !world.run_until(is_settled, 25s);
  }
  // An `accept-loss` that was cut short has given up copies, and must be run again.
  if (needs_operator && !has_accepted_loss_) check_causes_of_waits();
  for (int round = 0; round == 0 || (round < 50 && !is_settled()); ++round) {
    for (const protocol::ServerId id : servers_started_) {
      const auto has_it = [&](const auto& entry) { return entry.second.id == id; };
      if (find_server(id) == nullptr && std::ranges::none_of(drives_, has_it)) forget(id);
    }
    adopt_disputed_heap();
    if (needs_operator) accept_loss();
    world.run_for(500ms);
  }
  return needs_operator;
}

}  // namespace farheap::sim
