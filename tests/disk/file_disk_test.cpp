// The same server on a real disk.
#include "server/disk/file_disk.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/crc32c.hpp"
#include "base/units.hpp"
#include "cluster/scratch.hpp"
#include "disk/lone_replica.hpp"
#include "farheap/errors.hpp"
#include "server/disk/data_dir.hpp"

namespace farheap::server {
namespace {

class FileDiskTest : public testing::Test {
 protected:
  void start(std::uint64_t least_log_bytes = 0) {
    stop();
    disk = std::make_unique<FileDisk>(folder);
    if (disk->list().empty()) initialise_disk(*disk, kLoneIdentity);
    server = std::make_unique<LoneReplica>(disk.get(), least_log_bytes, 3);
  }
  void stop() {
    server.reset();
    disk.reset();
  }

  std::string describe() const {
    std::string text;
    for (protocol::ShardIndex shard = 0; shard < script.record.shards.size(); ++shard) {
      for (const std::string& line : server->describe(shard)) text += line + "\n";
    }
    return text;
  }

  static auto refuses_as(const char* reason) {
    return testing::ThrowsMessage<InvalidArgument>(testing::HasSubstr(reason));
  }

  const cluster::ScratchFolder scratch;
  const std::filesystem::path folder = scratch.path();
  Script script{3};
  std::unique_ptr<FileDisk> disk;
  std::unique_ptr<LoneReplica> server;
};

TEST_F(FileDiskTest, LoadsALogAndCheckpointsWithValuesOfAnySize) {
  start();
  server->take(script.publish());
  for (const std::size_t bytes : {kKiB, 5 * kMiB, 9 * kMiB, 5 * kMiB, 6 * kMiB}) {
    for (int count = 0; count < 500; ++count) server->take(script.next_at_random());
    server->take(script.write(0, {{9, script.key(0, 1, 9), std::string(bytes, 'x')}}));
    server->ask(protocol::Ping{});
    disk->finish();
    const std::string before = describe();
    start();
    EXPECT_EQ(describe(), before);
    server->settle();
  }
}

TEST_F(FileDiskTest, APowerCutSpoilsOnlyWhatWasNotSynced) {
  const DiskFaults faults(folder);
  faults.enable();
  start();
  server->take(script.publish());
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    for (int count = 0; count < 200; ++count) server->take(script.next_at_random());
    server->settle();
    const std::string synced = describe();
    faults.set(DiskFaults::kFailingSync, true);
    server->take(script.write(0, {{9, script.key(0, 1, 9), std::string(100 * kKiB, 'x')}}));
    server->settle();
    stop();
    faults.cut_power(seed);
    faults.set(DiskFaults::kFailingSync, false);
    start();
    EXPECT_EQ(describe(), synced);
  }
}

TEST_F(FileDiskTest, RefusesAFolderThatIsMissingUninitialisedOrInUse) {
  EXPECT_THAT([&] { FileDisk{folder / "unmounted"}; }, refuses_as("cannot use data_dir"));
  disk = std::make_unique<FileDisk>(folder);
  EXPECT_THAT([&] { Archive{*disk}; }, refuses_as("not initialised"));
  EXPECT_THAT([&] { initialise_data_dir(folder); }, refuses_as("in use"));
  initialise_data_dir(folder / "a" / "b");
  EXPECT_THAT([&] { initialise_data_dir(folder / "a" / "b"); }, refuses_as("initialised already"));
}

TEST_F(FileDiskTest, RefusesALaterFormat) {
  std::string block = disk_format::encode_identity(kLoneIdentity).substr(0, kDiskBlockBytes - 4);
  ++block[std::string_view("farheap disk").size()];
  block += protocol::encode(crc32c(block));
  EXPECT_THAT([&] { disk_format::decode_identity(block); }, refuses_as("upgrade it"));
}

}  // namespace
}  // namespace farheap::server
