// What a server lets the readers of a published heap do.
#include "protocol/checksum.hpp"
#include "protocol/published_heap.hpp"
#include "server/replica_fixture.hpp"

namespace farheap::server {
namespace {

TEST_F(ReplicaTest, APublishedHeapTakesNoWriteFromItsLastOwnerOrAReader) {
  using enum protocol::DataStatus;
  TestOwner publisher = owner_at(1);
  ASSERT_EQ(publisher.write(1, {{"key", "value"}}), kOk);
  TestOwner early(*this, 1);
  early.hello.owner_token = 0;
  EXPECT_EQ(early.greet(), kFenced);

  record.name = protocol::PublishedName{"table", 1}.stored();
  ++record.owner_epoch;
  record.owner_token = 0;
  publish();
  EXPECT_EQ(publisher.status_of(protocol::Write{}), kFenced);
  TestOwner reader = owner_at(1);
  EXPECT_EQ(reader.status_of(protocol::Write{}), kDenied);
  EXPECT_EQ(reader.status_of(protocol::AskCredit{1, 1}), kDenied);
  EXPECT_EQ(reader.status_of(protocol::ClaimCredit{1}), kDenied);
  EXPECT_EQ(reader.status_of(protocol::SaveNotice{}), kDenied);
  EXPECT_EQ(reader.read("key"), "value");
  reader.hang_up();

  TestOwner stranger(*this, 1, "another tenant");
  EXPECT_EQ(stranger.greet(), kDenied);
}

class PublishedCopy : public ReplicaTest {
 protected:
  using enum protocol::DataStatus;

  PublishedCopy() {
    for (const protocol::ServerId id : {1, 2}) {
      TestOwner owner = owner_at(id);
      EXPECT_EQ(owner.write(1, {{"key", "value"}}), kOk);
      owner.write(0, {}, 1);
      owner.hang_up();
    }
  }
  void publish_heap() {
    record.name = protocol::PublishedName{"table", 1}.stored();
    ++record.owner_epoch;
    record.owner_token = 0;
    publish();
  }
  TestOwner analyst() { return {*this, 1, "blue+read-only"}; }
  protocol::DataStatus greet_analyst(std::uint64_t owner_epoch, std::uint64_t token) {
    TestOwner peer = analyst();
    peer.hello.owner_epoch = owner_epoch;
    peer.hello.owner_token = token;
    return peer.greet();
  }
};

TEST_F(PublishedCopy, AReadOnlyKeyGreetsOnlyAsTheReaderOfAPublishedHeap) {
  EXPECT_EQ(greet_analyst(record.owner_epoch, record.owner_token), kDenied);
  EXPECT_EQ(greet_analyst(record.owner_epoch, 0), kFenced);
  EXPECT_EQ(greet_analyst(0, record.owner_token), kDenied);       // As a lifeline.
  EXPECT_EQ(greet_analyst(0, protocol::kReadersToken), kDenied);  // For a snapshot.
  EXPECT_EQ(greet_analyst(0, 0), kDenied);                        // As a server.
  record.owner_token = 0;
  publish();
  EXPECT_EQ(greet_analyst(record.owner_epoch, 0), kFenced);  // A closed heap is no published one.
  publish_heap();
  EXPECT_EQ(greet_analyst(0, protocol::kReadersToken), kDenied);
  EXPECT_EQ(greet_analyst(record.owner_epoch, 0), kOk);
  EXPECT_EQ(TestOwner(*this, 1, "green+read-only").greet(), kDenied);
}

TEST_F(PublishedCopy, AReadOnlyKeyIsRefusedEveryRequestButAReaders) {
  using namespace protocol;
  publish_heap();
  TestOwner stranger = analyst();
  TestOwner reader = analyst();
  ASSERT_EQ(reader.greet(), kOk);
  const auto try_kind = [&]<class Kind>(const Kind& request) {
    const auto is_one_of = []<class... Any>(const Any&...) {
      return (std::is_same_v<Kind, Any> || ...);
    };
    if (!is_one_of(Ping{})) {
      EXPECT_NE(stranger.status_of(request), DataStatus::kOk) << typeid(Kind).name();
    }
    EXPECT_EQ(reader.status_of(request) != DataStatus::kDenied,
              is_one_of(Read{}, Scan{}, Count{}, CallAgent{}, Mend{}, Ping{}, UrgentPing{}))
        << typeid(Kind).name();
  };
  [&]<class... Kind>(std::type_identity<std::variant<Kind...>>) {
    (try_kind(Kind{}), ...);
  }(std::type_identity<DataRequest::Body>{});
  EXPECT_EQ(reader.read("key"), "value");
}

TEST_F(PublishedCopy, AReadOnlyKeysMendStoresTheOtherCopysValueAndNotItsOwn) {
  publish_heap();
  const Table& table = *server(1).holdings.find(kHeap)->shard(0).held()->find(kContainer);
  table.find(table.hash_of("key"), "key")->visit_value([](std::string_view part) {
    *const_cast<char*>(part.data()) ^= 0x55;  // NOLINT(*-const-cast): as failing memory would.
  });
  TestOwner reader = analyst();
  ASSERT_EQ(reader.greet(), kOk);
  const protocol::StoredObject other{
      .container = kContainer,
      .version = {1, 1},
      .checksum = protocol::object_checksum(kHeap, kContainer, "key", "other"),
      .key = "key",
      .value = "other"};
  EXPECT_EQ(reader.status_of(protocol::Mend{0, {1, 1}, other}), kOk);
  run_for(std::chrono::seconds(1));
  EXPECT_EQ(reader.read("key"), "value");
}

TEST_F(PublishedCopy, FourThousandReadersLeaveRoomForTheNextVersionAndForAnOwner) {
  const protocol::HeapRecord live = record;
  publish_heap();
  const auto greet_crowd = [&] {
    std::deque<TestOwner> admitted;
    for (int i = 0; i < 4000; ++i) {
      TestOwner reader(*this, 1);
      const protocol::DataStatus status = reader.greet();
      EXPECT_TRUE(status == kOk || status == kNoSpace);
      status == kOk ? void(admitted.push_back(reader)) : reader.hang_up();
    }
    return admitted;
  };
  std::deque<TestOwner> first = greet_crowd();
  EXPECT_EQ(first.size(), kCapacityBytes / 4 / kConnectionBytes);
  ++record.heap;
  publish();
  EXPECT_EQ(greet_crowd().size(), first.size());
  ++record.heap;
  publish();
  EXPECT_EQ(greet_crowd().size(), 0U);
  first.back().hang_up();
  EXPECT_EQ(greet_crowd().size(), 1U);

  record = live;
  record.heap += 3;
  publish();
  EXPECT_EQ(owner_at(1).write(1, {{"key", "value"}}), kOk);
}

}  // namespace
}  // namespace farheap::server
