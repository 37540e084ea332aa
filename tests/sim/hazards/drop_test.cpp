// The space that a drop, an erasure or a smaller value frees, when its owner crashes.
#include "base/units.hpp"
#include "sim/hazards/hazard_test.hpp"

namespace farheap::sim {
namespace {

using DropSpace = Hazard;

TEST_F(DropSpace, IsFreeThoughTheOwnerCrashesAsSoonAsTheDropIsSaved) {
  start({});
  ASSERT_EQ(await(owner->drop(container_of(0))), Outcome::kOk);
  crash_owner();
  world.run_for(1s);
  for (const auto& server : sim.servers) EXPECT_EQ(server->discarded_bytes(), 0U);
}

TEST_F(DropSpace, IsFreedByTheNextOpenIfOneMemberMissedTheWatermark) {
  start({.shards = 1});
  ServerNode& told = *sim.servers[holder(0, 0)];
  ServerNode& untold = *sim.servers[holder(0, 1)];
  world.run_for(2s);
  owner->drop(container_of(0));
  for (int step = 0; step < 100'000 && untold.discarded_bytes() == 0; ++step) world.run_for(1us);
  sim.network.block(owner->address(), server_address(holder(0, 1)));
  world.run_for(50ms);
  crash_owner();
  ASSERT_EQ(told.discarded_bytes(), 0U);
  world.run_for(1s);
  ASSERT_GT(untold.discarded_bytes(), 0U);

  owner = &sim.start_owner({.take_over = true});
  world.run_for(3s);
  ASSERT_EQ(owner->opened(), Outcome::kOk);
  EXPECT_EQ(untold.discarded_bytes(), 0U);
}

TEST_F(DropSpace, CountsAsUsedWhileTheDropIsUnsaved) {
  start({.shards = 1});
  ServerNode& dropping = *sim.servers[holder(0, 0)];
  const std::uint64_t before = dropping.balance().used_bytes;
  sim.network.block(owner->address(), server_address(holder(0, 1)));
  ASSERT_EQ(await(owner->drop(container_of(0)), 10ms), Outcome::kPending);
  crash_owner();
  ASSERT_GT(dropping.discarded_bytes(), 0U);
  EXPECT_GE(dropping.balance().used_bytes, before);
}

class FreedSpace : public Hazard {
 protected:
  static constexpr std::size_t kLargeBytes = 1U << 20;

  void SetUp() override {
    start({.shards = 1});
    ASSERT_EQ(await(owner->write({{0, kLargeBytes}})), Outcome::kOk);
    world.run_for(1s);
  }
  std::uint64_t used_after_crash(std::size_t place) {
    const std::size_t server = holder(0, place);
    crash_owner();
    world.run_for(1s);
    return sim.servers[server]->balance().used_bytes;
  }
};

TEST_F(FreedSpace, IsFreeThoughTheOwnerCrashesAsSoonAsTheErasureIsSaved) {
  ASSERT_EQ(await(owner->write({{0, std::nullopt, false}})), Outcome::kOk);
  EXPECT_LT(used_after_crash(0), kLargeBytes);
}

TEST_F(FreedSpace, IsFreeThoughTheOwnerCrashesAsSoonAsTheSmallerValueIsSaved) {
  ASSERT_EQ(await(owner->write({{0, 10, false}})), Outcome::kOk);
  EXPECT_LT(used_after_crash(1), kLargeBytes);
}

TEST_F(FreedSpace, CountsAsUsedFromACrashBeforeItIsSavedUntilTheNextOpen) {
  sim.network.block(owner->address(), server_address(holder(0, 1)));
  ASSERT_EQ(await(owner->write({{0, std::nullopt, false}}), 10ms), Outcome::kPending);
  ASSERT_FALSE(stored(holder(0, 0), 0));
  EXPECT_GT(used_after_crash(0), kLargeBytes);
  heal();
  reopen({.take_over = true});
  world.run_for(1s);
  EXPECT_LT(used_after_crash(0), kLargeBytes);
}

using HungOwner = Hazard;

TEST_F(HungOwner, WhatIsKeptForItTakesNoneOfTheUnusedCapacity) {
  constexpr std::size_t kValueBytes = 13 * kMiB;
  start({.shards = 1, .capacity_bytes = 128 * kMiB, .page_bytes = 65536});
  std::vector<Change> erasures;
  for (Key key = 0; key < 4; ++key) {
    ASSERT_EQ(await(owner->write({{key, kValueBytes}})), Outcome::kOk);
    erasures.push_back({key, std::nullopt, false});
  }
  ServerNode& erasing = *sim.servers[holder(0, 0)];
  sim.network.block(owner->address(), server_address(holder(0, 1)));
  const Ticket erased = owner->write(erasures);
  ASSERT_EQ(await(erased, 10ms), Outcome::kPending);
  const std::uint64_t before = erasing.balance().used_bytes;
  owner->pause();
  world.run_for(2s);
  // An eighth of the unused capacity had absorbed more than this.
  EXPECT_GT(erasing.balance().used_bytes, before + (8 * kMiB));
  heal();
  owner->resume();
  ASSERT_EQ(await(erased), Outcome::kOk);
  world.run_for(2s);
  EXPECT_LT(erasing.balance().used_bytes, kMiB);
}

}  // namespace
}  // namespace farheap::sim
