#include <gtest/gtest.h>

#include <bit>
#include <chrono>
#include <set>
#include <thread>
#include <vector>

#include "runtime/partitions/roster.hpp"
#include "runtime/partitions/shard_deal.hpp"

namespace farheap::runtime {
namespace {

constexpr Instant kRosterStart = Instant() + std::chrono::hours(1);

// A view is its thread's, so each look comes from a thread of its own.
Roster::View look_as(Roster& roster, std::uint32_t thread_number, Duration time) {
  Roster::View view;
  std::jthread([&] { view = roster.attend(thread_number, kRosterStart + time); }).join();
  return view;
}

TEST(Roster, ThreadsShareThePartitionsOutAndGoRoundOneThatStops) {
  Roster roster(4, 4);
  EXPECT_EQ(look_as(roster, 7, {}).kept, 0b1111U);
  const PartitionSet second = look_as(roster, 9, {}).kept;
  const PartitionSet first = look_as(roster, 7, {}).kept;
  EXPECT_EQ(std::popcount(first), 2);
  EXPECT_EQ(first ^ second, 0b1111U);

  const Roster::View late = look_as(roster, 7, Roster::kLateTime);
  EXPECT_EQ(late.kept, first);
  EXPECT_EQ(late.stood_in_for, second);
  EXPECT_EQ(late.prompt_keepers[1], Roster::kNobody);
  EXPECT_EQ(look_as(roster, 9, Roster::kLateTime).kept, second);

  EXPECT_EQ(look_as(roster, 7, Roster::kLateTime + Roster::kGoneTime).kept, 0b1111U);
}

TEST(Roster, LeavesUpkeepToTheBackgroundThreadWhileItHasACore) {
  Roster roster(3, 3);
  Instant now = kRosterStart;
  const auto is_filled_by = [&](std::uint32_t threads) {
    for (std::uint32_t turn = 0; turn < 1000; ++turn)
      roster.attend(turn % threads, now += std::chrono::microseconds(50));
    EXPECT_EQ(Roster::last_view().fills_cores, roster.fills_cores(now));
    return roster.fills_cores(now);
  };
  EXPECT_FALSE(is_filled_by(2));
  EXPECT_TRUE(is_filled_by(3));
  EXPECT_FALSE(roster.fills_cores(now + Roster::kLapseTime));
  EXPECT_FALSE(is_filled_by(2));
}

TEST(Roster, AThreadFillsItsCoreThroughAStallButNotIfItIsMostlyAway) {
  Roster roster(1, 1);
  Instant now = kRosterStart;
  for (int turn = 0; turn < 1000; ++turn) roster.attend(0, now += std::chrono::microseconds(50));
  EXPECT_TRUE(roster.attend(0, now += std::chrono::milliseconds(2)).fills_cores);
  for (int turn = 0; turn < 10; ++turn) roster.attend(0, now += std::chrono::milliseconds(2));
  EXPECT_FALSE(roster.fills_cores(now));
}

TEST(Roster, NobodyIsLateForAStallThatStoppedTheOnlookerToo) {
  Roster roster(2, 2);
  look_as(roster, 9, {});
  roster.attend(7, kRosterStart);
  EXPECT_EQ(roster.attend(7, kRosterStart + (3 * Roster::kLateTime)).prompt_keepers[0], 9U);
  EXPECT_EQ(roster.attend(7, kRosterStart + (4 * Roster::kLateTime)).prompt_keepers[0],
            Roster::kNobody);
}

TEST(Shares, FollowTheWeightsWhateverThePartitions) {
  const auto keys_for = [](std::size_t partitions, const std::vector<Shares::Weight>& weights) {
    Shares shares;
    shares.cut(partitions, weights);
    std::vector<int> keys(weights.size());
    for (std::size_t partition = 0; partition < partitions; ++partition) {
      for (std::uint64_t hash = 0; hash < 32; ++hash) ++keys.at(shares.of_key(partition, hash));
    }
    return keys;
  };
  EXPECT_EQ(keys_for(8, {9, 9, 9, 9, 9, 9, 9}), (std::vector{37, 36, 37, 36, 37, 36, 37}));
  EXPECT_EQ(keys_for(3, {32, 8, 24}), (std::vector{48, 12, 36}));
  EXPECT_EQ(keys_for(kMostPartitions, {4}), std::vector{2048});
}

TEST(Roster, AKeeperHasLessWeightWhileItsTurnsAreLongerThanOthers) {
  Roster roster(2, 2);
  Duration time{};
  const auto weights_after_turns_of = [&](Duration length) {
    for (int turn = 0; turn < 10'000; ++turn) {
      if (turn % 100 == 0) look_as(roster, 9, time);
      roster.attend(7, kRosterStart + (time += length));
    }
    return std::pair(Roster::last_view().weights[0], Roster::last_view().weights[1]);
  };
  EXPECT_EQ(weights_after_turns_of(std::chrono::microseconds(50)),
            std::pair(Shares::kFullWeight, Shares::kLeastWeight));
  EXPECT_EQ(weights_after_turns_of(std::chrono::microseconds(16)),
            std::pair(Shares::kFullWeight, Shares::kFullWeight));
}

// By server, the partitions that its shards are in.
std::vector<std::set<PartitionIndex>> deal_for(std::uint32_t servers, std::size_t partitions) {
  client::ReadRoutes routes;
  for (std::uint32_t server = 0; server < servers; ++server) routes.servers.push_back({server + 1});
  for (std::uint32_t shard = 0; shard < 64; ++shard)
    routes.shards.push_back({1, {shard % servers}});
  ShardDeal deal(partitions);
  deal.follow(routes);
  std::vector<std::set<PartitionIndex>> dealt(servers);
  for (protocol::ShardIndex shard = 0; shard < 64; ++shard)
    dealt[shard % servers].insert(deal.of_shard(shard));
  return dealt;
}

TEST(ShardDeal, GivesEachPartitionAsFewServersAsItCan) {
  using Dealt = std::vector<std::set<PartitionIndex>>;
  EXPECT_EQ(deal_for(2, 2), (Dealt{{0}, {1}}));
  EXPECT_EQ(deal_for(4, 2), (Dealt{{0}, {0}, {1}, {1}}));
  EXPECT_EQ(deal_for(2, 5), (Dealt{{0, 1}, {2, 3, 4}}));
}

TEST(ShardDeal, StaysEvenWhenAFailedServersShardsAreReadFromFourOthers) {
  client::ReadRoutes routes;
  for (std::uint32_t server = 0; server < 7; ++server) routes.servers.push_back({server + 1});
  for (std::uint32_t shard = 0; shard < 64; ++shard)
    routes.shards.push_back({1, {shard < 48 ? 1 + (2 * (shard % 3)) : 2 * (shard % 4)}});
  ShardDeal deal(8);
  deal.follow(routes);
  std::vector<int> sizes(8);
  for (protocol::ShardIndex shard = 0; shard < 64; ++shard) ++sizes.at(deal.of_shard(shard));
  EXPECT_EQ(sizes, std::vector(8, 8));
}

}  // namespace
}  // namespace farheap::runtime
