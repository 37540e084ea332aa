// Which copy a heap's reads go to, given the load that each server reports.
#include "client/reader/reader.hpp"

#include <gtest/gtest.h>

#include <array>
#include <chrono>
#include <deque>
#include <optional>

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
      const protocol::ReadRequestParser parser(request.message);
      std::array<char, 256> buffer;
      protocol::ReadReplyBuilder reply(buffer, parser.count());
      for (std::size_t i = 0; i < parser.count(); ++i) {
        reply.add_status(protocol::ReadStatus::kAbsent);
      }
      last_id = parser.id();
      socket.reply(request.path,
                   reply.finish(id_to_echo.value_or(last_id), {.window = 32, .load = load}));
      reads += parser.count();
    }
    socket.flush();
  }

  transport::ChannelKeys keys;
  transport::DatagramServer socket{transport::Endpoint::loopback()};
  std::uint8_t load = 0;
  std::size_t reads = 0;
  std::uint64_t last_id = 0;
  std::optional<std::uint64_t> id_to_echo;
};

/// The reader's clock stands still while a reply is awaited, so no stall of the test counts as
/// late.
class ReaderTest : public testing::Test, private ReadSink {
 protected:
  static constexpr Duration kTrip = 50us;

  ReaderTest() {
    reader.set_routes({.servers = {first.route(), second.route()}, .shards = {{2, {0, 1}}}});
  }

  ReadSink& sink() { return *this; }

  Read& start_read() {
    Read& read = reads_.emplace_back();
    read.started = now += 1s;
    read.retain();
    reader.enqueue(read);
    reader.send_ready(now);
    return read;
  }

  double share_of_second(std::size_t count) {
    second.reads = 0;
    for (std::size_t i = 0; i < count; ++i) {
      const Read& read = start_read();
      for (const Instant deadline = Clock::now() + 60s; !read.is_claimed();) {
        if (Clock::now() > deadline) return -1;
        first.serve();
        second.serve();
        reader.poll(now + kTrip);
      }
    }
    return static_cast<double>(second.reads) / static_cast<double>(count);
  }

  bool is_hedged_after(Duration wait) {
    reader.poll(now + wait);
    return reader.stats().hedged_reads != 0;
  }

  LoadedServer first{1};
  LoadedServer second{2};
  Reader reader{*this};
  Instant now = Clock::now() + 1h;

 private:
  void expect(const Read& /*read*/) override {}
  void answered(std::span<const Answer> /*answers*/, Instant /*now*/) override {}
  void needs_stream(Read& /*read*/, std::size_t /*value_bytes*/) override { ADD_FAILURE(); }
  void corrupt(protocol::ServerId /*server*/, const Read& /*read*/) override { ADD_FAILURE(); }
  void silent(protocol::ServerId /*server*/) override {}

  std::deque<Read> reads_;
};

TEST_F(ReaderTest, ASaturatedServerShedsHalfOfItsReadsUnlessTheOtherCopyIsSaturatedToo) {
  EXPECT_EQ(share_of_second(100), 0);
  first.load = 255;
  EXPECT_NEAR(share_of_second(2000), 0.5, 0.06);
  second.load = 255;
  EXPECT_NEAR(share_of_second(2000), 0.06, 0.04);
  second.load = 0;
  EXPECT_NEAR(share_of_second(2000), 0.5, 0.08);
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

TEST_F(ReaderTest, AnIdleServersLateReadIsSoonHedged) {
  share_of_second(10);
  start_read();
  EXPECT_FALSE(is_hedged_after(2 * kTrip));
  EXPECT_TRUE(is_hedged_after(300us));
}

TEST_F(ReaderTest, ASaturatedServerGetsLongerBeforeAHedge) {
  first.load = second.load = 255;
  share_of_second(100);
  start_read();
  EXPECT_FALSE(is_hedged_after(1ms));
  EXPECT_TRUE(is_hedged_after(2ms));
}

TEST_F(ReaderTest, ReadsOfALoneCopyGoToAnotherWorkerWhileItsFirstIsSilent) {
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
