// Sealed channels over real sockets, with and without injected faults.
#include <set>
#include <thread>

#include "link_fixture.hpp"
#include "raw_peer.hpp"
#include "transport/datagram_client.hpp"
#include "transport/datagram_server.hpp"
#include "transport/sealing.hpp"

namespace farheap::transport {
namespace {

const ChannelKeys kKeys{.id = 42, .request_key = {1}, .reply_key = {2}};

/// The server answers a request, which is a number, with that many bytes.
class DatagramTest : public testing::Test {
 protected:
  explicit DatagramTest(const Endpoint& address = Endpoint::loopback()) : server(address, faults) {
    server.add_channel(kKeys, this, "client");
  }

  static std::string answer_to(std::size_t size) { return random_bytes(size, size); }

  void serve() {
    for (const DatagramRequest& request : server.receive()) {
      EXPECT_EQ(request.context, this);
      server.reply(request.path, answer_to(std::stoul(std::string(request.message))));
    }
    server.flush();
  }

  void collect(DatagramClient& from) {
    from.receive(buffer, [&](std::string_view reply) {
      EXPECT_TRUE(reply == answer_to(reply.size()));
      EXPECT_TRUE(sizes.insert(reply.size()).second) << "delivered twice";
    });
  }

  void run_until(DatagramClient& client, const std::function<bool()>& done) {
    for (const Instant deadline = Clock::now() + 60s; !done();) {
      ASSERT_LT(Clock::now(), deadline);
      serve();
      collect(client);
    }
  }

  void fetch(DatagramClient& client, std::size_t size) {
    ASSERT_TRUE(client.send(std::to_string(size)));
    run_until(client, [&] { return sizes.contains(size); });
  }

  FaultInjector faults{"server"};
  DatagramServer server;
  ReceiveBuffer buffer;
  std::set<std::size_t> sizes;
};

TEST_F(DatagramTest, CarriesRepliesOfEverySize) {
  DatagramClient client(server.endpoint(), kKeys);
  for (const std::size_t size : {0, 1, 1407, 1408, 1409, 1424, 1425, 2832, 2833, 30'000})
    fetch(client, size);
  fetch(client, kMaxReplyBytes);
  EXPECT_TRUE(client.send("5" + std::string(kMaxRequestBytes - 1, ' ')));
  run_until(client, [&] { return sizes.contains(5); });
  EXPECT_EQ(server.counters().rejected + server.counters().unsent, 0);
}

TEST_F(DatagramTest, OneQueueSendsEachReplyFromTheSocketThatWasAsked) {
  DatagramServer other(Endpoint::loopback(), faults);
  other.add_channel(kKeys, this, "client");
  DatagramClient client(server.endpoint(), kKeys);
  DatagramClient others_client(other.endpoint(), kKeys);
  for (std::size_t size = 3000; size < 3004; ++size) {
    DatagramServer& asked = size % 2 == 0 ? server : other;
    ASSERT_TRUE((size % 2 == 0 ? client : others_client).send("?"));
    std::span<const DatagramRequest> requests;
    while (requests.empty()) requests = asked.receive();
    asked.reply(requests.front().path, answer_to(size), server);
  }
  EXPECT_FALSE(other.next_due());
  // A client's socket is connected, so it hears only from the port that it asked.
  run_until(client, [&] { return sizes.size() == 2; });
  EXPECT_EQ(sizes, (std::set<std::size_t>{3000, 3002}));
  run_until(others_client, [&] { return sizes.size() == 4; });
}

TEST_F(DatagramTest, TimesAReplyFromItsRequestsArrivalAndLeavesInjectedDelayOut) {
  std::vector<Duration> times;
  server.time_replies([&](Duration took) { times.push_back(took); });
  DatagramClient client(server.endpoint(), kKeys);
  // The kernel starts to stamp packets a moment after it is first asked to.
  for (std::size_t size = 100; times.empty() || times.back() < 20ms; ++size) {
    ASSERT_LT(size, 600);
    ASSERT_TRUE(client.send(std::to_string(size)));
    std::this_thread::sleep_for(20ms);
    run_until(client, [&] { return sizes.contains(size); });
  }
  faults.set_rules("round_trip=100ms");
  const Instant start = Clock::now();
  fetch(client, 1);
  EXPECT_LE(times.back(), Clock::now() - start - 100ms);
  EXPECT_EQ(times.size(), sizes.size());
}

class WildcardDatagramTest : public DatagramTest {
 protected:
  WildcardDatagramTest() : DatagramTest(Endpoint::parse("0.0.0.0:0")) {}
};

TEST_F(WildcardDatagramTest, AnswersFromTheAddressThatWasAsked) {
  DatagramClient client(Endpoint::parse("127.0.0.2:0").with_port(server.endpoint().port()), kKeys);
  fetch(client, 10);
  fetch(client, 10'000);
}

TEST_F(DatagramTest, AlteredReplayedAndForeignPacketsGetNoAnswer) {
  RawPeer peer(server.endpoint(), SOCK_DGRAM);
  const auto seal = [](ChannelId id, const ChannelKeys::Key& key) {
    std::string packet(train_bytes(2), '\0');
    Sealer(id, key).seal("10", packet.data());
    return packet;
  };
  const std::string good = seal(kKeys.id, kKeys.request_key);
  const auto expect_rejected = [&](const std::string& packet) {
    const std::uint64_t before = server.counters().rejected;
    peer.send(packet);
    while (server.counters().rejected == before && server.counters().requests < 2) serve();
  };
  for (std::size_t i = 0; i < good.size(); ++i) {
    std::string altered = good;
    altered[i] ^= 1;
    expect_rejected(altered);
    expect_rejected(good.substr(0, i));
  }
  expect_rejected(good + "x");
  expect_rejected(good + random_bytes(5000));
  expect_rejected(seal(kKeys.id, kKeys.reply_key));
  expect_rejected(seal(kKeys.id + 1, kKeys.request_key));
  EXPECT_EQ(server.counters().replies, 0);

  peer.send(good);
  expect_rejected(good);
  EXPECT_EQ(server.counters().replies, 1);
  EXPECT_EQ(peer.receive(10'000).size(), train_bytes(10));
  EXPECT_EQ(peer.receive(), "");
}

TEST_F(DatagramTest, ARemovedChannelIsNotServed) {
  DatagramClient client(server.endpoint(), kKeys);
  server.remove_channel(kKeys.id);
  client.send("1");
  run_until(client, [&] { return server.counters().rejected == 1; });
  EXPECT_EQ(server.counters().replies, 0);
}

TEST_F(DatagramTest, AClosedPortIsReported) {
  const Endpoint closed = DatagramServer(Endpoint::loopback()).endpoint();
  DatagramClient client(closed, kKeys);
  client.send("1");
  run_until(client, [&] { return client.refusals() != 0; });
}

TEST_F(DatagramTest, DelayNeverHoldsUpTheServer) {
  DatagramClient client(server.endpoint(), kKeys);
  faults.set_rules("round_trip=1h");
  client.send("1");
  run_until(client, [&] { return server.counters().replies == 1; });
  EXPECT_GT(server.next_due(), Clock::now() + 50min);
  faults.set_rules("round_trip=10ms; to=server delay=10ms");
  const Instant start = Clock::now();
  fetch(client, 5000);
  EXPECT_GE(Clock::now() - start, 20ms);
  EXPECT_FALSE(sizes.contains(1));
}

TEST_F(DatagramTest, BlocksActOnOneDirectionOfOneLink) {
  DatagramClient client(server.endpoint(), kKeys);
  faults.set_rules("from=server to=client block");
  client.send("1");
  run_until(client, [&] { return server.counters().requests == 1; });
  faults.set_rules("from=other block");
  fetch(client, 2);
  EXPECT_FALSE(sizes.contains(1));
}

TEST_F(DatagramTest, DuplicatedAndReorderedFragmentsArriveOnceAndWhole) {
  DatagramClient client(server.endpoint(), kKeys);
  faults.set_rules("duplicate=0.3 reorder=0.3 jitter=100us");
  for (std::size_t size = 1; size < 40'000; size += 997) fetch(client, size);
  run_until(client, [&] { return !server.next_due(); });
  EXPECT_EQ(server.counters().requests, sizes.size());
  EXPECT_GT(server.counters().rejected, 0);
}

TEST_F(DatagramTest, LossDropsItsShare) {
  DatagramClient client(server.endpoint(), kKeys);
  faults.set_rules("from=server loss=0.25 seed=1");
  for (std::size_t size = 1; size <= 1000; ++size) {
    client.send(std::to_string(size));
    run_until(client, [&] { return server.counters().replies == size; });
  }
  EXPECT_NEAR(sizes.size(), 750, 70);
}

TEST_F(DatagramTest, OneThreadSendsWhileAnotherReceives) {
  DatagramClient client(server.endpoint(), kKeys);
  std::atomic<std::size_t> received = 0;
  const std::jthread sender([&](const std::stop_token& stop) {
    for (std::size_t size = 0; size < 3000 && !stop.stop_requested();) {
      if (size < received + 32) {
        client.send(std::to_string(size++));
      } else {
        std::this_thread::yield();
      }
    }
  });
  run_until(client, [&] { return (received = sizes.size()) == 3000; });
}

}  // namespace
}  // namespace farheap::transport
