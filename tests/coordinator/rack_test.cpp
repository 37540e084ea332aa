// The room that a pool keeps for the loss of a whole failure domain.
#include "coordinator/model_pool.hpp"

namespace farheap::coordinator {
namespace {

class Racks : public ModelPool {
 protected:
  static constexpr std::size_t kHeaps = 12;

  void add_rack(const std::string& name, std::size_t count) {
    while (count-- > 0) add_server(name);
  }

  /// The first rack has the lowest IDs.
  void start_racks(const std::vector<std::size_t>& counts) {
    for (const std::size_t count : counts) add_rack(std::to_string(servers.size()), count);
    start(0);
  }

  std::uint64_t limit_bytes() {
    const PoolStatus pool = status();
    return pool.capacity_bytes - pool.headroom_bytes;
  }

  void fill_with(std::uint64_t bytes) {
    for (std::size_t heap = 0; heap < kHeaps; ++heap) {
      heaps.push_back(open(std::to_string(heap), bytes / 2 / kHeaps / policy.shard_count));
    }
    run_for(20s);
  }

  bool refuses() {
    const protocol::ReportFull refusal{
        .owner = owner(heaps[0]), .server = *members(heaps[0]).rbegin(), .bytes = 4096};
    return insist(refusal).verdict == Verdict::kPoolFull;
  }

  std::vector<HeapId> heaps;
};

class RackShapes : public Racks, public ::testing::WithParamInterface<std::vector<std::size_t>> {};

TEST_P(RackShapes, AFullPoolSavesWithoutItsLargestRack) {
  start_racks(GetParam());
  fill_with(limit_bytes());
  ASSERT_TRUE(refuses());
  EXPECT_TRUE(status().can_lose_a_domain);
  const ServerId last_dead = GetParam().front();
  for (ServerId id = 1; id <= last_dead; ++id) server(id).state = ModelServer::State::kPaused;
  run_for(5s);
  for (const HeapId heap : heaps) EXPECT_GT(*members(heap).begin(), last_dead);
  run_for(20s);
  EXPECT_EQ(status().shards.degraded, 0U);
}

INSTANTIATE_TEST_SUITE_P(Racks, RackShapes,
                         ::testing::Values(std::vector<std::size_t>{3, 3, 3, 3},
                                           std::vector<std::size_t>{4, 4, 4},
                                           std::vector<std::size_t>{5, 4, 2}));

using TwoRacks = RackShapes;

TEST_P(TwoRacks, AFullPoolOutlivesAServerAndThenTheOtherRack) {
  start_racks(GetParam());
  fill_with(limit_bytes());
  ASSERT_TRUE(refuses());
  kill(1);
  run_for(20s);
  EXPECT_TRUE(status().healthy());
  for (ServerId id = GetParam().front() + 1; id <= servers.size(); ++id) kill(id);
  run_for(5s);
  EXPECT_EQ(status().shards.lost, 0U);
}

INSTANTIATE_TEST_SUITE_P(Racks, TwoRacks,
                         ::testing::Values(std::vector<std::size_t>{2, 2},
                                           std::vector<std::size_t>{4, 4},
                                           std::vector<std::size_t>{3, 5}));

TEST_F(Racks, OnlyADrainLowersTheLimitOfTwoAndNoNewLeaderLiftsIt) {
  start_racks({5, 5});
  const std::uint64_t limit = limit_bytes();
  ASSERT_EQ(limit, (8 * kGiB) - (kGiB / 4));
  fill_with(5 * kGiB);
  kill(1);
  run_for(20s);
  restart_coordinator(0);
  run_for(10s);
  EXPECT_EQ(limit_bytes(), limit);
  call("server.drain", {{"server", hex_id(10)}});
  run_for(1s);
  EXPECT_EQ(limit_bytes(), limit - (2 * kGiB));
}

TEST_F(Racks, APoolOfTwoThatIsAlreadyPastTheirLimitGoesOn) {
  start_racks({7});
  fill_with(3 * kGiB);
  add_rack("new", 2);
  run_for(5s);
  EXPECT_GT(limit_bytes(), 7 * kGiB);
}

TEST_F(Racks, APoolOfThreeThatLosesOneKeepsTheRoomForThat) {
  start_racks({2, 2, 2});
  for (const ServerId id : {1, 2}) kill(id);
  run_for(20s);
  EXPECT_EQ(limit_bytes(), (3 * kGiB) - (kGiB / 8));
}

TEST_F(Racks, TheLimitStaysAsItWasWhileARackIsDarkEvenUnderANewLeader) {
  start_racks({3, 3, 3, 3});
  fill_with(7 * kGiB);
  for (ServerId id = 1; id <= 3; ++id) kill(id);
  run_for(20s);
  EXPECT_FALSE(refuses());
  EXPECT_FALSE(status().can_lose_a_domain);
  restart_coordinator(0);
  run_for(10s);
  EXPECT_FALSE(refuses());
}

TEST_F(Racks, NeitherADeathNorANewLeaderLiftsTheLimit) {
  start_racks({3, 3, 3, 3});
  const std::uint64_t limit = limit_bytes();
  fill_with(limit);
  kill(1);
  run_for(20s);
  restart_coordinator(0);
  run_for(10s);
  EXPECT_EQ(limit_bytes(), limit);
}

TEST_F(Racks, ADrainLowersTheLimit) {
  start_racks({3, 3, 3, 3});
  const std::uint64_t limit = limit_bytes();
  call("server.drain", {{"server", hex_id(1)}});
  run_for(1s);
  EXPECT_EQ(limit_bytes(), limit - kGiB);
}

TEST_F(Racks, ADrainedServerDoesNotLetARacksLossLowerTheLimit) {
  start_racks({3, 3, 3, 4});
  call("server.drain", {{"server", hex_id(13)}});
  fill_with(7 * kGiB);
  for (ServerId id = 1; id <= 3; ++id) kill(id);
  run_for(20s);
  EXPECT_FALSE(refuses());
  restart_coordinator(0);
  run_for(10s);
  EXPECT_FALSE(refuses());
}

TEST_F(Racks, ANewLeaderDoesNotSubtractADrainedServerAgain) {
  start_racks({3, 3, 3, 4});
  call("server.drain", {{"server", hex_id(13)}});
  fill_with(7 * kGiB);
  for (ServerId id = 1; id <= 3; ++id) kill(id);
  restart_coordinator(0);
  run_for(30s);
  EXPECT_FALSE(refuses());
  EXPECT_EQ(limit_bytes(), (8 * kGiB) - (kGiB / 8));
}

TEST_F(Racks, APoolThatIsAlreadyPastTheLimitOnlyAlerts) {
  start_racks({4, 4});
  fill_with(6 * kGiB);
  add_rack("new", 1);
  run_for(5s);
  EXPECT_FALSE(refuses());
  EXPECT_FALSE(status().can_lose_a_domain);

  add_rack("new", 3);
  run_for(20s);
  EXPECT_TRUE(status().can_lose_a_domain);
  EXPECT_EQ(limit_bytes(), 15 * kGiB / 2);
}

}  // namespace
}  // namespace farheap::coordinator
