// Disks that come back to a shard with no complete member: a sound one must pass with no operator,
// and one that is known to be old must not pass with one.
#include "protocol/sealed_heap.hpp"
#include "sim/hazards/last_copy_test.hpp"

namespace farheap::sim {
namespace {

class ReturnedDisk : public LastCopy {
 protected:
  void stop(std::size_t server) {
    sim.stop_server(server);
    ASSERT_TRUE(eventually([&] { return sim.servers[server] == nullptr; }));
  }

  /// Returns the ID that is gone with it.
  protocol::ServerId destroy_disk(std::size_t server) {
    const protocol::ServerId id = sim.servers[server]->id();
    sim.give_disk(server);
    return id;
  }

  void accept_one_behind_its_substitute(bool is_known_to_be_old) {
    start({.servers = 3, .shards = 1, .disks = 3});
    const auto [stopped, twin] = members();
    const SimulatedDisk::Image image = sim.disk(stopped)->image();
    earlier = stored(stopped, 0);
    put(0);
    stop(stopped);
    put(1);
    put(1);
    close_heap();
    if (!is_known_to_be_old) {
      sim.coordinators[0] = nullptr;
      world.run_for(1s);
      sim.etcd.sync_counts.clear();
      sim.start_coordinator(0);
      world.run_for(1s);
    }
    const protocol::ServerId dead = destroy_disk(twin);
    sim.spoil_disk(stopped, [&](SimulatedDisk& disk) { disk.restore(image); });
    sim.start_server(stopped);
    world.run_for(5s);
    sim.forget(dead);
    hold_repairs();  // The operator's word comes before the substitute's.
    for (int call = 0; call < 4; ++call) {
      sim.accept_loss();
      world.run_for(500ms);
      heal();
    }
  }

  void expect_sealed_with_its_copy() {
    EXPECT_FALSE(sim.record().shards[0].lost);
    ASSERT_TRUE(sim.give_up_lost_disks());
    EXPECT_TRUE(protocol::is_sealed(sim.record()));
    EXPECT_FALSE(sim.record().shards[0].lost);
    const Owner& refused = sim.start_owner({.take_over = true});
    ASSERT_TRUE(eventually([&] { return refused.opened() != Outcome::kPending; }));
    EXPECT_EQ(refused.opened(), Outcome::kOther);
    expect_clone_of_the_old_disk();
  }

  void expect_clone_of_the_old_disk() {
    for (const Key key : {0, 1}) sim.model.take_back_saves(key, {});
    const auto reader = sim.start_reader();
    reader->read_all();
    ASSERT_TRUE(eventually([&] { return reader->outcome() == Outcome::kOk; })) << reader->message();
    EXPECT_EQ(reader->found().size(), kKeys);
    EXPECT_EQ(reader->found().at(0), earlier);
  }

  Value earlier;
};

TEST_F(ReturnedDisk, PassesAfterAStopThoughTheHeapWasOpenedMeanwhile) {
  start({.servers = 3, .shards = 1, .disks = 3});
  const auto [stopped, twin] = members();
  close_heap();
  stop(stopped);
  reopen();
  put(0);
  close_heap();
  const protocol::ServerId dead = destroy_disk(twin);
  world.run_for(1s);
  sim.start_server(stopped);
  reopen();
  read_all();
  sim.forget(dead);
  expect_everything_back();
}

TEST_F(ReturnedDisk, IsOldIfItLacksItsSubstitutesFirstWatermark) {
  accept_one_behind_its_substitute(/*is_known_to_be_old=*/false);
  expect_sealed_with_its_copy();
}

TEST_F(ReturnedDisk, ThatIsKnownToBeOldSealsItsHeapToo) {
  accept_one_behind_its_substitute(/*is_known_to_be_old=*/true);
  expect_sealed_with_its_copy();
}

TEST_F(ReturnedDisk, ThatCannotPassDoesNotHoldUpALostShardsReturn) {
  start({.servers = 2, .shards = 1, .disks = 4});
  const auto [first, second] = members();
  const std::array ids{sim.servers[first]->id(), sim.servers[second]->id()};
  sim.cut_power(first);
  owner->write({{0, 100, false}});
  world.run_for(500ms);
  owner->pause();
  sim.cut_power(second);
  const std::size_t third = sim.add_server(Shape{}.capacity_bytes);
  world.run_for(1s);
  for (const protocol::ServerId id : ids) sim.forget(id);
  world.run_for(1s);
  sim.start_server(first);
  world.run_for(700ms);
  sim.cut_power(third);
  sim.add_server(Shape{}.capacity_bytes);
  world.run_for(1s);
  crash_owner();
  for (const std::size_t server : {second, third}) sim.start_server(server);
  expect_everything_back();
}

}  // namespace
}  // namespace farheap::sim
