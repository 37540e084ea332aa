// Allowances, repair headroom, quotas, and what happens when a server is full.
#include <random>

#include "coordinator/model_pool.hpp"
#include "coordinator/placement/ration.hpp"

namespace farheap::coordinator {
namespace {

using namespace protocol;

class Spaces : public ModelPool {
 protected:
  ReportFull refusal(HeapId heap, ServerId id) const {
    return {.owner = owner(heap), .server = id, .bytes = 4096};
  }
};

TEST_F(Spaces, CreditStopsShortOfWhatRepairWouldNeed) {
  // All but the largest server, and an eighth more.
  constexpr std::uint64_t kUsableBytes = 4 * kGiB - kGiB / 4;
  add_server("", 2 * kGiB);
  start(4);
  // Every server grants all that it may, as soon as it may.
  run_for(20s, [&] {
    std::uint64_t granted = 0;
    for (ModelServer& model : servers) {
      granted += model.credit_bytes = std::max(model.credit_bytes, model.allowance.limit_bytes);
    }
    ASSERT_LE(granted, kUsableBytes);
  });
  EXPECT_GT(status().credit_bytes, kUsableBytes * 99 / 100);
}

TEST_F(Spaces, CreditThatIsNotYetSpentCountsTowardsThePackingLimit) {
  policy.shard_count = 2;
  start(4);
  const HeapId heap = open("a");
  for (ModelServer& model : servers) model.credit_bytes = model.heap_credit_bytes = kGiB / 4;
  run_for(1s);
  // A survivor must hold two of the four copies.
  for (ModelServer& model : servers) {
    ASSERT_TRUE(model.allowance.heap_limit_bytes.contains(heap));
    EXPECT_LT(model.allowance.heap_limit_bytes.at(heap), kGiB / 2);
  }
}

TEST_F(Spaces, APoolThatOverheadHasTakenPastItsLimitOpensOnlyTheHeapsThatItHas) {
  start(4);
  open("a", 22 * kMiB);
  for (ModelServer& model : servers) model.overhead_bytes = 64 * kMiB;
  run_for(1s);
  EXPECT_EQ(ask(OpenHeap{.name = "b", .token = 9}).verdict, Verdict::kPoolFull);
  EXPECT_EQ(insist(OpenHeap{.name = "a", .take_over = true, .token = 10}).verdict, Verdict::kOk);
  for (ModelServer& model : servers) model.overhead_bytes = 0;
  run_for(1s);
  EXPECT_EQ(insist(OpenHeap{.name = "b", .token = 9}).verdict, Verdict::kOk);
}

TEST_F(Spaces, APoolWithFlashNamesItsMemoryOnlyIfThatIsWhatIsFull) {
  start(4);
  const HeapId heap = open("a", 24 * kMiB);
  for (ModelServer& model : servers)
    model.flash = FlashReport{.memory_bytes = 2000, .memory_used_bytes = 1700};
  run_for(1s);
  EXPECT_TRUE(insist(refusal(heap, 1)).message.starts_with("the pool has used"));
  sizes[heap] = kMiB;
  for (ModelServer& model : servers) model.overhead_bytes = 900 * kMiB;
  run_for(1s);
  const HeapReply reply = insist(refusal(heap, 1));
  EXPECT_EQ(reply.verdict, Verdict::kPoolFull);
  EXPECT_NE(reply.message.find("`memory`"), std::string::npos) << reply.message;
  EXPECT_NE(reply.message.find("1700 of its 2000 bytes"), std::string::npos);
}

TEST_F(Spaces, AFullPoolSaysSoAndStillRepairs) {
  start(4);
  const HeapId heap = open("a", 24 * kMiB);
  run_for(1s);
  EXPECT_EQ(insist(refusal(heap, 1)).verdict, Verdict::kPoolFull);
  kill(1);
  run_for(2s);
  EXPECT_GE(status().used_bytes, 126 * 24 * kMiB);
}

TEST_F(Spaces, ALargeAllocationIsRefusedThoughSmallOnesKeepFindingRoom) {
  start(4);
  const HeapId heap = open("a", 22 * kMiB);
  run_for(1s);
  ReportFull large = refusal(heap, 1);
  large.bytes = 100 * kMiB;
  run_for(1s, [&] {
    ask(large);
    EXPECT_EQ(ask(refusal(heap, 1)).verdict, Verdict::kRetry);
  });
  EXPECT_EQ(ask(large).verdict, Verdict::kPoolFull);
}

TEST_F(Spaces, ALongWaitForRoomIsLoggedOnce) {
  start(4);
  const HeapId heap = open("a");
  const auto is_refused = [&] { ask(refusal(heap, 1)); };
  const auto tells_of_it = [](const std::string& line) {
    return line.find("heap 'a' wants 4") != std::string::npos;
  };
  run_for(4s, is_refused);
  EXPECT_EQ(std::ranges::count_if(logged, tells_of_it), 0);
  run_for(8s, is_refused);
  EXPECT_EQ(std::ranges::count_if(logged, tells_of_it), 1);
}

TEST_F(Spaces, AFullPoolRepairsThoughItsOnlyRoomIsBesideTheOtherCopy) {
  constexpr std::uint64_t kShardBytes = 23 * kMiB / 2;  // Two such heaps are all that it allows.
  policy.rebalance = false;  // It would make the room by chance, or not, as the sizes fall.
  start(2);
  const HeapId first = open("a", kShardBytes);
  run_for(500ms);
  add_server();
  add_server();
  run_for(300ms);
  const HeapId second = open("b", kShardBytes);
  run_for(5s);
  ASSERT_EQ(members(first), (std::set<ServerId>{1, 2}));
  ASSERT_EQ(members(second), (std::set<ServerId>{3, 4}));

  kill(1);
  run_for(10s);
  EXPECT_FALSE(members(first).contains(1));
  EXPECT_TRUE(settled(first));
  EXPECT_TRUE(settled(second));
  for (const ModelServer& model : servers) EXPECT_LE(model.used_bytes(sizes), kGiB);
}

TEST_F(Spaces, TheEndOfAMoveFreesItsBytesOnlyOnce) {
  constexpr std::uint64_t kUsableBytes = 3 * kGiB - kGiB / 8;
  start(3);
  const HeapId heap = open("a", 14 * kMiB);
  run_for(1s);
  const ServerId added = add_server();
  // Every server grants all that it may, as soon as it may.
  run_for(20s, [&] {
    for (ModelServer& model : servers) {
      const std::uint64_t room = excess(model.allowance.limit_bytes, model.used_bytes(sizes));
      model.credit_bytes = std::max(model.credit_bytes, room);
    }
  });
  ASSERT_TRUE(members(heap).contains(added));
  EXPECT_LE(status().used_bytes + status().credit_bytes, kUsableBytes);
}

TEST_F(Spaces, OneFullServerInAPoolWithRoomShedsShards) {
  policy.rebalance = false;
  start(10);
  const HeapId heap = open("a", 64 * kMiB);
  run_for(1s);
  const ServerId full = *members(heap).begin();
  EXPECT_EQ(ask(refusal(heap, full)).verdict, Verdict::kRetry);
  run_for(2s);
  EXPECT_LT(server(full).used_bytes(sizes) + 4096, server(full).allowance.limit_bytes);
}

TEST_F(Spaces, TheHeadroomLetsUnequalSurvivorsPairUp) {
  for (const std::uint64_t mib : {64, 64, 32}) add_server("", mib * kMiB);
  start(0);
  const PoolStatus empty = status();
  const std::uint64_t limit_bytes = empty.capacity_bytes - empty.headroom_bytes;
  EXPECT_EQ(limit_bytes, 56 * kMiB);
  const HeapId heap = open("a", limit_bytes / 2 / policy.shard_count);
  run_for(5s);
  kill(1);
  run_for(10s);
  EXPECT_EQ(members(heap), (std::set<ServerId>{2, 3}));
}

TEST_F(Spaces, AQuotaCountsTheCopiesThatARepairHasYetToMake) {
  start(3);
  call("tenant.quota", {{"tenant", "default"}, {"bytes", 128 * kMiB}});
  const HeapId heap = open("a", kMiB);
  run_for(1s);
  const protocol::ReportFull refusal{.owner = owner(heap), .server = 2, .bytes = 4096};
  ASSERT_EQ(insist(refusal).verdict, Verdict::kPoolFull);
  for (ModelServer& model : servers) model.fills = protocol::FillState::kRunning;
  kill(1);
  run_for(2s);
  ASSERT_LT(status().used_bytes, 100 * kMiB);
  EXPECT_EQ(insist(refusal).verdict, Verdict::kPoolFull);
}

TEST_F(Spaces, AQuotaCountsTheCopiesOnAServerThatANewLeaderHasYetToHear) {
  start(3);
  call("tenant.quota", {{"tenant", "default"}, {"bytes", 128 * kMiB}});
  open("a", kMiB);
  run_for(1s);
  server(1).state = ModelServer::State::kPaused;
  restart_coordinator(0);
  run_for(2s);
  for (const ServerId id : {2, 3}) {
    EXPECT_LE(server(id).allowance.tenants.at(0).limit_bytes, server(id).used_bytes(sizes));
  }
}

TEST_F(Spaces, AQuotaIsNotSoldAgainWhereAMoveHasEnded) {
  constexpr std::uint64_t kHeapBytes = 128 * kMiB;
  constexpr std::uint64_t kQuotaBytes = kHeapBytes + kMiB;
  start(3);
  call("tenant.quota", {{"tenant", "default"}, {"bytes", kQuotaBytes}});
  run_for(1s);
  const HeapId heap = open("a", kMiB);
  run_for(1s);
  const ServerId added = add_server();
  std::uint64_t most_for_sale = 0;
  run_for(20s, [&] {
    std::uint64_t for_sale = 0;
    for (const ModelServer& model : servers) {
      for (const auto& [tenant, limit] : model.allowance.tenants) {
        for_sale += excess(limit, model.used_bytes(sizes));
      }
    }
    most_for_sale = std::max(most_for_sale, for_sale);
  });
  ASSERT_TRUE(members(heap).contains(added));
  EXPECT_LE(kHeapBytes + most_for_sale, kQuotaBytes);
}

TEST_F(Spaces, AQuotaBindsOneTenantAndOutlivesTheCoordinator) {
  start(4);
  call("tenant.quota", {{"tenant", "default"}, {"bytes", 128 * kMiB}});
  restart_coordinator(0);
  run_for(600ms);
  const HeapId heap = open("a", kMiB / 2);
  run_for(1s);
  EXPECT_EQ(ask(refusal(heap, 1)).verdict, Verdict::kRetry);
  sizes[heap] = kMiB;
  run_for(1s);
  const HeapReply reply = insist(refusal(heap, 1));
  EXPECT_EQ(reply.verdict, Verdict::kPoolFull);
  EXPECT_NE(reply.message.find("quota"), std::string::npos);
  EXPECT_EQ(server(1).allowance.tenants.size(), 1U);
  call("tenant.quota", {{"tenant", "default"}, {"bytes", nullptr}});
  EXPECT_TRUE(server(1).allowance.tenants.empty());
}

TEST(Ration, IsNeverOverspentHoweverLateAndUnevenTheReports) {
  constexpr std::uint64_t kBudget = 1'000'000;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    Ration ration;
    std::array<std::uint64_t, 8> spent{};
    std::vector<Ration::Demand> reports(spent.size());
    for (ServerId id = 0; id < spent.size(); ++id) reports[id] = {id, 0, kBudget};
    for (std::uint64_t tick = 0; tick < 300; ++tick) {
      const Instant now = Instant{} + 50ms * tick;
      ration.want(random() % spent.size(), random() % 5000, now);
      ration.divide(kBudget, reports, now);
      std::uint64_t total = 0;
      for (ServerId id = 0; id < spent.size(); ++id) {
        if ((tick + id) % 5 == 0) reports[id].committed_bytes = spent[id];
        if (random() % (2 + 4 * id) == 0) spent[id] = std::max(spent[id], ration.limit(id));
        total += spent[id];
      }
      ASSERT_LE(total, kBudget) << "seed " << seed;
    }
    EXPECT_LT(ration.spare_bytes(), kBudget / 50);
  }
}

class TightRation : public ::testing::Test {
 protected:
  static constexpr std::uint64_t kBudget = 1000;

  /// Servers keep wanting these amounts for two seconds.
  void keep_wanting(const std::map<ServerId, std::uint64_t>& wants) {
    for (const Instant end = now + 2s; now < end; now += 100ms) {
      for (const auto& [server, bytes] : wants) ration.want(server, bytes, now);
      ration.divide(kBudget, reports, now);
    }
  }

  Ration ration;
  std::vector<Ration::Demand> reports{{0, 0, 5000}, {1, 0, 5000}, {2, 0, 5000}, {3, 0, 5000}};
  Instant now;
};

TEST_F(TightRation, MeetsOneWantWholeAndLeavesEveryServerAShareOfTheRest) {
  keep_wanting({{0, 400}, {1, 400}});
  keep_wanting({{0, 700}, {1, 700}, {3, 10}});
  EXPECT_GE(ration.limit(0), 700U);
  EXPECT_GT(ration.limit(2), 0U);
  EXPECT_GE(ration.limit(3), 10U);
}

TEST_F(TightRation, TakesBackWhatAnotherServerHoldsBeyondItsWant) {
  keep_wanting({{0, 600}});
  keep_wanting({});
  keep_wanting({{1, 600}});
  keep_wanting({{0, 480}, {1, 480}});
  EXPECT_GE(ration.limit(0), 480U);
  EXPECT_GE(ration.limit(1), 480U);
}

TEST_F(TightRation, ForgetsALargeWantThoughSmallOnesFollowIt) {
  keep_wanting({{0, 900}});
  keep_wanting({{0, 10}, {1, 600}});
  EXPECT_GE(ration.limit(1), 600U);
}

TEST_F(TightRation, FreesALoweredLimitThoughItKeepsFalling) {
  keep_wanting({{3, 900}});
  for (std::uint64_t stored = 20; stored > 0; --stored, now += 100ms) {
    reports[3] = {.server = 3, .committed_bytes = stored};
    ration.want(0, 700, now);
    ration.divide(kBudget, reports, now);
  }
  EXPECT_GE(ration.limit(0), 700U);
}

}  // namespace
}  // namespace farheap::coordinator
