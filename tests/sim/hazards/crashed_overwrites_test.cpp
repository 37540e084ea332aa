// What a crashed owner's unsaved writes replaced stays in the pool until its heap is opened.
#include "base/units.hpp"
#include "sim/hazards/hazard_test.hpp"

namespace farheap::sim {
namespace {

using CrashedOverwrites = Hazard;

TEST_F(CrashedOverwrites, LeaveRoomForARepair) {
  constexpr std::size_t kValueBytes = 200'000;
  start({.servers = 3, .shards = 64, .capacity_bytes = 64 * kMiB, .page_bytes = 256 * kKiB});
  std::vector<Change> overwrites;
  for (Key key = kKeys; await(owner->write({{key, kValueBytes}})) == Outcome::kOk; ++key) {
    if (overwrites.size() < 100) overwrites.push_back({key, kValueBytes, false});
  }
  ASSERT_EQ(await(owner->write(overwrites)), Outcome::kOk);
  crash_owner();  // Before its watermark goes out.
  world.run_for(2s);
  sim.kill(0);
  EXPECT_TRUE(eventually([&] { return sim.healthy(); }));
}

}  // namespace
}  // namespace farheap::sim
