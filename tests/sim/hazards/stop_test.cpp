// Servers that are asked to stop, as an update of the operating system would ask them.
#include "sim/hazards/hazard_test.hpp"

namespace farheap::sim {
namespace {

class Stop : public Hazard {
 protected:
  std::ptrdiff_t running() const {
    return std::ranges::count_if(sim.servers, [](const auto& server) { return server != nullptr; });
  }

  bool has_two_complete_copies() const {
    return std::ranges::all_of(sim.record().shards, [&](const protocol::Shard& shard) {
      return std::ranges::count_if(shard.members, [&](const protocol::Member& member) {
               return member.complete() && sim.find_server(member.server) != nullptr;
             }) >= 2;
    });
  }
};

TEST_F(Stop, EveryServerAtOnceNeverLeavesAShardWithOneCopy) {
  start({.servers = 4, .shards = 16});
  int restarts = 0;
  for (std::size_t index = 0; index < 4; ++index) {
    sim.stop_server(index, [&, index] {
      world.after(5s, [&, index] {
        sim.start_server(index);
        ++restarts;
      });
    });
  }
  ASSERT_TRUE(world.run_until([&] { return restarts == 4 || !has_two_complete_copies(); }, 60s));
  EXPECT_EQ(restarts, 4);
  audit(sim);
}

TEST_F(Stop, OneOfTwoGoesAndTheOtherWaitsForItToReturn) {
  start({.servers = 2});
  sim.stop_server(0);
  sim.stop_server(1);
  world.run_for(15min);
  ASSERT_EQ(running(), 1);
  const std::size_t first = sim.servers[0] ? 1 : 0;
  sim.start_server(first);
  ASSERT_TRUE(eventually([&] { return !sim.servers[1 - first]; }));
  sim.start_server(1 - first);
  audit(sim);
}

TEST_F(Stop, ATwinThatHasDiedUnnoticedDoesNotCount) {
  start({.servers = 2});
  sim.network.block(server_address(1), "*");
  sim.servers[1] = nullptr;
  sim.stop_server(0);
  world.run_for(15min);
  ASSERT_EQ(running(), 1);
  read_all();
}

TEST_F(Stop, WithNoLeaderOnlyAnEmptyServerGoes) {
  start({.servers = 3});
  const std::size_t empty = sim.add_server(std::uint64_t{1} << 20);
  sim.coordinators[0] = nullptr;
  sim.stop_server(holder(0, 0));
  sim.stop_server(empty);
  world.run_for(20s);
  EXPECT_EQ(running(), 3);
  EXPECT_EQ(sim.servers[empty], nullptr);
  sim.start_coordinator(0);
  EXPECT_TRUE(eventually([&] { return running() == 2; }));
}

TEST_F(Stop, TheLastServerGoesOnceTheHeapsAreRemoved) {
  start({.servers = 3});
  for (std::size_t index = 0; index < 3; ++index) sim.stop_server(index);
  world.run_for(10s);
  ASSERT_EQ(running(), 2);
  ASSERT_EQ(await(owner->close(true)), Outcome::kOk);
  EXPECT_TRUE(eventually([&] { return running() == 0; }));
}

}  // namespace
}  // namespace farheap::sim
