// Servers that restart with their disks, which may be old, empty or damaged.
#include <gtest/gtest.h>
#include "server/disk/log.hpp"
#include "sim/hazards/hazard_test.hpp"

namespace farheap::sim {
namespace {

class Disks : public Hazard {
 protected:
  void start_with(std::size_t servers) {
    start({.servers = servers, .shards = 8, .disks = servers}, {.timeout = 5s});
    world.run_for(1s);
  }

  void put_all() {
    for (Key key = 0; key < kKeys; ++key) put(key);
  }

  void black_out() {
    if (owner != nullptr) crash_owner();
    sim.coordinators[0] = nullptr;
    for (std::size_t server = 0; server < sim.servers.size(); ++server) sim.cut_power(server);
  }

  /// Starts every node but that one.
  void power_up(std::size_t absent = SIZE_MAX, Duration gap = {}) {
    sim.start_coordinator(0);
    for (std::size_t server = 0; server < sim.servers.size(); ++server) {
      world.run_for(gap);
      if (server != absent) sim.start_server(server);
    }
  }

  bool becomes_whole() {
    const auto is_sure = [](const auto& server) { return !server || !server->has_doubts(); };
    // An idle shard keeps a released copy on record for as long as its server is away.
    const auto has_two_copies = [&](const protocol::Shard& one) {
      return std::ranges::all_of(one.members, [&](const protocol::Member& member) {
        return member.complete() && sim.find_server(member.server) != nullptr;
      });
    };
    return eventually([&] {
      return std::ranges::all_of(sim.record().shards, has_two_copies) &&
             std::ranges::all_of(sim.servers, is_sure);
    });
  }

  Outcome try_to_open() {
    Owner& next = sim.start_owner({.timeout = 30s});
    world.run_until([&] { return next.opened() != Outcome::kPending; }, 40s);
    const Outcome outcome = next.opened();
    sim.crash(next);
    return outcome;
  }

  void read_each_copy() {
    for (Key key = 0; key < kKeys; ++key) owner->read_each_copy(key);
    read_all();
  }

  void go_back(std::size_t server, const SimulatedDisk::Image& image) {
    sim.spoil_disk(server, [&](SimulatedDisk& disk) { disk.restore(image); });
  }

  std::uint64_t repaired_bytes() const {
    std::uint64_t bytes = 0;
    for (const auto& server : sim.servers) bytes += server ? server->repaired_bytes() : 0;
    return bytes;
  }

  bool has_lost_shard() const {
    return std::ranges::any_of(sim.record().shards, &protocol::Shard::lost);
  }
};

class UnreadCheckpoints : public Disks {
 protected:
  void start_with_checkpoints() {
    start({.servers = 4, .shards = 1, .disks = 4}, {.timeout = 5s});
    holders = {holder(0, 0), holder(0, 1)};
    for (int round = 0; round < 200 && !has_checkpoints(); ++round) put_all();
    world.run_for(3s);
    ASSERT_TRUE(has_checkpoints());
  }

  bool has_checkpoints() {
    return std::ranges::all_of(holders, [&](std::size_t server) {
      return std::ranges::any_of(sim.disk(server)->list(), [](const auto& file) {
        return server::disk_format::CheckpointName::parse(file.first).has_value();
      });
    });
  }

  void restart_unable_to_read() {
    black_out();
    for (const std::size_t server : holders) sim.disk(server)->fail_reads("shard");
    power_up();
    world.run_for(30s);
  }

  void expect_whole_after_restart() {
    black_out();
    for (const std::size_t server : holders) sim.disk(server)->fail_reads({});
    power_up();
    ASSERT_TRUE(becomes_whole());
    reopen();
    read_each_copy();
  }

  std::array<std::size_t, 2> holders{};
};

TEST_F(UnreadCheckpoints, OfBothCopiesWaitForALaterStart) {
  start_with_checkpoints();
  restart_unable_to_read();
  EXPECT_FALSE(has_lost_shard());
  EXPECT_EQ(try_to_open(), Outcome::kUnavailable);
  expect_whole_after_restart();
}

TEST_F(UnreadCheckpoints, OfForgottenServersAreKeptToo) {
  start_with_checkpoints();
  const protocol::Shard before = shard(0);
  for (const std::size_t server : holders) sim.cut_power(server);
  world.run_for(1min);
  for (const protocol::Member& member : before.members) sim.forget(member.server);
  ASSERT_TRUE(eventually([&] { return has_lost_shard(); }));
  restart_unable_to_read();
  expect_whole_after_restart();
}

TEST_F(UnreadCheckpoints, AreGivenUpByAnOperator) {
  start_with_checkpoints();
  black_out();
  // These reads fail for good, so the audit must expect a loss.
  for (const std::size_t server : holders) sim.spoil_disk(server, [](SimulatedDisk& /*disk*/) {});
  restart_unable_to_read();
  EXPECT_FALSE(has_lost_shard());
  sim.accept_loss();
  ASSERT_TRUE(eventually([&] { return !sim.record().shards[0].has_earliest_writes(); }));
  EXPECT_TRUE(has_lost_shard());
  EXPECT_EQ(try_to_open(), Outcome::kOk);
}

TEST_F(Disks, APoolThatReturnsOneServerAtATimeCopiesNothing) {
  start_with(8);
  black_out();
  power_up(SIZE_MAX, 10s);
  ASSERT_TRUE(becomes_whole());
  reopen();
  read_each_copy();
  EXPECT_EQ(repaired_bytes(), 0U);
}

TEST_F(Disks, APoolThatReturnsUnderARunningProgramCopiesOnlyItsLastWrite) {
  start_with(8);
  sim.coordinators[0] = nullptr;
  for (std::size_t server = 0; server < 8; ++server) sim.cut_power(server);
  const Ticket write = owner->write({{0, 100}});
  power_up(SIZE_MAX, 10s);
  ASSERT_TRUE(becomes_whole());
  EXPECT_EQ(await(write), Outcome::kOk);
  EXPECT_LT(repaired_bytes(), 200U);
}

TEST_F(Disks, BothServersOfAShardAreWaitedForUntilTheyAreForgotten) {
  start_with(5);
  const std::array servers{holder(0, 0), holder(0, 1)};
  const protocol::Shard before = shard(0);
  for (const std::size_t server : servers) sim.cut_power(server);
  world.run_for(1min);
  EXPECT_EQ(await(owner->read_by_stream(0)), Outcome::kUnavailable);

  for (const protocol::Member& member : before.members) sim.forget(member.server);
  world.run_for(3s);
  EXPECT_TRUE(shard(0).lost);

  for (const std::size_t server : servers) sim.start_server(server);
  ASSERT_TRUE(becomes_whole());
  read_each_copy();
}

TEST_F(Disks, PowerCutsDuringRepairsCallForNoOperator) {
  start({.servers = 4, .shards = 1, .disks = 4}, {.timeout = 5s});
  const std::size_t sound = holder(0, 0);
  // Cuts the power of its twin, and returns the server that takes its place.
  const auto replace = [&](std::size_t twin) {
    sim.cut_power(twin);
    EXPECT_TRUE(eventually([&] {
      return std::ranges::all_of(shard(0).members, [&](const protocol::Member& member) {
        return sim.find_server(member.server) != nullptr;
      });
    }));
    return holder(0, holder(0, 0) == sound ? 1 : 0);
  };
  // No fill or comparison can end, and one spare never hears that it has been a member.
  std::vector<std::size_t> spares{0, 1, 2, 3};
  std::erase_if(spares, [&](std::size_t one) { return one == sound || one == holder(0, 1); });
  for (const std::size_t spare : spares) {
    sim.network.block(server_address(spare), server_address(sound));
    sim.servers[spare]->pause();
  }
  const std::size_t empty = replace(holder(0, 1));
  std::erase(spares, empty);
  sim.servers[spares[0]]->resume();
  ASSERT_EQ(replace(empty), spares[0]);
  put(0);

  // It returns as a member, and erases its copy. No leader hears of that before the next cut.
  sim.start_server(empty);
  ASSERT_EQ(replace(spares[0]), empty);
  world.run_for(500ms);
  sim.coordinators[0] = nullptr;
  sim.network.unblock_all();
  world.run_for(2s);
  black_out();
  power_up();
  ASSERT_TRUE(becomes_whole());
  reopen();
  read_each_copy();
}

TEST_F(Disks, ACopyThatHasBeenEmptiedVouchesForATwinThatNeverHeardOfThat) {
  start({.servers = 2, .shards = 1, .disks = 2});
  const SimulatedDisk::Image old = sim.disk(0)->image();
  put_all();
  world.run_for(1s);
  crash_owner();
  go_back(0, old);
  sim.start_server(0);
  ASSERT_TRUE(eventually([&] { return !sim.record().shards[0].settled(); }));
  sim.cut_power(1);
  world.run_for(1s);
  sim.start_server(1);
  ASSERT_TRUE(becomes_whole());
  reopen();
  read_each_copy();
}

TEST_F(Disks, ASubstituteWithAnOldGapInItsLogVouchesForAShardThatItNeverHeardOf) {
  start({.servers = 3, .shards = 1, .disks = 3});
  const std::size_t replaced = holder(0, 0);
  const std::size_t spare = 3 - replaced - holder(0, 1);
  const protocol::ServerId spares_id = sim.servers[spare]->id();
  sim.cut_power(spare);
  // A start that cannot read a checkpoint keeps old segments, and cuts the next ones.
  const std::string first = sim.disk(spare)->image().lower_bound("log-")->first;
  const std::string kept = sim.disk(spare)->image().at(first).substr(0, server::kDiskBlockBytes);
  for (int starts = 0; starts < 3; ++starts) {
    sim.start_server(spare);
    world.run_for(5s);
  }
  sim.network.block(coordinator_address(0), server_address(spare));
  sim.cut_power(replaced);
  ASSERT_TRUE(eventually([&] { return shard(0).find_member(spares_id) != nullptr; }));
  black_out();
  SimulatedDisk::Image image = sim.disk(spare)->image();
  image[first] = kept;
  sim.disk(spare)->restore(image);
  heal();
  power_up();
  ASSERT_TRUE(becomes_whole());
  reopen();
  read_each_copy();
}

class UnsavedWriteAfterAnOusting : public Disks, public ::testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(WithAndWithoutASaveBetween, UnsavedWriteAfterAnOusting, ::testing::Bool());

TEST_P(UnsavedWriteAfterAnOusting, StaysOutOfTheOustedCopyAsThatIsCompared) {
  start({.servers = 3, .shards = 1, .disks = 3});
  const std::size_t ousted = holder(0, 0);
  const std::size_t twin = holder(0, 1);
  hold_repairs();
  sim.cut_power(ousted);
  ASSERT_TRUE(eventually([&] { return !shard(0).ousted.empty(); }));
  const std::size_t substitute = holder(0, 0);
  if (GetParam()) put(1);
  world.run_for(1s);
  const Value saved = stored(twin, 0);
  sim.network.block(owner->address(), server_address(substitute));
  owner->write({{0, 100, false}});
  world.run_for(100ms);
  crash_owner();
  for (const std::size_t server : {twin, substitute}) sim.cut_power(server);
  heal();
  for (const std::size_t server : {twin, ousted}) sim.start_server(server);
  ASSERT_NE(stored(twin, 0), saved);
  ASSERT_TRUE(eventually([&] { return !sim.servers[ousted]->has_doubts(); }));
  EXPECT_EQ(stored(ousted, 0), saved);
}

TEST_F(Disks, AnotherServerAtItsAddressProvesNothing) {
  start_with(5);
  for (const std::size_t server : {holder(0, 0), holder(0, 1)}) {
    sim.give_disk(server);
    sim.start_server(server);
  }
  world.run_for(30s);
  EXPECT_FALSE(has_lost_shard());
}

TEST_F(Disks, AnOldDiskIsRefilledAndBringsNoErasedKeyBack) {
  start_with(2);
  const SimulatedDisk::Image image = sim.disk(0)->image();
  put_all();
  ASSERT_EQ(await(owner->write({{0}})), Outcome::kOk);
  world.run_for(1s);
  black_out();
  go_back(0, image);
  power_up();
  reopen();
  read_all();
  ASSERT_TRUE(becomes_whole());
  read_each_copy();
  EXPECT_EQ(stored(0, 0), std::nullopt);
}

/// Disks that lack saves which the leader has had a second to note.
class OldDisks : public Disks {
 protected:
  /// Leaves every node off, and the disks of these members of key 0's shard old.
  void go_back_a_second(std::size_t servers, std::initializer_list<std::size_t> members) {
    start_with(servers);
    holders = {holder(0, 0), holder(0, 1)};
    const std::array images{sim.disk(holders[0])->image(), sim.disk(holders[1])->image()};
    earlier = stored(holders[0], 0);
    put(0);
    world.run_for(1s);
    black_out();
    for (const std::size_t member : members) go_back(holders.at(member), images.at(member));
  }

  void expect_only_a_clone_after_accept_loss() {
    EXPECT_EQ(try_to_open(), Outcome::kUnavailable);
    ASSERT_TRUE(sim.give_up_lost_disks());
    expect_only_a_clone();
  }

  void expect_only_a_clone() {
    ASSERT_TRUE(becomes_whole());
    EXPECT_EQ(try_to_open(), Outcome::kOther);
    sim.model.take_back_saves(0, {});
    const auto reader = sim.start_reader();
    reader->read_all();
    ASSERT_TRUE(eventually([&] { return reader->outcome() == Outcome::kOk; })) << reader->message();
    EXPECT_EQ(reader->found().size(), kKeys);
    EXPECT_EQ(reader->found().at(0), earlier);
  }

  std::array<std::size_t, 2> holders{};
  Value earlier;
};

TEST_F(OldDisks, DoNotVouchForEachOther) {
  go_back_a_second(2, {0, 1});
  power_up();
  expect_only_a_clone_after_accept_loss();
}

TEST_F(OldDisks, WithNoTwinGiveOnlyAClone) {
  go_back_a_second(6, {0});
  sim.give_disk(holders[1]);
  power_up();
  expect_only_a_clone_after_accept_loss();
}

TEST_F(OldDisks, StayOldThroughAnyNumberOfStarts) {
  go_back_a_second(2, {0, 1});
  for (int starts = 0; starts < 100; ++starts) {
    for (const std::size_t server : holders) sim.start_server(server);
    world.run_for(100ms);
  }
  for (int starts = 0; starts < 3; ++starts) {
    black_out();
    power_up();
    world.run_for(5s);
  }
  expect_only_a_clone_after_accept_loss();
}

TEST_F(OldDisks, StayOldThoughTheyFailBeforeTheyCanNoteIt) {
  go_back_a_second(2, {0, 1});
  for (const std::size_t server : holders) sim.start_server(server);
  world.run_for(1s);
  sim.disk(holders[0])->fail_next_sync();
  sim.start_coordinator(0);
  world.run_for(3s);
  sim.stop_server(holders[0]);
  world.run_for(5s);
  black_out();
  power_up();
  expect_only_a_clone_after_accept_loss();
}

TEST_F(OldDisks, GiveACloneThoughTheOwnerKnowsWhatTheyLack) {
  start_with(2);
  const std::array images{sim.disk(0)->image(), sim.disk(1)->image()};
  earlier = stored(0, 0);
  put(0);
  world.run_for(1s);
  for (const std::size_t server : {0, 1}) go_back(server, images.at(server));
  for (const std::size_t server : {0, 1}) sim.start_server(server);
  EXPECT_EQ(await(owner->read_by_stream(0)), Outcome::kUnavailable);
  ASSERT_TRUE(sim.give_up_lost_disks());
  ASSERT_FALSE(has_lost_shard());
  EXPECT_EQ(await(owner->write({{0, 100}})), Outcome::kFenced);
  expect_only_a_clone();
}

TEST_F(OldDisks, GiveACloneThoughASubstituteKnowsWhatTheyLack) {
  start_with(3);
  holders = {holder(0, 0), holder(0, 1)};
  const SimulatedDisk::Image image = sim.disk(holders[0])->image();
  earlier = stored(holders[0], 0);
  put(0);
  world.run_for(1s);
  hold_repairs();
  sim.cut_power(holders[0]);
  for (Key key = 1; key < kKeys; ++key) put(key);
  world.run_for(1s);
  black_out();
  heal();
  go_back(holders[0], image);
  sim.give_disk(holders[1]);
  power_up();
  expect_only_a_clone_after_accept_loss();
}

TEST_F(OldDisks, GiveACloneThoughOneIsFromTheMiddleOfItsFill) {
  start({.servers = 3, .shards = 1, .disks = 3});
  world.run_for(1s);
  const std::size_t whole = holder(0, 0);
  const std::size_t leaver = holder(0, 1);
  const SimulatedDisk::Image whole_image = sim.disk(whole)->image();
  earlier = stored(whole, 0);
  hold_repairs();
  sim.cut_power(leaver);
  put(0);
  world.run_for(1s);
  const std::size_t filler = holder(0, 1);
  const SimulatedDisk::Image partial_image = sim.disk(filler)->image();
  heal();
  ASSERT_TRUE(eventually([&] { return sim.healthy(); }));
  put(0);
  world.run_for(1s);
  black_out();
  go_back(whole, whole_image);
  go_back(filler, partial_image);
  power_up();
  expect_only_a_clone_after_accept_loss();
}

TEST_F(OldDisks, ThatWereMountedByMistakeLeaveTheRightOnesSound) {
  start_with(2);
  const std::array old{sim.disk(0)->image(), sim.disk(1)->image()};
  put(0);
  world.run_for(1s);
  black_out();
  const std::array right{sim.disk(0)->image(), sim.disk(1)->image()};
  for (const std::size_t server : {0, 1}) go_back(server, old.at(server));
  power_up();
  world.run_for(5s);
  for (const std::size_t server : {0, 1}) {
    sim.start_server(server);
    world.run_for(2s);
  }
  black_out();
  for (const std::size_t server : {0, 1}) go_back(server, right.at(server));
  power_up();
  ASSERT_TRUE(becomes_whole());
  reopen();
  read_each_copy();
}

TEST_F(OldDisks, TakeNoNewHeapThatWouldMakeTheRightOnesOld) {
  start_with(2);
  const std::array old{sim.disk(0)->image(), sim.disk(1)->image()};
  put(0);
  world.run_for(1s);
  black_out();
  const std::array right{sim.disk(0)->image(), sim.disk(1)->image()};
  for (const std::size_t server : {0, 1}) go_back(server, old.at(server));
  power_up();
  Owner& builder = sim.start_owner({.heap = "draft", .timeout = 10s});
  world.run_for(15s);
  ASSERT_EQ(builder.opened(), Outcome::kUnavailable);
  sim.crash(builder);
  black_out();
  for (const std::size_t server : {0, 1}) go_back(server, right.at(server));
  power_up();
  ASSERT_TRUE(becomes_whole());
  reopen();
  read_each_copy();
}

TEST_F(OldDisks, SealTheHeapForGood) {
  go_back_a_second(2, {0, 1});
  power_up();
  ASSERT_TRUE(sim.give_up_lost_disks());
  black_out();
  power_up();
  ASSERT_TRUE(becomes_whole());
  EXPECT_EQ(try_to_open(), Outcome::kOther);
}

TEST_F(OldDisks, StaySealedThoughALeaderOf06NamesAnOwner) {
  go_back_a_second(2, {0, 1});
  power_up();
  ASSERT_TRUE(sim.give_up_lost_disks());
  ASSERT_TRUE(becomes_whole());
  sim.coordinators[0] = nullptr;
  world.run_for(1s);
  // It keeps its ID, so that the rolls still vouch for it.
  protocol::HeapRecord opened = sim.record();
  ++opened.epoch;
  opened.ancestors.insert(opened.ancestors.begin(), opened.id);
  ++opened.owner_epoch;
  opened.owner_token = 7;
  opened.owner_label = "host:7 +1";
  sim.etcd.entries.at("heap1/" + coordinator::hex_id(opened.heap)) = protocol::encode(opened);
  sim.start_coordinator(0);
  world.run_for(3s);
  black_out();
  power_up();
  expect_only_a_clone();

  const std::string release = fmt::format(R"({{"id": "{:016x}", "owner_epoch": {}}})", opened.heap,
                                          sim.record().owner_epoch);
  for (int call = 0; call < 10; ++call) {
    sim.call("heap.release", release);
    world.run_for(500ms);
  }
  EXPECT_EQ(sim.record().owner_token, 0U);
  expect_only_a_clone();
}

TEST_F(OldDisks, AreSoundAgainOnceRefilled) {
  go_back_a_second(6, {0});
  power_up();
  ASSERT_TRUE(becomes_whole());
  world.run_for(2s);
  black_out();
  sim.give_disk(holders[1]);
  power_up();
  ASSERT_TRUE(sim.give_up_lost_disks());
  reopen();
  read_all();
}

TEST_F(Disks, SyncCountsAreStoredAFewTimesASecondAndNeverByAnIdlePool) {
  start_with(32);
  const std::size_t before = sim.etcd.sync_count_writes;
  for (const Instant end = world.now() + 5s; world.now() < end;) put_all();
  world.run_for(1s);
  const std::size_t busy = sim.etcd.sync_count_writes;
  EXPECT_THAT(busy - before, ::testing::AllOf(::testing::Ge(10U), ::testing::Le(18U)));
  world.run_for(3s);
  const std::size_t idle = sim.etcd.sync_count_writes;
  world.run_for(90s);
  EXPECT_EQ(sim.etcd.sync_count_writes, idle);
}

// For this and the next two, see journal/old-disks.md. etcd has yet to hear of the saves.
TEST_F(Disks, LimitTwoDisksThatLackOnlyTheLastSecondPass) {
  start_with(2);
  const std::array images{sim.disk(0)->image(), sim.disk(1)->image()};
  const Value earlier = stored(0, 0);
  put(0);
  const Value saved = stored(0, 0);
  black_out();
  for (const std::size_t server : {0, 1}) go_back(server, images.at(server));
  power_up();
  ASSERT_TRUE(becomes_whole());
  const Value served = stored(0, 0);
  EXPECT_EQ(served, earlier);
  EXPECT_NE(served, saved);
}

class DiskWithNoTwin : public Disks {
 protected:
  using Image = SimulatedDisk::Image;

  /// `spoil` gets a disk's images from before and after the last save, and gives what it comes back
  /// with.
  void expect_an_old_value(const std::function<Image(Image, Image)>& spoil) {
    start_with(6);
    world.run_for(2s);
    const std::size_t old = holder(0, 0);
    const std::size_t twin = holder(0, 1);
    const Image before = sim.disk(old)->image();
    const Value earlier = stored(old, 0);
    put(0);
    const Value saved = stored(old, 0);
    black_out();
    go_back(old, spoil(before, sim.disk(old)->image()));
    sim.give_disk(twin);
    power_up();
    EXPECT_EQ(try_to_open(), Outcome::kUnavailable);
    ASSERT_TRUE(sim.give_up_lost_disks());
    ASSERT_TRUE(becomes_whole());
    const Value served = stored(old, 0);
    EXPECT_EQ(served, earlier);
    EXPECT_NE(served, saved);
  }
};

TEST_F(DiskWithNoTwin, LimitPassesOnAnOperatorsWordThoughItLacksTheLastSecond) {
  expect_an_old_value([](Image before, const Image& /*after*/) { return before; });
}

TEST_F(DiskWithNoTwin, LimitPassesOnAnOperatorsWordThoughItsLastSaveIsDamaged) {
  expect_an_old_value([](const Image& before, Image after) {
    for (auto& [name, bytes] : after) {
      const std::size_t old_bytes = before.contains(name) ? before.at(name).size() : 0;
      if (name.starts_with("log") && bytes.size() > old_bytes)
        bytes[bytes.find_last_not_of('\0')] ^= 1;
    }
    return after;
  });
}

TEST_F(Disks, ADiskFromBeforeTheHeapDoesNotPassForAnEmptyHeap) {
  sim.start({.servers = 2, .disks = 2});
  const SimulatedDisk::Image image = sim.disk(0)->image();
  reopen();
  put_all();
  world.run_for(1s);
  black_out();
  go_back(0, image);
  power_up();
  reopen();
  ASSERT_TRUE(becomes_whole());
  read_each_copy();
}

TEST_F(Disks, ASaveThatNoWatermarkHasPassedIsTakenFromTheTwin) {
  start_with(3);
  const std::size_t old = holder(0, 0);
  const std::size_t twin = holder(0, 1);
  const SimulatedDisk::Image image = sim.disk(old)->image();
  put(0);
  black_out();
  go_back(old, image);
  power_up();
  ASSERT_TRUE(becomes_whole());
  sim.cut_power(twin);
  reopen();
  read_all();
}

TEST_F(Disks, ACopyWithNoTwinWaitsForAnOperator) {
  start_with(6);
  const std::size_t absent = holder(0, 0);
  black_out();
  power_up(absent);
  EXPECT_EQ(try_to_open(), Outcome::kUnavailable);
  EXPECT_FALSE(has_lost_shard());

  sim.accept_loss();
  ASSERT_TRUE(becomes_whole());
  reopen();
  read_each_copy();
}

TEST_F(Disks, AnOwnerThatSurvivesVouchesForACopyWithNoTwin) {
  start_with(6);
  const std::size_t survivor = holder(0, 1);
  // Neither closes its links, so neither is replaced.
  for (const std::size_t server : {holder(0, 0), survivor})
    sim.network.block(server_address(server), "*");
  sim.cut_power(holder(0, 0));
  sim.cut_power(survivor);
  world.run_for(5s);
  heal();
  sim.start_server(survivor);
  world.run_for(1s);
  read_all();
  EXPECT_TRUE(becomes_whole());
}

TEST_F(Disks, AnOustedCopyFinishesTheRepairAfterItsRestart) {
  start_with(6);
  const std::size_t ousted = holder(0, 0);
  const std::size_t survivor = holder(0, 1);
  hold_repairs();
  sim.cut_power(ousted);
  put_all();
  sim.give_disk(survivor);
  heal();
  sim.start_server(ousted);
  ASSERT_TRUE(becomes_whole());
  read_each_copy();
}

TEST_F(OldDisks, GiveOnlyACloneIfNobodyButTheOwnerKnows) {
  start_with(6);
  const std::size_t old = holder(0, 0);
  earlier = stored(old, 0);
  const SimulatedDisk::Image image = sim.disk(old)->image();
  put(0);
  sim.give_disk(holder(0, 1));
  go_back(old, image);
  sim.start_server(old);
  EXPECT_EQ(await(owner->read_by_stream(0)), Outcome::kUnavailable);
  ASSERT_TRUE(sim.give_up_lost_disks());
  expect_only_a_clone();
}

TEST_F(Disks, CopiesThatGotTheLastSaveByAFillDoNotSeemOldToTheOwner) {
  start_with(6);
  put(0);
  const std::function<void()> resume = owner->pause();
  const std::array first{holder(0, 0), holder(0, 1)};
  for (const std::size_t server : first) sim.drain(server, true);
  world.run_for(10s);
  hold_repairs();
  for (const std::size_t server : {holder(0, 0), holder(0, 1)}) {
    ASSERT_EQ(std::ranges::count(first, server), 0);
    sim.cut_power(server);
    sim.start_server(server);
  }
  resume();
  world.run_for(1s);
  heal();
  ASSERT_TRUE(becomes_whole());
  read_each_copy();
}

TEST_F(Disks, ACopyThatCannotReachItsTwinIsReplaced) {
  start_with(4);
  const std::size_t restarted = holder(0, 0);
  crash_owner();
  for (std::size_t other = 0; other < 4; ++other) {
    sim.network.block(server_address(restarted), server_address(other));
  }
  sim.start_server(restarted);
  const protocol::ServerId id = sim.servers[restarted]->id();
  ASSERT_TRUE(eventually([&] {
    return std::ranges::none_of(sim.record().shards,
                                [&](const auto& one) { return one.find_member(id) != nullptr; });
  }));
  heal();
  ASSERT_TRUE(becomes_whole());
  reopen();
  read_each_copy();
}

TEST_F(Disks, AServerWhoseDiskIsFullOrHasFailedIsReplaced) {
  start_with(5);
  sim.disk(holder(0, 0))->set_capacity(0);
  EXPECT_EQ(await(owner->write({{0, 100}}), 2s), Outcome::kOk);
  // Until the repair, a second failure could take a shard's last copy that serves.
  ASSERT_TRUE(eventually([&] {
    return std::ranges::all_of(sim.record().shards, [](const protocol::Shard& each) {
      return std::ranges::all_of(each.members, &protocol::Member::complete);
    });
  }));
  sim.servers[holder(0, 0)]->fail_a_sync();
  EXPECT_EQ(await(owner->write({{0, 100}}), 2s), Outcome::kOk);
  read_all();
}

TEST_F(Disks, ReadsFromAFullDiskDoNotPassForProgressInSaving) {
  start_with(2);
  sim.disk(holder(0, 0))->set_capacity(0);
  const Ticket write = owner->write({{0, 100}});
  const auto read_for_a_second = [&] {
    for (int count = 0; count < 100; ++count, world.run_for(10ms)) owner->read_by_stream(0);
  };
  read_for_a_second();
  const std::uint64_t progress = owner->upload_progress();
  read_for_a_second();
  ASSERT_EQ(write->outcome, Outcome::kPending);
  EXPECT_EQ(owner->upload_progress(), progress);
}

TEST_F(Disks, AnOldDiskAndAnOldEtcdDoNotHideANewerRecord) {
  start_with(3);
  const std::size_t ousted = holder(0, 0);
  const std::size_t old = holder(0, 1);
  const SimulatedDisk::Image image = sim.disk(old)->image();
  const testing::MemoryStore backup = sim.etcd;
  sim.cut_power(ousted);
  put_all();
  ASSERT_TRUE(becomes_whole());
  sim.restore_etcd(backup);
  black_out();
  go_back(old, image);
  power_up(3 - ousted - old);
  EXPECT_EQ(try_to_open(), Outcome::kUnavailable);

  sim.start_server(3 - ousted - old);
  ASSERT_TRUE(becomes_whole());
  reopen();
  read_each_copy();
}

TEST_F(Disks, APoolTurnsThemOnOneServerAtATime) {
  start({.servers = 3});
  for (std::size_t server = 0; server < 3; ++server) {
    sim.stop_server(server);
    ASSERT_TRUE(eventually([&] { return !sim.servers[server]; }));
    sim.give_disk(server);
    sim.start_server(server);
    put_all();
  }
  black_out();
  power_up();
  reopen();
  read_each_copy();
}

TEST_F(Disks, AServerThatWasStoppedTakesShardsAgain) {
  start({.servers = 3, .shards = 8, .disks = 3, .restart_wait = 0s}, {.timeout = 5s});
  world.run_for(1s);
  for (std::size_t server = 0; server < 3; ++server) {
    bool is_back = false;
    sim.stop_server(server, [&] {
      sim.start_server(server);
      is_back = true;
    });
    ASSERT_TRUE(eventually([&] { return is_back; }));
    EXPECT_EQ(sim.record().address_of(sim.servers[server]->id()), nullptr);
  }
  read_all();
}

}  // namespace
}  // namespace farheap::sim
