// A shard and its partner stay on different pairs of servers, so that no two deaths take both.
#include "coordinator/model_pool.hpp"

namespace farheap::coordinator {
namespace {

class Partners : public ModelPool {
 protected:
  /// How many shards are on their partners' pairs, or will be once their moves have ended.
  std::size_t count_together() const {
    const std::vector<protocol::Shard> shards = record(heap).shards;
    const auto pair_of = [&](ShardIndex index) {
      return std::set{shards[index].members.front().server, shards[index].members.back().server};
    };
    std::size_t together = 0;
    for (ShardIndex index = 0; index < shards.size(); ++index)
      together += pair_of(index) == pair_of(protocol::partner_of(index, shards.size())) ? 1 : 0;
    return together;
  }

  void expect_apart_for(Duration duration, std::uint64_t growth_bytes_in_a_tick = 0) {
    std::size_t most = 0;
    run_for(duration, [&] {
      sizes[heap] += growth_bytes_in_a_tick;
      most = std::max(most, count_together());
    });
    EXPECT_EQ(most, 0U);
  }

  ServerId first_preferred() const { return record(heap).shards[0].members[0].server; }

  void drain(ServerId id) {
    ASSERT_EQ(call("server.drain", {{"server", server(id).about.address}}).verdict, Verdict::kOk);
  }

  HeapId heap = 0;
};

class PartnersInAPool : public Partners, public ::testing::WithParamInterface<std::size_t> {
 protected:
  void SetUp() override {
    start(GetParam());
    heap = open("a", kMiB);
  }
};

TEST_P(PartnersInAPool, StayApartInADrain) {
  const ServerId leaver = first_preferred();
  drain(leaver);
  expect_apart_for(10s);
  EXPECT_FALSE(members(heap).contains(leaver));
}

TEST_P(PartnersInAPool, StayApartInARepair) {
  const ServerId leaver = first_preferred();
  kill(leaver);
  expect_apart_for(10s);
  EXPECT_FALSE(members(heap).contains(leaver));
}

INSTANTIATE_TEST_SUITE_P(Servers, PartnersInAPool, ::testing::Values(4, 8));

TEST_F(Partners, StartApartInAPoolOfThreeAndStaySoAsItGrows) {
  start(3);
  heap = open("a", kMiB);
  const ServerId added = add_server();
  expect_apart_for(10s);
  EXPECT_TRUE(members(heap).contains(added));
}

TEST_F(Partners, StayApartAsAHeapWidensAndIsGathered) {
  start(24);
  heap = open("a");
  std::size_t ticks = 0;
  run_for(5s, [&] { ++ticks; });
  expect_apart_for(5s, 32 * kMiB / ticks);
  EXPECT_GT(members(heap, 0).size(), 4U);
  expect_apart_for(40s);
  EXPECT_EQ(members(heap, 0).size(), 4U);
}

TEST_F(Partners, PartWhenAPoolOfTwoGrows) {
  start(2);
  heap = open("a", kMiB);
  add_server();
  run_for(20s);
  EXPECT_EQ(count_together(), 0U);
}

}  // namespace
}  // namespace farheap::coordinator
