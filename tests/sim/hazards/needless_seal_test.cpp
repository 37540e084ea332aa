// One disk is lost and another goes back in time, and the two are a shard's only members.
#include "protocol/sealed_heap.hpp"
#include "sim/hazards/last_copy_test.hpp"

namespace farheap::sim {
namespace {

class OldDiskBesideALostOne : public LastCopy {
 protected:
  /// The spare takes a sleeper's place. Then its disk goes back, and the other member's is lost.
  void pair_and_spoil_them(bool saves_between) {
    start({.servers = 3, .shards = 1, .disks = 3});
    world.run_for(2s);
    const std::size_t twin = member(1);
    const std::size_t spare = 3 - member(0) - twin;
    const SimulatedDisk::Image image = sim.disk(spare)->image();
    sleeper = oust_first_member();
    if (saves_between) put(0);
    last_saved = stored(twin, 0);
    world.run_for(2s);  // etcd learns how often the spare's disk has synced.
    crash_owner();
    sim.give_disk(twin);
    sim.spoil_disk(spare, [&](SimulatedDisk& disk) { disk.restore(image); });
    for (const std::size_t server : {twin, spare}) sim.start_server(server);
    heal();
    sim.servers[sleeper]->resume();
    sim.give_up_lost_disks();
  }

  std::size_t sleeper = 0;
  Value last_saved{};
};

TEST_F(OldDiskBesideALostOne, DoesNotLetACopyThatMissedASavePass) {
  pair_and_spoil_them(true);
  EXPECT_TRUE(protocol::is_sealed(sim.record()));
}

// Only the two spoiled disks and the owner knew that this run differs from the one above.
TEST_F(OldDiskBesideALostOne, KnownBugSealsTheHeapThoughNothingWasLost) {
  pair_and_spoil_them(false);
  EXPECT_EQ(stored(sleeper, 0), last_saved);
  EXPECT_TRUE(protocol::is_sealed(sim.record()));
}

}  // namespace
}  // namespace farheap::sim
