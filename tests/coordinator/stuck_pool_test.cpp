// Servers that are heard but are of no use, and drains and leaders that could wait for ever.
#include <gmock/gmock.h>

#include "coordinator/model_pool.hpp"

namespace farheap::coordinator {
namespace {

using StuckPool = ModelPool;

TEST_F(StuckPool, AServerThatOnlyTheLeaderReachesTakesNoCopysPlace) {
  start(3);
  const HeapId heap = open("a", 8 * kMiB);
  for (ModelServer& peer : servers) peer.unreached = {{.server = 4}};
  add_server();
  call("server.drain", {{"server", "server-1"}});
  const auto is_usable = [](const protocol::Member& one) {
    return one.complete() && one.server != 4;
  };
  std::ptrdiff_t fewest = 2;
  run_for(10s, [&] {
    for (const protocol::Shard& shard : record(heap).shards)
      fewest = std::min(fewest, std::ranges::count_if(shard.members, is_usable));
  });
  EXPECT_EQ(fewest, 2);
  EXPECT_FALSE(members(heap).contains(4));
  EXPECT_EQ(std::string(status().servers.back().state), "unreachable");
  for (ModelServer& peer : servers) peer.unreached.clear();
  run_for(1s);
  EXPECT_EQ(status().servers_up, 4U);
}

TEST_F(StuckPool, AServerThatReachesNobodyCondemnsNobody) {
  start(3);
  server(1).unreached = {{.server = 2}, {.server = 3}};
  run_for(10s);
  EXPECT_EQ(status().servers_up, 3U);
}

TEST_F(StuckPool, ARepairLeavesAServerThatGetsNoRecords) {
  start(4);
  open("a", kMiB);
  run_for(1s);
  server(1).gets_records = false;
  kill(2);
  run_for(15s);
  EXPECT_EQ(status().shards.degraded, 0U);
}

TEST_F(StuckPool, ADrainSaysThatItsShardFitsNowhere) {
  policy.shard_count = 1;
  start(2);
  const HeapId heap = open("a", 100 * kMiB);
  for (int count = 0; count < 6; ++count) add_server("", 64 * kMiB);
  run_for(20s);
  const nlohmann::json leaver{{"server", "server-1"}};
  ASSERT_EQ(call("server.drain", leaver).verdict, Verdict::kOk);
  run_for(5s);
  EXPECT_THAT(call("server.show", leaver).body, ::testing::HasSubstr(R"("lacks_room":false)"));
  run_for(15s);
  EXPECT_THAT(call("server.show", leaver).body, ::testing::HasSubstr(R"("lacks_room":true)"));
  add_server();
  run_for(5s);
  EXPECT_FALSE(members(heap).contains(1));
}

TEST_F(StuckPool, ANewLeaderOutlivesARackWithHalfOfTheServers) {
  for (const char* rack : {"a", "a", "a", "a", "b", "b", "c", "c"}) add_server(rack);
  start(0);
  const HeapId heap = open("a", kMiB);
  run_for(1s);
  for (const ServerId id : {1, 2, 3, 4}) server(id).state = ModelServer::State::kPaused;
  restart_coordinator(0);
  run_for(10s);
  EXPECT_EQ(status().standstill, "");
  EXPECT_GT(*members(heap).begin(), 4U);
}

TEST_F(StuckPool, ANewLeaderReadsSmallerPagesIfEtcdRefusesLargeOnes) {
  policy.shard_count = 2;
  start(2);
  for (int count = 0; count < 50; ++count) open(std::to_string(count));
  most_entries_in_a_reply = 20;
  for (ModelServer& model : servers) model.state = ModelServer::State::kPaused;
  restart_coordinator(0);
  run_for(2s);
  EXPECT_EQ(status().heaps, 50U);
}

TEST_F(StuckPool, AnOpenHeapIsRepairedBeforeACrowdOfClosedOnes) {
  policy.shard_count = 4;
  start(3);
  for (int count = 0; count < 400; ++count) {
    const HeapId closed = open(std::to_string(count));
    ASSERT_EQ(ask(protocol::CloseHeap{.owner = owner(closed)}).verdict, Verdict::kOk);
  }
  const HeapId wanted = open("wanted");
  run_for(1s);
  ASSERT_TRUE(members(wanted).contains(1));
  const std::uint64_t before = status().changes_stored;
  kill(1);
  while (members(wanted).contains(1)) run_for(kTickInterval);
  EXPECT_LT(status().changes_stored - before, 100U);
  run_for(10s);
  EXPECT_EQ(status().shards.degraded, 0U);
}

TEST_F(StuckPool, AcceptLossSeesReturnedServersAmongACrowdOfClosedHeaps) {
  const auto order = [&](const std::string& command, const nlohmann::json& arguments) {
    send(protocol::OperatorCall{command, arguments.dump()}, kOperator);
  };
  policy.shard_count = 4;
  start(2);
  for (int count = 0; count < 800; ++count) {
    const HeapId closed = open(std::to_string(count));
    ASSERT_EQ(ask(protocol::CloseHeap{.owner = owner(closed)}).verdict, Verdict::kOk);
  }
  run_for(1s);
  for (const ServerId id : {1, 2}) server(id).state = ModelServer::State::kPaused;
  run_for(5s);
  for (const ServerId id : {1, 2}) {
    add_server();
    order("server.forget", {{"server", hex_id(id)}});
  }
  run_for(20s);
  ASSERT_GT(status().shards.lost, 3000U);
  for (const ServerId id : {1, 2}) server(id).state = ModelServer::State::kRunning;
  run_for(300ms);
  for (int count = 0; count < 800; count += 80)
    order("heap.accept_loss", {{"heap", std::to_string(count)}});
  run_for(60s);
  EXPECT_EQ(status().shards.lost, 0U);
}

TEST_F(StuckPool, ALeaderThatRestsStillAnswersAndRepairs) {
  start(3);
  leader().machine->rest_until(now + 10s);
  const HeapId heap = open("a", kMiB);
  kill(1);
  run_for(3s);
  EXPECT_EQ(status().shards.degraded, 0U);
  const ServerId spare = add_server();
  run_for(5s);
  EXPECT_FALSE(members(heap).contains(spare));
  run_for(10s);
  EXPECT_TRUE(members(heap).contains(spare));
}

TEST(SwappedAddresses, NeitherServerIsTakenForReplaced) {
  const Policy policy;
  Actions actions;
  const Instant now = Instant{} + 1h;
  Roster roster(policy, actions, now);
  roster.join(1, {.server = 1, .address = "a:1"}, now);
  roster.join(2, {.server = 2, .address = "b:1"}, now);
  roster.join(3, {.server = 1, .address = "b:1"}, now);
  roster.join(4, {.server = 2, .address = "a:1"}, now);
  EXPECT_FALSE(roster.at(1).superseded);
  EXPECT_FALSE(roster.at(2).superseded);
}

TEST_F(StuckPool, AServerStaysUntilItHasReachedItsOnlyTwinAndAnotherHasJoined) {
  start(2);
  open("a", kMiB);
  const auto is_let_go = [&] {
    bool granted = false;
    run_for(6s, [&] {
      granted = granted || call("server.stop", {{"server", "server-2"}}).verdict == Verdict::kOk;
    });
    return granted;
  };
  server(2).unreached = {{.server = 1, .reaches_others = false}};
  EXPECT_FALSE(is_let_go());
  EXPECT_FALSE(status().healthy());
  server(2).unreached.clear();
  EXPECT_FALSE(is_let_go());
  add_server();
  EXPECT_TRUE(is_let_go());
}

TEST_F(StuckPool, TheOnlyServerOfAnotherRackCondemnsNobodyWhileItReachesNobody) {
  for (const char* rack : {"a", "b", "b"}) add_server(rack);
  start(0);
  for (const ServerId id : {2, 3})
    server(1).unreached.push_back({.server = id, .reaches_others = false});
  run_for(10s);
  EXPECT_EQ(status().servers_up, 3U);
}

class UnroutedNewcomers : public ModelPool,
                          public ::testing::WithParamInterface<std::tuple<std::string, int>> {};

INSTANTIATE_TEST_SUITE_P(BesideOneRackOrThree, UnroutedNewcomers,
                         ::testing::Combine(::testing::Values("old", ""), ::testing::Values(3, 6)));

TEST_P(UnroutedNewcomers, DoNotOutvoteTheServersThatHoldTheData) {
  const auto& [old_rack, newcomers] = GetParam();
  for (int count = 0; count < 3; ++count) add_server(old_rack);
  start(0);
  const HeapId heap = open("a", kMiB);
  run_for(1s);
  for (int count = 0; count < newcomers; ++count) {
    const ServerId newcomer = add_server();
    server(newcomer).fills = protocol::FillState::kRunning;
    for (const ServerId old : {1, 2, 3}) {
      server(old).unreached.push_back({.server = newcomer});
      server(newcomer).unreached.push_back({.server = old});
    }
  }
  run_for(10s);
  server(1).state = ModelServer::State::kPaused;
  run_for(20s);
  EXPECT_EQ(members(heap), (std::set<ServerId>{2, 3}));
  EXPECT_EQ(status().shards.degraded, 0U);
  EXPECT_EQ(status().servers.at(1).state, "up");
}

TEST(PlannedStop, IsOverForAStandbyThatHasMissedTheRestart) {
  const Policy policy;
  Actions actions;
  const Instant now = Instant{} + 1h;
  Roster roster(policy, actions, now);
  const protocol::Join join{.server = 0x10d15c, .address = "a:1"};
  Server& server = roster.join(1, join, now);
  ASSERT_TRUE(server.has_disk());
  server.wants_to_stop = true;
  roster.heartbeat(roster.join(2, join, now), {}, now);
  roster.note_ended(server, now);
  EXPECT_LT(server.awaited_until, now + 1min);
}

TEST_F(StuckPool, EveryServerLearnsOfANewAddressThoughFewAreWitnesses) {
  start(20);
  open("a");
  const protocol::ServerAddress moved{20, "elsewhere"};
  nodes[0].machine->link_closed(moved.server, now);
  nodes[0].told.erase(moved.server);
  server(moved.server).about.address = moved.address;
  run_for(1s);
  open("b");
  for (const ModelServer& model : servers)
    EXPECT_EQ(std::ranges::count(model.rolls.held().value().servers, moved), 1);
}

TEST_F(StuckPool, AnEmptyNewcomerThatReachesNobodyDoesNotCondemnTheLastServer) {
  start(2);
  open("a", kMiB);
  run_for(1s);
  ModelServer& newcomer = server(restart(2));
  newcomer.unreached = {{.server = 1, .reaches_others = false}};
  newcomer.fills = protocol::FillState::kStalled;
  run_for(10s);
  EXPECT_EQ(status().servers.front().state, "up");
}

TEST_F(StuckPool, TwoLargeServersWithNoRouteCondemnNoRackThatHasACopyOfEverything) {
  for (const char* rack : {"a", "a", "a", "a", "a", "b", "b", "b", "b"}) add_server(rack);
  start(0);
  for (const ServerId large : {1, 2}) {
    server(large).overhead_bytes = 200 * kMiB;
    for (const ServerId id : {6, 7, 8, 9}) {
      server(id).overhead_bytes = 100 * kMiB;
      server(large).unreached.push_back({.server = id});
    }
  }
  run_for(10s);
  EXPECT_EQ(status().servers_up, 9U);
}

TEST_F(StuckPool, OneLargeServerWithNoRouteCondemnsNoRack) {
  add_server("a", 8 * kGiB);
  for (const char* rack : {"a", "a", "b", "b", "b"}) add_server(rack);
  start(0);
  server(1).overhead_bytes = kGiB;
  for (const ServerId id : {4, 5, 6}) server(1).unreached.push_back({.server = id});
  run_for(10s);
  EXPECT_EQ(status().servers_up, 6U);
}

}  // namespace
}  // namespace farheap::coordinator
