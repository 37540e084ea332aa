// A log needs the value that a corrupt, unsaved write has replaced, and that may be on flash.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/units.hpp"
#include "disk/lone_replica.hpp"
#include "sim/world/simulated_disk.hpp"
#include "support/memory_flash.hpp"

namespace farheap::server {
namespace {

// Expected to fail: journal/flash.md.
TEST(LogBesideFlash, KnownBugAWorkerWaitsForTheValueThatItPutsBack) {
  sim::SimulatedDisk disk;
  initialise_disk(disk, kLoneIdentity);
  MemoryFlash flash(64 * kMiB);
  LoneReplica server(&disk, 0, 1,
                     {.device = &flash, .memory_bytes = 256 * kMiB, .spills_everything = true});
  Script script(1);
  const std::string key = script.key(0, 1);
  server.take(script.publish());
  server.take(script.write(0, {{1, key, std::string(256, 's')}}));
  script.save(0);
  server.take(script.write(0, {}));
  server.settle();
  ShardCopy& copy = server.copy(0);
  const Table& table = *copy.held()->find(1);
  const std::uint64_t hash = table.hash_of(key);
  ASSERT_TRUE(table.find(hash, key)->spilled());

  Lane& lane = server.holdings.store().lane(0);
  const std::uint64_t generation = copy.progress().generation;
  const ContainerWrite corrupt{1, {.hash = hash, .key = key, .value = "new", .version = {1, 2}}};
  copy.fill(lane, generation, {1, 1}, {&corrupt, 1}, {.growth_bytes = kMiB, .undo_bytes = kMiB});
  const Damage damage{1, {hash, hash}, {1, 2}};
  ASSERT_TRUE(copy.holds_corrupt(damage));

  lane.flash()->reader.forget();
  flash.hangs = true;
  copy.take_back_corrupt(lane, generation, damage);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(flash.polls_while_hung, 1U), "polls_while_hung");

  flash.hangs = false;
  copy.take_back_corrupt(lane, generation, damage);
  EXPECT_EQ(table.find(hash, key)->value_bytes(), 256U);
}

}  // namespace
}  // namespace farheap::server
