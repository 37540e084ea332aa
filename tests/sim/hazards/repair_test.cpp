// Servers that die, return and are replaced. Hazards 5 to 8, 12, 13 and 15.
#include <ranges>

#include "sim/hazards/hazard_test.hpp"

namespace farheap::sim {
namespace {

TEST_F(Hazard, AServerThatRestartsEmptyNeverSaysNotFound) {
  start({.shards = 1});
  sim.coordinators[0]->pause();
  const std::size_t other = holder(0, 1);
  sim.start_server(holder(0, 0));
  sim.servers[other]->pause();
  const Ticket read = owner->read(0);
  EXPECT_EQ(await(read, 2s), Outcome::kPending);
  sim.servers[other]->resume();
  EXPECT_EQ(await(read), Outcome::kOk);
  EXPECT_NE(read->value, std::nullopt);
  sim.coordinators[0]->resume();
  audit(sim);
}

TEST_F(Hazard, AnOustedCopyFinishesTheRepairWhenTheSurvivorDies) {
  start({.servers = 4, .shards = 1});
  const std::size_t sleeper = holder(0, 0);
  const std::size_t survivor = holder(0, 1);
  hold_repairs();
  sim.servers[sleeper]->pause();
  ASSERT_EQ(await(owner->write({{0, 100}, {1}, {kKeys, 100}})), Outcome::kOk);
  ASSERT_FALSE(shard(0).settled());
  sim.servers[survivor] = nullptr;
  sim.servers[sleeper]->resume();
  const Ticket early = owner->read(1);
  EXPECT_EQ(await(early, 100ms), Outcome::kPending);
  heal();
  EXPECT_EQ(await(early), Outcome::kOk);
  EXPECT_EQ(early->value, std::nullopt);
  read_all();
  audit(sim);
}

TEST_F(Hazard, AnOustedCopyThatIsAdmittedAgainKeepsWhatItHad) {
  start({.shards = 1});
  const std::size_t sleeper = holder(0, 0);
  const std::size_t survivor = holder(0, 1);
  hold_repairs();
  sim.servers[sleeper]->pause();
  ASSERT_EQ(await(owner->write({{0, 100}, {1}})), Outcome::kOk);
  const std::size_t stand_in = holder(0, 0);
  sim.servers[sleeper]->resume();
  sim.servers[stand_in]->pause();
  ASSERT_EQ(await(owner->write({{2, 100}, {3}})), Outcome::kOk);
  ASSERT_EQ(holder(0, 0), sleeper);
  sim.servers[survivor] = nullptr;
  sim.servers[stand_in]->resume();
  heal();
  read_all();
  audit(sim);
}

/// A repair of one shard that has copied some objects, but not all.
class HalfRepaired : public Hazard {
 protected:
  void SetUp() override {
    start({.servers = 4, .coordinators = 2, .shards = 1, .page_bytes = 64});
    source = holder(0, 1);
    sim.servers[holder(0, 0)] = nullptr;
    ASSERT_TRUE(eventually([&] { return !shard(0).settled(); }));
    target = holder(0, 0);
    ASSERT_TRUE(eventually([&] { return copied() > kKeys / 4; }));
    sim.network.block(server_address(source), server_address(target));
    ASSERT_LT(copied(), kKeys);
  }

  Key copied() {
    Key count = 0;
    for (Key key = 0; key < kKeys; ++key) count += stored(target, key) ? 1 : 0;
    return count;
  }

  /// With the source gone too, the repaired copy has to answer for everything.
  void finish_and_check() {
    heal();
    ASSERT_TRUE(eventually([&] { return sim.healthy(); }));
    sim.start_server(source);
    read_all();
    audit(sim);
  }

  std::size_t source = 0;
  std::size_t target = 0;
};

TEST_F(HalfRepaired, APageInFlightUndoesNoWriteOrErase) {
  world.run_for(10ms);  // The source has now read the next page.
  std::vector<Change> changes(kKeys);
  for (Key key = 0; key < kKeys; ++key)
    changes[key] = key % 2 == 0 ? Change{key, 100} : Change{key};
  ASSERT_EQ(await(owner->write(changes)), Outcome::kOk);
  world.run_for(200ms);  // Time for the watermark to tempt anyone to forget the tombstones.
  finish_and_check();
}

TEST_F(HalfRepaired, TheTargetAnswersNoRead) {
  sim.servers[source]->pause();
  for (Key key = 0; key < kKeys; ++key) owner->read(key);
  world.run_for(500ms);
  EXPECT_EQ(owner->pending_calls(), kKeys);
  sim.servers[source]->resume();
  finish_and_check();
}

TEST_F(HalfRepaired, TheTargetDies) {
  sim.servers[target] = nullptr;
  finish_and_check();
}

TEST_F(HalfRepaired, EveryCoordinatorDies) {
  sim.coordinators[0] = nullptr;
  sim.start_coordinator(1);
  heal();
  world.run_for(2s);
  // The proof of the first server's death has gone with them, so its copy may yet be needed.
  ASSERT_EQ(shard(0).ousted.size(), 1U);
  sim.forget(shard(0).ousted[0].server);
  finish_and_check();
}

TEST_F(HalfRepaired, TheClientDies) {
  owner->write({{0, 100}, {1}});
  world.run_for(100us);
  crash_owner();
  heal();
  reopen();
  finish_and_check();
}

/// Which of a move's three members dies, and whether the newcomer has been filled by then.
class DeathInAMove : public Hazard,
                     public ::testing::WithParamInterface<std::tuple<std::size_t, bool>> {};

TEST_P(DeathInAMove, LosesNothing) {
  const auto [member, filled] = GetParam();
  start({.servers = 4, .shards = 1, .page_bytes = 64});
  const std::size_t leaver = holder(0, 1);
  sim.drain(leaver, true);
  ASSERT_TRUE(eventually([&] { return shard(0).members.size() == 3; }));
  const std::size_t victim = holder(0, member);
  const std::size_t newcomer = holder(0, 2);
  const auto has_all = [&] {
    return std::ranges::all_of(std::views::iota(Key{0}, kKeys),
                               [&](Key key) { return stored(newcomer, key).has_value(); });
  };
  ASSERT_FALSE(has_all());
  ASSERT_TRUE(!filled || eventually(has_all));
  ASSERT_EQ(shard(0).members.size(), 3U);
  sim.servers[victim] = nullptr;
  put(0);
  read_all();
  ASSERT_TRUE(eventually(
      [&] { return sim.healthy() && holder(0, 0) != leaver && holder(0, 1) != leaver; }));
  audit(sim);
}

INSTANTIATE_TEST_SUITE_P(Hazard, DeathInAMove,
                         ::testing::Combine(::testing::Range<std::size_t>(0, 3),
                                            ::testing::Bool()));

TEST_F(Hazard, TwoDeathsInAMoveLoseNothingWhileTheThirdIsOnlySilent) {
  start({.servers = 5, .shards = 1});
  hold_repairs();
  sim.drain(holder(0, 1), true);
  ASSERT_TRUE(eventually([&] { return shard(0).members.size() == 3; }));
  world.run_for(500ms);
  const std::array members{holder(0, 0), holder(0, 1), holder(0, 2)};
  const protocol::ServerId stayer = shard(0).members.front().server;
  // The others die just as the leader's first order about the silent one reaches etcd.
  sim.network.block(server_address(members[0]), coordinator_address(0));
  ASSERT_TRUE(eventually([&] { return shard(0).members.front().server != stayer; }));
  sim.servers[members[1]] = nullptr;
  sim.servers[members[2]] = nullptr;
  heal();
  ASSERT_TRUE(eventually([&] { return sim.healthy(); }));
  read_all();
  audit(sim);
}

TEST_F(Hazard, LosingBothCopiesIsDataLostForThatShardAlone) {
  start({.servers = 6, .shards = 6});
  const std::array victims{holder(0, 0), holder(0, 1)};
  std::map<Key, Outcome> expected;
  for (Key key = 0; key < kKeys; ++key) {
    const bool lost =
        std::ranges::is_permutation(victims, std::array{holder(key, 0), holder(key, 1)});
    expected[key] = lost ? Outcome::kDataLost : Outcome::kOk;
    if (lost) sim.model.excuse_loss(key);
  }
  ASSERT_THAT(expected, ::testing::Contains(::testing::Pair(::testing::_, Outcome::kOk)));
  for (const std::size_t victim : victims) sim.start_server(victim);
  for (int life = 0; life < 2; ++life) {
    for (const auto& [key, outcome] : expected) EXPECT_EQ(await(owner->read(key)), outcome);
    EXPECT_EQ(await(owner->scan_around(0)), Outcome::kDataLost);
    EXPECT_EQ(await(owner->count(container_of(0))), Outcome::kDataLost);
    put(0);
    crash_owner();
    reopen();
  }
}

TEST_F(Hazard, WithOneServerNothingIsSavedUntilASecondJoins) {
  start({.servers = 2});
  sim.servers[0] = nullptr;
  const Ticket write = owner->write({{kKeys, 100'000}});
  EXPECT_EQ(await(write, 60s), Outcome::kPending);
  read_all();
  sim.add_server(Shape{}.capacity_bytes);
  EXPECT_EQ(await(write, 2s), Outcome::kOk);
  audit(sim);
}

TEST_F(Hazard, ACorruptCopyIsMendedByEveryKindOfRead) {
  start({});
  const Value sound = get(0);
  for (const auto read : {&Owner::read_by_stream, &Owner::scan_around, &Owner::call_agent_around}) {
    // While the corrupt copy owes an answer, a long read would go to the other.
    world.run_for(100ms);
    ASSERT_TRUE(sim.servers[holder(0, 0)]->corrupt(sim.record().heap, 0));
    EXPECT_EQ(await((owner->*read)(0)), Outcome::kOk);
    EXPECT_TRUE(eventually([&] { return stored(holder(0, 0), 0) == sound; }));
  }
  ASSERT_TRUE(sim.servers[holder(0, 1)]->corrupt(sim.record().heap, 0));
  for (int reads = 0; reads < 20; ++reads) EXPECT_EQ(await(owner->read(0)), Outcome::kOk);
  audit(sim);
}

TEST_F(Hazard, TwoCorruptCopiesAreDataLostUntilOverwritten) {
  start({});
  sim.model.excuse_loss(0);
  for (const std::size_t member : {0, 1})
    sim.servers[holder(0, member)]->corrupt(sim.record().heap, 0);
  EXPECT_EQ(await(owner->read(0)), Outcome::kDataLost);
  EXPECT_EQ(await(owner->scan_around(0)), Outcome::kDataLost);
  put(0);
  read_all();
}

}  // namespace
}  // namespace farheap::sim
