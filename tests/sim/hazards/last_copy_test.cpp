// The pool keeps every copy that could turn out to be the last, and uses it when it does.
#include "sim/hazards/last_copy_test.hpp"

#include "base/units.hpp"

namespace farheap::sim {
namespace {

TEST_F(LastCopy, BehindARejectingFirewallIsUnavailableAndNotLost) {
  start({.servers = 5, .shards = 1}, {.timeout = 2s});
  reject_members();
  EXPECT_EQ(await(owner->read_by_stream(0)), Outcome::kUnavailable);
  expect_everything_back();
}

TEST_F(LastCopy, OutlastsTheRejectionOfItsReplacementsToo) {
  start({.servers = 10, .shards = 1});
  hold_repairs();
  // One by one, so that each is replaced if the others seem to suffice.
  for (std::size_t turn = 0; turn < 4; ++turn) {
    sim.network.reject(server_address(member(turn % 2)));
    owner->write({{0, 100}});
    world.run_for(8s);
  }
  expect_everything_back();
}

TEST_F(LastCopy, StaysOnRecordHoweverOftenItsServerLeavesAndRejoins) {
  start({.shards = 1});
  hold_repairs();
  const std::size_t survivor = member(1);
  // Two servers take turns in the other place, and each saves a key that only the survivor shares.
  for (Key key = 0; key < kKeys; ++key) {
    const std::size_t leaver = member(0);
    sim.servers[leaver]->pause();
    const Ticket write = owner->write({{key, 100, false}});
    await(write, 5s);
    sim.servers[leaver]->resume();
    ASSERT_EQ(await(write), Outcome::kOk);
    world.run_for(500ms);
  }
  ASSERT_EQ(member(1), survivor);
  EXPECT_LE(only_shard().ousted.size(), 16U);
  ASSERT_TRUE(sim.can_lose(sim.servers[survivor]->id()));
  sim.start_server(survivor);
  expect_everything_back();
}

TEST_F(LastCopy, ThatWasForgottenJoinsUpAfterARollingRestart) {
  start({.servers = 6, .shards = 1});
  const std::array forgotten = forget_members();
  put(0);
  for (std::size_t server = 0; server < sim.servers.size(); ++server) {
    if (std::ranges::count(forgotten, server) > 0) continue;
    sim.stop_server(server);
    ASSERT_TRUE(eventually([&] { return !sim.servers[server]; }));
    sim.start_server(server);
    world.run_for(2s);
  }
  EXPECT_LE(only_shard().ousted.size(), 2U);
  expect_everything_back();
}

TEST_F(LastCopy, ThatWasForgottenJoinsUpAfterItsSuccessorsDieOneByOne) {
  start({.servers = 6, .shards = 1});
  forget_members();
  put(0);
  for (const std::size_t server : members()) {
    sim.start_server(server);
    world.run_for(3s);
  }
  expect_everything_back();
}

TEST_F(LastCopy, ThatWasForgottenStaysSoUnderTheNextLeader) {
  start({.servers = 6, .shards = 1});
  forget_members();
  sim.start_coordinator(0);
  EXPECT_FALSE(world.run_until([&] { return !only_shard().lost; }, 10s));
  expect_everything_back();
}

TEST_F(LastCopy, ADrainOfALostShardsMemberEnds) {
  start({.servers = 6, .shards = 1});
  forget_members();
  const protocol::ServerId leaver = only_shard().members[0].server;
  sim.drain(member(0), true);
  EXPECT_TRUE(eventually([&] { return !only_shard().holds(leaver); }));
}

TEST_F(LastCopy, OustedFromAClosedHeapIsWhole) {
  start({.servers = 5, .shards = 1});
  close_heap();
  oust_first_member();
  sim.start_coordinator(0);
  world.run_for(2s);
  kill_members();
  EXPECT_FALSE(world.run_until([&] { return only_shard().lost; }, 5s));
  expect_everything_back();
}

TEST_F(LastCopy, OustedFromAnOpenHeapIsWholeIfItsOwnerHasSavedNothingSince) {
  start({.servers = 5, .shards = 1});
  oust_first_member();
  read_all();
  kill_members();
  EXPECT_FALSE(world.run_until([&] { return only_shard().lost; }, 5s));
  expect_everything_back();
}

TEST_F(LastCopy, OustedAfterItsOwnersCrashIsWhole) {
  start({.servers = 5, .shards = 1});
  crash_owner();
  oust_first_member();
  kill_members();
  EXPECT_FALSE(world.run_until([&] { return only_shard().lost; }, 5s));
  expect_everything_back();
}

TEST_F(LastCopy, AnOwnerThatWasAwaySavesNothingInAnEpochThatWasTakenForIdle) {
  start({.servers = 6, .shards = 1});
  sim.network.block(coordinator_address(0), owner->address());
  sim.network.reset_streams(coordinator_address(0));
  const std::size_t sleeper = oust_first_member();
  const std::array savers = members();
  // The fill stalls. The record that moves it grows the sleeper's span, and is held up.
  const protocol::Epoch before = sim.record().epoch;
  world.run_for(2400ms);
  sim.network.block(coordinator_address(0), kEtcdAddress);
  world.run_for(1200ms);
  ASSERT_EQ(sim.record().epoch, before);
  sim.network.unblock(coordinator_address(0), owner->address());
  const Ticket write = owner->write({{0, 100, false}});
  world.run_for(700ms);
  sim.network.unblock(coordinator_address(0), kEtcdAddress);
  ASSERT_TRUE(eventually([&] { return members() != savers; }));
  ASSERT_EQ(await(write), Outcome::kOk);
  kill_members();
  for (const std::size_t server : savers) sim.servers[server] = nullptr;
  crash_owner();
  sim.servers[sleeper]->resume();
  heal();
  reopen();
  sim.model.excuse_loss(0);
  EXPECT_EQ(await(owner->read_by_stream(0)), Outcome::kDataLost);
}

TEST_F(LastCopy, DoesNotGrowOverWritesThatAMemberTookUnderAnOlderRecord) {
  start({.servers = 5, .shards = 1});
  sim.network.block(coordinator_address(0), owner->address());
  sim.network.reset_streams(coordinator_address(0));
  const std::size_t sleeper = oust_first_member();
  // The survivor is taken for gone, and is not sent the record that takes the fill's source away.
  const std::size_t survivor = member(1);
  sim.network.reject(server_address(survivor));
  ASSERT_TRUE(eventually([&] { return only_shard().members[0].source == 0; }));
  ASSERT_GT(only_shard().ousted[0].until, only_shard().epoch);
  sim.network.block(server_address(survivor), coordinator_address(0));
  sim.network.end_rejection(server_address(survivor));
  sim.network.unblock(coordinator_address(0), owner->address());
  ASSERT_TRUE(eventually([&] { return owner->record().epoch == sim.record().epoch; }));
  ASSERT_EQ(await(owner->write({{0, 100, false}})), Outcome::kOk);
  sim.start_server(survivor);
  sim.network.reset_streams(coordinator_address(0));  // The survivor's last heartbeats never come.
  heal();
  hold_repairs();
  ASSERT_TRUE(eventually([&] { return !only_shard().members[1].complete(); }));
  sim.servers[sleeper]->resume();
  sim.network.unblock(server_address(sleeper), server_address(member(1)));
  sim.network.unblock(server_address(member(1)), server_address(sleeper));
  world.run_for(1s);
  expect_everything_back();
}

TEST_F(LastCopy, ThatMissedAWriteOfThePresentOwnerIsNeverServed) {
  start({.servers = 5, .shards = 1});
  const std::size_t sleeper = oust_first_member();
  put(0);
  kill_members();
  sim.servers[sleeper]->resume();
  heal();
  sim.model.excuse_loss(0);
  EXPECT_EQ(await(owner->read_by_stream(0)), Outcome::kDataLost);
}

TEST_F(LastCopy, NoWriteIsSavedWhileItsShardMayYetProveLost) {
  start({.servers = 5, .shards = 1});
  oust_first_member();
  put(0);
  kill_members();
  ASSERT_EQ(await(owner->write({{0, 100, false}})), Outcome::kOk);
  EXPECT_TRUE(owner->record().shards[0].lost);
}

TEST_F(LastCopy, OnALeaverIsKeptInAnOpenHeapToo) {
  start({.servers = 5, .shards = 1});
  move_behind_the_leavers_back();
  kill_members();
  world.run_for(500ms);
  expect_everything_back();
}

TEST_F(LastCopy, ThatMissedASavedWriteIsNeverServed) {
  start({.servers = 5, .shards = 1});
  close_heap();
  const std::size_t sleeper = oust_first_member();
  reopen();
  put(0);
  close_heap();
  kill_members();
  sim.servers[sleeper]->resume();
  heal();
  reopen();
  sim.model.excuse_loss(0);
  EXPECT_EQ(await(owner->read_by_stream(0)), Outcome::kDataLost);
}

TEST_F(LastCopy, OustedForAServerThatHadDiedIsWhole) {
  start({.servers = 5, .shards = 1});
  const auto [sleeper, survivor] = members();
  // The order is held up on its way to etcd, while every server that it could name dies.
  sim.servers[sleeper]->pause();
  owner->write({{0, 100}});
  world.run_for(500ms);
  sim.network.block(coordinator_address(0), kEtcdAddress);
  world.run_for(600ms);
  for (std::size_t server = 0; server < sim.servers.size(); ++server) {
    if (server != sleeper) sim.servers[server] = nullptr;
  }
  crash_owner();
  world.run_for(100ms);
  heal();
  ASSERT_TRUE(eventually([&] { return member(0) != sleeper; }));
  sim.start_server(survivor);
  expect_everything_back();
}

TEST_F(LastCopy, OfAHeapThatItsServersNeverSawIsEmpty) {
  sim.start({.servers = 2, .shards = 1});
  world.run_for(2s);
  sim.network.block(coordinator_address(0), kEtcdAddress);
  owner = &sim.start_owner();
  world.run_for(200ms);
  for (const std::size_t server : {0, 1}) sim.servers[server] = nullptr;
  world.run_for(100ms);
  heal();
  ASSERT_TRUE(eventually([&] { return sim.record().heap != 0; }));
  for (const std::size_t server : {0, 1}) sim.start_server(server);
  ASSERT_TRUE(eventually([&] { return owner->opened() == Outcome::kOk; }));
  expect_everything_back();
}

TEST_F(LastCopy, OnALeaverIsKeptIfTheOthersDieBeforeItsOrderArrives) {
  start({.servers = 5, .shards = 1});
  close_heap();
  move_behind_the_leavers_back();
  kill_members();
  world.run_for(500ms);
  expect_everything_back();
}

TEST_F(LastCopy, OnASilentLeaverIsKeptWhileTheEndOfItsMoveWaitsForEtcd) {
  start({.servers = 5, .shards = 1});
  close_heap();
  const std::size_t leaver = member(1);
  hold_repairs();
  sim.drain(leaver, true);
  ASSERT_TRUE(eventually([&] { return only_shard().members.size() == 3; }));
  const std::array stayers{member(0), member(2)};
  world.run_for(500ms);
  heal();
  sim.network.block(coordinator_address(0), kEtcdAddress);
  sim.network.block(server_address(leaver), coordinator_address(0));
  world.run_for(6s);
  for (const std::size_t server : stayers) sim.servers[server] = nullptr;
  world.run_for(500ms);
  expect_everything_back();
}

TEST_F(LastCopy, ThatALeaverHasErasedIsNotTakenForAnEmptyShard) {
  start({.servers = 5, .shards = 1});
  close_heap();
  const std::size_t leaver = member(1);
  move_behind_the_leavers_back();
  // It obeys, and the leader does not hear of that.
  heal();
  sim.network.block(server_address(leaver), coordinator_address(0));
  ASSERT_TRUE(eventually([&] { return sim.servers[leaver]->balance().used_bytes == 0; }));
  kill_members();
  world.run_for(200ms);
  heal();
  reopen();
  sim.model.excuse_loss(0);
  EXPECT_EQ(await(owner->read_by_stream(0)), Outcome::kDataLost);
}

TEST_F(LastCopy, ThatIsRecalledBringsBackNoUnsavedWrite) {
  start({.servers = 3, .shards = 1});
  const auto [leaver, other] = members();
  const Value saved = stored(leaver, 0);
  sim.network.block(owner->address(), server_address(other));
  owner->write({{0, 100, false}});
  ASSERT_TRUE(eventually([&] { return stored(leaver, 0) != saved; }));
  crash_owner();
  // The leaver's pings go unanswered, so it keeps its copy.
  for (std::size_t server = 0; server < sim.servers.size(); ++server) {
    sim.network.block(server_address(leaver), server_address(server));
  }
  sim.drain(leaver, true);
  ASSERT_TRUE(eventually([&] { return !only_shard().ousted.empty(); }));
  reopen({.take_over = true});
  read_all();
  ASSERT_FALSE(only_shard().ousted.empty());
  sim.servers[other] = nullptr;
  sim.drain(leaver, false);
  world.run_for(500ms);
  expect_everything_back();
}

/// An owner crashes with writes on one server alone. The next opens after both are forgotten.
class UnevenCopies : public LastCopy {
 protected:
  void SetUp() override {
    start({.servers = 6, .shards = 1});
    ahead = member(0);
    behind = member(1);
    sim.network.block(owner->address(), server_address(behind));
    for (Key key = 0; key < kKeys; ++key) owner->write({{key, 100, false}});
    world.run_for(10ms);
    crash_owner();
    forget_members();
    reopen();
    world.run_for(100ms);
    hold_repairs();
  }

  void connect(std::size_t one, std::size_t other) {
    sim.network.unblock(server_address(one), server_address(other));
    sim.network.unblock(server_address(other), server_address(one));
  }

  /// Returns the member that pulls from it.
  std::size_t bring_back_the_one_ahead() {
    sim.servers[ahead]->resume();
    EXPECT_TRUE(eventually([&] { return only_shard().pulls_from_ousted(); }));
    const std::size_t puller = member(only_shard().members[0].source != 0 ? 0 : 1);
    connect(puller, ahead);
    return puller;
  }

  std::size_t ahead = 0;
  std::size_t behind = 0;
};

TEST_F(UnevenCopies, AreNotReadWhileTheirDifferenceRestsOnOneMember) {
  const std::size_t puller = bring_back_the_one_ahead();
  world.run_for(300ms);
  await(owner->read_by_stream(0), 300ms);
  for (const std::size_t server : {puller, ahead}) sim.servers[server] = nullptr;
  expect_everything_back();
}

TEST_F(UnevenCopies, LeaveEqualMembersThoughOneDiesInTheRepair) {
  const std::size_t puller = bring_back_the_one_ahead();
  ASSERT_TRUE(eventually([&] { return sim.servers[puller]->balance().used_bytes > 0; }));
  sim.servers[ahead] = nullptr;
  sim.servers[behind]->resume();
  connect(member(member(0) == puller ? 1 : 0), behind);
  world.run_for(1s);
  expect_everything_back();
}

/// A large value is overwritten on one server alone, which then sleeps through a reattach.
class LargeUnsavedWrite : public LastCopy {
 protected:
  void overwrite_and_reattach(std::size_t large_values, std::optional<std::size_t> new_bytes = 10) {
    overwrite(large_values, new_bytes);
    reattach();
  }

  void overwrite(std::size_t large_values, std::optional<std::size_t> new_bytes = 10) {
    start({.shards = 1, .capacity_bytes = 64 * kMiB, .page_bytes = 65536});
    std::vector<Change> shrinks;
    for (Key key = kKeys; key < kKeys + large_values; ++key) {
      ASSERT_EQ(await(owner->write({{key, 13 * kMiB}})), Outcome::kOk);
      shrinks.push_back({key, new_bytes, false});
    }
    world.run_for(1s);
    sleeper = member(0);
    survivor = member(1);
    sim.network.block(owner->address(), server_address(survivor_sees_it ? sleeper : survivor));
    ASSERT_EQ(await(owner->write(shrinks), 10ms), Outcome::kPending);
    if (survivor_sees_it) {
      sim.network.block(owner->address(), server_address(survivor));
      sim.network.unblock(owner->address(), server_address(sleeper));
      world.run_for(100ms);
      const Key last = shrinks.back().key;
      ASSERT_TRUE(stored(sleeper, last) != stored(survivor, last));
    }
  }

  void reattach() {
    hold_repairs();
    sim.servers[sleeper]->pause();
    if (owner != nullptr) crash_owner();
    reopen();
    sim.servers[sleeper]->resume();
    world.run_for(1s);
  }

  bool survivor_sees_it = false;
  std::size_t sleeper = 0;
  std::size_t survivor = 0;
};

TEST_F(LargeUnsavedWrite, IsTakenBackByAServerThatHasRoom) {
  overwrite_and_reattach(1);
  const Value saved = get(kKeys);
  sim.start_server(survivor);
  heal();
  EXPECT_TRUE(get(kKeys) == saved);
  expect_everything_back();
}

TEST_F(LargeUnsavedWrite, IsNotAppliedByAFullServerUntilTheOtherHasSeenIt) {
  overwrite_and_reattach(4);
  const Value saved = get(kKeys + 3);
  sim.start_server(survivor);
  heal();
  EXPECT_TRUE(get(kKeys + 3) == saved);
  expect_everything_back();
}

TEST_F(LargeUnsavedWrite, ThatAFullServerHasAppliedCostsNothingIfTheSurvivorDies) {
  survivor_sees_it = true;
  overwrite_and_reattach(4);
  const Value saved = get(kKeys + 3);
  sim.start_server(survivor);
  heal();
  EXPECT_TRUE(get(kKeys + 3) == saved);
  expect_everything_back();
}

TEST_F(LargeUnsavedWrite, ThatTheSurvivorOnlyHoldsCostsNothingAfterAMove) {
  survivor_sees_it = true;
  overwrite(4);
  crash_owner();
  const protocol::ServerId leaver = sim.servers[survivor]->id();
  sim.drain(survivor, true);
  ASSERT_TRUE(eventually([&] { return !only_shard().holds(leaver); }));
  sim.drain(survivor, false);
  survivor = member(member(0) == sleeper ? 1 : 0);
  reattach();
  const Value saved = get(kKeys + 3);
  sim.start_server(survivor);
  heal();
  EXPECT_TRUE(get(kKeys + 3) == saved);
  expect_everything_back();
}

TEST_F(LargeUnsavedWrite, ThatErasesIsTakenBackEvenByAFullServer) {
  overwrite_and_reattach(4, std::nullopt);
  sim.start_server(survivor);
  heal();
  EXPECT_EQ(await(owner->read_by_stream(kKeys + 3)), Outcome::kOk);
  expect_everything_back();
}

TEST_F(LargeUnsavedWrite, OnAFullServerCostsNothingWhileTheSurvivorIsOnlySilent) {
  survivor_sees_it = true;
  overwrite_and_reattach(4);
  sim.servers[survivor]->pause();
  heal();
  owner->read_by_stream(0);
  world.run_for(10s);
  expect_everything_back();
}

TEST_F(LastCopy, TakesBackAnUnsavedDropOfAnySize) {
  start({.shards = 1, .capacity_bytes = 64 * kMiB, .page_bytes = 65536});
  for (Key key = 0; key < 4 * kContainers; key += kContainers) {
    ASSERT_EQ(await(owner->write({{key, 13 * kMiB}})), Outcome::kOk);
  }
  const auto [sleeper, survivor] = members();
  sim.network.block(owner->address(), server_address(survivor));
  owner->drop(container_of(0));
  ASSERT_TRUE(world.run_until([&] { return !stored(sleeper, 0); }, 100ms));
  hold_repairs();
  sim.servers[sleeper]->pause();
  crash_owner();
  reopen();
  sim.start_server(survivor);
  expect_everything_back();
}

}  // namespace
}  // namespace farheap::sim
