// Publishing, leases and readers, each under one forced fault.
#include "protocol/published_heap.hpp"
#include "sim/hazards/hazard_test.hpp"

namespace farheap::sim {
namespace {

class PublishedHeap : public Hazard {
 protected:
  static constexpr Duration kLease = protocol::RenewLease::kLeaseTime;

  void publish() {
    ASSERT_EQ(await(owner->publish_as("table")), Outcome::kOk);
    crash_owner();
  }
  void open_to_read() { reopen({.heap = "table", .only_reads = true}); }
  /// Leaves a reader on version 1, and publishes an empty version 2.
  void supersede() {
    publish();
    open_to_read();
    Owner* const reader = owner;
    first = reader->record().heap;
    reopen({.heap = "next"});
    publish();
    owner = reader;
  }
  bool has_first() const {
    return std::ranges::any_of(sim.etcd.entries, [&](const auto& entry) {
      const auto record = protocol::decode<protocol::HeapRecord>(entry.second);
      return record && record->heap == first && !record->removed;
    });
  }
  void cut_off_from(const std::string& host) {
    sim.network.block(owner->address(), host);
    sim.network.block(host, owner->address());
  }

  protocol::HeapId first = 0;
};

TEST_F(PublishedHeap, IsWholeOrUnpublishedWheneverItsPublisherDies) {
  start({});
  for (Duration life{}; !protocol::is_published(sim.record()); life += 50us) {
    owner->write({{1, 100}, {2, 100}, {3, 100}});
    owner->publish_as("table");
    world.run_for(life);
    crash_owner();
    world.run_for(1s);
    if (!protocol::is_published(sim.record())) reopen();
  }
  open_to_read();
  for (Key key = 0; key < kKeys; ++key) owner->read_each_copy(key);
  read_all();
}

TEST_F(PublishedHeap, IsOneVersionThoughTheLeaderDiesBeforeItAnswers) {
  start({.coordinators = 2});
  const Ticket published = owner->publish_as("table");
  ASSERT_TRUE(eventually([&] { return protocol::is_published(sim.record()); }));
  sim.start_coordinator(0);
  sim.start_coordinator(1);
  EXPECT_EQ(await(published), Outcome::kOk);
  EXPECT_EQ(published->count, 1U);
  open_to_read();
  read_all();
}

TEST_F(PublishedHeap, RacingPublishersGetDifferentVersions) {
  start({});
  Owner* const one = owner;
  reopen({.heap = "other"});
  const std::array tickets{one->publish_as("table"), owner->publish_as("table")};
  for (const Ticket& ticket : tickets) EXPECT_EQ(await(ticket), Outcome::kOk);
  EXPECT_THAT((std::array{tickets[0]->count, tickets[1]->count}),
              ::testing::UnorderedElementsAre(1, 2));
}

TEST_F(PublishedHeap, ADeposedOwnerCannotPublish) {
  start({});
  Owner* const deposed = owner;
  cut_off_from(coordinator_address(0));
  const Ticket published = deposed->publish_as("table");
  world.run_for(100ms);
  reopen({.take_over = true});
  put(1);
  heal();
  EXPECT_EQ(await(published), Outcome::kFenced);
  EXPECT_FALSE(protocol::is_published(sim.record()));
}

TEST_F(PublishedHeap, TakesNoOwnerAndNoWrite) {
  start({});
  publish();
  const Owner& taker = sim.start_owner({.heap = sim.record().name, .take_over = true});
  world.run_for(1s);
  EXPECT_EQ(taker.opened(), Outcome::kOther);
  open_to_read();
  const Value before = get(1);
  EXPECT_EQ(await(owner->write({{1, 100}})), Outcome::kClosed);
  EXPECT_EQ(await(owner->close(/*destroy=*/true)), Outcome::kClosed);
  open_to_read();
  EXPECT_EQ(get(1), before);
}

TEST_F(PublishedHeap, WaitsForAnOustedCopyToGo) {
  start({.shards = 1});
  const std::size_t sleeper = holder(0, 0);
  hold_repairs();
  sim.servers[sleeper]->pause();
  ASSERT_TRUE(eventually([&] { return !shard(0).ousted.empty(); }));
  put(0);
  const Ticket published = owner->publish_as("table");
  EXPECT_EQ(await(published, 5s), Outcome::kPending);
  heal();
  sim.servers[sleeper]->resume();
  EXPECT_EQ(await(published), Outcome::kOk);
  open_to_read();
  read_all();
}

TEST_F(PublishedHeap, SurvivesAnEtcdFromBeforeIt) {
  start({});
  const testing::MemoryStore backup = sim.etcd;
  publish();
  sim.restore_etcd(backup);
  open_to_read();
  read_all();
  sim.has_one_heap = true;
  const Owner& late = sim.start_owner();
  world.run_for(1s);
  EXPECT_EQ(late.opened(), Outcome::kNotFound);
}

/// A key is erased, the heap is published, and one disk then goes back a little.
class PublishedOnAnOldDisk : public PublishedHeap {
 protected:
  /// Its image has every write. It is taken that long after the erasure is saved.
  bool keeps_tombstone(Duration wait) {
    start({.shards = 1, .disks = 3});
    const std::size_t server = holder(0, 0);
    const Ticket erased = owner->write({{0}});
    while (erased->outcome == Outcome::kPending) world.run_for(10us);
    world.run_for(wait);
    const SimulatedDisk::Image image = sim.disk(server)->image();
    publish();
    sim.spoil_disk(server, [&](SimulatedDisk& disk) { disk.restore(image); });
    sim.start_server(server);
    world.run_for(60s);
    open_to_read();
    EXPECT_EQ(holder(0, 0), server);
    EXPECT_FALSE(sim.servers[server]->has_doubts());
    for (Key key = 0; key < kKeys; ++key) owner->read_each_copy(key);
    read_all();
    return sim.servers[server]->has_tombstone(sim.record().heap, 0);
  }
};

TEST_F(PublishedOnAnOldDisk, KeepsNoTombstoneIfThatHasTheLastWatermark) {
  EXPECT_FALSE(keeps_tombstone(5s));
}

TEST_F(PublishedOnAnOldDisk, KeepsNoTombstoneIfThatLacksIt) { EXPECT_FALSE(keeps_tombstone(0s)); }

TEST_F(PublishedOnAnOldDisk, StillRefillsAnOlderTwinOnceItHasTakenTheWatermark) {
  start({.shards = 1, .disks = 3});
  const std::size_t first = holder(0, 0);
  const std::size_t second = holder(0, 1);
  world.run_for(5s);
  const SimulatedDisk::Image before_the_write = sim.disk(second)->image();
  const Ticket written = owner->write({{0, 100}});
  while (written->outcome == Outcome::kPending) world.run_for(10us);
  const SimulatedDisk::Image before_the_watermark = sim.disk(first)->image();
  publish();
  for (const std::size_t server : {first, second}) {
    sim.spoil_disk(server, [&](SimulatedDisk& disk) {
      disk.restore(server == first ? before_the_watermark : before_the_write);
    });
    sim.start_server(server);
    world.run_for(10s);
  }
  open_to_read();
  owner->read_each_copy(0);
  read_all();
  EXPECT_EQ(stored(holder(0, 0), 0), stored(holder(0, 1), 0));
}

TEST_F(PublishedHeap, IsReadWhileEveryShardMovesAway) {
  start({.servers = 2});
  publish();
  open_to_read();
  sim.add_server(Shape{}.capacity_bytes);
  sim.add_server(Shape{}.capacity_bytes);
  world.run_for(1s);  // A drain is refused until they have joined.
  sim.drain(0, true);
  sim.drain(1, true);
  for (const Instant end = world.now() + 5s; world.now() < end;) read_all();
  ASSERT_GE(holder(0, 0), 2U);
  sim.kill(0);
  sim.kill(1);
  read_all();
}

TEST_F(PublishedHeap, IsReadThroughMovesAndADeathByAReaderThatReachesNoLeader) {
  start({.servers = 2});
  publish();
  open_to_read();
  cut_off_from(coordinator_address(0));
  sim.add_server(Shape{}.capacity_bytes);
  sim.add_server(Shape{}.capacity_bytes);
  world.run_for(1s);
  sim.drain(0, true);
  world.run_for(5s);
  ASSERT_TRUE(sim.record().address_of(sim.servers[0]->id()) == nullptr);
  sim.kill(1);
  read_all();
}

TEST_F(PublishedHeap, ACorruptCopyIsPassedOver) {
  start({});
  publish();
  open_to_read();
  ASSERT_TRUE(sim.corrupt(holder(1, 0), 1));
  ASSERT_TRUE(sim.corrupt(holder(2, 0), 2));
  EXPECT_EQ(await(owner->scan_around(2)), Outcome::kOk);
  read_all();
}

TEST_F(PublishedHeap, ALostShardIsNeverReadAsEmpty) {
  start({.servers = 4, .shards = 1});
  publish();
  open_to_read();
  for (Key key = 0; key < kKeys; ++key) sim.model.excuse_loss(key);
  for (const std::size_t server : {holder(0, 0), holder(0, 1)}) sim.servers[server] = nullptr;
  EXPECT_EQ(await(owner->read(0)), Outcome::kDataLost);
}

TEST_F(PublishedHeap, ACutOffReaderMovesNoShard) {
  start({});
  publish();
  open_to_read();
  const protocol::Epoch epoch = sim.record().epoch;
  cut_off_from(server_address(holder(0, 0)));
  for (const Instant end = world.now() + 10s; world.now() < end; world.run_for(100ms)) read_all();
  EXPECT_EQ(sim.record().epoch, epoch);
}

TEST_F(PublishedHeap, AnOldVersionLastsWhileItIsReadAndThroughANewLeader) {
  start({});
  supersede();
  world.run_for(2 * kLease);
  sim.start_coordinator(0);
  world.run_for(2 * kLease);
  read_all();
  ASSERT_EQ(await(owner->close(false)), Outcome::kOk);
  world.run_for(1s);
  EXPECT_FALSE(has_first());
  world.run_for(2 * kLease);
  open_to_read();
  EXPECT_EQ(owner->version(), 2U);
}

TEST_F(PublishedHeap, AReaderThatSleepsPastItsLeaseIsFenced) {
  start({});
  supersede();
  const auto resume = owner->pause();
  world.run_for(kLease - 12s);
  EXPECT_TRUE(has_first());
  world.run_for(15s);
  EXPECT_FALSE(has_first());
  resume();
  EXPECT_EQ(await(owner->read(1)), Outcome::kFenced);
}

TEST_F(PublishedHeap, ALeaderThatSleepsEndsNoLease) {
  start({});
  supersede();
  cut_off_from(coordinator_address(0));
  const auto resume = sim.coordinators[0]->pause();
  world.run_for(2 * kLease);
  resume();
  world.run_for(10s);
  heal();
  world.run_for(2 * kLease);
  read_all();
}

}  // namespace
}  // namespace farheap::sim
