// A simulated pool with an open heap, for tests that force one sequence of faults. Each test ends
// with the model's verdict on every read that it made.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim/audit.hpp"
#include "sim/nodes/names.hpp"

namespace farheap::sim {

class Hazard : public ::testing::Test {
 protected:
  static constexpr Key kKeys = 40;

  /// Starts the pool, opens the heap and saves a value under each of `kKeys` keys.
  void start(const Shape& shape, const OpenOptions& options = {});
  void reopen(const OpenOptions& options = {});
  void crash_owner();

  /// Runs the simulation until the call ends, or for `limit`.
  Outcome await(const Ticket& ticket, Duration limit = 20s);
  bool eventually(const std::function<bool()>& condition) {
    return world.run_until(condition, 20s);
  }
  void put(Key key) { ASSERT_EQ(await(owner->write({{key, 100}})), Outcome::kOk); }
  Value get(Key key);
  void read_all();

  const protocol::Shard& shard(Key key) { return sim.record().shards[owner->shard_of(key)]; }
  /// The index of the server that is a member of the key's shard.
  std::size_t holder(Key key, std::size_t member) {
    return sim.index_of(shard(key).members[member].server);
  }
  Value stored(std::size_t server, Key key) {
    return sim.servers[server]->stored(sim.record().heap, key);
  }
  /// Keeps the servers from each other, which stops every repair and nothing else.
  void hold_repairs();
  void heal() { sim.network.unblock_all(); }

  void TearDown() override {
    EXPECT_THAT(world.violations(), ::testing::IsEmpty());
    EXPECT_LE(sim.inits, 1U) << "the pool needed an operator after its first start";
  }

  Simulation sim{1};
  World& world = sim.world;
  Owner* owner = nullptr;
};

}  // namespace farheap::sim
