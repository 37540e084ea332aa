// A coordinator uses nothing of another pool's: no server, roll or etcd.
#include <gmock/gmock.h>

#include "coordinator/model_pool.hpp"

namespace farheap::coordinator {
namespace {

/// Servers 1 to 3 have been in an earlier pool with higher numbers, and 4 to 6 are this one's.
class TwoPools : public ModelPool {
 protected:
  static protocol::PoolHome own_home() { return {1, "/own/"}; }

  void start_both(const protocol::PoolHome& earlier_home) {
    homes[0] = earlier_home;
    start(3);
    open("theirs", kMiB);
    for (int life = 0; life < 4; ++life) {
      restart_coordinator(0);
      run_for(2s);
    }
    earlier_store = std::exchange(store, {});
    noted_servers.clear();
    set_running({1, 2, 3}, false);

    homes[0] = homes[1] = own_home();
    is_first_start = true;
    start(3);
    heap = open("ours", kMiB);
    run_for(1s);
  }

  void set_running(std::initializer_list<ServerId> ids, bool running) {
    for (const ServerId id : ids) {
      server(id).state = running ? ModelServer::State::kRunning : ModelServer::State::kPaused;
    }
  }

  /// Leaves their rolls as release 0.5 would have.
  void remove_identity(std::initializer_list<ServerId> ids) {
    for (const ServerId id : ids) {
      protocol::Roll roll = server(id).rolls.held().value();
      std::erase_if(roll.notes, [](const auto& note) {
        const auto key = static_cast<std::uint64_t>(note.first);
        return key == protocol::Roll::kPool.size_key || (key & protocol::Roll::kPool.first) != 0;
      });
      (server(id).rolls = {}).offer(roll);
    }
  }

  void restart_with_the_strangers_first() {
    set_running({4, 5, 6}, false);
    set_running({1, 2, 3}, true);
    restart_coordinator(0);
    run_for(5s);
    set_running({4, 5, 6}, true);
    run_for(5s);
  }

  void expect_only_our_heap() {
    ASSERT_EQ(store.entries.size(), 1U);
    EXPECT_FALSE(record(heap).removed);
    const auto reply = insist(protocol::OpenHeap{.name = "ours", .take_over = true, .token = 99});
    ASSERT_EQ(reply.verdict, Verdict::kOk) << reply.message;
    EXPECT_EQ(reply.record.value().heap, heap);
  }

  PoolId pool_of(ServerId id) { return server(id).rolls.held().value().pool().id; }

  testing::MemoryStore earlier_store;
  HeapId heap = 0;
};

class TwoPoolsOfAnyHome : public TwoPools,
                          public ::testing::WithParamInterface<std::tuple<int, std::string>> {
 protected:
  void SetUp() override {
    start_both({static_cast<std::uint64_t>(std::get<0>(GetParam())), std::get<1>(GetParam())});
  }
};

INSTANTIATE_TEST_SUITE_P(, TwoPoolsOfAnyHome,
                         ::testing::Combine(::testing::Values(1, 2),
                                            ::testing::Values("/own/", "/other/")));

TEST_P(TwoPoolsOfAnyHome, ServersOfTheOtherThatAreHeardFirstRemoveNoHeap) {
  restart_with_the_strangers_first();
  expect_only_our_heap();
  EXPECT_NE(pool_of(1), pool_of(4));
  EXPECT_THAT(refusals[1].reason, ::testing::HasSubstr("belongs to pool " + hex_id(pool_of(1))));
  EXPECT_THAT(call("status", {}).body, ::testing::HasSubstr("server-1 is refused"));
}

TEST_P(TwoPoolsOfAnyHome, OneServerOfTheOtherStopsNothing) {
  set_running({1}, true);
  run_for(5s);
  expect_only_our_heap();
}

TEST_P(TwoPoolsOfAnyHome, AnEmptyEtcdGetsThePoolInTheNote) {
  has_hasty_operator = true;
  store = {};
  restart_with_the_strangers_first();
  expect_only_our_heap();
}

TEST_P(TwoPoolsOfAnyHome, ACoordinatorWritesNothingToTheOthersEtcd) {
  other_stores[0] = earlier_store;
  restart_coordinator(0);
  run_for(10s);
  EXPECT_EQ(other_stores[0].claim, earlier_store.claim);
  EXPECT_THAT(call("status", {}).body, ::testing::HasSubstr(hex_id(pool_of(1))));
  other_stores.clear();
  run_for(5s);
  expect_only_our_heap();
}

TEST_P(TwoPoolsOfAnyHome, DisksFromBeforePoolsHadIdentitiesAreToldApart) {
  remove_identity({1, 2, 3, 4, 5, 6});
  store.identity.clear();
  noted_pools.clear();
  restart_with_the_strangers_first();
  expect_only_our_heap();
  EXPECT_EQ(pool_of(1), 0U);
  EXPECT_NE(pool_of(4), 0U);
}

TEST_F(TwoPools, AnEmptyEtcdWithNoNoteTakesOnlyAPoolOfItsSecret) {
  has_hasty_operator = true;
  start_both({2, "/own/"});
  store = {};
  noted_servers.clear();
  restart_with_the_strangers_first();
  expect_only_our_heap();
}

TEST_F(TwoPools, ANewPoolWithMoreServersDoesNotTakeOverAnothersEtcd) {
  start_both({2, "/own/"});
  set_running({4, 5, 6}, false);
  store = earlier_store;
  noted_servers.clear();
  start(4);
  run_for(10s);
  EXPECT_EQ(store.claim, earlier_store.claim);
  EXPECT_THAT(call("status", {}).body, ::testing::HasSubstr("another secret"));
}

TEST_F(TwoPools, AStandbyWithAnotherPrefixStopsNothing) {
  start_both({2, "/other/"});
  homes[1].etcd_prefix = "/own";
  other_stores[1] = {};
  nodes.resize(2);
  restart_coordinator(1);
  const std::uint64_t term = server(4).rolls.held().value().term;
  run_for(5s);
  EXPECT_EQ(server(4).rolls.held().value().term, term);
  EXPECT_THAT(refusals[4].reason, ::testing::HasSubstr("prefix '/own/'"));
  expect_only_our_heap();
}

TEST_F(TwoPools, AStandbyWithAnEtcdOfItsOwnGivesWayWhileTheLeaderLives) {
  start_both({2, "/other/"});
  run_for(10s);
  other_stores[1] = {};
  nodes.resize(2);
  restart_coordinator(1);
  // As real servers do, and model ones do not.
  const auto show_rolls_to_both = [&] {
    for (const Node& node : nodes) {
      for (const ServerId id : {4, 5, 6})
        node.machine->receive(id, server(id).rolls.held().value(), now);
    }
  };
  run_for(5s, show_rolls_to_both);
  const std::uint64_t term = server(4).rolls.held().value().term;
  run_for(5s, show_rolls_to_both);
  EXPECT_EQ(server(4).rolls.held().value().term, term);
  EXPECT_FALSE(nodes[1].machine->status(now).leading);
  expect_only_our_heap();

  nodes[0].paused = true;
  run_for(1min);
  EXPECT_TRUE(nodes[1].machine->status(now).leading);
  EXPECT_EQ(recover().verdict, Verdict::kOk);
  expect_only_our_heap();
}

TEST_F(TwoPools, EtcdAndTheServersKeepTheirPoolUnderANewSecret) {
  has_hasty_operator = true;
  start_both({2, "/other/"});
  homes[0].secret = 3;
  // The second start has only the servers, which must have learnt of the secret.
  for (const testing::MemoryStore& left : {store, testing::MemoryStore{}}) {
    store = left;
    noted_servers.clear();
    restart_coordinator(0);
    run_for(5s);
    expect_only_our_heap();
  }
}

TEST_F(TwoPools, NoHeapIsMadeAgainWhileAServerFromBeforeAnInitIsRefused) {
  start_both(own_home());
  set_running({1}, true);
  run_for(1s);
  const protocol::OpenHeap theirs{.name = "theirs", .token = 98};
  EXPECT_THAT(insist(theirs).message, ::testing::HasSubstr("server-1 is refused"));
  EXPECT_THAT(insist(protocol::OpenPublished{.name = "table", .reader = {7, "reader"}}).message,
              ::testing::HasSubstr("server-1 is refused"));
  set_running({1}, false);
  run_for(10s);
  EXPECT_EQ(insist(theirs).verdict, Verdict::kOk);
}

TEST_F(TwoPools, AStandbyFromBeforeAnInitJoinsThePoolThatHasFollowedItsOwn) {
  start_both(own_home());
  noted_pools[1] = pool_of(1);
  noted_servers[1] = server(1).rolls.held().value().servers;
  noted_numbers[1] = server(1).rolls.held().value().number;
  nodes.resize(2);
  restart_coordinator(1);
  run_for(3s);
  EXPECT_EQ(noted_pools[1], pool_of(4));
  nodes[0].paused = true;
  run_for(4s);
  expect_only_our_heap();
}

TEST_F(TwoPools, AStandbyStaysWithItsPoolWhileItHearsAServerOfThat) {
  start_both(own_home());
  noted_pools[1] = pool_of(1);
  noted_servers[1] = server(1).rolls.held().value().servers;
  set_running({1}, true);
  nodes.resize(2);
  restart_coordinator(1);
  run_for(10s);
  EXPECT_EQ(noted_pools[1], pool_of(1));
}

TEST_F(TwoPools, AnEmptyServerWithAnOldRollThatNamesNoPoolJoins) {
  start(2);
  heap = open("ours", kMiB);
  const ServerId spare = add_server();
  protocol::Roll old{.number = std::uint64_t{1} << protocol::Roll::kGenerationShift,
                     .servers = {{spare, "server-3"}, {99, "long-gone"}}};
  old.move_to_term(7, 1);
  server(spare).rolls.offer(old);
  open("later");
  run_for(2s);
  EXPECT_EQ(status().servers_up, 3U);
  EXPECT_EQ(pool_of(spare), pool_of(1));
}

TEST_F(TwoPools, AServerKeepsItsPoolUnderALeaderThatNamesNoneAndFollowsNoOther) {
  start_both({2, "/other/"});
  const PoolId own = pool_of(4);
  protocol::RollKeeper& rolls = server(4).rolls;
  EXPECT_FALSE(rolls.obeys(rolls.offer(server(1).rolls.held().value())));
  remove_identity({1});
  EXPECT_TRUE(rolls.obeys(rolls.offer(server(1).rolls.held().value())));
  EXPECT_EQ(pool_of(4), own);
}

class EtcdOfAnOlderPool : public TwoPools, public ::testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(WithAndWithoutANote, EtcdOfAnOlderPool, ::testing::Bool());

TEST_P(EtcdOfAnOlderPool, IsNotTakenForABackup) {
  start_both({2, "/own/"});
  earlier_store.identity.clear();
  other_stores[0] = earlier_store;
  if (!GetParam()) noted_servers.clear();
  restart_coordinator(0);
  run_for(10s);
  EXPECT_TRUE(other_stores[0].entries == earlier_store.entries);
  EXPECT_EQ(other_stores[0].identity, "");
  EXPECT_THAT(call("status", {}).body, ::testing::HasSubstr("release 0.5"));
  other_stores.clear();
  run_for(5s);
  expect_only_our_heap();
}

TEST_F(TwoPools, ABackupFromBeforePoolsHadIdentitiesServesThoughEveryServerHasRestarted) {
  has_hasty_operator = true;
  start(3);
  heap = open("ours", kMiB);
  run_for(1s);
  testing::MemoryStore backup = store;
  backup.identity.clear();
  for (const ServerId id : {1, 2, 3}) {
    restart(id);
    run_for(5s);
  }
  store = backup;
  restart_coordinator(0);
  run_for(5s);
  expect_only_our_heap();
}

class TwoPoolsWithNoIdentity : public TwoPools {
 protected:
  void SetUp() override {
    start_both(own_home());
    remove_identity({1, 2, 3, 4, 5, 6});
    store = {};
    noted_servers.clear();
  }
};

TEST_F(TwoPoolsWithNoIdentity, AnEmptyEtcdThatHearsBothCallsNoHeapAbsent) {
  has_hasty_operator = true;
  restart_with_the_strangers_first();
  for (const protocol::HeapReply& reply :
       {insist(protocol::FindHeap{.name = "ours"}),
        insist(protocol::OpenHeap{.name = "ours", .token = 99})}) {
    EXPECT_EQ(reply.verdict, Verdict::kRetry);
    EXPECT_THAT(reply.message, ::testing::HasSubstr("with an empty etcd and `state_dir`"));
  }

  set_running({1, 2, 3}, false);
  store = {};
  noted_servers.clear();
  restart_coordinator(0);
  run_for(5s);
  expect_only_our_heap();
}

TEST_F(TwoPoolsWithNoIdentity, AnEmptyEtcdThatHearsOnlyTheOtherTakesNothingOfIt) {
  set_running({4, 5, 6}, false);
  set_running({1, 2, 3}, true);
  restart_coordinator(0);
  run_for(5s);
  EXPECT_EQ(insist(protocol::FindHeap{.name = "ours"}).verdict, Verdict::kRetry);
  EXPECT_THAT(insist_on("pool.survey", {{"force", false}}).body, ::testing::HasSubstr("server-1"));
  EXPECT_TRUE(store.entries.empty());
  EXPECT_TRUE(noted_servers.empty());
}

}  // namespace
}  // namespace farheap::coordinator
