// Servers that answer, but only part of the time.
#include <gtest/gtest-spi.h>

#include "protocol/safety_rules.hpp"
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

  static constexpr protocol::Epoch kEpochOnceOpen = 2;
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

TEST_P(StoppedHalfOfTheTime, IsReplacedWithinFourSecondsThoughAnotherJustWas) {
  start({.servers = 5, .shards = 8});
  const Duration period = std::chrono::milliseconds(GetParam());
  write_beside(*sim.servers[0], period, 2s);
  ASSERT_FALSE(is_member(0));
  write_beside(*sim.servers[1], period, 4s);
  EXPECT_FALSE(is_member(1));
  audit(sim);
}

TEST_F(SlowServer, IsNotBlamedForOnePause) {
  start(kShape);
  write_beside(*sim.servers[0], 1s, 1s);
  write_beside(*sim.servers[0], 60ms, 60ms);
  EXPECT_EQ(sim.record().epoch, kEpochOnceOpen);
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
  EXPECT_EQ(sim.record().epoch, kEpochOnceOpen);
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

TEST_F(SlowServer, StillSuppliesEveryKindOfReadWhenTheOtherCopyDiesDuringItsRepair) {
  // A page holds one object and takes a round trip, so the repair lasts for minutes.
  start({.servers = 4, .shards = 2, .page_bytes = 64});
  constexpr Key kManyKeys = 30'000;
  std::vector<Change> load;
  for (Key key = kKeys; key < kManyKeys; ++key) load.push_back({key, 20});
  ASSERT_EQ(await(owner->write(load)), Outcome::kOk);
  sim.network.set_weather({.latency = 2ms});
  const std::size_t slow = holder(0, 0);
  const std::size_t other = holder(0, 1);
  for (int round = 0; round < 20 && is_member(slow); ++round) {
    write_beside(*sim.servers[slow], 200ms, 200ms);
  }
  ASSERT_FALSE(is_member(slow));
  // The ousted copy misses these.
  ASSERT_EQ(await(owner->write({{0, 100}, {1}, {2}, {3, 100}, {kManyKeys, 100}})), Outcome::kOk);
  sim.servers[other] = nullptr;

  for (Key key = 0; key < kKeys; ++key) ASSERT_EQ(await(owner->read(key), 1s), Outcome::kOk);
  EXPECT_EQ(await(owner->read(kManyKeys), 1s), Outcome::kOk);
  ASSERT_THAT(protocol::readable_members(shard(0)), ::testing::IsEmpty());
  const std::array sweeps{owner->scan_around(0), owner->call_agent_around(1)};
  for (const Ticket& sweep : sweeps) EXPECT_EQ(await(sweep, 300s), Outcome::kOk);
  ASSERT_TRUE(world.run_until([&] { return sim.healthy(); }, 600s));
  read_all();
}

TEST_F(SlowServer, StaysWhenNoOtherCanTakeItsPlace) {
  start({.servers = 2});
  write_beside(*sim.servers[0], 200ms, 5s);
  EXPECT_EQ(sim.record().epoch, kEpochOnceOpen);
  audit(sim);
}

class FlushAtPeak : public Hazard {
 protected:
  /// How long a flush of the main job sends for, at its peak and with no fault.
  static constexpr Duration kPassTime = 700ms;
  static constexpr std::int64_t kGoalMs = 1000;

  /// The flush is its writes alone. They keep to their pace, as if the outbox had room for all.
  std::int64_t flush_ms(std::optional<Duration> pause_after) {
    start({.servers = 8, .shards = 8});
    Process& sleeper = *sim.servers[holder(0, 0)];
    const Instant began = world.now();
    std::vector<Ticket> writes;
    for (; world.now() < began + kPassTime; world.run_for(2ms)) {
      if (pause_after && world.now() >= began + *pause_after && !sleeper.paused()) sleeper.pause();
      writes.push_back(owner->write({{static_cast<Key>(writes.size() % kKeys), 100}}));
    }
    for (const Ticket& write : writes) EXPECT_EQ(await(write), Outcome::kOk);
    const Duration took = world.now() - began;
    read_all();
    return took / 1ms;
  }
};

TEST_F(FlushAtPeak, EndsWithinASecond) { EXPECT_LE(flush_ms({}), kGoalMs); }

TEST_F(FlushAtPeak, EndsWithinASecondIfAServerPausesAsItBegins) {
  EXPECT_LE(flush_ms(0ms), kGoalMs);
}

// Expected to fail: journal/flush-beside-a-pause.md.
TEST_F(FlushAtPeak, KnownBugTakesOverASecondIfAServerPausesHalfWay) {
  const std::int64_t took_ms = flush_ms(kPassTime / 2);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(took_ms, kGoalMs), "took_ms");
}

}  // namespace
}  // namespace farheap::sim
