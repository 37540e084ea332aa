// Two copies in one failure domain are the last choice, do not last, and are never healthy.
#include <algorithm>

#include <gtest/gtest.h>
#include "coordinator/model_pool.hpp"

namespace farheap::coordinator {
namespace {

class Domains : public ModelPool {
 protected:
  /// Rack `n` has servers 2n + 1 and 2n + 2.
  void start_racks(std::size_t count) {
    for (std::size_t index = 0; index < 2 * count; ++index) add_server(std::to_string(index / 2));
    start(0);
  }

  void set_rack(ServerId rack, ModelServer::State state) {
    for (const ServerId id : {(2 * rack) + 1, (2 * rack) + 2}) server(id).state = state;
  }

  /// Its servers are then avoided.
  void flap(ServerId rack) {
    for (int round = 0; round < 2; ++round) {
      set_rack(rack, ModelServer::State::kPaused);
      run_for(5s);
      set_rack(rack, ModelServer::State::kRunning);
      run_for(3s);
    }
  }

  std::uint64_t count_in_one_rack(HeapId heap) {
    return std::ranges::count_if(record(heap).shards, [&](const protocol::Shard& shard) {
      return server(shard.members.front().server).about.failure_domain ==
             server(shard.members.back().server).about.failure_domain;
    });
  }
};

TEST_F(Domains, ARepairPrefersAnAvoidedServerToItsTwinsRack) {
  start_racks(3);
  const HeapId heap = open("heap", kMiB);
  flap(0);
  set_rack(1, ModelServer::State::kPaused);
  run_for(5s, [&] { ASSERT_EQ(count_in_one_rack(heap), 0U); });
  EXPECT_TRUE(status().healthy());
}

TEST_F(Domains, CopiesMoveApartOntoAvoidedServers) {
  start_racks(2);
  const HeapId heap = open("heap", kMiB);
  flap(0);
  run_for(5s);
  ASSERT_TRUE(status().servers.front().avoided);
  EXPECT_EQ(count_in_one_rack(heap), 0U);
  EXPECT_TRUE(status().healthy());
}

TEST_F(Domains, ANewHeapUsesAvoidedServersIfTheRestShareARack) {
  start_racks(2);
  flap(0);
  EXPECT_EQ(count_in_one_rack(open("heap")), 0U);
}

TEST_F(Domains, ARepairWithRoomOnlyInItsTwinsRackIsNotHealthyUntilAServerJoins) {
  start_racks(2);
  const HeapId heap = open("heap", 19 * kMiB);
  run_for(5s);
  kill(1);
  run_for(20s);
  ASSERT_GT(count_in_one_rack(heap), 0U);
  EXPECT_EQ(status().shards.degraded, 0U);
  EXPECT_FALSE(status().healthy());
  add_server("0");
  run_for(5s);
  EXPECT_EQ(count_in_one_rack(heap), 0U);
  EXPECT_TRUE(status().healthy());
}

// The heap is past the pool's limit, as one that 0.5 has filled can be.
// See journal/bugs/repair-puts-both-copies-in-one-rack-and-says-healthy.md.
TEST_F(Domains, LimitAnOverfullPoolOfTwoRacksDoesNotOutliveAServerAndThenTheOtherRack) {
  start_racks(2);
  const HeapId heap = open("heap", 19 * kMiB);
  run_for(5s);
  kill(1);
  run_for(20s);
  ASSERT_TRUE(settled(heap));
  EXPECT_FALSE(status().healthy());
  for (const ServerId id : {3, 4}) kill(id);
  run_for(5s);
  EXPECT_GT(status().shards.lost, 0U);
}

TEST_F(Domains, APoolIsNotHealthyWhileOneOfItsTwoRacksIsDark) {
  start_racks(2);
  open("heap", kMiB);
  set_rack(0, ModelServer::State::kPaused);
  run_for(20s);
  EXPECT_EQ(status().shards.degraded, 0U);
  EXPECT_FALSE(status().healthy());
  for (const ServerId id : {1, 2}) call("server.forget", {{"server", hex_id(id)}});
  EXPECT_TRUE(status().healthy());
}

TEST_F(Domains, ADarkRackIsMissedForAsLongAsItIsDarkAndByEachLeader) {
  start_racks(2);
  open("heap", kMiB);
  set_rack(0, ModelServer::State::kPaused);
  for (const ServerId id : {1, 2}) nodes[0].machine->link_closed(id, now);
  run_for(11min);
  EXPECT_FALSE(status().healthy());
  restart_coordinator(0);
  run_for(11min);
  ASSERT_FALSE(status().healthy());
  for (const ServerId id : {1, 2}) call("server.forget", {{"server", hex_id(id)}});
  EXPECT_TRUE(status().healthy());
  restart_coordinator(0);
  run_for(2s);
  EXPECT_TRUE(status().healthy());
}

}  // namespace
}  // namespace farheap::coordinator
