// Many light clients on two servers that fall behind. The readers and their sockets are real. The
// clock is the test's, and so are the servers' speed and the network's delay.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <deque>
#include <memory>
#include <random>
#include <vector>

#include "client/reader/reader.hpp"
#include "transport/datagram_server.hpp"

namespace farheap::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration kModelStep = 250us;

/// Answers one request in each step, in order, and drops the oldest when too many wait.
struct QueueingServer {
  struct Held {
    transport::ReturnPath path;
    std::uint64_t id;
    std::size_t count;
    Instant ready_at;
  };

  void step(Instant now, bool stalled) {
    for (auto batch = socket.receive(); !batch.empty(); batch = socket.receive()) {
      for (const transport::DatagramRequest& request : batch) {
        const protocol::ReadRequestParser parser(request.message);
        waiting.push_back({request.path, parser.id(), parser.count(), {}});
        if (waiting.size() > most_waiting) waiting.pop_front();
        ++requests;
      }
    }
    if (!stalled && !waiting.empty()) {
      on_the_way.push_back(waiting.front());
      on_the_way.back().ready_at = now + delay;
      waiting.pop_front();
    }
    for (; !on_the_way.empty() && on_the_way.front().ready_at <= now; on_the_way.pop_front()) {
      const Held& held = on_the_way.front();
      std::array<char, 256> buffer;
      protocol::ReadReplyBuilder reply(buffer, held.count);
      for (std::size_t i = 0; i < held.count; ++i) reply.add_status(protocol::ReadStatus::kAbsent);
      socket.reply(held.path, reply.finish(held.id, {.window = 32}));
    }
    socket.flush();
  }

  transport::DatagramServer socket{transport::Endpoint::loopback()};
  std::size_t most_waiting = 0;
  Duration delay{};
  std::deque<Held> waiting;
  std::deque<Held> on_the_way;
  std::size_t requests = 0;
};

struct Surroundings {
  Duration delay;
  std::size_t most_waiting;
};

/// The servers give no sign of their load, as when the queue is in the network.
class Overload : public testing::TestWithParam<Surroundings>, private ReadSink {
 protected:
  static constexpr std::size_t kClients = 200;

  struct Outcome {
    double requests_per_read;
    double share_late;
  };

  Overload() {
    for (QueueingServer& server : servers_) {
      server.delay = GetParam().delay;
      server.most_waiting = GetParam().most_waiting;
    }
    ReadSink& sink = *this;
    for (std::uint32_t client = 0; client < kClients; ++client) {
      ReadRoutes routes{.shards = {{2, {client % 2, 1 - (client % 2)}}}};
      for (std::size_t i = 0; i < servers_.size(); ++i) {
        const transport::ChannelKeys keys{.id = 1 + (2 * client) + i};
        servers_[i].socket.add_channel(keys, nullptr);
        routes.servers.push_back({i + 1, {{servers_[i].socket.endpoint(), keys}}});
      }
      readers_.push_back(std::make_unique<Reader>(sink));
      readers_.back()->set_routes(routes);
    }
  }

  /// `load` is a share of what the two servers can answer.
  Outcome run(Duration time, double load, bool stalled = false) {
    std::poisson_distribution<int> arrivals(2 * load);
    const std::size_t reads_before = reads_.size();
    on_time_ = servers_[0].requests = servers_[1].requests = 0;
    for (const Instant end = now_ + time; now_ < end; now_ += kModelStep) {
      for (int count = arrivals(random_); count > 0; --count) {
        Read& read = reads_.emplace_back();
        read.started = now_;
        read.retain();
        readers_[random_() % kClients]->enqueue(read);
      }
      for (const auto& reader : readers_) reader->poll(now_);
      for (QueueingServer& server : servers_) server.step(now_, stalled);
    }
    const auto reads = static_cast<double>(reads_.size() - reads_before);
    return {static_cast<double>(servers_[0].requests + servers_[1].requests) / reads,
            1 - (static_cast<double>(on_time_) / reads)};
  }

  void expect_calm() {
    const Outcome outcome = run(500ms, 0.7);
    EXPECT_LT(outcome.requests_per_read, 1.1);
    EXPECT_LT(outcome.share_late, 0.05);
  }

 private:
  void expect(const Read& /*read*/) override {}
  void answered(std::span<const Answer> answers, Instant now) override {
    on_time_ += std::ranges::count_if(answers, [&](const Answer& answer) {
      return now < answer.read->started + GetParam().delay + 10ms;
    });
  }
  void needs_stream(Read& /*read*/, std::size_t /*value_bytes*/) override {}
  void corrupt(protocol::ServerId /*server*/, const Read& /*read*/) override { ADD_FAILURE(); }
  void silent(protocol::ServerId /*server*/, PathFault /*fault*/) override {}

  std::array<QueueingServer, 2> servers_;
  std::deque<Read> reads_;
  std::vector<std::unique_ptr<Reader>> readers_;
  std::mt19937_64 random_{1};
  Instant now_ = Clock::now() + 1h;
  std::size_t on_time_ = 0;
};

TEST_P(Overload, AStepUpToNearCapacityIsServed) {
  run(1s, 0.15);
  run(500ms, 0.7);
  expect_calm();
}

TEST_P(Overload, AStallOfBothServersIsRepeatedLittleAndEnds) {
  run(1s, 0.5);
  EXPECT_LT(run(100ms, 0.7, true).requests_per_read, 3);
  run(2s, 0.7);
  expect_calm();
}

TEST_P(Overload, ABurstBeyondCapacityIsRepeatedLittleAndEnds) {
  run(1s, 0.5);
  EXPECT_LT(run(300ms, 1.3).requests_per_read, 3);
  run(2s, 0.7);
  expect_calm();
}

INSTANTIATE_TEST_SUITE_P(Reader, Overload,
                         testing::Values(Surroundings{0ms, 64}, Surroundings{3ms, 64},
                                         Surroundings{3ms, 10000}));

}  // namespace
}  // namespace farheap::client
