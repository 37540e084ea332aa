// Erasures beside a move that takes long.
#include "sim/hazards/hazard_test.hpp"

namespace farheap::sim {
namespace {

/// One shard, whose fill takes a round trip for each of many objects.
class LongMove : public Hazard {
 protected:
  static constexpr Key kObjects = 600;

  void SetUp() override {
    start({.servers = 3, .shards = 1, .page_bytes = 64});
    std::vector<Change> puts;
    for (Key key = kKeys; key < kObjects; ++key) puts.push_back({key, 100});
    ASSERT_EQ(await(owner->write(puts)), Outcome::kOk);
    sim.network.set_weather({.latency = 5ms});
    sim.drain(holder(0, 0), true);
    ASSERT_TRUE(eventually([&] { return !shard(0).settled(); }));
    world.run_for(200ms);
  }

  std::size_t newcomer() { return holder(0, 0); }

  void erase_first(Key count) {
    std::vector<Change> erasures;
    for (Key key = 0; key < count; ++key) erasures.push_back({key});
    ASSERT_EQ(await(owner->write(erasures)), Outcome::kOk);
  }
};

TEST_F(LongMove, KeepsNoTombstoneForItsEnd) {
  erase_first(kKeys);
  world.run_for(300ms);
  for (const auto& server : sim.servers)
    EXPECT_FALSE(server->has_tombstone(sim.record().heap, 0)) << server->address();
  ASSERT_FALSE(shard(0).settled());
  audit(sim);
}

TEST_F(LongMove, BringsBackNoKeyThatWasErasedWhileItsPageWasOnTheWay) {
  const std::size_t source = sim.index_of(shard(0).members.front().source);
  sim.network.block(server_address(source), server_address(newcomer()));
  world.run_for(50ms);
  erase_first(kObjects);
  world.run_for(500ms);
  heal();
  ASSERT_TRUE(eventually([&] { return shard(0).settled(); }));
  audit(sim);
}

}  // namespace
}  // namespace farheap::sim
