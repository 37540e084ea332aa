// When a new leader waits for `farheap pool recover`, when it must not, and what that command does.
#include <gmock/gmock.h>

#include "coordinator/model_pool.hpp"

namespace farheap::coordinator {
namespace {

class Doubts : public ModelPool {
 protected:
  void SetUp() override {
    start(3);
    heap = open("a", kMiB);
    run_for(1s);
  }

  bool opens() {
    run_for(kTickInterval);
    const protocol::HeapReply reply =
        insist(protocol::OpenHeap{.name = "a", .take_over = true, .token = ++token});
    return reply.verdict == Verdict::kOk && reply.record.value().heap == heap;
  }

  void expect_one_recovery(const char* reason) {
    EXPECT_FALSE(opens());
    EXPECT_TRUE(status().awaits_recovery);
    EXPECT_THAT(status().standstill, ::testing::HasSubstr(reason));
    EXPECT_EQ(recover().verdict, Verdict::kOk);
    EXPECT_TRUE(opens());
    restart_coordinator(0);
    EXPECT_TRUE(opens());
  }

  nlohmann::json survey() {
    run_for(kTickInterval);
    return nlohmann::json::parse(insist_on("pool.survey", nlohmann::json::object()).body);
  }

  void lose_etcd_and_both_holders() {
    for (ModelServer& model : servers) model.state = ModelServer::State::kPaused;
    add_server();
    add_server();
    store = {};
    restart_coordinator(0);
  }

  HeapId heap = 0;
  std::uint64_t token = 100;
};

TEST_F(Doubts, NoneFollowsAPowerCut) {
  store.restart();
  restart_coordinator(0);
  EXPECT_TRUE(opens());
}

TEST_F(Doubts, NoneFollowsTheLossOfTheOnlyCoordinatorsDiskOrALaterPowerCut) {
  noted_servers.clear();
  restart_coordinator(0);
  EXPECT_TRUE(opens());
  store.restart();
  restart_coordinator(0);
  EXPECT_TRUE(opens());
}

TEST_F(Doubts, NoneFollowsTheLossOfAMachineWithTheLeaderAServerAndEtcdsLeader) {
  nodes.resize(2);
  restart_coordinator(1);
  run_for(1s);
  nodes[0].paused = true;
  store.restart();
  restart(1);
  run_for(5s);
  EXPECT_TRUE(opens());
}

class DoubtsOfANewPool : public ModelPool {
 protected:
  /// The standby has read etcd only before the first server was in it.
  void SetUp() override {
    start(0, 2);
    standby = 1 - leader().index;
    nodes[standby].reaches_store = false;
    before_servers = store;
    for (int i = 0; i < 3; ++i) add_server();
    run_for(1s);
    heap = open("a", kMiB);
    ASSERT_FALSE(noted_servers.contains(standby));
  }

  void lose_leader_as_etcd_restarts() {
    nodes[1 - standby].paused = true;
    store.restart();
    nodes[standby].reaches_store = true;
    run_for(5s);
  }

  std::size_t standby = 0;
  HeapId heap = 0;
  testing::MemoryStore before_servers;
};

TEST_F(DoubtsOfANewPool, NoneFollowsTheLossOfItsFirstLeaderAndEtcds) {
  lose_leader_as_etcd_restarts();
  EXPECT_FALSE(status().awaits_recovery);
  const protocol::HeapReply reply =
      insist(protocol::OpenHeap{.name = "a", .take_over = true, .token = 100});
  ASSERT_EQ(reply.verdict, Verdict::kOk);
  EXPECT_EQ(reply.record.value().heap, heap);
}

TEST_F(DoubtsOfANewPool, AStandbyThatFoundTheFirstClaimInOldFilesHasOne) {
  nodes[1 - standby].paused = true;
  const testing::MemoryStore later = std::exchange(store, before_servers);
  store.restart();
  restart_coordinator(standby);
  run_for(500ms);
  store = later;
  lose_leader_as_etcd_restarts();
  EXPECT_THAT(status().standstill, ::testing::HasSubstr("no note"));
}

TEST_F(DoubtsOfANewPool, AStandbyThatSawAnotherPoolBeginHasOne) {
  nodes[1 - standby].paused = true;
  const testing::MemoryStore earlier = std::exchange(store, {});
  for (ModelServer& model : servers) model.state = ModelServer::State::kPaused;
  restart_coordinator(standby);
  run_for(1s);
  for (ModelServer& model : servers) model.state = ModelServer::State::kRunning;
  store = earlier;
  lose_leader_as_etcd_restarts();
  EXPECT_THAT(status().standstill, ::testing::HasSubstr("no note"));
}

TEST_F(Doubts, NoneFollowsALeaderOfTheLastRelease) {
  for (int word = 0; word < 3; ++word) store.claim.resize(store.claim.rfind(' '));
  store.restart();
  noted_servers.clear();
  restart_coordinator(0);
  EXPECT_TRUE(opens());
}

TEST_F(Doubts, AnEmptyEtcdGetsNoRecordBeforeTheCommand) {
  store = {};
  run_for(5s);
  EXPECT_TRUE(store.entries.empty());
  EXPECT_EQ(call("pool.init", {}).verdict, Verdict::kInvalid);
  expect_one_recovery("etcd has gone back");
}

TEST_F(Doubts, ASnapshotIsNoticedThoughItHasTheLeadersOwnClaim) {
  store.restart_log();
  run_for(5s);
  expect_one_recovery("snapshot");
}

TEST_F(Doubts, ARestartOfEtcdIsOneForACoordinatorWithNoNote) {
  store.restart();
  noted_servers.clear();
  restart_coordinator(0);
  expect_one_recovery("no note");
}

TEST_F(Doubts, TheLossOfHalfOfTheWitnessesIsOne) {
  restart(1);
  restart(2);
  restart_coordinator(0);
  expect_one_recovery("half of the servers");
}

TEST_F(Doubts, OneOutlastsTheLeaderAndTheServerThatRaisedIt) {
  protocol::Roll later = server(1).rolls.held().value();
  ++later.number;
  server(add_server()).rolls.offer(later);
  restart_coordinator(0);
  for (const ServerId id : {1, 2, 3}) nodes[0].cut_off.insert(id);
  run_for(1s);
  for (const ServerId id : {1, 2, 3}) ASSERT_LT(server(id).rolls.held()->number, later.number);
  kill(4);
  noted_servers.clear();
  restart_coordinator(0);
  EXPECT_FALSE(opens());
  EXPECT_TRUE(status().awaits_recovery);
}

TEST_F(Doubts, TheSurveyNamesTheServersAndTheHeapsThatMayBeOld) {
  server(2).state = ModelServer::State::kPaused;
  store = {};
  restart_coordinator(0);
  const nlohmann::json found = survey();
  EXPECT_EQ(found["heard"].size(), 2U);
  ASSERT_EQ(found["missing"].size(), 1U);
  EXPECT_EQ(found["missing"][0]["address"], "server-2");
  ASSERT_EQ(found["may_be_old"].size(), 1U);
  EXPECT_EQ(found["may_be_old"][0]["name"], "a");
}

TEST_F(Doubts, ARefusedCommandLeavesNoOrderBehind) {
  lose_etcd_and_both_holders();
  EXPECT_THAT(recover().body, ::testing::HasSubstr("--force"));
  for (ModelServer& model : servers) model.state = ModelServer::State::kRunning;
  expect_one_recovery("etcd has gone back");
}

TEST_F(Doubts, ServersThatHaveJustJoinedAnEmptyEtcdGetNoHeapBeforeAnInit) {
  for (ModelServer& model : servers) model.state = ModelServer::State::kPaused;
  store = {};
  noted_servers.clear();
  restart_coordinator(0);
  run_for(2s);
  // They are heard and reached, and have yet to answer the leader.
  for (const ServerId id : {add_server(), add_server()}) {
    server(id).state = ModelServer::State::kPaused;
    Coordinator& machine = *nodes[0].machine;
    machine.link_opened(id, "");
    machine.receive(id, server(id).about, now);
    machine.receive(id, server(id).heartbeat(sizes, nodes[0].told[id]), now);
  }
  call("ping", {});
  EXPECT_EQ(ask(protocol::OpenHeap{.name = "a", .token = 9}).verdict, Verdict::kRetry);
  EXPECT_TRUE(store.entries.empty());
  // With no witnesses an init would not outlast the leader, so it is not yet confirmed.
  EXPECT_EQ(call("pool.init", {}).verdict, Verdict::kRetry);
}

TEST_F(Doubts, ItTakesForceToGiveUpAHeapThatHasDiedWithItsServers) {
  for (const ServerId id : {1, 2, 3}) restart(id);
  store = {};
  restart_coordinator(0);
  run_for(5s);
  EXPECT_THAT(recover().body, ::testing::HasSubstr("--force"));
  // The claim is then all that shows etcd to be behind.
  noted_servers.clear();
  restart_coordinator(0);
  EXPECT_THAT(recover().body, ::testing::HasSubstr("--force"));
  EXPECT_THAT(recover(/*force=*/true).body, ::testing::HasSubstr(R"("lost_records":true)"));
}

TEST_F(Doubts, AHeapOnServersThatWereGivenUpReturnsAsAnOrphan) {
  lose_etcd_and_both_holders();
  EXPECT_THAT(recover(/*force=*/true).body, ::testing::HasSubstr(R"("lost_records":true)"));
  restart_coordinator(0);
  run_for(2s);
  EXPECT_EQ(status().standstill, "");
  for (ModelServer& model : servers) model.state = ModelServer::State::kRunning;
  run_for(2s);
  EXPECT_THAT(insist(protocol::OpenHeap{.name = "a", .token = 9}).message,
              ::testing::HasSubstr("farheap heap adopt " + hex_id(heap)));
  EXPECT_EQ(insist_on("heap.adopt", {{"heap", "a"}, {"name", "b"}}).verdict, Verdict::kOk);
  EXPECT_EQ(open("b"), heap);
  EXPECT_EQ(status().disputed_heaps, 0U);
}

TEST_F(Doubts, NoDrainCallsAServerEmptyWhileItHoldsAnOrphan) {
  lose_etcd_and_both_holders();
  recover(/*force=*/true);
  for (ModelServer& model : servers) model.state = ModelServer::State::kRunning;
  run_for(2s);
  ASSERT_EQ(status().disputed_heaps, 1U);
  const protocol::OperatorReply reply = call("server.drain", {{"server", "server-1"}});
  EXPECT_EQ(reply.verdict, Verdict::kRetry);
  EXPECT_THAT(reply.body, ::testing::HasSubstr("farheap heap adopt " + hex_id(heap)));
}

TEST_F(Doubts, AnEmptyEtcdThatNoServerHasReachedCallsNoHeapAbsent) {
  for (ModelServer& model : servers) model.state = ModelServer::State::kPaused;
  store = {};
  noted_servers.clear();
  restart_coordinator(0);
  run_for(5s);
  const protocol::HeapReply reply =
      insist(protocol::OpenHeap{.name = "a", .create = false, .token = 9});
  EXPECT_EQ(reply.verdict, Verdict::kRetry);
  EXPECT_THAT(reply.message, ::testing::HasSubstr("farheap pool init"));
  EXPECT_EQ(insist_on("heap.list", nlohmann::json::object()).verdict, Verdict::kRetry);
  EXPECT_EQ(insist_on("heap.show", {{"heap", "a"}}).verdict, Verdict::kRetry);
}

class LostOwner : public Doubts {
 protected:
  protocol::Ownership present_owner() const {
    const HeapRecord now = record(heap);
    return {heap, now.owner_epoch, now.owner_token, now.epoch, now.id};
  }

  /// Only the owner outlives the records that have followed the backup.
  void go_back_to(const testing::MemoryStore& backup) {
    for (const ServerId id : {1, 2, 3}) restart(id);
    store = backup;
    store.restart_log();
    noted_servers.clear();
    restart_coordinator(0);
    run_for(5s);
    ASSERT_EQ(recover(/*force=*/true).verdict, Verdict::kOk);
    run_for(1s);
  }

  protocol::Ownership lose_an_open() {
    const testing::MemoryStore backup = store;
    EXPECT_TRUE(opens());
    const protocol::Ownership lost = present_owner();
    go_back_to(backup);
    return lost;
  }
};

TEST_F(LostOwner, IsFencedIfItsOpenIsLost) {
  const protocol::Ownership lost = lose_an_open();
  EXPECT_EQ(insist(protocol::Watch{.owner = {heap, lost.owner_epoch}}).verdict, Verdict::kFenced);
  EXPECT_EQ(insist(protocol::Watch{.owner = lost}).verdict, Verdict::kFenced);
}

TEST_F(LostOwner, IsFencedIfALaterRecordIsLostAndLeavesTheHeapFree) {
  const testing::MemoryStore backup = store;
  call("server.drain", {{"server", "server-1"}});
  run_for(5s);
  const protocol::Ownership lost = present_owner();
  go_back_to(backup);
  EXPECT_EQ(insist(protocol::Watch{.owner = lost}).verdict, Verdict::kFenced);
  run_for(1s);
  EXPECT_GT(record(heap).owner_epoch, lost.owner_epoch);
}

TEST_F(LostOwner, NeitherClosesNorDestroysTheHeapOfOneWhoHasGotItsEpoch) {
  protocol::Ownership lost = lose_an_open();
  lost.record_epoch = 0;  // As once the fork is too long ago to be seen.
  ASSERT_TRUE(opens());
  const protocol::Ownership next = present_owner();
  ASSERT_EQ(next.owner_epoch, lost.owner_epoch);
  EXPECT_EQ(insist(protocol::CloseHeap{.owner = lost}, kRival).verdict, Verdict::kFenced);
  EXPECT_EQ(record(heap).owner_token, next.token);
  ASSERT_EQ(insist(protocol::CloseHeap{.owner = next}).verdict, Verdict::kOk);
  EXPECT_EQ(insist(protocol::CloseHeap{.owner = lost, .destroy = true}, kRival).verdict,
            Verdict::kFenced);
  EXPECT_FALSE(record(heap).removed);
}

class TwoRemovals : public ModelPool {
 protected:
  /// Both servers of both heaps miss the removals, and are still listed as up.
  void SetUp() override {
    policy.rebalance = false;
    start(2);
    for (const char* name : {"a", "b"}) heaps.push_back(open(name, kMiB));
    for (int count = 0; count < 3; ++count) add_server();
    run_for(2s);
    for (const ServerId id : {1, 2}) server(id).state = ModelServer::State::kPaused;
    for (const HeapId heap : heaps) {
      ASSERT_EQ(ask(protocol::CloseHeap{.owner = owner(heap), .destroy = true}).verdict,
                Verdict::kOk);
    }
  }

  void expect_both_to_outlast_etcd() {
    store = {};
    restart_coordinator(0);
    for (const ServerId id : {1, 2}) server(id).state = ModelServer::State::kRunning;
    run_for(2s);
    EXPECT_THAT(recover().body, ::testing::HasSubstr(R"("lost_records":false)"));
    run_for(2s);
    EXPECT_EQ(status().heaps, 0U);
    EXPECT_EQ(status().disputed_heaps, 2U);
  }

  std::vector<HeapId> heaps;
};

TEST_F(TwoRemovals, AreNotUndoneByOneRecoveryOrTheNext) {
  expect_both_to_outlast_etcd();
  expect_both_to_outlast_etcd();
}

}  // namespace
}  // namespace farheap::coordinator
