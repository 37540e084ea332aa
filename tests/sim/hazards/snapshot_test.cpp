// Snapshots, which clones and exports read, under chosen faults.
#include "base/units.hpp"
#include "sim/hazards/hazard_test.hpp"

namespace farheap::sim {
namespace {

class Snapshot : public Hazard {
 protected:
  void take() {
    note_saved();
    start_reader();
  }
  void note_saved() {
    saved.clear();
    for (Key key = 0; owner != nullptr && key < 2 * kKeys; ++key) {
      if (const Value value = get(key)) saved[key] = *value;
    }
  }
  void start_reader() {
    reader = sim.start_reader();
    eventually([&] { return reader->taken() != Outcome::kPending; });
    ASSERT_EQ(reader->taken(), Outcome::kOk) << reader->message();
  }
  void close_and_take() {
    note_saved();
    ASSERT_EQ(await(owner->close(false)), Outcome::kOk);
    start_reader();
  }
  void cut_all_power() {
    for (const std::size_t server : {0, 1, 2}) sim.cut_power(server);
    for (const std::size_t server : {0, 1, 2}) sim.start_server(server);
  }
  Outcome read_to_the_end() {
    reader->read_all();
    world.run_until([&] { return reader->outcome() != Outcome::kPending; }, 60s);
    return reader->outcome();
  }
  void expect_as_taken() {
    EXPECT_EQ(read_to_the_end(), Outcome::kOk) << reader->message();
    EXPECT_TRUE(reader->found() == saved);
  }
  /// Overwrites, erases and adds.
  void change_everything() {
    for (Key key = 0; key < 2 * kKeys; ++key)
      ASSERT_EQ(await(owner->write({key % 3 == 0 ? Change{key} : Change{key, 100}})), Outcome::kOk);
  }
  std::int64_t lent_bytes() {
    std::int64_t bytes = 0;
    for (const auto& server : sim.servers) bytes += server ? server->lent_bytes() : 0;
    return bytes;
  }
  /// Starts a reader that hears no more from servers once it has asked them to freeze.
  void freeze_and_go_deaf() {
    sim.network.set_weather({.latency = 0us});
    sim.network.block("server0", "client-reader1");
    reader = sim.start_reader();
    world.run_for(500ms);
    sim.network.block("*", reader->address());
    world.run_for(550ms);
  }
  /// Starts a reader whose greeting reaches that server, and nothing after.
  void freeze_without_server_0() {
    sim.network.block("server1", "client-reader1");
    reader = sim.start_reader();
    world.run_for(500ms);
    sim.network.block(reader->address(), "server0");
    sim.network.unblock("server1", reader->address());
  }

  std::map<Key, std::string> saved;
  std::unique_ptr<Reader> reader;
};

TEST_F(Snapshot, ShowsNoLaterWriteOrDropAndFreesWhatItKept) {
  start({});
  take();
  for (Key key = 0; key < kKeys / 2; ++key) put(key);
  ASSERT_EQ(await(owner->drop(1)), Outcome::kOk);
  change_everything();
  ASSERT_EQ(await(owner->drop(1)), Outcome::kOk);
  EXPECT_GT(lent_bytes(), 0);
  expect_as_taken();
  EXPECT_TRUE(eventually([&] { return lent_bytes() == 0; }));
}

TEST_F(Snapshot, HasNothingOfAContainerWhoseDropWasAppliedAndNotYetKnownToBeSaved) {
  start({});
  sim.network.block("*", owner->address());
  ASSERT_EQ(await(owner->drop(1), 10ms), Outcome::kPending);
  crash_owner();
  take();
  EXPECT_EQ(read_to_the_end(), Outcome::kOk);
  EXPECT_EQ(reader->found().size(), kKeys / 2);
}

TEST_F(Snapshot, SharesADroppedContainerWithAnotherThatEndsFirst) {
  start({});
  take();
  std::unique_ptr<Reader> first = std::move(reader);
  change_everything();
  take();
  ASSERT_EQ(await(owner->drop(1)), Outcome::kOk);
  first = nullptr;
  world.run_for(1s);
  expect_as_taken();
}

TEST_F(Snapshot, OutlastsTheOwnerTheLeaderAndAServer) {
  start({.servers = 4, .coordinators = 2});
  take();
  const std::size_t victim = holder(0, 1);
  owner->write({{0, 100}, {1, 100}});
  world.run_for(60us);
  crash_owner();
  reopen();
  sim.kill(victim);
  change_everything();
  for (auto& coordinator : sim.coordinators) coordinator = nullptr;
  expect_as_taken();
}

TEST_F(Snapshot, GoesToTheOtherCopyWhenAServerHangs) {
  start({});
  take();
  sim.servers[holder(0, 1)]->pause();
  expect_as_taken();
}

/// One copy is being moved, and the reader cannot reach the other.
class SnapshotInAMove : public Snapshot {
 protected:
  void SetUp() override {
    start({.servers = 3, .shards = 1});
    note_saved();
    const std::size_t stayer = holder(0, 0);
    hold_repairs();
    sim.drain(holder(0, 1), true);
    ASSERT_TRUE(eventually([&] { return shard(0).members.size() == 3; }));
    world.run_for(500ms);
    sim.network.block(server_address(stayer), "client-reader1");
  }
};

TEST_F(SnapshotInAMove, IsTakenAgainIfOnlyTheLeaverAnswers) {
  reader = sim.start_reader();
  world.run_for(2050ms);  // Into the pause after its first attempt.
  heal();
  ASSERT_TRUE(eventually([&] { return reader->taken() == Outcome::kOk; }));
  ASSERT_TRUE(eventually([&] { return shard(0).members.size() == 2 && shard(0).ousted.empty(); }));
  world.run_for(1s);
  expect_as_taken();
}

TEST_F(SnapshotInAMove, MakesDoWithTheLeaverTheSecondTime) {
  start_reader();
  expect_as_taken();
}

TEST_F(Snapshot, IsTakenOfAHeapWhoseOwnerHasCrashedBesideASilentServer) {
  start({});
  sim.servers[holder(0, 0)]->pause();
  crash_owner();
  take();
  EXPECT_EQ(read_to_the_end(), Outcome::kOk);
  EXPECT_EQ(reader->found().size(), kKeys);
}

TEST_F(Snapshot, TakesEachObjectFromACopyThatHasItSound) {
  start({.servers = 2, .shards = 1});
  take();
  for (Key key = 0; key < kKeys; ++key) sim.corrupt(key / 2 % 2, key);
  for (Key key = 0; key < kKeys / 2; ++key) put(key);
  expect_as_taken();
}

TEST_F(Snapshot, IsTakenAgainIfACopyIsLateForTheFreeze) {
  start({.servers = 2, .shards = 1});
  note_saved();
  ASSERT_TRUE(sim.corrupt(1, 0));
  freeze_without_server_0();
  world.run_for(protocol::kLongestFreeze);
  heal();
  expect_as_taken();
}

TEST_F(Snapshot, WithOneCopySaysThatItIsCorrupt) {
  start({.servers = 2, .shards = 1});
  ASSERT_TRUE(sim.corrupt(1, 0));
  freeze_without_server_0();
  EXPECT_EQ(read_to_the_end(), Outcome::kUnavailable);
  EXPECT_THAT(reader->message(), ::testing::HasSubstr("is corrupt"));
}

TEST_F(Snapshot, OfAnObjectThatIsCorruptOnBothCopiesIsDataLost) {
  start({.servers = 2});
  take();
  for (const std::size_t server : {0, 1}) sim.corrupt(server, 0);
  EXPECT_EQ(read_to_the_end(), Outcome::kDataLost);
}

TEST_F(Snapshot, OfACorruptWriteInFlightIsNoLossAndAnotherSucceeds) {
  start({.servers = 2, .shards = 1, .disks = 2});
  world.run_for(1s);
  const Value before = get(0);
  sim.network.block(owner->address(), server_address(1));
  const Ticket write = owner->write({{0, 100}});
  ASSERT_TRUE(eventually([&] { return stored(0, 0) != before; }));
  sim.network.block(owner->address(), server_address(0));
  sim.cut_power(1);
  ASSERT_TRUE(sim.servers[0]->corrupt(sim.record().heap, 0));
  sim.network.block(owner->address(), server_address(1));
  sim.start_server(1);
  ASSERT_TRUE(eventually([&] { return sim.servers[1]->has_corrupt(sim.record().heap, 0); }));
  world.run_for(1s);
  start_reader();
  EXPECT_EQ(read_to_the_end(), Outcome::kUnavailable);
  EXPECT_THAT(reader->message(), ::testing::HasSubstr("in flight"));
  heal();
  ASSERT_EQ(await(write), Outcome::kOk);
  take();
  expect_as_taken();
}

TEST_F(Snapshot, FailsAfterAPowerCutAndAnotherSucceeds) {
  start({.disks = 3});
  take();
  change_everything();
  cut_all_power();
  EXPECT_EQ(read_to_the_end(), Outcome::kUnavailable);
  take();
  expect_as_taken();
}

TEST_F(Snapshot, OfAClosedHeapGoesOnAfterEachPowerCut) {
  start({.disks = 3});
  close_and_take();
  reader->read_all(5s);
  for (int cuts = 0; cuts < 4; ++cuts) {
    cut_all_power();
    world.run_for(3s);
  }
  eventually([&] { return reader->outcome() != Outcome::kPending; });
  EXPECT_EQ(reader->outcome(), Outcome::kOk) << reader->message();
  EXPECT_TRUE(reader->found() == saved);
}

TEST_F(Snapshot, OfAClosedHeapFollowsItsShardsToOtherServers) {
  start({.servers = 2, .capacity_bytes = kMiB});
  close_and_take();
  for (int added = 0; added < 2; ++added) sim.add_server(kMiB);
  world.run_for(1s);
  for (const std::size_t server : {0, 1}) sim.drain(server, true);
  world.run_for(20s);
  for (const std::size_t server : {0, 1}) sim.kill(server);
  expect_as_taken();
}

TEST_F(Snapshot, OfAClosedHeapDoesNotGoOnOnceThatHasBeenOpened) {
  start({.disks = 3});
  close_and_take();
  reopen();
  change_everything();
  ASSERT_EQ(await(owner->close(false)), Outcome::kOk);
  cut_all_power();
  EXPECT_EQ(read_to_the_end(), Outcome::kUnavailable);
}

TEST_F(Snapshot, OfAHeapThatWasClosedOnlyLaterDoesNotGoOn) {
  start({.disks = 3});
  take();
  change_everything();
  ASSERT_EQ(await(owner->close(false)), Outcome::kOk);
  cut_all_power();
  EXPECT_EQ(read_to_the_end(), Outcome::kUnavailable);
}

TEST_F(Snapshot, WhoseReaderIsCutOffInTheFreezeHoldsUpSavingOnlyBriefly) {
  start({});
  freeze_and_go_deaf();
  const Ticket write = owner->write({{0, 100}});
  EXPECT_EQ(await(write, 50ms), Outcome::kPending);
  EXPECT_EQ(await(write, 300ms), Outcome::kOk);
  EXPECT_EQ(lent_bytes(), 0);
  heal();
  EXPECT_EQ(read_to_the_end(), Outcome::kOk);
}

TEST_F(Snapshot, OfAHeapThatIsNotInUseWaitsForADistantReader) {
  start({});
  crash_owner();
  freeze_and_go_deaf();
  world.run_for(2 * protocol::kLongestFreeze);
  heal();
  world.run_for(50ms);
  EXPECT_EQ(reader->taken(), Outcome::kOk);
}

TEST_F(Snapshot, WhoseReaderDiesOrHangsIsFreed) {
  start({});
  for (const bool dies : {true, false}) {
    take();
    change_everything();
    world.run_for(2 * protocol::kLongestReaderSilence);
    EXPECT_GT(lent_bytes(), 0);
    dies ? reader.reset() : static_cast<void>(reader->pause());
    world.run_for(dies ? 100ms : protocol::kLongestReaderSilence + 100ms);
    EXPECT_EQ(lent_bytes(), 0);
  }
  reader->resume();
  EXPECT_EQ(read_to_the_end(), Outcome::kUnavailable);
}

TEST_F(Snapshot, BorrowsTheHeadroomOfAFullPoolAndGivesWayToTheOwner) {
  start({.servers = 2, .shards = 16, .capacity_bytes = kMiB});
  Key end = kKeys;
  while (await(owner->write({{end, 8000}})) == Outcome::kOk) ++end;
  const auto overwrite = [&](Key count) {
    for (Key key = kKeys; key < kKeys + count; ++key)
      ASSERT_EQ(await(owner->write({{key, 8000, /*charged=*/false}})), Outcome::kOk);
  };
  take();
  overwrite(4);
  EXPECT_EQ(read_to_the_end(), Outcome::kOk);
  EXPECT_EQ(reader->found().size(), end);
  take();
  overwrite(end - kKeys);
  EXPECT_EQ(read_to_the_end(), Outcome::kPoolFull);
  EXPECT_EQ(lent_bytes(), 0);
}

TEST_F(Snapshot, KeepsItsHeapFromBeingEvenedOut) {
  start({.servers = 2, .shards = 16, .capacity_bytes = kMiB, .rebalance = true});
  for (Key key = kKeys; key < kKeys + 40; ++key) await(owner->write({{key, 8000}}));
  take();
  ASSERT_EQ(await(owner->close(false)), Outcome::kOk);
  for (int added = 0; added < 2; ++added) sim.add_server(kMiB);
  world.run_for(20s);
  EXPECT_EQ(sim.record().servers.size(), 2U);
  reader = nullptr;
  EXPECT_TRUE(eventually([&] { return sim.record().servers.size() > 2; }));
}

TEST_F(Snapshot, ThatHasBorrowedNothingOutlastsOneThatHasBorrowedTooMuch) {
  start({.servers = 2, .shards = 16, .capacity_bytes = kMiB});
  take();
  std::unique_ptr<Reader> modest = std::move(reader);
  Key end = 2 * kKeys;
  while (await(owner->write({{end, 8000}})) == Outcome::kOk) ++end;
  start_reader();
  for (Key key = 2 * kKeys; key < end; ++key)
    ASSERT_EQ(await(owner->write({{key, 8000, /*charged=*/false}})), Outcome::kOk);
  EXPECT_EQ(read_to_the_end(), Outcome::kPoolFull);
  reader = std::move(modest);
  expect_as_taken();
}

TEST_F(Snapshot, WaitsForAPageOnlyWhileItKeepsArriving) {
  start({});
  for (const bool arrives : {true, false}) {
    take();
    sim.network.block("*", reader->address());
    reader->read_all();
    for (int second = 0; second < 60; ++second) {
      if (arrives) reader->receive_part_of_a_frame();
      world.run_for(1s);
    }
    heal();
    eventually([&] { return reader->outcome() != Outcome::kPending; });
    EXPECT_EQ(reader->outcome(), arrives ? Outcome::kOk : Outcome::kUnavailable);
  }
}

TEST_F(Snapshot, IsCountedAsItWasTakenThoughItsOwnerWritesAndAServerDies) {
  start({});
  take();
  change_everything();
  sim.cut_power(0);
  reader->count_too();
  expect_as_taken();
  EXPECT_GT(reader->counts_compared(), 0U);
}

}  // namespace
}  // namespace farheap::sim
