// What it costs the leader to have many heaps whose repairs get nowhere.
#include <gtest/gtest.h>

#include "coordinator/repair/repair.hpp"

namespace farheap::coordinator {
namespace {

using namespace std::chrono_literals;

/// Each heap's fill from server 1 to server 2 stalls, and there is no other server.
class WaitingHeaps : public ::testing::Test {
 protected:
  static constexpr std::uint64_t kHeaps = 64;

  WaitingHeaps() {
    join(1);
    join(2);
    for (HeapId id = 1; id <= kHeaps; ++id) {
      HeapRecord record{.heap = id,
                        .tenant = "default",
                        .name = std::to_string(id),
                        .epoch = 5,
                        .id = 100 + id,
                        .owner_token = 1};
      record.shards = {{.epoch = 5, .members = {{1}, {2, 5, 1}}}};
      record.servers = {{1, hex_id(1)}, {2, hex_id(2)}};
      pool.catalog.adopt(record, now);
      repairer.review(id);
    }
    run_for(10s);
  }

  void join(ServerId id) {
    roster.note_dial(roster.join(id, {id, hex_id(id), "", 1 << 30, 1}, now), true, now);
  }

  /// Returns how many reviews there were.
  std::uint64_t run_for(Duration time) {
    const std::uint64_t before = repairer.review_count();
    for (const Instant end = now + time; now < end;) {
      pool.catalog.take_batch();
      pool.catalog.publish_stored();
      now += 250ms;
      for (auto& [id, server] : roster.servers()) {
        protocol::Heartbeat beat;
        for (HeapId heap = 1; heap <= kHeaps; ++heap) {
          const HeapRecord& record = pool.catalog.find(heap)->record;
          beat.heaps.push_back({heap, record.epoch, record.id, 0, {{0, 100}}});
          if (id == 2) beat.fills.push_back({heap, 0, 5, 1, protocol::FillState::kStalled});
        }
        roster.heartbeat(server, beat, now);
        repairer.note_fills(server);
      }
      repairer.tick();
      repairer.run();
    }
    return repairer.review_count() - before;
  }

  std::uint64_t heaps_on(ServerId server) {
    return roster.at(server).assigned.copies_by_heap.size();
  }

  const Policy policy;
  const RefusedServers refused;
  Instant now = Instant{} + 1h;
  Actions actions;
  std::mt19937_64 random;  // NOLINT(cert-msc32-c,cert-msc51-cpp): each run is the same.
  Roster roster{policy, actions, now};
  Pool pool{policy, roster, actions, random, now, refused};
  Repairer repairer{pool};
};

TEST_F(WaitingHeaps, AreEachReviewedOnceInFourSeconds) {
  EXPECT_EQ(run_for(4s), kHeaps);
  EXPECT_TRUE(pool.stranded.active(now));
}

TEST_F(WaitingHeaps, AreAllReviewedAtOnceWhenAServerChanges) {
  join(3);
  repairer.review_heaps_on(roster.at(3));
  EXPECT_EQ(run_for(250ms), kHeaps);
  EXPECT_EQ(heaps_on(3), kHeaps);
}

TEST_F(WaitingHeaps, FindRoomThatTurnsUpUnannounced) {
  join(3);
  run_for(4s);
  EXPECT_EQ(heaps_on(3), kHeaps);
}

TEST_F(WaitingHeaps, AreReviewedInEachSweepWhileRoomIsClearedForThem) {
  pool.clearing_until = now + 1min;
  EXPECT_EQ(run_for(1s), 4 * kHeaps);
  pool.clearing_until = {};
  run_for(4s);
  EXPECT_EQ(run_for(4s), kHeaps);
}

TEST_F(WaitingHeaps, AreReviewedInEachSweepWhileAServerIsAwaited) {
  roster.at(1).awaited_until = now + 1min;
  EXPECT_EQ(run_for(1s), 4 * kHeaps);
}

}  // namespace
}  // namespace farheap::coordinator
