// Servers that answer, but only part of the time.
#include "sim/hazards/hazard_test.hpp"

namespace farheap::sim {
namespace {

class SlowServer : public Hazard {
 protected:
  /// Writes steadily, while `process` is stopped for the first half of each period. Returns the
  /// share of the writes that were saved within 10 ms.
  double write_beside(Process& process, Duration period, Duration length) {
    int writes = 0;
    int prompt = 0;
    const Instant start = world.now();
    for (; world.now() < start + length; ++writes) {
      if ((world.now() - start) % period < period / 2) {
        process.pause();
      } else if (process.paused()) {
        process.resume();
      }
      const Ticket write = owner->write({{static_cast<Key>(writes) % kKeys, 100, false}});
      world.run_for(10ms);
      prompt += write->outcome == Outcome::kOk ? 1 : 0;
    }
    if (process.paused()) process.resume();
    return static_cast<double>(prompt) / writes;
  }

  bool is_member(std::size_t server) const {
    return std::ranges::any_of(sim.record().shards, [&](const protocol::Shard& shard) {
      return shard.find_member(sim.servers[server]->id()) != nullptr;
    });
  }

  static constexpr Shape kShape{.servers = 4, .shards = 8, .rebalance = true};
};

class StoppedHalfOfTheTime : public SlowServer, public ::testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(PeriodInMs, StoppedHalfOfTheTime, ::testing::Values(100, 400, 1000));

TEST_P(StoppedHalfOfTheTime, IsReplacedWithinTwoSecondsAndStaysOut) {
  start(kShape);
  const Duration period = std::chrono::milliseconds(GetParam());
  ASSERT_LT(write_beside(*sim.servers[0], period, 2s), 0.95);
  EXPECT_FALSE(is_member(0));
  EXPECT_GT(write_beside(*sim.servers[0], period, 30s), 0.99);
  audit(sim);
}

TEST_F(SlowServer, IsNotBlamedForOnePause) {
  start(kShape);
  write_beside(*sim.servers[0], 1s, 1s);
  write_beside(*sim.servers[0], 60ms, 60ms);
  EXPECT_EQ(sim.record().epoch, 1U);
}

TEST_F(SlowServer, IsNotBlamedForTheOwnersOwnStalls) {
  start(kShape);
  for (int round = 0; round < 50; ++round) {
    for (Key key = 0; key < 2; ++key) owner->write({{(round + key) % kKeys, 100, false}});
    world.run_for(40us);
    owner->pause();
    world.run_for(100ms);
    owner->resume();
    for (Key key = 0; key < kKeys; ++key) put(key);
  }
  EXPECT_EQ(sim.record().epoch, 1U);
}

// The first ousted copy and the filling member add up to a whole one, but neither serves reads.
TEST_F(SlowServer, GoesOnServingReadsWhileItsShardsAreUnderRepair) {
  start({.servers = 4, .shards = 8});
  hold_repairs();
  const std::size_t ousted = holder(0, 0);
  const std::size_t slow = holder(0, 1);
  sim.servers[ousted]->pause();
  ASSERT_TRUE(eventually([&] { return !is_member(ousted); }));
  sim.servers[ousted]->resume();
  write_beside(*sim.servers[slow], 400ms, 3s);
  for (Key key = 0; key < kKeys; ++key) ASSERT_EQ(await(owner->read(key), 1s), Outcome::kOk);
  heal();
  write_beside(*sim.servers[slow], 400ms, 10s);
  EXPECT_FALSE(is_member(slow));
  audit(sim);
}

TEST_F(SlowServer, StaysWhenNoOtherCanTakeItsPlace) {
  start({.servers = 2});
  write_beside(*sim.servers[0], 200ms, 5s);
  EXPECT_EQ(sim.record().epoch, 1U);
  audit(sim);
}

}  // namespace
}  // namespace farheap::sim
