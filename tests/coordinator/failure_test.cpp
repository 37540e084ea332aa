// What coordinators do, and refrain from doing, when servers fail or only seem to.
#include "coordinator/model_pool.hpp"
#include "protocol/safety_rules.hpp"

namespace farheap::coordinator {
namespace {

using namespace protocol;
using State = ModelServer::State;

class Failure : public ModelPool {
 protected:
  /// One heap of one shard, on `first` and `second`.
  void start_one_shard(std::size_t server_count) {
    policy.shard_count = 1;
    start(server_count);
    heap = open("a", kMiB);
    first = shard().members[0].server;
    second = shard().members[1].server;
  }
  Shard shard() const { return record(heap).shards[0]; }
  void set_fills(FillState state) {
    for (ModelServer& model : servers) model.fills = state;
  }
  void complain_for(Duration duration, const std::set<ServerId>& ids) {
    run_for(duration, [&] {
      for (const ServerId id : ids) send(ReportUnreachable{.owner = owner(heap), .server = id});
    });
  }

  /// `first` has been ousted and is back, and `second` is the only member that serves reads.
  void start_long_repair() {
    start_one_shard(4);
    set_fills(FillState::kRunning);
    server(first).state = State::kPaused;
    run_for(4s);
    server(first).state = State::kRunning;
    run_for(1s);
    ASSERT_NE(shard().find_ousted(first), nullptr);
    ASSERT_EQ(readable_members(shard()), std::vector{second});
  }

  HeapId heap = 0;
  ServerId first = 0;
  ServerId second = 0;
};

TEST_F(Failure, AKilledServerIsReplacedAtOnceAndOnlyItsShardsStall) {
  start(8);
  heap = open("a", kMiB);
  const HeapRecord before = record(heap);
  set_fills(FillState::kRunning);
  kill(3);
  run_for(kTickInterval);
  const HeapRecord after = record(heap);
  for (std::size_t i = 0; i < after.shards.size(); ++i) {
    EXPECT_EQ(after.shards[i].find_member(3), nullptr);
    EXPECT_EQ(after.shards[i].epoch != before.shards[i].epoch, before.shards[i].holds(3));
  }
  EXPECT_EQ(std::get<RecordUpdate>(inboxes[kClient].back()).record, after);
  EXPECT_EQ(status().shards.degraded, 16U);
  set_fills(FillState::kDone);
  run_for(500ms);
  EXPECT_TRUE(settled(heap));
  EXPECT_LE(members(heap, 0).size(), 4U);
}

TEST_F(Failure, AFloodOfComplaintsIsKnownForOneBeforeTheNextTick) {
  policy.read_width = policy.scatter_width = 16;
  start(32);
  heap = open("a");
  HeapReply reply;
  for (const ServerId id : members(heap)) {
    reply = ask(ReportUnreachable{.owner = owner(heap), .server = id});
  }
  EXPECT_EQ(reply.verdict, Verdict::kRetry);
  EXPECT_FALSE(reply.record.has_value());
}

TEST_F(Failure, RebalancingWaitsUntilARepairHasEnded) {
  start(8);
  heap = open("a", kMiB);
  run_for(1s);
  set_fills(FillState::kRunning);
  kill(3);
  run_for(500ms);
  const ServerId added = add_server();
  run_for(10s);
  EXPECT_FALSE(members(heap).contains(added));
  set_fills(FillState::kDone);
  run_for(10s);
  EXPECT_TRUE(members(heap).contains(added));
}

TEST_F(Failure, AServerRestartedAtItsAddressIsANewMember) {
  start_one_shard(2);
  set_fills(FillState::kRunning);
  const ServerId successor = restart(first);
  server(successor).fills = FillState::kRunning;
  run_for(200ms);
  ASSERT_NE(shard().find_member(successor), nullptr);
  EXPECT_FALSE(shard().find_member(successor)->complete());
  EXPECT_EQ(shard().find_member(successor)->source, second);
}

TEST_F(Failure, AShortPauseIsForgivenUnlessAClientIsWaiting) {
  start_one_shard(4);
  server(first).state = State::kPaused;
  run_for(2s);
  server(first).state = State::kRunning;
  run_for(1s);
  EXPECT_EQ(record(heap).epoch, 1U);
  server(first).state = State::kPaused;
  complain_for(900ms, {first});
  EXPECT_EQ(shard().find_member(first), nullptr);
  EXPECT_EQ(status().servers_up, 3U);
}

TEST_F(Failure, AnOustedCopyFinishesTheRepairWhenTheSurvivorDies) {
  start_one_shard(4);
  set_fills(FillState::kRunning);
  server(first).state = State::kPaused;
  run_for(4s);
  ASSERT_NE(shard().find_ousted(first), nullptr);
  const ServerId target = shard().members[0].server;
  kill(second);
  run_for(1s);
  EXPECT_FALSE(shard().lost);
  server(first).state = State::kRunning;
  run_for(1s);
  EXPECT_EQ(shard().find_member(target)->source, first);
  set_fills(FillState::kDone);
  run_for(2s);
  EXPECT_TRUE(status().healthy());
}

TEST_F(Failure, ASilentServerIsAwaitedOnlyWhileTombstonesHaveRoom) {
  policy.server_timeout = 8s;
  start_one_shard(4);
  server(first).state = State::kPaused;
  complain_for(4s, {first});
  ASSERT_EQ(shard().find_member(first), nullptr);
  EXPECT_EQ(readable_members(shard()), std::vector{second});
  server(second).has_room_for_tombstones = false;
  run_for(2s);
  EXPECT_EQ(readable_members(shard()).size(), 2U);
}

TEST_F(Failure, ARepairKeepsADeadServersCopyOnRecordOnlyWhileTombstonesHaveRoom) {
  start_one_shard(4);
  set_fills(FillState::kRunning);
  kill(first);
  run_for(5s);
  EXPECT_TRUE(shard().may_have_stale_copy());
  server(second).has_room_for_tombstones = false;
  run_for(1s);
  EXPECT_FALSE(shard().may_have_stale_copy());
  EXPECT_FALSE(shard().settled());
}

TEST_F(Failure, TombstonesCostNoSilentServerItsCopyThoughItIsForgotten) {
  start_one_shard(4);
  set_fills(FillState::kRunning);
  server(first).state = State::kPaused;
  server(second).has_room_for_tombstones = false;
  run_for(10s);
  EXPECT_NE(shard().find_ousted(first), nullptr);
  call("server.forget", {{"server", hex_id(first)}});
  run_for(1s);
  EXPECT_NE(shard().find_ousted(first), nullptr);
}

TEST_F(Failure, ASlowServerIsReplacedOnlyOnceAnotherMemberServesReads) {
  start_long_repair();
  const auto report_slow = [&] {
    send(ReportSlow{.owner = owner(heap), .server = second});
    ASSERT_FALSE(readable_members(shard()).empty());
  };
  run_for(1s, report_slow);
  set_fills(FillState::kDone);
  run_for(2s, report_slow);
  EXPECT_FALSE(shard().holds(second));
  EXPECT_TRUE(settled(heap));
}

TEST_F(Failure, TheLastMemberThatServesReadsIsNotOustedForSilenceAlone) {
  start_long_repair();
  leader().cut_off.insert(second);
  run_for(5s);
  EXPECT_EQ(readable_members(shard()), std::vector{second});
  set_fills(FillState::kDone);
  run_for(2s, [&] { ASSERT_FALSE(readable_members(shard()).empty()); });
  EXPECT_FALSE(shard().holds(second));
  EXPECT_TRUE(settled(heap));
}

TEST_F(Failure, TheLastMemberThatServesReadsIsOustedIfTheOwnerCannotReachIt) {
  start_long_repair();
  complain_for(2500ms, {second});
  EXPECT_EQ(shard().find_member(second), nullptr);
}

TEST_F(Failure, TheLastMemberThatServesReadsIsOustedIfItIsSilentAndAClientIsWaiting) {
  start_long_repair();
  server(second).state = State::kPaused;
  run_for(5s);
  complain_for(300ms, {second});
  EXPECT_EQ(shard().find_member(second), nullptr);
}

TEST_F(Failure, ARepairSurvivesTheDeathOfItsTargetAndOfItsCoordinator) {
  start_one_shard(4);
  set_fills(FillState::kRunning);
  kill(first);
  run_for(500ms);
  kill(shard().members[0].server);
  restart_coordinator(0);
  set_fills(FillState::kDone);
  run_for(2s);
  EXPECT_TRUE(settled(heap));
  EXPECT_TRUE(status().healthy());
}

TEST_F(Failure, AFillThatGetsNowhereIsGivenToAnotherServer) {
  start_one_shard(4);
  kill(first);
  run_for(kTickInterval);
  const ServerId target = shard().members[0].server;
  server(target).fills = FillState::kStalled;
  run_for(4s);
  EXPECT_FALSE(shard().holds(target));
  EXPECT_TRUE(status().healthy());
}

TEST_F(Failure, AServerThatOnlyOneClientCannotReachIsReplacedInThatHeapAlone) {
  start(4);
  heap = open("a");
  const HeapId other = open("b");
  complain_for(1s, {1});
  EXPECT_GT(status().shards.degraded, 0U);
  complain_for(1500ms, {1});
  run_for(2s);
  EXPECT_FALSE(members(heap).contains(1));
  EXPECT_EQ(record(other).epoch, 1U);
  EXPECT_TRUE(status().healthy());
}

TEST_F(Failure, AnOldComplaintAboutTheOnlySpareServerDoesNotKeepAnOwnerFromSaving) {
  start(3);
  heap = open("a");
  complain_for(500ms, {1});
  run_for(5s);
  complain_for(2500ms, {2});
  run_for(2s);
  EXPECT_EQ(members(heap), (std::set<ServerId>{1, 3}));
}

TEST_F(Failure, ShardsDoNotMoveToAServerThatTheOwnerCannotReachEither) {
  start(3);
  heap = open("a");
  complain_for(10s, {1, 2, 3});
  EXPECT_EQ(record(heap).epoch, 1U);
}

TEST_F(Failure, ComplaintsAboutMuchOfALargePoolAreTakenForOverload) {
  start(40);
  std::vector<HeapId> heaps;
  for (const char* name : {"a", "b", "c", "d"}) heaps.push_back(open(name));
  const std::set<ServerId> slow = members(heaps[0]);
  const auto everyone_complains = [&] {
    for (const HeapId each : heaps) {
      for (const ServerId id : members(each)) {
        send(ReportUnreachable{.owner = owner(each), .server = id});
      }
    }
  };
  run_for(10s, everyone_complains);
  for (const HeapId each : heaps) EXPECT_EQ(record(each).epoch, 1U);

  // A real death is still acted on.
  server(*slow.begin()).state = State::kPaused;
  run_for(4s, everyone_complains);
  EXPECT_FALSE(members(heaps[0]).contains(*slow.begin()));
}

TEST_F(Failure, NobodyIsCondemnedByAStallOfTheCoordinator) {
  start(8);
  heap = open("a");
  nodes[0].paused = true;
  run_for(60s);
  nodes[0].paused = false;
  run_for(5s);
  EXPECT_EQ(record(heap).epoch, 1U);
}

TEST_F(Failure, NobodyIsCondemnedByAStallOfEveryServer) {
  start(8);
  heap = open("a");
  for (ModelServer& model : servers) model.state = State::kPaused;
  complain_for(10s, members(heap));
  for (ModelServer& model : servers) {
    model.state = State::kRunning;
    complain_for(kTickInterval, members(heap));
  }
  run_for(5s);
  EXPECT_EQ(record(heap).epoch, 1U);
}

TEST_F(Failure, TwoSilentCopiesAreWaitedForUntilAnOperatorGivesThemUp) {
  start_one_shard(6);
  server(first).state = server(second).state = State::kPaused;
  run_for(60s);
  EXPECT_EQ(record(heap).epoch, 1U);
  EXPECT_EQ(status().shards.degraded, 1U);
  for (const ServerId id : {first, second}) call("server.forget", {{"server", hex_id(id)}});
  EXPECT_TRUE(shard().lost);

  // Even that is not final.
  server(second).state = State::kRunning;
  run_for(2s);
  EXPECT_FALSE(shard().lost);
  EXPECT_TRUE(status().healthy());
}

TEST_F(Failure, ALostShardsOldCopiesAreGivenUpOnlyWhenItHasNoRoomForTombstones) {
  start_one_shard(6);
  kill(first);
  kill(second);
  run_for(60s);
  ASSERT_TRUE(shard().lost);
  EXPECT_FALSE(shard().ousted.empty());
  server(shard().members[0].server).has_room_for_tombstones = false;
  run_for(1s);
  EXPECT_TRUE(shard().lost);
  EXPECT_TRUE(shard().ousted.empty());
}

TEST_F(Failure, ALostShardWithNoRoomForTombstonesKeepsAForgottenServersCopy) {
  start_one_shard(6);
  server(first).state = server(second).state = State::kPaused;
  run_for(60s);
  for (const ServerId id : {first, second}) call("server.forget", {{"server", hex_id(id)}});
  run_for(1s);
  server(shard().members[0].server).has_room_for_tombstones = false;
  run_for(60s);
  server(second).state = State::kRunning;
  run_for(5s);
  EXPECT_FALSE(shard().lost);
}

TEST_F(Failure, ForgettingServersAgainWhileErasuresWaitForThemGivesUpTheirCopies) {
  start_one_shard(6);
  server(first).state = server(second).state = State::kPaused;
  run_for(60s);
  for (const ServerId id : {first, second, first, second}) {
    call("server.forget", {{"server", hex_id(id)}});
  }
  run_for(1s);
  server(shard().members[0].server).has_room_for_tombstones = false;
  run_for(1s);
  call("server.forget", {{"server", hex_id(first)}});
  run_for(1s);
  EXPECT_FALSE(shard().ousted.empty());
  call("server.forget", {{"server", hex_id(second)}});
  run_for(1s);
  EXPECT_TRUE(shard().ousted.empty());
}

class StrandedRepair : public Failure {
 protected:
  using Layout = std::multimap<std::set<ServerId>, std::uint64_t>;

  /// Places shards of these sizes on four servers of 256 MiB, and kills the first.
  void expect_repair(Layout layout, Duration within) {
    policy.shard_count = 1;
    policy.rebalance = false;
    start(0);
    for (int i = 0; i < 4; ++i) add_server("", 256 * kMiB);
    run_for(1s);
    ShardSizes placed;
    for (int number = 0; !layout.empty() && number < 500; ++number) {
      const HeapId made = open(std::to_string(number));
      const auto wanted = layout.extract(members(made));
      if (!wanted.empty()) placed[made] = wanted.mapped();
    }
    ASSERT_TRUE(layout.empty());
    sizes = placed;
    run_for(1s);
    kill(1);
    run_for(within);
    const auto is_stranded = [&](const auto& each) { return members(each.first).contains(1); };
    EXPECT_EQ(std::ranges::count_if(placed, is_stranded), 0);
  }
  static Layout in_mebibytes(Layout layout) {
    for (auto& [servers, size] : layout) size *= kMiB;
    return layout;
  }
};

TEST_F(StrandedRepair, RoomIsGatheredForAShardThatFitsOnNoServer) {
  // Only server 3 has 60 MiB free, and it has the other copies. No move would even anything out.
  expect_repair(
      in_mebibytes(
          {{{1, 3}, 60}, {{1, 3}, 60}, {{2, 3}, 14}, {{3, 4}, 14}, {{2, 4}, 94}, {{2, 4}, 95}}),
      10s);
}

TEST_F(StrandedRepair, RoomThatIsGatheredIsNotEvenedOutAgain) {
  Layout layout = in_mebibytes({{{1, 3}, 64}, {{2, 3}, 16}, {{3, 4}, 16}, {{2, 4}, 189}});
  for (int i = 0; i < 8; ++i) layout.insert({{{2, 3}, 500}, {{3, 4}, 300}});
  expect_repair(layout, 10s);
}

TEST_F(Failure, OnlyShardsWithBothCopiesGoneAreLostAndTheyNeverBecomeComplete) {
  start(4);
  heap = open("a", kMiB);
  const HeapRecord before = record(heap);
  kill(1);
  kill(2);
  run_for(5s);
  const HeapRecord after = record(heap);
  for (std::size_t i = 0; i < after.shards.size(); ++i) {
    const bool doomed = before.shards[i].holds(1) && before.shards[i].holds(2);
    EXPECT_EQ(after.shards[i].lost, doomed);
    EXPECT_EQ(std::ranges::count_if(after.shards[i].members, &Member::complete), doomed ? 0 : 2);
  }
  EXPECT_GT(status().shards.lost, 0U);
}

TEST_F(Failure, WithOneServerLeftEverythingWaitsForASecond) {
  start_one_shard(2);
  kill(first);
  run_for(5s);
  EXPECT_NE(shard().find_member(first), nullptr);
  EXPECT_EQ(ask(OpenHeap{.name = "b", .token = 9}).verdict, Verdict::kRetry);
  EXPECT_FALSE(status().healthy());
  add_server();
  run_for(1s);
  EXPECT_TRUE(status().healthy());
}

TEST_F(Failure, AMoveWhoseTargetDiesIsSimplyUndone) {
  start_one_shard(4);
  set_fills(FillState::kRunning);
  call("server.drain", {{"server", hex_id(first)}});
  call("server.drain", {{"server", hex_id(first)}, {"cancel", true}});
  ASSERT_EQ(shard().members.size(), 3U);
  kill(shard().members[0].server);
  run_for(500ms);
  EXPECT_EQ(shard().members, (std::vector<Member>{{first}, {second}}));
  EXPECT_TRUE(settled(heap));
}

}  // namespace
}  // namespace farheap::coordinator
