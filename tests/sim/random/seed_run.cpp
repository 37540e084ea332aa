#include "sim/random/seed_run.hpp"

#include <absl/strings/match.h>

#include <algorithm>
#include <deque>
#include <functional>

#include "base/units.hpp"
#include "protocol/sealed_heap.hpp"
#include "sim/audit.hpp"
#include "sim/random/cloners.hpp"
#include "sim/random/content_watch.hpp"
#include "sim/random/forced_recovery.hpp"
#include "sim/random/hasty_operator.hpp"
#include "sim/random/health_watch.hpp"
#include "sim/random/known_bugs.hpp"
#include "sim/random/neighbour.hpp"
#include "sim/random/nemesis.hpp"

namespace farheap::sim {
namespace {

void excuse_only(Simulation& simulation, const ShardSet& doomed) {
  simulation.model.doubt([&](const protocol::HeapRecord& record, protocol::ShardIndex shard) {
    return simulation.copies.is_beyond_telling(record, shard) ||
           (record.shards[shard].lost && doomed.contains(shard));
  });
}

std::string reasons_not_to_stop(const Simulation& simulation) {
  std::string reasons;
  for (const auto& server : simulation.servers) {
    if (server && server->stopping()) reasons += "; " + server->waiting_for();
  }
  return reasons;
}

// Servers that were asked to stop go in turn, each once the last is back. One with a part of a
// destroyed shard names the disks that an operator must give up for good. One with no disk asks
// for another server, which it gets only in a pool of two or a full one.
void await_restarts(Simulation& simulation, const ShardSet& destroyed, const Shape& shape,
                    bool is_full) {
  const auto restarted = [](const auto& server) { return server && !server->stopping(); };
  const auto all_restarted = [&] { return std::ranges::all_of(simulation.servers, restarted); };
  for (int round = 0; round < 4; ++round) {
    if (simulation.world.run_until(all_restarted, 30s)) return;
    const std::string reasons = reasons_not_to_stop(simulation);
    if (absl::StrContains(reasons, "add a server") && (is_full || simulation.servers.size() == 2))
      simulation.add_server(shape.capacity_bytes);
    for (const protocol::ShardIndex shard : destroyed) {
      for (const protocol::OustedCopy& copy : simulation.record().shards.at(shard).ousted) {
        if (absl::StrContains(reasons, fmt::format("{:016x}", copy.server)))
          simulation.forget(copy.server);
      }
    }
  }
  simulation.world.violate("a server that was asked to stop never did" +
                           reasons_not_to_stop(simulation));
}

/// It never opens, and a clone lacks only saves that the old disk may have missed.
void audit_sealed_heap(Simulation& simulation, const Nemesis& nemesis) {
  const Owner& owner = simulation.start_owner({.take_over = true});
  simulation.world.run_until([&] { return owner.opened() != Outcome::kPending; }, 25s);
  if (owner.opened() != Outcome::kOther) simulation.world.violate("a sealed heap was not refused");
  for (const Key key : simulation.model.keys()) {
    if (nemesis.destroyed_shards().contains(simulation.shard_of(key)))
      simulation.model.take_back_saves(key, nemesis.old_disk().since);
  }
  const auto reader = simulation.start_reader();
  reader->read_all();
  simulation.world.run_until([&] { return reader->outcome() != Outcome::kPending; }, 60s);
  // The model judges a loss.
  if (reader->outcome() != Outcome::kOk && reader->outcome() != Outcome::kDataLost)
    simulation.world.violate("a sealed heap gave no clone: " + reader->message());
}

// With no read, a member must come to have each value sound that its twin has.
void await_scrubbing(Simulation& simulation) {
  const auto can_be_mended = [&](Key key) {
    const protocol::HeapRecord& record = simulation.record();
    if (record.shards.empty()) return false;
    const protocol::Shard& shard = record.shards[simulation.shard_of(key)];
    if (!simulation.is_healthy(shard)) return false;
    ServerNode& one = *simulation.find_server(shard.members[0].server);
    ServerNode& other = *simulation.find_server(shard.members[1].server);
    return one.has_corrupt(record.heap, key) != other.has_corrupt(record.heap, key) &&
           one.version(record.heap, key) == other.version(record.heap, key);
  };
  const Instant end = simulation.world.now() + 25s;
  for (const Key key : simulation.model.keys()) {
    while (can_be_mended(key) && simulation.world.now() < end) simulation.world.run_for(100ms);
    if (can_be_mended(key)) simulation.world.violate(fmt::format("key {} was never mended", key));
  }
}

Shape pick_shape(World& world, const Mode& mode) {
  Shape shape{.servers = 2 + world.below(5),
              .coordinators = 1 + world.below(3),
              .shards = 1 + static_cast<std::uint32_t>(world.below(6)),
              .page_bytes = world.pick<std::size_t>({64, 1024, 65536}),
              .rebalance = world.one_in(2)};
  if (mode.full_pool) {
    // Shards must be small beside a server, or they could not be packed into a full pool.
    shape.shards = 64;
    shape.capacity_bytes = kMiB;
  }
  if (mode.absences) shape.servers = std::max<std::size_t>(shape.servers, 3);
  if (mode.disks) shape.disks = world.one_in(4) ? 1 + world.below(shape.servers) : shape.servers;
  if (mode.flash) shape.flash_bytes = world.pick<std::uint64_t>({128 * kKiB, kMiB, 8 * kMiB});
  if (mode.racks) shape.racks = 2 + world.below(2);
  if (mode.failing_stops) {
    // With few servers and several shards, each fault meets every heap.
    shape.disks = shape.servers = 3 + world.below(2);
    shape.shards += 2;
    shape.workers = 1 + world.below(3);
  }
  return shape;
}

void begin_failing_stops(Simulation& simulation, Nemesis& nemesis,
                         std::deque<Neighbour>& neighbours) {
  nemesis.favour_failing_stops([&neighbours](Duration delay) {
    for (Neighbour& neighbour : neighbours) neighbour.restart_after(delay);
  });
  for (const std::size_t number : {1, 2, 3}) neighbours.emplace_back(simulation, number);
}

SeedResult run_faults(Simulation& simulation, std::uint64_t seed, const Mode& mode) {
  World& world = simulation.world;
  simulation.network.set_weather({.latency = world.pick<Duration>({50us, 1ms, 10ms}),
                                  .spike = world.pick<Duration>({0ms, 20ms, 300ms}),
                                  .datagram_mishap_percent = world.pick<std::uint64_t>({0, 10})});
  Shape shape = pick_shape(world, mode);
  // In the other seeds, corruption lasts long enough to meet more faults.
  const bool scrubs_often = seed % 3 == 0;
  if (scrubs_often) shape.scrub_pace.interval = 1s;
  simulation.start(shape);

  simulation.has_one_heap = mode.publishes;
  Workload workload(simulation);
  if (mode.publishes) world.after(2s + world.up_to(4s), [&workload] { workload.publish(); });
  if (mode.full_pool) {
    workload.keep_pool_full();
    world.run_for(5s);
  }
  Nemesis nemesis(simulation, workload);
  std::optional<Cloners> cloners;
  if (mode.clones) cloners.emplace(simulation, workload);
  if (mode.absences) {
    nemesis.favour_absences();
    workload.read_every_copy();
  }
  if (mode.slow_disks) nemesis.favour_slow_disks();
  std::deque<Neighbour> neighbours;
  if (mode.failing_stops) begin_failing_stops(simulation, nemesis, neighbours);
  std::optional<HealthWatch> health;
  if (mode.racks) {
    nemesis.favour_racks(shape.racks);
    health.emplace(simulation, shape.racks);
  }
  if (mode.losses) {
    nemesis.destroy_last_copies();
    excuse_only(simulation, nemesis.destroyed_shards());
  }
  ContentWatch contents(simulation);
  std::optional<HastyOperator> hasty;
  if (mode.forgets) hasty.emplace(simulation, mode.accepts_losses);
  world.run_for(12s);
  if (hasty) hasty->stop();
  if (cloners) cloners->stop();
  nemesis.stop();
  world.run_for(Nemesis::kLongestFault / 2);
  workload.stop();
  for (Neighbour& neighbour : neighbours) neighbour.stop();
  world.run_for(Nemesis::kLongestFault / 2);
  // The call that ended a drain may have found no leader.
  world.run_for(2s);
  if (has_lost_every_trace(simulation, nemesis)) {
    if (!mode.trusts_copies) contents.report();
    return {.violations = world.violations(), .faults = nemesis.faults(), .met_known_bug = true};
  }
  const bool has_old_disk = waits_on_old_disk(simulation, nemesis);
  const bool met_known_bug = has_old_disk && expect_unnoted_saves_lost(simulation, nemesis);
  const bool needed_operator =
      mode.disks ? simulation.give_up_lost_disks() : simulation.forget_the_dead();
  simulation.give_up_frozen_heap();
  if (protocol::is_sealed(simulation.record())) {
    if (!has_old_disk && !simulation.has_sealed_a_frozen_heap)
      world.violate("the heap was sealed, though no shard rested on an old disk");
    audit_sealed_heap(simulation, nemesis);
    if (!mode.trusts_copies) contents.report();
    return {.violations = world.violations(), .faults = nemesis.faults(), .needed_operator = true};
  }
  const bool accepted_loss = hasty && hasty->has_accepted();
  if (needed_operator && !accepted_loss && shape.disks == shape.servers &&
      !nemesis.has_destroyed_data()) {
    world.violate("the pool needed an operator, though every disk was sound");
  }
  for (std::size_t server = 0; server < simulation.servers.size(); ++server)
    simulation.drain(server, false);
  await_restarts(simulation, nemesis.destroyed_shards(), shape, mode.full_pool);
  if (cloners) cloners->audit();
  for (Neighbour& neighbour : neighbours) neighbour.audit();
  ShardSet doomed = nemesis.destroyed_shards();
  for (protocol::ShardIndex shard = 0; shard < simulation.record().shards.size(); ++shard) {
    if (accepted_loss && simulation.record().shards[shard].lost) doomed.insert(shard);
  }
  if (health && doomed.empty() && !simulation.copies.awaits_word()) health->await_health();
  // The forgotten servers are back, so a record that says "lost" is no longer an excuse.
  excuse_only(simulation, doomed);
  contents.stop();
  if (scrubs_often) await_scrubbing(simulation);
  audit(simulation, doomed);
  if (!mode.trusts_copies) contents.report();
  return {.violations = world.violations(),
          .faults = nemesis.faults(),
          .reads_checked = simulation.model.reads_checked(),
          .catch_ups = simulation.catch_ups,
          .lost_two = simulation.copies.awaits_word(),
          .needed_operator = needed_operator,
          .snapshots_checked = cloners ? cloners->checked() : 0,
          .snapshots_failed = cloners ? cloners->failed() : 0,
          .met_known_bug = met_known_bug};
}

}  // namespace

SeedResult run_seed(std::uint64_t seed, const Mode& mode) {
  Simulation simulation(seed);
  SeedResult result = mode.forced_recoveries ? run_forced_recoveries(simulation, mode)
                                             : run_faults(simulation, seed, mode);
  result.fingerprint = simulation.world.fingerprint();
  for (const auto& server : simulation.servers) {
    if (const auto flash = server ? server->flash_report() : std::nullopt)
      result.flash_reads += flash->reads;
  }
  return result;
}

}  // namespace farheap::sim
