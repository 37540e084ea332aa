// One corrupt copy costs nothing beside a stop, a pause or an owner's crash.
#include "sim/hazards/hazard_test.hpp"

namespace farheap::sim {
namespace {

class CorruptCopy : public Hazard {
 protected:
  void corrupt(std::size_t server, Key key) {
    ASSERT_TRUE(sim.servers[server]->corrupt(sim.record().heap, key));
  }
  /// It stops with its copies on its disk, which is then destroyed.
  void restart_gently(std::size_t server) {
    const protocol::ServerId id = sim.servers[server]->id();
    bool stopped = false;
    sim.stop_server(server, [&] { stopped = true; });
    ASSERT_TRUE(eventually([&] { return stopped; }));
    sim.give_disk(server);
    sim.start_server(server);
    world.run_for(1s);
    sim.forget(id);
    world.run_for(1s);
    ASSERT_TRUE(eventually([&] { return sim.healthy(); }));
  }
};

TEST_F(CorruptCopy, IsMendedBeforeItsTwinStopsInAPoolOfTwo) {
  start({.servers = 2, .disks = 2});
  for (Key key = 0; key < kKeys; ++key) corrupt(0, key);
  restart_gently(1);
  read_all();
}

TEST_F(CorruptCopy, OnBothServersHoldsNoStopUpAndCostsNoOtherKey) {
  start({.servers = 2, .shards = 1, .disks = 2});
  for (const Key key : {0, 1}) corrupt(0, key);
  for (const Key key : {0, 2}) corrupt(1, key);
  restart_gently(1);
  put(0);
  read_all();
}

/// A key is corrupt on both servers, and an unsaved change of it reaches only the one that stops.
class CorruptUnderAChange : public CorruptCopy {
 protected:
  /// Returns the value that the server left with.
  Value stop_after(const std::function<Ticket()>& change) {
    start({.servers = 2, .shards = 1, .disks = 2});
    for (const std::size_t server : {0, 1}) corrupt(server, 0);
    sim.network.block(owner->address(), server_address(0));
    EXPECT_EQ(await(change(), 10ms), Outcome::kPending);
    crash_owner();
    Value changed = stored(1, 0);
    restart_gently(1);
    reopen();
    return changed;
  }
};

TEST_F(CorruptUnderAChange, TheTwinTakesTheOverwriteAndTheServerStops) {
  const Value changed = stop_after([&] { return owner->write({{0, 100}}); });
  EXPECT_EQ(get(0), changed);
  read_all();
}

TEST_F(CorruptUnderAChange, TheTwinTakesTheErasureAndTheServerStops) {
  stop_after([&] { return owner->write({{0, std::nullopt}}); });
  EXPECT_EQ(get(0), std::nullopt);
  read_all();
}

TEST_F(CorruptUnderAChange, TheTwinTakesTheDropAndTheServerStops) {
  stop_after([&] { return owner->drop(container_of(0)); });
  EXPECT_EQ(get(0), std::nullopt);
  read_all();
}

TEST_F(CorruptCopy, IsNoLossWhileTheSoundOneIsPausedAndOusted) {
  start({.shards = 1});
  const std::size_t sound = holder(0, 1);
  corrupt(holder(0, 0), 0);
  sim.servers[sound]->pause();
  const Ticket read = owner->read_by_stream(0);
  ASSERT_TRUE(eventually([&] { return !shard(0).ousted.empty(); }));
  world.run_for(300ms);
  sim.servers[sound]->resume();
  EXPECT_EQ(await(read), Outcome::kOk);
}

TEST_F(CorruptCopy, IsNoLossWhileItIsDrainedAndTheSoundOneIsPaused) {
  start({.shards = 1});
  const std::size_t sound = holder(0, 0);
  const std::size_t leaver = holder(0, 1);
  corrupt(leaver, 0);
  sim.servers[sound]->pause();
  sim.drain(leaver, true);
  ASSERT_TRUE(eventually([&] { return shard(0).members.size() == 3; }));
  const Ticket read = owner->read_by_stream(0);
  ASSERT_TRUE(eventually([&] { return !shard(0).ousted.empty(); }));
  world.run_for(1s);
  sim.servers[sound]->resume();
  EXPECT_EQ(await(read), Outcome::kOk);
}

/// The repair ends with a corrupt value on both members, while the sound one's server is paused.
class SoundCopyAsleep : public CorruptCopy {
 protected:
  void SetUp() override {
    start({.shards = 1});
    sound = holder(0, 1);
    corrupt(holder(0, 0), 0);
    sim.servers[sound]->pause();
    put(1);
    world.run_for(15s);
    ASSERT_TRUE(std::ranges::all_of(shard(0).members, &protocol::Member::complete));
  }

  std::size_t sound = 0;
};

TEST_F(SoundCopyAsleep, IsKeptAndMendsTheMembersWhenItWakes) {
  const Ticket read = owner->read_by_stream(0);
  EXPECT_EQ(await(read, 5s), Outcome::kPending);
  sim.servers[sound]->resume();
  EXPECT_EQ(await(read), Outcome::kOk);
  ASSERT_TRUE(eventually([&] { return sim.healthy(); }));
  read_all();
}

TEST_F(SoundCopyAsleep, HoldsNothingUpOnceItIsDead) {
  sim.start_server(sound);
  ASSERT_TRUE(eventually([&] { return sim.healthy(); }));
  sim.model.excuse_loss(0);
  EXPECT_EQ(await(owner->read_by_stream(0)), Outcome::kDataLost);
}

TEST_F(CorruptCopy, OfAnUnsavedWriteIsLevelledFromTheOtherCopy) {
  start({.shards = 1});
  const std::size_t ahead = holder(0, 0);
  const std::size_t behind = holder(0, 1);
  sim.network.block(owner->address(), server_address(behind));
  ASSERT_EQ(await(owner->write({{0, 100}, {kKeys, 100}}), 10ms), Outcome::kPending);
  crash_owner();
  for (const Key key : {Key{0}, kKeys}) corrupt(ahead, key);
  reopen();
  world.run_for(1s);
  for (const Key key : {Key{0}, kKeys}) EXPECT_TRUE(stored(ahead, key) == stored(behind, key));
  read_all();
}

/// A write has reached one member and is corrupt there. The other has restarted and pulled it. That
/// one answers reads, but refuses the write for a moment, since a snapshot has frozen it.
class CorruptInFlight : public CorruptCopy {
 protected:
  void SetUp() override {
    start({.servers = 2, .coordinators = 1, .shards = 1, .disks = 2});
    world.run_for(1s);
    const std::size_t ahead = holder(0, 1);
    const std::size_t behind = 1 - ahead;
    const Value before = get(0);
    sim.cut_power(behind);
    sim.network.block(owner->address(), server_address(behind));
    write = owner->write({{0, 100}});
    ASSERT_TRUE(eventually([&] { return stored(ahead, 0) != before; }));
    written = stored(ahead, 0);
    // The restart begins an epoch, in which its twin is sent the write again.
    sim.network.block(server_address(behind), server_address(ahead));
    sim.start_server(behind);
    world.run_for(300ms);
    corrupt(ahead, 0);
    sim.network.unblock(server_address(behind), server_address(ahead));
    ASSERT_TRUE(eventually([&] { return sim.servers[behind]->has_corrupt(sim.record().heap, 0); }));
    world.run_for(100ms);

    // The reader's greeting reaches both servers, and its order to freeze only one.
    reader = sim.start_reader();
    sim.network.block(server_address(behind), reader->address());
    world.run_for(500ms);
    sim.network.block(reader->address(), server_address(ahead));
    sim.network.unblock(server_address(behind), reader->address());
    world.run_for(10ms);
    sim.network.unblock(owner->address(), server_address(behind));
    corrupt(ahead, 1);  // So that only the frozen one can answer.
    ASSERT_EQ(await(owner->read_by_stream(1), 120ms), Outcome::kOk);
    ASSERT_EQ(write->outcome, Outcome::kPending);
  }

  void expect_no_loss(const Ticket& call) {
    EXPECT_EQ(await(call, 30ms), Outcome::kPending);
    reader.reset();
    heal();
    ASSERT_EQ(await(write), Outcome::kOk);
    EXPECT_EQ(await(call), Outcome::kOk);
    EXPECT_EQ(get(0), written);
  }

  std::unique_ptr<Reader> reader;
  Ticket write;
  Value written;
};

TEST_F(CorruptInFlight, IsNoLossToARead) { expect_no_loss(owner->read_by_stream(0)); }

TEST_F(CorruptInFlight, IsNoLossToAScan) { expect_no_loss(owner->scan_around(0)); }

TEST_F(CorruptInFlight, IsNoLossToAnAgent) { expect_no_loss(owner->call_agent_around(0)); }

}  // namespace
}  // namespace farheap::sim
