// Fills: racing with live writes, interrupted, and from an ousted copy.
#include <random>

#include "server/replica_fixture.hpp"

namespace farheap::server {
namespace {

using namespace std::chrono_literals;
using protocol::DataStatus;
using protocol::FillState;

class Repair : public ReplicaTest {
 protected:
  static constexpr std::uint64_t kKeys = 300;

  Repair() {
    for (int i = 0; i < 20; ++i) save_some({1, 2});
  }

  /// Puts and erases at random, in several containers, and then moves the watermark.
  void save_some(const std::vector<protocol::ServerId>& members) {
    std::vector<Change> changes;
    for (int i = 0; i < 20; ++i) {
      const std::uint64_t key = random_() % kKeys;
      Change change{std::to_string(key), std::nullopt, container_of(key)};
      if (random_() % 3 != 0)
        change.value = std::string(random_() % 400, 'v') + std::to_string(next_ + i);
      model_[key] = change.value;
      changes.push_back(change);
    }
    for (const protocol::ServerId member : members) {
      TestOwner owner = owner_at(member);
      ASSERT_EQ(owner.write(next_, changes), DataStatus::kOk);
      owner.write(0, {}, next_ + changes.size() - 1);
    }
    next_ += changes.size();
  }

  void complete_and_check(protocol::ServerId id) {
    ASSERT_EQ(fill_state(id), FillState::kDone);
    for (protocol::Member& member : shard().members) member = {member.server};
    shard().ousted.clear();
    publish();
    EXPECT_EQ(fill_state(id), std::nullopt);
    EXPECT_EQ(copy_report(id), protocol::CopyReport{});
    TestOwner owner = owner_at(id);
    for (std::uint64_t key = 0; key < kKeys; ++key) {
      ASSERT_EQ(owner.read(std::to_string(key), container_of(key)), model_[key]) << key;
    }
    EXPECT_EQ(tombstones(id), 0U);
  }

  /// Of server 3, from server 1.
  void fill_beside_writes() {
    int rounds = 0;
    for (; fill_state(3) == FillState::kRunning; ++rounds) {
      step();
      save_some({1, 3});
      ASSERT_EQ(owner_at(3).read_datagram("1"), protocol::ReadStatus::kNotServed);
    }
    EXPECT_GT(rounds, 20);
  }

  void complete_and_compare() {
    complete_and_check(3);
    EXPECT_EQ(used_bytes(3), used_bytes(1));
    EXPECT_EQ(digest(3), digest(1));
  }

  std::string digest(protocol::ServerId id) {
    server(id).replica.on_control(protocol::WantDigest{kHeap, 0, 7});
    while (server(id).replica.work()) {
    }
    const auto& answer = std::get<protocol::Digest>(server(id).told.back());
    EXPECT_TRUE(answer.steady);
    EXPECT_EQ(answer.walk, 7U);
    return protocol::encode_control(answer);
  }

 private:
  static protocol::ContainerId container_of(std::uint64_t key) {
    return std::array<protocol::ContainerId, 3>{0, kContainer, UINT64_MAX}.at(key % 3);
  }

  std::mt19937_64 random_{5};
  std::map<std::uint64_t, std::optional<std::string>> model_;
  std::uint64_t next_ = 1;
};

TEST_F(Repair, RacesWithWritesAndErasesAndServesNoReadUntilComplete) {
  set_members({{1}, filling(3, 1)});
  publish();
  EXPECT_EQ(used_bytes(2), 0U);
  fill_beside_writes();
  EXPECT_EQ(tombstones(1), 0U) << "no copy could have missed an erasure";
  complete_and_compare();
}

TEST_F(Repair, RestsAfterEachPageOnlyWhileManyReadsCome) {
  const auto is_done_at_once = [&](protocol::ServerId id) {
    set_members({{1}, filling(id, 1)});
    publish();
    for (int i = 0; i < 200; ++i) step(1us);
    return fill_state(id) == FillState::kDone;
  };
  EXPECT_TRUE(is_done_at_once(4));
  server(3).has_many_reads = true;
  EXPECT_FALSE(is_done_at_once(3));
  run_for(2s);
  complete_and_compare();
}

TEST(RepairsRest, FollowsThePageAndNeverHoldsUpALargeServer) {
  EXPECT_EQ(Filler::rest_for(protocol::kPageBytes, 0), 6ms);
  EXPECT_EQ(Filler::rest_for(64 * kMiB, kGiB), 6ms);
  EXPECT_LT(Filler::rest_for(100, kGiB), 3us);
  EXPECT_LT(Filler::rest_for(protocol::kPageBytes, 12 * kGiB), 1ms);
  EXPECT_LT(Filler::rest_for(protocol::kPageBytes, 5000 * kGiB), 3us);
}

TEST_F(Repair, RacesWithWritesAndErasesAndKeepsTombstonesForAnOustedCopy) {
  shard().ousted = {{2, 0, record.epoch + 1}};
  set_members({{1}, filling(3, 1)});
  publish();
  EXPECT_GT(used_bytes(2), 0U);
  fill_beside_writes();
  EXPECT_GT(tombstones(1), 0U);
  EXPECT_GT(tombstones(3), 0U);
  complete_and_compare();
  EXPECT_EQ(used_bytes(2), 0U);
}

TEST_F(Repair, WaitsUntilTheSourceRefusesTheOldEpoch) {
  TestOwner behind = owner_at(1);
  set_members({{1}, filling(3, 1)});
  publish({3});
  run_for(1s);
  EXPECT_EQ(used_bytes(3), 0U);
  ASSERT_EQ(behind.write(1000, {{"last", "word"}}), DataStatus::kOk);
  publish();
  run_for(2s);
  EXPECT_EQ(owner_at(3).tail().at("last"), "word");
  complete_and_check(3);
}

TEST_F(Repair, ReportsASilentSourceAndResumesWhereItStopped) {
  set_members({{1}, filling(3, 1)});
  publish();
  run_for(200ms);
  ASSERT_EQ(fill_state(3), FillState::kRunning);
  server(1).paused = true;
  run_for(3s);
  EXPECT_EQ(fill_state(3), FillState::kStalled);
  const std::uint64_t copied = used_bytes(3);
  ASSERT_GT(copied, 0U);
  server(1).paused = false;
  run_for(60ms);
  EXPECT_GT(used_bytes(3), copied);
  run_for(2s);
  complete_and_check(3);
}

TEST_F(Repair, WaitsForAPageWhoseBytesKeepComing) {
  server(1).paused = true;
  set_members({{1}, filling(3, 1)});
  publish();
  for (int second = 0; second < 100; ++second) {
    run_for(1s);
    server(3).trickled_bytes += 100 * kKiB;
    ASSERT_EQ(fill_state(3), FillState::kRunning);
  }
  run_for(3s);
  EXPECT_EQ(fill_state(3), FillState::kStalled);
}

TEST_F(Repair, AnOustedCopyFinishesItWhenTheSurvivorDies) {
  shard().ousted = {{2, 0, record.epoch + 1}};
  set_members({{1}, filling(3, 1)});
  publish({1, 3});
  run_for(100ms);
  for (int i = 0; i < 10; ++i) save_some({1, 3});
  server(1).paused = true;
  shard().members[1].source = 2;
  publish({2, 3});
  EXPECT_EQ(owner_at(2).read_datagram("1"), protocol::ReadStatus::kNotServed);
  EXPECT_EQ(owner_at(2).write(5000, {{"1", "no"}}), DataStatus::kNotServed);
  run_for(2s);
  complete_and_check(3);
  EXPECT_EQ(used_bytes(2), 0U);
}

TEST_F(Repair, AServerThatMissedItsRemovalComesBackEmpty) {
  set_members({{1}, filling(3, 1)});
  publish({1, 3});
  run_for(2s);
  shard().members[1] = {3};
  publish({1, 3});
  for (int i = 0; i < 10; ++i) save_some({1, 3});
  set_members({{1}, filling(2, 1)});
  publish();
  run_for(2s);
  complete_and_check(2);
}

TEST_F(Repair, APageThatArrivesAfterTheFillHasEndedIsIgnored) {
  set_members({{1}, filling(3, 1)});
  publish();
  step();
  set_members({{1}, filling(4, 1)});
  publish();
  run_for(2s);
  EXPECT_EQ(used_bytes(3), 0U);
  complete_and_check(4);
}

TEST_F(Repair, StallsWhileThereIsNoRoom) {
  const protocol::HeapRecord first = record;
  ++record.heap;
  set_members({{3}, {4}});
  publish();
  TestOwner hoarder = owner_at(3);
  hoarder.ask(protocol::AskCredit{kCapacityBytes, kCapacityBytes});
  protocol::HeapRecord other = std::exchange(record, first);
  set_members({{1}, filling(3, 1)});
  publish();
  run_for(3s);
  EXPECT_EQ(fill_state(3), FillState::kStalled);
  hoarder.hang_up();
  run_for(2s);
  EXPECT_EQ(fill_state(3), FillState::kStalled);  // It may only be cut off, and still spending.
  std::swap(record, other);
  record.owner_token = 0;
  publish();
  std::swap(record, other);
  run_for(2s);
  complete_and_check(3);
}

TEST_F(ReplicaTest, AnOldTailGoesOnlyToAnOwnerThatWeighsWhatIsInView) {
  ASSERT_EQ(owner_at(1).write(1, {{"key", "old"}}), protocol::DataStatus::kOk);
  shard().ousted = {{1, 0, record.epoch + 1}};
  set_members({{2}, filling(3, 0)});
  publish();
  publish();
  shard().ousted.push_back({2, 0, record.epoch + 1});
  set_members({filling(1, 0), filling(4, 0)});
  ++record.owner_epoch;
  publish();
  TestOwner next = owner_at(1);
  EXPECT_EQ(next.status_of(protocol::ReadTail{0, shard().epoch}), protocol::DataStatus::kNotServed);
  EXPECT_EQ(next.tail().at("key"), "old");
}

}  // namespace
}  // namespace farheap::server
