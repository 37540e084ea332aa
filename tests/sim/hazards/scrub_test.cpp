// Corrupt objects that nobody reads are found and mended in the background.
#include "sim/hazards/hazard_test.hpp"

namespace farheap::sim {
namespace {

using server::WorkerCounts;

class Scrubbing : public Hazard {
 protected:
  void corrupt(std::size_t server, Key key) {
    ASSERT_TRUE(sim.servers[server]->corrupt(sim.record().heap, key));
  }
  bool is_corrupt(std::size_t server, Key key) {
    return sim.servers[server]->has_corrupt(sim.record().heap, key);
  }
};

TEST_F(Scrubbing, OldCorruptionAndALaterDeathLoseNoKey) {
  start({.shards = 1});
  const std::size_t struck = holder(0, 0);
  const std::size_t sound = holder(0, 1);
  crash_owner();
  for (Key key = 0; key < kKeys; ++key) corrupt(struck, key);
  world.run_for(70s);
  EXPECT_EQ(sim.servers[struck]->total(&WorkerCounts::scrub_finds), kKeys);
  EXPECT_EQ(sim.servers[sound]->total(&WorkerCounts::scrub_finds), 0U);
  sim.servers[sound] = nullptr;
  reopen();
  read_all();
}

TEST_F(Scrubbing, LaterPassesFindLaterCorruptionInEveryShard) {
  start({.servers = 2, .scrub_pace = {.interval = 5s}});
  world.run_for(12s);
  EXPECT_EQ(sim.servers[0]->total(&WorkerCounts::scrub_passes), 2U);
  for (Key key = 0; key < kKeys; ++key) corrupt(key % 2, key);
  world.run_for(5s);
  for (Key key = 0; key < kKeys; ++key) EXPECT_FALSE(is_corrupt(key % 2, key)) << key;
}

TEST_F(Scrubbing, GoesOnPastAnObjectThatIsCorruptInBothCopies) {
  start({.servers = 2, .shards = 1, .scrub_pace = {.interval = 5s}});
  corrupt(1, 0);
  for (Key key = 0; key < kKeys; ++key) corrupt(0, key);
  world.run_for(10s);
  for (Key key = 0; key < kKeys; ++key) EXPECT_EQ(is_corrupt(0, key), key == 0) << key;
  put(0);
  read_all();
}

TEST_F(Scrubbing, KeepsToItsRate) {
  constexpr std::int64_t kBytesPerSecond = 100'000;
  start({.servers = 2, .scrub_pace = {.bytes_per_s = kBytesPerSecond, .interval = {}}});
  for (Key key = 0; key < kKeys; ++key)
    ASSERT_EQ(await(owner->write({{key, 50'000}})), Outcome::kOk);
  const std::uint64_t before = sim.servers[0]->total(&WorkerCounts::scrubbed_bytes);
  world.run_for(50s);
  const std::uint64_t bytes = sim.servers[0]->total(&WorkerCounts::scrubbed_bytes) - before;
  EXPECT_GT(bytes, 45U * kBytesPerSecond);
  EXPECT_LT(bytes, 53U * kBytesPerSecond);
}

}  // namespace
}  // namespace farheap::sim
