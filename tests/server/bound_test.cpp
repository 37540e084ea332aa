// A server's memory against its bound, whatever owners and repairs ask of it.
#include <gtest/gtest-spi.h>

#include <gmock/gmock.h>

#include <fstream>

#include "agents/slice_agent.hpp"
#include "cluster/scratch.hpp"
#include "farheap/errors.hpp"
#include "protocol/seen_note.hpp"
#include "server/machine_memory.hpp"
#include "server/replica_fixture.hpp"
#include "server/store_fixture.hpp"

namespace farheap::server {
namespace {

using protocol::DataStatus;

class Bound : public ReplicaTest {
 protected:
  MemoryBudget& budget(protocol::ServerId id = 1) { return server(id).holdings.store().budget(); }
  /// Leaves the server only so much room to hold things.
  MemoryBudget::Charge leave_room(std::uint64_t bytes, protocol::ServerId id = 1) {
    return budget(id).charge_lasting(budget(id).room_to_hold() - bytes);
  }

  /// Writes runs of `change(number)` until one is refused. Returns that run's first number.
  template <class MakeChange>
  std::uint64_t write_until_refused(TestOwner& owner, bool saving, MakeChange change) {
    constexpr std::uint64_t kRun = 500;
    for (std::uint64_t first = 1;; first += kRun) {
      std::vector<Change> changes;
      for (std::uint64_t i = 0; i < kRun; ++i) changes.push_back(change(first + i));
      if (owner.write(first, changes, saving ? first - 1 : 0) != DataStatus::kOk) return first;
      if (budget().room_to_hold() < -static_cast<std::int64_t>(kMiB)) {
        ADD_FAILURE() << "the server went past what it may hold";
        return first;
      }
    }
  }
  /// Server 3 takes the place of server 2, whose copy may yet be needed.
  void begin_repair(protocol::ServerId source) {
    shard().ousted = {{2, 0, record.epoch + 1}};
    set_members({{1}, filling(3, source)});
    publish({1});
  }
  static std::string long_key(std::uint64_t number) {
    return std::string(500, 'k') + std::to_string(number);
  }
};

TEST_F(Bound, TablesCountAsFootprintUntilTheyAreEmpty) {
  TestOwner owner = owner_at(1);
  const std::uint64_t end = write_until_refused(
      owner, true, [](std::uint64_t number) { return Change{"k", "v", number}; });
  EXPECT_LT(budget().held_bytes(), kCapacityBytes * 11 / 10);
  EXPECT_GT(budget().held_bytes(), kCapacityBytes * 2 / 3);

  std::vector<Change> erasures;
  for (std::uint64_t number = 1; number < end; ++number) erasures.push_back({"k", {}, number});
  EXPECT_EQ(owner.write(end + 500, erasures), DataStatus::kKept);
  owner.write(3 * end, {}, 3 * end - 1);
  EXPECT_EQ(used_bytes(1), 0U);
  EXPECT_LT(budget().held_bytes(), kMiB);
}

TEST_F(Bound, ATailThatIsNeverSavedStopsItsWriterAndNoOther) {
  TestOwner owner = owner_at(1);
  const std::uint64_t end =
      write_until_refused(owner, false, [](std::uint64_t) { return Change{long_key(0), "v"}; });
  EXPECT_GT(used_bytes(1), kCapacityBytes * 9 / 10);

  ++record.heap;
  publish();
  EXPECT_EQ(owner_at(1).write(1, {{"k", "v"}}), DataStatus::kOk);
  EXPECT_EQ(owner.write(end, {{long_key(0), "w"}}, end - 1), DataStatus::kOk);
  EXPECT_LT(used_bytes(1), kMiB);
}

class CrowdedServer : public Bound {
 protected:
  void SetUp() override {
    server(1).replica.on_control(protocol::Allowance{kKiB});
    overhead =
        budget().charge_lasting(((budget().plan().held_bytes - kCapacityBytes) / 2) + (2 * kMiB));
  }

  std::optional<MemoryBudget::Charge> overhead;
  const std::vector<Change> run = std::vector<Change>(1000, {long_key(0), "v"});
};

TEST_F(CrowdedServer, TakesTheWholeOfTheFirstUnsavedRunAndNoMore) {
  TestOwner owner = owner_at(1);
  EXPECT_EQ(owner.write(1, run), DataStatus::kOk);
  EXPECT_EQ(owner.write(1001, run), DataStatus::kNoSpace);
  EXPECT_EQ(owner.write(1001, run, 1000), DataStatus::kOk);
}

TEST_F(CrowdedServer, TakesTheRunThatAHoldingMemberWaitsFor) {
  TestOwner owner = owner_at(1);
  owner.write(1, run);
  owner.write(protocol::seen_note(999), {});
  EXPECT_EQ(owner.write(1001, run), DataStatus::kNoSpace);
  owner.write(protocol::seen_note(1000), {});
  EXPECT_EQ(owner.write(1001, run), DataStatus::kOk);
  EXPECT_EQ(owner.write(2001, run), DataStatus::kNoSpace);
}

TEST_F(CrowdedServer, ThatIsTheOnlyMemberTakesNoMoreForHavingSeenItAll) {
  set_members({{1}});
  publish({1});
  TestOwner owner = owner_at(1);
  owner.write(1, run);
  owner.write(protocol::seen_note(1000), {});
  EXPECT_EQ(owner.write(1001, run), DataStatus::kNoSpace);
}

TEST_F(Bound, TombstonesDuringARepairStopShortOfTheRoomThatIsKeptForIt) {
  server(1).replica.on_control(protocol::Allowance{kCapacityBytes / 2});
  server(3).paused = true;
  begin_repair(1);
  TestOwner owner = owner_at(1);
  const std::uint64_t end = write_until_refused(
      owner, true, [](std::uint64_t number) { return Change{long_key(number), std::nullopt}; });
  EXPECT_TRUE(server(1).holdings.ledger().has_room_to_repair());

  shard().members = {{1}, {3}};
  shard().ousted.clear();
  publish({1});
  EXPECT_EQ(owner.write(end, {{"k", std::nullopt}}, end - 1), DataStatus::kOk);
  EXPECT_EQ(used_bytes(1), 0U);
}

TEST_F(Bound, TombstonesLeaveHalfOfTheRoomToOthers) {
  begin_repair(1);
  TestOwner owner = owner_at(1);
  write_until_refused(owner, true,
                      [](std::uint64_t number) { return Change{long_key(number), std::nullopt}; });
  EXPECT_LT(used_bytes(1), kCapacityBytes / 2 + kMiB / 2);
  EXPECT_EQ(copy_report(1), protocol::CopyReport{});

  ++record.owner_epoch;
  publish({1});
  owner.hang_up();
  EXPECT_EQ(owner_at(1).write(1, {{"levelled", std::nullopt}}), DataStatus::kOk);
}

TEST_F(Bound, TheLeaderHearsOfTombstonesBeforeAnErasureIsRefused) {
  begin_repair(0);
  TestOwner owner = owner_at(1);
  std::uint64_t first_noted = 0;
  const std::uint64_t end = write_until_refused(owner, true, [&](std::uint64_t number) {
    if (!server(1).reporter.full_heartbeat().is_short_of_tombstone_room) first_noted = number + 1;
    return Change{long_key(number), std::nullopt};
  });
  EXPECT_GT(first_noted, end / 4);
  EXPECT_LT(first_noted, end * 7 / 8);
}

/// Their tombstones would not fit on a server.
class ManyErasures : public Bound {
 protected:
  bool are_all_taken() {
    constexpr std::uint64_t kRun = 500;
    TestOwner owner = owner_at(1);
    const std::uint64_t count = budget().plan().held_bytes / (2 * long_key(0).size());
    for (std::uint64_t first = 1; first < count; first += kRun) {
      std::vector<Change> erasures;
      for (std::uint64_t i = 0; i < kRun; ++i) erasures.push_back({long_key(first + i), {}});
      if (owner.write(first, erasures, first - 1) != DataStatus::kOk) return false;
    }
    return true;
  }
};

TEST_F(ManyErasures, AreTakenDuringAMove) {
  set_members({{1}, {2}, filling(3, 2)});
  publish({1});
  EXPECT_TRUE(are_all_taken());
}

// Expected to fail: journal/bugs/adding-a-server-stops-saves-of-an-erasing-heap.md.
TEST_F(ManyErasures, KnownBugWaitForTheRepairOfAServerThatMayReturn) {
  begin_repair(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(are_all_taken()), "are_all_taken");
}

TEST_F(Bound, ALostShardSaysWhenTombstonesChokeItAndForgetsThemOnceNoCopyCanReturn) {
  shard().ousted = {{1, 0, record.epoch + 1}};
  shard().lost = true;
  set_members({filling(3, 0), filling(4, 0)});
  publish();
  TestOwner owner = owner_at(3);
  const std::uint64_t end = write_until_refused(
      owner, true, [](std::uint64_t number) { return Change{long_key(number), std::nullopt}; });
  EXPECT_TRUE(copy_report(3).is_out_of_room);
  shard().ousted.clear();
  publish();
  EXPECT_EQ(owner.write(end + 500, {{"k", "v"}}, end + 499), DataStatus::kOk);
  EXPECT_EQ(tombstones(3), 0U);
  EXPECT_EQ(copy_report(3), protocol::CopyReport{});
}

TEST_F(Bound, ADestroyedHeapLeavesOnlyItsRecord) {
  const std::uint64_t before = budget().held_bytes();
  ++record.heap;
  record.shards.resize(256, shard());
  publish();
  const protocol::HeapRecord late = record;
  record.removed = true;
  record.shards.clear();
  publish();
  server(1).replica.on_control(protocol::RecordUpdate{late});
  EXPECT_EQ(std::get<protocol::RecordUpdate>(server(1).told.back()).record, record);
  EXPECT_LT(budget().held_bytes(), before + (4 * kKiB));
}

TEST_F(Bound, OpeningHeapsAddsNothingToWhatAServerCountsAsUsed) {
  constexpr protocol::HeapId kHeaps = 30;
  const MemoryBudget::Charge others =
      budget().charge_lasting(((budget().plan().held_bytes - kCapacityBytes) / 2) + kMiB);
  for (record.heap = kHeap + 1; record.heap < kHeap + kHeaps; ++record.heap) publish();
  const std::uint64_t closed_bytes = used_bytes(1);

  std::vector<MemoryBudget::Charge> connections;
  for (record.heap = kHeap; record.heap < kHeap + kHeaps; ++record.heap) {
    connections.push_back(budget().charge_lasting(kConnectionBytes));
    owner_at(1);
  }
  EXPECT_GT(closed_bytes, 0U);
  EXPECT_EQ(used_bytes(1), closed_bytes);
}

TEST_F(Bound, CreditThatIsSpentStaysWithinTheAllowanceBesideOverhead) {
  constexpr std::uint64_t kLimit = kCapacityBytes * 7 / 8;
  server(1).replica.on_control(protocol::Allowance{kLimit});
  const MemoryBudget::Charge connections =
      budget().charge_lasting(((budget().plan().held_bytes - kCapacityBytes) / 2) + kMiB);
  TestOwner owner = owner_at(1);
  std::uint64_t credit = 0;
  for (std::uint64_t needed = kLimit; credit < needed; needed -= kKiB) {
    credit = owner.ask_for<protocol::CreditGrant>(protocol::AskCredit{needed, needed})
                 .balance.credit_bytes;
  }
  // As if it were spent on objects that take exactly their footprint.
  const MemoryBudget::Charge objects = budget().charge_lasting(credit);
  server(1).holdings.find(kHeap)->book_writes(1, static_cast<std::int64_t>(credit));
  EXPECT_LE(used_bytes(1), kLimit);
  EXPECT_GT(used_bytes(1), kLimit - (4 * kKiB));
}

TEST_F(Bound, AFullServerOverwritesALargeObjectButDoesNotGrowIt) {
  TestOwner owner = owner_at(1);
  owner.write(1, {{"k", patterned(1, 4 * kMiB)}});
  const MemoryBudget::Charge rest = leave_room(kMiB / 2);
  owner.write(protocol::seen_note(2), {});
  EXPECT_EQ(owner.write(2, {{"k", patterned(2, 4 * kMiB)}}), DataStatus::kOk);
  EXPECT_EQ(owner.write(3, {{"k", patterned(3, 5 * kMiB)}}), DataStatus::kNoSpace);
  EXPECT_EQ(owner.write(3, {{"other", patterned(3, kMiB)}}), DataStatus::kNoSpace);
  EXPECT_TRUE(owner.read("k") == patterned(2, 4 * kMiB));
}

TEST_F(Bound, AFullServerCanTakeBackTheOverwriteOfAnOwnerThatSendsNoNotes) {
  TestOwner owner = owner_at(1);
  owner.write(1, {{"k", patterned(1, 4 * kMiB)}});
  const MemoryBudget::Charge rest = leave_room(kMiB / 2);
  ASSERT_EQ(owner.write(2, {{"k", patterned(2, 4 * kMiB)}}, 1), DataStatus::kHeld);
  shard().ousted = {{1, 0, record.epoch + 1}};
  shard().ousted[0].phase = protocol::CopyPhase::kRollingBack;
  shard().ousted[0].cutoff = {1, 1};
  set_members({{2}, filling(3, 2)});
  publish({1});
  EXPECT_EQ(server(1).holdings.find(kHeap)->shard(0).rollback(), Rollback::kWhole);
}

TEST_F(Bound, ARefusedWriteCountsAsUsedUntilItIsTakenOrItsOwnerGoes) {
  TestOwner owner = owner_at(1);
  const std::uint64_t each = protocol::footprint(1, 5 * kMiB);
  EXPECT_EQ(owner.write(1, {{"a", patterned(1, 5 * kMiB)}}), DataStatus::kOk);
  EXPECT_EQ(owner.write(2, {{"b", patterned(2, 5 * kMiB)}}), DataStatus::kNoSpace);
  EXPECT_EQ(used_bytes(1), 2 * each);
  EXPECT_FALSE(server(1).holdings.ledger().has_room_to_repair());
  EXPECT_EQ(owner.write(3, {{"a", std::nullopt}}), DataStatus::kKept);
  EXPECT_EQ(owner.write(2, {{"b", patterned(2, 5 * kMiB)}}), DataStatus::kOk);
  EXPECT_EQ(used_bytes(1), each);
  EXPECT_EQ(owner.write(4, {{"c", patterned(3, 5 * kMiB)}}, 3), DataStatus::kNoSpace);
  owner.hang_up();
  EXPECT_EQ(used_bytes(1), each);
}

TEST_F(Bound, ARepairWaitsForRoomForALargeObject) {
  owner_at(1).write(1, {{"k", patterned(1, 6 * kMiB)}}, 0);
  std::optional<MemoryBudget::Charge> rest = leave_room(5 * kMiB, 3);
  set_members({{1}, filling(3, 1)});
  publish();
  run_for(std::chrono::milliseconds(200));
  EXPECT_GE(budget(3).room_to_hold(), 0);
  EXPECT_NE(fill_state(3), protocol::FillState::kDone);
  rest.reset();
  run_for(std::chrono::milliseconds(200));
  EXPECT_EQ(fill_state(3), protocol::FillState::kDone);
}

TEST_F(Bound, LongRequestsAreRefusedWhileThereIsNoMemoryForThem) {
  TestOwner owner = owner_at(1);
  owner.write(1, {{"k", patterned(1, 6 * kMiB)}});
  const std::string arguments = protocol::encode(agents::SliceArguments{0, 6 * kMiB});
  const protocol::CallAgent call{0, kContainer, agents::kSliceAgent, arguments, {"k"}};
  {
    const MemoryBudget::Charge rest = leave_room(0);
    {
      const MemoryBudget::Charge buffers = budget().charge(6 * kMiB);
      EXPECT_EQ(owner.status_of(call), DataStatus::kNoSpace);
    }
    EXPECT_EQ(owner.status_of(protocol::Scan{0, kContainer}), DataStatus::kOk);
    const MemoryBudget::Charge buffers =
        budget().charge(budget().plan().counted_bytes - budget().held_bytes());
    EXPECT_EQ(owner.status_of(protocol::Scan{0, kContainer}), DataStatus::kNoSpace);
    EXPECT_EQ(owner.status_of(protocol::Read{0, kContainer, "k"}), DataStatus::kNoSpace);
    EXPECT_EQ(owner.read_datagram("absent"), protocol::ReadStatus::kAbsent);
  }
  EXPECT_EQ(owner.status_of(call), DataStatus::kOk);
  EXPECT_EQ(budget().buffer_bytes(), 0U);
}

TEST(MemoryBudgetTest, SparePagesGoBackToMakeRoomAndComeAgain) {
  Store store({.capacity_bytes = 64 * kMiB});
  PagePool& pool = store.pages();
  while (pool.add_huge_page()) {
  }
  ASSERT_LE(pool.resident_bytes(), store.budget().plan().counted_bytes);
  std::vector<Page*> pages;
  while (pool.spare_bytes() != 0) pages.push_back(&pool.take());
  // No block is wholly spare.
  for (std::size_t i = 0; i < pages.size(); ++i) {
    if (i % 4 != 0) pool.give_back(*pages[i]);
  }
  {
    const auto buffer = store.budget().try_charge(64 * kMiB);
    ASSERT_TRUE(buffer);
    EXPECT_LE(pool.resident_bytes() + (64 * kMiB), store.budget().plan().counted_bytes);
    EXPECT_EQ(resident_bytes(pool.base(), kGiB), pool.resident_bytes());
    EXPECT_FALSE(store.budget().try_charge(64 * kMiB));
  }
  std::set<Page*> again;
  for (std::size_t i = 0; i < pages.size() * 3 / 4; ++i) again.insert(&pool.take());
  for (std::size_t i = 0; i < pages.size(); ++i) EXPECT_EQ(again.contains(pages[i]), i % 4 != 0);
  EXPECT_EQ(pool.resident_bytes(), pool.taken_bytes());
}

TEST(MemoryBudgetTest, LargeBuffersLeaveRoomForTheFirstInLineAndForSmallOnes) {
  Store store({.capacity_bytes = 64 * kMiB});
  MemoryBudget& budget = store.budget();
  const MemoryBudget::Charge full = budget.charge_lasting(budget.room_to_hold());
  auto first = budget.try_charge(10 * kMiB);
  const MemoryBudget::Turn hopeless(budget, 100 * kMiB);
  MemoryBudget::Turn largest(budget, 66 * kMiB);
  EXPECT_FALSE(largest.try_charge());
  EXPECT_FALSE(budget.try_charge(10 * kMiB));
  first.reset();
  const auto granted = largest.try_charge();
  EXPECT_TRUE(granted);
  EXPECT_TRUE(budget.try_charge(kMiB));
}

TEST(ReplyFrameTest, KeepsAValueThatIsOverwrittenAndCopiesLittleOfIt) {
  TestTable stored;
  const std::string old = patterned(1, (3 * kMiB) + 12'345);
  stored.put("k", old);
  std::optional<ReplyFrame> frame(std::in_place, "head");
  frame->append_value(stored.store.pages(), *stored.table->find(stored.table->hash_of("k"), "k"));
  frame->bytes() += "tail";
  EXPECT_LT(frame->own_bytes(), kPageBytes);
  for (std::uint64_t seed = 2; seed < 5; ++seed) stored.put("k", patterned(seed, old.size()));
  stored.erase("k");
  EXPECT_TRUE(std::move(*frame).joined() == "head" + old + "tail");
  EXPECT_GT(stored.store.pages().taken_bytes(), 3 * kMiB);
  frame.reset();
  EXPECT_LT(stored.store.pages().taken_bytes(), kMiB);
}

TEST(MachineMemoryTest, ACapacityMustFitWithItsMargin) {
  const MachineMemory memory{kGiB * 11 / 10, "its limit", kGiB};
  EXPECT_EQ(memory.choose_capacity(kGiB, 4), kGiB);
  EXPECT_THAT([&] { memory.choose_capacity(kGiB + (10 * kMiB), 1); },
              testing::ThrowsMessage<InvalidArgument>(testing::HasSubstr("at most 1026MiB")));
  EXPECT_THROW(memory.choose_capacity(kGiB, 5), InvalidArgument);
  EXPECT_EQ(memory.choose_capacity(0, 1), 860 * kMiB);
  EXPECT_THROW((MachineMemory{kGiB, "", 64 * kMiB}.choose_capacity(0, 1)), InvalidArgument);
  for (std::uint64_t bytes = 200 * kMiB; bytes < 8192 * kGiB; bytes += bytes / 3) {
    EXPECT_LE(MemoryPlan::of(capacity_within(bytes, 8), 8).bound_bytes, bytes);
    EXPECT_GT(MemoryPlan::of(capacity_within(bytes, 8) + (2 * kMiB), 8).bound_bytes, bytes);
  }
}

TEST(MachineMemoryTest, TheLimitIsTheLeastOfTheRamAndTheCgroups) {
  const cluster::ScratchFolder root;
  const auto write = [&](const char* name, const std::string& text) {
    std::filesystem::create_directories((root.path() / name).parent_path());
    std::ofstream(root.path() / name) << text;
  };
  write("proc/meminfo", "MemTotal: 4096 kB\nHugePages_Total: 0\nMemAvailable: 3000 kB\n");
  EXPECT_EQ(MachineMemory::read(root.path()).limit_bytes, 4 * kMiB);
  EXPECT_EQ(MachineMemory::read(root.path()).free_bytes, 3000 * kKiB);
  write("proc/thread-self/cgroup", "0::/outer/inner\n");
  write("proc/thread-self/mountinfo", "30 24 0:26 / /cg rw - cgroup2 cgroup2 rw\n");
  write("cg/outer/memory.max", "2000000\n");
  write("cg/outer/memory.stat", "anon 500000\n");
  write("cg/outer/inner/memory.max", "max\n");
  EXPECT_EQ(MachineMemory::read(root.path()).limit_bytes, 2'000'000U);
  EXPECT_EQ(MachineMemory::read(root.path()).free_bytes, 1'500'000U);
}

}  // namespace
}  // namespace farheap::server
