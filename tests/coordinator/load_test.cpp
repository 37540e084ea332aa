// Hot servers, and those that are slow or flapping.
#include <gtest/gtest-spi.h>

#include <ranges>

#include "coordinator/model_pool.hpp"

namespace farheap::coordinator {
namespace {

using namespace protocol;

class Load : public ModelPool {
 protected:
  /// What each heap wants of the server, if all reads go to the first complete copy.
  std::map<HeapId, double> cores_on(ServerId id) {
    std::map<HeapId, double> wanted;
    for (const auto& [heap, held] : server(id).records) {
      for (const Shard& shard : held.shards) {
        if (std::ranges::find_if(shard.members, &Member::complete)->server != id) continue;
        wanted[heap] += cores[heap] / static_cast<double>(held.shards.size());
      }
    }
    return wanted;
  }

  double demand_on(ServerId id) {
    double sum = 0;
    for (const auto& [heap, wanted] : cores_on(id)) sum += wanted;
    return sum;
  }

  double hottest() {
    double most = 0;
    for (ServerId id = 1; id <= servers.size(); ++id) most = std::max(most, demand_on(id));
    return most;
  }

  /// Each server has one core, and reports as a real one would.
  void serve_for(Duration duration) {
    run_for(duration, [&] {
      for (ServerId id = 1; id <= servers.size(); ++id) {
        const double demand = demand_on(id);
        server(id).busy_percent = static_cast<std::uint32_t>(100 * std::min(demand, 1.0));
        if (server(id).busy_percent < kHotPercent || (now - Instant{}) % 250ms != 0ms) continue;
        LoadReport load;
        for (const auto& [heap, wanted] : cores_on(id)) {
          load.heaps.push_back({heap, static_cast<std::uint32_t>(1000 * estimate_bias * wanted /
                                                                 std::max(demand, 1.0))});
        }
        leader().machine->receive(id, load, now);
      }
    });
  }

  /// Only the heaps that read from the server are busy, and they want 1.3 times what it can serve.
  void heat(ServerId id) {
    for (const HeapId heap : heaps) cores[heap] = members(heap, 0).contains(id) ? 1 : 0;
    const double scale = 1.3 / demand_on(id);
    for (auto& [heap, wanted] : cores) wanted *= scale;
  }

  void open_heaps(std::size_t count) {
    while (heaps.size() < count) heaps.push_back(open(std::to_string(heaps.size()), 16 * kKiB));
    run_for(5s);
  }

  std::size_t moves() {
    return std::ranges::count_if(heaps,
                                 [&](HeapId heap) { return record(heap).shards[0].epoch > 1; });
  }

  std::vector<HeapId> heaps;
  std::map<HeapId, double> cores;
  double estimate_bias = 1;
};

TEST_F(Load, AHotServerIsCooledBySwapsAloneAgainAndAgain) {
  policy = {.read_width = 1, .scatter_width = 1, .shard_count = 4};
  start(4);
  open_heaps(100);
  for (const ServerId id : {1, 2, 3, 1}) {
    heat(id);
    estimate_bias =
        id == 2 ? 2.5 : 0.4;  // Machines differ from the one that the estimates are for.
    serve_for(1s);
    EXPECT_LT(hottest(), 0.9) << "server " << id;
    serve_for(2s);
    EXPECT_LT(hottest(), 0.75) << "server " << id;
  }
  EXPECT_EQ(moves(), 0U);
}

TEST_F(Load, AHotServerPassesNoReadsToSecondCopiesOnFlash) {
  policy = {.read_width = 1, .scatter_width = 1, .shard_count = 4};
  start(4);
  open_heaps(100);
  for (ModelServer& each : servers) each.flash = protocol::FlashReport{.memory_bytes = 1};
  run_for(1s);  // Until every server has said so, as a real one does when it joins.
  heat(1);
  std::map<HeapId, Shard> before;
  for (const HeapId heap : heaps) before[heap] = record(heap).shards[0];
  serve_for(60s);
  for (const auto& [heap, was] : before) {
    const Shard is = record(heap).shards[0];
    EXPECT_TRUE(is.epoch != was.epoch || is.members == was.members) << "a swap in heap " << heap;
  }
  EXPECT_GT(moves(), 0U);
  EXPECT_LT(hottest(), 0.75);
}

TEST_F(Load, AWideHeapIsNotGatheredOntoSecondCopiesOnFlash) {
  start(8);
  for (ModelServer& each : servers) each.flash = protocol::FlashReport{.memory_bytes = 1};
  run_for(1s);
  const HeapId heap = open("a", 16 * kKiB);
  ASSERT_EQ(members(heap, 0).size(), 8U);
  policy.read_width = policy.scatter_width = 2;
  restart_coordinator(0);
  std::vector<Shard> before = record(heap).shards;
  std::size_t swaps = 0;
  run_for(60s, [&] {
    const std::vector<Shard> were = std::exchange(before, record(heap).shards);
    for (std::size_t index = 0; index < were.size(); ++index)
      swaps += std::ranges::equal(were[index].members | std::views::reverse, before[index].members);
  });
  EXPECT_EQ(swaps, 0U);
  EXPECT_EQ(members(heap, 0).size(), 4U);
}

TEST_F(Load, SwapsKeepHeapsNarrowAndThenStop) {
  start(16);
  open_heaps(40);
  heat(1);
  serve_for(20s);
  EXPECT_LT(hottest(), 0.6);
  for (const HeapId heap : heaps) EXPECT_LE(members(heap, 0).size(), 4U);
  const std::size_t before = transactions_with_writes;
  serve_for(20s);
  EXPECT_EQ(transactions_with_writes, before);
}

TEST_F(Load, ShardsMoveWhenBothCopiesAreHotAndStayMoved) {
  policy = {.read_width = 1, .scatter_width = 1, .shard_count = 4};
  start(2);
  open_heaps(8);
  for (const HeapId heap : heaps) cores[heap] = 0.22;
  for (int added = 0; added < 4; ++added) add_server("", 2 * kMiB);
  serve_for(30s);
  EXPECT_LT(hottest(), 0.5);
  const std::size_t before = transactions_with_writes;
  serve_for(60s);
  EXPECT_EQ(transactions_with_writes, before);
}

TEST_F(Load, APoolThatIsHotEverywhereIsLeftAlone) {
  start(8);
  open_heaps(16);
  for (const HeapId heap : heaps) cores[heap] = 0.45;
  const std::size_t before = transactions_with_writes;
  serve_for(20s);
  EXPECT_EQ(transactions_with_writes, before);
}

TEST_F(Load, AServerThatFlapsGetsNoShardsBackForAWhile) {
  start(4);
  const HeapId heap = open("a", kMiB);
  const auto go_down_and_return = [&] {
    server(1).state = ModelServer::State::kPaused;
    run_for(4s);
    server(1).state = ModelServer::State::kRunning;
    run_for(20s);
  };
  go_down_and_return();
  EXPECT_TRUE(members(heap).contains(1));
  go_down_and_return();
  EXPECT_FALSE(members(heap).contains(1));
  EXPECT_FALSE(members(open("b")).contains(1));
  run_for(60s);
  EXPECT_TRUE(members(heap).contains(1));
}

TEST_F(Load, ABadPathShowsInTheStatusWhileItIsReported) {
  start(3);
  const HeapId heap = open("a");
  ask(ReportBadPath{.owner = owner(heap), .server = 1, .only_large = true});
  EXPECT_FALSE(status().healthy());
  EXPECT_EQ(status().servers[0].small_datagram_heaps, 1U);
  run_for(4s);
  EXPECT_TRUE(status().healthy());
  EXPECT_EQ(record(heap).epoch, 1U);
}

TEST_F(Load, AServerThatLosesHalfOfItsCoreIsReplacedUnlessAllDo) {
  start(4);
  const HeapId heap = open("a", kMiB);
  const auto report_for = [&](Duration duration, std::uint32_t starved_elsewhere) {
    for (const Instant end = now + duration; now < end; run_for(250ms)) {
      for (ServerId id = 1; id <= 4; ++id) {
        leader().machine->receive(id, LoadReport{1000, id == 1 ? 500 : starved_elsewhere}, now);
      }
    }
  };
  report_for(10s, 300);
  EXPECT_EQ(record(heap).epoch, 1U);
  report_for(1500ms, 10);
  EXPECT_FALSE(members(heap).contains(1));
}

TEST_F(Load, AServerThatIsLateFromOverloadIsNotReplacedUnlessItAlsoLosesItsCore) {
  start(4);
  const HeapId heap = open("a", kMiB);
  server(1).busy_percent = 70;  // What a worker with no idle time can report.
  const auto report_for = [&](Duration duration, std::uint32_t starved, bool late) {
    for (const Instant end = now + duration; now < end; run_for(250ms)) {
      leader().machine->receive(1, LoadReport{1000, starved}, now);
      if (late) ask(ReportSlow{.owner = owner(heap), .server = 1});
    }
  };
  report_for(1s, 10, false);
  report_for(10s, 10, true);
  EXPECT_TRUE(members(heap).contains(1));
  report_for(500ms, 500, true);
  EXPECT_FALSE(members(heap).contains(1));
}

/// Every server is as busy as the others, and its disk's threads share its worker's one core.
class BulkLoad : public Load {
 protected:
  // From a real load: journal/bugs/bulk-load-gets-servers-replaced-as-slow.md.
  static constexpr std::uint32_t kBusyPercent = 70;
  static constexpr std::uint32_t kAwakeMillicores = 780;
  static constexpr std::uint32_t kUsuallyStarved = 185;
  static constexpr std::uint32_t kMostStarved = 325;

  void SetUp() override {
    start(8);
    heap_ = open("a", kMiB);
    for (ModelServer& model : servers) {
      model.busy_percent = kBusyPercent;
      model.fills = FillState::kRunning;
    }
    all_report(kUsuallyStarved, 3s);
  }

  void all_report(std::uint32_t starved_millicores, Duration duration) {
    const LoadReport load{kAwakeMillicores, starved_millicores};
    for (const Instant end = now + duration; now < end; run_for(250ms)) {
      for (ServerId id = 1; id <= servers.size(); ++id) leader().machine->receive(id, load, now);
    }
  }

  std::ptrdiff_t shards_short_of_a_copy_once_one_is_late() {
    ask(ReportSlow{.owner = owner(heap_), .server = *members(heap_).begin()});
    all_report(kUsuallyStarved, 1s);
    return std::ranges::count_if(record(heap_).shards, [](const Shard& shard) {
      return std::ranges::count_if(shard.members, &Member::complete) < 2;
    });
  }

 private:
  HeapId heap_ = 0;
};

TEST_F(BulkLoad, ThatIsSteadyHasNoServerReplaced) {
  all_report(kUsuallyStarved, 250ms);
  EXPECT_EQ(shards_short_of_a_copy_once_one_is_late(), 0);
}

// Expected to fail.
TEST_F(BulkLoad, KnownBugHasAServerReplacedThoughNoOtherIsBetter) {
  all_report(kMostStarved, 250ms);
  const std::ptrdiff_t short_of_a_copy = shards_short_of_a_copy_once_one_is_late();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(short_of_a_copy, 0), "short_of_a_copy");
}

TEST_F(Load, ASlowServerKeepsTheShardsOfWhichItIsTheOnlyCompleteMember) {
  start(4);
  const HeapId heap = open("a", kMiB);
  for (ModelServer& model : servers) model.fills = FillState::kRunning;
  server(2).state = ModelServer::State::kPaused;
  run_for(4s);
  server(2).state = ModelServer::State::kRunning;
  run_for(2s, [&] { ask(ReportSlow{.owner = owner(heap), .server = 1}); });
  for (const Shard& shard : record(heap).shards) {
    EXPECT_TRUE(std::ranges::any_of(shard.members, &Member::complete));
  }
}

TEST_F(Load, OnlyOneServerAtATimeIsReplacedForBeingSlow) {
  start(6);
  const HeapId heap = open("a", kMiB);
  for (const ServerId id : {1, 2}) {
    ask(ReportSlow{.owner = owner(heap), .server = id});
    run_for(2s);
  }
  EXPECT_FALSE(members(heap).contains(1));
  EXPECT_TRUE(members(heap).contains(2));
}

}  // namespace
}  // namespace farheap::coordinator
