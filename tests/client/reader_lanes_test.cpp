// A reader's lanes: those that threads take when they keep meeting, and those that they keep.
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <deque>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "base/pause_point.hpp"
#include "client/reader_fixture.hpp"

namespace farheap::client {
namespace {

TEST(LaneChoiceTest, OfThreadsThatKeepMeetingAllButOneMoveUntilTheyGatherOrAreAlone) {
  LaneChoice choice;
  Instant now = Clock::now();
  const auto lanes_of = [&](const std::vector<std::uint32_t>& threads, Duration gap, bool gathers) {
    std::set<LaneIndex> lanes;
    for (int round = 0; round < 10; ++round) {
      lanes.clear();
      for (const auto thread : threads) lanes.insert(choice.choose(thread, gathers, now += gap));
    }
    return lanes;
  };
  const std::set common{kCommonLane};
  EXPECT_EQ(lanes_of({1}, 20us, false), common);
  EXPECT_EQ(lanes_of({1, 2, 3}, 1ms, false), common);
  const std::set apart = lanes_of({1, 2, 3}, 20us, false);
  EXPECT_EQ(apart.size(), 3U);
  EXPECT_TRUE(apart.contains(kCommonLane));
  EXPECT_EQ(lanes_of({1, 2, 3}, 20us, true), common);
  EXPECT_EQ(lanes_of({1, 2, 3}, 20us, false).size(), 3U);
  EXPECT_EQ(lanes_of({1, 2, 3}, 10ms, false), common);
}

class PrivateLaneTest : public ReaderTest {
 protected:
  /// Polls only the read's own lane, as its waiter does.
  bool is_answered(const Read& read, const std::vector<LoadedServer*>& by) {
    for (const Instant end = Clock::now() + 30s; !read.is_claimed() && Clock::now() < end;) {
      for (LoadedServer* server : by) server->serve();
      reader.poll_lane(read.lane, now += 10us, {});
    }
    return read.is_claimed();
  }

  void read_in_every_lane() {
    for (lane = 0; lane < kFirstKeptLane; ++lane) {
      ASSERT_TRUE(is_answered(start_read(), {&first, &second}));
    }
  }
};

TEST_F(PrivateLaneTest, EachHasItsOwnSocketAndRequestIdsOnTheOneChannel) {
  reader.set_routes({.servers = {first.route()}, .shards = {{1, {0}}}});
  std::set<std::uint64_t> ids;
  for (int round = 0; round < 3; ++round) {
    for (lane = 0; lane < kFirstKeptLane; ++lane) {
      ASSERT_TRUE(is_answered(start_read(), {&first}));
      EXPECT_TRUE(ids.insert(first.last_id).second);
    }
  }
  EXPECT_EQ(first.client_ports.size(), kFirstKeptLane);
  EXPECT_EQ(first.socket.counters().rejected, 0U);
}

TEST_F(PrivateLaneTest, HalfOfThemReadTheSecondCopyUnlessItIsBusier) {
  read_in_every_lane();
  EXPECT_EQ(second.reads, kFirstKeptLane / 2);
  lane = 1;
  EXPECT_EQ(share_of_second(100), 1);
  second.busy_percent = 90;
  share_of_second(500);
  EXPECT_LT(share_of_second(500), 0.03);
}

TEST_F(PrivateLaneTest, ALateReadIsAnsweredByTheOtherCopy) {
  read_in_every_lane();
  for (lane = 1; lane <= 2; ++lane) {
    const Read& read = start_read();
    now += 5ms;
    EXPECT_TRUE(is_answered(read, {lane == 1 ? &first : &second}));
  }
}

TEST_F(PrivateLaneTest, AServerWithAQueueIsAskedOnTheCommonLink) {
  reader.set_routes({.servers = {first.route()}, .shards = {{1, {0}}}});
  first.load = 1;
  read_in_every_lane();
  first.client_ports.clear();
  read_in_every_lane();
  EXPECT_EQ(first.client_ports.size(), 1U);
  first.load = 0;
  now += 1s;
  read_in_every_lane();
  EXPECT_EQ(first.client_ports.size(), kFirstKeptLane);
}

TEST_F(PrivateLaneTest, ReadsMoveOnWhenTheirServerLeavesTheRoutes) {
  lane = 2;
  const Read& read = start_read();
  reader.set_routes({.servers = {second.route()}, .shards = {{1, {0}}}});
  EXPECT_TRUE(is_answered(read, {&second}));
  EXPECT_EQ(read.references, 0U);
}

TEST_F(PrivateLaneTest, AReadThatNobodyWaitsForIsFinishedByAPollOfAllLanes) {
  lane = 2;
  EXPECT_EQ(share_of_second(10), 0);
  EXPECT_FALSE(reader.has_work());
}

TEST_F(PrivateLaneTest, TheyLeaveMostDescriptorsToTheProgram) {
  rlimit before{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &before), 0);
  const rlimit low{4 * static_cast<rlim_t>(second.socket.fd()), before.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &low), 0);
  read_in_every_lane();
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &before), 0);
  EXPECT_EQ(first.client_ports.size() + second.client_ports.size(), 1U);
}

class KeptLaneTest : public ReaderTest {
 protected:
  static constexpr Duration kGather = 70us;

  KeptLaneTest() {
    lane = kept_lane_of(0);
    for (int i = 0; i < 50; ++i) read_in_turn(0);
    now += gap;
  }

  Polled turn_of(std::uint32_t thread, Duration later, bool is_busy = true) {
    return reader.exchange(thread, now + later, {kGather, is_busy});
  }

  bool is_answered_in_turn(const Read& read, std::uint32_t thread, Duration later,
                           bool is_busy = true) {
    for (const Instant end = Clock::now() + 30s; !read.is_claimed() && Clock::now() < end;) {
      first.serve();
      second.serve();
      turn_of(thread, later, is_busy);
    }
    return read.is_claimed();
  }

  void read_in_turn(std::uint32_t thread) {
    now += gap;
    lane = kept_lane_of(thread);
    const Read& read = queue_read();
    turn_of(thread, 0us);
    EXPECT_TRUE(is_answered_in_turn(read, thread, kTrip));
  }
};

TEST_F(KeptLaneTest, AKeeperIsToldWhenAReplyIsLikelyAndWhenItMaySendAgain) {
  const Read& read = queue_read();
  const Duration likely = turn_of(0, 0us).again_at - now;
  EXPECT_GT(likely, kTrip * 3 / 4);
  EXPECT_LE(likely, kTrip);
  const Duration soon = turn_of(0, kTrip).again_at - now;
  EXPECT_GT(soon, kTrip);
  EXPECT_LT(soon, kTrip + 10us);

  ASSERT_TRUE(is_answered_in_turn(read, 0, soon, false));
  EXPECT_EQ(turn_of(0, soon).again_at, now + kGather);
  EXPECT_EQ(turn_of(0, 80us).again_at, Instant::max());
}

TEST_F(KeptLaneTest, ReadsGatherUntilTheirKeeperHasBeenIdleForAsLongAsAnExchangeTakes) {
  queue_read();
  ASSERT_TRUE(turn_of(0, 0us).sent);
  for (int i = 0; i < 20; ++i) queue_read();  // More than an inbox holds.
  Duration later = 10us;
  for (; later < 30us; later += 1us) EXPECT_FALSE(turn_of(0, later).sent);
  while (!turn_of(0, later, false).sent) later += 1us;
  EXPECT_GT(later, 31us);
  EXPECT_LT(later, 45us);
}

TEST_F(KeptLaneTest, ReadsThatAreQueuedTogetherEachReachTheirOwnServerOnce) {
  std::deque<Read> reads(90);
  LoadedServer one(3);
  LoadedServer other(4);
  Reader wide(sink());
  wide.set_routes({.servers = {one.route(), other.route()}, .shards = {{1, {0}}, {1, {1}}}});
  std::vector<Read*> batch;
  for (Read& read : reads) {
    // The last run is more than an inbox holds.
    read.hash = batch.size() >= 40 || batch.size() % 4 == 0 ? 0 : ~std::uint64_t{0};
    read.lane = lane;
    read.started = now;
    read.retain();
    batch.push_back(&read);
  }
  wide.enqueue(std::span(batch).first(2));  // These open the links.
  wide.enqueue(std::span(batch).subspan(2));
  for (const Instant end = Clock::now() + 30s; wide.has_work() && Clock::now() < end;) {
    wide.exchange(0, now, {});
    one.serve();
    other.serve();
  }
  EXPECT_EQ(one.reads, 60U);
  EXPECT_EQ(other.reads, 30U);
  for (const Read& read : reads) EXPECT_TRUE(read.is_claimed() && read.references == 0);
}

TEST_F(KeptLaneTest, OthersServeItOnlyOnceItsKeeperIsAway) {
  const Read& read = queue_read();
  turn_of(0, 0us);
  for (first.reads = 0; first.reads == 0;) first.serve();
  turn_of(1, kTrip);
  EXPECT_FALSE(read.is_claimed());
  EXPECT_EQ(reader.choose_kept_lane(1, 0), kept_lane_of(0));

  turn_of(1, 100us);
  EXPECT_TRUE(read.is_claimed());
  EXPECT_EQ(reader.choose_kept_lane(1, 0), kept_lane_of(0));

  turn_of(1, 30ms);
  EXPECT_EQ(reader.choose_kept_lane(1, 0), kept_lane_of(1));
}

TEST_F(KeptLaneTest, AllThreadsTakeTheSameLaneInPlaceOfOneThatHasNoKeeper) {
  for (const Duration later : {Duration(30ms), Duration(30ms + 40us)}) {
    for (const std::uint32_t thread : {1, 2, 3}) turn_of(thread, later);
  }
  for (const std::uint32_t thread : {1, 2, 3}) {
    EXPECT_EQ(reader.choose_kept_lane(thread, 0), kept_lane_of(1));
    EXPECT_EQ(reader.choose_kept_lane(thread, 4), kept_lane_of(1));
  }
}

TEST_F(KeptLaneTest, ItGetsNoReadsWhileAStandInHasStoppedInItThoughItsKeeperGoesOn) {
  const auto lanes_chosen_at = [&](Duration later) {
    for (const std::uint32_t thread : {0, 2}) turn_of(thread, later - kGather);
    for (const std::uint32_t thread : {0, 2}) turn_of(thread, later);
    return std::set{reader.choose_kept_lane(0, 0), reader.choose_kept_lane(2, 0)};
  };
  bool has_stopped = false;
  const PauseAction stop("read.sending", [&] {
    if (std::exchange(has_stopped, true)) return;
    EXPECT_EQ(lanes_chosen_at(200us), std::set{kept_lane_of(2)});
  });
  queue_read();
  reader.poll_lane(lane, now, {});
  ASSERT_TRUE(has_stopped);
  EXPECT_EQ(lanes_chosen_at(400us), std::set{kept_lane_of(0)});
}

TEST_F(KeptLaneTest, AWaiterThatTakesNoTurnsFinishesAReadThatItsKeeperHasLeft) {
  const Read& read = queue_read();
  for (const Instant end = Clock::now() + 30s; !read.is_claimed() && Clock::now() < end;) {
    first.serve();
    reader.poll_lane(read.lane, now += 10us, {});
  }
  EXPECT_TRUE(read.is_claimed());
}

TEST_F(KeptLaneTest, ALateReadIsAnsweredByTheOtherCopy) {
  const Read& read = queue_read();
  for (const Instant end = Clock::now() + 30s; !read.is_claimed() && Clock::now() < end;
       now += 10us) {
    turn_of(0, 0us);
    second.serve();
  }
  EXPECT_TRUE(read.is_claimed());
  EXPECT_EQ(reader.stats().hedged_reads, 1U);
}

TEST_F(KeptLaneTest, AWaiterThatTakesNoTurnsLetsAKeepersReadsGather) {
  queue_read();
  ASSERT_TRUE(turn_of(0, 0us).sent);
  const std::uint64_t requests = reader.stats().requests;
  reader.poll_lane(queue_read().lane, now + 10us, {});
  EXPECT_EQ(reader.stats().requests, requests);
}

TEST_F(KeptLaneTest, AScanGivesWayToAKeepersFrequentReads) {
  gap = 80us;
  for (int i = 0; i < 100; ++i) read_in_turn(0);
  const std::uint64_t requests = reader.stats().requests;
  lane = kCommonLane;
  scans = true;
  reads_at_once = 12;
  start_read();
  EXPECT_EQ(reader.stats().requests, requests + 1);
}

TEST_F(KeptLaneTest, KeepersShareOneLinkToAServerWithAQueue) {
  reader.set_routes({.servers = {first.route()}, .shards = {{1, {0}}}});
  const auto sockets_used = [&] {
    first.client_ports.clear();
    for (std::uint32_t thread = 0; thread < 4; ++thread) read_in_turn(thread);
    return first.client_ports.size();
  };
  first.load = 1;
  sockets_used();
  EXPECT_EQ(sockets_used(), 1U);
  first.load = 0;
  now += 1s;
  EXPECT_EQ(sockets_used(), 4U);
}

}  // namespace
}  // namespace farheap::client
