// A whole server on real sockets, with no coordinator: settings, strangers and bad frames.
#include "server/server.hpp"

#include <gmock/gmock.h>

#include <optional>

#include "base/units.hpp"
#include "cluster/scratch.hpp"
#include "farheap/errors.hpp"
#include "protocol/control.hpp"
#include "protocol/data_messages.hpp"
#include "transport/connection.hpp"
#include "transport/listener.hpp"
#include "transport/socket.hpp"

namespace farheap::server {
namespace {

class ServerTest : public testing::Test {
 protected:
  ServerTest() { secret.save(options.key_file); }

  /// Returns the answer, or nothing if the server hangs up.
  static std::optional<std::string> ask(const Server& server, const transport::Credentials& key,
                                        std::string frame) {
    transport::EventLoop loop;
    std::optional<std::string> answer;
    const auto connection = transport::Connection::connect(
        loop, transport::Endpoint::parse(server.address()), key,
        {.on_frame =
             [&](std::string_view reply) {
               answer = reply;
               loop.stop();
             },
         .on_close = [&](const transport::CloseReason& /*reason*/) { loop.stop(); }});
    connection->send(std::move(frame));
    loop.run();
    return answer;
  }

  cluster::ScratchFolder folder;
  cluster::ReservedPort absent_coordinator;
  transport::Credentials secret = transport::Credentials::generate_pool_secret();
  ServerOptions options{.coordinators = absent_coordinator.address(),
                        .key_file = folder.path() / "secret",
                        .capacity_bytes = 8 * kMiB,
                        .workers = 2};
};

TEST_F(ServerTest, NamesTheSettingThatCannotWork) {
  const auto expect_refusal = [&](auto edit, const std::string& naming) {
    ServerOptions edited = options;
    edit(edited);
    EXPECT_THAT([&] { const Server server(edited); },
                testing::ThrowsMessage<InvalidArgument>(testing::HasSubstr(naming)));
  };
  expect_refusal([](auto& edited) { edited.capacity_bytes = 10; }, "capacity");
  expect_refusal([](auto& edited) { edited.capacity_bytes = UINT64_MAX; }, "capacity");
  expect_refusal([](auto& edited) { edited.capacity_bytes = 7000 * kGiB; },
                 "set capacity to at most");
  expect_refusal([](auto& edited) { edited.datagram_port = UINT16_MAX; }, "datagram_port");
  expect_refusal([](auto& edited) { edited.preallocated_bytes = kGiB; }, "preallocate");
  expect_refusal([](auto& edited) { edited.workers = 0; }, "workers");
  expect_refusal([](auto& edited) { edited.advertise = "0.0.0.0:1"; }, "advertise");
  expect_refusal([](auto& edited) { edited.key_file += "-absent"; }, "secret-absent");
  expect_refusal([](auto& edited) { edited.plugins = {"/absent.so"}; }, "/absent.so");
}

TEST_F(ServerTest, RefusesAnAddressThatAnotherServerListensAt) {
  const Server first(options);
  options.listen = first.address();
  EXPECT_THROW(const Server second(options), InvalidArgument);
}

TEST_F(ServerTest, TellsAPeerOfThePoolWhichPortItCameFrom) {
  const Server server(options);
  transport::EventLoop loop;
  std::vector<protocol::ChannelOffer> seen;
  const auto link = transport::Connection::connect(
      loop, transport::Endpoint::parse(server.address()), secret,
      {.on_frame =
           [&](std::string_view frame) {
             seen = std::get<protocol::Welcome>(
                        protocol::decode<protocol::DataReply>(frame).value().body)
                        .channels;
             loop.stop();
           },
       .on_close = [&](const auto&) { loop.stop(); }},
      {.segment_bytes = 1000});
  link->send(protocol::encode(protocol::DataRequest{0, protocol::Hello{.server = server.id()}}));
  loop.run();
  ASSERT_EQ(seen.size(), 1U);
  EXPECT_EQ(seen[0].port, link->local_port());
  EXPECT_EQ(seen[0].id, link->segment_bytes());
  EXPECT_LE(seen[0].id, 1000U);
}

TEST_F(ServerTest, SaysWhetherItsAdvertisedAddressIsItsOwnSocket) {
  const auto says_forwarded = [&](std::string listen, std::string advertise) {
    transport::EventLoop loop;
    std::unique_ptr<transport::Connection> link;
    bool forwarded = false;
    const auto on_frame = [&](std::string_view frame) {
      const protocol::ControlMessage message = protocol::decode_control(frame).value();
      if (const auto* beat = std::get_if<protocol::Heartbeat>(&message)) {
        forwarded = beat->is_forwarded;
        loop.stop();
      }
    };
    const transport::Listener coordinator(loop, transport::Endpoint::loopback(), secret,
                                          [&](auto connection) {
                                            link = std::move(connection);
                                            link->set_handlers({.on_frame = on_frame});
                                          });
    options.coordinators = coordinator.endpoint().to_string();
    options.listen = std::move(listen);
    options.advertise = std::move(advertise);
    const Server server(options);
    loop.run();
    return forwarded;
  };
  EXPECT_FALSE(says_forwarded("127.0.0.1:0", ""));
  EXPECT_FALSE(says_forwarded("0.0.0.0:0", "127.0.0.1:0"));
  EXPECT_TRUE(says_forwarded("0.0.0.0:0", "127.0.0.1:1"));
  EXPECT_TRUE(says_forwarded("127.0.0.1:0", "127.0.0.2:0"));
}

TEST_F(ServerTest, StartsWithNoCapacityGiven) {
  options.capacity_bytes = 0;
  const Server server(options);
  EXPECT_TRUE(ask(server, secret, protocol::encode(protocol::DataRequest{7, protocol::Ping{}})));
}

TEST_F(ServerTest, ItsDatagramPortsFollowItsListeningPortOrTheOneGiven) {
  const auto is_taken = [](const transport::Endpoint& address, int offset) {
    const transport::Endpoint wanted = address.with_port(address.port() + offset);
    return ::bind(transport::open_socket(wanted, SOCK_DGRAM).get(), wanted.address(),
                  wanted.address_length()) != 0;
  };
  // Two free ports in a row.
  std::optional<cluster::ReservedPort> port;
  transport::Endpoint address;
  do {
    address = transport::Endpoint::parse(port.emplace().address());
  } while (is_taken(address, 0) || is_taken(address, 1));
  {
    ServerOptions listening = options;
    listening.listen = address.to_string();
    const Server server(listening);
    EXPECT_TRUE(is_taken(address, 0) && is_taken(address, 1));
  }
  options.datagram_port = address.port();
  const Server server(options);
  EXPECT_TRUE(is_taken(address, 0) && is_taken(address, 1));
  EXPECT_THROW(const Server second(options), InvalidArgument);
}

TEST_F(ServerTest, HangsUpOnAPeerThatStallsInALargeFrameWhileAnotherWaitsForTheMemory) {
  const Server server(options);
  const std::string arguments(50 * kMiB, 'a');
  const std::string large =
      protocol::encode(protocol::DataRequest{7, protocol::CallAgent{.arguments = arguments}});
  transport::EventLoop loop;
  bool closed = false;
  const auto stalled = transport::Connection::connect(
      loop, transport::Endpoint::parse(server.address()), secret,
      {.on_frame = [](std::string_view /*frame*/) { ADD_FAILURE() << "it was served"; },
       .on_close = [&](const transport::CloseReason& /*reason*/) { closed = true; }});
  stalled->send(large);
  // More than the kernel would buffer, so the server has begun the frame.
  while (stalled->sent_bytes() < large.size() / 2) loop.run_once(std::chrono::seconds(1));
  EXPECT_TRUE(ask(server, secret, large));
  while (!closed && !HasFailure()) loop.run_once(std::chrono::seconds(1));
}

TEST_F(ServerTest, HangsUpOnARequestThatWouldTakeFarMoreMemoryToDecode) {
  const Server server(options);
  const auto call_naming = [](std::size_t keys) {
    return protocol::encode(
        protocol::DataRequest{7, protocol::CallAgent{.keys = std::vector<std::string_view>(keys)}});
  };
  EXPECT_TRUE(ask(server, secret, call_naming(4096)));
  EXPECT_FALSE(ask(server, secret, call_naming(4097)));
}

TEST_F(ServerTest, HangsUpOnAWrongKeyOrAMalformedFrameAndGoesOnServing) {
  const Server server(options);
  const std::string ping = protocol::encode(protocol::DataRequest{7, protocol::Ping{}});
  const transport::Credentials tenant = secret.for_tenant("blue");
  EXPECT_EQ(ask(server, transport::Credentials::generate_pool_secret(), ping), std::nullopt);
  EXPECT_EQ(ask(server, tenant, "not a request"), std::nullopt);
  EXPECT_EQ(ask(server, tenant, ping),
            protocol::encode(protocol::DataReply{7, protocol::Acknowledged{}}));
}

}  // namespace
}  // namespace farheap::server
