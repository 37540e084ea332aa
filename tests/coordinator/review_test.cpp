// Single reviews of a shard, from states that take many faults to reach.
#include <gmock/gmock.h>

#include "coordinator/repair/shard_review.hpp"
#include "coordinator/state/spans.hpp"
#include "protocol/disk_id.hpp"

namespace farheap::coordinator {
namespace {

class OneReview : public ::testing::Test {
 protected:
  OneReview() {
    for (std::uint64_t index = 1; index <= 4; ++index) {
      const ServerId id = ids.emplace_back(protocol::id_with_disk(index << 32));
      roster.note_dial(roster.join(index, {id, hex_id(id), "", 1 << 30, 1}, now), true, now);
    }
  }

  /// Reviews it for five seconds, in which no fill ends. `report` may add to a heartbeat, or
  /// return false for silence.
  protocol::Shard review(protocol::Shard shard,
                         const std::function<bool(Server&, protocol::Heartbeat&)>& report = {}) {
    HeapRecord record{.heap = 1,
                      .tenant = "default",
                      .name = "a",
                      .epoch = shard.epoch,
                      .id = 2,
                      .owner_token = 1};
    record.shards = {std::move(shard)};
    for (const ServerId id : servers_in(record.shards[0]))
      record.servers.push_back({id, hex_id(id)});
    Heap& heap = pool.catalog.adopt(record, now);
    for (int count = 0; count < 20; ++count) {
      pool.catalog.take_batch();
      pool.catalog.publish_stored();
      now += std::chrono::milliseconds(250);
      for (auto& [id, server] : roster.servers()) {
        protocol::Heartbeat beat{.heaps = {{1, heap.record.epoch, heap.record.id, 0, {{0, 100}}}}};
        if (!report || report(server, beat)) roster.heartbeat(server, beat, now);
      }
      review_shards(pool, heap);
    }
    for (const std::string& event : actions.events)
      EXPECT_FALSE(event.starts_with(kRefusedChange)) << event;
    return heap.record.shards[0];
  }

  const Policy policy;
  const RefusedServers refused;
  Instant now = Instant{} + std::chrono::hours(1);
  Actions actions;
  std::mt19937_64 random;  // NOLINT(cert-msc32-c,cert-msc51-cpp): each run is the same.
  Roster roster{policy, actions, now};
  Pool pool{policy, roster, actions, random, now, refused};
  std::vector<ServerId> ids;
};

TEST_F(OneReview, DraftsNothingThatIsRefusedWhenACopyGoesAsAMemberProvesComplete) {
  protocol::Shard shard{.epoch = 12, .members = {{ids[0], 5}, {ids[1], 2}}};
  shard.ousted = {{ids[0], 0, 9}, {ids[2], 2, 9}};
  EXPECT_TRUE(review(shard).members[0].complete());
}

TEST_F(OneReview, NoMemberOfAnUnevenShardOvertakesTheOneThatPullsFromOldCopies) {
  protocol::Shard shard{.epoch = 31, .members = {{ids[0], 23}, {ids[1], 20}}};
  shard.ousted = {{ids[0], 0, 20}, {ids[2], 0, 24}};
  mark_returned_copies(shard);
  shard = review(shard);
  EXPECT_EQ(shard.members[0].source, ids[2]);
  EXPECT_EQ(shard.members[1].source, 0U);
}

// A merge makes the other member incomplete, which takes back the leave that asked for it.
TEST_F(OneReview, OrdersNoMergeForAMemberThatWaitsToStop) {
  protocol::Shard shard{.epoch = 20, .members = {{ids[0]}, {ids[1], 20, ids[0]}}};
  shard.ousted = {{ids[1], 0, 9}};
  mark_returned_copies(shard);
  shard.ousted.push_back({ids[2], 4, 20});
  roster.declare_gone(roster.at(ids[3]), "it is no spare");
  roster.at(ids[1]).assigned.steps_out = true;
  const auto is_heard = [&](const Server& server, auto&) { return server.id() != ids[3]; };
  EXPECT_EQ(review(shard, is_heard).members, shard.members);
}

TEST_F(OneReview, AWrittenOffMemberWhoseDiskWasReplacedDoesNotKeepTheTaskOfFillingFirst) {
  protocol::Shard shard{.epoch = 35, .members = {{ids[0], 31, ids[2]}, {ids[1], 32}}};
  shard.ousted = {{ids[2], 0, 35}, {ids[3], 0, 35}};
  mark_returned_copies(shard);
  Server& replaced = roster.at(ids[0]);
  replaced.liveness = Liveness::kGone;
  replaced.forgotten = replaced.outlived = replaced.written_off = true;
  shard = review(shard, [&](const Server& server, auto&) { return &server != &replaced; });
  EXPECT_NE(shard.find_member(ids[1])->source, 0U);
}

TEST_F(OneReview, AnUncheckedMemberOfAShardThatIsLostForGoodIsEmptiedSoThatWritesAreSaved) {
  protocol::Shard shard{.epoch = 20, .members = {{ids[0], 7}, {ids[1], 15}}, .lost = true};
  shard.ousted = {{ids[2], 9, 20}, {ids[3], 9, 20}};
  shard = review(shard, [&](const Server& server, protocol::Heartbeat& beat) {
    if (server.id() == ids[0]) beat.copies[{1, 0}].is_unchecked = true;
    return true;
  });
  EXPECT_GT(earliest_held(shard, ids[0]), 20U);
}

}  // namespace
}  // namespace farheap::coordinator
