// What a server says of the other servers' addresses, on real sockets.
#include "server/net/peer_dials.hpp"

#include <gtest/gtest.h>

#include "cluster/scratch.hpp"
#include "protocol/data_messages.hpp"
#include "transport/listener.hpp"

namespace farheap::server {
namespace {

TEST(PeerDialsTest, ListsAServerUntilItHasAnsweredAtItsAddress) {
  const cluster::ScratchFolder folder;
  transport::Credentials::generate_pool_secret().save(folder.path() / "secret");
  const transport::Keyring keyring(folder.path() / "secret");
  transport::EventLoop loop;
  protocol::ServerId listening = 2;
  std::vector<std::unique_ptr<transport::Connection>> accepted;
  const transport::Listener listener(
      loop, transport::Endpoint::parse("127.0.0.1:0"), keyring.in_use(), [&](auto connection) {
        transport::Connection* peer = accepted.emplace_back(std::move(connection)).get();
        peer->set_handlers({.on_frame = [&listening, peer](std::string_view frame) {
          const auto request = protocol::decode<protocol::DataRequest>(frame).value();
          protocol::DataReply reply{0, protocol::Welcome{}};
          if (std::get<protocol::Hello>(request.body).server != listening)
            reply.body = protocol::Refusal{protocol::DataStatus::kWrongServer};
          peer->send(protocol::encode(reply));
        }});
      });
  const std::string address = listener.endpoint().to_string();
  PeerDials dials(loop, keyring, 1);
  dials.follow({{1, address}, {2, address}, {3, address}});
  Instant now = Clock::now();
  const auto comes_to_say = [&](const std::vector<protocol::UnreachedPeer>& unreached) {
    for (const Instant end = Clock::now() + std::chrono::seconds(60); Clock::now() < end;) {
      dials.tick(now);
      loop.run_once(std::chrono::milliseconds(10));
      if (dials.unreached() == unreached) return true;
    }
    return false;
  };
  EXPECT_TRUE(comes_to_say({{.server = 3}}));
  // It blames nobody while it reaches nobody.
  listening = 0;
  now += std::chrono::seconds(3);
  EXPECT_TRUE(comes_to_say({{.server = 3, .reaches_others = false}}));
  listening = 2;
  EXPECT_TRUE(comes_to_say({{.server = 3}}));
  listening = 3;
  EXPECT_TRUE(comes_to_say({}));
}

}  // namespace
}  // namespace farheap::server
