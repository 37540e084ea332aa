// Owners that crash, pause, close and compete. Hazards 3 and 4.
#include "sim/hazards/hazard_test.hpp"
#include "sim/random/seed_run.hpp"

namespace farheap::sim {
namespace {

class HalfWritten : public Hazard, public ::testing::WithParamInterface<std::size_t> {
 protected:
  /// Crashes the owner with key 0 overwritten and key 1 erased on one member only.
  void SetUp() override {
    start({.shards = 1});
    lagging = holder(0, GetParam());
    leading = holder(0, 1 - GetParam());
    sim.network.block(owner->address(), server_address(lagging));
    const Ticket write = owner->write({{0, 100}, {1}});
    ASSERT_EQ(await(write, 10ms), Outcome::kPending);
    ASSERT_NE(stored(lagging, 0), stored(leading, 0));
    crash_owner();
  }

  std::size_t lagging = 0;
  std::size_t leading = 0;
};

INSTANTIATE_TEST_SUITE_P(EitherMember, HalfWritten, ::testing::Values(0, 1));

TEST_P(HalfWritten, AttachLevelsTheCopiesBeforeTheFirstRead) {
  reopen();
  EXPECT_EQ(stored(lagging, 0), stored(leading, 0));
  EXPECT_EQ(stored(lagging, 1), std::nullopt);
  const Value before = get(0);
  sim.servers[leading] = nullptr;
  EXPECT_EQ(get(0), before);
  heal();
  audit(sim);
}

TEST_P(HalfWritten, ACrashDuringLevellingLosesNoEvidence) {
  const Value newest = stored(leading, 0);
  Owner& second = sim.start_owner({.take_over = true});
  ASSERT_TRUE(eventually([&] { return stored(lagging, 0) == newest; }));
  ASSERT_EQ(second.opened(), Outcome::kPending);
  sim.crash(second);
  reopen({.take_over = true});
  EXPECT_EQ(get(0), newest);
  heal();
  audit(sim);
}

TEST_P(HalfWritten, AnOustedCopyCannotBringItBackAfterTheFirstRead) {
  hold_repairs();
  sim.servers[leading]->pause();
  owner = &sim.start_owner({.take_over = true});
  ASSERT_TRUE(eventually([&] { return !sim.record().shards[0].ousted.empty(); }));
  world.run_for(1s);
  ASSERT_EQ(owner->opened(), Outcome::kOk);
  read_all();
  sim.servers[lagging] = nullptr;
  sim.servers[leading]->resume();
  sim.start_server(lagging);
  heal();
  read_all();
  audit(sim);
}

TEST_P(HalfWritten, AttachDoesNotWaitForALongRepair) {
  hold_repairs();
  // Both machines lose power, so nothing closes a connection.
  sim.network.block(server_address(leading), "*");
  sim.network.block("*", server_address(leading));
  sim.servers[leading] = nullptr;
  reopen({.timeout = 5s});
  ASSERT_FALSE(shard(0).settled());
  read_all();
  put(2);
  heal();
  audit(sim);
}

TEST_P(HalfWritten, TheSurvivorMayDieBeforeTheOustedCopyIsSetAside) {
  hold_repairs();
  sim.servers[leading]->pause();
  owner = &sim.start_owner({.take_over = true});
  ASSERT_TRUE(eventually([&] { return !sim.record().shards[0].ousted.empty(); }));
  sim.servers[lagging] = nullptr;
  sim.servers[leading]->resume();
  sim.start_server(lagging);
  heal();
  ASSERT_TRUE(eventually([&] { return owner->opened() == Outcome::kOk; }));
  read_all();
  audit(sim);
}

/// An owner crashes with an overwrite, an erase, an insert and a drop on one server alone, which is
/// paused. Its successor reads every key without that server.
class SetAsideCopy : public Hazard {
 protected:
  void SetUp() override {
    start({.shards = 1});
    sleeper = holder(0, 0);
    survivor = holder(0, 1);
    sim.network.block(owner->address(), server_address(survivor));
    ASSERT_EQ(container_of(0), container_of(kKeys));
    owner->write({{0, 100, false}, {2}, {kKeys, 100, false}});
    owner->write({{0, 50, false}});
    world.run_for(1ms);
    owner->drop(container_of(1));
    world.run_for(10ms);
    ASSERT_TRUE(stored(sleeper, kKeys) && !stored(sleeper, 1) && !stored(sleeper, 2));
    hold_repairs();
    sim.servers[sleeper]->pause();
    crash_owner();
    reopen({.timeout = 5s});
    before = contents();
    ASSERT_TRUE(before[1] && before[2] && !before[kKeys]);
  }

  std::vector<Value> contents() {
    std::vector<Value> values;
    for (Key key = 0; key <= kKeys; ++key) values.push_back(get(key));
    return values;
  }

  void lose_survivor_and_check() {
    sim.servers[survivor] = nullptr;
    world.run_for(5s);
    if (sim.servers[sleeper]->paused()) sim.servers[sleeper]->resume();
    heal();
    EXPECT_EQ(contents(), before);
    ASSERT_TRUE(eventually([&] { return sim.healthy(); }));
    EXPECT_EQ(contents(), before);
    audit(sim);
  }

  std::size_t sleeper = 0;
  std::size_t survivor = 0;
  std::vector<Value> before;
};

TEST_F(SetAsideCopy, WakesAfterTheSurvivorsDeathAndSuppliesWhatWasRead) {
  lose_survivor_and_check();
}

TEST_F(SetAsideCopy, WakesBeforeIt) {
  sim.servers[sleeper]->resume();
  world.run_for(1s);
  lose_survivor_and_check();
}

TEST_F(SetAsideCopy, OutlastsAnotherOwnerAndAnotherLeader) {
  put(3);
  crash_owner();
  sim.start_coordinator(0);
  reopen();
  before = contents();
  lose_survivor_and_check();
}

TEST_F(Hazard, ACopyThatWasFilledWithUnsavedWritesCanTakeThemBack) {
  start({.servers = 4, .shards = 1});
  const std::size_t first = holder(0, 0);
  const std::size_t source = holder(0, 1);
  const Value saved = get(0);
  world.run_for(100ms);
  sim.network.block(owner->address(), server_address(first));
  ASSERT_EQ(await(owner->write({{0, 100, false}, {1}}), 10ms), Outcome::kPending);
  crash_owner();
  // With no owner, those writes stay unsaved while the shard moves.
  sim.drain(source, true);
  const auto second = [&] { return sim.index_of(sim.record().shards[0].members[1].server); };
  ASSERT_TRUE(eventually([&] { return sim.healthy() && second() != source; }));
  const std::size_t sleeper = second();
  ASSERT_NE(stored(sleeper, 0), saved);

  hold_repairs();
  sim.servers[sleeper]->pause();
  reopen();
  ASSERT_EQ(get(0), saved);
  sim.servers[first] = nullptr;
  sim.servers[sleeper]->resume();
  heal();
  EXPECT_EQ(get(0), saved);
  read_all();
  audit(sim);
}

TEST_F(Hazard, ACrashPartWayThroughLevellingLeavesTheRestInTheTail) {
  start({.shards = 1});
  const std::size_t leading = holder(0, 0);
  const std::size_t lagging = holder(0, 1);
  // Each takes a frame of its own, and they are levelled in this order.
  const std::vector<Key> keys{10, 12, 14, 16, 18, 20, 22, 24, 26, 28};
  sim.network.block(owner->address(), server_address(lagging));
  for (const Key key : keys) owner->write({{key, 80'000, false}});
  world.run_for(10ms);
  crash_owner();

  owner = &sim.start_owner({.take_over = true});
  const auto levelled = [&](std::size_t server, Key key) {
    return sim.servers[server]->version(sim.record().heap, key).owner_epoch == 2;
  };
  // Each server gets the first key and no more, however the frames bunch up.
  sim.network.after_each_frame([&] {
    for (const std::size_t server : {leading, lagging}) {
      if (levelled(server, keys.front()))
        sim.network.block(owner->address(), server_address(server));
    }
  });
  ASSERT_TRUE(eventually([&] { return levelled(leading, keys.front()); }));
  sim.network.after_each_frame({});
  sim.network.block(owner->address(), "*");
  ASSERT_FALSE(levelled(leading, keys.back()) || levelled(lagging, keys.back()));
  crash_owner();
  reopen({.take_over = true});
  EXPECT_TRUE(stored(leading, keys.back()) == stored(lagging, keys.back()));
}

TEST_F(Hazard, AttachDoesNotWaitForARepairThatTheLastOwnerOutlived) {
  start({});
  hold_repairs();
  sim.servers[holder(0, 0)] = nullptr;
  put(0);
  for (int life = 0; life < 2; ++life) {
    world.run_for(10ms);
    crash_owner();
    reopen({.timeout = 500ms});
    ASSERT_FALSE(shard(0).ousted.empty());
    read_all();
  }
  heal();
  audit(sim);
}

TEST_F(Hazard, AHeapThatWasClosedCleanlyCanBeReadFromOneServer) {
  start({.servers = 2});
  for (int life = 0; life < 2; ++life) {
    ASSERT_EQ(await(owner->close(false)), Outcome::kOk);
    sim.servers[0] = nullptr;
    reopen({.timeout = 500ms});
    read_all();
  }
}

TEST_F(Hazard, ACleanCloseSaysNothingOfALaterOwnersWrites) {
  start({.shards = 1});
  ASSERT_EQ(await(owner->close(false)), Outcome::kOk);
  reopen();
  world.run_for(10ms);
  sim.network.block(owner->address(), server_address(holder(0, 0)));
  ASSERT_EQ(await(owner->write({{0, 100}}), 10ms), Outcome::kPending);
  crash_owner();
  reopen({.take_over = true});
  EXPECT_EQ(stored(holder(0, 0), 0), stored(holder(0, 1), 0));
}

TEST_F(Hazard, ACrashedOwnersLateWritesAreRefused) {
  start({});
  const Value before = get(0);
  sim.network.block(owner->address(), "*");
  owner->write({{0, 100}});
  world.run_for(10ms);
  crash_owner();
  reopen();
  heal();
  world.run_for(1s);
  EXPECT_EQ(stored(holder(0, 0), 0), before);
  EXPECT_EQ(stored(holder(0, 1), 0), before);
}

TEST_F(Hazard, APausedOwnerIsReplacedAfterItsSilenceAndWakesFenced) {
  start({});
  Owner& first = *owner;
  first.pause();
  const Instant asked = world.now();
  reopen({.replace_silent_owner_after = 3s});
  EXPECT_GT(world.now() - asked, 2s);
  put(0);
  first.resume();
  const Ticket write = first.write({{0, 100}});
  const Ticket read = first.read(0);
  EXPECT_EQ(await(write), Outcome::kFenced);
  EXPECT_EQ(await(read), Outcome::kFenced);
  read_all();
}

TEST_F(Hazard, AnOwnerThatAnswersKeepsTheHeapUnlessItIsTakenOver) {
  start({});
  Owner& first = *owner;
  const Owner& rival = sim.start_owner();
  ASSERT_TRUE(eventually([&] { return rival.ended(); }));
  EXPECT_EQ(rival.opened(), Outcome::kInUse);
  put(0);
  reopen({.take_over = true});
  EXPECT_EQ(await(first.write({{0, 100}})), Outcome::kFenced);
}

TEST_F(Hazard, OfSeveralTakeoversAtOnceOneWinsAndTheOthersAreFenced) {
  start({});
  sim.network.set_weather({.latency = 10ms});
  std::vector<Owner*> rivals;
  while (rivals.size() < 4) rivals.push_back(&sim.start_owner({.take_over = true}));
  world.run_for(3s);
  EXPECT_LE(sim.record().owner_epoch, 1 + rivals.size());
  const auto works = [](const Owner* rival) {
    return rival->opened() == Outcome::kOk && !rival->ended();
  };
  EXPECT_EQ(std::ranges::count_if(rivals, works), 1);
  EXPECT_EQ(std::ranges::count_if(rivals, &Owner::ended), 3);
}

TEST_F(Hazard, AHeapOpensAtOnceWhenItsOwnersConnectionsHaveClosed) {
  start({});
  crash_owner();
  const Instant asked = world.now();
  reopen();
  EXPECT_LT(world.now() - asked, 200ms);
}

TEST_F(Hazard, CloseFailsWhatIsOutstandingAndNeedsNoCoordinator) {
  start({});
  sim.network.block(owner->address(), "*");
  const Ticket write = owner->write({{0, 100}});
  const Ticket read = owner->read_by_stream(1);
  EXPECT_EQ(await(owner->close(false), 2s), Outcome::kOk);
  EXPECT_EQ(write->outcome, Outcome::kClosed);
  EXPECT_EQ(read->outcome, Outcome::kClosed);
}

/// The parameter says whether the owner has a lifeline, by which servers prove its end.
class RefusedClose : public Hazard, public ::testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(WithAndWithoutALifeline, RefusedClose, ::testing::Bool());

TEST_P(RefusedClose, LeavesTheHeapFreeOnceItsOwnerHasGone) {
  start({.servers = 3, .coordinators = 1, .disks = 3, .servers_take_lifelines = GetParam()});
  // The leader has something to store, and no server can witness that.
  sim.servers[0]->pause();
  sim.servers[1]->pause();
  sim.cut_power(2);
  owner->write({{0, 100}});
  ASSERT_TRUE(eventually([&] { return sim.coordinators[0]->stands_still(); }));
  ASSERT_EQ(await(owner->close(false)), Outcome::kOk);
  crash_owner();
  sim.servers[0]->resume();
  sim.servers[1]->resume();
  sim.start_server(2);
  world.run_for(10s);
  ASSERT_NE(sim.record().owner_token, 0U);

  const Instant asked = world.now();
  ASSERT_NO_FATAL_FAILURE(reopen());
  EXPECT_LT(world.now() - asked, 1s);
  read_all();
}

TEST(Simulator, ASeedReplaysExactly) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    EXPECT_EQ(run_seed(seed).fingerprint, run_seed(seed).fingerprint) << "seed " << seed;
  }
  EXPECT_NE(run_seed(1).fingerprint, run_seed(2).fingerprint);
}

}  // namespace
}  // namespace farheap::sim
