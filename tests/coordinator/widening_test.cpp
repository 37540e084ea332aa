// A heap that grows fast spreads before its servers fill, and one that does not stays narrow.
#include "coordinator/model_pool.hpp"
#include "protocol/safety_rules.hpp"

namespace farheap::coordinator {
namespace {

using namespace protocol;

class Widening : public ModelPool {
 protected:
  static constexpr Duration kStep = 250ms;

  /// Grows each heap's shards evenly. Moves end only once in 4 s. Returns the most that any
  /// server held meanwhile, as a share of its capacity.
  double load(const std::vector<HeapId>& heaps, std::uint64_t shard_bytes, Duration length) {
    double fullest = 0;
    const std::int64_t steps = length / kStep;
    for (std::int64_t step = 1; step <= steps; ++step) {
      for (const HeapId heap : heaps) sizes[heap] = shard_bytes * step / steps;
      for (ModelServer& model : servers) {
        model.fills = step % 16 < 2 ? FillState::kDone : FillState::kRunning;
      }
      if (is_being_read) ask(StillReading{.heap = heaps.front(), .holders = holders});
      run_for(kStep);
      for (const ModelServer& model : servers) {
        fullest = std::max(fullest, static_cast<double>(model.used_bytes(sizes)) / kGiB);
      }
    }
    for (ModelServer& model : servers) model.fills = FillState::kDone;
    return fullest;
  }
  /// The size at which the heaps together fill this many servers.
  static std::uint64_t shard_bytes_for(double servers, std::size_t heaps = 1) {
    return static_cast<std::uint64_t>(servers * kGiB / (2 * kDefaultShardCount)) / heaps;
  }
  int shards_handed_on_since(const HeapRecord& before) const {
    const HeapRecord after = record(before.heap);
    int count = 0;
    for (std::size_t index = 0; index < before.shards.size(); ++index) {
      const auto stays = [&](const Member& one) { return after.shards[index].holds(one.server); };
      count += std::ranges::none_of(before.shards[index].members, stays) ? 1 : 0;
    }
    return count;
  }

  bool is_being_read = false;
  SnapshotHolders::Holders holders;  // That the reader names.
};

TEST_F(Widening, KeepsAheadOfABulkLoad) {
  start(24);
  const HeapId heap = open("bulk");
  EXPECT_LT(load({heap}, shard_bytes_for(24 * 0.7), 30s), 0.95);
}

TEST_F(Widening, LeavesALoadThatFitsWhereItIs) {
  start(24);
  const HeapId heap = open("small");
  load({heap}, shard_bytes_for(8 * 0.2), 2s);
  EXPECT_EQ(members(heap).size(), 8U);
}

TEST_F(Widening, IsUndoneIfTheLoadEndsEarly) {
  start(24);
  const HeapId heap = open("brief");
  load({heap}, shard_bytes_for(8 * 0.5), 5s);
  EXPECT_GT(members(heap, 0).size(), 4U);
  run_for(40s);
  EXPECT_EQ(members(heap, 0).size(), 4U);
}

TEST_F(Widening, LeavesHeapsNarrowInAPoolThatFillsEvenly) {
  start(16);
  std::vector<HeapId> heaps;
  for (int index = 0; index < 8; ++index) heaps.push_back(open(std::to_string(index)));
  load(heaps, shard_bytes_for(16 * 0.8, heaps.size()), 10s);
  for (const HeapId heap : heaps) EXPECT_EQ(members(heap, 0).size(), 4U);
}

TEST_F(Widening, LeavesEachShardACopyWithTheSnapshotThatIsBeingRead) {
  start(24);
  const HeapId heap = open("exported");
  const HeapRecord before = record(heap);
  is_being_read = true;
  EXPECT_LT(load({heap}, shard_bytes_for(8 * 0.8), 20s), 0.95);
  EXPECT_GT(members(heap).size(), 8U);
  const HeapRecord after = record(heap);
  for (std::size_t index = 0; index < before.shards.size(); ++index) {
    EXPECT_TRUE(std::ranges::any_of(before.shards[index].members, [&](const Member& member) {
      return after.shards[index].holds(member.server);
    })) << index;
  }
}

// The first snapshot is lost to drains, and its reader takes another at once.
TEST_F(Widening, LeavesEachShardACopyWithASnapshotThatWasTakenAgain) {
  start(32);
  const HeapId heap = open("exported");
  is_being_read = true;
  load({heap}, 1, 1s);
  const std::set<ServerId> first_holders = members(heap);
  for (const ServerId server : first_holders) {
    ASSERT_EQ(call("server.drain", {{"server", "server-" + std::to_string(server)}}).verdict,
              Verdict::kOk);
  }
  const auto holds_any = [&](ServerId server) { return members(heap).contains(server); };
  for (int round = 0; round < 50 && std::ranges::any_of(first_holders, holds_any); ++round)
    load({heap}, 1, 4s);
  ASSERT_TRUE(std::ranges::none_of(first_holders, holds_any));
  const HeapRecord before = record(heap);
  load({heap}, shard_bytes_for(static_cast<double>(members(heap).size()) * 0.8), 20s);
  EXPECT_EQ(shards_handed_on_since(before), 0);
}

TEST_F(Widening, ANewLeaderLeavesEachShardACopyWithTheSnapshot) {
  start(24);
  const HeapId heap = open("exported");
  const HeapRecord before = record(heap);
  is_being_read = true;
  for (const protocol::Shard& shard : before.shards)
    holders.push_back(protocol::readable_members(shard));
  load({heap}, shard_bytes_for(8 * 0.8), 20s);
  ASSERT_EQ(shards_handed_on_since(before), 0);
  restart_coordinator(0);
  for (Duration waited{}; waited < 10s; waited += kStep) {
    send(StillReading{.heap = heap, .holders = holders});
    run_for(kStep);
  }
  load({heap}, shard_bytes_for(24 * 0.6), 30s);
  EXPECT_EQ(shards_handed_on_since(before), 0);
}

TEST_F(Widening, LeavesTheOneCopyThatAnsweredTheFreezeInTime) {
  start(24);
  const HeapId heap = open("exported");
  is_being_read = true;
  for (const protocol::Shard& shard : record(heap).shards)
    holders.push_back({shard.members[holders.size() % 2].server});
  load({heap}, shard_bytes_for(8 * 0.8), 20s);
  EXPECT_GT(members(heap).size(), 8U);
  const HeapRecord after = record(heap);
  for (std::size_t index = 0; index < holders.size(); ++index)
    EXPECT_TRUE(after.shards[index].holds(holders[index].front())) << index;
}

}  // namespace
}  // namespace farheap::coordinator
