#include "sim/random/health_watch.hpp"

#include <algorithm>
#include <set>

namespace farheap::sim {
namespace {

/// Longer than it takes to miss a server, or to learn of another leader.
constexpr Duration kLongestMistake = 4s;

}  // namespace

HealthWatch::HealthWatch(Simulation& simulation, std::size_t racks)
    : simulation_(simulation), world_(simulation.world), racks_(racks) {
  watch();
}

void HealthWatch::watch() {
  const std::string flaw = find_false_claim();
  if (flaw.empty()) truthful_at_ = world_.now();
  if (world_.now() - truthful_at_ > kLongestMistake)
    return world_.violate("the leader calls the pool healthy, but " + flaw);
  world_.after(100ms, [this] { watch(); });
}

std::string HealthWatch::find_false_claim() const {
  for (const auto& node : simulation_.coordinators) {
    if (!node || node->paused()) continue;
    const coordinator::PoolStatus status = node->status();
    if (!status.leading || !status.etcd_reachable || !status.healthy()) continue;
    std::set<std::string> racks;
    for (const coordinator::ServerStatus& server : status.servers) {
      if (server.state == "up" && !server.draining) racks.insert(server.failure_domain);
    }
    return find_flaw(racks.size() > 1);
  }
  return {};
}

std::string HealthWatch::find_flaw(bool has_second_rack) const {
  const protocol::HeapRecord& record = simulation_.record();
  for (protocol::ShardIndex index = 0; index < record.shards.size(); ++index) {
    std::size_t copies = 0;
    std::set<std::size_t> racks;
    for (const protocol::Member& member : record.shards[index].members) {
      ServerNode* server = simulation_.find_server(member.server);
      if (server == nullptr || !member.complete() || server->doubts(index) ||
          simulation_.network.hides(server->address())) {
        continue;
      }
      ++copies;
      racks.insert(simulation_.index_of(member.server) % racks_);
    }
    if (copies < 2) return fmt::format("shard {} has {} usable copies", index, copies);
    if (has_second_rack && racks.size() < 2) return fmt::format("shard {} is in one rack", index);
  }
  return {};
}

void HealthWatch::await_health() {
  const auto says_so = [](const auto& node) { return node && node->status().healthy(); };
  for (const Instant end = world_.now() + 60s; world_.now() < end; world_.run_for(100ms)) {
    if (std::ranges::any_of(simulation_.coordinators, says_so)) return;
  }
  world_.violate("after the faults, no leader ever called the pool healthy");
}

}  // namespace farheap::sim
