// Nodes that cannot reach each other, and coordinators that are wrong or absent. Hazards 9 to 11.
#include <gtest/gtest-spi.h>

#include "sim/hazards/hazard_test.hpp"

namespace farheap::sim {
namespace {

enum class Cut : std::uint8_t { kToServer, kFromServer, kBothWays };

void PrintTo(Cut cut, std::ostream* out) {
  *out << std::array{"ToServer", "FromServer", "BothWays"}.at(static_cast<std::size_t>(cut));
}

class OneLinkCut : public Hazard, public ::testing::WithParamInterface<Cut> {
 protected:
  void cut(const std::string& peer, std::size_t server) {
    if (GetParam() != Cut::kFromServer) sim.network.block(peer, server_address(server));
    if (GetParam() != Cut::kToServer) sim.network.block(server_address(server), peer);
  }
};

INSTANTIATE_TEST_SUITE_P(EachWay, OneLinkCut,
                         ::testing::Values(Cut::kToServer, Cut::kFromServer, Cut::kBothWays));

/// The owner hears nothing of a member's replacement, and the only coordinator dies in the repair.
class MissedRepair : public Hazard {
 protected:
  void SetUp() override {
    start({.servers = 3, .shards = 1});
    hold_repairs();
    sim.network.block(coordinator_address(0), owner->address());
  }

  void replace_a_member() {
    const auto resume = sim.servers[holder(0, 0)]->pause();
    ASSERT_TRUE(eventually([&] { return !shard(0).ousted.empty(); }));
    world.run_for(100ms);
    resume();
  }

  void replace_a_member_with_the_owner_out_of_sight() {
    sim.network.block("*", owner->address());
    sim.network.reset_streams(coordinator_address(0));
    for (const auto& server : sim.servers) sim.network.reset_streams(server->address());
    world.run_for(10ms);
    sim.network.block(owner->address(), "*");
    replace_a_member();
    sim.network.unblock(owner->address(), "*");
    sim.network.unblock("*", owner->address());
  }

  Outcome save_with_no_coordinator() {
    sim.coordinators[0] = nullptr;
    return await(owner->write({{0, 100, false}}), 15s);
  }
};

TEST_F(MissedRepair, StopsNoSave) {
  replace_a_member();
  EXPECT_EQ(save_with_no_coordinator(), Outcome::kOk);
  read_all();
}

TEST_F(MissedRepair, StopsNoSaveThoughOnlyServersSeeTheOwner) {
  sim.network.reset_streams(coordinator_address(0));
  replace_a_member();
  EXPECT_EQ(save_with_no_coordinator(), Outcome::kOk);
  read_all();
}

TEST_F(MissedRepair, StopsNoSaveOnceTheLeaderHasLearntThatTheOwnerIsBack) {
  replace_a_member_with_the_owner_out_of_sight();
  world.run_for(2s);
  EXPECT_EQ(save_with_no_coordinator(), Outcome::kOk);
  read_all();
}

// Expected to fail: journal/bugs/saves-stop-when-leader-dies-mid-repair.md.
TEST_F(MissedRepair, KnownBugStopsTheSavesOfAnOwnerThatNobodySaw) {
  replace_a_member_with_the_owner_out_of_sight();
  const Outcome outcome = save_with_no_coordinator();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, Outcome::kOk), "outcome");
}

TEST_F(MissedRepair, DelaysTheSavesOfAnOwnerThatNobodySawUntilACoordinatorLeads) {
  replace_a_member_with_the_owner_out_of_sight();
  save_with_no_coordinator();
  heal();
  sim.start_coordinator(0);
  EXPECT_TRUE(world.run_until([&] { return owner->pending_calls() == 0; }, 15s));
  read_all();
  audit(sim);
}

TEST_F(MissedRepair, OrMoveThatAServerMissesDelaysSavesUntilACoordinatorLeads) {
  sim.network.block(coordinator_address(0), server_address(holder(0, 1)));
  sim.drain(holder(0, 0), true);
  world.run_for(300ms);
  sim.coordinators[0] = nullptr;
  const Ticket write = owner->write({{0, 100, false}});
  world.run_for(15s);
  heal();
  sim.start_coordinator(0);
  EXPECT_EQ(await(write, 15s), Outcome::kOk);
  read_all();
}

/// The owner hears nothing of a move, and then the only coordinator dies.
class MissedMove : public Hazard {
 protected:
  void SetUp() override {
    start({.servers = 3, .shards = 1});
    sim.network.block(coordinator_address(0), owner->address());
    hold_repairs();
    leaver = holder(0, 0);
    sim.drain(leaver, true);
    ASSERT_TRUE(eventually([&] { return shard(0).members.size() == 3; }));
    world.run_for(100ms);
  }

  void let_the_others_meet() {
    for (std::size_t from = 0; from < sim.servers.size(); ++from) {
      for (std::size_t to = 0; to < sim.servers.size(); ++to) {
        if (from == leaver || to == leaver) continue;
        sim.network.unblock(server_address(from), server_address(to));
      }
    }
    ASSERT_TRUE(eventually([&] { return shard(0).members.size() == 2; }));
    world.run_for(100ms);
  }

  void expect_saves_with_no_coordinator() {
    sim.coordinators[0] = nullptr;
    EXPECT_EQ(await(owner->write({{0, 100, false}}), 1s), Outcome::kOk);
    read_all();
  }

  std::size_t leaver = 0;
};

TEST_F(MissedMove, ThatHasBegunStopsNoSave) { expect_saves_with_no_coordinator(); }

TEST_F(MissedMove, ThatHasEndedStopsNoSave) {
  let_the_others_meet();
  ASSERT_FALSE(shard(0).ousted.empty());
  expect_saves_with_no_coordinator();
}

TEST_F(MissedMove, LeavesNoCopyThatPassesForWholeOnceTheOwnerHasSaved) {
  sim.network.reset_streams(coordinator_address(0));
  let_the_others_meet();
  ASSERT_EQ(await(owner->write({{0, 100, false}}), 1s), Outcome::kOk);
  const std::array members{holder(0, 0), holder(0, 1)};
  for (const std::size_t member : members) sim.servers[member] = nullptr;
  crash_owner();
  world.run_for(2s);
  for (const std::size_t member : members) sim.start_server(member);
  heal();
  reopen();
  sim.model.excuse_loss(0);
  EXPECT_EQ(await(owner->read_by_stream(0)), Outcome::kDataLost);
}

TEST_P(OneLinkCut, AServerThatOnlyTheClientCannotReachIsReplaced) {
  start({});
  cut(owner->address(), holder(0, 0));
  const Ticket write = owner->write({{0, 100}});
  EXPECT_EQ(await(owner->read_by_stream(0), 100ms), Outcome::kOk);
  EXPECT_EQ(await(write, 4s), Outcome::kOk);
  read_all();
  heal();
  audit(sim);
}

TEST_P(OneLinkCut, AServerThatOnlyTheCoordinatorCannotReachBlocksNothingForLong) {
  start({});
  cut(coordinator_address(0), holder(0, 0));
  for (int round = 0; round < 10; ++round) {
    EXPECT_EQ(await(owner->write({{0, 100}}), 100ms), Outcome::kOk);
    world.run_for(500ms);
  }
  crash_owner();
  reopen();
  put(0);
  read_all();
  heal();
  audit(sim);
}

TEST_F(Hazard, AMemberThatMissesANewEpochIsReplacedToo) {
  start({.servers = 4, .shards = 1});
  sim.network.block(coordinator_address(0), server_address(holder(0, 0)));
  sim.drain(holder(0, 1), true);
  ASSERT_TRUE(eventually([&] { return shard(0).members.size() == 3; }));
  world.run_for(10ms);
  EXPECT_EQ(await(owner->write({{0, 100}}), 5s), Outcome::kOk);
  heal();
  audit(sim);
}

TEST_F(Hazard, AServerThatIsSlowOverALongRequestIsNotReplaced) {
  start({});
  const auto shards = sim.record().shards;
  for (const auto& server : sim.servers) server->keep_busy(10s);
  EXPECT_EQ(await(owner->call_agent_around(0)), Outcome::kOk);
  EXPECT_EQ(sim.record().shards, shards);
}

TEST_F(Hazard, ACoordinatorThatWakesFromAPauseReplacesNobody) {
  start({.servers = 4});
  const auto shards = sim.record().shards;
  sim.coordinators[0]->pause();
  world.run_for(20s);
  sim.coordinators[0]->resume();
  world.run_for(5s);
  EXPECT_EQ(sim.record().shards, shards);
}

TEST_F(Hazard, ACoordinatorThatHearsNoHolderDropsNoCopy) {
  start({.servers = 4, .shards = 1});
  const auto shards = sim.record().shards;
  for (const std::size_t member : {0, 1}) {
    sim.network.block(server_address(holder(0, member)), coordinator_address(0));
  }
  world.run_for(20s);
  EXPECT_EQ(sim.record().shards, shards);
  read_all();
  heal();
  audit(sim);
}

TEST_F(Hazard, AHeapWorksWithEveryCoordinatorDown) {
  start({});
  sim.coordinators[0] = nullptr;
  for (Key key = 0; key < kKeys; ++key) {
    EXPECT_EQ(await(owner->write({{key, 40'000}}), 100ms), Outcome::kOk);
  }
  sim.servers[holder(0, 0)] = nullptr;
  read_all();
  sim.start_coordinator(0);
  put(0);
  audit(sim);
}

TEST_F(Hazard, AStandbyTakesOverAFailover) {
  start({.coordinators = 3});
  for (std::size_t index = 0; index < 3; ++index) {
    const std::size_t victim = holder(0, 0);
    sim.coordinators[index]->pause();
    sim.start_server(victim);
    EXPECT_EQ(await(owner->write({{0, 100}}), 8s), Outcome::kOk);
    sim.coordinators[index]->resume();
    ASSERT_TRUE(eventually([&] { return sim.healthy(); }));
  }
  audit(sim);
}

TEST_F(Hazard, AnOldOrEmptyEtcdCostsNoData) {
  start({.servers = 4});
  for (const testing::MemoryStore& backup : {sim.etcd, testing::MemoryStore{}}) {
    sim.start_server(holder(0, 0));
    crash_owner();
    reopen();
    put(0);
    sim.restore_etcd(backup);
    crash_owner();
    reopen();
    read_all();
  }
  audit(sim);
}

TEST_F(Hazard, AnUnreachablePoolIsUnavailableAndThenWorksAgain) {
  start({}, {.timeout = 2s});
  sim.network.block(owner->address(), "*");
  const Ticket write = owner->write({{0, 100}});
  const Ticket allocation = owner->write({{kKeys, 1'000'000}});
  const Ticket read = owner->read(1);
  EXPECT_EQ(await(read, 1900ms), Outcome::kPending);
  EXPECT_EQ(await(read, 200ms), Outcome::kUnavailable);
  EXPECT_EQ(await(allocation, 200ms), Outcome::kUnavailable);
  EXPECT_EQ(await(write, 30s), Outcome::kPending);
  heal();
  EXPECT_EQ(await(write), Outcome::kOk);
  read_all();
  audit(sim);
}

}  // namespace
}  // namespace farheap::sim
