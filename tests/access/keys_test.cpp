// On a real pool: what a wrong key, another tenant's key, and a forged datagram can get.
#include <gmock/gmock.h>

#include "caller.hpp"
#include "farheap/hash_map.hpp"
#include "farheap/vector.hpp"
#include "protocol/datagram_read.hpp"
#include "support/small_heap.hpp"
#include "transport/raw_peer.hpp"
#include "transport/sealing.hpp"

namespace farheap::testing {
namespace {

using KeysTest = PoolTest;
using Notes = HashMap<int, std::string>;
using protocol::DataStatus;
using protocol::Verdict;

TEST_F(KeysTest, AKeyFromAnotherPoolOpensNothing) {
  const std::string foreign = pool().folder() / "foreign.key";
  transport::Credentials::generate_pool_secret().for_tenant("default").save(foreign);
  EXPECT_THROW(Heap::open("test", {.key_file = foreign}), AccessDenied);

  Caller stranger(pool().address(cluster::NodeKind::kServer, 0), foreign);
  stranger.connection().send(protocol::encode(protocol::DataRequest{1, protocol::Ping{}}));
  EXPECT_FALSE(stranger.receive());
  EXPECT_EQ(pool().status().heaps, 0);
}

TEST_F(KeysTest, TenantsHaveSeparateHeapsUnderOneName) {
  Heap ours = open_small_heap("books");
  ours.root<Notes>("notes").put(1, "ours");
  ours.flush();

  const std::string other = pool().tenant_key_file("other");
  EXPECT_THROW(Heap::open("books", {.key_file = other, .create = false, .take_over = true}),
               NotFound);
  Heap theirs = Heap::open("books", {.key_file = other, .take_over = true});
  EXPECT_FALSE(theirs.root<Notes>("notes").contains(1));
  theirs.destroy();

  ours.close();
  EXPECT_EQ(open_small_heap("books").root<Notes>("notes").get(1), "ours");
}

TEST_F(KeysTest, AnotherTenantGetsNothingFromAServerEvenKnowingTheRecord) {
  const HandOwner owner(pool().pool(), pool().key_file());
  Caller rightful(owner.address(), pool().key_file());
  ASSERT_EQ(Caller::status_of(rightful.ask_server(owner.hello())), DataStatus::kOk);

  Caller other(owner.address(), pool().tenant_key_file("other"));
  EXPECT_EQ(Caller::status_of(other.ask_server(owner.hello())), DataStatus::kDenied);
  // Owner epoch 0 is how one server greets another.
  EXPECT_EQ(Caller::status_of(other.ask_server(protocol::Hello{.server = owner.server()})),
            DataStatus::kDenied);
  EXPECT_EQ(Caller::status_of(other.ask_server(protocol::Pull{.heap = owner.record.heap})),
            DataStatus::kDenied);
  other.connection().send(protocol::encode(protocol::DataRequest{1, protocol::Scan{}}));
  EXPECT_NE(Caller::status_of(protocol::decode<protocol::DataReply>(*other.receive())->body),
            DataStatus::kOk);
}

TEST_F(KeysTest, OnlyAHeapsOwnTenantCanTakeASnapshotOfIt) {
  const HandOwner owner(pool().pool(), pool().key_file());
  const protocol::Hello hello{
      .server = owner.server(), .heap = owner.record.heap, .owner_token = protocol::kReadersToken};
  Caller reader(owner.address(), pool().key_file());
  ASSERT_EQ(Caller::status_of(reader.ask_server(hello)), DataStatus::kOk);
  EXPECT_EQ(Caller::status_of(reader.ask_server(protocol::Write{})), DataStatus::kBadRequest);

  const std::string other_key = pool().tenant_key_file("other");
  Caller other(owner.address(), other_key);
  EXPECT_EQ(Caller::status_of(other.ask_server(hello)), DataStatus::kDenied);
  other.connection().send(protocol::encode(protocol::DataRequest{1, protocol::Freeze{}}));
  EXPECT_NE(Caller::status_of(protocol::decode<protocol::DataReply>(*other.receive())->body),
            DataStatus::kOk);

  EXPECT_THROW(Heap::clone(owner.record.name, "copy", {.key_file = other_key}), NotFound);
  Caller control(pool().pool(), other_key);
  EXPECT_FALSE(control.ask_coordinator(protocol::FindHeap{.heap = owner.record.heap}).record);
  const protocol::NameHeap naming{
      1, {owner.record.heap, owner.record.owner_epoch}, owner.record.name};
  EXPECT_NE(control.ask_coordinator(naming).verdict, Verdict::kOk);
}

TEST_F(KeysTest, AnotherTenantGetsNothingFromACoordinatorEvenKnowingTheRecord) {
  HandOwner owner(pool().pool(), pool().key_file());
  const protocol::Ownership ownership{owner.record.heap, owner.record.owner_epoch};
  Caller other(pool().pool(), pool().tenant_key_file("other"));
  for (const protocol::ControlMessage& request : std::vector<protocol::ControlMessage>{
           protocol::Watch{1, ownership}, protocol::ReportUnreachable{2, ownership, owner.server()},
           protocol::ReportFull{3, ownership, owner.server()},
           protocol::CloseHeap{4, ownership, true}}) {
    const protocol::HeapReply reply = other.ask_coordinator(request);
    EXPECT_NE(reply.verdict, Verdict::kOk);
    EXPECT_FALSE(reply.record);
  }
  EXPECT_EQ(other.ask_coordinator<protocol::OperatorReply>(protocol::OperatorCall{"status", "{}"})
                .verdict,
            Verdict::kDenied);
  other.connection().send(protocol::encode_control(protocol::Join{5, "127.0.0.1:1", "", kGiB, 1}));
  EXPECT_FALSE(other.receive());

  EXPECT_EQ(pool().status().servers.size(), 3);
  EXPECT_EQ(owner.control.ask_coordinator(protocol::Watch{5, ownership}).record->owner_token, 99);
}

TEST_F(KeysTest, OnlyAFreshUnalteredDatagramIsAnswered) {
  const HandOwner owner(pool().pool(), pool().key_file());
  Caller stream(owner.address(), pool().key_file());
  const auto offer = std::get<protocol::Welcome>(stream.ask_server(owner.hello())).channels.at(0);
  const auto keys = transport::ChannelKeys::derive(stream.connection(), offer.id);
  transport::RawPeer socket(transport::Endpoint::parse(owner.address()).with_port(offer.port),
                            SOCK_DGRAM);

  transport::Sealer sealer(keys.id, keys.request_key);
  const auto request = [&](std::uint64_t id) {
    std::array<char, protocol::kMaxReadRequestBytes> buffer{};
    protocol::ReadRequestBuilder builder(buffer);
    EXPECT_TRUE(builder.add(1, "key"));
    const std::string_view message = builder.finish(id);
    std::string packet(transport::train_bytes(message.size()), '\0');
    sealer.seal(message, packet.data());
    return packet;
  };
  transport::Opener opener(keys.reply_key);
  const auto next_answer = [&] {
    std::string packet = socket.receive(60'000);
    const auto header = transport::PacketHeader::parse(packet).value();
    const auto sealed = std::span(packet).subspan(transport::kHeaderBytes);
    return protocol::ReadReplyParser(opener.open(header.counter, sealed).value()).id();
  };
  // A ping's round trip gives the worker a turn in which to open the channel.
  stream.ask_server(protocol::Ping{});

  const std::string first = request(1);
  socket.send(first);
  EXPECT_EQ(next_answer(), 1);

  // One worker answers in order, so any answer to these would come before the last one's.
  socket.send(first);
  const std::string second = request(2);
  for (std::size_t i = 0; i < second.size(); ++i) {
    std::string altered = second;
    altered[i] ^= 0x10;
    socket.send(altered);
  }
  socket.send(request(3));
  EXPECT_EQ(next_answer(), 3);
}

TEST_F(KeysTest, NewObjectsHoldNoBytesOfAnotherHeap) {
  // One runtime and one pool, so that both reuse the memory that the first heap filled.
  const Runtime shared({.budget_bytes = kSmallBudgetBytes});
  constexpr char kSecret = '\xA5';
  Heap first =
      Heap::open("first", {.key_file = pool().tenant_key_file("other"), .runtime = shared});
  for (int i = 0; i < 10'000; ++i)
    first.root<Notes>("notes").put(i, std::string(1 + (i * 7 % 5000), kSecret));
  first.flush();
  first.destroy();

  Heap second = Heap::open("second", {.runtime = shared});
  auto numbers = second.root<Vector<char>>("numbers");
  numbers.resize(12 * kMiB + 1);
  for (int i = 0; i < 3000; ++i) {
    second.root<Notes>("notes").update(i, [&](std::string& note) { note.resize(i); });
    second.make<std::array<char, 777>>();
  }
  second.close();

  second = Heap::open("second", {.runtime = shared});
  std::size_t checked_bytes = 0;
  const auto expect_zeros = [&](std::span<const char> bytes) {
    checked_bytes += bytes.size();
    EXPECT_EQ(std::ranges::count(bytes, '\0'), bytes.size());
  };
  second.root<Vector<char>>("numbers").for_each_chunk(expect_zeros);
  for (int i = 0; i < 3000; ++i) expect_zeros(second.root<Notes>("notes").get(i).value());
  second.for_each_object([&](ObjectId, std::string_view bytes) { expect_zeros(bytes); });
  EXPECT_EQ(checked_bytes, (12 * kMiB) + 1 + (2999 * 3000 / 2) + (3000 * 777));
}

}  // namespace
}  // namespace farheap::testing
