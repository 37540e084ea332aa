// Random runs beside servers that do not belong: another pool's, and a twin with a copied disk.
#include <gmock/gmock.h>

#include <array>

#include "sim/audit.hpp"
#include "sim/nodes/names.hpp"
#include "sim/random/workload.hpp"

namespace farheap::sim {
namespace {

class StrangersAtRandom : public ::testing::TestWithParam<int> {
 protected:
  static constexpr std::size_t kServers = 3;
  static constexpr std::size_t kCoordinators = 2;

  void SetUp() override {
    sim.network.set_weather({.latency = world.pick<Duration>({50us, 10ms}),
                             .spike = world.pick<Duration>({0ms, 300ms})});
    sim.start({.servers = kServers, .coordinators = kCoordinators, .disks = kServers});
  }

  std::unique_ptr<ServerNode> start_stranger(std::size_t index) {
    return std::make_unique<ServerNode>(
        sim.network, server_address(kServers + index), Shape{}.capacity_bytes, Shape{}.page_bytes,
        std::vector{coordinator_address(0), coordinator_address(1)}, &disks.at(index));
  }

  /// All simulated coordinators have one secret, so this gives the disk another pool's.
  static void change_secret(SimulatedDisk& disk) {
    server::Archive archive(disk);
    server::Holdings holdings(archive.self(), {.capacity_bytes = Shape{}.capacity_bytes});
    archive.restore(holdings);
    protocol::Roll roll = archive.roll().value();
    roll.attach(protocol::Roll::kPool,
                protocol::encode(protocol::PoolIdentity{roll.pool().id, {.secret = 1}}));
    archive.keep(roll);
    server::SyncGate gate(&archive);
    gate.pass([] {});
    disk.finish();
  }

  void expect_a_sound_heap() {
    world.run_for(5s);
    audit(sim);
    EXPECT_THAT(world.violations(), ::testing::IsEmpty());
  }

  std::array<SimulatedDisk, kServers> disks;
  Simulation sim{static_cast<std::uint64_t>(GetParam())};
  World& world = sim.world;
};

INSTANTIATE_TEST_SUITE_P(Seeds, StrangersAtRandom, ::testing::Range(1, 13));

TEST_P(StrangersAtRandom, AnotherPoolsServersChangeNothing) {
  Simulation other(world.id());
  other.start({.disks = kServers});
  other.start_owner();
  // Its rolls get higher numbers.
  for (int life = 0; life < 12; ++life) {
    other.world.run_for(1s);
    other.start_coordinator(0);
  }
  ASSERT_NE(other.record().heap, 0U);
  for (std::size_t index = 0; index < kServers; ++index) {
    disks.at(index).restore(other.disk(index)->image());
    change_secret(disks.at(index));
  }

  Workload workload(sim);
  std::array<std::unique_ptr<ServerNode>, kServers> strangers;
  testing::MemoryStore backup;
  for (int step = 0; step < 12; ++step) {
    const std::size_t index = world.below(kServers);
    strangers.at(index) = nullptr;
    strangers.at(index) = start_stranger(index);
    if (world.one_in(2)) sim.start_coordinator(world.below(kCoordinators));
    if (world.one_in(3)) sim.start_server(index);
    if (world.one_in(6)) backup = sim.etcd;
    if (world.one_in(4) && sim.can_restore()) sim.restore_etcd(backup);
    world.run_for(world.up_to(2s));
  }
  workload.stop();
  expect_a_sound_heap();
  EXPECT_FALSE(sim.etcd.entries.contains("heap1/" + coordinator::hex_id(other.record().heap)));
  for (std::size_t index = 0; index < kServers; ++index) {
    if (!strangers.at(index)) continue;
    const protocol::HeapId heap = other.record().heap;
    EXPECT_EQ(strangers.at(index)->record(heap), other.servers[index]->record(heap));
    EXPECT_EQ(strangers.at(index)->roll().term, other.servers[index]->roll().term);
  }
}

TEST_P(StrangersAtRandom, TwinsThatTakeTurnsGiveNoOldValue) {
  Workload workload(sim);
  world.run_for(world.up_to(3s));
  disks[0].restore(sim.disk(0)->image());
  std::unique_ptr<ServerNode> twin = start_stranger(0);
  for (int turn = 0; turn < 8; ++turn) {
    ServerNode& sleeper = world.one_in(2) ? *twin : *sim.servers[0];
    sleeper.pause();
    world.run_for(world.up_to(3s));
    if (world.one_in(3)) sim.start_coordinator(world.below(kCoordinators));
    sleeper.resume();
    world.run_for(world.up_to(2s));
    if (world.one_in(3)) sim.start_server(0);
    if (!world.one_in(3)) continue;
    twin = nullptr;
    twin = start_stranger(0);
  }
  twin = nullptr;
  sim.start_server(0);
  workload.stop();
  expect_a_sound_heap();
}

}  // namespace
}  // namespace farheap::sim
