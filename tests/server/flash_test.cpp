// Values on flash: who reads them, what a bad drive does, what spills, and what it costs.
#include <gmock/gmock.h>

#include <random>

#include "cluster/scratch.hpp"
#include "protocol/checksum.hpp"
#include "server/replica_fixture.hpp"
#include "server/server_flash.hpp"

namespace farheap::server {
namespace {

using namespace std::chrono_literals;
using protocol::DataStatus;

class Flash : public ReplicaTest {
 protected:
  explicit Flash(const TestFlash& flash = {}) : ReplicaTest(flash) {}

  /// Saves the keys from `first` on, on both members, and lets them spill.
  void save(std::size_t first, std::size_t count, std::size_t value_bytes) {
    for (std::size_t key = first; key < first + count; key += 100) {
      std::vector<Change> changes;
      for (std::size_t each = key; each < std::min(key + 100, first + count); ++each)
        changes.push_back(change_of(each, value_bytes));
      save(changes);
    }
  }
  void save(const std::vector<Change>& changes) {
    for (TestOwner* owner : {&first_, &second_}) {
      ASSERT_THAT(owner->write(next_, changes), testing::AnyOf(DataStatus::kOk, DataStatus::kKept));
      ASSERT_EQ(owner->write(0, {}, next_ + changes.size() - 1), DataStatus::kOk);
    }
    next_ += changes.size();
    run_for(20ms);
  }
  Change change_of(std::size_t key, std::size_t value_bytes) {
    std::string& value = model_[std::to_string(key)] = std::to_string(++values_);
    value.resize(value_bytes, static_cast<char>(values_));
    return {std::to_string(key), value};
  }
  void expect_all(TestOwner& owner) {
    for (const auto& [key, value] : model_) ASSERT_EQ(owner.read(key), value) << key;
  }
  protocol::FlashReport report(protocol::ServerId id) {
    return server(id).holdings.flash_report().value();
  }
  const Object& stored(const std::string& key) {
    const Table& table = *server(1).holdings.find(kHeap)->shard(0).held()->find(kContainer);
    return *table.find(table.hash_of(key), key);
  }
  Lane& lane() { return server(1).holdings.store().lane(0); }
  bool is_failing() { return server(1).holdings.store().flash()->is_failing(); }
  /// Reads a value that the drive does not give. That must be refused, or else come as corrupt.
  bool is_refused(const std::string& key) {
    const auto reply = first_.ask(protocol::Read{0, kContainer, key});
    if (const auto* refusal = std::get_if<protocol::Refusal>(&reply)) {
      EXPECT_EQ(refusal->status, DataStatus::kNotServed) << key;
      return true;
    }
    const auto object = std::get<protocol::ReadResult>(reply).object.value();
    EXPECT_NE(object.checksum, protocol::object_checksum(kHeap, kContainer, key, object.value))
        << key;
    return false;
  }
  /// Reads one value after another, until the server stops blaming the values.
  void fail_drive() {
    server(1).flash->fails_reads = true;
    for (const auto& [key, value] : model_) {
      if (is_refused(key)) return;
    }
    FAIL() << "it has given every value as corrupt";
  }
  /// Server 3 takes the place of server 2, which has died.
  void begin_repair() {
    set_members({{1}, filling(3, 1)});
    publish();
  }
  void end_repair() {
    ASSERT_EQ(fill_state(3), protocol::FillState::kDone);
    set_members({{1}, {3}});
    publish();
  }
  void damage_each(std::size_t step, std::size_t end_key) {
    for (std::size_t key = 0; key < end_key; key += step)
      ++server(1).flash->value_of(stored(std::to_string(key)))[100];
  }
  /// Asks for every value once, and then lets the reads end.
  void read_all(Access access) {
    for (const auto& [key, value] : model_) lane().read_record(stored(key), access);
    lane().flash()->reader.poll();
  }
  bool reads_sound(const std::string& key) { return reads_sound(first_, key); }
  static bool reads_sound(TestOwner& owner, const std::string& key) {
    const auto object =
        owner.ask_for<protocol::ReadResult>(protocol::Read{0, kContainer, key}).object.value();
    return object.checksum == protocol::object_checksum(kHeap, kContainer, key, object.value);
  }

  TestOwner first_ = owner_at(1);
  TestOwner second_ = owner_at(2);
  std::map<std::string, std::string> model_;
  std::uint64_t next_ = 1;
  std::uint64_t values_ = 0;
};

TEST_F(Flash, ReadsAndScansValuesOfEverySize) {
  std::size_t key = 0;
  std::size_t bytes = 0;
  for (const std::size_t size : {1, 64, 256, 2016, 2100, 4095, 4096, 30'000, 65'536}) {
    save(std::exchange(key, key + 10), 10, size);
    bytes += 10 * size;
  }
  EXPECT_EQ(report(1).spilled_bytes, bytes);
  expect_all(first_);
  EXPECT_EQ(first_.read_datagram("25"), protocol::ReadStatus::kFound);
  EXPECT_EQ(first_.read_datagram("85"), protocol::ReadStatus::kUseStream);
  std::map<std::string, std::string> scanned;
  for (std::optional<std::uint64_t> from = 0; from;) {
    const auto page = first_.ask_for<protocol::ScanResult>(protocol::Scan{0, kContainer, *from});
    for (const auto& item : page.items) EXPECT_TRUE(scanned.emplace(item.key, item.value).second);
    from = page.next_hash;
  }
  EXPECT_EQ(scanned, model_);
}

TEST_F(Flash, ErasingCountingAndListingKeysReadNothing) {
  save(0, 100, 256);
  save({{"7", std::nullopt}});
  EXPECT_EQ(first_.read("7"), std::nullopt);
  EXPECT_EQ(first_.ask_for<protocol::CountResult>(protocol::Count{0, kContainer}).objects, 99U);
  EXPECT_FALSE(
      first_.ask_for<protocol::ScanResult>(protocol::Scan{0, kContainer, 0, true}).items.empty());
  EXPECT_EQ(report(1).reads, 0U);
}

TEST_F(Flash, OnlyASavedValueSpills) {
  ASSERT_EQ(first_.write(1, {change_of(1, 256)}), DataStatus::kOk);
  run_for(1s);
  EXPECT_EQ(report(1).written_bytes, 0U);
  ASSERT_EQ(first_.write(0, {}, 1), DataStatus::kOk);
  run_for(1s);
  EXPECT_EQ(report(1).spilled_bytes, 256U);
}

TEST_F(Flash, AFailedWriteLosesNothing) {
  server(1).flash->fails_writes = true;
  save(0, 100, 256);
  EXPECT_EQ(report(1).spilled_bytes, 0U);
  server(1).flash->fails_writes = false;
  run_for(1s);
  EXPECT_EQ(report(1).spilled_bytes, 100U * 256);
  expect_all(first_);
}

TEST_F(Flash, AnEarlierRecordOfTheSameKeyDoesNotPass) {
  save(1, 1, 256);
  const auto record_of = [this] {
    return server(1).flash->value_of(stored("1")).data() - sizeof(RecordHead);
  };
  const std::string earlier(record_of(), record_bytes(256));
  save(1, 1, 256);
  earlier.copy(record_of(), earlier.size());
  EXPECT_FALSE(reads_sound("1"));
}

TEST_F(Flash, TheScrubberMendsADamagedRecord) {
  save(0, 10, 256);
  ++server(1).flash->value_of(stored("3"))[100];
  run_for(130s);
  EXPECT_EQ(server(1).holdings.total(&WorkerCounts::scrub_finds), 1U);
  expect_all(first_);
}

TEST_F(Flash, AValueComesBackOnceTheDriveGivesIt) {
  save(0, 10, 256);
  server(1).flash->fails_reads = true;
  for (int i = 0; i < 500; ++i) ASSERT_FALSE(reads_sound("3"));
  EXPECT_FALSE(is_failing());
  server(1).flash->fails_reads = false;
  run_for(1s);
  expect_all(first_);
}

TEST_F(Flash, ADriveThatGivesNothingIsReportedForAsLongAsThatLasts) {
  save(0, 50, 40'000);
  fail_drive();
  run_for(1s);
  EXPECT_FALSE(report(1).has_failed);
  run_for(5s);
  EXPECT_TRUE(report(1).has_failed);
  server(1).flash->fails_reads = false;
  run_for(3s);
  EXPECT_FALSE(report(1).has_failed);
  expect_all(first_);
}

TEST_F(Flash, ADriveThatFailsEveryOtherReadIsFailing) {
  save(0, 80, 40'000);
  for (int key = 0; key < 80; ++key) {
    server(1).flash->fails_reads = key % 2 != 0;
    first_.status_of(protocol::Read{0, kContainer, std::to_string(key)});
  }
  EXPECT_TRUE(is_failing());
}

TEST_F(Flash, NothingSpillsToADriveThatCannotBeRead) {
  save(0, 50, 40'000);
  fail_drive();
  save(50, 10, 256);
  run_for(1s);
  EXPECT_EQ(report(1).spilled_bytes, 50U * 40'000);
}

TEST_F(Flash, ARepairWaitsForADriveThatGivesNothing) {
  save(0, 50, 40'000);
  fail_drive();
  begin_repair();
  run_for(40s);
  EXPECT_NE(fill_state(3), protocol::FillState::kDone);
  server(1).flash->fails_reads = false;
  run_for(5s);
  end_repair();
  TestOwner third = owner_at(3);
  expect_all(third);
}

TEST_F(Flash, ARepairAsksAgainForWhatAPageDidNotGive) {
  save(0, 100, 1000);
  server(1).flash->bad_place = stored("50").record().value().place;
  begin_repair();
  run_for(10s);
  EXPECT_EQ(fill_state(3), protocol::FillState::kRunning);
  server(1).flash->bad_place.reset();
  run_for(3s);
  end_repair();
  TestOwner third = owner_at(3);
  expect_all(third);
}

TEST_F(Flash, APageThatStaysBadCostsARepairOnlyItsOwnValues) {
  save(0, 100, 1000);
  server(1).flash->bad_place = stored("50").record().value().place;
  begin_repair();
  run_for(25s);
  end_repair();
  TestOwner third = owner_at(3);
  const auto is_lost = [&](const auto& entry) { return !reads_sound(third, entry.first); };
  EXPECT_THAT(std::ranges::count_if(model_, is_lost),
              testing::AllOf(testing::Gt(0), testing::Le(6)));
}

TEST_F(Flash, ScatteredDamageIsNoFailedDriveThoughItIsWalkedAgain) {
  save(0, 1000, 2000);
  damage_each(10, 1000);
  for (int round = 0; round < 20; ++round) read_all(Access::kInWalk);
  EXPECT_EQ(lane().flash()->unreadable_values.get(), 100);
  EXPECT_FALSE(is_failing());
}

// They are read again, so their failures all come after the others' answers.
TEST_F(Flash, NorWhenTheDamagedValuesOfABatchEndLast) {
  save(0, 200, 15'000);
  damage_each(3, 200);
  for (int round = 0; round < 4; ++round) read_all(Access::kAlone);
  EXPECT_EQ(lane().flash()->unreadable_values.get(), 67);
  EXPECT_FALSE(is_failing());
}

TEST_F(Flash, NorWhenOnlyTheDamagedValuesAreAskedForAgain) {
  save(0, 100, 40'000);
  damage_each(2, 100);
  server(2).paused = true;  // So nothing is mended.
  for (int key = 0; key < 100; ++key) ASSERT_EQ(reads_sound(std::to_string(key)), key % 2 != 0);
  lane().flash()->reader.forget();
  for (int key = 0; key < 100; key += 2) ASSERT_FALSE(reads_sound(std::to_string(key)));
  EXPECT_FALSE(is_failing());
}

TEST_F(Flash, AValueThatWasReadEarlierDoesNotVouchForTheDrive) {
  save(0, 50, 40'000);
  ASSERT_TRUE(reads_sound("0"));
  server(1).flash->fails_reads = true;
  for (int key = 1; key < 50; ++key) {
    is_refused(std::to_string(key));
    ASSERT_TRUE(reads_sound("0"));
  }
  EXPECT_TRUE(is_failing());
}

TEST_F(Flash, AWriteThatSucceedsExcusesNoFailedRead) {
  save(0, 50, 40'000);
  server(1).flash->fails_reads = true;
  for (int key = 1; key < 50; ++key) {
    is_refused(std::to_string(key));
    save(0, 1, 256);
  }
  EXPECT_TRUE(is_failing());
}

TEST_F(Flash, FailedWritesSayNothingAgainstWhatHasSpilled) {
  save(0, 10, 256);
  server(1).flash->fails_writes = true;
  save(10, 100, 40'000);
  for (int seconds = 0; seconds < 8; ++seconds) step(1s);
  EXPECT_FALSE(is_failing());
  expect_all(first_);
}

TEST_F(Flash, AReadThatHangsIsReportedAndCountedAsAnError) {
  save(0, 10, 256);
  server(1).flash->hangs = true;
  lane().read_record(stored("3"), Access::kAlone);
  run_for(3s);
  EXPECT_FALSE(report(1).has_failed);
  run_for(3s);
  EXPECT_TRUE(report(1).has_failed);
  EXPECT_EQ(lane().flash()->reader.errors(), 1U);
  server(1).replica.on_control(protocol::WantDigest{kHeap, 0});
  server(1).work();
  EXPECT_FALSE(std::get<protocol::Digest>(server(1).told.back()).steady);
  server(1).flash->hangs = false;
  run_for(1s);
  EXPECT_FALSE(report(1).has_failed);
}

TEST_F(Flash, ADriveThatHangsSendsReadersToTheOtherCopyAndHoldsUpNoWrite) {
  save(0, 10, 256);
  server(1).flash->hangs = true;
  EXPECT_EQ(first_.status_of(protocol::Read{0, kContainer, "3"}), DataStatus::kNotServed);
  EXPECT_EQ(first_.read_datagram("4"), protocol::ReadStatus::kNotServed);
  EXPECT_EQ(first_.status_of(protocol::Scan{0, kContainer}), DataStatus::kNotServed);
  save(5, 10, 256);
  server(1).flash->hangs = false;
  expect_all(first_);
}

TEST_F(Flash, ARepairAsksForLittleAtATimeOnlyWhileMissesWaitForTheDrive) {
  save(0, 1000, 3000);
  const auto reads_for_a_pull = [this](protocol::ServerId puller) {
    server(1).flash->hangs = true;
    const std::uint64_t before = report(1).reads;
    set_members({{1}, filling(puller, 1)});
    publish();
    for (int i = 0; i < 8; ++i) step(1ms);
    const std::uint64_t reads = report(1).reads - before;
    server(1).flash->hangs = false;
    run_for(30s);
    EXPECT_EQ(fill_state(puller), protocol::FillState::kDone);
    lane().flash()->reader.forget();
    return reads;
  };
  EXPECT_GT(reads_for_a_pull(3), 2U);
  ASSERT_EQ(first_.read_datagram("0"), protocol::ReadStatus::kFound);
  EXPECT_THAT(reads_for_a_pull(4), testing::AnyOf(1U, 2U));
}

TEST_F(Flash, ValuesSpillInOneSmallBatchAtATimeWhileMissesWaitForTheDrive) {
  server(1).holdings.store().flash()->note_miss(Instant() + 24h);
  server(1).flash->hangs = server(2).flash->hangs = true;
  save(0, 100, 10'000);
  run_for(1s);
  EXPECT_GT(report(1).written_bytes, 0U);
  EXPECT_LE(report(1).written_bytes, 32 * kKiB);
  EXPECT_GT(report(2).written_bytes, 512 * kKiB);
  server(1).flash->hangs = server(2).flash->hangs = false;
  run_for(1s);
  EXPECT_EQ(report(1).spilled_bytes, 100U * 10'000);
  expect_all(first_);
}

TEST_F(Flash, OverwritesWriteUnderTwoBytesForEachAndStayWithinTheFile) {
  constexpr std::size_t kKeys = 16'000;
  constexpr std::size_t kBatch = 1000;
  save(0, kKeys, 256);
  const std::uint64_t before = report(1).written_bytes;
  std::mt19937 random(1);
  for (std::size_t done = 0; done < 8 * kKeys; done += kBatch) {
    std::vector<Change> changes;
    while (changes.size() < kBatch) changes.push_back(change_of(random() % kKeys, 256));
    save(changes);
  }
  EXPECT_EQ(report(1).spilled_bytes, kKeys * 256);
  EXPECT_LT(report(1).written_bytes - before, 2 * 8 * kKeys * 256);
  const FlashSpace& space = *server(1).holdings.store().flash();
  EXPECT_LT(space.bytes() - space.free_bytes(), kFlashBytesPerStored * kKeys * 256);
  expect_all(first_);
}

// A search found these bits: with all three flipped, the key lies in its own cell again.
TEST_F(Flash, AStubWithTwoFlippedBitsInItsKeyTakesNoOtherKey) {
  const std::string key(1000, 'k');
  save({{key, std::string(256, 'v')}});
  const Table& table = *server(1).holdings.find(kHeap)->shard(0).held()->find(kContainer);
  const HashRange range = server(1).holdings.find(kHeap)->shard(0).range();
  const auto flip = [](char* text, std::size_t bit) {
    text[bit / 8] = static_cast<char>(text[bit / 8] ^ (1 << (bit % 8)));
  };
  constexpr std::array<std::size_t, 3> kBits{0, 498, 3686};
  std::string other = key;
  for (const std::size_t bit : kBits) flip(other.data(), bit);
  ASSERT_EQ(range.cell_of(table.hash_of(other)), range.cell_of(table.hash_of(key)));
  char* const stored_key = const_cast<char*>(stored(key).key().data());  // NOLINT(*-const-cast)
  flip(stored_key, kBits[0]);
  flip(stored_key, kBits[1]);
  const auto page = first_.ask_for<protocol::ScanResult>(protocol::Scan{0, kContainer, 0, true});
  EXPECT_TRUE(page.items.empty() && page.next_hash) << "the page must end before the stray";
  EXPECT_EQ(table.find(table.hash_of(other), other), nullptr);
}

TEST_F(Flash, AStubWithACorruptKeyDoesNotOutliveItsErasure) {
  save({{"key", std::string(256, 'v')}});
  ASSERT_TRUE(stored("key").spilled());
  *const_cast<char*>(stored("key").key().data()) ^= 0x55;  // NOLINT(*-const-cast)
  save({{"key", std::nullopt}});
  run_for(1s);
  EXPECT_FALSE(first_.ask_for<protocol::ReadResult>(protocol::Read{0, kContainer, "key"}).object);
}

class FullFlash : public Flash {
 protected:
  FullFlash() : Flash({.file_bytes = kMiB}) {}
};

TEST_F(FullFlash, KeepsTheRestInMemoryAndSpillsAgainAfterErasures) {
  save(0, 200, 10'000);
  EXPECT_THAT(report(1).spilled_bytes, testing::AllOf(testing::Gt(0U), testing::Lt(kMiB)));
  expect_all(first_);
  for (std::size_t key = 0; key < 200; ++key) {
    if (key % 10 == 0) continue;
    model_.erase(std::to_string(key));
    save({{std::to_string(key), std::nullopt}});
  }
  run_for(3s);
  EXPECT_EQ(report(1).spilled_bytes, 20U * 10'000);
  expect_all(first_);
}

class ShortMemory : public Flash {
 protected:
  static constexpr std::uint64_t kMemoryBytes = 16 * kMiB;

  ShortMemory()
      : Flash({.capacity_bytes = 8 * kMemoryBytes,
               .memory_bytes = kMemoryBytes,
               .spills_everything = false}) {}

  /// Saves new keys for as long as it gets credit. Every save must be taken.
  void expect_credit_to_end_first(std::size_t value_bytes) {
    const std::uint64_t batch_bytes = 1000 * protocol::footprint(6, value_bytes);
    std::size_t keys = 0;
    while (first_.ask_for<protocol::CreditGrant>(protocol::AskCredit{batch_bytes, batch_bytes})
               .balance.credit_bytes >= batch_bytes) {
      ASSERT_NO_FATAL_FAILURE(save(std::exchange(keys, keys + 1000), 1000, value_bytes));
      ASSERT_FALSE(HasFailure());
    }
    EXPECT_GT(report(1).memory_used_bytes, kMemoryBytes * 3 / 4);
    EXPECT_GT(used_bytes(1), server(1).holdings.capacity_bytes() * 9 / 10);
  }
  /// A second heap, which has its preferred copy on server 2.
  void add_mirror_heap(std::size_t count, std::size_t value_bytes) {
    record.heap = kHeap + 1;
    set_members({{2}, {1}});
    publish();
    TestOwner owner = owner_at(1);
    for (std::size_t key = 1; key <= count; ++key) {
      ASSERT_EQ(owner.write(key, {{std::to_string(key), std::string(value_bytes, 'm')}}, key - 1),
                DataStatus::kOk);
    }
    run_for(2s);
  }
  std::uint64_t stubs(protocol::HeapId heap) {
    return server(1).holdings.find(heap)->shard(0).held()->find(kContainer)->residence().stubs;
  }
};

TEST_F(ShortMemory, SpareMemoryWritesNothing) {
  save(0, 1000, 10'000);
  run_for(2s);
  EXPECT_EQ(report(1).written_bytes + report(2).written_bytes, 0U);
}

TEST_F(ShortMemory, SecondCopiesSpillFirstAndArePromotedOncePreferred) {
  save(0, 1000, 10'000);
  add_mirror_heap(1000, 10'000);
  EXPECT_EQ(stubs(kHeap), 0U);
  EXPECT_GT(stubs(kHeap + 1), 500U);

  for (int reports = 0; reports < 2; ++reports) server(1).holdings.find(kHeap)->take_traffic();
  set_members({{1}, {2}});
  publish();
  TestOwner owner = owner_at(1);
  ASSERT_TRUE(owner.read("1"));
  run_for(5s);
  EXPECT_EQ(stubs(kHeap + 1), 0U);
  EXPECT_GT(stubs(kHeap), 500U) << "an idle heap makes way";
  expect_all(first_);
}

TEST_F(ShortMemory, HoldsFourTimesItsMemoryAndSaysThatReadsAreSlow) {
  save(0, 6400, 10'000);
  expect_all(first_);
  run_for(2s);
  EXPECT_LT(report(1).memory_used_bytes, kMemoryBytes);
  EXPECT_GT(report(1).preferred_objects, 4000U);
  EXPECT_EQ(report(2).preferred_objects, 0U);
  EXPECT_EQ(server(1).holdings.ledger().overhead_bytes(), 0U);
  const std::uint64_t written_bytes = report(1).written_bytes;
  run_for(10s);
  EXPECT_EQ(report(1).written_bytes, written_bytes) << "values go back and forth";
}

TEST_F(ShortMemory, KeysThatCannotSpillUseUpTheCreditBeforeTheMemory) {
  expect_credit_to_end_first(0);
}

TEST_F(ShortMemory, SmallValuesUseUpTheCreditBeforeTheMemory) {
#ifdef FARHEAP_SANITIZED
  GTEST_SKIP() << "a sanitizer makes it take minutes";
#endif
  expect_credit_to_end_first(40);
}

TEST_F(ShortMemory, SmallValuesSpillLastAndDoNotFillThePool) {
  constexpr std::size_t kKeys = 10'000;
  save(0, kKeys, 56);
  MemoryBudget& budget = server(1).holdings.store().budget();
  Ledger& ledger = server(1).holdings.ledger();
  const auto others = budget.charge_lasting((kMemoryBytes / 100 * 95) - budget.held_bytes());
  run_for(2s);
  EXPECT_EQ(stubs(kHeap), 0U);
  const auto more = budget.charge_lasting(budget.plan().held_bytes / 2);
  const std::uint64_t overhead_bytes = ledger.overhead_bytes();
  run_for(2s);
  EXPECT_NEAR(ledger.overhead_bytes(), overhead_bytes, 2 * kMiB) << "it had counted them as room";
  EXPECT_EQ(stubs(kHeap), kKeys);
  expect_all(first_);
}

TEST_F(ShortMemory, AnOverwriteOfAStubWaitsForMemory) {
  save(0, 10, 10'000);
  MemoryBudget& budget = server(1).holdings.store().budget();
  auto others = budget.charge_lasting(budget.plan().held_bytes);
  run_for(2s);
  ASSERT_EQ(stubs(kHeap), 10U);
  EXPECT_EQ(first_.write(next_, {change_of(1, 9000)}), DataStatus::kNoSpace);
  others = {};
  EXPECT_THAT(first_.write(next_, {change_of(1, 9000)}),
              testing::AnyOf(DataStatus::kOk, DataStatus::kKept));
}

TEST_F(ShortMemory, WhatASnapshotKeepsSpillsToo) {
  save(0, 1000, 10'000);
  const auto frozen = model_;
  TestOwner reader(*this, 1);
  reader.hello = {.server = 1, .heap = kHeap, .owner_token = protocol::kReadersToken};
  ASSERT_EQ(reader.status_of(reader.hello), DataStatus::kOk);
  reader.ask_for<protocol::Frozen>(protocol::Freeze{});
  ASSERT_EQ(reader.status_of(protocol::Thaw{}), DataStatus::kOk);
  save(0, 1000, 10'000);
  const auto others = server(1).holdings.store().budget().charge_lasting(kMemoryBytes);
  run_for(2s);
  EXPECT_EQ(report(1).spilled_bytes, 2U * 1000 * 10'000);
  std::map<std::string, std::string> scanned;
  for (std::optional<std::uint64_t> from = 0; from;) {
    const auto page = reader.ask_for<protocol::ScanResult>(protocol::Scan{0, kContainer, *from});
    for (const auto& item : page.items) scanned.emplace(item.key, item.value);
    from = page.next_hash;
  }
  EXPECT_TRUE(scanned == frozen);
}

TEST_F(ShortMemory, CreditThatSpilledValuesGiveBackBuysNoMoreThanTheMemoryHolds) {
  constexpr std::size_t kRounds = 70;
  constexpr std::size_t kErasedForEach = 22;
  constexpr std::uint64_t kPrice = protocol::footprint(4, kMostSpilledBytes + 1);
  save(0, kRounds * kErasedForEach, 50'000);
  first_.ask_for<protocol::CreditGrant>(protocol::AskCredit{kPrice, kPrice});
  std::size_t round = 0;
  for (; round < kRounds && !HasFailure(); ++round) {
    std::vector<Change> erasures;
    for (std::size_t key = 0; key < kErasedForEach; ++key)
      erasures.push_back({std::to_string((round * kErasedForEach) + key), std::nullopt});
    save(erasures);
    if (first_.balance.credit_bytes < kPrice) break;
    ASSERT_THAT(first_.write(next_, {change_of(round, kMostSpilledBytes + 1)}, next_ - 1),
                testing::AnyOf(DataStatus::kOk, DataStatus::kKept));
    ++next_;
  }
  EXPECT_GT(round, 10U);
  EXPECT_LT(round, kRounds);
}

TEST(ServerFlash, TakesTheLargestValueHoweverManyWorkersShareIt) {
  const cluster::ScratchFolder folder;
  ServerFlash flash;
  const FlashSpace space(flash.open(
      {.capacity_bytes = 4 * kMiB, .workers = 2, .flash_file = folder.path() / "flash"}, kMiB));
  EXPECT_TRUE(space.takes(kMostSpilledBytes));
}

TEST_F(ShortMemory, WhileItsDriveTakesNoWritesAServerIsAsFullAsItsMemory) {
  const std::uint64_t capacity_bytes = server(1).holdings.capacity_bytes();
  server(1).flash->hangs = true;
  save(0, 5000, 10'000);
  EXPECT_LT(used_bytes(1), capacity_bytes / 2);
  run_for(6s);
  EXPECT_GT(used_bytes(1), capacity_bytes * 9 / 10);
  server(1).flash->hangs = false;
  run_for(1s);
  EXPECT_LT(used_bytes(1), capacity_bytes / 2);
  expect_all(first_);
}

TEST_F(ShortMemory, AndWhileEveryWriteFails) {
  const std::uint64_t capacity_bytes = server(1).holdings.capacity_bytes();
  server(1).flash->hangs = server(1).flash->fails_writes = true;
  save(0, 5000, 10'000);
  server(1).flash->hangs = false;
  for (int seconds = 0; seconds < 2; ++seconds) step(1s);
  EXPECT_LT(used_bytes(1), capacity_bytes / 2);
  for (int seconds = 0; seconds < 6; ++seconds) step(1s);
  EXPECT_GT(used_bytes(1), capacity_bytes * 9 / 10);
  server(1).flash->fails_writes = false;
  run_for(1s);
  EXPECT_LT(used_bytes(1), capacity_bytes / 2);
  expect_all(first_);
}

TEST(Stub, KeepsAFarPlaceInThirtyTwoBytesAndSeesItsFlippedBits) {
  MemoryFlash device(16 * kGiB);
  Store store({.capacity_bytes = kMiB, .flash = {&device, kMiB}});
  FlashSpace::Place block = 0;
  while (block < 12 * kGiB) block = store.flash()->open_block(false).value();
  for (const std::uint32_t bytes : {256U, 4095U, 4096U, 1U << 20}) {
    const RecordName name{block + 72, bytes, {Object::kMaxOwnerEpoch, Object::kMaxNumber}};
    Object* stub = Object::make_stub(store.lane(0), 0, "8 B key.", name);
    EXPECT_EQ(stub->slot_bytes(), bytes < 4096 ? 32U : 34U);
    EXPECT_EQ(stub->key(), "8 B key.");
    EXPECT_EQ(stub->value_bytes(), bytes);
    EXPECT_EQ(stub->version(), name.version);
    EXPECT_FALSE(stub->erased());
    for (std::size_t bit = 8 * sizeof(Slot); bit < 8 * sizeof(Object); ++bit) {
      char& byte = reinterpret_cast<char*>(stub)[bit / 8];
      byte = static_cast<char>(byte ^ (1 << (bit % 8)));
      if (const auto record = stub->record()) {
        EXPECT_EQ(record->place, name.place) << bit;
      }
      byte = static_cast<char>(byte ^ (1 << (bit % 8)));
    }
    EXPECT_EQ(stub->record().value().place, name.place);
  }
}

}  // namespace
}  // namespace farheap::server
