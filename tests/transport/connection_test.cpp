// Connections between well-behaved peers: order, size, flow control and lifetime.
#include <absl/strings/str_split.h>
#include <sys/socket.h>

#include <fstream>
#include <set>
#include <thread>

#include "link_fixture.hpp"
#include "transport/channel.hpp"
#include "transport/socket.hpp"

namespace farheap::transport {
namespace {

using ConnectionTest = LinkTest;
using testing::ElementsAre;

TEST_F(ConnectionTest, FramesSentBeforeTheHandshakeArriveInOrder) {
  listen();
  End& client = connect(secret.for_tenant("acme"));
  for (const char* frame : {"one", "", "three"}) client.connection->send(frame);
  run_until([&] { return !accepted.empty() && accepted.back().frames.size() == 3; });
  EXPECT_THAT(accepted.back().frames, ElementsAre("one", "", "three"));
  EXPECT_EQ(accepted.back().connection->identity().tenant, "acme");
  EXPECT_EQ(accepted.back().connection->client_name(), process_name());
  EXPECT_NE(process_name().find("-" + std::to_string(getpid()) + "-"), std::string::npos);
}

TEST_F(ConnectionTest, EachEndStatesItsRelease) {
  auto [client, server] = open_link();
  EXPECT_EQ(client.connection->peer_release(), kThisRelease);
  EXPECT_EQ(server.connection->peer_release(), kThisRelease);
}

TEST_F(ConnectionTest, CarriesEverySizeBothWaysAtOnce) {
  auto [client, server] = open_link();
  std::vector<std::string> frames;
  for (const std::size_t size : {1, 16379, 16380, 16381, 16384, 65532, 65536, 0, 3'000'000, 7}) {
    frames.push_back(random_bytes(size, size));
  }
  frames.push_back(random_bytes(kMaxFrameBytes));
  for (const std::string& frame : frames) {
    client.connection->send(frame);
    server.connection->send(frame);
  }
  run_until([&] {
    return server.frames.size() == frames.size() && client.frames.size() == frames.size();
  });
  EXPECT_TRUE(client.frames == frames);
  EXPECT_TRUE(server.frames == frames);
}

TEST_F(ConnectionTest, MayBeDestroyedBetweenAnyTwoSteps) {
  listen();
  for (int last_step = 1; last_step <= 8; ++last_step) {
    End& client = connect(secret);
    Connection::Handlers handlers = client.handlers();
    int steps = 0;
    handlers.between_steps = [&, name = std::string(100, 'x')] {
      if (++steps == last_step) client.connection = nullptr;
      EXPECT_EQ(name, std::string(100, 'x'));
    };
    client.connection->set_handlers(std::move(handlers));
    run_until([&] {
      if (client.connection) client.connection->send("more");
      return client.connection == nullptr;
    });
    EXPECT_EQ(steps, last_step);
  }
}

TEST_F(ConnectionTest, AListenerGivesWayBetweenHandshakes) {
  constexpr std::size_t kClients = 8;
  std::set<std::size_t> counts_seen;
  listen({.between_steps = [&] { counts_seen.insert(accepted.size()); }});
  for (std::size_t i = 0; i < kClients; ++i) connect(secret);
  run_until([&] { return accepted.size() == kClients; });
  EXPECT_EQ(counts_seen.size(), kClients);
}

TEST_F(ConnectionTest, OneBufferGoesToTwoPeersAndIsThenReleased) {
  auto [first, first_server] = open_link();
  auto [second, second_server] = open_link();
  const SharedBytes record = SharedBytes::from(random_bytes(100'000));
  first.connection->send(std::array{SharedBytes::from("1"), SharedBytes{}, record});
  second.connection->send(std::array{record.slice(0, 10), SharedBytes::from("2")});
  run_until([&] { return !first_server.frames.empty() && !second_server.frames.empty(); });
  EXPECT_EQ(first_server.frames[0], "1" + std::string(record.bytes));
  EXPECT_EQ(second_server.frames[0], std::string(record.bytes.substr(0, 10)) + "2");
  EXPECT_EQ(record.owner.use_count(), 1);
}

TEST_F(ConnectionTest, ASenderPacedByDrainsFinishesEvenIfItFlushes) {
  auto [client, server] = open_link();
  int sent = 0;
  const auto send_next = [&] {
    if (sent++ < 100) client.connection->send(random_bytes(50'000));
    client.connection->flush();
  };
  client.connection->set_handlers({.on_drained = send_next});
  send_next();
  run_until([&] { return server.frames.size() == 100; });
  EXPECT_EQ(client.connection->queued_bytes(), 0);
}

TEST_F(ConnectionTest, OneTurnReadsOneSlice) {
  auto [client, server] = open_link();
  server.connection->pause_reading(true);
  for (int i = 0; i < 1000; ++i) client.connection->send(random_bytes(1024));
  run_for(50ms);
  server.connection->pause_reading(false);
  while (server.frames.size() < 1000) {
    const std::size_t before = server.frames.size();
    loop.run_once(1s);
    // A slice can also finish one TLS record that the last one began.
    ASSERT_LE(server.frames.size() - before, 64 + 16);
  }
}

TEST_F(ConnectionTest, AFrameWaitsUntilItsBufferIsAllowed) {
  auto [client, server] = open_link();
  std::vector<std::size_t> asked;
  Connection::Handlers handlers = server.handlers();
  handlers.resize_buffer = [&](std::size_t bytes) {
    asked.push_back(bytes);
    return asked.size() > 1;
  };
  server.connection->set_handlers(handlers);
  const std::string large = random_bytes(4 * kMiB);
  for (const std::string& frame : {std::string("a"), large, std::string("b")}) {
    client.connection->send(frame);
  }
  run_until([&] { return !asked.empty(); });
  run_for(20ms);
  EXPECT_THAT(server.frames, ElementsAre("a"));
  EXPECT_LT(server.connection->received_bytes(), 128 * kKiB);
  EXPECT_FALSE(server.connection->release_buffer());
  server.connection->pause_reading(false);
  run_until([&] { return server.frames.size() == 3; });
  EXPECT_TRUE(server.frames[1] == large);
  EXPECT_THAT(asked, ElementsAre(large.size(), large.size()));
  EXPECT_TRUE(server.connection->release_buffer());
}

TEST_F(ConnectionTest, APeerWaitsInTheBacklogUntilItsHandshakeHasMemory) {
  std::shared_ptr<void> memory;
  listen({.reserve_handshake = [&] { return memory; }});
  connect(secret);
  run_for(50ms);
  EXPECT_TRUE(accepted.empty());
  memory = std::make_shared<int>();
  run_until([&] { return !accepted.empty(); });
  EXPECT_EQ(memory.use_count(), 1);
}

TEST_F(ConnectionTest, PausingStopsAtOnceAndLosesNothingBeforeAClose) {
  auto [client, server] = open_link();
  Connection::Handlers handlers = server.handlers();
  handlers.on_frame = [&](std::string_view frame) {
    server.frames.emplace_back(frame);
    server.connection->pause_reading(frame == "a");
  };
  server.connection->set_handlers(handlers);
  for (const char* frame : {"a", "b", "c"}) client.connection->send(frame);
  client.connection.reset();
  run_until([&] { return !server.frames.empty(); });
  run_for(20ms);
  EXPECT_THAT(server.frames, ElementsAre("a"));
  server.connection->pause_reading(false);
  run_until([&] { return server.closed.has_value(); });
  EXPECT_THAT(server.frames, ElementsAre("a", "b", "c"));
  EXPECT_EQ(server.closed->kind, CloseReason::Kind::kClosed);
}

TEST_F(ConnectionTest, AHandlerMayAnswerAndDestroyItsConnection) {
  auto [client, server] = open_link();
  int calls = 0;
  server.connection->set_handlers({.on_frame = [&](std::string_view) {
    server.connection->send("refused");
    server.connection.reset();
    ++calls;
  }});
  client.connection->send("a");
  client.connection->send("b");
  run_until([&] { return client.closed.has_value(); });
  EXPECT_EQ(calls, 1);
  EXPECT_THAT(client.frames, ElementsAre("refused"));
}

TEST_F(ConnectionTest, WritingToAClosedPeerRaisesNoSignal) {
  auto [client, server] = open_link();
  server.connection.reset();
  for (int i = 0; i < 10; ++i) {
    client.connection->send("anyone there?");
    client.connection->flush();
  }
  run_until([&] { return client.closed.has_value(); });
  EXPECT_EQ(client.closed->kind, CloseReason::Kind::kClosed);
  EXPECT_FALSE(client.connection->is_open());
}

TEST_F(ConnectionTest, ChannelKeysAgreeAcrossALinkAndDifferEverywhereElse) {
  auto [client, server] = open_link();
  const ChannelKeys keys = ChannelKeys::derive(*client.connection, 7);
  EXPECT_EQ(keys.request_key, ChannelKeys::derive(*server.connection, 7).request_key);
  EXPECT_EQ(keys.reply_key, ChannelKeys::derive(*server.connection, 7).reply_key);
  EXPECT_NE(keys.request_key, keys.reply_key);
  EXPECT_NE(keys.request_key, ChannelKeys::derive(*client.connection, 8).request_key);
  EXPECT_NE(keys.request_key, ChannelKeys::derive(*open_link().first.connection, 7).request_key);
}

/// In hundredths of a second, or empty if the socket at that local port has no probe due.
std::optional<unsigned long> time_to_next_window_probe(std::uint16_t port) {
  std::ifstream table("/proc/net/tcp");
  for (std::string line; std::getline(table, line);) {
    const std::vector<std::string> columns = absl::StrSplit(line, ' ', absl::SkipEmpty());
    const std::string& timer = columns.at(5);
    const bool is_probe = timer.starts_with("01:") || timer.starts_with("04:");
    if (is_probe && std::stoul(columns.at(1).substr(9), nullptr, 16) == port)
      return std::stoul(timer.substr(3), nullptr, 16);
  }
  return std::nullopt;
}

TEST_F(ConnectionTest, AProgramsFullSocketIsProbedEveryTwoSeconds) {
  listen();
  if (!limit_probe_interval(open_socket(listener->endpoint(), SOCK_STREAM), 2s))
    GTEST_SKIP() << "it takes Linux 6.15";
  EventLoop peers_loop;
  const auto peer =
      Connection::connect(peers_loop, listener->endpoint(), secret.for_tenant("acme"), {});
  while (accepted.empty()) {
    peers_loop.run_once(1ms);
    loop.run_once(1ms);
  }
  accepted.back().connection->send(random_bytes(16 * kMiB));
  // Left alone, the gaps double from 0.2 s, and pass two seconds after the fourth probe.
  unsigned long longest = 0;
  for (const Instant deadline = Clock::now() + 30s; longest <= 170; run_for(20ms)) {
    ASSERT_LT(Clock::now(), deadline);
    longest = time_to_next_window_probe(listener->endpoint().port()).value_or(0);
  }
  EXPECT_LE(longest, 230U);
}

}  // namespace
}  // namespace farheap::transport
