// On a real pool: peers that break the rules are refused, in bounded memory, while a good client
// carries on. And a bad setting fails at start, by name.
#include <gmock/gmock.h>

#include <fstream>
#include <list>

#include "caller.hpp"
#include "farheap/hash_map.hpp"
#include "protocol/checksum.hpp"
#include "protocol/write_record.hpp"
#include "support/small_heap.hpp"
#include "transport/raw_peer.hpp"
#include "transport/socket.hpp"

namespace farheap::testing {
namespace {

using namespace std::chrono_literals;
using cluster::NodeKind;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;
using transport::Endpoint;
using transport::RawPeer;

class BadInputTest : public SmallHeapTest {
 protected:
  // With two servers, the good client needs both.
  cluster::ClusterOptions pool_options() const override { return {.servers = 2}; }

  std::vector<std::string> node_addresses() {
    return {pool().pool(), pool().address(NodeKind::kServer, 0),
            pool().address(NodeKind::kServer, 1)};
  }

  /// Opens, saves and fetches, so it needs the coordinator and both servers.
  void expect_good_client_is_served() {
    using Map = HashMap<int, std::string>;
    for (int i = 0; i < 500; ++i) heap().root<Map>("map").put(i, pattern(i, 300));
    close_heap();
    for (int i = 0; i < 500; ++i) ASSERT_EQ(heap().root<Map>("map").get(i), pattern(i, 300));
    EXPECT_EQ(pool().wait_until_healthy().servers_up, 2);
  }

  std::uint64_t servers_resident_bytes() {
    std::uint64_t total = 0;
    for (std::size_t server = 0; server < 2; ++server) {
      std::uint64_t pages = 0;
      std::ifstream("/proc/" + std::to_string(pool().pid(NodeKind::kServer, server)) + "/statm") >>
          pages >> pages;
      total += pages * sysconf(_SC_PAGESIZE);
    }
    return total;
  }
};

TEST_F(BadInputTest, MalformedAndTruncatedMessagesEndTheirConnection) {
  const std::string hello = protocol::encode(protocol::DataRequest{1, protocol::Hello{}});
  const std::string open = protocol::encode_control(protocol::OpenHeap{.name = "heap"});
  for (const std::string& address : node_addresses()) {
    const std::string& real = address == pool().pool() ? open : hello;
    for (const std::string& frame : {std::string(), real.substr(0, real.size() - 1), real + "x",
                                     std::string(64, '\xff'), pattern(1, kMiB)}) {
      Caller caller(address, pool().key_file());
      caller.connection().send(frame);
      EXPECT_FALSE(caller.receive());
    }
  }
  expect_good_client_is_served();
}

TEST_F(BadInputTest, ACoordinatorSkipsAKindOfMessageThatItLacks) {
  Caller caller(pool().pool(), pool().key_file());
  caller.connection().send(protocol::encode_control(protocol::UnknownMessage{}));
  const protocol::FindHeap request{.request = 7, .name = "absent"};
  EXPECT_EQ(caller.ask_coordinator<protocol::HeapReply>(request).request, 7U);
}

TEST_F(BadInputTest, StrangersAndStalledPeersDisturbNobody) {
  const auto key = transport::Credentials::load(pool().key_file());
  std::list<RawPeer> stalled;
  for (const std::string& text : node_addresses()) {
    const Endpoint address = Endpoint::parse(text);
    for (int i = 0; i < 100; ++i)
      stalled.emplace_back(address).send(i % 2 == 0 ? "" : "\x16\x03\x01");

    RawPeer stranger(address);
    stranger.send("GET /metrics HTTP/1.1\r\n\r\n");
    while (!stranger.is_closed()) stranger.receive(100);

    for (const bool oversized : {true, false}) {
      transport::TlsSession tls(transport::TlsSession::Role::kClient, key);
      RawPeer& tenant = stalled.emplace_back(address);
      while (!tenant.step_handshake(tls, 10)) continue;
      ASSERT_TRUE(tls.is_established());
      tenant.send_sealed(tls,
                         oversized ? "\xff\xff\xff\x7f" : std::string("\0\0\x10\0the start", 13));
      while (oversized && !tenant.is_closed()) tenant.receive(100);
    }
  }
  expect_good_client_is_served();
}

TEST_F(BadInputTest, AClientThatNeverReadsCostsBoundedMemory) {
  const HandOwner owner(pool().pool(), pool().key_file());
  const std::string value = pattern(1, kMiB);
  const std::uint64_t hash =
      protocol::key_hash(protocol::container_seed(owner.record.heap, 1), "key");
  const auto shard = protocol::shard_of(hash, owner.record.shards.size());
  const protocol::WriteRecord record{1, protocol::object_checksum(hash, value), false, "key",
                                     value};
  std::string records(record.encoded_bytes(), '\0');
  record.encode(records.data());

  Caller glutton(owner.address(shard), pool().key_file());
  glutton.ask_server(owner.hello(shard));
  glutton.ask_server(protocol::AskCredit{2 * kMiB, 2 * kMiB});
  glutton.ask_server(protocol::Write{{{shard, owner.record.shards[shard].epoch, {}, 1, records}}});
  const protocol::Read read{shard, 1, "key"};
  ASSERT_TRUE(std::get<protocol::ReadResult>(glutton.ask_server(read)).object);
  expect_good_client_is_served();

  // The answers would come to 10 GiB.
  const std::uint64_t before = servers_resident_bytes();
  glutton.connection().pause_reading(true);
  for (int i = 0; i < 5000; ++i) {
    glutton.connection().send(protocol::encode(protocol::DataRequest{2, protocol::Scan{shard, 1}}));
    glutton.connection().send(protocol::encode(protocol::DataRequest{3, read}));
  }
  glutton.run_for(1s);
  expect_good_client_is_served();
  EXPECT_LT(servers_resident_bytes(), before + (256 * kMiB));
}

TEST_F(BadInputTest, AnotherProtocolVersionIsNamed) {
  const HandOwner owner(pool().pool(), pool().key_file());
  protocol::Hello hello = owner.hello();
  hello.version = 999;
  Caller caller(owner.address(), pool().key_file());
  EXPECT_THAT(std::string(std::get<protocol::Refusal>(caller.ask_server(hello)).reason),
              HasSubstr("999"));
}

TEST_F(BadInputTest, ABadSettingIsNamedAtStart) {
  const FileDescriptor reserved = transport::open_socket(Endpoint::loopback(), SOCK_STREAM);
  const std::string nobody = transport::bind_socket(reserved, Endpoint::loopback()).to_string();
  const std::string server = pool().address(NodeKind::kServer, 0);
  const auto opening = [](const HeapOptions& options) {
    return [=] { Heap::open("test", options); };
  };
  EXPECT_THAT(opening({.pool = "127.0.0.1"}),
              ThrowsMessage<InvalidArgument>(HasSubstr("127.0.0.1")));
  EXPECT_THAT(opening({.pool = nobody, .timeout = 300ms}),
              ThrowsMessage<Unavailable>(HasSubstr(nobody)));
  EXPECT_THAT(opening({.pool = server, .timeout = 300ms}), ThrowsMessage<Error>(HasSubstr(server)));
  EXPECT_THAT(opening({.key_file = "/no/such.key"}),
              ThrowsMessage<InvalidArgument>(HasSubstr("/no/such.key")));
  EXPECT_THAT(opening({.key_file = pool().secret_file()}),
              ThrowsMessage<AccessDenied>(HasSubstr("tenant")));
  EXPECT_THAT([] { Runtime({.budget_bytes = 4096}); },
              ThrowsMessage<InvalidArgument>(HasSubstr("budget")));
}

}  // namespace
}  // namespace farheap::testing
