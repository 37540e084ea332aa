// What a server with a disk says, and when, and what it knows after a power cut.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/units.hpp"
#include "disk/lone_replica.hpp"
#include "farheap/errors.hpp"
#include "protocol/checksum.hpp"
#include "sim/world/simulated_disk.hpp"

namespace farheap::server {
namespace {

using testing::ElementsAre;
using testing::Key;
using testing::StartsWith;

class ArchiveTest : public testing::Test {
 protected:
  ArchiveTest() {
    initialise_disk(disk, kLoneIdentity);
    server = std::make_unique<LoneReplica>(&disk);
    server->take(script.publish());
    server->settle();
  }

  void put(protocol::ShardIndex shard, std::uint64_t key, const std::string& value) {
    server->take(script.write(shard, {{1, script.key(shard, key), value}}));
  }

  void cut_power() {
    server.reset();
    disk.cut_power();
    server = std::make_unique<LoneReplica>(&disk);
  }

  /// Writes to shard 1 until the log has been cut beyond all that it now holds.
  void outlive_the_log() {
    const auto is_segment = [](const auto& file) { return file.first.starts_with("log"); };
    const auto files = disk.list();
    const std::string segment = std::find_if(files.rbegin(), files.rend(), is_segment)->first;
    while (disk.list().contains(segment)) {
      script.save(1);
      put(1, 0, std::string(8 * kKiB, 'x'));
      server->settle();
    }
  }

  /// From the log, and then from a checkpoint.
  void expect_shard_0_to_come_back() {
    server->settle();
    const auto before = server->describe(0);
    cut_power();
    EXPECT_EQ(server->describe(0), before);
    outlive_the_log();
    cut_power();
    EXPECT_EQ(server->describe(0), before);
  }

  /// Of shard 0, with much of container 1 left to write.
  void begin_checkpoint() {
    while (!server->archive->log().wants_checkpoint()) {
      for (std::uint64_t key = 0; key < 100; ++key) put(0, key, std::string(8 * kKiB, 'x'));
      disk.finish();
      server->work(0);
    }
    server->work(1);
  }

  void cut_power_after_checkpoint() {
    const auto is_of_shard_0 = [](const auto& file) {
      const auto name = disk_format::CheckpointName::parse(file.first);
      return name && name->copy.shard == 0;
    };
    while (std::ranges::none_of(disk.list(), is_of_shard_0)) {
      server->work(1);
      disk.finish();
    }
    cut_power();
  }

  void flip_bit_in(std::string_view text) {
    server.reset();
    sim::SimulatedDisk::Image image = disk.image();
    for (auto& [name, bytes] : image) {
      if (const std::size_t at = bytes.find(text); at != std::string::npos) bytes[at] ^= 1;
    }
    disk.restore(image);
    cut_power();
  }

  ContainerWrite write_of(const std::string& key, std::string_view value,
                          std::uint64_t number) const {
    const std::uint64_t hash =
        protocol::key_hash(protocol::container_seed(script.record.heap, 1), key);
    return {1, {hash, key, value, {1, number}, protocol::object_checksum(hash, value)}};
  }
  Lane& lane() const { return server->holdings.store().lane(0); }
  std::uint64_t generation() const { return server->copy(0).progress().generation; }

  Script script{2};
  sim::SimulatedDisk disk;
  std::unique_ptr<LoneReplica> server;
};

TEST_F(ArchiveTest, ALogThatHasOutrunItsCheckpointsWaitsForThem) {
  for (int round = 0; round < 40; ++round) {
    script.save(0);
    for (std::uint64_t key = 0; key < 128; ++key) put(0, key, std::string(8 * kKiB, 'x'));
    server->archive->log().sync_through(server->archive->log().last());
    disk.finish();
  }
  bool has_waited = false;
  for (int turn = 0; turn < 10; ++turn, disk.finish()) {
    server->work();
    has_waited |= server->archive->log().is_backlogged();
    EXPECT_FALSE(server->copy(1).is_backlogged()) << "a repair must not wait with the owners";
  }
  EXPECT_TRUE(has_waited);
  server->settle();
  EXPECT_FALSE(server->archive->log().is_backlogged());
}

TEST_F(ArchiveTest, CutsTheLogAfterACheckpointCouldBeNeitherSyncedNorRemoved) {
  const auto work_for = [this](int turns) {
    for (; turns > 0; --turns, disk.finish()) server->work();
  };
  disk.fails_checkpoints = true;
  begin_checkpoint();
  work_for(300);
  ASSERT_TRUE(server->archive->log().wants_checkpoint());
  disk.fails_checkpoints = false;
  work_for(300);
  ASSERT_FALSE(server->archive->log().wants_checkpoint());
  expect_shard_0_to_come_back();
}

TEST_F(ArchiveTest, AnswersOnlyReadsBeforeTheSync) {
  const Input write = script.write(0, {{1, script.key(0, 1), "value"}});
  server->take(write);
  server->take(write);
  server->ask(protocol::Ping{});
  server->ask(protocol::ReadTail{0, 1});
  server->ask(protocol::AskCredit{1, 1});
  server->ask(protocol::Read{0, 1, script.key(0, 1)});
  server->ask(protocol::Scan{0, 1});
  server->ask(protocol::Count{0, 1});
  ASSERT_TRUE(disk.step());  // The append.
  server->work();
  EXPECT_EQ(server->replies.size(), 3U);
  server->settle();
  EXPECT_EQ(server->replies.size(), 8U);
}

TEST_F(ArchiveTest, RefusesAReadAndAnswersAnUrgentPingBeforeTheSync) {
  server->take(script.write(0, {{1, script.key(0, 1), "value"}}));
  server->ask(protocol::UrgentPing{});
  server->ask(protocol::Read{1, 1, script.key(0, 1)});  // It names the wrong shard.
  server->work();
  EXPECT_EQ(server->replies.size(), 2U);
  server->settle();
  EXPECT_EQ(server->replies.size(), 3U);
}

TEST_F(ArchiveTest, ManyWritesShareASync) {
  for (std::uint64_t key = 0; key < 100; ++key) put(key % 2, key, "value");
  int changes = 0;
  while (disk.step()) ++changes;
  server->work();
  EXPECT_EQ(server->replies.size(), 100U);
  EXPECT_EQ(changes, 2 * 3);  // The first write, the others, and the start of the next segment.
}

TEST_F(ArchiveTest, NeverBelievesTheDiskAfterAFailedSync) {
  disk.fail_next_sync();
  for (std::uint64_t key = 0; key < 3; ++key) {
    put(0, key, "value");
    server->settle();
  }
  EXPECT_EQ(server->archive->log().health(), Log::Health::kFailed);
  EXPECT_TRUE(server->replies.empty());
  server->ask(protocol::Read{0, 1, script.key(0, 9)});
  EXPECT_EQ(server->replies.size(), 1U);
}

TEST_F(ArchiveTest, WaitsForRoomOnAFullDisk) {
  disk.set_capacity(disk.used_bytes());
  put(0, 1, "value");
  for (int turn = 0; turn < 100; ++turn) {
    disk.finish();
    server->work();
  }
  EXPECT_TRUE(server->replies.empty());
  disk.set_capacity(kGiB);
  server->settle();
  EXPECT_EQ(server->replies.size(), 1U);
  expect_shard_0_to_come_back();
}

TEST_F(ArchiveTest, RefusesWritesWhileMuchWaitsForAStuckDisk) {
  for (std::uint64_t key = 0; key < 50; ++key) put(0, key, std::string(kMiB, 'x'));
  EXPECT_LT(server->copy(0).bytes(), 40 * kMiB);
  server->settle();
  const auto last =
      protocol::decode<protocol::DataReply>(server->replies.back()).value_or(protocol::DataReply{});
  EXPECT_THAT(std::get<protocol::Written>(last.body).sections,
              ElementsAre(protocol::DataStatus::kNoSpace));
}

TEST_F(ArchiveTest, KeepsRecordsRollsNoticesAndAllowances) {
  EXPECT_FALSE(server->archive->is_restart());
  server->ask(protocol::SaveNotice{1, {3, 4}});
  server->archive->keep({.term = 5, .number = 6});
  server->replica->on_control(protocol::Allowance{kGiB, {{"blue", 0}}});
  server->take(script.publish());
  outlive_the_log();
  cut_power();
  EXPECT_TRUE(server->archive->is_restart());
  EXPECT_EQ(server->archive->roll().value_or(protocol::Roll{}).number, 6U);
  const auto heap = server->holdings.find(kLoneHeap);
  EXPECT_EQ(*heap->record(), script.record);
  EXPECT_THAT(heap->save_notice().saved_below_epoch, ElementsAre(3, 4));
  EXPECT_TRUE(heap->ask_credit(1, {1, 1}).value_or(protocol::CreditGrant{}).is_short);
  EXPECT_GE(server->holdings.ledger().server_balance().used_bytes, 8 * kKiB);
}

TEST_F(ArchiveTest, ALoadedCopyServesNothingAndClaimsNoIdleTime) {
  script.record.shards[0].ousted = {{3, 0, 1}};
  server->take(script.publish());
  server->settle();
  ASSERT_NE(server->copy(0).idle_since(), 0U);
  server.reset();
  Archive archive(disk);
  Holdings holdings(archive.self(), {.capacity_bytes = kMiB});
  archive.restore(holdings);
  ShardCopy& copy = holdings.find(kLoneHeap)->shard(0);
  EXPECT_EQ(copy.standing(), Standing::kRestored);
  EXPECT_EQ(copy.readable(), nullptr);
  EXPECT_EQ(copy.idle_since(), 0U);
  EXPECT_EQ(copy.unwritten_since(), 0U);
}

TEST_F(ArchiveTest, DamageCostsOnlyItsShardWhichNeverComesBackEmpty) {
  put(0, 1, "doomed value");
  put(1, 1, "other value");
  server->settle();
  const auto other = server->describe(1);
  flip_bit_in("doomed value");
  EXPECT_EQ(server->describe(1), other);
  server->take(script.publish());
  outlive_the_log();
  cut_power();
  put(0, 2, "refused");
  EXPECT_EQ(server->copy(0).standing(), Standing::kMissing);
  EXPECT_EQ(server->copy(0).held(), nullptr);

  script.record.shards[0] = {script.record.epoch + 1,
                             {{2}, {kLoneServer, script.record.epoch + 1}}};
  server->take(script.publish());
  put(0, 3, "taken");
  EXPECT_NE(server->copy(0).bytes(), 0U);
  expect_shard_0_to_come_back();
}

TEST_F(ArchiveTest, DamageWithNoLaterCensusIsNoticedToo) {
  put(0, 1, "doomed value");
  disk.finish();
  put(1, 1, "other value");
  disk.finish();
  flip_bit_in("doomed value");
  EXPECT_EQ(server->copy(0).standing(), Standing::kMissing);
  EXPECT_NE(server->copy(1).bytes(), 0U);
}

TEST_F(ArchiveTest, AMendInTheMiddleOfACheckpointStartsItAgain) {
  const std::string key = script.key(0, 1);
  ContainerWrite corrupt = write_of(key, "value", 2);
  ++corrupt.write.checksum;
  ShardCopy& copy = server->copy(0);
  copy.begin_checkpoint();
  copy.fill(lane(), generation(), {1, 2}, {&corrupt, 1}, {});
  EXPECT_TRUE(copy.end_checkpoint());
  copy.begin_checkpoint();
  copy.mend(lane(), 1, {1, 2}, write_of(key, "sound", 1));
  EXPECT_FALSE(copy.end_checkpoint());
}

TEST_F(ArchiveTest, ARepeatDuringACheckpointBringsBackNothingErased) {
  const Input write = script.write(0, {{2, script.key(0, 1, 2), "erased"}});
  server->take(write);
  server->take(script.write(0, {{2, script.key(0, 1, 2)}}));
  begin_checkpoint();
  server->take(write);
  script.save(0);
  server->take(script.write(0, {}));
  const auto before = server->describe(0);
  cut_power_after_checkpoint();
  EXPECT_EQ(server->describe(0), before);
}

TEST_F(ArchiveTest, DropsDuringACheckpointAreTakenBackInOrder) {
  const std::array<protocol::ContainerId, 6> containers{2, 3, 4, 5, 6, 7};
  for (const auto container : containers) {
    server->take(script.write(0, {{container, script.key(0, 1, container), "dropped"}}));
  }
  begin_checkpoint();
  for (const auto container : containers)
    server->take(script.write(0, {script.drop(0, container)}));
  const std::uint64_t bytes = server->copy(0).bytes();
  const protocol::Version cutoff = server->copy(0).progress().newest;
  for (const auto container : containers)
    server->take(script.write(0, {script.drop(0, container)}));
  cut_power_after_checkpoint();
  script.record.shards[0] = {
      2, {{2}}, {{kLoneServer, 0, 2, protocol::CopyPhase::kRollingBack, cutoff}}};
  server->take(script.publish());
  EXPECT_EQ(server->copy(0).rollback(), Rollback::kWhole);
  EXPECT_EQ(server->copy(0).bytes(), bytes);
}

TEST_F(ArchiveTest, ADamagedCheckpointCostsOnlyItsShard) {
  put(0, 1, "doomed value");
  outlive_the_log();
  const auto other = server->describe(1);
  flip_bit_in("doomed value");
  EXPECT_EQ(server->copy(0).standing(), Standing::kMissing);
  EXPECT_EQ(server->describe(1), other);
}

TEST_F(ArchiveTest, AnIdleDisksRottenFilesAreReplacedWithinAWeek) {
  put(0, 1, "in a checkpoint");
  outlive_the_log();
  put(1, 1, "in the log");
  server->settle();
  const std::array before{server->describe(0), server->describe(1)};
  const std::uint64_t sync_count = server->archive->log().sync_count();
  for (int week = 0; week < 2; ++week) {
    for (const auto& [file, bytes] : disk.list()) {
      if (file.starts_with("shard") || file.starts_with("log")) disk.corrupt(file);
    }
    const std::uint64_t written_bytes = disk.written_bytes();
    server->sleep_for(std::chrono::days(6));
    server->settle();
    EXPECT_EQ(disk.written_bytes(), written_bytes);
    server->sleep_for(std::chrono::days(1));
    server->settle();
  }
  EXPECT_EQ(server->archive->log().sync_count(), sync_count);
  cut_power();
  EXPECT_EQ(server->describe(0), before[0]);
  EXPECT_EQ(server->describe(1), before[1]);
}

TEST_F(ArchiveTest, ComesBackFromAPowerCutAtAnyStepOfARenewal) {
  put(0, 1, "value");
  outlive_the_log();
  const std::array before{server->describe(0), server->describe(1)};
  for (int steps = 0; steps < 40; ++steps) {
    server->settle();
    server->sleep_for(std::chrono::days(7));
    for (int step = 0; step < steps; ++step) {
      server->work();
      disk.step();
    }
    cut_power();
    ASSERT_EQ(server->describe(0), before[0]) << steps;
    ASSERT_EQ(server->describe(1), before[1]) << steps;
  }
}

TEST_F(ArchiveTest, KeepsWhatAFillBroughtAndWhatItsWritesReplaced) {
  const std::string key = script.key(0, 1);
  const std::string held_key = script.key(0, 2);
  const std::array writes{write_of(key, "unsaved", 5), write_of(held_key, "saved", 1)};
  server->copy(0).fill(lane(), generation(), {1, 3}, writes, {});
  server->copy(0).fill_kept(lane(), generation(), write_of(key, "replaced", 2), {});
  server->copy(0).fill_held(generation(), write_of(held_key, "", 6));
  ASSERT_THAT(server->describe(0), testing::Contains(StartsWith("tail")).Times(2));
  expect_shard_0_to_come_back();
  server->take(script.set_aside());
  EXPECT_THAT(server->describe(0), testing::Contains(StartsWith("object 1/" + key + " version 2")));
}

TEST_F(ArchiveTest, KeepsALargeValueWhoseFrameWasFreedAsItWasCopied) {
  for (const std::size_t bytes : {kPageBytes - 100, kPageBytes + 100, 3 * kMiB}) {
    std::string value(bytes, '\0');
    for (char& byte : value) byte = static_cast<char>(script.below(256));
    put(0, bytes, value);
  }
  const auto before = server->describe(0);
  disk.finish();  // With no work, so that no checkpoint replaces the log.
  cut_power();
  EXPECT_EQ(server->describe(0), before);
  expect_shard_0_to_come_back();
}

TEST_F(ArchiveTest, KeepsAStrayUntilItIsRemoved) {
  const std::string key = script.key(0, 1);
  ContainerWrite stray = write_of(key, "value", 1);
  stray.write.key = "corrupt";
  server->copy(0).fill_stray(lane(), generation(), stray, {});
  ASSERT_THAT(server->describe(0), testing::Contains(StartsWith("stray")));
  expect_shard_0_to_come_back();
  server->copy(0).remove_corrupt(lane(), generation(), {1, server->copy(0).range(), {1, 1}});
  ASSERT_EQ(server->copy(0).bytes(), 0U);
  expect_shard_0_to_come_back();
}

TEST_F(ArchiveTest, KeepsAMendToAnOlderVersion) {
  const std::string key = script.key(0, 1);
  ContainerWrite corrupt = write_of(key, "value", 2);
  ++corrupt.write.checksum;
  server->copy(0).fill(lane(), generation(), {1, 2}, {&corrupt, 1}, {});
  server->copy(0).mend(lane(), 1, {1, 2}, write_of(key, "sound", 1));
  ASSERT_THAT(server->describe(0), testing::Contains(StartsWith("object 1/" + key + " version 1")));
  expect_shard_0_to_come_back();
}

TEST_F(ArchiveTest, AnErasedCopyStaysErased) {
  put(0, 1, "value");
  script.record.shards[0] = {2, {{2}, {3}}, {{kLoneServer, 0, 2, protocol::CopyPhase::kReleased}}};
  server->take(script.publish());
  expect_shard_0_to_come_back();
  server->holdings.erase_released(lane(), *server->holdings.find(kLoneHeap), 0);
  expect_shard_0_to_come_back();
  EXPECT_EQ(server->copy(0).held(), nullptr);
}

TEST_F(ArchiveTest, ARemovedHeapLeavesTheDisk) {
  for (std::uint64_t key = 0; key < 20; ++key) put(0, key, std::string(32 * kKiB, 'x'));
  outlive_the_log();
  script.record.removed = true;
  script.record.shards.clear();
  server->take(script.publish());
  server->settle();
  EXPECT_THAT(disk.list(), ElementsAre(Key("identity"), Key(StartsWith("log")),
                                       testing::Pair(StartsWith("synced"), 0U)));
  EXPECT_LT(disk.used_bytes(), 64 * kKiB);
  cut_power();
  EXPECT_TRUE(server->holdings.find(kLoneHeap)->record()->removed);
}

TEST_F(ArchiveTest, ABusyServerKeepsItsFilesAndItsWritingInProportion) {
  constexpr std::uint64_t kKeys = 1000;
  const std::string value(1000, 'x');
  std::uint64_t saved_bytes = 0;
  std::uint64_t most_used_bytes = 0;
  for (std::uint32_t run = 0; run < 400; ++run) {
    std::vector<Script::Change> changes(100);
    for (auto& change : changes) change = {1, script.key(run % 2, script.below(kKeys)), value};
    saved_bytes += changes.size() * value.size();
    script.save(run % 2);
    server->take(script.write(run % 2, changes));
    disk.finish();
    server->work(1);
    most_used_bytes = std::max(most_used_bytes, disk.used_bytes());
  }
  // One of only two shards is a large part of it, and is on the disk twice for a moment.
  EXPECT_LT(most_used_bytes, (3 * 2 + 1) * kKeys * value.size());
  EXPECT_LT(disk.written_bytes(), saved_bytes * 5 / 2);
}

TEST_F(ArchiveTest, RefusesAnEmptyDiskAndASecondInitialisation) {
  server.reset();
  EXPECT_THROW(initialise_disk(disk, kLoneIdentity), InvalidArgument);
  disk.restore({});
  EXPECT_THROW(Archive{disk}, InvalidArgument);
}

}  // namespace
}  // namespace farheap::server
