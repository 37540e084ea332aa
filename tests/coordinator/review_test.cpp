// Single reviews of a shard, from states that take many faults to reach.
#include <gmock/gmock.h>

#include "coordinator/repair/shard_plan.hpp"
#include "coordinator/repair/shard_review.hpp"
#include "coordinator/state/spans.hpp"
#include "protocol/disk_id.hpp"

namespace farheap::coordinator {
namespace {

using protocol::CopyPhase;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

class OneReview : public ::testing::Test {
 protected:
  OneReview() {
    for (std::uint64_t index = 1; index <= 4; ++index) {
      const ServerId id = ids.emplace_back(protocol::id_with_disk(index << 32));
      roster.note_dial(roster.join(index, {id, hex_id(id), "", 1 << 30, 1}, now), true, now);
    }
  }

  Heap& adopt(protocol::Shard shard) {
    HeapRecord record{.heap = 1,
                      .tenant = "default",
                      .name = "a",
                      .epoch = shard.epoch,
                      .id = 2,
                      .owner_token = 1};
    record.shards = {std::move(shard)};
    for (const ServerId id : servers_in(record.shards[0]))
      record.servers.push_back({id, hex_id(id)});
    return pool.catalog.adopt(record, now);
  }

  /// What the log says of the change, which is nothing if the catalog makes it.
  std::string try_change(const protocol::Shard& from, const protocol::Shard& to,
                         Authority authority = Authority::kLeader) {
    Heap& heap = adopt(from);
    actions.events.clear();
    pool.catalog.set_shard(heap, 0, to, "a test asks", authority);
    const bool is_refused = !actions.events.empty();
    EXPECT_EQ(heap.record.shards[0] == from, is_refused);
    EXPECT_EQ(heap.draft, !is_refused);
    return is_refused ? actions.events.back() : "";
  }

  /// Reviews it for five seconds, in which no fill ends. `report` may add to a heartbeat, or
  /// return false for silence.
  protocol::Shard review(protocol::Shard shard,
                         const std::function<bool(Server&, protocol::Heartbeat&)>& report = {}) {
    Heap& heap = adopt(std::move(shard));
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

TEST_F(OneReview, APlanGivesItsReasonsAndChangesNothing) {
  const protocol::Shard shard = review({.epoch = 5, .members = {{ids[0]}, {ids[1]}}});
  const Heap& heap = *pool.catalog.find(1);
  const ShardFacts facts(pool, heap, 0);
  EXPECT_THAT(plan_shard(facts).reasons, ElementsAre());

  roster.at(ids[1]).latest.disk_failed = true;
  const ShardPlan plan = plan_shard(facts);
  EXPECT_THAT(plan.reasons, ElementsAre("a member must leave", "a member's source changes"));
  EXPECT_EQ(plan.shard.phase_of(ids[1]), CopyPhase::kOusted);
  ASSERT_EQ(plan.transfers.size(), 1U);
  EXPECT_EQ(plan.shard.phase_of(plan.transfers[0].target), CopyPhase::kFilling);

  EXPECT_EQ(heap.record.shards[0], shard);
  EXPECT_EQ(roster.at(plan.transfers[0].target).assigned.transfers, 0U);
  EXPECT_TRUE(pool.unsettled.empty());
  EXPECT_EQ(plan_shard(facts).shard, plan.shard);
}

TEST_F(OneReview, AChangeThatBreachesAnInvariantIsRefused) {
  const protocol::Shard sound{.epoch = 5, .members = {{ids[0]}, {ids[1]}}};
  const auto with = [&](protocol::OustedCopy copy) {
    protocol::Shard shard = sound;
    shard.ousted = {copy};
    return shard;
  };
  EXPECT_THAT(try_change(sound, {.members = {{ids[0]}}}),
              HasSubstr("though a test asks: it would not have two or three members"));
  EXPECT_THAT(try_change(sound, {.members = {{ids[0]}, {ids[0]}}}), HasSubstr("be two members"));
  EXPECT_THAT(try_change(sound, {.members = {{ids[0]}, {ids[1], 0, ids[0]}}}),
              HasSubstr("though it is complete"));
  EXPECT_THAT(try_change(sound, with({ids[1], 0, 4, CopyPhase::kReleased})),
              HasSubstr("would be set aside"));
  EXPECT_THAT(try_change(with({ids[2], 0, 4}), with({ids[2], 0, 4, CopyPhase::kRollingBack})),
              HasSubstr("wrong phase or cutoff"));
  EXPECT_THAT(try_change(sound, with({ids[2], 0, 4})), HasSubstr("from absent to ousted"));
  EXPECT_THAT(try_change(with({ids[2], 0, 4, CopyPhase::kReleased}), with({ids[2], 0, 4})),
              HasSubstr("from released to ousted"));
  EXPECT_THAT(try_change(sound, {.members = {{ids[0], 6}, {ids[1], 6}}}, Authority::kOperator),
              HasSubstr("earliest writes"));
}

TEST_F(OneReview, OnlyAnOperatorMayGiveUpACopyThatIsNeeded) {
  const protocol::Shard sound{.epoch = 5, .members = {{ids[0]}, {ids[1]}}};
  const protocol::Shard emptied{.epoch = 6, .members = {{ids[0]}, {ids[1], 6}}};
  EXPECT_THAT(try_change(sound, emptied), HasSubstr("cannot spare"));
  EXPECT_EQ(try_change(sound, emptied, Authority::kOperator), "");
}

TEST_F(OneReview, AFlawThatCameWithTheRecordStopsNoChange) {
  const protocol::Shard flawed{.epoch = 5, .members = {{ids[0]}, {ids[1], 0, ids[0]}}};
  protocol::Shard swapped = flawed;
  std::swap(swapped.members[0], swapped.members[1]);
  EXPECT_EQ(try_change(flawed, swapped), "");
}

}  // namespace
}  // namespace farheap::coordinator
