// The part of Simulation that corrupts values, and says when that may cost a key.
#include <algorithm>

#include "sim/nodes/names.hpp"
#include "sim/simulation.hpp"

namespace farheap::sim {

bool Simulation::corrupt(std::size_t server, Key key) {
  if (!servers[server]->corrupt(record_.heap, key)) return false;
  note_mended_keys();
  Corruption& corruption = corrupted_[key];
  corruption.last_at = world.now();
  corruption.struck[servers[server]->id()] = servers[server]->version(record_.heap, key);
  excuse_if_ruined(key);
  return true;
}

void Simulation::note_mended_keys() {
  std::erase_if(corrupted_, [this](const auto& entry) {
    return model.is_overwritten(entry.first, entry.second.last_at);
  });
  for (auto& entry : corrupted_) {
    const Key key = entry.first;
    std::erase_if(entry.second.struck, [&](const auto& strike) {
      ServerNode* server = find_server(strike.first);
      return server != nullptr && !server->has_corrupt(record_.heap, key) &&
             server->version(record_.heap, key) == strike.second;
    });
  }
}

void Simulation::excuse_ruined_keys() {
  note_mended_keys();
  for (const auto& [key, corruption] : corrupted_) excuse_if_ruined(key);
}

void Simulation::excuse_if_ruined(Key key) {
  Corruption& corruption = corrupted_.at(key);
  // One that has a later value may yet roll back to the corrupt one.
  const auto is_unsound = [&](protocol::ServerId id) {
    ServerNode* server = find_server(id);
    return corruption.struck.contains(id) || forgotten_.contains(id) ||
           (server != nullptr && server->has_corrupt(record_.heap, key));
  };
  if (corruption.struck.size() > 1 || record_.shards.empty() ||
      !is_covered_without(record_.shards[shard_of(key)], is_unsound)) {
    model.excuse_until_overwritten(key, corruption.last_at);
  }
  if (const auto version = corrupt_version_beyond_a_restarted_copy(key))
    corruption.only_witness = version->owner_epoch;
  excuse_keys_of_ended_owners();
}

void Simulation::excuse_keys_of_ended_owners() {
  for (const auto& [key, corruption] : corrupted_) {
    if (corruption.only_witness && *corruption.only_witness < record_.owner_epoch)
      model.excuse_until_overwritten(key, corruption.last_at);
  }
}

std::optional<protocol::Version> Simulation::corrupt_version_beyond_a_restarted_copy(
    Key key) const {
  const protocol::HeapId heap = record_.heap;
  const auto shard = shard_of(key);
  protocol::Version corrupt;
  for (const auto& server : servers) {
    if (server && server->has_corrupt(heap, key))
      corrupt = std::max(corrupt, server->version(heap, key));
  }
  const auto can_mend = [&](const protocol::Member& member) {
    ServerNode* server = find_server(member.server);
    return server != nullptr && member.complete() && !server->has_doubts() &&
           !server->has_corrupt(heap, key) && server->version(heap, key) >= corrupt;
  };
  if (!record_.shards.empty() && std::ranges::any_of(record_.shards[shard].members, can_mend))
    return std::nullopt;
  // A disk that has never heard of its span looks just like an old one.
  const auto is_holder = [&](ServerNode& server) {
    return server.holds(heap, shard) ||
           (!record_.shards.empty() && record_.shards[shard].holds(server.id()));
  };
  const bool is_lacked = std::ranges::any_of(servers, [&](const auto& server) {
    return server && server->has_doubts() && is_holder(*server) &&
           server->version(heap, key) < corrupt;
  });
  return is_lacked ? std::optional(corrupt) : std::nullopt;
}

}  // namespace farheap::sim
