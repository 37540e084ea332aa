// How many servers a heap reads from, in a pool that is nearly full and keeps changing.
#include "coordinator/model_pool.hpp"

namespace farheap::coordinator {
namespace {

using namespace protocol;

struct Crowd {
  std::size_t heaps = 0;
  double fullness = 0;  // Of the whole capacity, repair headroom included.
};

class Width : public ModelPool, public ::testing::WithParamInterface<Crowd> {
 protected:
  static constexpr ServerId kServers = 32;

  /// The heaps' sizes differ up to fourfold.
  void SetUp() override {
    start(kServers);
    const auto weight = [](std::size_t index) { return static_cast<double>(1 + (index * 7 % 4)); };
    double total = 0;
    for (std::size_t index = 0; index < GetParam().heaps; ++index) total += weight(index);
    const double bytes = GetParam().fullness * kServers * kGiB / (2 * kDefaultShardCount);
    for (std::size_t index = 0; index < GetParam().heaps; ++index) {
      heaps.push_back(
          open(std::to_string(index), static_cast<std::uint64_t>(bytes * weight(index) / total)));
      run_for(300ms);
    }
    expect_to_settle_narrow();
  }

  void expect_to_settle_narrow() {
    std::size_t quiet_rounds = 0;
    for (int round = 0; round < 120 && quiet_rounds < 4; ++round) {
      const std::size_t before = transactions_with_writes;
      run_for(1s);
      quiet_rounds = transactions_with_writes == before ? quiet_rounds + 1 : 0;
    }
    EXPECT_EQ(quiet_rounds, 4U) << "shards never stopped moving";
    EXPECT_TRUE(status().healthy());
    for (const HeapId heap : heaps) EXPECT_LE(members(heap, 0).size(), 5U);
  }

  double mean_width() const {
    double sum = 0;
    for (const HeapId heap : heaps) sum += static_cast<double>(members(heap, 0).size());
    return sum / static_cast<double>(heaps.size());
  }

  std::vector<HeapId> heaps;
};

INSTANTIATE_TEST_SUITE_P(Crowds, Width, ::testing::Values(Crowd{120, 0.83}, Crowd{30, 0.9}));

TEST_P(Width, HoldsThroughFailuresAndJoins) {
  for (ServerId id = 1; id <= 3; ++id) {
    kill(id);
    run_for(2s);
    EXPECT_LE(mean_width(), 5);
    if (GetParam().fullness > 0.85) add_server();
    expect_to_settle_narrow();
  }
  while (servers.size() < kServers + 3) add_server();
  expect_to_settle_narrow();
  EXPECT_LT(imbalance(), 1.1);
}

TEST_P(Width, HoldsThroughARollingRestart) {
  double worst = 0;
  for (ServerId id = 1; id <= 27; ++id) {
    ASSERT_EQ(call("server.drain", {{"server", hex_id(id)}}).verdict, Verdict::kOk);
    for (int step = 0; step < 100 && server(id).used_bytes(sizes) > 0; ++step) run_for(250ms);
    ASSERT_EQ(server(id).used_bytes(sizes), 0U);
    restart(id);
    run_for(500ms);
    worst = std::max(worst, mean_width());
  }
  EXPECT_LE(worst, 5);
  expect_to_settle_narrow();
}

TEST_P(Width, ADrainSpreadsOverManyServersThoughOneIsEmpty) {
  for (ModelServer& model : servers) model.fills = FillState::kRunning;
  server(add_server()).fills = FillState::kRunning;
  run_for(300ms);
  call("server.drain", {{"server", hex_id(1)}});
  run_for(1s);
  std::map<ServerId, std::uint64_t> incoming;
  std::uint64_t busiest = 0;
  std::uint64_t moving = 0;
  for (const HeapId heap : heaps) {
    for (const Shard& shard : record(heap).shards) {
      for (const Member& member : shard.members) {
        if (!member.complete()) busiest = std::max(busiest, incoming[member.server] += sizes[heap]);
      }
      if (shard.holds(1) && shard.members.size() == 3) moving += sizes[heap];
    }
  }
  EXPECT_GT(moving, server(1).used_bytes(sizes) * 3 / 4);
  EXPECT_LT(busiest, server(1).used_bytes(sizes) / 2);
}

class AskedWidth : public ModelPool {
 protected:
  HeapId open_at_width(std::uint32_t width, double share_of_server) {
    const HeapId heap =
        insist(OpenHeap{.name = "graph", .take_over = true, .token = ++token_, .read_width = width})
            .record.value()
            .heap;
    sizes[heap] = static_cast<std::uint64_t>(share_of_server * kGiB / kDefaultShardCount);
    return heap;
  }
  std::size_t settled_width(HeapId heap) {
    run_for(90s);
    const std::size_t before = transactions_with_writes;
    run_for(10s);
    EXPECT_EQ(transactions_with_writes, before) << "shards never stopped moving";
    EXPECT_TRUE(status().healthy());
    return members(heap, 0).size();
  }

 private:
  std::uint64_t token_ = 1000;
};

TEST_F(AskedWidth, OfOneHoldsOnACrowdedServerAndAfterItsDeath) {
  start(8);
  const HeapId heap = open_at_width(1, 0.8);
  EXPECT_EQ(members(heap, 0).size(), 1U);
  EXPECT_EQ(settled_width(heap), 1U);
  kill(*members(heap, 0).begin());
  EXPECT_EQ(settled_width(heap), 1U);
}

TEST_F(AskedWidth, NarrowsAnOldHeapAndOutlastsItsOwner) {
  start(8);
  const HeapId heap = open_at_width(0, 0.3);
  EXPECT_EQ(settled_width(heap), 4U);
  open_at_width(1, 0.3);
  open_at_width(0, 0.3);
  EXPECT_EQ(settled_width(heap), 1U);
}

TEST_F(AskedWidth, GivesWayWhenTheServerIsNearlyFull) {
  start(8);
  EXPECT_GT(settled_width(open_at_width(1, 0.95)), 1U);
}

}  // namespace
}  // namespace farheap::coordinator
