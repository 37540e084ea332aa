// Where shards go: for new heaps, and as the pool grows, shrinks and fills unevenly.
#include <array>
#include <cmath>

#include "coordinator/model_pool.hpp"

namespace farheap::coordinator {
namespace {

using namespace protocol;
using Placement = ModelPool;

TEST_F(Placement, AHeapReadsFromFourServersAndKeepsItsSecondCopiesOnFourOthers) {
  start(80);
  const HeapId heap = open("a", kMiB);
  run_for(10s);
  EXPECT_EQ(members(heap, 0).size(), 4U);
  EXPECT_EQ(members(heap).size(), 8U);
}

TEST_F(Placement, WithFlashEachOfAHeapsEightServersHasAnEvenShareOfBothRoles) {
  start(20);
  for (ModelServer& each : servers) each.flash = FlashReport{.memory_bytes = 1};
  run_for(1s);
  const HeapId heap = open("a", kMiB);
  run_for(60s);
  EXPECT_EQ(members(heap).size(), 8U);
  std::map<ServerId, std::array<int, 2>> copies;
  for (const Shard& shard : record(heap).shards) {
    for (const std::size_t role : {0, 1}) ++copies[shard.members[role].server][role];
  }
  for (const auto& [id, by_role] : copies) {
    EXPECT_EQ(by_role[0], 8);
    EXPECT_NEAR(by_role[1], 8, 1);
  }
}

TEST_F(Placement, AFleetsServersAreEachReadByAboutAsManyHeaps) {
  start(80);
  std::map<ServerId, int> readers;
  for (int i = 0; i < 300; ++i) {
    for (const ServerId id : members(open("h" + std::to_string(i)), 0)) ++readers[id];
  }
  EXPECT_EQ(readers.size(), 80U);
  for (const auto& [id, heaps] : readers) EXPECT_NEAR(heaps, 15, 1);
}

TEST_F(Placement, WidthsAndShardCountAreSettings) {
  policy = {.read_width = 2, .scatter_width = 10, .shard_count = 20};
  start(16);
  const HeapId heap = open("a");
  EXPECT_EQ(record(heap).shards.size(), 20U);
  EXPECT_EQ(members(heap, 0).size(), 2U);
  EXPECT_EQ(members(heap, 1).size(), 10U);
}

TEST_F(Placement, EachServerHasSeveralPartnersToBeRepairedFrom) {
  start(8);
  std::map<ServerId, std::set<ServerId>> partners;
  for (const Shard& shard : record(open("a")).shards) {
    partners[shard.members[0].server].insert(shard.members[1].server);
  }
  for (const auto& [id, others] : partners) EXPECT_GE(others.size(), 3U);
}

TEST_F(Placement, ServersFillInProportionToTheirCapacity) {
  add_server("", 2 * kGiB);
  start(4);
  open("a", kMiB);
  EXPECT_LT(imbalance(), 1.06);
}

TEST_F(Placement, EverySurvivorOfASmallPoolTakesItsShareOfARepair) {
  const ServerId large = add_server("", 3 * kGiB);
  start(3);
  const HeapId heap = open("a", kMiB);
  run_for(1s);  // Until every server has reported its sizes.
  const HeapRecord before = record(heap);
  kill(large);
  run_for(1s);
  std::map<ServerId, std::size_t> taken;
  std::size_t lost = 0;
  for (std::size_t index = 0; index < before.shards.size(); ++index) {
    lost += before.shards[index].holds(large) ? 1 : 0;
    const Shard after = record(heap).shards[index];
    for (const Member& member : after.members) {
      taken[member.server] += before.shards[index].holds(member.server) ? 0 : 1;
    }
  }
  for (const auto& [id, shards] : taken) EXPECT_LE(shards, (lost / 3) + 2) << "server " << id;
}

TEST_F(Placement, CopiesMoveApartWhenASecondDomainAppears) {
  for (int i = 0; i < 4; ++i) add_server("east");
  start(0);
  const HeapId heap = open("a", kMiB);
  EXPECT_TRUE(status().healthy());
  for (int i = 0; i < 4; ++i) add_server("west");
  run_for(10s);
  for (const HeapId id : {heap, open("b")}) {
    ASSERT_TRUE(settled(id));
    for (const Shard& shard : record(id).shards) {
      EXPECT_NE(shard.members[0].server <= 4, shard.members[1].server <= 4);
    }
  }
}

TEST_F(Placement, ServersOnOneHostShareADomainUnlessToldOtherwise) {
  for (const char* address : {"left:1", "left:2", "right:1", "right:2"}) {
    server(add_server()).about.address = address;
  }
  start(0);
  for (const Shard& shard : record(open("a")).shards) {
    EXPECT_NE(shard.members[0].server <= 2, shard.members[1].server <= 2);
  }
}

TEST_F(Placement, LosingAWholeDomainLosesNothing) {
  for (int i = 0; i < 8; ++i) add_server(i < 4 ? "east" : "west");
  start(0);
  const HeapId heap = open("a", kMiB);
  for (ServerId id = 1; id <= 4; ++id) server(id).state = ModelServer::State::kPaused;
  run_for(15s);
  EXPECT_EQ(members(heap), (std::set<ServerId>{5, 6, 7, 8}));
  PoolStatus pool = status();
  EXPECT_EQ(std::exchange(pool.shards.in_one_domain, 0), policy.shard_count);
  EXPECT_TRUE(pool.healthy()) << "but for that";
}

TEST_F(Placement, ANewServerTakesItsShareWithNeverFewerThanTwoCopies) {
  start(3);
  open("a", kMiB);
  const ServerId added = add_server();
  run_for(10s, [&] { EXPECT_EQ(status().shards.degraded, 0U); });
  EXPECT_GT(server(added).used_bytes(sizes), 27 * kMiB);
  EXPECT_LT(imbalance(), 1.1);
}

TEST_F(Placement, EveningOutKeepsPartnersOnDifferentPairs) {
  start(2);
  const HeapId heap = open("a", kMiB);
  const ServerId added = add_server();
  run_for(20s);
  EXPECT_LT(imbalance(), 1.15);
  const std::vector<Shard> shards = record(heap).shards;
  for (ShardIndex index = 0; index < shards.size(); ++index) {
    if (!shards[index].holds(added)) continue;
    const Shard& partner = shards[partner_of(index, shards.size())];
    const auto is_shared = [&](const Member& member) { return partner.holds(member.server); };
    EXPECT_FALSE(std::ranges::all_of(shards[index].members, is_shared)) << index;
  }
}

TEST_F(Placement, UnevenHeapsEndWithinFifteenPercentOfTheMeanAndThenStayPut) {
  start(40);
  std::vector<HeapId> heaps;
  for (int rank = 1; rank <= 150; ++rank) heaps.push_back(open("h" + std::to_string(rank)));
  for (std::size_t i = 0; i < heaps.size(); ++i) sizes[heaps[i]] = 16 * kMiB / (i + 1);
  EXPECT_GT(imbalance(), 1.3);
  run_for(30s);
  EXPECT_LT(imbalance(), 1.15);
  double width = 0;
  for (const HeapId heap : heaps) width += static_cast<double>(members(heap, 0).size());
  EXPECT_LT(width / static_cast<double>(heaps.size()), 4.5);
  const std::size_t before = transactions_with_writes;
  run_for(10s);
  EXPECT_EQ(transactions_with_writes, before);
}

TEST_F(Placement, ACrowdedPoolEvensOutTooAndThenStaysPut) {
  start(40);
  std::vector<HeapId> heaps;
  heaps.reserve(100);
  for (int rank = 1; rank <= 100; ++rank) heaps.push_back(open("h" + std::to_string(rank)));
  for (std::size_t i = 0; i < heaps.size(); ++i) sizes[heaps[i]] = 46 * kMiB / (i + 1);
  run_for(30s);
  const std::size_t before = transactions_with_writes;
  run_for(10s);
  EXPECT_EQ(transactions_with_writes, before);
  EXPECT_LT(imbalance(), 1.15);
}

TEST_F(Placement, AHeapWidensWhenItOutgrowsItsServers) {
  start(16);
  const HeapId heap = open("a", 58 * kMiB);
  run_for(20s);
  EXPECT_GT(members(heap, 0).size(), 4U);
  for (const ModelServer& model : servers) EXPECT_LT(model.used_bytes(sizes), kGiB * 3 / 4);
}

TEST_F(Placement, ADrainEmptiesAServerAndOutlivesTheCoordinator) {
  start(5);
  const HeapId heap = open("a", kMiB);
  for (ModelServer& model : servers) model.fills = FillState::kRunning;
  ASSERT_EQ(call("server.drain", {{"server", "server-1"}}).verdict, Verdict::kOk);
  restart_coordinator(0);
  for (ModelServer& model : servers) model.fills = FillState::kDone;
  run_for(5s, [&] {
    for (const Shard& shard : record(heap).shards) {
      EXPECT_GE(std::ranges::count_if(shard.members, &Member::complete), 2);
    }
  });
  EXPECT_FALSE(members(heap).contains(1));
  EXPECT_FALSE(members(open("b")).contains(1));
}

TEST_F(Placement, ADrainThatWouldLeaveOneServerIsRefused) {
  start(2);
  EXPECT_EQ(call("server.drain", {{"server", "server-1"}}).verdict, Verdict::kPoolFull);
}

TEST_F(Placement, ARollingRestartLeavesAHeapAsNarrowAndEvenAsItWas) {
  start(8);
  const HeapId heap = open("a", 8 * kMiB);
  for (ServerId id = 1; id <= 8; ++id) {
    call("server.drain", {{"server", hex_id(id)}});
    run_for(2s);
    ASSERT_FALSE(members(heap).contains(id));
    restart(id);
    run_for(5s);
  }
  run_for(10s);
  EXPECT_LE(members(heap, 0).size(), 4U);
  EXPECT_LT(imbalance(), 1.15);
}

TEST_F(Placement, AFleetOpensInBatchesFailsOverInFewWritesAndIdlesInSilence) {
  start(256);
  for (std::uint64_t i = 1; i <= 1000; ++i) send(OpenHeap{.name = std::to_string(i), .token = i});
  run_for(1s);
  EXPECT_EQ(status().heaps, 1000U);
  EXPECT_LE(transactions_with_writes, 10U);
  for (const ServerStatus& each : status().servers) EXPECT_NEAR(each.shards, 500, 20);

  const std::uint64_t touched = server(7).records.size();
  const std::uint64_t changes = status().changes_stored;
  transactions_with_writes = 0;
  kill(7);
  run_for(kTickInterval);
  EXPECT_EQ(status().changes_stored - changes, touched);
  EXPECT_EQ(transactions_with_writes, 1U);

  run_for(1s);
  transactions_with_writes = messages_to_servers = 0;
  run_for(1s);
  EXPECT_TRUE(status().healthy());
  EXPECT_EQ(transactions_with_writes + messages_to_servers, 0U);
}

TEST_F(Placement, ARollingRestartFillsTheServerThatHasJustComeBack) {
  start(8);
  const HeapId heap = open("a", kMiB);
  run_for(1s);
  std::set<std::pair<ServerId, ShardIndex>> fills;
  std::size_t on_readers = 0;
  const auto note_fills = [&] {
    const HeapRecord now_stored = record(heap);
    for (ShardIndex index = 0; index < now_stored.shards.size(); ++index) {
      for (const Member& member : now_stored.shards[index].members) {
        if (member.complete() || !fills.emplace(member.server, index).second) continue;
        const auto reads_there = [&](const Shard& shard) {
          return shard.members.front() == Member{member.server};
        };
        on_readers += std::ranges::any_of(now_stored.shards, reads_there) ? 1 : 0;
      }
    }
  };
  for (ServerId id = 1; id <= 8; ++id) {
    for (ModelServer& model : servers) model.fills = FillState::kRunning;
    call("server.drain", {{"server", hex_id(id)}});
    run_for(5s, note_fills);
    for (ModelServer& model : servers) model.fills = FillState::kDone;
    while (members(heap).contains(id)) run_for(kTickInterval, note_fills);
    restart(id);
    run_for(500ms, note_fills);
  }
  // Each of 128 copies must move once, and the first drain has no empty server to fill.
  EXPECT_LE(fills.size(), 160U);
  EXPECT_LE(on_readers, 24U);
  EXPECT_LE(members(heap, 0).size(), 4U);
}

}  // namespace
}  // namespace farheap::coordinator
