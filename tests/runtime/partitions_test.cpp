#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <chrono>
#include <map>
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

/// Servers 1 to `width` have the preferred copies, and the next `seconds` have the others.
client::ReadRoutes routes_of_width(std::uint32_t width, std::uint32_t seconds) {
  client::ReadRoutes routes;
  for (std::uint32_t server = 0; server < width + seconds; ++server)
    routes.servers.push_back({server + 1});
  for (std::uint32_t shard = 0; shard < 64; ++shard) {
    routes.shards.push_back(
        seconds == 0 ? client::ShardRoute{1, {shard % width}}
                     : client::ShardRoute{2, {shard % width, width + (shard / width % seconds)}});
  }
  return routes;
}

/// For each keeper, how many of 32,768 even keys it has in each shard.
std::vector<std::map<protocol::ShardIndex, int>> keys_by_keeper(
    const ShardDeal& deal, const std::vector<Shares::Weight>& weights, std::uint64_t away = 0) {
  Shares shares;
  shares.follow(deal, weights);
  shares.follow(deal, weights, away);
  std::vector<std::map<protocol::ShardIndex, int>> keys(weights.size());
  for (protocol::ShardIndex shard = 0; shard < 64; ++shard) {
    for (std::uint64_t low = 0; low < 512; ++low)
      ++keys.at(
          shares.of_key((std::uint64_t{shard} << 58) + ((low + (low % 8 * 512)) << 24)))[shard];
  }
  return keys;
}

std::vector<int> percents_for(const client::ReadRoutes& routes, std::size_t partitions,
                              const std::vector<Shares::Weight>& weights) {
  ShardDeal deal(partitions);
  deal.follow(routes);
  std::vector<int> percents;
  for (const auto& by_shard : keys_by_keeper(deal, weights)) {
    int keys = 0;
    for (const auto& [shard, count] : by_shard) keys += count;
    percents.push_back(((keys * 100) + 16384) / 32768);
  }
  return percents;
}

TEST(Shares, FollowTheWeightsWhateverThePartitions) {
  EXPECT_EQ(percents_for(routes_of_width(4, 0), 8, {9, 9, 9, 9, 9, 9, 9}), std::vector(7, 14));
  EXPECT_EQ(percents_for(routes_of_width(4, 4), 4, {32, 8, 24}), (std::vector{50, 13, 38}));
  EXPECT_EQ(percents_for(routes_of_width(4, 4), kMostPartitions, {4}), std::vector{100});
}

TEST(Shares, FollowTheWeightsOfKeepersThatHaveAServerEach) {
  EXPECT_EQ(percents_for(routes_of_width(4, 4), 8, {32, 32, 32, 32, 32, 32, 32, 32}),
            std::vector(8, 13));
  EXPECT_EQ(percents_for(routes_of_width(4, 4), 8, {25, 25, 25, 25, 32, 32, 32}),
            std::vector(7, 14));
  EXPECT_LT(percents_for(routes_of_width(4, 4), 8, {8, 32, 32, 32, 32, 32, 32, 32})[0], 6);
}

TEST(Shares, GiveAKeeperWithAServerOnlyKeysThatItHasWhateverThePoolsShape) {
  int seated = 0;
  for (std::uint32_t shape = 0; shape < 8 * 9; ++shape) {
    const std::uint32_t width = 1 + (shape % 8);
    client::ReadRoutes routes = routes_of_width(width, shape / 8);
    routes.shards[5] = {};
    ShardDeal deal(kMostPartitions);
    deal.follow(routes);
    for (const std::size_t keepers : {1, 2, 3, 4, 5, 7, 8, 13, 16, 64}) {
      const auto keys = keys_by_keeper(deal, std::vector(keepers, Shares::kFullWeight));
      std::set<protocol::ServerId> servers;
      for (std::size_t keeper = 0; keeper < keepers; ++keeper) {
        const protocol::ServerId server = deal.servers()->of_keeper(keeper, keepers).server;
        if (server == 0) continue;
        ++seated;
        EXPECT_FALSE(keys[keeper].empty()) << shape << ", " << keepers;
        servers.insert(server);
        for (const auto& [shard, count] : keys[keeper]) {
          const auto [first, second] = routes.shards[shard].servers;
          EXPECT_TRUE(shard == 5 || first + 1 == server || second + 1 == server);
        }
      }
      EXPECT_LE(servers.size(), 2 * width);
    }
  }
  EXPECT_GT(seated, 1000);
}

TEST(Shares, GiveTheKeysOfAKeeperThatIsAwayToThoseWhoseServersHaveThem) {
  constexpr std::size_t kKeepers = 7;
  constexpr std::uint32_t kUnreadServer = 7;
  const client::ReadRoutes routes = routes_of_width(4, 4);
  ShardDeal deal(8);
  deal.follow(routes);
  const std::vector weights(kKeepers, Shares::kFullWeight);
  const auto usual = keys_by_keeper(deal, weights);
  for (std::size_t away = 0; away < kKeepers; ++away) {
    auto keys = keys_by_keeper(deal, weights, only_bit(away));
    EXPECT_TRUE(keys[away].empty());
    std::set<std::size_t> with_further_server;
    for (std::size_t keeper = 0; keeper < kKeepers; ++keeper) {
      if (keeper == away) continue;
      for (const auto& [shard, count] : usual[keeper]) EXPECT_GE(keys[keeper][shard], count);
      const protocol::ServerId server = deal.servers()->of_keeper(keeper, kKeepers).server;
      for (const auto& [shard, count] : keys[keeper]) {
        const auto [first, second] = routes.shards[shard].servers;
        if (first + 1 == server || second + 1 == server) continue;
        EXPECT_EQ(second, kUnreadServer);
        with_further_server.insert(keeper);
      }
    }
    EXPECT_LE(with_further_server.size(), 1U);
  }
  EXPECT_EQ(keys_by_keeper(deal, weights, only_bit(1) | only_bit(5)), usual);
}

std::size_t servers_for(const ServerDeal& deal, std::size_t keepers) {
  const std::vector<std::size_t> ranks = deal.ranks_for(keepers);
  return std::set(ranks.begin(), ranks.end()).size();
}

TEST(ServerDeal, SpreadsReadsOnlyForKeepersBeyondTheHeapsWidth) {
  const ServerDeal deal(routes_of_width(4, 4));
  EXPECT_EQ(servers_for(deal, 4), 0U);
  EXPECT_EQ(servers_for(deal, 7), 7U);
  EXPECT_EQ(servers_for(deal, 16), 8U);
  EXPECT_EQ(deal.of_keeper(10, 16).server, 3U);
  EXPECT_EQ(deal.of_keeper(10, 16).turn, 1U);
}

TEST(ServerDeal, StillHasAServerForEachOfSevenKeepersOnceOneOfEightHasFailed) {
  for (std::uint32_t failed = 0; failed < 8; ++failed) {
    client::ReadRoutes routes = routes_of_width(4, 4);
    for (client::ShardRoute& route : routes.shards) {
      if (route.servers[0] == failed) std::swap(route.servers[0], route.servers[1]);
      if (route.servers[1] == failed) route.count = 1;
    }
    EXPECT_EQ(servers_for(ServerDeal(routes), 7), 7U) << failed;
  }
}

struct Copies {
  std::uint32_t shards = 0;
  client::ShardRoute route;
};

client::ReadRoutes routes_of(std::initializer_list<Copies> layout) {
  client::ReadRoutes routes;
  for (std::uint32_t server = 0; server < 7; ++server) routes.servers.push_back({server + 1});
  for (const auto& [shards, route] : layout)
    routes.shards.insert(routes.shards.end(), shards, route);
  return routes;
}

// One of eight servers has restarted and has few copies yet, and another has been given up.
TEST(ServerDeal, GivesAKeeperAServerThatHoldsNearlyAnEvenShare) {
  const client::ReadRoutes routes = routes_of({{7, {2, {0, 2}}},
                                               {6, {2, {0, 3}}},
                                               {5, {2, {0, 4}}},
                                               {4, {2, {0, 6}}},
                                               {4, {2, {1, 2}}},
                                               {7, {2, {1, 3}}},
                                               {6, {2, {1, 5}}},
                                               {5, {2, {1, 6}}},
                                               {6, {2, {2, 4}}},
                                               {5, {2, {2, 5}}},
                                               {5, {2, {3, 4}}},
                                               {4, {2, {3, 5}}}});
  EXPECT_EQ(servers_for(ServerDeal(routes), 7), 7U);
}

TEST(ServerDeal, LeavesOutAServerThatHoldsLittleThoughItHasAShardsOnlyCopy) {
  const client::ReadRoutes routes = routes_of({{7, {2, {0, 3}}},
                                               {7, {2, {0, 4}}},
                                               {7, {2, {0, 5}}},
                                               {7, {2, {1, 3}}},
                                               {7, {2, {1, 4}}},
                                               {7, {2, {1, 5}}},
                                               {7, {2, {2, 3}}},
                                               {6, {2, {2, 4}}},
                                               {6, {2, {2, 5}}},
                                               {2, {2, {2, 6}}},
                                               {1, {1, {6}}}});
  const ServerDeal deal(routes);
  EXPECT_EQ(servers_for(deal, 7), 6U);
  for (std::size_t keeper = 0; keeper < 7; ++keeper)
    EXPECT_NE(deal.of_keeper(keeper, 7).server, 7U);
  const std::vector<int> percents = percents_for(routes, 8, std::vector(7, Shares::kFullWeight));
  EXPECT_GE(std::ranges::min(percents), 10);
  EXPECT_LE(std::ranges::max(percents), 18);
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

TEST(Shares, TwoKeepersKeepTheirServersUnlessOneIsFarSlower) {
  const auto falls = [](int delay_us, int keepers) {
    return Shares::next_weight(Shares::kFullWeight, std::chrono::microseconds(delay_us),
                               std::chrono::microseconds(20), keepers) < Shares::kFullWeight;
  };
  EXPECT_TRUE(falls(24, 7));
  EXPECT_FALSE(falls(24, 2));
  EXPECT_TRUE(falls(30, 2));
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
