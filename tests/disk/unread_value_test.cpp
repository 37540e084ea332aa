// Neither a checkpoint nor a fill may go without a value that only the disk has sound.
#include <gtest/gtest.h>

#include "base/units.hpp"
#include "disk/lone_replica.hpp"
#include "sim/world/simulated_disk.hpp"
#include "support/memory_flash.hpp"

namespace farheap::server {
namespace {

class UnreadValue : public testing::Test {
 protected:
  UnreadValue() {
    initialise_disk(disk, kLoneIdentity);
    server.emplace(
        &disk, 0, 1,
        FlashOptions{.device = &flash, .memory_bytes = 256 * kMiB, .spills_everything = true});
    server->take(script.publish());
    server->take(script.write(0, {{1, script.key(0, 1), std::string(256, 's')}}));
    script.save(0);
    server->take(script.write(0, {}));
  }

  /// Takes a second, and makes the log want a checkpoint of shard 0.
  void write_to_other_shard(std::size_t value_bytes) {
    for (int turn = 0; turn < 100; ++turn) {
      script.save(1);
      server->take(script.write(1, {{1, script.key(1, 1), std::string(value_bytes, 'x')}}));
      server->work(100);
      disk.finish();
    }
  }
  void break_drive() {
    for (int turn = 0; turn < 10; ++turn) server->work();
    const Table& table = *server->copy(0).held()->find(1);
    const std::string key = script.key(0, 1);
    flash.bad_place = table.find(table.hash_of(key), key)->record().value().place;
    server->holdings.store().lane(0).flash()->reader.forget();
  }
  std::string checkpoint() {
    for (const auto& [file, bytes] : disk.list()) {
      const auto name = disk_format::CheckpointName::parse(file);
      if (name && name->copy.shard == 0) return file;
    }
    return "";
  }
  bool has_checkpoint() { return !checkpoint().empty(); }
  void await_checkpoint_in_a_long_log() {
    for (int second = 0; second < 25; ++second) write_to_other_shard(kKiB);
    for (int second = 0; second < 20 && !has_checkpoint(); ++second)
      write_to_other_shard(64 * kKiB);
    ASSERT_TRUE(has_checkpoint());
    for (int second = 0; second < 3; ++second) write_to_other_shard(kKiB);
  }
  /// Sends that as another server does, and returns the reply.
  std::string pull(protocol::DataRequest::Body request) {
    const ConnectionId connection = ++last_connection;
    server->replica->on_accept(connection, {});
    server->replica->on_frame(connection, protocol::encode(protocol::DataRequest{
                                              0, protocol::Hello{.server = kLoneServer}}));
    server->replies.clear();
    server->replica->on_frame(connection,
                              protocol::encode(protocol::DataRequest{2, std::move(request)}));
    for (int turn = 0; turn < 10 && server->replies.empty(); ++turn) server->work();
    return server->replies.at(0);
  }
  protocol::Pull whole_shard() const {
    return {.heap = kLoneHeap, .shard_epoch = script.record.shards[0].epoch, .from_container = 1};
  }
  std::string pull_stretch() { return pull(protocol::PullStretch{whole_shard(), std::nullopt}); }
  static bool says_to_wait(const std::string& frame) {
    const auto reply = protocol::decode<protocol::DataReply>(frame);
    const auto* refusal = reply ? std::get_if<protocol::Refusal>(&reply->body) : nullptr;
    return refusal != nullptr && refusal->status == protocol::DataStatus::kBehind;
  }
  static bool has_value(const std::string& frame) {
    return frame.find(std::string(256, 's')) != std::string::npos;
  }
  void idle(int seconds) {
    for (int turn = 0; turn < 100 * seconds; ++turn) {
      server->work();
      disk.finish();
    }
  }
  std::string value_after_power_cut() {
    server.reset();
    disk.cut_power();
    server.emplace(&disk);
    const Table& table = *server->copy(0).held()->find(1);
    const std::string key = script.key(0, 1);
    std::string scratch;
    const Object* const object = table.find(table.hash_of(key), key);
    return object != nullptr ? std::string(object->value(scratch)) : "absent";
  }

  sim::SimulatedDisk disk;
  MemoryFlash flash{64 * kMiB};
  Script script{2};
  std::optional<LoneReplica> server;
  ConnectionId last_connection = 1000;
};

TEST_F(UnreadValue, HoldsUpItsCheckpointAndIsAskedOfTheOtherCopy) {
  break_drive();
  for (int second = 0; second < 3; ++second) write_to_other_shard(kKiB);
  EXPECT_FALSE(has_checkpoint());
  EXPECT_TRUE(server->holdings.fills().any());
  flash.bad_place.reset();
  for (int second = 0; second < 3; ++second) write_to_other_shard(kKiB);
  EXPECT_TRUE(has_checkpoint());
  EXPECT_EQ(value_after_power_cut(), std::string(256, 's'));
}

TEST_F(UnreadValue, HoldsUpWritesRatherThanLetTheLogFillTheDisk) {
  break_drive();
  using Health = FlashSpace::Health;
  server->holdings.store().flash()->change_health(Health::kSound, Health::kFailed);
  for (int second = 0; second < 10; ++second) write_to_other_shard(64 * kKiB);
  EXPECT_LT(disk.used_bytes(), 48 * kMiB);
  flash.bad_place.reset();
  server->holdings.store().flash()->change_health(Health::kFailed, Health::kSound);
  server->settle();
  EXPECT_FALSE(server->archive->log().is_backlogged());
}

TEST_F(UnreadValue, ThatNobodyEverGivesDoesNotHoldUpTheLogForGood) {
  break_drive();
  disk.fail_reads("");
  for (int second = 0; second < 25; ++second) write_to_other_shard(kKiB);
  EXPECT_FALSE(has_checkpoint());
  for (int second = 0; second < 20 && !has_checkpoint(); ++second) write_to_other_shard(64 * kKiB);
  EXPECT_TRUE(has_checkpoint());
}

TEST_F(UnreadValue, IsSearchedForAsSoonAsWritesWait) {
  break_drive();
  for (int second = 0; second < 15 && !has_checkpoint(); ++second) write_to_other_shard(64 * kKiB);
  ASSERT_TRUE(has_checkpoint());
  EXPECT_EQ(value_after_power_cut(), std::string(256, 's'));
}

TEST_F(UnreadValue, IsNotGivenUpSoonerBecauseWritesWait) {
  break_drive();
  disk.fail_reads("");
  for (int second = 0; second < 28; ++second) write_to_other_shard(64 * kKiB);
  EXPECT_FALSE(has_checkpoint());
}

TEST_F(UnreadValue, ThatAPullMeetsIsReadFromTheLog) {
  idle(1);
  break_drive();
  EXPECT_FALSE(has_value(pull(whole_shard())));
  idle(1);
  EXPECT_TRUE(has_value(pull_stretch()));
}

TEST_F(UnreadValue, HoldsUpAFillWhileTheDiskFailsForAMoment) {
  idle(1);
  break_drive();
  disk.fail_reads("");
  for (int second = 0; second < 25; ++second) {
    ASSERT_TRUE(says_to_wait(pull_stretch()));
    idle(1);
  }
  disk.fail_reads({});
  idle(2);
  EXPECT_TRUE(has_value(pull_stretch()));
}

TEST_F(UnreadValue, ThatNobodyEverGivesDoesNotHoldUpAFillForGood) {
  idle(1);
  break_drive();
  disk.fail_reads("");
  EXPECT_TRUE(says_to_wait(pull_stretch()));
  idle(40);
  EXPECT_FALSE(says_to_wait(pull_stretch()));
  EXPECT_FALSE(server->holdings.wanted_values().any());
}

TEST_F(UnreadValue, ThatNoOtherCopyGivesIsReadFromTheLog) {
  break_drive();
  await_checkpoint_in_a_long_log();
  const Table& table = *server->copy(0).held()->find(1);
  const std::uint64_t hash = table.hash_of(script.key(0, 1));
  EXPECT_TRUE(is_sound(hash, *table.find(hash, script.key(0, 1))));
  EXPECT_EQ(value_after_power_cut(), std::string(256, 's'));
}

TEST_F(UnreadValue, IsReadFromTheLastCheckpointThoughTheDiskFailsForAMoment) {
  for (int second = 0; second < 3; ++second) write_to_other_shard(kKiB);
  ASSERT_TRUE(has_checkpoint());
  const std::string first = checkpoint();
  break_drive();
  server->take(script.write(0, {{1, script.key(0, 2), "another"}}));
  disk.fail_reads("");
  for (int second = 0; second < 36; ++second) write_to_other_shard(kKiB);
  EXPECT_EQ(checkpoint(), first);
  disk.fail_reads({});
  for (int second = 0; second < 5; ++second) write_to_other_shard(kKiB);
  EXPECT_NE(checkpoint(), first);
  EXPECT_EQ(value_after_power_cut(), std::string(256, 's'));
}

TEST_F(UnreadValue, ThatAnUnsavedWriteHasReplacedIsStillKeptForUndo) {
  break_drive();
  server->take(script.write(0, {{1, script.key(0, 1), "unsaved"}}));
  await_checkpoint_in_a_long_log();
  EXPECT_EQ(value_after_power_cut(), "unsaved");
  std::vector<std::string> kept;
  std::optional<std::uint64_t> cursor;
  server->copy(0).read_kept(cursor, [&](const KeyLog::Entry& entry) {
    std::string scratch;
    kept.emplace_back(entry.replaced->value(scratch));
    return true;
  });
  EXPECT_EQ(kept, std::vector{std::string(256, 's')});
}

}  // namespace
}  // namespace farheap::server
