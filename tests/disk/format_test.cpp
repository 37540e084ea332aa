// Every release must load the files of every earlier one. A fixture is never changed: a new format
// gets a new one, from `disk_test --gtest_also_run_disabled_tests --gtest_filter=*WritesAFixture`.
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <sstream>

#include "disk/lone_replica.hpp"
#include "protocol/checksum.hpp"
#include "sim/world/simulated_disk.hpp"

namespace farheap::server {
namespace {

constexpr const char* kExpectedFile = "expected.txt";
constexpr std::uint32_t kFixtureShards = 2;

std::filesystem::path fixture_folder(std::uint32_t version) {
  return fmt::format("{}/format-{}", FARHEAP_DISK_FIXTURES, version);
}

/// As it is, and then once it has taken back its unsaved writes.
std::string describe_all(LoneReplica& server) {
  const auto heap = server.holdings.find(kLoneHeap);
  protocol::HeapRecord record = *heap->record();
  std::string text =
      fmt::format("record {}, closed by {}\n", record.epoch, heap->save_notice().closed_by);
  record.ancestors = {record.id++};
  ++record.epoch;
  for (protocol::ShardIndex shard = 0; shard < kFixtureShards; ++shard) {
    const protocol::Extent extent = server.copy(shard).state().extent;
    text += fmt::format("shard {} since {}, sure in {}, through {}, last saved {}\n{}\n", shard,
                        extent.since, extent.sure_in, extent.through.number,
                        extent.last_saved.number, fmt::join(server.describe(shard), "\n"));
    record.shards[shard] = {
        record.epoch,
        {{2}},
        {{kLoneServer, 0, record.epoch, protocol::CopyPhase::kRollingBack, protocol::Version{}}}};
  }
  server.take(record);
  for (protocol::ShardIndex shard = 0; shard < kFixtureShards; ++shard) {
    text += fmt::format("shard {} set aside\n{}\n", shard, fmt::join(server.describe(shard), "\n"));
  }
  return text;
}

TEST(DiskFormat, LoadsTheFilesOfEveryRelease) {
  for (std::uint32_t version = 1; version <= disk_format::kVersion; ++version) {
    sim::SimulatedDisk::Image image;
    for (const auto& entry : std::filesystem::directory_iterator(fixture_folder(version))) {
      std::ostringstream bytes;
      bytes << std::ifstream(entry.path(), std::ios::binary).rdbuf();
      image[entry.path().filename()] = bytes.str();
    }
    sim::SimulatedDisk disk;
    disk.restore(image);
    LoneReplica server(&disk);
    EXPECT_EQ(server.archive->self(), kLoneServer);
    EXPECT_EQ(server.archive->roll().value_or(protocol::Roll{}).number, 6U);
    ASSERT_NE(server.holdings.find(kLoneHeap), nullptr);
    EXPECT_EQ(describe_all(server), image.at(kExpectedFile));
  }
}

/// The entries that no owner's write makes.
void add_rare_entries(LoneReplica& server, const Script& script, protocol::ContainerId container) {
  ShardCopy& copy = server.copy(0);
  Lane& lane = server.holdings.store().lane(0);
  const ShardCopy::Progress progress = copy.progress();
  const std::array keys{script.key(0, 0, container), script.key(0, 1, container),
                        script.key(0, 2, container)};
  const auto write = [&](const std::string& key, std::uint64_t number) {
    const std::uint64_t hash =
        protocol::key_hash(protocol::container_seed(kLoneHeap, container), key);
    return ContainerWrite{
        container, {hash, key, "value", {1, number}, protocol::object_checksum(hash, "value")}};
  };
  copy.fill(lane, progress.generation, progress.saved, std::array{write(keys[0], 9000)}, {});
  ContainerWrite older = write(keys[0], container);
  older.write.version.owner_epoch = 0;  // No write of the script's has that version.
  copy.fill_kept(lane, progress.generation, older, {});
  copy.fill_held(progress.generation, write(keys[0], 9000 + container));
  for (const std::uint64_t number : {1, 2}) {
    ContainerWrite stray = write(keys[number], number);
    stray.write.key = "corrupt";
    copy.fill_stray(lane, progress.generation, stray, {});
  }
  copy.remove_corrupt(lane, progress.generation, {container, copy.range(), {1, 2}});
  copy.note_seen({1, progress.epoch}, 1);
  copy.note_pulled_without_undo({1, 1});
}

TEST(DiskFormat, DISABLED_WritesAFixture) {
  sim::SimulatedDisk disk;
  initialise_disk(disk, kLoneIdentity);
  LoneReplica server(&disk);
  Script script(kFixtureShards, 3);
  server.take(script.publish());
  server.archive->keep({.term = 5, .number = 6});
  server.ask(protocol::SaveNotice{1, {1, 1}});
  server.holdings.allow({UINT32_MAX});
  for (int count = 0; count < 40; ++count) server.take(script.next_at_random());
  add_rare_entries(server, script, 8);
  server.settle();
  for (int count = 0; count < 4; ++count) server.take(script.next_at_random());
  server.take(script.write(1, {script.drop(1, 1)}));
  script.record.shards[1].epoch = script.record.epoch + 1;
  server.take(script.publish());
  add_rare_entries(server, script, 9);
  server.ask(protocol::Ping{});
  disk.finish();

  sim::SimulatedDisk::Image image = disk.image();
  image[kExpectedFile] = describe_all(server);
  const std::filesystem::path folder = fixture_folder(disk_format::kVersion);
  ASSERT_TRUE(std::filesystem::create_directories(folder));
  for (const auto& [name, bytes] : image) std::ofstream(folder / name, std::ios::binary) << bytes;
}

}  // namespace
}  // namespace farheap::server
