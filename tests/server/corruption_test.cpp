// Keys and values that change in a server's memory: in reads, in walks and in fills.
#include "protocol/checksum.hpp"
#include "protocol/corrupt_key.hpp"
#include "server/replica_fixture.hpp"
#include "server/store_fixture.hpp"

namespace farheap::server {
namespace {

using namespace std::chrono_literals;
using protocol::DataStatus;
using protocol::FillState;

/// As failing memory would. A mask of one bit can be guessed.
void flip_bits(std::string_view bytes, char mask = 0x55) {
  *const_cast<char*>(bytes.data()) ^= mask;  // NOLINT(*-const-cast)
}

class Damaged : public ReplicaTest {
 protected:
  static constexpr std::size_t kKeys = 100;

  Damaged() {
    std::vector<Change> changes;
    changes.reserve(kKeys);
    for (std::size_t i = 0; i < kKeys; ++i) changes.push_back({"key" + std::to_string(i), "value"});
    save({1, 2}, changes);
  }

  void save(const std::vector<protocol::ServerId>& members, const std::vector<Change>& changes) {
    for (const protocol::ServerId member : members) {
      TestOwner owner = owner_at(member);
      ASSERT_EQ(owner.write(next_, changes), DataStatus::kOk);
      owner.write(0, {}, next_ + changes.size() - 1);
    }
    next_ += changes.size();
  }

  const Object& stored(protocol::ServerId id, std::string_view key) {
    const Table& table = *server(id).holdings.find(kHeap)->shard(0).held()->find(kContainer);
    return *table.find(table.hash_of(key), key);
  }
  void spoil_key(protocol::ServerId id, std::string_view key, char mask = 0x55) {
    flip_bits(stored(id, key).key(), mask);
  }
  void spoil_value(protocol::ServerId id, std::string_view key) {
    if (const Object& stub = stored(id, key); stub.spilled()) {
      ++server(id).flash->value_of(stub).front();
      return server(id).holdings.store().lane(0).flash()->reader.forget();
    }
    stored(id, key).visit_value([](std::string_view part) { flip_bits(part); });
  }

  /// What an owner makes of this copy's answer.
  std::string verdict(protocol::ServerId id, const std::string& key) {
    const auto result =
        owner_at(id).ask_for<protocol::ReadResult>(protocol::Read{0, kContainer, key});
    if (!result.object) return "absent";
    const std::string_view value = result.object->value;
    const bool sound =
        result.object->checksum == protocol::object_checksum(kHeap, kContainer, key, value);
    return sound ? std::string(value) : "corrupt";
  }

  std::string datagram_verdict(protocol::ServerId id, const std::string& key) {
    std::string value = "corrupt";
    return owner_at(id).read_datagram(key, &value) == protocol::ReadStatus::kAbsent ? "absent"
                                                                                    : value;
  }

  /// As `verify` has it done.
  void scrub(protocol::ServerId id) {
    server(id).replica.on_control(protocol::WantDigest{kHeap, 0});
    run_for(1s);
  }

  /// How many keys a scan lists. Empty if it is refused for a corrupt key.
  std::optional<std::size_t> listed(protocol::ServerId id) {
    TestOwner owner = owner_at(id);
    std::size_t count = 0;
    for (std::optional<std::uint64_t> from = 0; from;) {
      const auto reply = owner.ask(protocol::Scan{0, kContainer, *from, true});
      if (const auto* refusal = std::get_if<protocol::Refusal>(&reply)) {
        EXPECT_EQ(refusal->reason, protocol::kCorruptKeyReason);
        return std::nullopt;
      }
      const auto& page = std::get<protocol::ScanResult>(reply);
      for (const protocol::ScanItem& item : page.items) EXPECT_TRUE(item.key.starts_with("key"));
      count += page.items.size();
      from = page.next_hash;
    }
    return count;
  }

  void begin_move() {
    set_members({{1}, {2}, filling(3, 2)});
    publish();
  }
  void finish_fill(Duration time = 2s) {
    run_for(time);
    ASSERT_EQ(fill_state(3), FillState::kDone);
    shard().ousted.clear();
    set_members({{3}, {4}});
    publish({3});
  }

 private:
  std::uint64_t next_ = 1;
};

TEST_F(Damaged, AKeyIsNeverAbsentAndAReadRestoresIt) {
  spoil_key(1, "key7");
  EXPECT_EQ(owner_at(1).read_datagram("key7"), protocol::ReadStatus::kFound);
  EXPECT_EQ(listed(1), std::nullopt);
  EXPECT_EQ(verdict(1, "key7"), "value");
  EXPECT_EQ(listed(1), kKeys);
}

TEST_F(Damaged, AWalkRestoresAKeyWithOneFlippedBit) {
  spoil_key(1, "key7", 4);
  EXPECT_EQ(listed(1), kKeys);
}

TEST_F(Damaged, AKeyThatIsWrittenOrErasedAgainLeavesNothingBehind) {
  spoil_key(1, "key7");
  spoil_key(1, "key8");
  save({1, 2}, {{"key7", "newer"}, {"key8"}});
  EXPECT_EQ(verdict(1, "key7"), "newer");
  EXPECT_EQ(verdict(1, "key8"), "absent");
  EXPECT_EQ(listed(1), kKeys - 1);
  EXPECT_EQ(used_bytes(1), used_bytes(2));
}

TEST_F(Damaged, AKeyAndItsValueAreMendedByVersion) {
  spoil_value(1, "key7");
  spoil_key(1, "key7");
  EXPECT_EQ(verdict(1, "key7"), "corrupt");
  const auto sound =
      owner_at(2).ask_for<protocol::ReadResult>(protocol::Read{0, kContainer, "key7"});
  owner_at(1).ask(protocol::Mend{0, {1, kKeys}, sound.object.value_or(protocol::StoredObject{})});
  EXPECT_EQ(verdict(1, "key7"), "value");
  EXPECT_EQ(owner_at(1).ask_for<protocol::CountResult>(protocol::Count{0, kContainer}).objects,
            kKeys);
}

TEST_F(Damaged, AnObjectThatCannotBeToldFromItsSuccessorIsNeitherCountedNorMoved) {
  spoil_value(2, "key7");
  spoil_key(2, "key7");
  save({1, 2}, {{"key7", "newer"}});
  EXPECT_EQ(owner_at(2).status_of(protocol::Count{0, kContainer}), DataStatus::kNotServed);
  begin_move();
  finish_fill();
  EXPECT_EQ(verdict(3, "key7"), "newer");
  EXPECT_EQ(listed(3), kKeys);
}

TEST_F(Damaged, AMoveWaitsForTheOtherMemberAndTakesItsSoundObjects) {
  spoil_value(2, "key7");
  spoil_key(2, "key8");
  spoil_value(1, "key9");
  server(1).paused = true;
  begin_move();
  run_for(6s);
  EXPECT_EQ(fill_state(3), FillState::kRunning);
  server(1).paused = false;
  finish_fill();
  EXPECT_EQ(listed(3), kKeys);
  for (const char* key : {"key7", "key8", "key9"}) EXPECT_EQ(verdict(3, key), "value");
}

TEST_F(Damaged, ARepairTakesSoundObjectsFromAnOustedCopyButNoOlderOnes) {
  shard().ousted = {{1, 0, record.epoch + 1}};
  set_members({{2}, {4}});
  publish();
  save({2}, {{"key9", "newer"}});
  for (const char* key : {"key7", "key9"}) spoil_value(2, key);
  spoil_key(2, "key8");
  set_members({{2}, filling(3, 2)});
  publish();
  finish_fill();
  EXPECT_EQ(listed(3), kKeys);
  EXPECT_EQ(verdict(3, "key7"), "value");
  EXPECT_EQ(verdict(3, "key9"), "corrupt");
}

TEST_F(Damaged, AKeyIsNotAbsentOnTheWordOfAMemberThatHasSinceBeenEmptied) {
  spoil_value(2, "key7");
  server(1).paused = true;
  shard().ousted = {{2, 0, record.epoch + 1}};
  set_members({{1}, filling(3, 2)});
  publish();
  run_for(1s);
  ASSERT_EQ(fill_state(3), FillState::kRunning);
  set_members({filling(1, 0), shard().members[1]});
  publish();
  server(1).paused = false;
  finish_fill();
  EXPECT_EQ(verdict(3, "key7"), "corrupt");
}

TEST_F(Damaged, ARepairWithNoSoundCopyCarriesTheDamage) {
  spoil_value(2, "key7");
  spoil_key(2, "key8");
  spoil_value(2, "key9");
  spoil_key(2, "key9");
  spoil_key(2, "key10");
  server(1).paused = true;
  shard().ousted = {{1, 0, record.epoch + 1}};
  set_members({{2}, filling(3, 2)});
  publish({2, 3});
  save({3}, {{"key10"}});
  finish_fill(5s);
  EXPECT_EQ(listed(3), std::nullopt);
  EXPECT_EQ(verdict(3, "key7"), "corrupt");
  EXPECT_EQ(verdict(3, "key8"), "value");
  EXPECT_EQ(verdict(3, "key9"), "corrupt");
  EXPECT_EQ(verdict(3, "key10"), "absent");
}

TEST_F(Damaged, AnObjectThatCannotBeToldFromItsSuccessorIsMended) {
  for (const char* key : {"key7", "key8"}) {
    spoil_value(2, key);
    spoil_key(2, key);
  }
  save({1, 2}, {{"key7", "newer"}, {"key8"}});
  EXPECT_EQ(verdict(2, "key8"), "absent");
  scrub(2);
  EXPECT_EQ(listed(2), kKeys - 1);
  EXPECT_EQ(verdict(2, "key7"), "newer");
  EXPECT_EQ(used_bytes(2), used_bytes(1));
  EXPECT_EQ(tombstones(2), 0U);
}

TEST_F(Damaged, AStrayStaysWhileItsSuccessorMayBeTakenBack) {
  for (const protocol::ServerId id : {1, 2}) {
    spoil_value(id, "key7");
    if (id == 2) spoil_key(id, "key7");
    ASSERT_EQ(owner_at(id).write(kKeys + 1, {{"key7", "unsaved"}}, kKeys), DataStatus::kOk);
  }
  scrub(2);
  EXPECT_EQ(listed(2), std::nullopt);
}

/// Server 1 misses a change to a key, and catches up from server 2, where neither the key nor the
/// checksum of that change is sound. Server 3 has it sound, but is paused.
class DamagedInACatchUp : public Damaged {
 protected:
  void catch_up_past(const Change& change) {
    shard().ousted = {{1, 0, record.epoch + 1}};
    set_members({{2}, filling(3, 2)});
    publish();
    run_for(2s);
    set_members({{2}, {3}});
    publish();
    save({2, 3}, {change});
    const Object& object = stored(2, change.key);
    Write spoilt{
        .hash = protocol::key_hash(protocol::container_seed(kHeap, kContainer), change.key),
        .key = change.key,
        .value = change.value ? "wrong" : "",
        .version = object.version(),
        .checksum = object.checksum() + 1,
        .erased = !change.value};
    Holdings& holdings = server(2).holdings;
    holdings.find(kHeap)
        ->shard(0)
        .held()
        ->find(kContainer)
        ->merge(holdings.store().lane(0), spoilt, true);
    spoil_key(2, change.key);
    server(3).paused = true;
    shard().ousted.push_back({3, 0, record.epoch + 1});
    set_members({{2}, filling(1, 2)});
    publish({1, 2});
    run_for(5s);
    ASSERT_EQ(fill_state(1), FillState::kDone);
    shard().ousted.erase(shard().ousted.begin());
    set_members({{2}, {1}});
    publish({1, 2});
  }

  void expect_no_answer_from_server_1() {
    EXPECT_EQ(verdict(1, "key7"), "corrupt");
    EXPECT_EQ(datagram_verdict(1, "key7"), "corrupt");
    EXPECT_EQ(listed(1), std::nullopt);
    EXPECT_EQ(owner_at(1).status_of(protocol::Count{0, kContainer}), DataStatus::kNotServed);
    EXPECT_EQ(verdict(1, "key8"), "value");
  }

  void give_up_server_2() {
    shard().ousted.clear();
    set_members({{3}, {1}});
    server(3).paused = false;
    publish({1, 3});
    run_for(1s);
    scrub(1);
  }
};

TEST_F(DamagedInACatchUp, AnOverwriteHidesTheOlderValueUntilItIsMended) {
  catch_up_past({"key7", "newer"});
  expect_no_answer_from_server_1();
  give_up_server_2();
  EXPECT_EQ(verdict(1, "key7"), "newer");
  EXPECT_EQ(listed(1), kKeys);
  EXPECT_EQ(used_bytes(1), used_bytes(3));
}

TEST_F(DamagedInACatchUp, SoDoesAnErasureThatTheTwinThenForgets) {
  catch_up_past({"key7"});
  expect_no_answer_from_server_1();
  shard().ousted.clear();
  set_members({{3}, {4}});
  server(3).paused = false;
  publish({3});
  server(1).paused = true;
  run_for(1s);
  ASSERT_EQ(tombstones(3), 0U);
  server(1).paused = false;
  give_up_server_2();
  EXPECT_EQ(verdict(1, "key7"), "absent");
  EXPECT_EQ(listed(1), kKeys - 1);
  EXPECT_EQ(used_bytes(1), used_bytes(3));
}

TEST_F(DamagedInACatchUp, ALaterWriteIsServedAtOnce) {
  catch_up_past({"key7", "newer"});
  save({1, 2}, {{"key7", "newest"}});
  EXPECT_EQ(verdict(1, "key7"), "newest");
  EXPECT_EQ(datagram_verdict(1, "key7"), "newest");
}

/// Server 3 is filled from server 2 alone, and then set aside.
class DamagedAndUnsaved : public Damaged {
 protected:
  void write_unsaved(const Change& change) {
    ASSERT_EQ(owner_at(2).write(kKeys + 1, {change}, kKeys),
              change.value ? DataStatus::kOk : DataStatus::kKept);
  }
  Rollback fill_and_set_aside() {
    set_members({{2}, filling(3, 2)});
    publish();
    run_for(2s);
    EXPECT_EQ(fill_state(3), FillState::kDone);
    set_members({{2}, {3}});
    publish();
    shard().ousted = {{3, 0, record.epoch + 1}};
    shard().ousted[0].phase = protocol::CopyPhase::kRollingBack;
    shard().ousted[0].cutoff = {1, kKeys};
    set_members({{2}, {4}});
    publish();
    const Rollback rollback = server(3).holdings.find(kHeap)->shard(0).rollback();
    shard().ousted.clear();
    set_members({{3}, {4}});
    publish({3});
    return rollback;
  }
};

TEST_F(DamagedAndUnsaved, AWriteWithACorruptKeyCanBeTakenBackByTheCopyThatPulledIt) {
  write_unsaved({"key7", "unsaved"});
  spoil_key(2, "key7");
  EXPECT_EQ(fill_and_set_aside(), Rollback::kWhole);
  EXPECT_EQ(verdict(3, "key7"), "value");
  EXPECT_EQ(listed(3), kKeys);
}

TEST_F(DamagedAndUnsaved, SoCanADropOfAnObjectWithACorruptKey) {
  spoil_key(2, "key7");
  protocol::ContainerDrop drop{kContainer, {1, kKeys}};
  write_unsaved({drop.key_in(kHeap, 0, 1), std::nullopt, protocol::kDropsContainer});
  EXPECT_EQ(fill_and_set_aside(), Rollback::kWhole);
  EXPECT_EQ(verdict(3, "key7"), "value");
  EXPECT_EQ(listed(3), kKeys);
}

TEST(Strays, AreFoundAfterTheIndexHasGrownByALevel) {
  TestTable stored;
  Table& table = *stored.table;
  const std::uint64_t hash = table.hash_of("old");
  table.merge(stored.lane(),
              {hash, "old", "value", {1, 0}, protocol::object_checksum(hash, "value")});
  flip_bits(table.find(hash, "old")->key());
  for (int i = 0; i < 100'000; ++i) stored.put(std::to_string(i), "");
  EXPECT_NE(table.find_or_stray(hash, "old"), nullptr);
  EXPECT_TRUE(table.restore_key(stored.lane(), hash, "old"));
  EXPECT_EQ(stored.get("old"), "value");
  EXPECT_EQ(table.live_count(), 100'001U);
}

}  // namespace
}  // namespace farheap::server
