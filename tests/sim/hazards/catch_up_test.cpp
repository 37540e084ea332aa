// Servers that come back with their copies, and pull only what they missed.
#include "protocol/released_copy.hpp"
#include "sim/hazards/hazard_test.hpp"

namespace farheap::sim {
namespace {

class CatchUp : public Hazard {
 protected:
  static constexpr Key kAllKeys = 2000;
  static constexpr std::uint64_t kObjectBytes = protocol::footprint(8, 100);

  void load(const Shape& shape) {
    start(shape);
    std::vector<Change> changes;
    for (Key key = kKeys; key < kAllKeys; ++key) changes.push_back({key, 100});
    ASSERT_EQ(await(owner->write(changes)), Outcome::kOk);
    world.run_for(2s);
    placed_ = sim.record().shards;
  }

  /// Overwrites or erases each of the first `kKeys`.
  void change_some() {
    std::vector<Change> changes;
    for (Key key = 0; key < kKeys; ++key)
      changes.push_back(key % 4 == 0 ? Change{key} : Change{key, 100});
    ASSERT_EQ(await(owner->write(changes), 1s), Outcome::kOk);
  }

  void stop(const std::vector<std::size_t>& servers) {
    for (const std::size_t server : servers) {
      copied_by_ended_ += sim.servers[server]->repaired_bytes();
      sim.stop_server(server);
    }
    for (const std::size_t server : servers)
      ASSERT_TRUE(eventually([&] { return sim.servers[server] == nullptr; }));
  }

  std::uint64_t copied_bytes() const {
    std::uint64_t bytes = copied_by_ended_;
    for (const auto& server : sim.servers) bytes += server ? server->repaired_bytes() : 0;
    return bytes;
  }

  void expect_all_back_in_place() {
    ASSERT_TRUE(eventually([&] { return sim.healthy(); }));
    world.run_for(5s);
    for (std::size_t index = 0; index < placed_.size(); ++index)
      EXPECT_EQ(sim.record().shards[index].members, placed_[index].members);
  }

  void TearDown() override {
    audit(sim);
    Hazard::TearDown();
  }

  static constexpr Shape kInRam{.servers = 4, .shards = 8, .rebalance = true};
  static constexpr Shape kOnDisk{.servers = 4, .shards = 8, .rebalance = true, .disks = 4};

 private:
  std::vector<protocol::Shard> placed_;
  std::uint64_t copied_by_ended_ = 0;
};

TEST_F(CatchUp, ASilentServerPullsOnlyWhatItMissed) {
  load(kInRam);
  world.after(2s, sim.servers[0]->pause());
  change_some();
  ASSERT_EQ(await(owner->drop(container_of(1)), 1s), Outcome::kOk);
  put(1);
  expect_all_back_in_place();
  EXPECT_GT(copied_bytes(), 0U);
  EXPECT_LE(copied_bytes(), kKeys * kObjectBytes);
}

TEST_F(CatchUp, ADrainDoesNotWaitForAStoppedTwin) {
  load(kOnDisk);
  const std::size_t stopped = holder(0, 0);
  const std::size_t drained = holder(0, 1);
  stop({stopped});
  change_some();
  sim.drain(drained, true);
  EXPECT_TRUE(
      eventually([&] { return sim.record().address_of(sim.servers[drained]->id()) == nullptr; }));
  sim.drain(drained, false);
  sim.start_server(stopped);
}

TEST_F(CatchUp, SoDoesOneThatLostPower) {
  load(kOnDisk);
  sim.cut_power(0);
  change_some();
  world.run_for(5s);
  sim.start_server(0);
  expect_all_back_in_place();
  EXPECT_LE(copied_bytes(), kKeys * kObjectBytes);
}

TEST_F(CatchUp, SoDoesOneThatMustFirstTakeBackACrashedOwnersWrite) {
  load(kOnDisk);
  const std::size_t absent = holder(1, 0);
  sim.network.block(owner->address(), server_address(holder(1, 1)));
  owner->write({{1, 50, false}});
  world.run_for(50ms);
  ASSERT_NE(stored(absent, 1), stored(holder(1, 1), 1));
  crash_owner();
  sim.cut_power(absent);
  reopen({.take_over = true});
  read_all();
  sim.start_server(absent);
  expect_all_back_in_place();
  EXPECT_LE(copied_bytes(), kKeys * kObjectBytes);
}

TEST_F(CatchUp, AReturnedServerAnswersNothingUntilItHasCaughtUp) {
  load(kOnDisk);
  const std::size_t absent = holder(1, 0);
  stop({absent});
  put(1);
  sim.start_server(absent);
  hold_repairs();
  ASSERT_TRUE(eventually([&] { return holder(1, 0) == absent; }));
  world.run_for(1s);
  EXPECT_FALSE(shard(1).members[0].complete());
  EXPECT_NE(stored(absent, 1), get(1));
  owner->read_each_copy(1);
  heal();
}

TEST_F(CatchUp, ASecondAbsenceInTheMiddleOfItSkipsNothing) {
  load({.servers = 3, .shards = 1, .page_bytes = 64, .disks = 3});
  const std::size_t absent = holder(0, 0);
  for (int round = 0; round < 2; ++round) {
    sim.cut_power(absent);
    round == 0 ? change_some() : put(kKeys);
    sim.start_server(absent);
    ASSERT_TRUE(eventually([&] { return sim.servers[absent]->repaired_bytes() > 0; }));
    put(kKeys + 1);
    ASSERT_FALSE(shard(0).members[0].complete());
  }
  expect_all_back_in_place();
}

TEST_F(CatchUp, NorDoesOneAfterWhichTheCopyIsReleasedAndRecalled) {
  load({.servers = 3, .shards = 1});
  const std::size_t absent = holder(1, 0);
  const std::size_t stayer = holder(1, 1);
  const protocol::ServerId id = sim.servers[absent]->id();
  const auto is_member = [&] { return shard(1).find_member(id) != nullptr; };
  hold_repairs();
  sim.servers[absent]->pause();
  put(1);
  sim.servers[absent]->resume();
  ASSERT_TRUE(eventually(is_member));
  // It hears a watermark past the write that it has missed.
  put(2);
  put(3);
  sim.servers[absent]->pause();
  heal();
  put(4);
  ASSERT_TRUE(
      eventually([&] { return std::ranges::any_of(shard(1).ousted, protocol::is_released); }));
  world.run_for(100ms);
  sim.kill(3 - absent - stayer);
  world.run_for(100ms);
  sim.servers[absent]->resume();
  ASSERT_TRUE(eventually([&] { return is_member() && shard(1).find_member(id)->complete(); }));
  EXPECT_EQ(stored(absent, 1), stored(stayer, 1));
}

/// A server misses a drop. Before it has pulled that, it alone takes a change to the container,
/// which it must later take back.
class MissedDrop : public CatchUp {
 protected:
  void expect_no_return_after(const std::function<void()>& change) {
    start({.shards = 1});
    const std::size_t absent = holder(1, 0);
    const std::string other = server_address(holder(1, 1));
    hold_repairs();
    world.after(2s, sim.servers[absent]->pause());
    put(0);
    ASSERT_EQ(await(owner->drop(container_of(1))), Outcome::kOk);
    ASSERT_TRUE(eventually([&] { return holder(1, 0) == absent; }));
    put(0);
    world.run_for(100ms);
    sim.network.block(owner->address(), other);
    const Value dropped = stored(absent, 1);
    change();
    world.run_for(50ms);
    ASSERT_NE(stored(absent, 1), dropped);
    crash_owner();
    sim.network.reset_streams(other);
    heal();
    ASSERT_TRUE(eventually([&] { return sim.healthy(); }));
    world.run_for(6min);  // Or it would count as flapping.
    sim.servers[absent]->pause();
    reopen();
    ASSERT_EQ(get(1), std::nullopt);
    sim.servers[absent]->resume();
    ASSERT_TRUE(eventually([&] { return sim.healthy(); }));
    EXPECT_EQ(stored(absent, 1), std::nullopt);
  }
};

TEST_F(MissedDrop, OutlastsTheRollbackOfAWrite) {
  expect_no_return_after([&] { owner->write({{1, 100, false}}); });
}

TEST_F(MissedDrop, OutlastsTheRollbackOfAnotherDrop) {
  expect_no_return_after([&] { owner->drop(container_of(1)); });
}

TEST_F(CatchUp, ADropThatIsTakenBackLeavesNoTombstone) {
  start({.shards = 1});
  const std::size_t absent = holder(1, 0);
  const std::string other = server_address(holder(1, 1));
  // No tombstone is forgotten until it has caught up, and by then the drop has taken the table.
  hold_repairs();
  world.after(2s, sim.servers[absent]->pause());
  put(0);
  ASSERT_TRUE(eventually([&] { return holder(1, 0) == absent; }));
  ASSERT_EQ(await(owner->write({{1}})), Outcome::kOk);
  world.run_for(100ms);
  sim.network.block(owner->address(), other);
  owner->drop(container_of(1));
  world.run_for(50ms);
  crash_owner();
  sim.network.reset_streams(other);
  heal();
  ASSERT_TRUE(eventually([&] { return sim.healthy(); }));
  world.run_for(6min);  // Or it would count as flapping.
  sim.servers[absent]->pause();
  reopen();
  sim.servers[absent]->resume();
  ASSERT_TRUE(eventually([&] { return sim.healthy(); }));
  ASSERT_EQ(holder(1, 0), absent);
  EXPECT_TRUE(
      eventually([&] { return !sim.servers[absent]->has_tombstone(sim.record().heap, 1); }));
}

TEST_F(CatchUp, ASnapshotCallsNothingLostThatTheAbsentServerCanMend) {
  start({.shards = 1});
  const std::size_t absent = holder(1, 0);
  ASSERT_TRUE(sim.servers[holder(1, 1)]->corrupt(sim.record().heap, 1));
  sim.servers[absent]->pause();
  put(0);
  ASSERT_TRUE(eventually([&] { return shard(1).members[0].complete(); }));
  const auto reader = sim.start_reader();
  reader->read_all();
  ASSERT_TRUE(eventually([&] { return reader->outcome() != Outcome::kPending; }));
  EXPECT_EQ(reader->outcome(), Outcome::kUnavailable);
  sim.servers[absent]->resume();
}

TEST_F(CatchUp, AReturnedServerStillAsksForWhatItPulledCorrupt) {
  start({.servers = 4, .shards = 1});
  const std::size_t sound = holder(1, 0);
  ASSERT_TRUE(sim.servers[holder(1, 1)]->corrupt(sim.record().heap, 1));
  sim.servers[sound]->pause();
  put(0);
  ASSERT_TRUE(eventually([&] { return shard(1).members[0].complete(); }));
  const std::size_t absent = holder(1, 0);
  world.after(2s, sim.servers[absent]->pause());
  put(0);
  world.run_for(10s);
  ASSERT_EQ(holder(1, 0), absent);
  sim.servers[sound]->resume();
  EXPECT_EQ(await(owner->read_by_stream(1)), Outcome::kOk);
}

/// A server stops while the heap is closed, and a program then opens the heap and changes it.
class OpenedInAnAbsence : public CatchUp {
 protected:
  void SetUp() override {
    load({.servers = 4, .shards = 1, .disks = 4});
    absent = holder(0, 0);
    other = holder(0, 1);
    old = sim.disk(absent)->image();
    put(kKeys);
    ASSERT_EQ(await(owner->close(false)), Outcome::kOk);
    crash_owner();
    stop({absent});
    reopen();
    change_some();
    world.run_for(1s);
  }

  std::size_t absent = 0;
  std::size_t other = 0;
  SimulatedDisk::Image old;
};

TEST_F(OpenedInAnAbsence, TheServerPullsOnlyWhatItMissed) {
  sim.start_server(absent);
  expect_all_back_in_place();
  EXPECT_LE(copied_bytes(), kKeys * kObjectBytes);
}

TEST_F(OpenedInAnAbsence, AcceptingTheLossOfTheOtherDiskLosesNothing) {
  sim.give_disk(other);
  sim.start_server(other);
  sim.start_server(absent);
  sim.give_up_lost_disks();
  read_all();
}

TEST_F(OpenedInAnAbsence, AnOldDiskStillDoesNotPass) {
  sim.spoil_disk(absent, [&](SimulatedDisk& disk) { disk.restore(old); });
  sim.start_server(absent);
  ASSERT_TRUE(eventually([&] { return sim.healthy(); }));
  EXPECT_NE(holder(0, 0), absent);
}

TEST_F(CatchUp, ADiskPassesThoughIdleEpochsHaveLengthenedItsSpan) {
  load({.servers = 4, .shards = 1, .disks = 4});
  const std::size_t absent = holder(0, 0);
  sim.cut_power(absent);
  world.run_for(1s);
  sim.start_server(absent);
  hold_repairs();
  world.run_for(1s);
  sim.cut_power(absent);
  change_some();
  world.run_for(100ms);
  heal();
  sim.start_server(absent);
  expect_all_back_in_place();
  EXPECT_LE(copied_bytes(), kKeys * kObjectBytes);
}

TEST_F(CatchUp, ADiskPassesThoughItNeverHeardThatItsSpansWereJoined) {
  load({.servers = 6, .shards = 1, .disks = 6});
  const std::size_t absent = holder(0, 0);
  const std::size_t other = holder(0, 1);
  const protocol::ServerId id = sim.servers[absent]->id();
  const auto is_member = [&] { return sim.record().shards[0].find_member(id) != nullptr; };
  hold_repairs();
  sim.servers[absent]->pause();
  ASSERT_TRUE(eventually([&] { return !is_member(); }));
  world.run_for(1s);
  sim.servers[absent]->resume();
  // It stores the record that admits it, but not the next, which says that it has missed nothing.
  sim.network.block(server_address(other), coordinator_address(0));
  sim.network.block(server_address(holder(0, 0)), coordinator_address(0));
  sim.network.block(owner->address(), coordinator_address(0));
  ASSERT_TRUE(eventually(is_member));
  world.run_for(50ms);
  heal();
  hold_repairs();
  sim.network.block(coordinator_address(0), server_address(absent));
  ASSERT_TRUE(eventually([&] {
    const protocol::Shard& now = sim.record().shards[0];
    return now.ousted[0].until >= now.members[0].since;
  }));
  ASSERT_FALSE(shard(0).members[0].complete());
  sim.cut_power(other);
  world.run_until([&] { return shard(0).members[0].complete(); }, 1s);
  sim.cut_power(absent);
  heal();
  sim.start_server(absent);
  sim.start_server(other);
  world.run_for(5s);
  ASSERT_TRUE(eventually([&] { return sim.healthy(); }));
  EXPECT_TRUE(is_member());
  EXPECT_LE(sim.servers[absent]->repaired_bytes(), kKeys * kObjectBytes);
}

TEST_F(CatchUp, AcceptingALossKeepsASubstituteThatWasSentNothing) {
  load({.servers = 3, .shards = 1, .page_bytes = 64, .disks = 3});
  const std::size_t absent = holder(0, 0);
  const std::size_t other = holder(0, 1);
  const std::size_t substitute = 3 - absent - other;
  sim.network.block(owner->address(), server_address(substitute));
  sim.cut_power(absent);
  ASSERT_TRUE(eventually([&] { return holder(0, 0) == substitute; }));
  world.run_for(50ms);
  // The other member takes this, so it cannot vouch that the substitute's span was idle.
  ASSERT_EQ(await(owner->write({{0}}), 200ms), Outcome::kPending);
  ASSERT_EQ(stored(other, 0), std::nullopt);
  crash_owner();
  sim.cut_power(substitute);
  sim.start_server(absent);
  const auto first_member = [&] { return sim.record().shards[0].members[0]; };
  ASSERT_TRUE(eventually([&] { return first_member().server == sim.servers[absent]->id(); }));
  world.run_for(50ms);
  ASSERT_FALSE(first_member().complete());
  sim.give_disk(other);
  sim.start_server(other);
  sim.start_server(substitute);
  world.run_for(5s);
  sim.give_up_lost_disks();
  reopen();
  read_all();
}

TEST_F(CatchUp, AnOldDiskIsNotTakenBack) {
  load(kOnDisk);
  const SimulatedDisk::Image old = sim.disk(0)->image();
  change_some();
  world.run_for(1s);
  stop({0});
  sim.spoil_disk(0, [&](SimulatedDisk& disk) { disk.restore(old); });
  sim.start_server(0);
  EXPECT_TRUE(eventually([&] { return sim.healthy(); }));
}

TEST_F(CatchUp, RacksRestartInTurnWithNoDrain) {
  load({.servers = 6, .shards = 24, .rebalance = true, .disks = 6, .racks = 3});
  for (std::size_t rack = 0; rack < 3; ++rack) {
    stop({rack, rack + 3});
    change_some();
    world.run_for(20s);
    sim.start_server(rack);
    sim.start_server(rack + 3);
  }
  expect_all_back_in_place();
  EXPECT_LE(copied_bytes(), 2 * kKeys * kObjectBytes);
}

TEST_F(CatchUp, ServersThatAreAllAskedToStopNeverLeaveAShardWithoutACopy) {
  load(kOnDisk);
  std::size_t restarts = 0;
  for (std::size_t server = 0; server < 4; ++server) {
    sim.stop_server(server, [&, server] {
      world.after(3s, [&, server] {
        sim.start_server(server);
        ++restarts;
      });
    });
  }
  for (int round = 0; round < 200 && restarts < 4; ++round) {
    change_some();
    for (Key key = 0; key < kKeys; ++key) ASSERT_EQ(await(owner->read(key), 100ms), Outcome::kOk);
    world.run_for(200ms);
  }
  ASSERT_EQ(restarts, 4U);
  expect_all_back_in_place();
}

TEST_F(CatchUp, AStandbyGoesOnWaiting) {
  load({.servers = 4, .coordinators = 2, .shards = 8, .disks = 4});
  stop({0});
  for (const auto& coordinator : sim.coordinators) {
    world.after(10s, coordinator->pause());
    world.run_for(15s);
  }
  EXPECT_EQ(copied_bytes(), 0U);
  sim.start_server(0);
}

TEST_F(CatchUp, TheWaitEndsAtItsLimit) {
  load({.servers = 4, .shards = 8, .disks = 4, .restart_wait = 30s});
  stop({0});
  change_some();
  world.run_for(25s);
  EXPECT_EQ(copied_bytes(), 0U);
  EXPECT_TRUE(eventually([&] { return sim.healthy(); }));
}

TEST_F(CatchUp, TheWaitEndsWhenTheServerIsForgotten) {
  load(kOnDisk);
  const protocol::ServerId absent = sim.servers[0]->id();
  stop({0});
  change_some();
  world.run_for(1s);
  sim.forget(absent);
  EXPECT_TRUE(eventually([&] { return sim.healthy(); }));
}

TEST_F(CatchUp, NothingIsLostIfTheOtherDiskDiesMeanwhile) {
  load(kOnDisk);
  const std::size_t absent = holder(1, 0);
  const std::size_t other = holder(1, 1);
  const protocol::ServerId dead = sim.servers[other]->id();
  stop({absent});
  change_some();
  sim.give_disk(other);
  sim.start_server(other);
  EXPECT_EQ(await(owner->read_by_stream(1), 2min), Outcome::kUnavailable);
  sim.start_server(absent);
  read_all();
  sim.forget(dead);
}

TEST_F(Hazard, ADiskFromBeforeACatchUpIsOldThoughItSawLaterEpochs) {
  start({.servers = 3, .shards = 1, .disks = 3});
  const std::size_t away = holder(0, 0);
  sim.cut_power(away);
  put(0);
  // It passes, and the leader does not hear of that yet.
  hold_repairs();
  sim.start_server(away);
  world.run_for(300ms);
  heal();
  sim.network.block(server_address(away), coordinator_address(0));
  world.run_for(2s);
  ASSERT_FALSE(sim.servers[away]->has_doubts());
  const SimulatedDisk::Image image = sim.disk(away)->image();
  heal();
  ASSERT_TRUE(eventually([&] { return sim.healthy(); }));
  sim.spoil_disk(away, [&](SimulatedDisk& disk) { disk.restore(image); });
  sim.start_server(away);
  world.run_for(5s);
  ASSERT_TRUE(eventually([&] { return sim.healthy(); }));
  EXPECT_EQ(stored(holder(0, 0), 0), stored(holder(0, 1), 0));
  read_all();
}

}  // namespace
}  // namespace farheap::sim
