// etcd goes back to a time that only servers which have slept since can vouch for.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "coordinator/model_pool.hpp"

namespace farheap::coordinator {
namespace {

class ForgottenWitnesses : public ModelPool {
 protected:
  /// Changes the backup, or the coordinator's note, before that starts.
  virtual void restore() { has_hasty_operator = true; }

  void SetUp() override {
    start(2);
    heap = open("a", kMiB);
    run_for(1s);
    const testing::MemoryStore backup = store;
    old_note = {noted_servers[0], noted_numbers[0]};
    add_server();
    add_server();
    set_state({1, 2}, ModelServer::State::kPaused);
    run_for(5s);
    forget({1, 2});
    ASSERT_EQ(take_over().verdict, Verdict::kOk);
    run_for(1s);
    ASSERT_EQ(members(heap), (std::set<ServerId>{3, 4}));
    set_state({3, 4}, ModelServer::State::kPaused);
    set_state({1, 2}, ModelServer::State::kRunning);
    store = backup;
    restore();
    restart_coordinator(0);
    run_for(5s);
  }

  void set_state(std::initializer_list<ServerId> ids, ModelServer::State state) {
    for (const ServerId id : ids) server(id).state = state;
  }

  void forget(std::initializer_list<ServerId> ids) {
    for (const ServerId id : ids) call("server.forget", {{"server", hex_id(id)}});
    run_for(2s);
  }

  protocol::HeapReply take_over() {
    return insist(protocol::OpenHeap{.name = "a", .take_over = true, .token = ++token});
  }

  HeapId heap = 0;
  std::pair<ServerList, std::uint64_t> old_note;
  std::uint64_t token = 100;
};

TEST_F(ForgottenWitnesses, DoNotVouchForTheOldEtcd) {
  EXPECT_THAT(take_over().message, ::testing::HasSubstr("server-3"));
  set_state({3, 4}, ModelServer::State::kRunning);
  EXPECT_EQ(take_over().record.value().owner_epoch, 3U);
}

TEST_F(ForgottenWitnesses, TheHeapWaitsForItsLaterServersThoughTheyAreForgottenToo) {
  forget({3, 4});
  EXPECT_THAT(take_over().message, ::testing::HasSubstr("accept-loss"));
  EXPECT_EQ(status().shards.unchecked, policy.shard_count);
  EXPECT_NE(open("b"), heap);
  restart_coordinator(0);
  run_for(2s);
  EXPECT_THAT(take_over().message, ::testing::HasSubstr("accept-loss"));
  set_state({3, 4}, ModelServer::State::kRunning);
  // The last owner is silent and has no lifeline, so the thaw fences it.
  EXPECT_EQ(take_over().record.value().owner_epoch, 4U);
  EXPECT_EQ(members(heap), (std::set<ServerId>{3, 4}));
}

TEST_F(ForgottenWitnesses, AnOperatorIsWarnedAndCanCloneTheOlderCopies) {
  forget({3, 4});
  const nlohmann::json unwarned{{"heap", "a"}, {"announced", nlohmann::json::array()}};
  EXPECT_THAT(call("heap.accept_loss", unwarned).body, ::testing::HasSubstr("may_be_old"));
  EXPECT_EQ(take_over().verdict, Verdict::kRetry);
  EXPECT_EQ(call("heap.accept_loss", {{"heap", "a"}}).verdict, Verdict::kOk);
  restart_coordinator(0);
  run_for(2s);
  EXPECT_THAT(take_over().message, ::testing::HasSubstr("is sealed"));
  EXPECT_EQ(insist(protocol::FindHeap{.name = "a", .clone_name = "b"}).verdict, Verdict::kOk);
  EXPECT_EQ(members(heap), (std::set<ServerId>{1, 2}));
}

TEST_F(ForgottenWitnesses, AnOperatorCanLookTheHeapUpAndRemoveIt) {
  forget({3, 4});
  EXPECT_EQ(call("heap.show", {{"heap", "a"}, {"confirmed", true}}).verdict, Verdict::kOk);
  EXPECT_EQ(take_over().verdict, Verdict::kRetry);
  ASSERT_EQ(call("heap.remove", {{"heap", "a"}, {"force", true}}).verdict, Verdict::kOk);
  set_state({3, 4}, ModelServer::State::kRunning);
  run_for(5s);
  EXPECT_TRUE(record(heap).removed);
  for (const ModelServer& model : servers) EXPECT_EQ(model.used_bytes(sizes), 0U);
}

class ForgottenWitnessesAndNoNote : public ForgottenWitnesses {
 protected:
  void restore() override {
    store.restart();
    noted_servers.clear();
  }
};

TEST_F(ForgottenWitnessesAndNoNote, WaitForAnOperatorUnderEveryLeader) {
  for (int life = 0; life < 2; ++life) {
    EXPECT_THAT(take_over().message, ::testing::HasSubstr("no note"));
    restart_coordinator(0);
    run_for(1s);
  }
  set_state({3, 4}, ModelServer::State::kRunning);
  EXPECT_EQ(recover().verdict, Verdict::kOk);
  EXPECT_EQ(take_over().record.value().owner_epoch, 3U);
}

// Expected to fail: journal/one-history.md. No node that the leader hears knows of 3 and 4.
TEST_F(ForgottenWitnessesAndNoNote, KnownBugTheHeapOpensOnOlderCopiesAfterARecovery) {
  ASSERT_EQ(recover().verdict, Verdict::kOk);
  const Verdict verdict = take_over().verdict;
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(verdict, Verdict::kOk), "verdict");
  set_state({3, 4}, ModelServer::State::kRunning);
  run_for(2s);
  EXPECT_THAT(take_over().message, ::testing::HasSubstr("two histories"));
}

class ForgottenWitnessesAndASnapshot : public ForgottenWitnesses {
 protected:
  void restore() override {
    store.restart_log();
    std::tie(noted_servers[0], noted_numbers[0]) = old_note;
  }
};

TEST_F(ForgottenWitnessesAndASnapshot, WaitForAnOperatorUnderEveryLeader) {
  for (int life = 0; life < 2; ++life) {
    EXPECT_THAT(take_over().message, ::testing::HasSubstr("restored from a snapshot"));
    restart_coordinator(0);
    run_for(1s);
  }
  set_state({3, 4}, ModelServer::State::kRunning);
  EXPECT_EQ(recover().verdict, Verdict::kOk);
  EXPECT_EQ(take_over().record.value().owner_epoch, 3U);
}

class ForgottenWitnessesAndOldFiles : public ForgottenWitnesses {
 protected:
  void restore() override {
    store.restart();
    std::tie(noted_servers[0], noted_numbers[0]) = old_note;
  }
};

// See journal/recovery-command.md.
TEST_F(ForgottenWitnessesAndOldFiles, LimitTheHeapOpensOnItsOlderCopies) {
  EXPECT_EQ(take_over().verdict, Verdict::kOk);
  EXPECT_EQ(members(heap), (std::set<ServerId>{1, 2}));
}

TEST_F(ForgottenWitnessesAndOldFiles, TheHeapStopsOpeningOnceItsOtherHistoryIsHeard) {
  ASSERT_EQ(take_over().verdict, Verdict::kOk);
  for (int life = 0; life < 3; ++life) {
    restart_coordinator(0);
    run_for(1s);
  }
  set_state({3, 4}, ModelServer::State::kRunning);
  run_for(2s);
  EXPECT_THAT(take_over().message, ::testing::HasSubstr("two histories"));
  EXPECT_THAT(insist_on("heap.adopt", {{"heap", "a"}}).body, ::testing::HasSubstr("server-4 has"));
  // The later history has only what was written since, and counts on the first servers' copies.
  EXPECT_THAT(insist_on("heap.adopt", {{"heap", "a"}, {"server", "server-3"}}).body,
              ::testing::HasSubstr("holds another history"));
  ASSERT_EQ(insist_on("heap.adopt", {{"heap", "a"}, {"server", "server-1"}}).verdict, Verdict::kOk);
  EXPECT_EQ(server(3).records.at(heap).owner_epoch, record(heap).owner_epoch);
  EXPECT_EQ(take_over().verdict, Verdict::kOk);
}

class LateServer : public ModelPool {
 protected:
  LateServer() { has_hasty_operator = true; }
};

TEST_F(LateServer, DoesNotGiveItsOldRecordToAnEmptyEtcdOnceTheOthersHaveDied) {
  start(3);
  open("a", kMiB);
  run_for(1s);
  server(3).state = ModelServer::State::kPaused;
  run_for(10s);
  restart(1);
  restart(2);
  server(3).state = ModelServer::State::kRunning;
  store = {};
  restart_coordinator(0);
  run_for(1s);
  EXPECT_EQ(insist(protocol::OpenHeap{.name = "a", .take_over = true, .token = 9}).verdict,
            Verdict::kRetry);
  for (const ServerId id : {1, 2}) call("server.forget", {{"server", hex_id(id)}});
  run_for(2s);
  EXPECT_THAT(insist(protocol::OpenHeap{.name = "a", .take_over = true, .token = 9}).message,
              ::testing::HasSubstr("accept-loss"));
}

TEST_F(LateServer, DoesNotLetALaterHeapsNameOpenEmpty) {
  start(3);
  open("a", kMiB);
  run_for(1s);
  server(3).state = ModelServer::State::kPaused;
  run_for(10s);
  open("later", kMiB);
  run_for(1s);
  restart(1);
  restart(2);
  server(3).state = ModelServer::State::kRunning;
  store = {};
  restart_coordinator(0);
  run_for(1s);
  EXPECT_EQ(insist(protocol::OpenHeap{.name = "later", .token = 9}).verdict, Verdict::kRetry);
}

TEST_F(LateServer, NorWhenAServerThatHoldsNothingHasTheNewestRoll) {
  policy.rebalance = false;
  start(3);
  open("a", kMiB);
  run_for(1s);
  server(3).state = ModelServer::State::kPaused;
  run_for(10s);
  server(add_server()).gets_records = false;
  run_for(1s);
  restart(1);
  restart(2);
  server(3).state = ModelServer::State::kRunning;
  store = {};
  restart_coordinator(0);
  run_for(2s);
  for (const ServerId id : {1, 2}) call("server.forget", {{"server", hex_id(id)}});
  EXPECT_THAT(insist(protocol::OpenHeap{.name = "a", .take_over = true, .token = 9}).message,
              ::testing::HasSubstr("accept-loss"));
}

TEST_F(LateServer, DoesNotMakeACompleteMemberOfOneThatHasBeenDrained) {
  start(2);
  const HeapId heap = open("a", kMiB);
  server(1).gets_records = false;
  add_server();
  run_for(1s);
  call("server.drain", {{"server", "server-2"}});
  run_for(10s);
  ASSERT_FALSE(members(heap).contains(2));
  restart(3);
  server(1).gets_records = true;
  server(2).fills = protocol::FillState::kRunning;
  store = {};
  restart_coordinator(0);
  bool is_credited = false;
  run_for(5s, [&] {
    for (const protocol::Shard& shard : server(2).records.at(heap).shards)
      is_credited = is_credited || earliest_held(shard, 2) == 0;
  });
  EXPECT_FALSE(is_credited);
  EXPECT_EQ(status().standstill, "");
}

using CopiedPool = ModelPool;

TEST_F(CopiedPool, LimitPassesForItsOriginalThoughThatHasGoneOn) {
  start(3);
  const HeapId heap = open("a", kMiB);
  run_for(1s);
  const auto every_byte = std::tuple(store, servers, noted_servers, noted_numbers);
  open("later");
  run_for(1s);
  const PoolId original = server(1).rolls.held().value().pool().id;

  std::tie(store, servers, noted_servers, noted_numbers) = every_byte;
  restart_coordinator(0);
  run_for(5s);
  EXPECT_EQ(server(1).rolls.held().value().pool().id, original);
  const auto reply = insist(protocol::OpenHeap{.name = "a", .take_over = true, .token = 99});
  EXPECT_EQ(reply.record.value().heap, heap);
  EXPECT_EQ(insist(protocol::OpenHeap{.name = "later", .create = false, .token = 100}).verdict,
            Verdict::kNotFound);
}

}  // namespace
}  // namespace farheap::coordinator
