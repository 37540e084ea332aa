// `farheap-bench repair`: fails one server of an otherwise idle pool, and times how soon a flush
// succeeds and how soon everything is on two copies again. It compares placements, and the ways
// in which a failure comes to light.
#include <algorithm>
#include <csignal>
#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "farheap/hash_map.hpp"
#include "farheap/heap.hpp"
#include "harness/histogram.hpp"
#include "harness/rig.hpp"

namespace farheap::bench {
namespace {

using cluster::LocalCluster;
using cluster::NodeKind;
using Value = std::array<std::uint64_t, 32>;

Value value_of(std::uint64_t key) {
  Value value{};
  value.fill(key);
  return value;
}

std::size_t index_of(const LocalCluster& pool, NodeKind kind, const std::string& address) {
  std::size_t index = 0;
  while (pool.address(kind, index) != address) ++index;
  return index;
}

class Repair : public Scenario {
  void declare(Flags& flags) override {
    rig_.data_bytes = kGiB;
    rig_.cap_bytes = 128 * kMiB;
    rig_.cores = 2;
    rig_.declare(flags);
    flags.add("--pause", pause_, "Pause the server, as if its machine had vanished");
    flags.add("--kill-leader", kill_leader_, "Kill the leader of three coordinators with it");
  }

  Report run() override {
    return rig_.run(
        {.measure = [&](Parent& parent) { return measure(parent); },
         .answer = [&](auto& pool, const auto& request) { return answer(pool, request); },
         .shape_pool =
             [&](cluster::ClusterOptions& pool) {
               pool.server.capacity_bytes = 2 * rig_.data_bytes + 64 * kMiB;
               if (kill_leader_) pool.coordinators = pool.etcd_members = 3;
             }});
  }

  /// Picks the victim, which holds the first shard's preferred copy.
  Report survey(const LocalCluster& pool) {
    // Sizes arrive with the next heartbeats.
    std::this_thread::sleep_for(std::chrono::milliseconds(400));
    const auto heap = nlohmann::json::parse(pool.call("heap.show", R"({"heap": "repair"})"));
    const std::string address = heap["shards"][0]["copies"][0]["address"];
    std::set<std::set<std::string>> pairs;
    double held_bytes = 0;
    for (const auto& shard : heap["shards"]) {
      std::set<std::string> pair;
      for (const auto& copy : shard["copies"]) {
        pair.insert(copy["address"].get<std::string>());
        if (copy["address"] == address) held_bytes += copy["used_bytes"].get<double>();
      }
      pairs.insert(std::move(pair));
    }
    const std::string leader = nlohmann::json::parse(pool.status().json)["leader"];
    leader_ = index_of(pool, NodeKind::kCoordinator, leader.substr(0, leader.find('@')));
    victim_ = index_of(pool, NodeKind::kServer, address);
    return Report().set("held_gb", held_bytes / 1e9).set("server_pairs", pairs.size());
  }

  Report answer(LocalCluster& pool, const std::string& request) {
    if (request == "survey") return survey(pool);
    if (request == "fail") {
      if (kill_leader_) pool.kill(NodeKind::kCoordinator, leader_);
      signal_server(pool, victim_, pause_ ? SIGSTOP : SIGKILL);
    } else {
      pool.wait_until([&](const auto& now) { return now.healthy && now.servers_up < rig_.servers; },
                      std::chrono::minutes(20));
    }
    return {};
  }

  Report measure(Parent& parent) const {
    Heap heap = Heap::open("repair");
    auto map = heap.root<HashMap<std::uint64_t, Value>>("map");
    const std::uint64_t count = rig_.data_bytes / sizeof(Value);
    const auto save = [&](std::uint64_t first, std::uint64_t end) {
      for (std::uint64_t key = first; key < end; ++key) map.put(key, value_of(key));
      heap.flush();
    };
    save(0, count);
    Report report = parent.ask("survey");
    const Instant failed = Clock::now();
    parent.ask("fail");
    // Enough to touch every shard.
    const std::uint64_t total = count + 1000;
    save(count, total);
    report.set("saves_resumed_ms", to_ms(Clock::now() - failed));
    parent.ask("await repair");
    report.set("repair_s", to_seconds(Clock::now() - failed));

    std::uint64_t right = 0;
    std::uint64_t wrong = 0;
    for (const auto& [key, value] : map) ++(key < total && value == value_of(key) ? right : wrong);
    return report.set("wrong", wrong + std::max(right, total) - std::min(right, total));
  }

  Rig rig_;
  bool pause_ = false;
  bool kill_leader_ = false;
  std::size_t leader_ = 0;
  std::size_t victim_ = 0;
};

const Registered<Repair> kRepair("repair", "Times failover and repair in an idle pool");

}  // namespace
}  // namespace farheap::bench
