// The same server on a real disk.
#include "server/disk/file_disk.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <atomic>
#include <thread>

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

TEST_F(FileDiskTest, AsksAfterEachChangeWhetherToGiveWay) {
  std::atomic<int> asked = 0;
  disk = std::make_unique<FileDisk>(folder);
  disk->keeps_reads_waiting = [&] { return ++asked > 0; };
  initialise_disk(*disk, kLoneIdentity);
  EXPECT_EQ(asked, 2) << "after an append and after a sync";
}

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

TEST_F(FileDiskTest, ASpentFileIsFreedInStepsUnlessItHasAnotherName) {
  constexpr std::int64_t kStep = SpentFiles::kStepBytes;
  const auto make = [&](const char* name) {
    FileDescriptor file(::open((folder / name).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRWXU));
    EXPECT_EQ(::ftruncate(file.get(), 3 * kStep), 0);
    return file;
  };
  const auto size_of = [](const FileDescriptor& file) { return ::lseek(file.get(), 0, SEEK_END); };
  const FileDescriptor linked = make("linked");
  std::filesystem::create_hard_link(folder / "linked", folder / "backup");
  const FileDescriptor plain = make("plain");
  disk = std::make_unique<FileDisk>(folder);
  for (const char* name : {"linked", "plain"}) {
    disk->remove(name, [](std::error_code error) { EXPECT_FALSE(error); });
    disk->finish();
  }
  EXPECT_THAT(disk->list(), testing::ElementsAre(testing::Key("backup")));
  while (size_of(plain) != 0) std::this_thread::yield();
  EXPECT_EQ(size_of(linked), 3 * kStep);

  const FileDescriptor paused = make("paused");
  std::filesystem::remove(folder / "paused");
  SpentFiles spent(std::chrono::hours(1));
  spent.add(FileDescriptor(::fcntl(paused.get(), F_DUPFD_CLOEXEC, 0)));
  while (size_of(paused) == 3 * kStep) std::this_thread::yield();
  EXPECT_EQ(size_of(paused), 2 * kStep);
}

TEST_F(FileDiskTest, RefusesALaterFormat) {
  std::string block = disk_format::encode_identity(kLoneIdentity).substr(0, kDiskBlockBytes - 4);
  ++block[std::string_view("farheap disk").size()];
  block += protocol::encode(crc32c(block));
  EXPECT_THAT([&] { disk_format::decode_identity(block); }, refuses_as("upgrade it"));
}

}  // namespace
}  // namespace farheap::server
