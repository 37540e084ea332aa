// A server loads its disk in no more memory than it ran in.
#include <gtest/gtest.h>

#include "base/units.hpp"
#include "disk/lone_replica.hpp"
#include "farheap/errors.hpp"
#include "sim/world/simulated_disk.hpp"
#include "support/memory_flash.hpp"

namespace farheap::server {
namespace {

class LoadMemory : public testing::Test {
 protected:
  static constexpr protocol::ShardIndex kShards = 8;

  LoadMemory() { initialise_disk(disk, kLoneIdentity); }

  void save(LoneReplica& server, protocol::ShardIndex shard) {
    script.save(shard);
    server.take(script.write(shard, {}));
  }
  /// Each shard gets so many values of 1 MB, which are saved together. All stay in the log.
  void log_large_values(std::uint64_t count) {
    LoneReplica server(&disk, kGiB);
    server.take(script.publish());
    for (protocol::ShardIndex shard = 0; shard < kShards; ++shard) {
      for (std::uint64_t key = 0; key < count; ++key) {
        server.take(
            script.write(shard, {{1, script.key(shard, key), std::string(1'000'000, 'v')}}));
        disk.finish();
      }
      save(server, shard);
      server.settle();
    }
  }

  sim::SimulatedDisk disk;
  Script script{kShards};
};

TEST_F(LoadMemory, AnIdleCopysCheckpointLosesItsTombstones) {
  {
    LoneReplica server(&disk);
    server.take(script.publish());
    std::vector<Script::Change> erasures;
    while (erasures.size() < 2000) erasures.push_back({1, script.key(0, erasures.size()), {}});
    server.take(script.write(0, erasures));
    save(server, 0);
    const auto is_checkpoint = [](const auto& file) {
      return disk_format::CheckpointName::parse(file.first).has_value();
    };
    // The checkpoint begins before they can be forgotten.
    while (!server.archive->log().wants_checkpoint()) {
      server.take(script.write(1, {{1, script.key(1, 0), std::string(8 * kKiB, 'x')}}));
      disk.finish();
      server.work(0);
    }
    disk.finish();
    server.work(1);
    server.settle();
    const auto files = disk.list();
    ASSERT_GT(std::ranges::find_if(files, is_checkpoint)->second, 20'000U);
  }
  for (const std::size_t workers : {1, 3}) {
    const LoneReplica server(&disk, 0, workers);
    EXPECT_EQ(server.copy(0).held()->find(1), nullptr);
  }
}

TEST_F(LoadMemory, EachCopysLastWritesSpill) {
  log_large_values(2);
  MemoryFlash flash(64 * kMiB);
  LoneReplica server(&disk, kGiB, 1, {.device = &flash, .memory_bytes = 4 * kMiB});
  EXPECT_LE(server.holdings.store().total(&LaneFlash::spillable_bytes), 4 * kMiB);
}

TEST_F(LoadMemory, ADriveThatTakesNothingEndsTheLoadWithAnError) {
  log_large_values(12);
  MemoryFlash flash(256 * kMiB);
  flash.fails_writes = true;
  EXPECT_THROW(LoneReplica(&disk, kGiB, 1, {.device = &flash, .memory_bytes = kMiB}), Error);
}

}  // namespace
}  // namespace farheap::server
