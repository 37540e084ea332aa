// A crashed owner's write that is still in a tail, and corrupt there.
#include <gtest/gtest.h>
#include "base/units.hpp"
#include "sim/hazards/hazard_test.hpp"

namespace farheap::sim {
namespace {

TEST_F(Hazard, ACopyIsNotSetAsideWhileItMayHaveTheOnlySoundVersionOfAWrite) {
  start({.shards = 1});
  world.run_for(1s);
  const std::size_t corrupt = holder(0, 0);
  const std::size_t sound = holder(0, 1);
  put(0);
  crash_owner();
  ASSERT_TRUE(sim.servers[corrupt]->corrupt(sim.record().heap, 0));
  sim.servers[sound]->pause();
  world.after(1500ms, [&] { sim.servers[sound]->resume(); });
  reopen();
  world.run_for(5s);
  EXPECT_EQ(await(owner->read_by_stream(0)), Outcome::kOk);
}

/// One member has an overwrite and a new key that were never saved, and both are corrupt.
class CorruptTail : public Hazard {
 protected:
  void strike() {
    ahead = holder(0, 0);
    behind = holder(0, 1);
    sim.network.block(owner->address(), server_address(behind));
    ASSERT_EQ(await(owner->write({{0, 100}, {kKeys, 100}}), 10ms), Outcome::kPending);
    crash_owner();
    for (const Key key : {Key{0}, kKeys}) {
      ASSERT_TRUE(sim.servers[ahead]->corrupt(sim.record().heap, key));
    }
  }

  void expect_the_saved_values() {
    ASSERT_TRUE(eventually([&] { return sim.healthy(); }));
    if (owner == nullptr) reopen();
    read_all();
    EXPECT_EQ(get(kKeys), std::nullopt);
  }

  std::size_t ahead = 0;
  std::size_t behind = 0;
};

TEST_F(CorruptTail, GivesWayToAnOustedCopyThatWakesDuringTheRepair) {
  start({.shards = 1});
  strike();
  sim.servers[behind]->pause();
  ASSERT_TRUE(eventually([&] { return !sim.record().shards[0].ousted.empty(); }));
  sim.servers[behind]->resume();
  expect_the_saved_values();
}

TEST_F(CorruptTail, GivesWayToAnOustedCopyThatWakesAfterIt) {
  start({.shards = 1});
  strike();
  sim.servers[behind]->pause();
  world.run_for(15s);
  sim.servers[behind]->resume();
  expect_the_saved_values();
}

TEST_F(CorruptTail, GivesWayToAnOustedCopyThatANewOwnerWaitsFor) {
  start({.shards = 1});
  strike();
  world.after(8s, sim.servers[behind]->pause());
  reopen();
  expect_the_saved_values();
}

TEST_F(CorruptTail, GivesWayToAReturnedServerThatANewOwnerWaitsFor) {
  start({.shards = 1});
  hold_repairs();
  sim.network.block(owner->address(), server_address(holder(0, 1)));
  owner->write({{1, 100}});
  strike();
  // The new owner sees a record without the sleeper, which therefore has to catch up.
  world.after(2s, sim.servers[behind]->pause());
  world.after(3s, [&] {
    sim.network.reset_streams(server_address(behind));
    heal();
  });
  reopen({.take_over = true});
  expect_the_saved_values();
}

TEST_F(CorruptTail, GivesWayToAReturnedServerThoughItsSubstituteHadPulledIt) {
  start({.shards = 1});
  strike();
  sim.servers[behind]->pause();
  // It reads the tails, and never tells the leader that it has saved nothing.
  Owner& next = sim.start_owner({.take_over = true});
  ServerNode& substitute = *sim.servers[3 - ahead - behind];
  ASSERT_TRUE(eventually([&] { return substitute.has_corrupt(sim.record().heap, 0); }));
  sim.crash(next);
  world.after(100ms, substitute.pause());
  sim.servers[behind]->resume();
  expect_the_saved_values();
}

TEST_F(CorruptTail, GivesWayThoughTheSubstitutesFillEndedUnheard) {
  start({.shards = 1});
  strike();
  sim.servers[behind]->pause();
  Owner& next = sim.start_owner({.take_over = true});
  const std::size_t substitute = 3 - ahead - behind;
  ASSERT_TRUE(
      eventually([&] { return sim.servers[substitute]->has_corrupt(sim.record().heap, 0); }));
  sim.crash(next);
  sim.network.block(server_address(substitute), coordinator_address(0));
  world.run_for(5s);
  sim.servers[behind]->resume();
  sim.network.block(server_address(behind), server_address(ahead));
  ASSERT_TRUE(eventually(
      [&] { return sim.record().shards[0].find_member(sim.servers[behind]->id()) != nullptr; }));
  heal();
  expect_the_saved_values();
}

TEST_F(CorruptTail, GivesWayThoughItsSubstituteHadPulledItAndRestarts) {
  start({.servers = 3, .shards = 1, .disks = 3});
  strike();
  sim.servers[behind]->pause();
  Owner& next = sim.start_owner({.take_over = true});
  const std::size_t substitute = 3 - ahead - behind;
  ASSERT_TRUE(
      eventually([&] { return sim.servers[substitute]->has_corrupt(sim.record().heap, 0); }));
  sim.crash(next);
  sim.network.block(server_address(substitute), server_address(behind));
  sim.network.block(server_address(behind), server_address(ahead));
  sim.servers[behind]->resume();
  world.run_for(1s);
  ASSERT_EQ(sim.record().shards[0].find_member(sim.servers[substitute]->id()), nullptr);
  sim.cut_power(substitute);
  sim.start_server(substitute);
  heal();
  expect_the_saved_values();
}

/// The strike comes during a repair, and its new member has taken a write.
class CorruptTailInARepair : public CorruptTail {
 protected:
  void strike_after_saving(Key key) {
    start({.shards = 1});
    hold_repairs();
    const std::size_t sleeper = holder(0, 1);
    sim.servers[sleeper]->pause();
    put(key);
    strike();
    sim.network.reset_streams(server_address(behind));
    world.run_for(1s);
    sim.servers[sleeper]->resume();
    heal();
  }
};

TEST_F(CorruptTailInARepair, GivesWayToWhatItReplaced) {
  strike_after_saving(1);
  expect_the_saved_values();
}

TEST_F(CorruptTailInARepair, GivesWayToASavedWriteThatTheOustedCopyLacks) {
  strike_after_saving(0);
  expect_the_saved_values();
}

TEST_F(CorruptTailInARepair, GivesWayThoughANewOwnerComesFirst) {
  strike_after_saving(1);
  reopen();
  expect_the_saved_values();
}

TEST_F(CorruptTailInARepair, GivesWayThoughTheServerThatCatchesUpJoinsTwice) {
  start({.shards = 1});
  const std::size_t sleeper = holder(0, 1);
  sim.servers[sleeper]->pause();
  put(1);
  strike();
  sim.network.reset_streams(server_address(behind));
  sim.network.block(server_address(sleeper), server_address(behind));
  sim.servers[sleeper]->resume();
  ASSERT_TRUE(eventually([&] { return sim.servers[sleeper]->has_corrupt(sim.record().heap, 0); }));
  hold_repairs();
  for (const std::size_t silent : {sleeper, behind}) {
    ServerNode& server = *sim.servers[silent];
    server.pause();
    ASSERT_TRUE(
        eventually([&] { return sim.record().shards[0].find_member(server.id()) == nullptr; }));
    server.resume();
  }
  heal();
  expect_the_saved_values();
}

/// The sleeper has taken its place back from the only server that knew the writes to be unsaved.
class CorruptTailInACatchUp : public CorruptTail {
 protected:
  void SetUp() override {
    start({.servers = 4, .shards = 1});
    hold_repairs();
    sleeper = holder(0, 1);
    sim.servers[sleeper]->pause();
    put(0);
    strike();
    sim.network.reset_streams(server_address(behind));
    sim.servers[sleeper]->resume();
    ASSERT_TRUE(eventually([&] { return is_member(sleeper); }));
  }

  bool is_member(std::size_t server) {
    return sim.record().shards[0].find_member(sim.servers[server]->id()) != nullptr;
  }

  void replace_the_sleeper() {
    sim.servers[sleeper]->pause();
    ASSERT_TRUE(eventually([&] { return !is_member(sleeper); }));
    world.after(5s, [&] { sim.servers[sleeper]->resume(); });
    heal();
  }

  std::size_t sleeper = 0;
};

TEST_F(CorruptTailInACatchUp, GivesWayThoughAThirdServerTakesOver) {
  replace_the_sleeper();
  expect_the_saved_values();
}

TEST_F(CorruptTailInACatchUp, GivesWayThoughTheSleeperHadPulledIt) {
  heal();
  sim.network.block(server_address(sleeper), server_address(behind));
  ASSERT_TRUE(eventually([&] { return sim.servers[sleeper]->has_corrupt(sim.record().heap, 0); }));
  replace_the_sleeper();
  expect_the_saved_values();
}

TEST_F(CorruptTailInACatchUp, GivesWayThoughTheSleeperDies) {
  sim.servers[sleeper] = nullptr;
  heal();
  expect_the_saved_values();
}

/// The same with disks.
class CorruptTailOnDisks : public CorruptTail {
 protected:
  void SetUp() override {
    start({.servers = 3, .shards = 1, .disks = 3});
    hold_repairs();
    sleeper = sim.servers[holder(0, 1)].get();
    sleeper->pause();
    put(0);
  }

  void wake_the_sleeper() {
    sim.network.reset_streams(server_address(behind));
    sleeper->resume();
    ASSERT_TRUE(
        eventually([&] { return sim.record().shards[0].find_member(sleeper->id()) != nullptr; }));
  }

  /// Its disk then shows that it has all that it ever acknowledged.
  void cut_the_substitutes_power_after_its_span() {
    strike();
    wake_the_sleeper();
    world.run_for(1s);
    sim.cut_power(behind);
  }

  Outcome read_after_catching_up() {
    heal();
    sim.network.block(server_address(behind), server_address(ahead));
    world.run_for(5s);
    heal();
    EXPECT_TRUE(eventually([&] { return sim.healthy(); }));
    reopen();
    return await(owner->read_by_stream(0));
  }

  ServerNode* sleeper = nullptr;
};

TEST_F(CorruptTailOnDisks, GivesWayOnTheSubstitutesWord) {
  strike();
  wake_the_sleeper();
  EXPECT_EQ(read_after_catching_up(), Outcome::kOk);
}

TEST_F(CorruptTailOnDisks, GivesWayOnceARestartedSubstituteHasPassed) {
  cut_the_substitutes_power_after_its_span();
  heal();
  sim.network.block(server_address(behind), coordinator_address(0));
  sim.start_server(behind);
  world.run_for(5s);
  heal();
  expect_the_saved_values();
}

TEST_F(CorruptTailOnDisks, GivesWayThoughTheSubstituteRestartsAfterTheFill) {
  cut_the_substitutes_power_after_its_span();
  heal();
  world.run_for(15s);
  sim.network.block(server_address(behind), coordinator_address(0));
  sim.start_server(behind);
  world.after(3s, [&] { heal(); });
  reopen();
  expect_the_saved_values();
}

// In these two, the substitute's disk ends within its span and lacks the write. Only the owner knew
// whether that was saved.
// See journal/bugs/unchecked-substitute-is-not-waited-for.md.
TEST_F(CorruptTailOnDisks, LimitIsDataLostIfTheSubstitutesDiskMayBeOld) {
  strike();
  wake_the_sleeper();
  sim.cut_power(behind);
  sim.start_server(behind);
  sim.model.excuse_loss(0);
  EXPECT_EQ(read_after_catching_up(), Outcome::kDataLost);
}

TEST_F(CorruptTailOnDisks, IsNotTakenBackOnTheWordOfAnOldDisk) {
  ahead = holder(0, 0);
  behind = holder(0, 1);
  const SimulatedDisk::Image image = sim.disk(behind)->image();
  put(0);
  crash_owner();
  ASSERT_TRUE(sim.corrupt(ahead, 0));
  wake_the_sleeper();
  sim.spoil_disk(behind, [&](SimulatedDisk& disk) { disk.restore(image); });
  sim.start_server(behind);
  EXPECT_EQ(read_after_catching_up(), Outcome::kDataLost);
}

TEST_F(CorruptTailInARepair, IsNotTakenBackIfItMayHaveBeenSaved) {
  start({.shards = 1});
  hold_repairs();
  ahead = holder(0, 0);
  behind = holder(0, 1);
  // No watermark follows the write, and the new member is sent nothing.
  put(0);
  crash_owner();
  ASSERT_TRUE(sim.servers[ahead]->corrupt(sim.record().heap, 0));
  sim.start_server(behind);
  heal();
  world.run_for(5s);
  sim.model.excuse_loss(0);
  reopen();
  EXPECT_EQ(await(owner->read_by_stream(0)), Outcome::kDataLost);
}

TEST_F(CorruptTailInARepair, GivesWayThoughBothValuesExceedAFrame) {
  constexpr std::size_t kLargeBytes = 33 * kMiB;
  start({.shards = 1, .capacity_bytes = kGiB});
  ASSERT_EQ(await(owner->write({{0, kLargeBytes}})), Outcome::kOk);
  hold_repairs();
  const std::size_t sleeper = holder(0, 1);
  sim.servers[sleeper]->pause();
  put(1);
  ahead = holder(0, 0);
  behind = holder(0, 1);
  const protocol::Version saved = sim.servers[ahead]->version(sim.record().heap, 0);
  const Ticket write = owner->write({{0, kLargeBytes}}, 100ms);
  ASSERT_TRUE(eventually([&] { return write->paid; }));
  sim.network.block(owner->address(), server_address(behind));
  ASSERT_TRUE(
      eventually([&] { return sim.servers[ahead]->version(sim.record().heap, 0) > saved; }));
  crash_owner();
  ASSERT_TRUE(sim.servers[ahead]->corrupt(sim.record().heap, 0));
  sim.network.reset_streams(server_address(behind));
  world.run_for(1s);
  sim.servers[sleeper]->resume();
  heal();
  ASSERT_TRUE(eventually([&] { return sim.healthy(); }));
  reopen();
  EXPECT_EQ(await(owner->read_by_stream(0)), Outcome::kOk);
}

// The dead member may have acknowledged the write, so the older value could be stale.
TEST_F(CorruptTailInARepair, IsDataLostIfTheNewMemberDies) {
  strike_after_saving(1);
  sim.servers[behind] = nullptr;
  EXPECT_TRUE(eventually([&] { return sim.healthy(); }));
  sim.model.excuse_loss(0);
  reopen();
  EXPECT_EQ(await(owner->read_by_stream(0)), Outcome::kDataLost);
  EXPECT_EQ(await(owner->read_by_stream(1)), Outcome::kOk);
}

TEST_F(CorruptTail, HoldsUpNoStopOfTheOtherServer) {
  start({.servers = 2, .shards = 1});
  strike();
  sim.stop_server(behind);
  sim.add_server(Shape{}.capacity_bytes);
  ASSERT_TRUE(eventually([&] { return sim.servers[behind] == nullptr; }));
  sim.start_server(behind);
  expect_the_saved_values();
}

}  // namespace
}  // namespace farheap::sim
