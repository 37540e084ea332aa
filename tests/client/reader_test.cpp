// Which copy a heap's reads go to, given the load that each server reports and the state of its
// path.
#include "client/reader/reader.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <deque>
#include <vector>

#include "client/reader_fixture.hpp"

namespace farheap::client {
namespace {

class ReaderWithAShortTimeout : public ReaderTest {
 protected:
  static constexpr Duration kTimeout = 300ms;
  ReaderWithAShortTimeout() : ReaderTest(kTimeout) {}

  /// A thread stalls, and finds its reply late. That also spends the budget for repeats.
  void make_a_very_long_trip() {
    share_of_second(10);
    const Read& stalled = start_read();
    reader.poll(now += 1ms);
    for (now += 200ms; !stalled.is_claimed(); reader.poll(now)) first.serve();
    second.serve();
    pass(20ms);
  }
};

TEST_F(ReaderWithAShortTimeout, TakesAnAnswerThatComesAfterMostOfIt) {
  reader.set_routes({.servers = {first.route()}, .shards = {{1, {0}}}});
  make_a_very_long_trip();
  const Read& slow = start_read();
  for (const Instant end = now + (kTimeout * 5 / 6); now < end;) reader.poll(now += 250us);
  pass(kTimeout / 10);
  EXPECT_TRUE(slow.is_claimed());
  EXPECT_EQ(stream_reads, 0U);
}

TEST_F(ReaderWithAShortTimeout, RepeatsALostReadInTimeThoughOneTripWasVeryLong) {
  make_a_very_long_trip();
  first.longest_request = 0;
  const Read& lost = start_read();
  pass(kTimeout / 2);
  EXPECT_TRUE(lost.is_claimed());
}

TEST_F(ReaderTest, AsksEveryServerToFollowPointersOnEveryLane) {
  Reader mixed(sink());
  mixed.set_routes({.servers = {first.route(), second.route()}, .shards = {{1, {0}}, {1, {1}}}});
  follows_pointers = true;
  for (const LaneIndex each : {kCommonLane, private_lane_of(0)}) {
    for (const std::uint64_t hash : {std::uint64_t{0}, UINT64_MAX}) {
      lane = each;
      now += 1ms;
      Read& read = make_read();
      read.hash = hash;
      mixed.enqueue(read);
      for (mixed.send_ready(now, {}, lane); !read.is_claimed(); mixed.poll(now + kTrip)) {
        first.serve();
        second.serve();
      }
    }
  }
  EXPECT_EQ(first.plans, 2U);
  EXPECT_EQ(second.reads, 2U);
  EXPECT_EQ(second.plans, 2U);
}

TEST_F(ReaderTest, FollowsPointersAtTheOneServerThatHasEveryPreferredCopy) {
  lane = private_lane_of(0);
  EXPECT_EQ(share_of_second(10), 1);
  follows_pointers = true;
  EXPECT_EQ(share_of_second(10), 0);
}

TEST_F(ReaderTest, VouchesForAServerOnlyWhileItsRoutesLast) {
  const ReadRoutes both{.servers = {first.route(), second.route()}, .shards = {{2, {0, 1}}}};
  const Instant before = Clock::now() + 1ns;
  EXPECT_TRUE(reader.has_named_since(second.keys.id, 0, before));
  while (Clock::now() <= before) continue;
  reader.set_routes({.servers = both.servers, .shards = {{1, {0}}}});
  EXPECT_FALSE(reader.has_named_since(second.keys.id, 0, Clock::now() + 1ns));
  reader.set_routes(both);
  EXPECT_FALSE(reader.has_named_since(second.keys.id, 0, before));
  EXPECT_TRUE(reader.has_named_since(second.keys.id, 0, Clock::now() + 1ns));
}

TEST_F(ReaderTest, AllReadsLeaveAServerWithAQueueAndComeBackWhenItHasNone) {
  EXPECT_EQ(share_of_second(100), 0);
  first.load = 255;
  share_of_second(200);
  EXPECT_GT(share_of_second(1000), 0.97);
  first.load = 0;
  share_of_second(3000);
  EXPECT_EQ(share_of_second(100), 0);
}

TEST_F(ReaderTest, ASaturatedSecondCopyIsSpared) {
  first.load = second.load = 255;
  EXPECT_LT(share_of_second(2000), 0.06);
}

TEST_F(ReaderTest, ReadsComeBackFromASecondCopyForAsLongAsItIsSaturatedToo) {
  first.load = 255;
  share_of_second(200);
  ASSERT_GT(share_of_second(200), 0.97);
  second.load = 255;
  share_of_second(3000);
  EXPECT_LT(share_of_second(2000), 0.06);
  second.load = 0;
  share_of_second(500);
  EXPECT_GT(share_of_second(1000), 0.97);
}

TEST_F(ReaderTest, ReadsLeaveABusyServerBeforeItHasAQueue) {
  first.busy_percent = 40;
  EXPECT_EQ(share_of_second(500), 0);
  first.busy_percent = 80;
  share_of_second(500);
  EXPECT_GT(share_of_second(500), 0.97);
}

TEST_F(ReaderTest, AHeapWhoseMissesSharePacketsStaysWithABusyServer) {
  gap = 60us;
  reads_at_once = 4;
  share_of_second(200);
  first.busy_percent = 80;
  EXPECT_EQ(share_of_second(3000), 0);
}

TEST_F(ReaderTest, CopiesThatAreSwappedKeepTheirShares) {
  first.busy_percent = 90;
  share_of_second(500);
  reader.set_routes({.servers = {first.route(), second.route()}, .shards = {{2, {1, 0}}}});
  EXPECT_GT(share_of_second(100), 0.97);
}

TEST_F(ReaderTest, ReadsLeaveASlowPathAndComeBackWhenItIsFast) {
  gap = 2ms;
  share_of_second(10);
  first_trip = 1ms;
  share_of_second(200);
  EXPECT_GT(share_of_second(1000), 0.97);
  first_trip = kTrip;
  share_of_second(2000);
  EXPECT_EQ(share_of_second(100), 0);
}

TEST_F(ReaderTest, ASlowPathIsNoRefugeFromAPassingStall) {
  gap = 6ms;
  first_trip = 5ms;
  share_of_second(35);  // Much later, the news would expire and a read would try the path again.
  ASSERT_EQ(share_of_second(10), 1);
  start_read();
  ASSERT_TRUE(is_hedged_after(300us));
  first.serve();
  first.reads = 0;
  gap = 400us;
  start_read();
  first.serve();
  EXPECT_EQ(first.reads, 0U);
  gap = 600us;  // By now no link is still gathering, so a read that went there would be seen.
  start_read();
  first.serve();
  EXPECT_EQ(first.reads, 0U);
}

// Each server's report trails its load, as a real one's does.
TEST(SteeringTest, ManyClientsSettleOnEqualLoadsAndDoNotSwing) {
  constexpr float kDemand = 1.3F;
  constexpr float kEasy = 0.4F;
  std::vector<Steering> clients(1000);
  std::array<float, 2> reported{};
  Instant now{};
  for (int step = 0; step < 1000; ++step, now += 2ms) {
    float moved = 0;
    for (const Steering& client : clients) moved += kDemand * client.share() / 1000;
    const std::array<float, 2> load{kDemand - moved, moved};
    if (step > 250) {
      EXPECT_NEAR(load[0], load[1], 0.07) << step;
    }
    EXPECT_LT(load[1], 0.7) << step;
    for (Steering& client : clients) {
      client.revise(now, {std::max(reported[0] - kEasy, 0.0F)},
                    {std::max(reported[1] - kEasy, 0.0F)});
    }
    for (const int i : {0, 1}) reported[i] += (std::min(load[i], 1.0F) - reported[i]) / 5;
  }
}

TEST(BusyCoresTest, OneCoreIsTheOnlyOneUntilAnotherIsBusyOrItStops) {
  BusyCores cores;
  Instant now = Clock::now();
  const auto run = [&](std::vector<int> busy) {
    for (std::size_t i = 0; i < 100; ++i, now += 300us) {
      if (!busy.empty()) cores.note(busy[i % busy.size()], now);
    }
    return cores.the_only_one(now).value_or(-1);
  };
  EXPECT_EQ(run({3}), 3);
  EXPECT_EQ(run({3, 3, 5}), -1);
  EXPECT_EQ(run({5}), 5);
  EXPECT_EQ(run({}), -1);
}

TEST_F(ReaderTest, ABusyThreadSendsAtOnceForAHeapThatSeldomMisses) {
  const auto is_sent_after = [&](Duration pause) {
    const std::uint64_t before = reader.stats().requests;
    reader.note_miss(0, now += pause);
    queue_read();
    reader.send_ready(now, {.gather_time = 40us, .is_busy = true});
    return reader.stats().requests != before;
  };
  EXPECT_TRUE(is_sent_after(1ms));
  EXPECT_TRUE(is_sent_after(1ms));
  EXPECT_FALSE(is_sent_after(20us));
}

TEST_F(ReaderTest, AnIdleCoreServesOneLinkAtATimeAndEachInTurn) {
  std::deque<Read> reads;
  Reader wide(sink());
  wide.set_routes({.servers = {first.route(), second.route()}, .shards = {{1, {0}}, {1, {1}}}});
  for (std::uint64_t polls = 1; polls <= 4; ++polls) {
    for (const std::uint64_t hash : {std::uint64_t{0}, ~std::uint64_t{0}}) {
      Read& read = reads.emplace_back();
      read.hash = hash;
      read.started = now;
      read.retain();
      wide.enqueue(read);
    }
    wide.poll(now += 50us, {.gather_time = 40us});
    EXPECT_EQ(wide.stats().requests, polls);
  }
  first.serve();
  second.serve();
  EXPECT_GE(std::min(first.reads, second.reads), 3U);
}

TEST_F(ReaderTest, ReadsThatGatherDoSoForLongerAtABusyServer) {
  reader.set_routes({.servers = {first.route()}, .shards = {{1, {0}}}});
  const auto leaves_after = [&](Duration wait, Duration gather_time) {
    share_of_second(1);
    const std::uint64_t requests = reader.stats().requests;
    queue_read();
    reader.poll(now + wait, {.gather_time = gather_time});
    const bool left = reader.stats().requests > requests;
    pass(1ms);
    return left;
  };
  EXPECT_TRUE(leaves_after(20us, 10us));
  first.busy_percent = 70;
  EXPECT_FALSE(leaves_after(20us, 10us));
  EXPECT_TRUE(leaves_after(40us, 10us));
  EXPECT_TRUE(leaves_after(1us, 0us));
}

TEST_F(ReaderTest, APollSaysWhetherLoneReadsGoToABusyServer) {
  reader.set_routes({.servers = {first.route()}, .shards = {{1, {0}}}});
  const auto says_so_at = [&](std::uint8_t percent) {
    first.busy_percent = percent;
    start_read();
    Polled polled;
    for (const Instant end = Clock::now() + 30s; !polled.replied && Clock::now() < end;) {
      first.serve();
      polled = reader.poll_lane(lane, now + kTrip, {});
    }
    return polled.met_busy_server;
  };
  EXPECT_FALSE(says_so_at(40));
  EXPECT_TRUE(says_so_at(80));
  reads_at_once = 3;
  share_of_second(50);
  EXPECT_FALSE(says_so_at(80));
}

class BadPathTest : public ReaderTest, public testing::WithParamInterface<PathFault> {};

TEST_P(BadPathTest, ItIsLearntOnceAndReportedAndDatagramsResumeWhenItHeals) {
  may_use_streams = true;
  key.assign(500, 'k');
  first.longest_request = second.longest_request =
      GetParam() == PathFault::kLosesLargeDatagrams ? 400 : 0;
  start_read();
  pass(1s);
  ASSERT_EQ(stream_reads, 1U);
  ASSERT_FALSE(faults.empty());
  EXPECT_EQ(faults.back(), GetParam());
  for (int i = 0; i < 20; ++i) {
    EXPECT_TRUE(start_read().is_claimed());
    pass(50ms);
  }
  EXPECT_EQ(stream_reads, 21U);

  second.longest_request = SIZE_MAX;
  pass(300ms);
  may_use_streams = false;
  EXPECT_NEAR(share_of_second(100), 1, 0.05);  // The path's trials count too.
  first.longest_request = SIZE_MAX;
  pass(300ms);
  EXPECT_EQ(share_of_second(100), 0);
  EXPECT_FALSE(reader.has_work());
}

INSTANTIATE_TEST_SUITE_P(Reader, BadPathTest,
                         testing::Values(PathFault::kLosesLargeDatagrams,
                                         PathFault::kLosesAllDatagrams));

TEST_F(ReaderTest, ALostReadSoonUsesAStreamThoughRoundTripsWereLong) {
  reader.set_routes({.servers = {first.route()}, .shards = {{1, {0}}}});
  gap = 1s;
  first_trip = 900ms;
  share_of_second(3);
  may_use_streams = true;
  first.longest_request = 0;
  start_read();
  pass(2s);
  EXPECT_EQ(stream_reads, 1U);
}

TEST_F(ReaderTest, OneLostRequestDoesNotMakeAPathBad) {
  share_of_second(10);
  first.longest_request = 0;
  start_read();
  pass(1ms);
  first.longest_request = SIZE_MAX;
  pass(1s);
  EXPECT_TRUE(faults.empty());
  EXPECT_EQ(share_of_second(100), 0);
}

TEST_F(ReaderTest, AReplyToOtherKeysIsNotTakenThoughItsRequestHadTheSameNumber) {
  // A twin of the reader, as a forked child would have, asks for another key first.
  LoadedServer twins_server(1);
  Reader twin(sink());
  twin.set_routes({.servers = {twins_server.route()}, .shards = {{1, {0}}}});
  Read other{.references = 1, .key = "missing"};
  twin.enqueue(other);
  twin.send_ready(now);
  while (twins_server.reads == 0) twins_server.serve();

  first.id_to_echo = twins_server.last_id;
  const Read& read = start_read();
  while (reader.stats().replies == 0) {
    first.serve();
    reader.poll(now + kTrip);
  }
  EXPECT_FALSE(read.is_claimed());
}

TEST_F(ReaderTest, ReadsReachServersThatKeepComingAndGoing) {
  std::deque<LoadedServer> servers;
  for (transport::ChannelId id = 3; id < 23; ++id) {
    LoadedServer& newest = servers.emplace_back(id);
    reader.set_routes({.servers = {newest.route(), second.route()}, .shards = {{2, {0, 1}}}});
    const Read& read = start_read();
    for (const Instant end = Clock::now() + 30s; !read.is_claimed() && Clock::now() < end;) {
      newest.serve();
      reader.poll(now + kTrip);
    }
    ASSERT_TRUE(read.is_claimed());
    if (id < 10) continue;
    reader.set_routes({.servers = {second.route()}, .shards = {{1, {0}}}});
    ASSERT_EQ(share_of_second(1), 1);
  }
  EXPECT_FALSE(reader.has_work());
}

TEST_F(ReaderTest, AnIdleServersLateReadIsSoonHedged) {
  share_of_second(10);
  start_read();
  EXPECT_FALSE(is_hedged_after(2 * kTrip));
  EXPECT_TRUE(is_hedged_after(300us));
}

TEST_F(ReaderTest, RequestsBehindOneThatASilentServerLeftLateAreHedgedWithIt) {
  gap = 60us;
  share_of_second(100);
  for (int i = 0; i < 3; ++i) start_read();
  EXPECT_FALSE(is_hedged_after(55us));
  EXPECT_TRUE(is_hedged_after(70us));
  EXPECT_EQ(reader.stats().hedged_reads, 3U);
}

TEST_F(ReaderTest, TheRepliesThatOneStallHeldUpDoNotMakeAPathSeemSlow) {
  share_of_second(10);
  gap = 5us;
  now += 1ms;
  first.reads = 0;
  for (int i = 0; i < 20; ++i) start_read();
  for (const Instant end = Clock::now() + 30s; first.reads < 20 && Clock::now() < end;)
    first.serve();
  for (const Instant end = Clock::now() + 30s; reader.stats().replies < 30 && Clock::now() < end;) {
    reader.poll(now + 1ms);
  }
  EXPECT_GT(reader.round_trip(), kTrip);
  EXPECT_LT(reader.round_trip(), kTrip * 5 / 4);
}

TEST_F(ReaderTest, ASaturatedServerGetsLongerBeforeAHedge) {
  first.load = second.load = 255;
  share_of_second(100);
  start_read();
  EXPECT_FALSE(is_hedged_after(1ms));
  EXPECT_TRUE(is_hedged_after(2ms));
}

TEST_F(ReaderTest, ReadsOfALoneCopyGoToAnotherWorkerWhileItsFirstIsSilent) {
  gap = 1s;
  LoadedServer stalled(3);
  ReadServer lone = stalled.route();
  lone.channels.push_back(second.route().channels.front());
  reader.set_routes({.servers = {lone}, .shards = {{1, {0}}}});
  const Read& late = start_read();
  ASSERT_TRUE(is_hedged_after(3ms));
  reader.send_ready(now + 3ms);
  EXPECT_EQ(share_of_second(100), 1.01);
  EXPECT_TRUE(late.is_claimed());

  for (const Instant deadline = Clock::now() + 60s; reader.has_work() && Clock::now() < deadline;) {
    stalled.serve();
    reader.poll(now += 1ms);
  }
  stalled.reads = 0;
  start_read();
  for (const Instant deadline = Clock::now() + 60s;
       stalled.reads == 0 && Clock::now() < deadline;) {
    stalled.serve();
  }
  EXPECT_EQ(stalled.reads, 1U);
}

}  // namespace
}  // namespace farheap::client
