// Servers that are asked to stop, as an update of the operating system would ask them.
#include <array>
#include <vector>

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

/// Two servers with disks are each let go, and neither hears of it before its twin has died. They
/// then become each other's twins.
class StopWithAnUnusedPermission : public Stop {
 protected:
  void SetUp() override {
    start({.servers = 4, .shards = 1, .disks = 4});
    leavers[0] = holder(0, 0);
    twin = holder(0, 1);
    std::vector<std::size_t> empty{0, 1, 2, 3};
    std::erase_if(empty, [&](std::size_t one) { return one == leavers[0] || one == twin; });
    leavers[1] = empty[0];
    bystander = empty[1];
    world.run_for(2s);
  }

  void ask_both() {
    for (const std::size_t index : leavers) {
      sim.stop_server(index, [this, index] {
        world.after(5s, [this, index] {
          sim.start_server(index);
          ++restarts;
        });
      });
    }
  }

  bool are_both_let_go() {
    return std::ranges::count_if(sim.coordinators[0]->status().servers,
                                 &coordinator::ServerStatus::let_go) == 2;
  }

  void lose_the_others() {
    for (const std::size_t index : {twin, bystander}) {
      dead.push_back(sim.servers[index]->id());
      sim.kill(index);
      world.run_for(100ms);
      sim.forget(dead.back());
    }
  }

  void expect_both_to_go_in_turn() {
    heal();
    world.run_for(3s);
    // A leader that had long been without etcd has refused that.
    for (const protocol::ServerId id : dead) sim.forget(id);
    EXPECT_TRUE(world.run_until([&] { return restarts == 2; }, 120s));
    read_all();
  }

  std::array<std::size_t, 2> leavers{};
  std::size_t twin = 0;
  std::size_t bystander = 0;
  std::vector<protocol::ServerId> dead;
  int restarts = 0;
};

TEST_F(StopWithAnUnusedPermission, ThatWasNeverSentHoldsUpNobody) {
  sim.network.block(coordinator_address(0), kEtcdAddress);
  ask_both();
  ASSERT_TRUE(eventually([&] { return are_both_let_go(); }));
  lose_the_others();
  expect_both_to_go_in_turn();
}

TEST_F(StopWithAnUnusedPermission, ThatWasLostWithItsLinkHoldsUpNobody) {
  for (const std::size_t index : leavers)
    sim.network.block(coordinator_address(0), server_address(index));
  ask_both();
  ASSERT_TRUE(eventually([&] { return are_both_let_go(); }));
  world.run_for(500ms);
  lose_the_others();
  for (const std::size_t index : leavers) sim.network.reset_streams(server_address(index));
  expect_both_to_go_in_turn();
}

TEST_F(Stop, AServerThatWantsToGetsNoNewHeap) {
  start({.servers = 4, .shards = 8, .disks = 4});
  const protocol::ServerId leaver = sim.servers[0]->id();
  // Its twins' walks cannot end, so it has yet to step out.
  const auto resume = sim.servers[holder(0, 0) == 0 ? holder(0, 1) : holder(0, 0)]->pause();
  sim.stop_server(0);
  ASSERT_TRUE(eventually([&] { return sim.servers[0]->waiting_for().ends_with("corruption"); }));
  const Owner& other = sim.start_owner({.heap = "other"});
  ASSERT_TRUE(eventually([&] { return other.opened() == Outcome::kOk; }));
  EXPECT_EQ(other.record().address_of(leaver), nullptr);
  resume();
}

TEST_F(Stop, ServersWithNoDisksKeepAHeapThatEtcdLacksUntilItIsAdopted) {
  sim.start({.servers = 5, .shards = 1});
  world.run_for(2s);
  const testing::MemoryStore backup = sim.etcd;
  reopen();
  for (Key key = 0; key < kKeys; ++key) put(key);
  const std::array holders{holder(0, 0), holder(0, 1)};
  crash_owner();
  for (const std::size_t index : holders) sim.network.block(server_address(index), "*");
  sim.restore_etcd(backup);
  sim.start_coordinator(0);
  world.run_for(3s);
  sim.call("pool.recover", R"({"force": true})");
  world.run_for(3s);
  heal();
  ASSERT_TRUE(eventually([&] { return sim.coordinators[0]->status().disputed_heaps == 1; }));

  for (const std::size_t index : holders) sim.stop_server(index);
  world.run_for(1min);
  ASSERT_EQ(running(), 5);
  EXPECT_THAT(sim.servers[holders[0]]->waiting_for(), ::testing::HasSubstr("heap adopt"));
  sim.call("heap.adopt", fmt::format(R"({{"id": "{:016x}"}})", sim.record().heap));
  EXPECT_TRUE(eventually([&] { return running() == 3; }));
  reopen({.take_over = true});
  read_all();
}

TEST_F(Stop, ByARecordThatEtcdLosesBeforeItIsPublishedLosesNothing) {
  start({.servers = 4, .shards = 1});
  const testing::MemoryStore backup = sim.etcd;
  const std::size_t leaver = holder(0, 0);
  const protocol::ServerId id = sim.servers[leaver]->id();
  sim.stop_server(leaver);
  ASSERT_TRUE(eventually([&] { return !shard(0).holds(id); }));
  // The record waits for the witnesses, and the permission for the record.
  for (std::size_t index = 0; index < 4; ++index)
    sim.network.block(coordinator_address(0), server_address(index));
  world.run_for(300ms);
  sim.restore_etcd(backup);
  heal();
  ASSERT_TRUE(world.run_until([&] { return running() == 3; }, 10ms));
  ASSERT_TRUE(shard(0).holds(id));
  ASSERT_TRUE(eventually([&] { return sim.healthy() && !shard(0).holds(id); }));
  put(0);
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
