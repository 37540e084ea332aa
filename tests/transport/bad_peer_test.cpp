// Wrong keys, wrong addresses, and peers that send nonsense, stall or never read.
#include "link_fixture.hpp"
#include "raw_peer.hpp"
#include "transport/socket.hpp"

namespace farheap::transport {
namespace {

using Kind = CloseReason::Kind;
using testing::HasSubstr;

class BadPeerTest : public LinkTest {
 protected:
  void expect_refusal(Kind kind) {
    run_until([&] { return !refusals.empty(); });
    EXPECT_EQ(refusals.back().kind, kind) << refusals.back().message;
    EXPECT_TRUE(accepted.empty());
  }

  void expect_close(const End& end, Kind kind, const std::string& words) {
    run_until([&] { return end.closed.has_value(); });
    EXPECT_EQ(end.closed->kind, kind);
    EXPECT_THAT(end.closed->message, HasSubstr(words));
  }

  RawPeer open_raw_link() {
    RawPeer peer(listener->endpoint());
    run_until([&] { return peer.step_handshake(tls), !accepted.empty(); });
    return peer;
  }

  TlsSession tls{TlsSession::Role::kClient, secret};
};

TEST_F(BadPeerTest, AKeyFromAnotherPoolIsRefused) {
  listen();
  End& client = connect(Credentials::generate_pool_secret().for_tenant("acme"));
  client.connection->send("secret");
  expect_close(client, Kind::kWrongKey, listener->endpoint().to_string() + " refused the key");
  expect_refusal(Kind::kWrongKey);
}

TEST_F(BadPeerTest, ATenantCannotClaimAnotherNameOrThePool) {
  listen();
  for (const char* claim : {"other", ""}) {
    Credentials claimed = secret.for_tenant("acme");
    claimed.identity.tenant = claim;
    expect_close(connect(claimed), Kind::kWrongKey, "refused the key");
  }
  expect_refusal(Kind::kWrongKey);
}

TEST_F(BadPeerTest, AnotherVersionIsNamedAtBothEnds) {
  listen();
  TlsSession future(TlsSession::Role::kClient, secret, "farheap/999");
  RawPeer peer(listener->endpoint());
  run_until([&] { return peer.step_handshake(future); });
  ASSERT_TRUE(future.failure());
  EXPECT_EQ(future.failure()->kind, Kind::kWrongVersion);
  EXPECT_THAT(future.failure()->message, HasSubstr("farheap/999"));
  expect_refusal(Kind::kWrongVersion);
}

TEST_F(BadPeerTest, APortWithNoListenerIsUnreachable) {
  const FileDescriptor reserved = open_socket(Endpoint::loopback(), SOCK_STREAM);
  const Endpoint address = bind_socket(reserved, Endpoint::loopback());
  expect_close(connect(secret, address), Kind::kUnreachable,
               address.to_string() + " cannot be reached");
}

TEST_F(BadPeerTest, AnotherServiceIsNotMistakenForAPool) {
  const FileDescriptor service = open_socket(Endpoint::loopback(), SOCK_STREAM);
  const Endpoint address = bind_socket(service, Endpoint::loopback());
  ASSERT_EQ(::listen(service.get(), 4), 0);
  const End& answered = connect(secret, address);
  FileDescriptor socket;
  while (!socket) socket.reset(accept(service.get(), nullptr, nullptr));
  const std::string_view answer = "HTTP/1.1 400 Bad Request\r\n\r\n";
  ASSERT_GT(write(socket.get(), answer.data(), answer.size()), 0);
  expect_close(answered, Kind::kMalformed, "is not a farheap peer");
  expect_close(connect(secret, address, {.handshake_timeout = 20ms}), Kind::kTimedOut, "handshake");
}

TEST_F(BadPeerTest, APortInUseAndATenantKeyFailAtStart) {
  listen();
  EXPECT_THROW(Listener(loop, listener->endpoint(), secret, {}), InvalidArgument);
  EXPECT_THROW(Listener(loop, Endpoint::loopback(), secret.for_tenant("a"), {}), InvalidArgument);
}

TEST_F(BadPeerTest, NonsenseIsRefused) {
  listen();
  RawPeer peer(listener->endpoint());
  peer.send("GET / HTTP/1.1\r\n\r\n");
  expect_refusal(Kind::kMalformed);
}

TEST_F(BadPeerTest, AnEndlessHelloIsCutOff) {
  listen();
  RawPeer peer(listener->endpoint());
  peer.send(std::string("\x16\x03\x01\x40\x00\x01\x01\x00\x00", 9) + random_bytes(16000));
  expect_refusal(Kind::kMalformed);
}

TEST_F(BadPeerTest, ASilentPeerTimesOut) {
  listen({.stream = {.handshake_timeout = 20ms}});
  const RawPeer peer(listener->endpoint());
  expect_refusal(Kind::kTimedOut);
}

TEST_F(BadPeerTest, SilentPeersCannotKeepARealOneOut) {
  listen({.stream = {.handshake_timeout = 1h}, .max_handshakes = 4});
  std::list<RawPeer> silent;
  for (int i = 0; i < 4; ++i) silent.emplace_back(listener->endpoint());
  EXPECT_TRUE(open_link().second.connection->is_open());
  EXPECT_TRUE(silent.front().is_closed());
}

TEST_F(BadPeerTest, AnOversizedFrameIsRefusedFromItsLengthAlone) {
  listen();
  RawPeer peer = open_raw_link();
  peer.send_sealed(tls, "\xff\xff\xff\xff");
  expect_close(accepted.back(), Kind::kMalformed, "4294967295 bytes");
}

TEST_F(BadPeerTest, AnAlteredRecordEndsTheConnection) {
  listen();
  RawPeer peer = open_raw_link();
  seal_record(tls, std::string("\x01\0\0\0x", 5));
  tls.output()[9] ^= 1;
  peer.send(tls.output());
  expect_close(accepted.back(), Kind::kMalformed, "authenticate");
  EXPECT_TRUE(accepted.back().frames.empty());
}

TEST_F(BadPeerTest, OneAlertIsAllThatFollowsAnAlteredRecordThoughAnswersAreOwed) {
  listen({.stream = {.pause_reading_bytes = 1}});
  RawPeer peer = open_raw_link();
  End& server = accepted.back();
  Connection::Handlers handlers = server.handlers();
  handlers.on_frame = [&](std::string_view frame) {
    server.frames.emplace_back(frame);
    server.connection->send(std::string("answer"));
  };
  server.connection->set_handlers(std::move(handlers));
  seal_record(tls, std::string("\x01\0\0\0x\x01\0\0\0y", 10));
  seal_record(tls, std::string("\x01\0\0\0z", 5));
  tls.output().back() ^= 1;
  peer.send(tls.output());

  constexpr std::size_t kAlertBytes = 5 + 2 + 1 + kTagBytes;
  std::string received;
  run_until([&] {
    received += peer.receive();
    return server.closed || received.size() > kAlertBytes;
  });
  ASSERT_TRUE(server.closed);
  for (std::string more; !(more = peer.receive(60'000)).empty();) received += more;
  EXPECT_EQ(received.size(), kAlertBytes);
  EXPECT_THAT(server.frames, testing::ElementsAre("x", "y"));
  expect_close(server, Kind::kMalformed, "authenticate");
}

TEST_F(BadPeerTest, AnUnfinishedFrameTimesOutButIdlenessDoesNot) {
  listen({.stream = {.stall_timeout = 30ms}});
  RawPeer peer = open_raw_link();
  run_for(100ms);
  EXPECT_FALSE(accepted.back().closed);
  peer.send_sealed(tls, std::string("\x09\0\0\0half", 8));
  expect_close(accepted.back(), Kind::kTimedOut, "unfinished");
}

TEST_F(BadPeerTest, APeerThatNeverReadsCostsBoundedMemoryAndIsDropped) {
  listen({.stream = {.stall_timeout = 300ms}});
  auto [client, server] = open_link();
  const SharedBytes answer = SharedBytes::from(random_bytes(kMiB));
  std::size_t most_queued = 0;
  Connection::Handlers handlers = server.handlers();
  handlers.on_frame = [&](std::string_view) {
    server.connection->send({&answer, 1});
    most_queued = std::max(most_queued, server.connection->queued_bytes());
  };
  server.connection->set_handlers(handlers);
  client.connection->pause_reading(true);
  for (int i = 0; i < 10'000; ++i) client.connection->send("more");
  expect_close(server, Kind::kTimedOut, "read nothing");
  EXPECT_LT(most_queued, StreamOptions().pause_reading_bytes + (2 * kMiB));
}

TEST_F(BadPeerTest, TheSendQueueHasABound) {
  listen();
  End& client = connect(secret, listener->endpoint(), {.max_queued_bytes = 1000});
  for (int i = 0; i < 3; ++i) client.connection->send(random_bytes(400));
  expect_close(client, Kind::kTimedOut, "unread");
}

}  // namespace
}  // namespace farheap::transport
