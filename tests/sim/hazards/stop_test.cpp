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

TEST_F(Stop, OneOfTwoWithNoDiskStaysAndSoOutlivesTheOther) {
  start({.servers = 2});
  sim.stop_server(0);
  world.run_for(15min);
  ASSERT_EQ(running(), 2);
  EXPECT_THAT(sim.servers[0]->waiting_for(), ::testing::HasSubstr("add a server"));
  put(0);
  sim.servers[1] = nullptr;
  read_all();
}

TEST_F(Stop, TwoWithNoDisksGoInTurnOnceAThirdHasJoined) {
  start({.servers = 2});
  int restarts = 0;
  for (std::size_t index = 0; index < 2; ++index) {
    sim.stop_server(index, [&, index] {
      world.after(5s, [&, index] {
        sim.start_server(index);
        ++restarts;
      });
    });
  }
  world.run_for(15min);
  ASSERT_EQ(running(), 2);
  sim.add_server(Shape{}.capacity_bytes);
  ASSERT_TRUE(world.run_until([&] { return restarts == 2 || !has_two_complete_copies(); }, 60s));
  EXPECT_EQ(restarts, 2);
  audit(sim);
}

TEST_F(Stop, OneOfTwoWithDisksGoesAndTheOtherWaitsForItToReturn) {
  start({.servers = 2, .disks = 2});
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

class StopInAFullPool : public Stop,
                        public ::testing::WithParamInterface<std::tuple<int, int, int, int>> {};

TEST_P(StopInAFullPool, BothServersGoInTheEnd) {
  const auto [servers, shards, gap_s, percent] = GetParam();
  start({.servers = static_cast<std::size_t>(servers),
         .shards = static_cast<std::uint32_t>(shards),
         .capacity_bytes = 1 << 20,
         .page_bytes = 65536,
         .rebalance = true});
  for (Key key = kKeys; sim.heap_bytes() < sim.limit_bytes() * percent / 100 &&
                        await(owner->write({{key, 8000}})) == Outcome::kOk;)
    ++key;
  int restarts = 0;
  for (std::size_t index = 0; index < 2; ++index) {
    sim.stop_server(index, [&, index] {
      world.after(5s, [&, index] {
        sim.start_server(index);
        ++restarts;
      });
    });
    world.run_for(std::chrono::seconds(gap_s));
  }
  ASSERT_TRUE(world.run_until([&] { return restarts == 2; }, 120s));
  read_all();
}

INSTANTIATE_TEST_SUITE_P(Shapes, StopInAFullPool,
                         ::testing::Combine(::testing::Values(3, 4, 5, 6),
                                            ::testing::Values(2, 3, 5, 8, 16, 64),
                                            ::testing::Values(0, 16),
                                            ::testing::Values(30, 50, 70, 100)));

TEST_F(Stop, TwoThatShareAShardWhichFitsNowhereElseGoInTurnOnceItDoes) {
  start({.servers = 2, .shards = 1, .capacity_bytes = 4 << 20, .page_bytes = 65536});
  for (Key key = kKeys; key < kKeys + 150; ++key)
    ASSERT_EQ(await(owner->write({{key, 8000}})), Outcome::kOk);
  // Together they have room to spare, so both drains are admitted.
  for (int i = 0; i < 6; ++i) sim.add_server(1 << 20);
  world.run_for(2s);
  int restarts = 0;
  for (std::size_t index = 0; index < 2; ++index) {
    sim.stop_server(index, [&, index] {
      world.after(5s, [&, index] {
        sim.start_server(index);
        ++restarts;
      });
    });
  }
  world.run_for(120s);
  ASSERT_EQ(restarts, 0);
  sim.add_server(4 << 20);
  ASSERT_TRUE(world.run_until([&] { return restarts == 2 || !has_two_complete_copies(); }, 120s));
  EXPECT_EQ(restarts, 2);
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

TEST_F(Stop, APermissionThatWaitedForEtcdIsJudgedAgain) {
  start({.servers = 2});
  world.run_for(2s);
  sim.network.block(coordinator_address(0), kEtcdAddress);
  sim.stop_server(0);
  world.run_for(2s);
  sim.servers[1] = nullptr;
  world.run_for(3s);
  sim.network.unblock_all();
  world.run_for(1min);
  ASSERT_EQ(running(), 1);
  read_all();
}

TEST_F(Stop, WithNoLeaderNoServerGoes) {
  start({.servers = 3});
  const std::size_t empty = sim.add_server(std::uint64_t{1} << 20);
  sim.coordinators[0] = nullptr;
  sim.stop_server(holder(0, 0));
  sim.stop_server(empty);
  world.run_for(20s);
  EXPECT_EQ(running(), 4);
  sim.start_coordinator(0);
  EXPECT_TRUE(eventually([&] { return running() == 2; }));
}

TEST_F(Stop, ServersThatHaveNotHeardOfANewHeapDoNotTakeItsShardsWithThem) {
  sim.start({.servers = 2});
  world.run_for(2s);
  sim.start_owner();
  ASSERT_TRUE(eventually([&] { return sim.record().heap != 0; }));
  sim.coordinators[0] = nullptr;
  sim.owners.clear();
  for (std::size_t index = 0; index < 2; ++index) {
    sim.stop_server(index,
                    [&, index] { world.after(1s, [&, index] { sim.start_server(index); }); });
  }
  world.run_for(30s);
  sim.start_coordinator(0);
  world.run_for(30s);
  reopen();
  put(0);
  read_all();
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
