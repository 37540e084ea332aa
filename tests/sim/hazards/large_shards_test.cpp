// Heaps whose shards are too large for the repair headroom to cover the gaps between them.
#include <algorithm>
#include <ostream>
#include <string>
#include <vector>

#include "base/units.hpp"
#include "sim/hazards/hazard_test.hpp"

namespace farheap::sim {
namespace {

struct PackedPool {
  std::uint32_t servers = 0;
  std::uint32_t shards = 0;
  std::uint32_t heaps = 1;

  friend std::ostream& operator<<(std::ostream& out, const PackedPool& pool) {
    return out << pool.heaps << "HeapsOf" << pool.shards << "On" << pool.servers;
  }
};

class LargeShards : public Hazard {
 protected:
  static constexpr std::uint64_t kServerBytes = 4 * kMiB;

  void start_pool(const PackedPool& pool) {
    start({.servers = pool.servers,
           .shards = pool.shards,
           .capacity_bytes = kServerBytes,
           .page_bytes = 64 * kKiB,
           .rebalance = true});
    writers = {owner};
    while (writers.size() < pool.heaps) {
      writers.push_back(&sim.start_owner({.heap = std::to_string(writers.size())}));
      ASSERT_TRUE(eventually([&] { return writers.back()->opened() == Outcome::kOk; }));
    }
  }

  /// They write in turn, until each has been refused.
  void fill(std::vector<Owner*> growing) {
    while (!growing.empty()) {
      std::erase_if(growing, [&](Owner* writer) {
        const Outcome outcome = await(writer->write({{next_++, 8000}}), 40s);
        EXPECT_TRUE(outcome == Outcome::kOk || outcome == Outcome::kPoolFull);
        return outcome != Outcome::kOk;
      });
    }
  }

  bool has_every_copy_without(protocol::ServerId dead) const {
    const auto is_whole = [&](const protocol::Shard& shard) {
      return shard.find_member(dead) == nullptr &&
             std::ranges::count_if(shard.members, &protocol::Member::complete) >= 2;
    };
    return std::ranges::all_of(writers, [&](const Owner* writer) {
      return std::ranges::all_of(writer->record().shards, is_whole);
    });
  }

  std::vector<Owner*> writers;

 private:
  Key next_ = kKeys;
};

TEST_F(LargeShards, AreRepairedAfterTheLossOfARack) {
  start({.servers = 8,
         .shards = 7,
         .capacity_bytes = kServerBytes / 2,
         .page_bytes = 64 * kKiB,
         .rebalance = true,
         .racks = 4});
  for (int round = 0; round < 2; ++round) {
    fill({owner});
    world.run_for(3s);
  }
  ASSERT_TRUE(eventually([&] { return sim.healthy(); }));
  for (const std::size_t server : {0, 4}) sim.kill(server);
  EXPECT_TRUE(eventually([&] { return sim.healthy(); }));
}

class LargeShardsInTwoRacks : public LargeShards,
                              public ::testing::WithParamInterface<PackedPool> {};

TEST_P(LargeShardsInTwoRacks, AreRepairedWithinTheirRackAndOutliveTheOther) {
  const PackedPool pool = GetParam();
  start({.servers = pool.servers,
         .shards = pool.shards,
         .capacity_bytes = kServerBytes / 2,
         .page_bytes = 64 * kKiB,
         .rebalance = true,
         .racks = 2});
  writers = {owner};
  for (int round = 0; round < 2; ++round) {
    fill(writers);
    world.run_for(3s);
  }
  const std::uint64_t survivors = (pool.servers / 2) - 1;
  const std::uint64_t on_a_survivor = (pool.shards + survivors - 1) / survivors;
  EXPECT_GT(sim.balance().used_bytes, pool.shards * kServerBytes / on_a_survivor * 2 / 3);

  const std::size_t victim = holder(0, 0);
  const protocol::ServerId dead = sim.servers[victim]->id();
  sim.servers[victim] = nullptr;
  ASSERT_TRUE(eventually([&] { return has_every_copy_without(dead); }));
  EXPECT_TRUE(eventually([&] { return sim.coordinators[0]->status().healthy(); }));
  for (std::size_t server = 1 - (victim % 2); server < pool.servers; server += 2)
    sim.servers[server] = nullptr;
  read_all();
}

INSTANTIATE_TEST_SUITE_P(Shapes, LargeShardsInTwoRacks,
                         ::testing::ValuesIn(std::vector<PackedPool>{
                             {6, 3}, {6, 5}, {6, 7}, {8, 4}, {8, 7}, {8, 10}, {10, 5}, {10, 9}}),
                         ::testing::PrintToStringParamName());

class LargeShardsInAFullPool : public LargeShards,
                               public ::testing::WithParamInterface<PackedPool> {};

TEST_P(LargeShardsInAFullPool, AreRepaired) {
  const PackedPool pool = GetParam();
  start_pool(pool);
  fill(writers);
  const std::uint64_t copies = 2 * pool.shards * pool.heaps;
  const std::uint64_t on_a_survivor = (copies + pool.servers - 2) / (pool.servers - 1);
  const std::uint64_t packable = std::min(copies * kServerBytes / on_a_survivor, sim.limit_bytes());
  EXPECT_GT(sim.balance().used_bytes, packable * 3 / 4);

  const protocol::ServerId dead = shard(0).members[0].server;
  sim.servers[sim.index_of(dead)] = nullptr;
  EXPECT_TRUE(eventually([&] { return has_every_copy_without(dead); }));
}

INSTANTIATE_TEST_SUITE_P(Shapes, LargeShardsInAFullPool,
                         ::testing::ValuesIn(std::vector<PackedPool>{
                             {4, 2}, {4, 8}, {6, 8}, {6, 16}, {16, 64}, {4, 2, 2}, {6, 1, 8}}),
                         ::testing::PrintToStringParamName());

TEST_F(LargeShards, ThatCanGrowNoMoreStopNoOtherHeap) {
  start_pool({.servers = 5, .shards = 1, .heaps = 2});
  fill({writers[0]});
  fill({writers[1]});
  EXPECT_GT(sim.balance().used_bytes, 4 * kServerBytes * 9 / 10);
}

}  // namespace
}  // namespace farheap::sim
