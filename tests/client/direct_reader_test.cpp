// A thread that reads through sockets of its own, and leaves late reads to the shared links.
#include "client/reader/direct_reader.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <functional>
#include <span>
#include <vector>

#include "client/reader_fixture.hpp"
#include "protocol/disk_id.hpp"

namespace farheap::client {
namespace {

class DirectReaderTest : public ReaderTest {
 protected:
  struct Sink final : DirectSink {
    void expect(std::span<Read* const> /*reads*/) override {}
    void answered(std::span<const Answer> answers, Instant /*now*/) override {
      for (const Answer& answer : answers) EXPECT_TRUE(answer.read->claim());
      answered_reads += answers.size();
      if (after_answer) after_answer();
    }
    bool try_share(Read& read) override {
      if (wants_reads) read.retain();
      shared_reads += wants_reads ? 1 : 0;
      return wants_reads;
    }

    std::function<void()> after_answer;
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

TEST_F(DirectReaderTest, AnExchangeThatTakesAReplyLeavesItsSendToTheNext) {
  now = Clock::now() - 1s;  // After a reply it reads the real clock, by which a send is then due.
  own.after_answer = [this] { direct.enqueue(make_read()); };
  read_through(direct);
  EXPECT_EQ(reader.stats().requests, 1U);
  direct.exchange(now + gap, false);
  EXPECT_EQ(reader.stats().requests, 2U);
}

TEST_F(DirectReaderTest, ALateReadIsAnsweredByTheOtherCopy) {
  const Read& read = send_read(direct);
  direct.exchange(now += 1ms, false);
  EXPECT_TRUE(is_answered(direct, read, {&second}));
  EXPECT_EQ(own.answered_reads, 0U);
  direct.exchange(now += 10ms, false);
  EXPECT_EQ(read.references, 1U);
}

TEST_F(DirectReaderTest, OnlyLoneReadsOfAServerWithADiskAreRepeatedSooner) {
  const auto is_repeated_soon = [&](protocol::ServerId id, int reads_in_a_request) {
    LoadedServer server(id);
    Reader pair(sink());
    pair.set_routes({.servers = {server.route(), second.route()}, .shards = {{2, {0, 1}}}});
    DirectReader thread(pair, own);
    for (int request = 0; request < 100; ++request) {
      now += gap;
      for (int i = 0; i < reads_in_a_request; ++i) thread.enqueue(make_read());
      const std::size_t answered = own.answered_reads;
      thread.exchange(now, false);
      for (const Instant end = Clock::now() + 30s;
           own.answered_reads == answered && Clock::now() < end;) {
        server.serve();
        thread.exchange(now + kTrip, true);
      }
    }
    send_read(thread);
    thread.exchange(now + (2 * kTrip), false);
    EXPECT_EQ(pair.stats().hedged_reads, 0U);
    thread.exchange(now + (2 * kTrip) + 40us, false);
    return pair.stats().hedged_reads != 0;
  };
  EXPECT_TRUE(is_repeated_soon(protocol::id_with_disk(0), 1));
  EXPECT_FALSE(is_repeated_soon(protocol::id_with_disk(0), 4));
  EXPECT_FALSE(is_repeated_soon(3, 1));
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

}  // namespace
}  // namespace farheap::client
