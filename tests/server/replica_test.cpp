// One replica's rules: epochs, fencing, tails, tombstones, access and bad input.
#include <gmock/gmock.h>

#include <set>

#include "protocol/checksum.hpp"
#include "protocol/owner_lifeline.hpp"
#include "protocol/sealed_heap.hpp"
#include "server/replica_fixture.hpp"

namespace farheap::server {
namespace {

using protocol::DataStatus;
using protocol::ReadStatus;
using testing::ElementsAre;
using testing::Pair;

TEST_F(ReplicaTest, TakesWritesOnlyAtExactlyItsShardEpoch) {
  TestOwner owner = owner_at(1);
  owner.shard_epoch = 2;
  EXPECT_EQ(owner.write(1, {{"k", "early"}}), DataStatus::kBehind);
  EXPECT_EQ(std::get<protocol::WantRecord>(server(1).told.at(0)).heap, kHeap);
  set_members({{1}, filling(3, 1)});
  publish({1});
  EXPECT_EQ(owner.write(1, {{"k", "right"}}), DataStatus::kOk);
  owner.shard_epoch = 1;
  EXPECT_EQ(owner.write(2, {{"k", "late"}}), DataStatus::kStale);
  EXPECT_EQ(owner.read("k"), "right");
}

TEST_F(ReplicaTest, ServesReadsWhileAWatermarkPassesManyErasures) {
  constexpr std::uint64_t kErasures = 5000;
  TestOwner owner = owner_at(1);
  std::vector<Change> erasures;
  while (erasures.size() < kErasures) erasures.push_back({std::to_string(erasures.size())});
  owner.write(1, erasures);
  // Nothing is forgotten during a repair, so no other work serves reads.
  set_members({{1}, filling(3, 1)});
  publish({1});
  owner.shard_epoch = shard().epoch;
  server(1).read_turns = 0;
  EXPECT_EQ(owner.write(kErasures + 1, {}, kErasures), DataStatus::kOk);
  EXPECT_GT(server(1).read_turns, kErasures / 100);
}

TEST_F(ReplicaTest, ServesReadsWhileAPullSearchesALongTail) {
  constexpr std::size_t kWrites = 3000;
  ASSERT_EQ(owner_at(1).write(1, std::vector(kWrites, Change{"key", "value"})), DataStatus::kOk);
  set_members({{1}, filling(3, 1)});
  publish();
  std::size_t most_turns = 0;
  for (int i = 0; i < 20; ++i) {
    server(1).read_turns = 0;
    step();
    most_turns = std::max(most_turns, server(1).read_turns);
  }
  EXPECT_GT(most_turns, kWrites / 200);
}

TEST_F(ReplicaTest, RefusesEverythingFromAnEarlierOwner) {
  TestOwner old = owner_at(1);
  TestOwner slow(*this, 1);
  old.write(1, {{"k", "old"}});
  ++record.owner_epoch;
  publish();
  EXPECT_EQ(old.write(2, {{"k", "zombie"}}), DataStatus::kFenced);
  EXPECT_EQ(old.status_of(protocol::Read{0, kContainer, "k"}), DataStatus::kFenced);
  EXPECT_EQ(old.status_of(protocol::AskCredit{1, 1}), DataStatus::kFenced);
  EXPECT_EQ(old.read_datagram("k"), ReadStatus::kFenced);
  EXPECT_EQ(slow.greet(), DataStatus::kFenced);
  EXPECT_EQ(owner_at(1).read("k"), "old");
}

TEST_F(ReplicaTest, ServesNoOwnerOfASealedHeapButFollowsItsRecords) {
  owner_at(1).write(1, {{"k", "old"}});
  protocol::seal(record);
  publish({1});
  // As a leader of 0.6 opens it. The second server has missed the seal.
  ++record.owner_epoch;
  record.owner_token = 7;
  record.owner_label = "host:7 +1";
  publish();
  for (const protocol::ServerId id : {1, 2}) {
    EXPECT_EQ(server(id).holdings.find(kHeap)->record()->epoch, record.epoch);
    TestOwner owner(*this, id);
    EXPECT_EQ(owner.greet(), DataStatus::kFenced);
    EXPECT_NE(owner.status_of(protocol::Read{0, kContainer, "k"}), DataStatus::kOk);
  }
}

TEST_F(ReplicaTest, ChecksEveryPartOfAGreeting) {
  const auto greet_with = [&](auto edit, const std::string& tenant = "blue") {
    TestOwner owner(*this, 1, tenant);
    edit(owner.hello);
    const DataStatus status = owner.greet();
    EXPECT_NE(owner.status_of(protocol::Read{0, kContainer, "k"}), DataStatus::kOk);
    EXPECT_EQ(owner.status_of(protocol::Pull{kHeap}), DataStatus::kDenied);
    return status;
  };
  EXPECT_EQ(greet_with([](auto& hello) { hello.version = protocol::kDataProtocolVersion + 1; }),
            DataStatus::kBadVersion);
  EXPECT_EQ(greet_with([](auto& hello) { ++hello.server; }), DataStatus::kWrongServer);
  EXPECT_EQ(greet_with([](auto& hello) { ++hello.heap; }), DataStatus::kBehind);
  EXPECT_EQ(greet_with([](auto& hello) { ++hello.owner_epoch; }), DataStatus::kBehind);
  EXPECT_EQ(greet_with([](auto& hello) { ++hello.owner_token; }), DataStatus::kFenced);
  EXPECT_EQ(greet_with([](auto& hello) { hello.owner_epoch = hello.owner_token = 0; }),
            DataStatus::kDenied);
  EXPECT_EQ(greet_with([](auto& /*hello*/) {}, "red"), DataStatus::kDenied);
}

TEST_F(ReplicaTest, OnlyTheOrderlyCloseOfItsOwnDirectLifelineShowsThatAnOwnerHasEnded) {
  ConnectionId connection = 1'000'000;
  const auto shows_end = [&](const char* tenant, std::uint64_t token, std::uint64_t segment_bytes,
                             bool is_orderly) {
    Replica& replica = server(1).replica;
    replica.on_accept(++connection, {tenant}, {.id = segment_bytes});
    protocol::Hello hello = protocol::lifeline_greeting(1, record);
    hello.owner_token = token;
    replica.on_frame(connection, protocol::encode(protocol::DataRequest{1, hello}));
    if (is_orderly) replica.on_host_closed(connection);
    replica.on_close(connection);
    return server(1).holdings.find(kHeap)->report().ended_owner != 0;
  };
  const std::uint64_t token = record.owner_token;
  const std::uint64_t direct = protocol::kLifelineSegmentBytes;
  EXPECT_FALSE(shows_end("red", token, direct, true));
  EXPECT_FALSE(shows_end("blue", token + 1, direct, true));
  EXPECT_FALSE(shows_end("blue", token, 1448, true));
  EXPECT_TRUE(shows_end("blue", token, direct, true));
  EXPECT_FALSE(shows_end("blue", token, direct, false));
}

TEST_F(ReplicaTest, TheTailIsThePresentStateOfWhatIsNotKnownToBeSaved) {
  TestOwner owner = owner_at(1);
  const std::string large(3000, 'x');
  owner.write(1, {{"saved", "1"}, {"twice", "2"}, {"large", large}, {"gone", "4"}});
  owner.write(5, {{"twice", "5"}, {"gone", std::nullopt}}, 1);
  EXPECT_THAT(owner.tail(),
              ElementsAre(Pair("gone", std::nullopt), Pair("large", large), Pair("twice", "5")));
  owner.write(7, {}, 6);
  EXPECT_TRUE(owner.tail().empty());
}

TEST_F(ReplicaTest, ALateRepeatDoesNotBringBackAForgottenErasure) {
  TestOwner owner = owner_at(1);
  owner.write(1, {{"k", "v"}, {"k", std::nullopt}});
  EXPECT_EQ(tombstones(1), 1U);
  owner.write(3, {}, 2);
  EXPECT_EQ(tombstones(1), 0U);
  EXPECT_EQ(owner.write(1, {{"k", "v"}}), DataStatus::kBehind);
  EXPECT_EQ(owner.write(1, {{"k", "v"}}, 2), DataStatus::kOk);
  EXPECT_EQ(owner.read_datagram("k"), ReadStatus::kAbsent);
  EXPECT_EQ(server(1).holdings.store().pages().taken_bytes(), 0U);
}

TEST_F(ReplicaTest, ALargeWriteLetsReadsInAndLeaksNothingIfRefused) {
  TestOwner owner = owner_at(1);
  const std::string large = std::string(kMiB, 'a') + std::string(kMiB + 12345, 'b');
  owner.write(1, {{"small", "v"}, {"large", large}});
  EXPECT_GE(server(1).read_turns, large.size() / kPageBytes);
  EXPECT_TRUE(owner.read("large") == large);
  const std::uint64_t taken = server(1).holdings.store().pages().taken_bytes();
  EXPECT_EQ(owner.write(2, {{"large", large}}), DataStatus::kOk);
  owner.shard_epoch = 0;
  EXPECT_EQ(owner.write(3, {{"large", large}}), DataStatus::kStale);
  EXPECT_EQ(server(1).holdings.store().pages().taken_bytes(), taken);
}

TEST_F(ReplicaTest, RefusesARecordFromAnotherHistoryAndKeepsItsData) {
  owner_at(1).write(1, {{"k", "v"}});
  const protocol::HeapRecord backup = record;
  publish();
  const protocol::HeapRecord latest = record;
  record = backup;
  set_members({{3}, {4}});
  ++record.id;
  for (int round = 0; round < 2; ++round) {
    publish({1});
    EXPECT_EQ(std::get<protocol::RecordUpdate>(server(1).told.at(round)).record, latest);
  }
  EXPECT_EQ(owner_at(1).read("k"), "v");
}

TEST_F(ReplicaTest, ARemovedHeapFreesItsSpaceAndIsReportedOnce) {
  TestOwner owner = owner_at(1);
  owner.ask(protocol::AskCredit{1, 100'000});
  owner.write(1, {{"k", std::string(50'000, 'v')}});
  EXPECT_EQ(server(1).reporter.heartbeat({}).heaps.at(0).shards.size(), 1U);
  record.removed = true;
  record.shards.clear();
  publish();
  EXPECT_EQ(owner.write(2, {{"k", "v"}}), DataStatus::kFenced);
  const protocol::Heartbeat beat = server(1).reporter.heartbeat({});
  EXPECT_EQ(beat.used_bytes + beat.credit_bytes, 0U);
  EXPECT_TRUE(beat.heaps.at(0).shards.empty());
  EXPECT_TRUE(server(1).reporter.heartbeat({}).heaps.empty());
  EXPECT_EQ(server(1).holdings.store().pages().taken_bytes(), 0U);
}

TEST_F(ReplicaTest, ScansAndCountsOneContainersLiveObjects) {
  TestOwner owner = owner_at(1);
  std::vector<Change> changes{{"other", "v", 1}};
  for (int i = 0; i < 1000; ++i) changes.push_back({std::to_string(i), std::string(i, 'v')});
  changes.push_back({"7", std::nullopt});
  owner.write(1, changes);
  std::set<std::string> keys;
  for (std::optional<std::uint64_t> cursor = 0; cursor;) {
    const auto page = owner.ask_for<protocol::ScanResult>(protocol::Scan{0, kContainer, *cursor});
    for (const protocol::ScanItem& item : page.items) {
      EXPECT_EQ(item.checksum, protocol::object_checksum(kHeap, kContainer, item.key, item.value));
      EXPECT_TRUE(keys.emplace(item.key).second);
    }
    cursor = page.next_hash;
  }
  EXPECT_EQ(keys.size(), 999U);
  EXPECT_EQ(owner.ask_for<protocol::CountResult>(protocol::Count{0, kContainer}).objects, 999U);
}

TEST_F(ReplicaTest, MendsOnlyACorruptObjectThatWasNotWrittenSince) {
  TestOwner owner = owner_at(1);
  owner.write(1, {{"sound", "a"}, {"bad", "b", kContainer, true}, {"newer", "c", kContainer, true}},
              0);
  for (const std::string key : {"sound", "bad", "newer"}) {
    const std::uint32_t checksum = protocol::object_checksum(kHeap, kContainer, key, "mended");
    owner.ask(protocol::Mend{0, {1, 2}, {kContainer, {1, 2}, checksum, false, key, "mended"}});
  }
  EXPECT_EQ(owner.read("sound"), "a");
  EXPECT_EQ(owner.read("bad"), "mended");
  EXPECT_EQ(owner.read("newer"), "c");
}

TEST_F(ReplicaTest, AnAgentCallNamesACorruptObjectOrAnUnknownAgent) {
  TestOwner owner = owner_at(1);
  class Lister final : public Agent {
    void feed(std::string_view /*key*/, std::string_view value) override { values_ += value; }
    std::size_t result_bytes() const override { return values_.size(); }
    std::string finish() override { return values_; }
    std::string values_;
  };
  server(1).agents.add("list", [](std::string_view) -> std::unique_ptr<Agent> {
    return std::make_unique<Lister>();
  });
  const std::string large(70'000, 'l');
  owner.write(1, {{"a", "1"}, {"b", large}, {"bad", "3", kContainer, true}});
  const auto call = [&](std::vector<std::string_view> keys) {
    return owner.ask_for<protocol::AgentResult>(
        protocol::CallAgent{0, kContainer, "list", "", std::move(keys)});
  };
  EXPECT_TRUE(call({"a", "absent", "b"}).result == "1" + large);
  EXPECT_EQ(call({}).corrupt_key, "bad");
  EXPECT_EQ(owner.status_of(protocol::CallAgent{0, kContainer, "nobody"}), DataStatus::kBadRequest);
}

TEST_F(ReplicaTest, RefusesMalformedWritesAndShardsOutOfRange) {
  TestOwner owner = owner_at(1);
  const std::string records = encode_records(kHeap, {{"k", "value"}});
  const std::string_view cut = std::string_view(records).substr(0, records.size() - 1);
  const protocol::Write write{{{0, 1, {}, 1, cut},
                               {1, 1, {}, 1, records},
                               {0, 1, {}, UINT64_MAX, records},
                               {0, 1, {2, 1}, 1, records}}};
  EXPECT_THAT(owner.ask_for<protocol::Written>(write).sections,
              testing::Each(DataStatus::kBadRequest));
  EXPECT_EQ(owner.status_of(protocol::Scan{1}), DataStatus::kBadRequest);
  EXPECT_EQ(used_bytes(1), 0U);
}

}  // namespace
}  // namespace farheap::server
