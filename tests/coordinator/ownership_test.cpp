// Who may open a heap, and when.
#include "coordinator/model_pool.hpp"
#include "protocol/owner_label.hpp"

namespace farheap::coordinator {
namespace {

using namespace protocol;

class Ownerships : public ModelPool {
 protected:
  void SetUp() override {
    start(3);
    heap = open("a");
    first = owner(heap);
    ASSERT_EQ(insist(Watch{.owner = first, .has_lifeline = true}).verdict, Verdict::kOk);
    for (ModelServer& model : servers) model.sees_owners = true;
    run_for(300ms);
  }

  void close_owners_connections() {
    nodes[0].machine->link_closed(kClient, now);
    for (ModelServer& model : servers) model.sees_owners = false;
    run_for(300ms);
  }

  void end_owner() {
    server(*members(heap).begin()).ended_owner = record(heap).owner_token;
    close_owners_connections();
  }

  const OpenHeap rival{.name = "a", .token = 1000};
  HeapId heap = 0;
  Ownership first;
};

TEST_F(Ownerships, AnOwnerThatAnswersKeepsTheHeap) {
  EXPECT_EQ(ask(rival, kRival).verdict, Verdict::kRetry);
  send(std::get<OwnerPing>(inboxes[kClient].back()));
  EXPECT_EQ(ask(rival, kRival).verdict, Verdict::kInUse);
  EXPECT_EQ(call("heap.remove", {{"heap", "a"}}).verdict, Verdict::kRetry);
  send(std::get<OwnerPing>(inboxes[kClient].back()));
  EXPECT_EQ(call("heap.remove", {{"heap", "a"}}).verdict, Verdict::kInUse);
}

TEST_F(Ownerships, TheRecordSaysSinceWhenEveryOwnerHasBeenAKeeper) {
  std::uint64_t token = 1000;
  const auto open_as = [&](bool is_keeper) {
    const HeapRecord record = insist(OpenHeap{.name = "a",
                                              .take_over = true,
                                              .token = ++token,
                                              .label = "host:12",
                                              .is_keeper = is_keeper})
                                  .record.value();
    EXPECT_EQ(owner_name(record), "host:12");
    ask(CloseHeap{.owner = {heap, record.owner_epoch}});
    return kept_since(record);
  };
  EXPECT_EQ(open_as(true), 1);
  EXPECT_EQ(open_as(true), 1);
  EXPECT_EQ(open_as(false), 5);
  EXPECT_EQ(open_as(true), 5);
  // As a leader of release 0.3 leaves it.
  EXPECT_EQ(kept_since({.owner_epoch = 9, .owner_label = keepers_label("host:12")}), 9);
}

TEST_F(Ownerships, ALateRequestOnAnOldLinkDoesNotHideTheOwnersNewOne) {
  ask(Watch{.owner = first}, kThird);
  ask(Watch{.owner = first}, kClient);
  nodes[0].machine->link_closed(kClient, now);
  inboxes[kThird].clear();
  EXPECT_EQ(ask(rival, kRival).verdict, Verdict::kRetry);
  ASSERT_FALSE(inboxes[kThird].empty());
  send(std::get<OwnerPing>(inboxes[kThird].back()), kThird);
  EXPECT_EQ(ask(rival, kRival).verdict, Verdict::kInUse);
}

TEST_F(Ownerships, AnOwnerThatOnlyTheServersHearKeepsTheHeap) {
  nodes[0].machine->link_closed(kClient, now);
  for (ModelServer& model : servers) model.hears_owners = true;
  EXPECT_EQ(insist(rival, kRival).verdict, Verdict::kInUse);
}

TEST_F(Ownerships, ASilentOwnerKeepsItsHeapAndTheRefusalSaysWhatToDo) {
  EXPECT_EQ(insist(rival, kRival).verdict, Verdict::kInUse);
  close_owners_connections();
  run_for(15min);
  const HeapReply reply = insist(rival, kRival);
  EXPECT_EQ(reply.verdict, Verdict::kInUse);
  EXPECT_NE(reply.message.find("farheap heap release a"), std::string::npos);
  EXPECT_NE(reply.message.find("replace_silent_owner_after"), std::string::npos);
  EXPECT_EQ(ask(Watch{.owner = first}, kThird).verdict, Verdict::kOk);
}

TEST_F(Ownerships, ASilentOwnerKeepsItsHeapFromOneWhoAsksForAHandover) {
  for (const Instant end = now + 10s; now < end; run_for(100ms)) {
    ask(RequestHandover{.name = "a"}, kRival);
    ASSERT_NE(ask(rival, kRival).verdict, Verdict::kOk);
  }
  EXPECT_EQ(ask(rival, kRival).verdict, Verdict::kInUse);
}

TEST_F(Ownerships, ASilentOwnerLosesItAfterTheSilenceThatTheOpenerStates) {
  const OpenHeap patient{.name = "a", .token = 1000, .replace_after_ms = 4000};
  for (const Instant end = now + 2s; now < end; run_for(100ms)) ask(patient, kRival);
  send(OwnerPing{first});
  ASSERT_EQ(ask(patient, kRival).verdict, Verdict::kInUse);
  const Instant answered = now;
  EXPECT_EQ(insist(patient, kRival).record.value().owner_epoch, 2U);
  EXPECT_GE(now - answered, 4s);
  EXPECT_LT(now - answered, 4500ms);
  EXPECT_EQ(std::get<RecordUpdate>(inboxes[kClient].back()).record.owner_epoch, 2U);
  EXPECT_EQ(ask(Watch{.owner = first}).verdict, Verdict::kFenced);
  EXPECT_EQ(ask(CloseHeap{.owner = first, .destroy = true}).verdict, Verdict::kFenced);
}

TEST_F(Ownerships, NoStatedSilenceIsShorterThanTheOwnersTimeToAnswer) {
  const Instant asked = now;
  EXPECT_EQ(insist(OpenHeap{.name = "a", .token = 9, .replace_after_ms = 0}, kRival).verdict,
            Verdict::kOk);
  EXPECT_GE(now - asked, policy.owner_timeout);
}

TEST_F(Ownerships, ItOpensAtOnceWhenALifelineHasClosed) {
  end_owner();
  EXPECT_EQ(ask(rival, kRival).verdict, Verdict::kOk);
}

TEST_F(Ownerships, TheEndOfALifelineOutlastsItsWitnessAndTheLeader) {
  end_owner();
  run_for(300ms);
  for (ModelServer& model : servers) model.ended_owner = 0;
  restart_coordinator(0);
  run_for(5s);
  EXPECT_EQ(insist(rival, kRival).verdict, Verdict::kOk);
}

TEST_F(Ownerships, TheEndOfAnEarlierOwnerSaysNothingOfThisOne) {
  end_owner();
  const std::uint64_t ended = record(heap).owner_token;
  ASSERT_EQ(insist(rival, kRival).verdict, Verdict::kOk);
  ASSERT_EQ(insist(Watch{.owner = owner(heap), .has_lifeline = true}, kRival).verdict,
            Verdict::kOk);
  nodes[0].machine->link_closed(kRival, now);
  EXPECT_EQ(insist(OpenHeap{.name = "a", .token = 9, .ended_owner = ended}, kThird).verdict,
            Verdict::kInUse);
}

TEST_F(Ownerships, ItOpensAtOnceOnTheWordOfOneWhoHasSeenTheOwnerEnd) {
  close_owners_connections();
  OpenHeap neighbour = rival;
  neighbour.ended_owner = ask(rival, kRival).owner_token;
  EXPECT_EQ(ask(neighbour, kRival).verdict, Verdict::kOk);
}

TEST_F(Ownerships, NoProofCountsAgainstAnOwnerThatIsHeard) {
  for (ModelServer& model : servers) {
    model.hears_owners = true;
    model.ended_owner = record(heap).owner_token;
  }
  run_for(300ms);
  const OpenHeap mistaken{.name = "a", .token = 9, .ended_owner = record(heap).owner_token};
  EXPECT_EQ(insist(mistaken, kRival).verdict, Verdict::kInUse);
  EXPECT_TRUE(has_lifeline(record(heap)));
}

TEST_F(Ownerships, AnOwnerThatNeverHadALifelineHasGoneWithItsConnections) {
  open("b");
  const OpenHeap next{.name = "b", .token = 1000};
  EXPECT_EQ(insist(next, kRival).verdict, Verdict::kInUse);
  close_owners_connections();
  EXPECT_EQ(ask(next, kRival).verdict, Verdict::kOk);
}

TEST_F(Ownerships, AnOperatorReleasesTheHeapOfASilentOwnerOnly) {
  const auto release = [&] {
    return call("heap.release", {{"heap", "a"}, {"owner_epoch", first.owner_epoch}}).verdict;
  };
  ASSERT_EQ(release(), Verdict::kRetry);
  send(OwnerPing{first});
  EXPECT_EQ(release(), Verdict::kInUse);
  while (release() == Verdict::kRetry) run_for(100ms);
  EXPECT_EQ(ask(Watch{.owner = first}).verdict, Verdict::kFenced);
  close_owners_connections();
  ASSERT_EQ(ask(rival, kRival).verdict, Verdict::kOk);
  EXPECT_EQ(release(), Verdict::kOk);
  EXPECT_EQ(record(heap).owner_token, rival.token);
}

TEST_F(Ownerships, ItOpensAtOnceAfterAClose) {
  EXPECT_EQ(ask(CloseHeap{.owner = first}).verdict, Verdict::kOk);
  EXPECT_EQ(ask(rival, kRival).verdict, Verdict::kOk);
}

TEST_F(Ownerships, ATakeoverEndsAsSoonAsTheLastOwnerHasHungUp) {
  const OpenHeap takeover{.name = "a", .take_over = true, .token = 7};
  EXPECT_EQ(ask(takeover, kRival).verdict, Verdict::kRetry);
  EXPECT_EQ(ask(takeover, kRival).verdict, Verdict::kRetry);
  EXPECT_EQ(std::get<RecordUpdate>(inboxes[kClient].back()).record.owner_epoch, 2U);
  nodes[0].machine->link_closed(kClient, now);
  EXPECT_EQ(ask(takeover, kRival).record.value().owner_epoch, 2U);
}

TEST_F(Ownerships, ATakeoverWaitsASecondForASilentOwner) {
  const Instant asked = now;
  EXPECT_EQ(insist(OpenHeap{.name = "a", .take_over = true, .token = 7}, kRival).verdict,
            Verdict::kOk);
  EXPECT_GE(now - asked, 1s);
  EXPECT_LT(now - asked, 1500ms);
}

TEST_F(Ownerships, TakeoversThatGiveUpShareThatSecond) {
  Verdict verdict = Verdict::kRetry;
  for (std::uint64_t ask_number = 0; ask_number < 15 && verdict != Verdict::kOk; ++ask_number) {
    const OpenHeap request{.name = "a", .take_over = true, .token = 7 + (ask_number / 3)};
    verdict = ask(request, kRival).verdict;
    run_for(100ms);
  }
  EXPECT_EQ(verdict, Verdict::kOk);
}

TEST_F(Ownerships, AnOwnerIsNotAskedForOneWhoHasGoneBeforeTheStoreAnswers) {
  inboxes[kClient].clear();
  send(RequestHandover{.name = "a"}, kRival);
  nodes[0].machine->link_closed(kRival, now);
  run_for(100ms);
  for (const ControlMessage& message : inboxes[kClient]) {
    EXPECT_FALSE(std::holds_alternative<HandoverNotice>(message));
  }
}

TEST_F(Ownerships, AnOwnerIsAskedToHandOverOnlyWhileTheStoreAnswers) {
  const auto is_passed_on = [&] {
    inboxes[kClient].clear();
    ask(RequestHandover{.name = "a"}, kRival);
    run_for(100ms);
    return std::ranges::any_of(inboxes[kClient], [](const ControlMessage& message) {
      return std::holds_alternative<HandoverNotice>(message);
    });
  };
  EXPECT_TRUE(is_passed_on());
  nodes[0].reaches_store = false;
  EXPECT_FALSE(is_passed_on());
}

TEST_F(Ownerships, AnOwnerIgnoresAHandoverOnlyOnceItHasBeenTold) {
  const auto verdict_after_asking = [&] {
    for (int i = 0; i < 5; ++i) {
      ask(RequestHandover{.name = "a"}, kRival);
      run_for(100ms);
    }
    return ask(RequestHandover{.name = "a"}, kRival).verdict;
  };
  EXPECT_EQ(ask(RequestHandover{.name = "a"}, kRival).verdict, Verdict::kOk);
  EXPECT_EQ(verdict_after_asking(), Verdict::kInUse);
  run_for(2s);
  nodes[0].reaches_store = false;
  EXPECT_EQ(verdict_after_asking(), Verdict::kOk);
}

TEST_F(Ownerships, ATakeoverThatIsGivenUpDuringAStallFencesNobody) {
  nodes[0].reaches_store = false;
  send(OpenHeap{.name = "a", .take_over = true, .token = 77}, kRival);
  run_for(200ms);
  nodes[0].machine->link_closed(kRival, now);
  nodes[0].reaches_store = true;
  run_for(2s);
  EXPECT_EQ(record(heap).owner_epoch, first.owner_epoch);
}

TEST_F(Ownerships, APlainOpenDoesNotDeposeATakerThatIsStillAsking) {
  const OpenHeap taker{.name = "a", .take_over = true, .token = 77};
  ASSERT_EQ(ask(taker, kRival).verdict, Verdict::kRetry);
  nodes[0].machine->link_closed(kClient, now);
  run_for(300ms);
  EXPECT_EQ(ask(OpenHeap{.name = "a", .token = 78}, kThird).verdict, Verdict::kRetry);
  EXPECT_EQ(ask(taker, kRival).verdict, Verdict::kOk);
}

TEST_F(Ownerships, OfTwoSimultaneousOpensOneWins) {
  send(OpenHeap{.name = "b", .token = 1}, kRival);
  EXPECT_EQ(ask(OpenHeap{.name = "b", .token = 2}, kThird).verdict, Verdict::kRetry);
  EXPECT_EQ(std::get<HeapReply>(inboxes[kRival].back()).verdict, Verdict::kOk);
}

TEST_F(Ownerships, RepeatedRequestsChangeNothing) {
  const OpenHeap again{.name = "a", .token = record(heap).owner_token};
  EXPECT_EQ(ask(again).record.value().owner_epoch, 1U);
  for (int i = 0; i < 2; ++i) {
    EXPECT_EQ(ask(CloseHeap{.owner = first, .destroy = true}).verdict, Verdict::kOk);
  }
  EXPECT_EQ(ask(OpenHeap{.name = "a", .create = false, .token = 5}).verdict, Verdict::kNotFound);
}

TEST_F(Ownerships, AQuietOwnersHeapIsNeverDeleted) {
  end_owner();
  run_for(15min);
  EXPECT_EQ(open("a"), heap);
}

TEST_F(Ownerships, AnotherTenantCanNeitherSeeNorTouchIt) {
  const Epoch epoch = record(heap).epoch;
  EXPECT_NE(ask(rival, kStranger).record.value().heap, heap);
  EXPECT_FALSE(ask(Watch{.owner = first}, kStranger).record);
  EXPECT_NE(ask(CloseHeap{.owner = first, .destroy = true}, kStranger).verdict, Verdict::kOk);
  ask(OperatorCall{"heap.remove", R"({"heap":"a","force":true})"}, kStranger);
  EXPECT_EQ(std::get<OperatorReply>(inboxes[kStranger].at(0)).verdict, Verdict::kDenied);
  ask(Join{99, "elsewhere", "", kGiB, 1}, kStranger);
  EXPECT_EQ(status().servers.size(), 3U);
  EXPECT_EQ(record(heap).epoch, epoch);
}

TEST_F(Ownerships, BadRequestsAreRefused) {
  for (const std::string& name : {std::string(), std::string(256, 'x'), std::string("a\nb")}) {
    EXPECT_EQ(ask(OpenHeap{.name = name, .token = 1}).verdict, Verdict::kInvalid);
  }
  EXPECT_EQ(call("heap.show", {{"heap", 5}}).verdict, Verdict::kInvalid);
  EXPECT_EQ(call("heap.digest", {{"heap", "a"}, {"shard", 64}}).verdict, Verdict::kInvalid);
  EXPECT_EQ(call("tenant.quota", {{"tenant", "t"}, {"bytes", -1}}).verdict, Verdict::kInvalid);
  EXPECT_EQ(call("dance", {}).verdict, Verdict::kInvalid);
  open("not UTF-8: \xff");
  EXPECT_EQ(call("heap.list", nlohmann::json::object()).verdict, Verdict::kOk);
}

TEST_F(Ownerships, ASilentOwnerKeepsItsHeapFromRemoval) {
  for (const bool is_connected : {true, false}) {
    if (!is_connected) close_owners_connections();
    Verdict verdict = Verdict::kRetry;
    while (verdict == Verdict::kRetry) {
      run_for(100ms);
      verdict = call("heap.remove", {{"heap", "a"}}).verdict;
    }
    ASSERT_EQ(verdict, Verdict::kInUse);
  }
}

TEST_F(Ownerships, APausedOwnerWithNoLinkKeepsItsHeapFromAnOpenAfterARefusedRemoval) {
  nodes[0].machine->link_closed(kClient, now);
  while (call("heap.remove", {{"heap", "a"}}).verdict == Verdict::kRetry) run_for(100ms);
  EXPECT_EQ(insist(rival, kRival).verdict, Verdict::kInUse);
}

TEST_F(Ownerships, AnOwnerThatOnlyTheServersHearKeepsItsHeapIfItPausesAtTheEndOfAContest) {
  nodes[0].machine->link_closed(kClient, now);
  for (ModelServer& model : servers) model.hears_owners = true;
  run_for(300ms);
  for (const Instant end = now + policy.owner_timeout - 300ms; now < end; run_for(100ms))
    ASSERT_EQ(ask(rival, kRival).verdict, Verdict::kRetry);
  for (ModelServer& model : servers) model.hears_owners = false;
  run_for(300ms);
  EXPECT_EQ(insist(rival, kRival).verdict, Verdict::kInUse);
}

TEST_F(Ownerships, APausedOwnerKeepsItsHeapIfItsLinkBreaksAtTheEndOfAContest) {
  for (const Instant end = now + policy.owner_timeout; now < end; run_for(100ms)) {
    ASSERT_EQ(ask(rival, kRival).verdict, Verdict::kRetry);
  }
  nodes[0].machine->link_closed(kClient, now);
  EXPECT_EQ(insist(rival, kRival).verdict, Verdict::kInUse);
}

class StalledTakeover : public Ownerships {
 protected:
  /// The store stalls after the write that shows it to work, and before the new owner's.
  void SetUp() override {
    Ownerships::SetUp();
    stalls_after_transactions = transactions_with_writes + 1;
    send(takeover, kRival);
    run_for(200ms);
  }

  void give_up(LinkId link) {
    nodes[0].machine->link_closed(link, now);
    stalls_after_transactions = SIZE_MAX;
    run_for(2s);
  }

  /// etcd takes the new owner, but the leader never hears so.
  void give_up_and_lose_the_leader() {
    lose_store_replies = true;
    give_up(kRival);
    lose_store_replies = false;
    ASSERT_EQ(record(heap).owner_token, takeover.token);
    restart_coordinator(0);
  }

  const OpenHeap takeover{.name = "a", .take_over = true, .token = 77};
};

TEST_F(StalledTakeover, FencesNobodyIfItIsGivenUp) {
  const HeapRecord before = record(heap);
  give_up(kRival);
  ASSERT_GT(record(heap).epoch, before.epoch);
  EXPECT_EQ(record(heap).owner_token, before.owner_token);
  for (const ControlMessage& message : inboxes[kClient]) {
    const auto* update = std::get_if<RecordUpdate>(&message);
    EXPECT_TRUE(update == nullptr || update->record.owner_epoch == first.owner_epoch);
  }
  for (const ServerId id : members(heap)) EXPECT_EQ(server(id).records.at(heap), record(heap));
  EXPECT_EQ(ask(Watch{.owner = first}).verdict, Verdict::kOk);
}

TEST_F(StalledTakeover, SucceedsIfItsAskerHasOnlyDialledAgain) {
  give_up(kRival);
  EXPECT_EQ(insist(takeover, kThird).record.value().owner_epoch, 2U);
  EXPECT_EQ(ask(Watch{.owner = first}).verdict, Verdict::kFenced);
}

TEST_F(StalledTakeover, FencesNobodyIfTheLeaderEndsBeforeItHasBeenTakenBack) {
  const HeapRecord before = record(heap);
  give_up_and_lose_the_leader();
  run_for(2s);
  EXPECT_EQ(insist(Watch{.owner = first}).verdict, Verdict::kOk);
  EXPECT_EQ(record(heap).owner_token, before.owner_token);
  EXPECT_EQ(record(heap).owner_label, before.owner_label);
  for (const ServerId id : members(heap)) EXPECT_EQ(server(id).records.at(heap), record(heap));
  EXPECT_EQ(insist(takeover, kThird).record.value().owner_epoch, 2U);
}

TEST_F(StalledTakeover, FencesNobodyIfAWitnessEndsWithTheLeader) {
  give_up_and_lose_the_leader();
  kill(3);
  run_for(2s);
  EXPECT_EQ(insist(Watch{.owner = first}).verdict, Verdict::kOk);
}

TEST_F(StalledTakeover, StandsUnderTheNextLeaderOnceItHasBeenPublished) {
  for (ModelServer& model : servers) model.gets_records = false;
  stalls_after_transactions = SIZE_MAX;
  run_for(200ms);
  ASSERT_EQ(ask(Watch{.owner = first}).verdict, Verdict::kFenced);
  restart_coordinator(0);
  run_for(2s);
  EXPECT_EQ(record(heap).owner_token, takeover.token);
}

// Nobody left knows that it was given up, so its asker throws `OutcomeUnknown`.
TEST_F(StalledTakeover, FencesTheOwnerIfMostWitnessesEndWithTheLeader) {
  give_up_and_lose_the_leader();
  for (const ServerId id : {2, 3}) restart(id);
  run_for(5s);
  recover();
  EXPECT_EQ(insist(Watch{.owner = first}).verdict, Verdict::kFenced);
}

}  // namespace
}  // namespace farheap::coordinator
