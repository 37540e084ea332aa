// Servers that come back with too little room for both what they had and what they missed.
#include "base/units.hpp"
#include "sim/hazards/hazard_test.hpp"

namespace farheap::sim {
namespace {

class RoomToReturn : public Hazard {
 protected:
  static constexpr std::size_t kValueBytes = 40'000;

  /// Three quarters of a small server, in one container.
  static std::vector<Key> keys_in(protocol::ContainerId container, Key from = kKeys) {
    std::vector<Key> keys;
    for (Key key = from; keys.size() * kValueBytes < 3 * kMiB; ++key) {
      if (container_of(key) == container) keys.push_back(key);
    }
    return keys;
  }
  void write(const std::vector<Key>& keys, std::optional<std::size_t> value_bytes = kValueBytes) {
    for (const Key key : keys) ASSERT_EQ(await(owner->write({{key, value_bytes}})), Outcome::kOk);
  }
  void expect_catching_up_after(const std::function<void()>& change) {
    start({.servers = 3,
           .shards = 1,
           .capacity_bytes = 4 * kMiB,
           .page_bytes = 64 * kKiB,
           .disks = 3});
    write(keys_in(2));
    const std::size_t server = holder(0, 0);
    const protocol::ServerId id = sim.servers[server]->id();
    sim.stop_server(server);
    ASSERT_TRUE(eventually([&] { return sim.servers[server] == nullptr; }));
    change();
    sim.start_server(server);
    ASSERT_TRUE(eventually([&] {
      most_used_bytes = std::max(most_used_bytes, sim.servers[server]->balance().used_bytes);
      return sim.healthy();
    }));
    EXPECT_NE(shard(0).find_member(id), nullptr);
    audit(sim);
  }

  std::uint64_t most_used_bytes = 0;
};

TEST_F(RoomToReturn, ComesFromADropBeforeAnythingIsPulled) {
  expect_catching_up_after([&] {
    ASSERT_EQ(await(owner->drop(2)), Outcome::kOk);
    write(keys_in(2, 10'000));
  });
  EXPECT_LT(most_used_bytes, 7 * kMiB / 2);
}

TEST_F(RoomToReturn, ComesFromErasuresInALaterContainer) {
  expect_catching_up_after([&] {
    write(keys_in(2), std::nullopt);
    write(keys_in(1));
  });
}

TEST_F(RoomToReturn, IsNotNeededForWhatTheTwinsTailReplaces) {
  sim.start({.servers = 1,
             .shards = 2,
             .capacity_bytes = 16 * kMiB,
             .page_bytes = 64 * kKiB,
             .disks = 2});
  sim.add_server(256 * kMiB);
  world.run_for(1s);
  reopen();
  constexpr std::size_t kLargeBytes = 500'000;
  for (Key key = 0; key < 26; ++key) write({key}, kLargeBytes);
  world.run_for(1s);
  sim.servers[0]->pause();
  for (Key key = 0; key < 26; ++key) owner->write({{key, kLargeBytes, false}});
  world.run_for(1s);
  crash_owner();
  for (int restart = 0; restart < 2; ++restart) {
    for (const std::size_t server : {0, 1}) sim.cut_power(server);
    for (const std::size_t server : {0, 1}) sim.start_server(server);
    world.run_for(5s);
    ASSERT_LE(sim.servers[0]->balance().used_bytes, 16 * kMiB);
  }
  audit(sim);
}

TEST_F(RoomToReturn, InTheLogIsWaitedForHalfwayThroughATwinsTail) {
  start({.servers = 2, .shards = 1, .capacity_bytes = 256 * kMiB, .disks = 2});
  const Ticket write = owner->write({{0, 34 * kMiB}, {1, 100}}, 1s);
  ASSERT_TRUE(eventually([&] { return write->paid; }));
  sim.cut_power(0);
  world.run_for(3s);
  crash_owner();
  sim.start_server(0);
  ASSERT_TRUE(eventually([&] {
    return stored(0, 1) == stored(1, 1) || sim.servers[0]->repaired_bytes() > 40 * kMiB;
  }));
  EXPECT_LT(sim.servers[0]->repaired_bytes(), 40 * kMiB);
}

TEST_F(RoomToReturn, IsCheckedBeforeAServerWithLessCapacityStarts) {
  start({.servers = 2, .shards = 2, .capacity_bytes = 128 * kMiB, .disks = 2});
  for (Key key = kKeys; key < kKeys + 20; ++key) write({key}, 4 * kMiB);
  sim.cut_power(0);
  sim.set_capacity(0, 64 * kMiB);
  EXPECT_FALSE(sim.try_to_start_server(0));
  sim.set_capacity(0, 96 * kMiB);
  EXPECT_TRUE(sim.try_to_start_server(0));
  put(0);
  EXPECT_TRUE(stored(0, kKeys) == get(kKeys));
}

}  // namespace
}  // namespace farheap::sim
