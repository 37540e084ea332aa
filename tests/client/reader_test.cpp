// Which copy a heap's reads go to, given the load that each server reports and the state of its
// path.
#include "client/reader/reader.hpp"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <deque>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "base/pause_point.hpp"
#include "client/reader/direct_reader.hpp"
#include "transport/datagram_server.hpp"

namespace farheap::client {
namespace {

using namespace std::chrono_literals;

/// Says that every object is absent.
struct LoadedServer {
  explicit LoadedServer(transport::ChannelId id) : keys{.id = id} {
    socket.add_channel(keys, nullptr);
  }

  ReadServer route() const { return {keys.id, {{socket.endpoint(), keys}}}; }

  void serve() {
    for (const transport::DatagramRequest& request : socket.receive()) {
      if (request.message.size() > longest_request) continue;
      protocol::ReadRequestParser parser(request.message);
      std::array<char, 256> buffer;
      protocol::ReadReplyBuilder reply(buffer, parser.count());
      for (std::size_t i = 0; i < parser.count(); ++i) {
        protocol::ReadKey key;
        EXPECT_TRUE(parser.next(key));
        reply.add_status(protocol::ReadStatus::kAbsent);
      }
      plans += !parser.extension().empty();
      last_id = parser.id();
      client_ports.insert(request.path.client.port());
      socket.reply(request.path,
                   reply.finish(id_to_echo.value_or(last_id),
                                {.window = 32, .load = load, .busy_percent = busy_percent}));
      reads += parser.count();
    }
    socket.flush();
  }

  transport::ChannelKeys keys;
  transport::DatagramServer socket{transport::Endpoint::loopback()};
  std::uint8_t load = 0;
  std::uint8_t busy_percent = 0;
  std::size_t longest_request = SIZE_MAX;
  std::size_t reads = 0;
  std::size_t plans = 0;
  std::uint64_t last_id = 0;
  std::set<std::uint16_t> client_ports;
  std::optional<std::uint64_t> id_to_echo;
};

/// The reader's clock stands still while a reply is awaited, so no stall of the test counts as
/// late.
class ReaderTest : public testing::Test, private ReadSink {
 protected:
  static constexpr Duration kTrip = 50us;

  explicit ReaderTest(Duration timeout = 30s) : reader(*this, timeout) {
    reader.set_routes({.servers = {first.route(), second.route()}, .shards = {{2, {0, 1}}}});
  }

  ReadSink& sink() { return *this; }

  Read& make_read() {
    Read& read = reads_.emplace_back();
    read.started = now;
    read.key = key;
    read.lane = lane;
    read.bulk = scans;
    read.follows_pointers = follows_pointers;
    read.retain();
    return read;
  }
  Read& queue_read() {
    Read& read = make_read();
    reader.enqueue(read);
    return read;
  }

  /// `reads_at_once` start together, and the last is returned.
  Read& start_read() {
    now += gap;
    for (int i = 1; i < reads_at_once; ++i) queue_read();
    Read& read = queue_read();
    reader.send_ready(now, {}, lane);
    return read;
  }

  double share_of_second(std::size_t count) {
    second.reads = 0;
    for (std::size_t i = 0; i < count; ++i) {
      const std::size_t firsts_before = first.reads;
      const Read& read = start_read();
      for (const Instant deadline = Clock::now() + 60s; !read.is_claimed();) {
        if (Clock::now() > deadline) return -1;
        first.serve();
        second.serve();
        reader.poll(now + (first.reads != firsts_before ? first_trip : kTrip));
      }
    }
    return static_cast<double>(second.reads) / static_cast<double>(count * reads_at_once);
  }

  /// Lets the reader's clock run. The servers answer at once, if at all.
  void pass(Duration time) {
    for (const Instant end = now + time; now < end; now += 250us) {
      reader.poll(now);
      first.serve();
      second.serve();
    }
  }

  bool is_hedged_after(Duration wait) {
    reader.poll(now + wait);
    return reader.stats().hedged_reads != 0;
  }

  LoadedServer first{1};
  LoadedServer second{2};
  Reader reader;
  Instant now = Clock::now() + 1h;
  Duration gap = 1ms;
  Duration first_trip = kTrip;
  int reads_at_once = 1;
  LaneIndex lane = kCommonLane;
  bool scans = false;
  bool follows_pointers = false;
  std::string key;
  bool may_use_streams = false;
  std::size_t stream_reads = 0;
  std::vector<PathFault> faults;

 private:
  void expect(const Read& /*read*/) override {}
  void answered(std::span<const Answer> /*answers*/, Instant /*now*/) override {}
  void needs_stream(Read& /*read*/, std::size_t /*value_bytes*/) override {
    EXPECT_TRUE(may_use_streams);
    ++stream_reads;
  }
  void corrupt(protocol::ServerId /*server*/, const Read& /*read*/) override { ADD_FAILURE(); }
  void silent(protocol::ServerId /*server*/, PathFault fault) override { faults.push_back(fault); }

  std::deque<Read> reads_;
};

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

TEST_F(ReaderTest, AsksOnlyServersThatKnowHowToFollowPointers) {
  ReadServer old = second.route();
  old.channels.front().release = kRelease06;
  Reader mixed(sink());
  mixed.set_routes({.servers = {first.route(), old}, .shards = {{1, {0}}, {1, {1}}}});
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
  EXPECT_EQ(second.plans, 0U);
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

class DirectReaderTest : public ReaderTest {
 protected:
  struct Sink final : DirectSink {
    void expect(std::span<Read* const> /*reads*/) override {}
    void answered(std::span<const Answer> answers, Instant /*now*/) override {
      for (const Answer& answer : answers) EXPECT_TRUE(answer.read->claim());
      answered_reads += answers.size();
    }
    bool try_share(Read& read) override {
      if (wants_reads) read.retain();
      shared_reads += wants_reads ? 1 : 0;
      return wants_reads;
    }

    bool wants_reads = true;
    std::size_t answered_reads = 0;
    std::size_t shared_reads = 0;
  };

  Read& send_read(DirectReader& by) {
    now += gap;
    Read& read = make_read();
    by.enqueue(read);
    by.exchange(now, false);
    return read;
  }
  /// The clock stands still meanwhile.
  bool is_answered(DirectReader& by, const Read& read, const std::vector<LoadedServer*>& servers) {
    for (const Instant end = Clock::now() + 30s; !read.is_claimed() && Clock::now() < end;) {
      for (LoadedServer* server : servers) server->serve();
      by.exchange(now + kTrip, true);
      reader.poll(now);
      reader.poll(now + kTrip);
    }
    return read.is_claimed();
  }
  void read_through(DirectReader& by) {
    EXPECT_TRUE(is_answered(by, send_read(by), {&first, &second}));
  }

  Sink own;
  DirectReader direct{reader, own};
};

TEST_F(DirectReaderTest, AsksItsOwnServerIfThatHasACopyAndElseThePreferredOne) {
  for (const protocol::ServerId server : {0, 1, 2, 3}) {
    first.reads = second.reads = 0;
    direct.aim_at(server, 0);
    read_through(direct);
    EXPECT_EQ(second.reads, server == 2 ? 1U : 0U);
    EXPECT_EQ(first.reads + second.reads, 1U);
  }
  EXPECT_EQ(own.answered_reads, 4U);
}

TEST_F(DirectReaderTest, AServerThatHasLeftTheRoutesGetsNoFurtherRead) {
  direct.aim_at(2, 0);
  read_through(direct);
  reader.set_routes({.servers = {first.route(), second.route()}, .shards = {{1, {0}}}});
  read_through(direct);
  EXPECT_EQ(second.reads, 1U);
}

TEST_F(DirectReaderTest, ALateReadIsAnsweredByTheOtherCopy) {
  const Read& read = send_read(direct);
  direct.exchange(now += 1ms, false);
  EXPECT_TRUE(is_answered(direct, read, {&second}));
  EXPECT_EQ(own.answered_reads, 0U);
  direct.exchange(now += 10ms, false);
  EXPECT_EQ(read.references, 1U);
}

class ReaderWithFlash : public DirectReaderTest {
 protected:
  ReaderWithFlash() {
    reader.set_routes(
        {.servers = {first.route(), second.route()},
         .shards = {{.count = 2, .servers = {0, 1}, .second_may_be_on_flash = true}}});
    share_of_second(10);
  }

  /// Reads keep coming, on both kinds of link, and the preferred copy answers none.
  void stall(Duration time) {
    gap = 250us;
    for (const Instant end = now + time; now < end; second.serve()) {
      started.push_back(&send_read(direct));
      started.push_back(&start_read());
      reader.poll(now);
    }
  }

  std::vector<const Read*> started;
};

TEST_F(ReaderWithFlash, APassingStallSendsNoReadToFlash) {
  stall(6ms);
  EXPECT_GT(reader.stats().hedged_reads, 0U);
  EXPECT_EQ(second.reads, 0U);
}

TEST_F(ReaderWithFlash, ALongSilenceSendsEveryReadThereUntilItEnds) {
  stall(30ms);
  const auto are_answered = [this] { return std::ranges::all_of(started, &Read::is_claimed); };
  for (const Instant end = Clock::now() + 30s; !are_answered() && Clock::now() < end;) {
    second.serve();
    direct.exchange(now += 10us, true);
    reader.poll(now);
  }
  EXPECT_TRUE(are_answered());
  EXPECT_GE(second.reads, started.size());

  for (int tries = 0; tries < 1000 && share_of_second(10) != 0;) ++tries;
  EXPECT_EQ(share_of_second(10), 0);
}

TEST_F(DirectReaderTest, ALateReplyThatComesBeforeTheOtherCopysIsUsed) {
  const Read& read = send_read(direct);
  direct.exchange(now += 1ms, false);
  ASSERT_EQ(own.shared_reads, 1U);
  EXPECT_TRUE(is_answered(direct, read, {&first}));
  EXPECT_EQ(first.reads, 1U);
}

TEST_F(DirectReaderTest, ALateReplyIsNotGivenToAReadThatIsNoLongerWanted) {
  own.wants_reads = false;
  const Read& read = send_read(direct);
  direct.exchange(now += 1ms, false);
  for (const Instant end = Clock::now() + 30s; reader.stats().replies == 0 && Clock::now() < end;) {
    first.serve();
    direct.exchange(now + kTrip, true);
  }
  EXPECT_EQ(reader.stats().replies, 1U);
  EXPECT_FALSE(read.is_claimed());
  EXPECT_EQ(read.references, 1U);
}

TEST_F(DirectReaderTest, AReplyIsNotLateForItsThreadsAbsence) {
  send_read(direct);
  while (first.reads == 0) first.serve();
  direct.exchange(now + 1s, false);
  EXPECT_EQ(own.answered_reads, 1U);
}

TEST_F(DirectReaderTest, ALookBetweenExchangesWaitsForTheFastestTripAndSendsNothing) {
  read_through(direct);
  send_read(direct);
  while (first.reads != 2) first.serve();
  Read& unsent = make_read();
  direct.enqueue(unsent);
  EXPECT_FALSE(direct.take_due_replies(now + kTrip - 1us));
  EXPECT_TRUE(direct.take_due_replies(now + kTrip));
  EXPECT_EQ(own.answered_reads, 2U);
  EXPECT_EQ(reader.stats().requests, 2U);
}

TEST_F(DirectReaderTest, ASilentServerMakesFewReadsLateAndIsUsedAgainOnceItAnswers) {
  direct.aim_at(2, 0);
  for (int i = 0; i < 2000; ++i) {
    const Read& read = send_read(direct);
    direct.exchange(now += 500us, false);
    ASSERT_TRUE(is_answered(direct, read, {&first}));
  }
  EXPECT_LT(reader.stats().hedged_reads, 20U);
  second.serve();
  now += 1s;
  read_through(direct);
  EXPECT_EQ(own.answered_reads, 1U);
}

TEST_F(DirectReaderTest, AServerWithAQueueIsLeftToTheSharedLinks) {
  first.load = 1;
  for (int i = 0; i < 10; ++i) read_through(direct);
  EXPECT_EQ(own.answered_reads, 1U);
}

TEST_F(DirectReaderTest, ReadsGatherForLongerAsTheirThreadsTurnsLengthenButNotWhileItIsIdle) {
  const auto gather_with_turns_of = [&](Duration turn, bool is_idle) {
    for (const Instant end = now + 5ms; now < end; now += turn) direct.exchange(now, false);
    gap = {};
    const Read& earlier = send_read(direct);
    const Instant sent = now;
    const Read& read = send_read(direct);
    for (const auto requests = reader.stats().requests; reader.stats().requests == requests;)
      direct.exchange(now += 1us, is_idle);
    EXPECT_TRUE(is_answered(direct, earlier, {&first}) && is_answered(direct, read, {&first}));
    return now - sent;
  };
  EXPECT_GT(gather_with_turns_of(100us, false), 25us);
  EXPECT_EQ(gather_with_turns_of(3us, false), 20us);
  EXPECT_LT(gather_with_turns_of(3us, true), 10us);
}

TEST_F(DirectReaderTest, ABusyThreadWithTwoServersSendsHalfAsOftenToEach) {
  Reader wide(sink());
  wide.set_routes({.servers = {first.route(), second.route()}, .shards = {{1, {0}}, {1, {1}}}});
  DirectReader busy(wide, own);
  const auto time_to_send_to = [&](std::uint64_t shard) {
    Read& read = make_read();
    read.hash = shard << 63;
    busy.enqueue(read);
    for (const auto requests = wide.stats().requests; wide.stats().requests == requests;)
      busy.exchange(now += 1us, false);
    return now - read.started;
  };
  time_to_send_to(0);
  EXPECT_EQ(time_to_send_to(0), 20us);
  time_to_send_to(1);
  EXPECT_EQ(time_to_send_to(1), 40us);
}

TEST_F(DirectReaderTest, OnlyAThreadThatSendsOftenToManyServersNeedsRelief) {
  LoadedServer third(3);
  Reader wide(sink());
  wide.set_routes({.servers = {first.route(), second.route(), third.route()},
                   .shards = {{1, {0}}, {1, {1}}, {1, {2}}, {1, {2}}}});
  const auto needs_relief = [&](std::uint64_t shards, Duration pause) {
    DirectReader lone(wide, own);
    for (std::uint64_t i = 0; i < 200; ++i) {
      now += pause;
      Read& read = make_read();
      read.hash = i % shards << 62;
      lone.enqueue(read);
      lone.exchange(now, false);
      EXPECT_TRUE(is_answered(lone, read, {&first, &second, &third}));
    }
    return lone.needs_relief(now);
  };
  EXPECT_TRUE(needs_relief(3, 40us));
  EXPECT_FALSE(needs_relief(2, 40us));
  EXPECT_FALSE(needs_relief(3, 1ms));
}

TEST_F(DirectReaderTest, ReadersThatComeAndGoUseOneSocket) {
  for (int i = 0; i < 5; ++i) {
    DirectReader brief(reader, own);
    read_through(brief);
  }
  EXPECT_EQ(first.client_ports.size(), 1U);
}

TEST_F(DirectReaderTest, BeyondTheLimitOnSocketsReadsAreShared) {
  std::deque<DirectReader> many;
  for (int i = 0; i < 200; ++i) read_through(many.emplace_back(reader, own));
  EXPECT_LE(first.client_ports.size(), 97U);
  EXPECT_GE(own.shared_reads, 104U);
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
