// Only proof of its end, or the word of an opener or an operator, parts an owner from its heap.
#include "sim/hazards/hazard_test.hpp"

namespace farheap::sim {
namespace {

class SilentOwner : public Hazard {
 protected:
  void SetUp() override { start({.servers = 3, .shards = 4}); }

  /// From another machine.
  Outcome try_open(Duration within, OpenOptions options = {}) {
    options.is_beside_last_owner = false;
    const Owner& rival = sim.start_owner(options);
    world.run_until([&] { return rival.opened() != Outcome::kPending; }, within);
    return rival.opened();
  }

  void cut_off_owner() {
    owner->pause();
    sim.network.reset_streams(coordinator_address(0));
    for (const auto& server : sim.servers) sim.network.reset_streams(server->address());
    world.run_for(10ms);
    sim.network.block(owner->address(), "*");
    owner->resume();
  }
};

TEST_F(SilentOwner, KeepsItsHeapThoughEveryConnectionIsReset) {
  cut_off_owner();
  world.run_for(60s);
  EXPECT_EQ(try_open(10s), Outcome::kInUse);
  sim.network.unblock_all();
  put(1);
}

TEST_F(SilentOwner, LosesItAfterTheSilenceThatAnOpenerStates) {
  cut_off_owner();
  const Instant asked = world.now();
  EXPECT_EQ(try_open(50s, {.timeout = 5s, .replace_silent_owner_after = 40s}), Outcome::kOk);
  EXPECT_GE(world.now() - asked, 40s);
}

TEST_F(SilentOwner, IsSeenToCrashWhileNoCoordinatorRuns) {
  owner->pause();
  sim.coordinators[0] = nullptr;
  crash_owner();
  world.run_for(10s);
  sim.start_coordinator(0);
  ASSERT_TRUE(eventually([&] { return sim.coordinators[0]->leads(); }));
  world.run_for(2s);
  EXPECT_EQ(try_open(500ms), Outcome::kOk);
}

TEST_F(SilentOwner, IsSeenToCrashAfterItsLifelinesHaveBeenReset) {
  sim.network.reset_streams(owner->address());
  world.run_for(2s);
  crash_owner();
  EXPECT_EQ(try_open(500ms), Outcome::kOk);
}

TEST_F(SilentOwner, IsSeenToCrashAfterItsServersHaveForgottenItsLifelines) {
  for (const auto& server : sim.servers) sim.network.forget_streams(server->address());
  for (Key key = 0; key < kKeys; ++key) put(key);
  world.run_for(2s);
  crash_owner();
  EXPECT_EQ(try_open(500ms), Outcome::kOk);
}

TEST_F(SilentOwner, IsSeenToCrashAtAnyMomentOfItsOpen) {
  crash_owner();
  for (Duration lifetime = 0us;; lifetime += 200us) {
    world.run_for(1s);
    const Owner& doomed = sim.start_owner({.is_beside_last_owner = false});
    world.run_for(lifetime);
    const bool has_opened = doomed.opened() == Outcome::kOk;
    sim.crash(doomed);
    ASSERT_EQ(try_open(1s), Outcome::kOk);
    if (has_opened) break;
    sim.crash(*sim.owners.back());
  }
}

TEST_F(SilentOwner, MayHaveBeenFencedByATakeoverThatTimesOut) {
  owner->pause();
  const Owner& taker = sim.start_owner({.take_over = true, .timeout = 2s});
  ASSERT_TRUE(eventually([&] { return sim.record().owner_epoch == 2; }));
  sim.coordinators[0] = nullptr;
  world.run_for(3s);
  EXPECT_EQ(taker.opened(), Outcome::kUnknown);
  EXPECT_EQ(try_open(3s, {.take_over = true, .timeout = 2s}), Outcome::kUnavailable);
}

}  // namespace
}  // namespace farheap::sim
