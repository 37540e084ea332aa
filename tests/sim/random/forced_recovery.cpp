#include "sim/random/forced_recovery.hpp"

#include <functional>
#include <optional>
#include <vector>

#include "sim/audit.hpp"
#include "sim/nodes/names.hpp"
#include "sim/random/content_watch.hpp"
#include "sim/random/workload.hpp"

namespace farheap::sim {
namespace {

class ForcedRecovery {
 public:
  explicit ForcedRecovery(Simulation& simulation)
      : simulation_(simulation), world_(simulation.world) {}

  void run() {
    const testing::MemoryStore backup = simulation_.etcd;
    outdate_backup();
    const std::vector<std::size_t> missing = pick_missing_servers();
    for (const std::size_t server : missing) cut_off(server);
    restore(backup);
    for (Duration left = 2s + world_.up_to(4s); left > 0s; left -= 250ms) {
      simulation_.call("pool.recover", R"({"force": true})");
      world_.run_for(250ms);
    }
    if (world_.one_in(4)) restart_coordinators();
    for (const std::size_t server : missing) {
      world_.run_for(world_.up_to(world_.one_in(2) ? 50ms : 2s));
      bring_back(server);
    }
    world_.run_for(6s);
    simulation_.adopt_disputed_heap();
  }

 private:
  // One server may sleep through all this, and be replaced.
  void outdate_backup() {
    if (world_.one_in(2)) sleeper_ = world_.below(simulation_.servers.size());
    if (sleeper_) cut_off(*sleeper_);
    for (std::uint64_t opens = world_.below(world_.one_in(8) ? 40 : 6); opens > 0; --opens) {
      world_.run_for(world_.up_to(500ms));
      crash_owners();
    }
    world_.run_for(world_.up_to(3s));
  }

  std::vector<std::size_t> pick_missing_servers() {
    std::vector<std::size_t> missing;
    for (std::size_t server = 0; server < simulation_.servers.size(); ++server) {
      const bool is_holder =
          simulation_.record().address_of(simulation_.servers[server]->id()) != nullptr;
      if (server != sleeper_ && world_.one_in(4) != is_holder) missing.push_back(server);
    }
    return missing;
  }

  void restore(const testing::MemoryStore& backup) {
    world_.trace("FAULT: etcd is restored from a snapshot");
    simulation_.restore_etcd(backup);
    simulation_.etcd.restart_log();
    for (std::size_t index = 0; index < simulation_.coordinators.size(); ++index) {
      if (world_.one_in(2)) simulation_.empty_state_dir(index);
    }
    restart_coordinators();
    if (world_.one_in(2)) crash_owners();
    if (sleeper_) bring_back(*sleeper_);
  }

  void restart_coordinators() {
    for (std::size_t index = 0; index < simulation_.coordinators.size(); ++index)
      simulation_.start_coordinator(index);
  }

  void crash_owners() {
    while (!simulation_.owners.empty()) simulation_.crash(*simulation_.owners.back());
  }

  void cut_off(std::size_t server) {
    world_.trace("FAULT: {} is cut off", server_address(server));
    simulation_.network.block(server_address(server), "*");
    simulation_.network.block("*", server_address(server));
  }

  // It gets nothing of what was sent to it meanwhile.
  void bring_back(std::size_t server) {
    world_.trace("{} returns", server_address(server));
    simulation_.network.reset_streams(server_address(server));
    simulation_.network.unblock(server_address(server), "*");
    simulation_.network.unblock("*", server_address(server));
    if (simulation_.disk(server) == nullptr || !world_.one_in(2)) return;
    simulation_.cut_power(server);
    simulation_.start_server(server);
  }

  Simulation& simulation_;
  World& world_;
  std::optional<std::size_t> sleeper_;
};

}  // namespace

SeedResult run_forced_recoveries(Simulation& simulation, const Mode& mode) {
  World& world = simulation.world;
  simulation.network.set_weather({.latency = world.pick<Duration>({50us, 1ms, 10ms})});
  Shape shape{.servers = 3 + world.below(5),
              .coordinators = 1 + world.below(2),
              .shards = 1 + static_cast<std::uint32_t>(world.below(3)),
              .rebalance = world.one_in(2)};
  if (mode.disks) shape.disks = shape.servers;
  simulation.start(shape);
  // The recovery gives the missing servers up, so a shard with no other is lost until they return.
  simulation.model.doubt([](const protocol::HeapRecord& record, protocol::ShardIndex shard) {
    return record.shards[shard].lost;
  });
  Workload workload(simulation);
  ContentWatch contents(simulation);
  world.run_for(2s + world.up_to(1s));
  const std::uint64_t recoveries = 1 + world.below(2);
  for (std::uint64_t count = 0; count < recoveries; ++count) ForcedRecovery(simulation).run();
  world.run_for(2s);
  workload.stop();
  world.run_for(2s);
  contents.stop();
  simulation.model.doubt(std::bind_front(&CopyWatch::is_beyond_telling, &simulation.copies));
  audit(simulation);
  if (!mode.trusts_copies) contents.report();
  return {.violations = world.violations(),
          .faults = recoveries,
          .reads_checked = simulation.model.reads_checked(),
          .catch_ups = simulation.catch_ups,
          .needed_operator = true};
}

}  // namespace farheap::sim
