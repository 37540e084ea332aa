// What the leader makes of a server that cannot read its flash.
#include <gmock/gmock.h>

#include "coordinator/model_pool.hpp"

namespace farheap::coordinator {
namespace {

using ::testing::ElementsAre;

class FailedFlash : public ModelPool {
 protected:
  FailedFlash() { policy.rebalance = false; }

  /// Its shards are all on the first two servers, and a third is empty.
  HeapId open_beside_a_spare() {
    start(2);
    const HeapId heap = open("a", kMiB);
    add_server();
    run_for(1s);
    return heap;
  }
  void set_failed(ServerId id, bool has_failed = true) {
    server(id).flash = {.memory_bytes = kGiB, .has_failed = has_failed};
  }
  std::set<ServerId> sources(HeapId heap) const {
    std::set<ServerId> found;
    for (const protocol::Shard& shard : record(heap).shards) {
      for (const protocol::Member& member : shard.members) found.insert(member.source);
    }
    found.erase(0);
    return found;
  }
};

TEST_F(FailedFlash, ItsCopiesAreReplacedFromTheOthers) {
  const HeapId heap = open_beside_a_spare();
  server(3).fills = protocol::FillState::kRunning;
  set_failed(1);
  run_for(1s);
  EXPECT_THAT(sources(heap), ElementsAre(2));
  server(3).fills = protocol::FillState::kDone;
  run_for(10s);
  EXPECT_THAT(members(heap), ElementsAre(2, 3));
  EXPECT_EQ(status().shards.degraded, 0U);
}

TEST_F(FailedFlash, TwoThatShareShardsKeepTheirCopiesAndEitherMayRecover) {
  const HeapId heap = open_beside_a_spare();
  server(3).fills = protocol::FillState::kStalled;
  set_failed(1);
  set_failed(2);
  run_for(20s);
  for (const protocol::Shard& shard : record(heap).shards)
    EXPECT_TRUE(shard.holds(1) && shard.holds(2));
  EXPECT_EQ(status().shards.degraded, record(heap).shards.size());
  server(3).fills = protocol::FillState::kRunning;
  for (const ServerId id : {1, 2}) {
    set_failed(id, false);
    run_for(1s);
    EXPECT_THAT(sources(heap), ElementsAre(id));
    set_failed(id);
  }
}

TEST_F(FailedFlash, ALastCopyIsKeptAndPulledFrom) {
  const HeapId heap = open_beside_a_spare();
  server(3).fills = protocol::FillState::kStalled;
  add_server();
  server(4).fills = protocol::FillState::kStalled;
  run_for(1s);
  kill(2);
  run_for(1s);
  set_failed(1);
  run_for(5s);
  const protocol::Epoch epoch = record(heap).epoch;
  run_for(20s);
  EXPECT_EQ(record(heap).epoch, epoch) << "the stall is blamed on the newcomers";
  EXPECT_TRUE(members(heap).contains(1));
  EXPECT_THAT(sources(heap), ElementsAre(1));
}

TEST_F(FailedFlash, ADrainGoesOnFromTheOtherMember) {
  const HeapId heap = open_beside_a_spare();
  server(3).fills = protocol::FillState::kRunning;
  ASSERT_EQ(call("server.drain", {{"server", "server-1"}}).verdict, Verdict::kOk);
  run_for(1s);
  ASSERT_TRUE(sources(heap).contains(1));
  set_failed(1);
  run_for(1s);
  EXPECT_THAT(sources(heap), ElementsAre(2));
}

}  // namespace
}  // namespace farheap::coordinator
