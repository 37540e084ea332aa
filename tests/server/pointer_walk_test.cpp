// What a server adds to a datagram read that asks it to follow pointers.

#include <chrono>
#include <optional>

#include "farheap/object_id.hpp"
#include "protocol/following.hpp"
#include "server/replica_fixture.hpp"

namespace farheap::server {
namespace {

using protocol::FollowRule;

class PointerWalkTest : public ReplicaTest {
 protected:
  explicit PointerWalkTest(std::optional<TestFlash> flash = {}) : ReplicaTest(flash) {}

  using Numbers = std::vector<std::uint64_t>;
  static constexpr std::uint64_t kPointerHeap = 0x91A2B3C4D5E6F708;

  static std::string key_of(std::uint64_t number) { return std::string(ObjectId{0, number}.key()); }
  /// Its pointers are not aligned.
  static std::string value_with(const Numbers& targets, std::size_t bytes = 100) {
    std::string value = "abc";
    for (const std::uint64_t target : targets) value += key_of(kPointerHeap) + key_of(target);
    value.resize(bytes);
    return value;
  }

  void put(std::uint64_t number, std::optional<std::string> value,
           protocol::ContainerId container = kContainer) {
    ASSERT_EQ(owner_.write(++writes_, {{key_of(number), std::move(value), container}}),
              protocol::DataStatus::kOk);
  }
  void put_chain(std::uint64_t first, std::uint64_t length, std::size_t bytes = 100) {
    for (std::uint64_t i = first; i < first + length; ++i) put(i, value_with({i + 1}, bytes));
  }
  void set_chances(const std::vector<unsigned>& chances, std::size_t bytes = 100) {
    FollowRule rule(
        protocol::ValuePointers(value_with(Numbers(chances.size()), bytes), plan_.heaps).kind);
    for (std::size_t i = 0; i < chances.size(); ++i) rule.set_chance(i, chances[i]);
    plan_.rules.at(plan_.rule_count++) = rule;
  }

  /// Every key must be answered as `expected` says.
  Numbers followed_from(const Numbers& keys,
                        protocol::ReadStatus expected = protocol::ReadStatus::kFound) {
    std::array<char, protocol::kMaxReadRequestBytes> buffer{};
    protocol::ReadRequestBuilder request(buffer);
    for (const std::uint64_t number : keys) EXPECT_TRUE(request.add(kContainer, key_of(number)));
    plan_.add_to(request);
    const Owner owner{server(1).holdings.find(record.heap), owner_.hello.owner_epoch};
    DatagramReads reads(server(1).holdings.counts(0));
    EXPECT_EQ(reads.add(owner, request.finish(1)), 0U);
    protocol::ReadReplyParser reply(reads.answer(0, {}));
    protocol::FollowedObjectParser parser(reply);
    Numbers numbers;
    std::size_t bytes = 0;
    for (protocol::FollowedObject object; parser.next(object);) {
      numbers.push_back(object.number);
      bytes += protocol::FollowedObject::kHeaderBytes + object.value.size();
    }
    protocol::ReadItem item;
    for (std::size_t i = 0; i < keys.size(); ++i)
      EXPECT_TRUE(reply.next(item) && item.status == expected);
    EXPECT_EQ(bytes, reply.extension().size());
    return numbers;
  }

  TestOwner owner_ = owner_at(1);
  std::uint64_t writes_ = 0;
  protocol::FollowPlan plan_{.heaps = {{~kPointerHeap, kPointerHeap}, 2},
                             .keys = ~decltype(protocol::FollowPlan::keys)()};
};

TEST_F(PointerWalkTest, FindsAPointerAtEveryOffset) {
  for (std::size_t bytes = 16; bytes < 70; ++bytes) {
    for (std::size_t at = 0; at + 16 <= bytes; ++at) {
      const std::string value =
          std::string(bytes, '\x08').replace(at, 16, key_of(kPointerHeap) + key_of(5));
      const protocol::ValuePointers pointers(value, plan_.heaps);
      ASSERT_EQ(pointers.count, 1U) << at << " of " << bytes;
      ASSERT_EQ(pointers.numbers[0], 5U);
    }
  }
}

TEST_F(PointerWalkTest, FollowsOnlyTheKeysAndKindsThatItIsAskedTo) {
  put_chain(1, 3);
  put_chain(11, 3);
  EXPECT_EQ(followed_from({1, 11}), Numbers{});
  set_chances({FollowRule::kCertain});
  EXPECT_EQ(followed_from({1, 11}), (Numbers{2, 12, 3, 13}));
  plan_.keys.reset(0);
  EXPECT_EQ(followed_from({1, 11}), (Numbers{12, 13}));
}

TEST_F(PointerWalkTest, GoesAsDeepAsIsLikelyToPay) {
  for (std::uint64_t i = 1; i < 32; ++i) put(i, value_with({2 * i, (2 * i) + 1}));
  set_chances({7, 8});
  EXPECT_EQ(followed_from({1}), (Numbers{2, 3, 4, 5, 6, 7}));
}

TEST_F(PointerWalkTest, SendsNothingTwice) {
  put_chain(1, 4);
  put(5, value_with({1}));
  set_chances({FollowRule::kCertain});
  EXPECT_EQ(followed_from({1, 3}), (Numbers{2, 4, 5}));
}

TEST_F(PointerWalkTest, StopsAtWhatAPlainReadWouldNotBeGivenAtOnce) {
  set_chances({FollowRule::kCertain});
  put_chain(1, 5);
  put(3, std::nullopt);
  EXPECT_EQ(followed_from({1}), Numbers{2});
  put(3, value_with({4}), kContainer + 1);
  EXPECT_EQ(followed_from({1}), Numbers{2});
  put(3, value_with({4}, protocol::kMaxFollowedValueBytes + 1));
  EXPECT_EQ(followed_from({1}), Numbers{2});
}

TEST_F(PointerWalkTest, StopsAtAShardThatItStillHoldsAndNoLongerServes) {
  record = {.heap = kHeap + 1,
            .tenant = "blue",
            .owner_epoch = 1,
            .owner_token = 42,
            .shards = {shard(), shard()},
            .servers = record.servers};
  publish();
  TestOwner owner = owner_at(1);
  std::array<std::uint64_t, 2> in_shard{};
  for (std::uint64_t number = 1; number < 64; ++number) {
    const std::uint64_t seed = protocol::container_seed(record.heap, kContainer);
    in_shard.at(protocol::shard_of(protocol::key_hash(seed, key_of(number)), 2)) = number;
  }
  for (const protocol::ShardIndex index : {0U, 1U}) {
    const std::string records =
        encode_records(record.heap, {{key_of(in_shard.at(index)), value_with({in_shard[1]})}});
    owner.ask(protocol::Write{{{index, owner.shard_epoch, {}, 1, records}}});
  }
  set_chances({FollowRule::kCertain});
  EXPECT_EQ(followed_from({in_shard[0]}), Numbers{in_shard[1]});
  const protocol::Epoch next = record.epoch + 1;
  record.shards[1] = {.epoch = next, .members = {{2}, filling(3, 2)}, .ousted = {{1, 0, next}}};
  publish();
  EXPECT_EQ(followed_from({in_shard[0]}), Numbers{});
}

TEST_F(PointerWalkTest, ShowsAFencedOwnerNothing) {
  put_chain(1, 3);
  set_chances({FollowRule::kCertain});
  ++record.owner_epoch;
  publish();
  EXPECT_EQ(followed_from({1}, protocol::ReadStatus::kFenced), Numbers{});
}

TEST_F(PointerWalkTest, KeepsToItsBounds) {
  put_chain(1, 1000);
  set_chances({FollowRule::kCertain});
  EXPECT_EQ(followed_from({1}).size(), protocol::kMaxFollowedForKey);
  Numbers heads;
  for (std::uint64_t head = 1; head < 1000; head += 20) heads.push_back(head);
  EXPECT_EQ(followed_from(heads).size(), protocol::kMaxFollowedForRequest);

  put_chain(2001, 40, protocol::kMaxFollowedValueBytes);
  set_chances({FollowRule::kCertain}, protocol::kMaxFollowedValueBytes);
  EXPECT_EQ(followed_from({2001, 2021}).size(), 11U);
}

class PointerWalkBesideFlash : public PointerWalkTest {
 protected:
  PointerWalkBesideFlash() : PointerWalkTest(TestFlash{}) {}
};

// Only saved values spill.
TEST_F(PointerWalkBesideFlash, NeitherEntersNorSearchesAValueThatHasSpilled) {
  set_chances({FollowRule::kCertain});
  put_chain(3, 2);
  ASSERT_EQ(owner_.write(0, {}, writes_), protocol::DataStatus::kOk);
  run_for(std::chrono::milliseconds(20));
  put_chain(1, 2);
  EXPECT_EQ(followed_from({1}), Numbers{2});
  EXPECT_EQ(followed_from({3}, protocol::ReadStatus::kDeferred), Numbers{});
}

}  // namespace
}  // namespace farheap::server
