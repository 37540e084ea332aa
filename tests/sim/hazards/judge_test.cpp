// No copy is dropped, let go or awaited on the strength of one that is dead, corrupt or in doubt.
#include "protocol/released_copy.hpp"
#include "sim/hazards/last_copy_test.hpp"

namespace farheap::sim {
namespace {

class Judge : public LastCopy {
 protected:
  protocol::ServerId id_of(std::size_t server) const { return sim.servers[server]->id(); }
  bool is_member(std::size_t server) const {
    return only_shard().find_member(id_of(server)) != nullptr;
  }
  bool is_complete(std::size_t server) const {
    return is_member(server) && only_shard().find_member(id_of(server))->complete();
  }
  std::size_t add_server() { return sim.add_server(Shape{}.capacity_bytes); }
  /// Unlike `Simulation::corrupt`, it never excuses the key's loss.
  void corrupt(std::size_t server, Key key) {
    ASSERT_TRUE(sim.servers[server]->corrupt(sim.record().heap, key));
  }
  void stop(std::size_t server) {
    sim.stop_server(server);
    ASSERT_TRUE(eventually([&] { return sim.servers[server] == nullptr; }));
  }
  /// Ends the server for good, disk and all.
  void destroy(std::size_t server) {
    const protocol::ServerId id = id_of(server);
    sim.give_disk(server);
    world.run_for(1s);
    sim.forget(id);
  }
};

/// Server 0 sleeps with a released copy. Server 1 then has a corrupt value.
class RecalledSoundCopy : public Judge {
 protected:
  void SetUp() override {
    start({.servers = 2, .shards = 1});
    world.run_for(1s);
    sim.servers[0]->pause();
    replacement = add_server();
    ASSERT_TRUE(eventually([&] { return is_complete(replacement); }));
    world.run_for(1s);
    ASSERT_TRUE(is_released(only_shard().ousted.at(0)));
    corrupt(1, 0);
  }

  std::size_t replacement = 0;
};

TEST_F(RecalledSoundCopy, DoesNotMakeWayWhileAMendWaitsForIt) {
  sim.kill(replacement);
  const std::size_t filled = add_server();
  ASSERT_TRUE(eventually([&] { return is_complete(filled); }));
  sim.servers[filled]->pause();
  world.run_for(5s);
  sim.servers[0]->resume();
  world.run_for(10s);
  expect_everything_back();
}

TEST_F(RecalledSoundCopy, MakesWayOnlyOnceItHasMendedTheSurvivor) {
  sim.servers[replacement]->pause();
  world.run_for(5s);
  sim.servers[0]->resume();
  ASSERT_TRUE(eventually([&] { return is_member(0); }));
  sim.start_server(replacement);
  expect_everything_back();
}

/// Server 0 sleeps with a whole copy, and is then the only place for a repair.
class CopyThatMakesWay : public Judge {
 protected:
  void SetUp() override { start({.servers = 2, .shards = 1}); }

  void replace_the_sleeper() {
    sim.servers[0]->pause();
    replacement = add_server();
    ASSERT_TRUE(eventually([&] { return is_complete(replacement); }));
    world.run_for(1s);
  }
  void admit_the_sleeper() {
    sim.servers[replacement]->pause();
    world.run_for(5s);
    hold_repairs();
    sim.servers[0]->resume();
    ASSERT_TRUE(eventually([&] { return is_member(0); }));
    world.run_for(1s);
  }
  /// It can reach the heir until it is admitted, and so level its tail, but its fill gets nowhere.
  void admit_the_levelled_sleeper() {
    sim.servers[replacement]->pause();
    world.run_for(5s);
    sim.servers[0]->resume();
    ASSERT_TRUE(eventually([&] { return is_member(0); }));
    hold_repairs();
    world.run_for(1s);
  }
  void kill_the_others() {
    for (const std::size_t server : {std::size_t{1}, replacement}) sim.start_server(server);
    heal();
    world.run_for(10s);
  }

  std::size_t replacement = 0;
};

TEST_F(CopyThatMakesWay, OutlastsItsHeir) {
  world.run_for(1s);
  replace_the_sleeper();
  admit_the_sleeper();
  kill_the_others();
  expect_everything_back();
}

TEST_F(CopyThatMakesWay, OutlastsItsHeirThoughItMissedTheLastWatermark) {
  replace_the_sleeper();
  admit_the_sleeper();
  kill_the_others();
  expect_everything_back();
}

TEST_F(CopyThatMakesWay, OutlastsItsHeirUnderALaterOwner) {
  world.run_for(1s);
  replace_the_sleeper();
  close_heap();
  reopen();
  admit_the_sleeper();
  kill_the_others();
  expect_everything_back();
}

TEST_F(CopyThatMakesWay, BringsBackNoUnsavedWriteOfAnEarlierOwner) {
  const Value saved = get(0);
  sim.network.block(owner->address(), server_address(1));
  owner->write({{0, 100}});
  ASSERT_TRUE(eventually([&] { return stored(0, 0) != saved; }));
  crash_owner();
  sim.network.reset_streams(server_address(1));  // Or the write may yet arrive.
  heal();
  replace_the_sleeper();
  ASSERT_EQ(stored(1, 0), saved);
  reopen();
  EXPECT_EQ(get(0), saved);
  admit_the_levelled_sleeper();
  EXPECT_EQ(stored(0, 0), saved);
  sim.kill(replacement);
  heal();
  ASSERT_TRUE(eventually([&] { return is_complete(0); }));
  EXPECT_EQ(stored(0, 0), saved);
  expect_everything_back();
}

TEST_F(CopyThatMakesWay, BringsBackNoUnsavedKeyOrErasureBesideAPendingOverwrite) {
  const std::array saved{get(0), get(1)};
  sim.network.block(owner->address(), server_address(1));
  owner->write({{0, 100}, {1, std::nullopt}, {kKeys, 100, false}});
  ASSERT_TRUE(eventually([&] { return stored(0, kKeys).has_value(); }));
  crash_owner();
  replace_the_sleeper();
  heal();
  reopen();
  EXPECT_EQ(get(0), saved[0]);
  sim.servers[replacement]->pause();
  owner->write({{0, 100}});
  ASSERT_TRUE(eventually([&] { return stored(1, 0) != saved[0]; }));
  crash_owner();
  admit_the_levelled_sleeper();
  EXPECT_EQ(stored(0, 0), saved[0]);
  EXPECT_EQ(stored(0, 1), saved[1]);
  EXPECT_EQ(stored(0, kKeys), std::nullopt);
  expect_everything_back();
}

TEST_F(CopyThatMakesWay, OutlastsItsHeirThoughItMissedTheLastWatermarkOfAnEarlierOwner) {
  replace_the_sleeper();
  close_heap();
  reopen();
  admit_the_levelled_sleeper();
  kill_the_others();
  expect_everything_back();
}

TEST_F(CopyThatMakesWay, WaitsWithItsDataIfItCannotReachTheHeirToLevelItsTail) {
  replace_the_sleeper();
  close_heap();
  reopen();
  sim.servers[replacement]->pause();
  world.run_for(5s);
  hold_repairs();
  sim.servers[0]->resume();
  EXPECT_FALSE(eventually([&] { return is_member(0); }));
  kill_the_others();
  expect_everything_back();
}

TEST_F(Judge, ARecalledCopyWithNoRoomForASecondOneOutlastsItsHeir) {
  const Shape shape{.servers = 2, .shards = 1, .capacity_bytes = 4 << 20, .page_bytes = 65536};
  start(shape);
  for (Key key = kKeys; key < kKeys + 300; ++key)
    ASSERT_EQ(await(owner->write({{key, 8000}})), Outcome::kOk);
  world.run_for(1s);
  sim.servers[0]->pause();
  const std::size_t replacement = sim.add_server(shape.capacity_bytes);
  ASSERT_TRUE(eventually([&] { return is_complete(replacement); }));
  world.run_for(1s);
  sim.servers[replacement]->pause();
  world.run_for(5s);
  hold_repairs();
  sim.servers[0]->resume();
  ASSERT_TRUE(eventually([&] { return is_member(0); }));
  world.run_for(1s);
  for (const std::size_t server : {std::size_t{1}, replacement}) sim.start_server(server);
  expect_everything_back();
}

TEST_F(Judge, ASoundCopyStaysBesideAReturnedServerThatIsCorrupt) {
  start({.servers = 3, .shards = 1});
  world.run_for(1s);
  const auto [returned, sound] = members();
  corrupt(returned, 0);
  hold_repairs();
  sim.servers[returned]->pause();
  ASSERT_TRUE(eventually([&] { return !is_member(returned); }));
  world.run_for(500ms);
  sim.servers[returned]->resume();
  ASSERT_TRUE(eventually([&] { return is_member(returned); }));
  sim.servers[sound]->pause();
  heal();
  world.run_for(10s);
  expect_everything_back();
}

/// A member has pulled a corrupt value while the sound copy sleeps, and then restarts.
class ForgottenMend : public Judge {
 protected:
  void SetUp() override {
    start({.servers = 5, .shards = 1, .disks = 5});
    corrupt(member(0), 0);
    sim.servers[member(1)]->pause();
    put(1);
    const std::size_t filled = member(1);
    ASSERT_TRUE(eventually([&] { return is_complete(filled); }));
    world.run_for(1s);
    sim.cut_power(filled);
    sim.start_server(filled);
  }
};

TEST_F(ForgottenMend, DoesNotCostTheSoundCopy) {
  world.run_for(15s);
  expect_everything_back();
}

TEST_F(ForgottenMend, NorIfTheLeaderRestartsToo) {
  sim.start_coordinator(0);
  world.run_for(15s);
  expect_everything_back();
}

TEST_F(Judge, AServerWithNoDiskStaysWhileTheCompleteMemberIsInDoubt) {
  start({.servers = 2, .shards = 1, .disks = 1});
  const std::size_t substitute = add_server();
  sim.give_disk(substitute);
  sim.start_server(substitute);
  world.run_for(2s);
  hold_repairs();
  sim.servers[1]->pause();
  put(0);
  close_heap();
  sim.cut_power(substitute);
  sim.spoil_disk(0, [](SimulatedDisk& disk) { disk.corrupt("log"); });
  for (const std::size_t server : {std::size_t{0}, substitute}) sim.start_server(server);
  sim.servers[1]->resume();
  world.run_for(3s);
  sim.stop_server(1);
  world.run_for(1min);
  ASSERT_NE(sim.servers[1], nullptr);
  heal();
  sim.give_up_lost_disks();
  reopen();
  read_all();
}

TEST_F(Judge, AnOustedCopyMendsTheMemberBeforeItsServerStops) {
  start({.servers = 2, .shards = 1});
  const std::size_t substitute = add_server();
  world.run_for(1s);
  corrupt(0, 0);
  for (const std::size_t source : {0, 1})
    sim.network.block(server_address(substitute), server_address(source));
  sim.network.block(owner->address(), server_address(1));
  put(1);
  sim.stop_server(1);
  ASSERT_FALSE(world.run_until([&] { return sim.servers[1] == nullptr; }, 1min));
  heal();
  ASSERT_TRUE(world.run_until([&] { return sim.servers[1] == nullptr; }, 1min));
  read_all();
}

TEST_F(Judge, AStoppedServerIsNotAwaitedOnceItsSubstituteHasDied) {
  start({.servers = 5, .shards = 1, .disks = 5});
  const auto [stopped, survivor] = members();
  stop(stopped);
  for (Key key = 0; key < kKeys; ++key) put(key);
  destroy(member(0));
  ASSERT_TRUE(eventually([&] { return sim.can_lose(id_of(survivor)); }));
  destroy(survivor);
  read_all();
}

TEST_F(Judge, NorOnceItsSubstituteHasCrashedAndStayedAway) {
  start({.servers = 5, .shards = 1, .disks = 5});
  stop(member(0));
  put(0);
  sim.cut_power(member(0));
  EXPECT_TRUE(eventually([&] { return sim.healthy(); }));
}

/// Server 0 returns to a lost shard with its last copy. One new member, the heir, pulls it all. The
/// other gets nowhere, and no server is spare.
class ReturnedLastCopy : public Judge {
 protected:
  void SetUp() override {
    start({.servers = 2, .shards = 1});
    close_heap();
    sim.servers[0]->pause();
    sim.kill(1);
    world.run_for(1s);
    heir = add_server();
    world.run_for(4s);
    sim.forget(id_of(0));
    world.run_for(1s);
    sleeper = add_server();
    ASSERT_TRUE(eventually([&] { return is_member(heir) && is_member(sleeper); }));
    world.run_for(1s);
    sim.network.block(server_address(sleeper), server_address(heir));
    sim.servers[0]->resume();
    ASSERT_TRUE(eventually([&] { return is_complete(heir); }));
  }

  void expect_it_to_join_and_outlive_its_heir() {
    sim.servers[sleeper]->pause();
    ASSERT_TRUE(eventually([&] { return is_member(0); }));
    hold_repairs();
    world.run_for(500ms);
    sim.start_server(heir);
    expect_everything_back();
  }

  std::size_t heir = 0;
  std::size_t sleeper = 0;
};

TEST_F(ReturnedLastCopy, JoinsWithItsData) { expect_it_to_join_and_outlive_its_heir(); }

TEST_F(ReturnedLastCopy, DoesSoUnderALeaderThatDidNotSeeTheHeirPullIt) {
  sim.start_coordinator(0);
  world.run_for(500ms);
  ASSERT_FALSE(is_member(0));
  expect_it_to_join_and_outlive_its_heir();
}

TEST_F(Judge, NeitherOfTwoReturnedCopiesIsErasedForAForgottenMember) {
  start({.servers = 4, .shards = 1});
  close_heap();
  const std::array returning = forget_members();
  world.run_for(1s);
  const std::size_t first = member(0);
  sim.servers[first]->pause();
  world.run_for(5s);
  sim.forget(id_of(first));
  hold_repairs();
  for (const std::size_t server : returning) sim.servers[server]->resume();
  world.run_for(2s);
  for (const std::size_t server : returning) EXPECT_NE(stored(server, 0), std::nullopt);
  heal();
  reopen();
  put(0);
  expect_everything_back();
}

/// A lost shard has saved a write on two new members. The first of them has lost power.
class ForgottenFirstMember : public Judge {
 protected:
  void SetUp() override {
    start({.servers = 4, .shards = 1, .disks = 4});
    old = members();
    const std::array ids{id_of(old[0]), id_of(old[1])};
    close_heap();
    for (const std::size_t server : old) sim.cut_power(server);
    world.run_for(5s);
    for (const protocol::ServerId id : ids) sim.forget(id);
    world.run_for(5s);
    ASSERT_TRUE(only_shard().lost);
    reopen();
    put(0);
    crash_owner();
    first = member(0);
    heir = member(1);
    first_id = id_of(first);
    sim.cut_power(first);
  }

  /// The heir does not see its epoch end, so its disk needs the other member's word.
  void forget_it_as_the_heir_loses_power() {
    sim.servers[heir]->pause();
    sim.forget(first_id);
    world.run_for(100ms);
    sim.cut_power(heir);
    world.run_for(1s);
    for (const std::size_t server : {first, heir}) sim.start_server(server);
  }

  std::array<std::size_t, 2> old{};
  std::size_t first = 0;
  std::size_t heir = 0;
  protocol::ServerId first_id = 0;
};

TEST_F(ForgottenFirstMember, KeepsItsCopyWhileTheReturnedOneIsInDoubt) {
  sim.start_server(old[0]);
  world.run_for(5s);
  ASSERT_TRUE(sim.servers[old[0]]->doubts(0));
  forget_it_as_the_heir_loses_power();
  sim.start_server(old[1]);
  expect_everything_back();
}

TEST_F(ForgottenFirstMember, KeepsItsCopyBesideSoundOnesSinceTheHeirMayNeedItsWord) {
  for (const std::size_t server : old) sim.start_server(server);
  world.run_for(5s);
  forget_it_as_the_heir_loses_power();
  expect_everything_back();
}

TEST_F(ForgottenFirstMember, HoldsUpTheRepairUntilAServerJoins) {
  for (const std::size_t server : old) sim.start_server(server);
  world.run_for(5s);
  for (int times = 0; times < 2; ++times) {
    sim.forget(first_id);
    world.run_for(10s);
  }
  EXPECT_NE(only_shard().find_member(first_id), nullptr);
  add_server();
  expect_everything_back();
}

TEST_F(Judge, AReplacedDiskHoldsUpNoRepairThoughItsPortWasSeenClosed) {
  start({.servers = 3, .shards = 1, .disks = 3});
  close_heap();
  const std::array returning = forget_members();
  const std::size_t spare = 3 - returning[0] - returning[1];
  ASSERT_TRUE(eventually([&] { return is_member(spare); }));
  const protocol::ServerId replaced = id_of(spare);
  sim.cut_power(spare);
  world.run_for(5s);
  sim.forget(replaced);
  sim.give_disk(spare);
  sim.start_server(spare);
  ASSERT_TRUE(eventually([&] { return is_member(spare); }));
  ASSERT_EQ(only_shard().members[0].server, replaced);
  for (const std::size_t server : returning) sim.servers[server]->resume();
  expect_everything_back();
}

TEST_F(Judge, ServersWithDisksThatHoldNothingAllStop) {
  sim.start({.servers = 3, .disks = 3});
  world.run_for(2s);
  for (std::size_t server = 0; server < 3; ++server) sim.stop_server(server);
  EXPECT_TRUE(eventually([&] { return !sim.servers[0] && !sim.servers[1] && !sim.servers[2]; }));
}

TEST_F(Judge, SoDoTheyOnceTheirHeapIsRemoved) {
  start({.servers = 3, .disks = 3});
  ASSERT_EQ(await(owner->close(true)), Outcome::kOk);
  for (std::size_t server = 0; server < 3; ++server) stop(server);
}

TEST_F(Judge, WithNoLeaderOnlyAServerWithAnEmptyDiskStops) {
  start({.servers = 3, .shards = 1, .disks = 3});
  const auto [first, second] = members();
  sim.coordinators[0] = nullptr;
  sim.stop_server(first);
  stop(3 - first - second);
  world.run_for(1min);
  EXPECT_NE(sim.servers[first], nullptr);
}

TEST_F(Judge, EmptyDisksThatLeftWithNoLeaderTakeUpAHeapThatTheyNeverHeardOf) {
  sim.start({.servers = 2, .disks = 2});
  world.run_for(2s);
  sim.start_owner();
  ASSERT_TRUE(eventually([&] { return sim.record().heap != 0; }));
  sim.network.block(coordinator_address(0), "*");
  sim.coordinators[0] = nullptr;
  sim.owners.clear();
  for (const std::size_t server : {0, 1}) stop(server);
  heal();
  for (const std::size_t server : {0, 1}) sim.start_server(server);
  sim.start_coordinator(0);
  reopen();
  put(0);
  read_all();
}

/// Server 3 joins with an address at which nobody can reach it.
class UnreachableServer : public Judge {
 protected:
  void SetUp() override {
    start({.servers = 3, .shards = 16});
    sim.network.hide(server_address(3));
    add_server();
  }

  bool holds_shards() const { return sim.record().address_of(id_of(3)) != nullptr; }
};

TEST_F(UnreachableServer, GetsNoShardAndAddsNoRoom) {
  close_heap();
  sim.drain(0, true);
  EXPECT_FALSE(world.run_until([&] { return holds_shards(); }, 10s));
  const coordinator::PoolStatus status = sim.coordinators[0]->status();
  EXPECT_EQ(status.servers.back().state, "unreachable");
  EXPECT_EQ(status.capacity_bytes, 2 * Shape{}.capacity_bytes);
  sim.kill(1);
  reopen();
  read_all();
}

TEST_F(UnreachableServer, GetsShardsOnceItAnswers) {
  world.run_for(5s);
  sim.kill(0);
  ASSERT_TRUE(eventually([&] { return sim.healthy(); }));
  sim.kill(1);
  heal();
  audit(sim);
}

TEST_F(Judge, ADiskThatComesBackOutOfReachIsReplaced) {
  start({.servers = 2, .shards = 1, .disks = 2});
  close_heap();
  sim.cut_power(0);
  sim.network.hide(server_address(0));
  sim.start_server(0);
  world.run_for(5s);
  EXPECT_FALSE(sim.coordinators[0]->status().healthy());
  const std::size_t spare = add_server();
  EXPECT_TRUE(eventually([&] { return is_complete(spare); }));
}

/// An empty server has been told that it may stop, and has yet to hear that.
class LetGoServer : public Judge {
 protected:
  void SetUp() override {
    start({.servers = 3, .shards = 1});
    world.run_for(5s);
    leaver = 3 - member(0) - member(1);
    sim.network.block(coordinator_address(0), server_address(leaver));
    sim.stop_server(leaver);
    ASSERT_TRUE(eventually([&] {
      return std::ranges::any_of(sim.coordinators[0]->status().servers,
                                 &coordinator::ServerStatus::let_go);
    }));
  }

  std::size_t leaver = 0;
};

TEST_F(LetGoServer, GetsNoShardThoughNoOtherCanTakeIt) {
  const protocol::ServerId id = id_of(leaver);
  sim.kill(member(1));
  EXPECT_FALSE(world.run_until([&] { return only_shard().holds(id); }, 5s));
  heal();
  add_server();
  put(0);
  read_all();
}

/// The leader hears every server, but cannot dial some. Everybody else can.
class FirewalledLeader : public Judge {
 protected:
  void start_with(std::size_t firewalled_servers) {
    start({.servers = 4, .coordinators = 2, .shards = 16});
    sim.coordinators[1] = nullptr;
    sim.start_coordinator(0);
    for (std::size_t server = 0; server < firewalled_servers; ++server)
      sim.coordinators[0]->firewalled.insert(server_address(server));
    ASSERT_TRUE(eventually([&] { return sim.coordinators[0]->leads(); }));
  }

  void expect_the_pool_to_go_on() {
    const std::vector<protocol::Shard> before = sim.record().shards;
    world.run_for(20s);
    EXPECT_EQ(sim.coordinators[0]->status().capacity_bytes, 4 * Shape{}.capacity_bytes);
    EXPECT_TRUE(sim.record().shards == before);
    for (Key key = 0; key < kKeys; ++key)
      ASSERT_EQ(await(owner->write({{key, 100'000}})), Outcome::kOk);
    close_heap();
    reopen();
    read_all();
  }
};

TEST_F(FirewalledLeader, KeepsThePoolsRoomIfNoServerAnswers) {
  start_with(4);
  expect_the_pool_to_go_on();
}

TEST_F(FirewalledLeader, ReplacesNobodyIfMostDoNotAnswer) {
  start_with(3);
  expect_the_pool_to_go_on();
}

TEST_F(FirewalledLeader, GivesWayToAStandbyForGood) {
  start_with(4);
  sim.start_coordinator(1);
  ASSERT_TRUE(eventually([&] { return sim.coordinators[1]->leads(); }));
  world.run_for(1s);
  EXPECT_FALSE(eventually([&] { return sim.coordinators[0]->leads(); }));
  EXPECT_TRUE(sim.coordinators[1]->status().healthy());
}

/// Server 0 has been away, and server 1 dies just before it is back.
class NoPowerCut : public Judge {
 protected:
  void SetUp() override { start({.servers = 3, .shards = 8, .disks = 3}); }

  void expect_saves_after(Duration absence) {
    world.run_for(absence);
    sim.cut_power(1);
    world.run_for(1s);
    sim.start_server(0);
    std::vector<Change> changes;
    for (Key key = 0; key < kKeys; ++key) changes.push_back({key, 100});
    EXPECT_EQ(await(owner->write(changes), 5s), Outcome::kOk);
  }
};

TEST_F(NoPowerCut, IsSeenInAPlannedRestart) {
  stop(0);
  expect_saves_after(2s);
}

TEST_F(NoPowerCut, IsSeenInTwoCrashesFarApart) {
  sim.cut_power(0);
  expect_saves_after(80s);
}

}  // namespace
}  // namespace farheap::sim
