// What a server cannot read, or has lost all trace of, never becomes an empty or an older copy.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "base/units.hpp"
#include "disk/lone_replica.hpp"
#include "sim/world/simulated_disk.hpp"

namespace farheap::server {
namespace {

class UnknownCopy : public testing::Test {
 protected:
  /// A server that has heard from no leader yet.
  struct Unbriefed {
    explicit Unbriefed(Disk& disk)
        : archive(disk), holdings(kLoneServer, {.capacity_bytes = 16 * kMiB}) {
      archive.restore(holdings);
    }
    Standing standing_after(const protocol::HeapRecord& record) {
      Lane& lane = holdings.store().lane(0);
      lane.enter();
      const Standing standing = holdings.offer(lane, record)->shard(0).standing();
      lane.leave();
      return standing;
    }

    Archive archive;
    Holdings holdings;
  };

  UnknownCopy() {
    initialise_disk(disk, kLoneIdentity);
    restart(kGiB);
    server->take(script.publish());
    save(0, 1, "first");
  }

  void restart(std::uint64_t least_log_bytes = 0) {
    server.reset();
    server = std::make_unique<LoneReplica>(&disk, least_log_bytes);
  }

  void save(protocol::ShardIndex shard, std::uint64_t key, const std::string& value) {
    server->take(script.write(shard, {{1, script.key(shard, key), value}}));
    script.save(shard);
    server->settle();
  }

  std::string newest_file(std::string_view prefix) {
    std::string newest;
    for (const auto& [file, bytes] : disk.list()) {
      if (file.starts_with(prefix)) newest = file;
    }
    return newest;
  }

  void churn_shard_1() {
    for (int count = 0; count < 60; ++count) save(1, 0, std::string(8 * kKiB, 'x'));
  }

  /// Shard 0 gets a checkpoint, whose name is returned, and a later entry in the log.
  std::string checkpoint_shard_0() {
    restart();
    churn_shard_1();
    restart(kGiB);
    save(0, 2, "second");
    return newest_file("shard-000000000000004d-0000");
  }

  template <class Edit>
  void damage(const Edit& edit) {
    server.reset();
    sim::SimulatedDisk::Image image = disk.image();
    edit(image);
    disk.restore(image);
  }

  Script script{2};
  sim::SimulatedDisk disk;
  std::unique_ptr<LoneReplica> server;
};

TEST_F(UnknownCopy, ComesBackWholeOnceItsCheckpointCanBeRead) {
  const std::string checkpoint = checkpoint_shard_0();
  const auto whole = server->describe(0);
  disk.fail_reads(checkpoint);
  for (int starts = 0; starts < 3; ++starts) {
    const auto other = server->describe(1);
    restart();
    EXPECT_EQ(server->describe(1), other);
    script.record.shards[0].epoch = script.record.epoch + 1;
    server->take(script.publish());
    churn_shard_1();
    EXPECT_EQ(server->copy(0).standing(), Standing::kMissing);
    EXPECT_LT(disk.used_bytes(), 400 * kKiB) << "the log is still cut";
  }
  disk.fail_reads({});
  for (int starts = 0; starts < 2; ++starts) {
    restart();
    EXPECT_EQ(server->describe(0), whole);
    churn_shard_1();
  }
}

TEST_F(UnknownCopy, IsRefilledAndItsUnreadCheckpointIsSetAside) {
  const std::string checkpoint = checkpoint_shard_0();
  disk.fail_reads(checkpoint);
  restart();
  const protocol::Epoch epoch = script.record.epoch + 1;
  script.record.shards[0] = {epoch, {{2}, {kLoneServer, epoch}}};
  server->take(script.publish());
  save(0, 3, "refilled");
  const auto refilled = server->describe(0);
  disk.fail_reads({});
  restart();
  EXPECT_NE(server->copy(0).bytes(), 0U);
  EXPECT_EQ(server->describe(0), refilled);
  EXPECT_TRUE(disk.list().contains(checkpoint + ".damaged"));
}

TEST_F(UnknownCopy, AnUnreadLogOrIdentityStopsTheStartAndChangesNothing) {
  const auto whole = server->describe(0);
  const sim::SimulatedDisk::Image before = disk.image();
  for (const char* file : {"log", "identity"}) {
    disk.fail_reads(file);
    EXPECT_THROW(restart(), Unreadable);
    EXPECT_TRUE(disk.image() == before);
  }
  disk.fail_reads({});
  restart();
  EXPECT_EQ(server->describe(0), whole);
}

TEST_F(UnknownCopy, ADamagedEndOfTheLogIsNoTornWrite) {
  const std::string segment = newest_file("log");
  const std::size_t sound_bytes = disk.list().at(segment);
  save(0, 1, "newer");
  server.reset();
  const sim::SimulatedDisk::Image whole = disk.image();
  for (const std::size_t size : {sound_bytes, whole.at(segment).size()}) {
    damage([&](auto& image) {
      image = whole;
      image[segment].resize(sound_bytes);
      image[segment].resize(size, '?');
    });
    for (int starts = 0; starts < 2; ++starts) {
      restart();
      EXPECT_EQ(server->copy(0).standing(), Standing::kMissing);
    }
  }
}

TEST_F(UnknownCopy, OfAHeapWhoseRecordWasDamagedIsMissing) {
  damage([&](auto& image) {
    std::string& bytes = image[newest_file("log")];
    bytes.at(bytes.find(script.record.tenant)) ^= 1;
  });
  {
    // This start outlives the damaged segment, and still hears no leader.
    const std::string damaged = newest_file("log");
    Unbriefed first(disk);
    first.archive.log().tick(Instant() + std::chrono::hours(1), 0);
    disk.finish();
    ASSERT_FALSE(disk.list().contains(damaged));
  }
  EXPECT_EQ(Unbriefed(disk).standing_after(script.record), Standing::kMissing);

  restart();
  server->settle();
  ++script.record.heap;
  EXPECT_EQ(Unbriefed(disk).standing_after(script.record), Standing::kRestored)
      << "a briefing ends the doubt";
}

TEST_F(UnknownCopy, StaysMissingHoweverManyHeapsAreRemoved) {
  checkpoint_shard_0();
  script.record.owner_token = 0;  // A connected owner would keep the heap by itself.
  server->take(script.publish());
  server->settle();
  damage([](auto& image) {
    std::erase_if(image, [](const auto& file) { return file.first.starts_with("shard"); });
  });
  restart();
  ASSERT_FALSE(server->holdings.find(kLoneHeap)->holds_any());
  for (protocol::HeapId heap = kLoneHeap + 1; heap <= kLoneHeap + 1100; ++heap) {
    Script other(1);
    other.record.heap = heap;
    server->take(other.publish());
    other.record.removed = true;
    other.record.shards.clear();
    server->take(other.publish());
  }
  ASSERT_EQ(server->holdings.find(kLoneHeap + 1), nullptr);
  server->take(script.publish());
  EXPECT_EQ(server->copy(0).standing(), Standing::kMissing);
}

using DiskShortage = UnknownCopy;

TEST_F(DiskShortage, OfDescriptorsOnlyDelaysTheLog) {
  for (const std::errc error :
       {std::errc::too_many_files_open, std::errc::too_many_files_open_in_system}) {
    server->replies.clear();
    disk.fail_next_append(error);
    save(0, 2, "second");
    EXPECT_EQ(server->replies.size(), 1U);
  }
}

}  // namespace
}  // namespace farheap::server
