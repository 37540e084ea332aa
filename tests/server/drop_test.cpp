// Emptying a container with one record, beside late writes and repairs.
#include "protocol/container_drop.hpp"
#include "server/replica_fixture.hpp"
#include "server/store_fixture.hpp"

namespace farheap::server {
namespace {

using namespace std::chrono_literals;
using protocol::DataStatus;

constexpr protocol::ContainerId kOther = kContainer + 1;
constexpr std::uint64_t kObjects = 2000;

class Drop : public ReplicaTest {
 protected:
  /// Writes numbers 1 to `kObjects`.
  static void fill(TestOwner& owner) {
    std::vector<Change> changes{{"kept", "v", kOther}};
    while (changes.size() < kObjects) changes.push_back({std::to_string(changes.size()), "old"});
    ASSERT_EQ(owner.write(1, changes), DataStatus::kOk);
  }
  static Change drop_through(std::uint64_t number) {
    return {protocol::ContainerDrop{kContainer, {1, number}}.key_in(kHeap, 0, 1), std::nullopt,
            protocol::kDropsContainer};
  }
  /// Returns whether it reports that it has taken back the writes after this one.
  bool set_aside_second_server(std::uint64_t cutoff) {
    shard().ousted = {
        {2, 0, record.epoch + 1, protocol::CopyPhase::kRollingBack, protocol::Version{1, cutoff}}};
    set_members({{1}, filling(3, 0)});
    publish();
    const auto rollback = copy_report(2).rollback;
    return rollback && rollback->is_whole;
  }
  /// Makes the target a complete member beside the source.
  void repair(protocol::ServerId target, protocol::ServerId source) {
    set_members({{source}, filling(target, source)});
    publish();
    await_fill(target, source);
  }
  void await_fill(protocol::ServerId target, protocol::ServerId source) {
    for (int i = 0; i < 60 && fill_state(target) != protocol::FillState::kDone; ++i) run_for(1s);
    ASSERT_EQ(fill_state(target), protocol::FillState::kDone);
    shard().members = {{source}, {target}};
    publish();
  }
  /// Rolls the third server's copy back, and makes it a member again.
  void take_back(std::uint64_t cutoff) {
    EXPECT_NE(owner_at(3).read("7"), "old");
    const protocol::ServerId other = shard().members.front().server;
    shard().ousted = {
        {3, 0, record.epoch + 1, protocol::CopyPhase::kRollingBack, protocol::Version{1, cutoff}}};
    set_members({{other}, filling(2, 0)});
    publish();
    const auto rollback = copy_report(3).rollback;
    ASSERT_TRUE(rollback && rollback->is_whole);
    shard().ousted.clear();
    set_members({{other}, {3}});
    publish();
  }
  void repair_and_take_back(std::uint64_t cutoff) {
    ASSERT_NO_FATAL_FAILURE(repair(3, 1));
    take_back(cutoff);
  }
  /// Fills the third server while it has almost no memory, and then gives it some.
  void repair_without_room() {
    MemoryBudget& budget = server(3).holdings.store().budget();
    MemoryBudget::Charge others = budget.charge_lasting(budget.room_to_hold() - kMiB);
    // Nothing of this counts as overhead, which would stop the fill by itself.
    server(3).holdings.ledger().expect(static_cast<std::int64_t>(others.bytes()));
    server(3).replica.on_control(protocol::Allowance{0});
    set_members({{1}, filling(3, 1)});
    publish();
    run_for(5s);
    EXPECT_GT(budget.room_to_hold(), -static_cast<std::int64_t>(kMiB));
    others = {};
    await_fill(3, 1);
  }
  static std::uint64_t count(TestOwner& owner) {
    return owner.ask_for<protocol::CountResult>(protocol::Count{0, kContainer}).objects;
  }
};

TEST_F(Drop, EmptiesOneContainerAtOnceAndReturnsItsCreditAndMemory) {
  TestOwner owner = owner_at(1);
  owner.ask(protocol::AskCredit{kMiB, kMiB});
  fill(owner);
  EXPECT_EQ(owner.write(kObjects + 1, {drop_through(kObjects)}), DataStatus::kKept);
  EXPECT_EQ(owner.balance.used_bytes, protocol::footprint(4, 1));
  EXPECT_EQ(owner.balance.credit_bytes, kMiB - protocol::footprint(4, 1));
  EXPECT_EQ(count(owner), 0U);
  EXPECT_EQ(owner.read("7"), std::nullopt);
  EXPECT_EQ(owner.read("kept", kOther), "v");
  EXPECT_EQ(owner.tail().size(), 2U);

  owner.write(kObjects + 2, {{"kept", std::nullopt, kOther}});
  owner.write(kObjects + 3, {}, kObjects + 2);
  EXPECT_EQ(server(1).holdings.store().pages().taken_bytes(), 0U);
}

class Overwrites : public Drop {
 protected:
  static constexpr std::uint64_t kKeys = 300;

  /// Odd keys keep their size, and some values are too large to be copied into the tail.
  static std::string value_of(std::uint64_t number) {
    return patterned(
        number, number % 101 == 0 ? 3000 : (number % 2 == 0 ? number : number % kKeys) * 13 % 700);
  }
  /// Writes each key four times, and says that the first half of that is saved.
  static void write_rounds(TestOwner owner) {
    std::vector<Change> changes;
    for (std::uint64_t number = 1; number <= 4 * kKeys; ++number) {
      changes.push_back({std::to_string(number % kKeys), value_of(number)});
    }
    ASSERT_EQ(owner.write(1, changes), DataStatus::kOk);
    owner.write((4 * kKeys) + 1, {}, 2 * kKeys);
  }
  void expect_state_at(std::uint64_t cutoff) {
    TestOwner owner = owner_at(3);
    for (std::uint64_t number = cutoff; number > cutoff - kKeys; --number) {
      ASSERT_TRUE(owner.read(std::to_string(number % kKeys)) == value_of(number)) << number;
    }
  }
};

TEST_F(Overwrites, AreTakenBackThoughTheOldSlotsHaveBeenReused) {
  repair(3, 1);
  write_rounds(owner_at(3));
  take_back(750);
  expect_state_at(750);
}

TEST_F(Overwrites, AreTakenBackByACopyThatPulledThem) {
  write_rounds(owner_at(1));
  repair_and_take_back(750);
  expect_state_at(750);
}

TEST_F(Drop, RepeatedOrLateRecordsChangeNothing) {
  TestOwner owner = owner_at(1);
  owner.write(kObjects + 1, {drop_through(kObjects)});
  owner.write(kObjects + 2, {{"1", "new"}});
  fill(owner);
  owner.write(kObjects + 1, {drop_through(kObjects)});
  EXPECT_EQ(count(owner), 1U);
  EXPECT_EQ(owner.read("1"), "new");
}

TEST_F(Drop, ThatANewerWriteOvertookIsNotAcknowledgedUntilTheOlderOnesAreGone) {
  TestOwner owner = owner_at(1);
  fill(owner);
  owner.write(kObjects + 2, {{"1", "new"}});
  EXPECT_EQ(owner.write(kObjects + 1, {drop_through(kObjects)}), DataStatus::kNoSpace);
  EXPECT_EQ(owner.write(kObjects + 1, {drop_through(kObjects)}), DataStatus::kOk);
  EXPECT_EQ(count(owner), 1U);
  EXPECT_EQ(owner.read("1"), "new");
  EXPECT_EQ(used_bytes(1), protocol::footprint(4, 1) + protocol::footprint(1, 3));
}

TEST_F(Drop, DuringARepairKeepsOutWhatTheSourceHadBefore) {
  TestOwner source = owner_at(1);
  fill(source);
  set_members({{1}, filling(3, 1)});
  publish();
  for (int i = 0; i < 6; ++i) step();
  ASSERT_GT(used_bytes(3), 0U);
  TestOwner target = owner_at(3);
  target.write(kObjects + 1, {drop_through(kObjects)}, kObjects);
  run_for(5s);
  EXPECT_EQ(fill_state(3), protocol::FillState::kDone);
  // The drop is unsaved, so what it has dropped is kept.
  EXPECT_EQ(used_bytes(3) - server(3).holdings.store().kept_bytes(), protocol::footprint(4, 1));
}

TEST_F(Drop, ReachesACopyThatMissedItAndWasAdmittedAgain) {
  TestOwner steady = owner_at(1);
  TestOwner absent = owner_at(2);
  fill(steady);
  fill(absent);
  shard().ousted = {{2, 0, record.epoch + 1}};
  set_members({{1}, filling(3, 0)});
  publish();
  steady.shard_epoch = shard().epoch;
  steady.write(kObjects + 1, {drop_through(kObjects)}, kObjects);

  set_members({{1}, filling(2, 1)});
  publish();
  for (TestOwner* owner : {&steady, &absent}) {
    owner->shard_epoch = shard().epoch;
    owner->write(kObjects + 2, {{"1", "new"}}, kObjects + 1);
  }
  run_for(1s);
  ASSERT_EQ(fill_state(2), protocol::FillState::kDone);
  shard().ousted.clear();
  shard().members = {{1}, {2}};
  publish();
  EXPECT_EQ(count(absent), 1U);
  EXPECT_EQ(used_bytes(2), used_bytes(1));
}

TEST_F(Drop, ThatWasNeverSavedIsTakenBackWithTheWritesAroundIt) {
  TestOwner owner = owner_at(2);
  fill(owner);
  const std::uint64_t before = used_bytes(2);
  owner.write(kObjects + 2, {{"1", "unsaved"}, {"kept", std::nullopt, kOther}}, kObjects);
  // This one was refused at first, so it comes after a newer write, and is then saved.
  owner.write(kObjects + 1, {{"1", "new"}});
  owner.write(kObjects + 4, {drop_through(kObjects + 3), {"2", "later"}});
  ASSERT_TRUE(set_aside_second_server(kObjects + 1));
  EXPECT_EQ(used_bytes(2), before);

  set_members({{1}, {2}});
  shard().ousted.clear();
  publish();
  EXPECT_EQ(count(owner), kObjects - 1);
  EXPECT_EQ(owner.read("1"), "new");
  EXPECT_EQ(owner.read("2"), "old");
  EXPECT_EQ(owner.read("kept", kOther), "v");
}

TEST_F(Drop, ThatARepairBroughtIsTakenBack) {
  TestOwner source = owner_at(1);
  fill(source);
  source.write(kObjects + 1, {{"1", "unsaved"}, {"new", "unsaved"}, drop_through(kObjects + 2)},
               kObjects);
  ASSERT_NO_FATAL_FAILURE(repair_and_take_back(kObjects));
  TestOwner owner = owner_at(3);
  EXPECT_EQ(count(owner), kObjects - 1);
  EXPECT_EQ(owner.read("1"), "old");
  EXPECT_EQ(owner.read("new"), std::nullopt);
}

TEST_F(Drop, ThatTwoRepairsPassedOnIsTakenBack) {
  TestOwner source = owner_at(1);
  fill(source);
  source.write(kObjects + 1, {{"1", "unsaved"}, drop_through(kObjects + 1)}, kObjects);
  ASSERT_NO_FATAL_FAILURE(repair(4, 1));
  ASSERT_NO_FATAL_FAILURE(repair(3, 4));
  ASSERT_NO_FATAL_FAILURE(take_back(kObjects));
  TestOwner owner = owner_at(3);
  EXPECT_EQ(count(owner), kObjects - 1);
  EXPECT_EQ(owner.read("1"), "old");
}

TEST_F(Drop, ARepairWaitsForRoomToKeepWhatAnUnsavedDropErased) {
  TestOwner source = owner_at(1);
  const std::string large(700 * kKiB, 'v');
  source.write(1, {{"a", large}, {"b", large}, {"c", large}, {"d", large}});
  source.write(5, {drop_through(4)}, 4);
  ASSERT_NO_FATAL_FAILURE(repair_without_room());
  ASSERT_NO_FATAL_FAILURE(take_back(4));
  for (const char* key : {"a", "b", "c", "d"}) EXPECT_TRUE(owner_at(3).read(key) == large);
}

TEST_F(Drop, ARepairWaitsForRoomToKeepWhatUnsavedWritesReplaced) {
  TestOwner source = owner_at(1);
  const std::string large(700 * kKiB, 'v');
  source.write(1, {{"a", large}, {"b", large}, {"c", large}});
  source.write(4, {{"a", "new"}, {"b", "new"}, {"c", "new"}}, 3);
  ASSERT_NO_FATAL_FAILURE(repair_without_room());
  EXPECT_LT(server(3).holdings.store().pages().taken_bytes(), 4 * large.size());
  ASSERT_NO_FATAL_FAILURE(take_back(3));
  for (const char* key : {"a", "b", "c"}) EXPECT_TRUE(owner_at(3).read(key) == large);
}

TEST_F(Drop, ARepairBringsMoreReplacedVersionsThanAPageHolds) {
  TestOwner source = owner_at(1);
  fill(source);
  source.write(kObjects + 1, std::vector<Change>(5000, {"7", "unsaved"}), kObjects);
  ASSERT_NO_FATAL_FAILURE(repair_and_take_back(kObjects));
  EXPECT_EQ(owner_at(3).read("7"), "old");
}

TEST_F(Drop, ThatOvertookEarlierWritesIsTakenBackToThem) {
  TestOwner owner = owner_at(2);
  fill(owner);
  owner.write(kObjects + 3, {{"1", "unsaved"}, drop_through(kObjects + 3)}, kObjects);
  owner.write(kObjects + 1, {{"1", "late"}, {"2", std::nullopt}});
  ASSERT_TRUE(set_aside_second_server(kObjects + 2));
  set_members({{1}, {2}});
  shard().ousted.clear();
  publish();
  EXPECT_EQ(owner.read("1"), "late");
  EXPECT_EQ(owner.read("2"), std::nullopt);
  EXPECT_EQ(count(owner), kObjects - 2);
}

TEST_F(Drop, TwoThatCameOutOfOrderAreTakenBackInOrder) {
  TestOwner owner = owner_at(2);
  fill(owner);
  owner.write(kObjects + 2, {drop_through(kObjects + 1)}, kObjects);
  owner.write(kObjects + 1, {drop_through(kObjects)});
  for (const std::uint64_t cutoff : {kObjects + 1, kObjects}) {
    ASSERT_TRUE(set_aside_second_server(cutoff));
    set_members({{1}, {2}});
    shard().ousted.clear();
    publish();
    EXPECT_EQ(count(owner), cutoff > kObjects ? 0 : kObjects - 1);
  }
}

TEST_F(Drop, ARepairAlsoBringsTheLargeValuesThatUnsavedWritesReplaced) {
  TestOwner source = owner_at(1);
  const std::string large(300 * kKiB, 'v');
  source.write(1, {{"a", large}, {"b", large}});
  source.write(3, {{"a", "unsaved"}, {"b", std::nullopt}}, 2);
  ASSERT_NO_FATAL_FAILURE(repair_and_take_back(2));
  for (const char* key : {"a", "b"}) EXPECT_TRUE(owner_at(3).read(key) == large);
}

TEST_F(Drop, ThatSweptAContainerCannotBeTakenBackAndTheServerSaysSo) {
  TestOwner owner = owner_at(2);
  fill(owner);
  owner.write(kObjects + 2, {{"1", "new"}});
  owner.write(kObjects + 1, {drop_through(kObjects)});
  EXPECT_FALSE(set_aside_second_server(kObjects));
}

TEST_F(Drop, HidesWhatAFillingMemberHasPulledFromACopyThatMissedIt) {
  for (const protocol::ServerId id : {1, 2}) {
    ASSERT_EQ(owner_at(id).write(1, {{"key", "value"}}), DataStatus::kOk);
    owner_at(id).write(0, {}, 1);
  }
  shard().ousted = {{2, 0, record.epoch + 1}};
  set_members({{1}, filling(4, 0)});
  publish();
  ASSERT_EQ(owner_at(1).write(2, {drop_through(1)}, 1), DataStatus::kOk);
  owner_at(1).write(0, {}, 2);
  shard().ousted.push_back({1, 0, record.epoch + 1});
  set_members({filling(3, 2), shard().members[1]});
  publish();
  run_for(std::chrono::seconds(2));
  ASSERT_EQ(fill_state(3), protocol::FillState::kDone);
  shard().members[0].source = 1;
  publish();
  EXPECT_EQ(owner_at(3).read("key"), std::nullopt);
}

TEST_F(Drop, ThatIsMalformedOrReachesAheadOfItselfIsRefused) {
  TestOwner owner = owner_at(1);
  EXPECT_EQ(owner.write(1, {{"key", std::nullopt, protocol::kDropsContainer}}),
            DataStatus::kBadRequest);
  EXPECT_EQ(owner.write(1, {drop_through(1)}), DataStatus::kBadRequest);
}

}  // namespace
}  // namespace farheap::server
