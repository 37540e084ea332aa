// A reader of two servers on loopback, with a clock that the test moves.
#pragma once

#include <gtest/gtest.h>

#include <array>
#include <chrono>
#include <deque>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "client/reader/reader.hpp"
#include "transport/datagram_server.hpp"

namespace farheap::client {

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

}  // namespace farheap::client
