// Connections whose bytes are sent by threads other than the loop's, and brief runs of a loop.
#include <thread>

#include "base/pause_point.hpp"
#include "link_fixture.hpp"

namespace farheap::transport {
namespace {

class SharedSendingTest : public LinkTest {
 protected:
  static constexpr StreamOptions kShared{.shares_sending = true};

  /// Returns once another thread has stopped at the gate, in the midst of sending this frame.
  std::jthread stall_sending(End& end, const std::string& frame, PauseGate& gate) {
    end.connection->send(frame);
    loop.run_briefly();
    std::jthread thread([this] { loop.send_slice(kKiB, 1); });
    gate.wait_until_reached();
    return thread;
  }
};

TEST_F(SharedSendingTest, FramesArriveWholeAndInOrder) {
  std::vector<Connection*> senders(4);
  for (Connection*& sender : senders) sender = open_link(kShared).first.connection.get();
  const auto help = [&](const std::stop_token& stop, std::size_t slice_bytes) {
    while (!stop.stop_requested()) loop.send_slice(slice_bytes, 0);
  };
  const auto take_steps = [&](const std::stop_token& stop) {
    while (!stop.stop_requested()) loop.take_sending_step(20 * kKiB, 1, Clock::now());
  };
  const std::array helpers{std::jthread(help, 48 * kKiB), std::jthread(help, 4'099),
                           std::jthread(take_steps)};
  std::vector<std::string> frames;
  for (std::uint32_t round = 1; round <= 50; ++round) {
    frames.push_back(random_bytes(std::size_t{round} * 5'000, round));
    for (Connection* sender : senders) sender->send(frames.back());
    round % 10 == 0 ? loop.run_once(Duration::zero()) : loop.run_briefly();
  }
  for (const End& server : accepted) {
    run_until([&] { return server.frames.size() == frames.size(); });
    EXPECT_TRUE(server.frames == frames);
  }
}

TEST_F(SharedSendingTest, OthersWriteWhatARegularHasSealedAndLeft) {
  auto [client, server] = open_link(kShared);
  const std::string frame = random_bytes(100'000);
  client.connection->send(frame);
  loop.run_briefly();
  const Instant start = Clock::now();
  const std::uint64_t sent_before = client.connection->sent_bytes();
  ASSERT_TRUE(loop.take_sending_step(kKiB, 1, start));
  EXPECT_EQ(client.connection->sent_bytes(), sent_before);

  EXPECT_TRUE(loop.has_sending_step_for(1, start));
  EXPECT_FALSE(loop.has_sending_step_for(2, start) || loop.take_sending_step(kKiB, 2, start));
  const Instant later = Clock::now() + SendBoard::kWaitForRegular;
  EXPECT_TRUE(loop.has_sending_step_for(2, later) && loop.take_sending_step(kKiB, 2, later));
  EXPECT_GT(client.connection->sent_bytes(), sent_before);

  ASSERT_TRUE(loop.take_sending_step(kKiB, 2, start));
  run_until([&] { return !server.frames.empty(); });
  EXPECT_TRUE(server.frames == std::vector{frame});
}

TEST_F(SharedSendingTest, AShortFrameTakesOneStepOfAnyThread) {
  auto [client, server] = open_link(kShared);
  const Instant start = Clock::now();
  for (const std::size_t thread : {1, 2}) {
    client.connection->send("short");
    loop.run_briefly();
    EXPECT_TRUE(loop.take_sending_step(kKiB, thread, start));
    EXPECT_EQ(client.connection->queued_bytes(), 0);
  }
}

TEST_F(SharedSendingTest, TheLoopGoesOnWhereAnotherThreadFoundTheKernelFull) {
  auto [client, server] = open_link(kShared);
  const std::string frame = random_bytes(48 * kMiB);
  client.connection->send(frame);
  loop.run_briefly();
  while (loop.send_slice(48 * kKiB, 0)) {
  }
  ASSERT_NE(client.connection->queued_bytes(), 0);
  run_until([&] { return !server.frames.empty() || client.closed; });
  EXPECT_TRUE(server.frames == std::vector{frame});
}

TEST_F(SharedSendingTest, AStalledThreadDelaysOnlyItsConnection) {
  auto [stalled, stalled_server] = open_link(kShared);
  auto [other, other_server] = open_link(kShared);
  const std::string frame = random_bytes(100'000);
  PauseGate gate("sender.sending");
  const std::jthread thread = stall_sending(stalled, frame, gate);

  stalled.connection->send("later");
  stalled_server.connection->send("answer");
  other.connection->send(frame);
  run_until([&] { return !other_server.frames.empty() && !stalled.frames.empty(); });
  EXPECT_TRUE(stalled_server.frames.empty());

  gate.release();
  run_until([&] { return stalled_server.frames.size() == 2; });
  EXPECT_TRUE(stalled_server.frames == (std::vector<std::string>{frame, "later"}));
}

TEST_F(SharedSendingTest, AConnectionMayCloseUnderAStalledThread) {
  auto [client, server] = open_link(kShared);
  PauseGate gate("sender.sending");
  const std::jthread thread = stall_sending(client, random_bytes(100'000), gate);
  client.connection.reset();
  gate.release();
  run_until([&] { return server.closed.has_value(); });
  EXPECT_EQ(server.closed->kind, CloseReason::Kind::kClosed);
}

TEST_F(SharedSendingTest, BriefRunsLeaveHandshakesAndLongFramesForAFullOne) {
  const auto run_briefly_until_put_off = [&] {
    while (!loop.has_put_off_work()) loop.run_briefly();
    for (int run = 0; run < 100; ++run) loop.run_briefly();
  };
  listen();
  const End& client = connect(secret, listener->endpoint(), kShared);
  run_briefly_until_put_off();
  EXPECT_FALSE(client.connection->is_open());
  run_until([&] { return !accepted.empty(); });

  accepted.back().connection->send("short");
  accepted.back().connection->send(random_bytes(100'000));
  run_briefly_until_put_off();
  EXPECT_EQ(client.frames.size(), 1);
  run_until([&] { return client.frames.size() == 2; });
}

}  // namespace
}  // namespace farheap::transport
