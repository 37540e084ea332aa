// Ways to leave a heap of one shard with a single sound copy.
#pragma once

#include <array>

#include "sim/hazards/hazard_test.hpp"

namespace farheap::sim {

class LastCopy : public Hazard {
 protected:
  const protocol::Shard& only_shard() const { return sim.record().shards[0]; }
  std::size_t member(std::size_t place) const {
    return sim.index_of(only_shard().members[place].server);
  }
  std::array<std::size_t, 2> members() const { return {member(0), member(1)}; }

  void close_heap() {
    ASSERT_EQ(await(owner->close(false)), Outcome::kOk);
    world.run_for(100ms);
    crash_owner();
  }

  void reject_members() {
    for (const std::size_t server : members()) sim.network.reject(server_address(server));
    world.run_for(8s);
  }

  /// Pauses both members, and has an operator give them up.
  std::array<std::size_t, 2> forget_members() {
    const std::array forgotten = members();
    for (const std::size_t server : forgotten) sim.servers[server]->pause();
    world.run_for(5s);
    for (const std::size_t server : forgotten) sim.forget(sim.servers[server]->id());
    EXPECT_TRUE(eventually([&] { return only_shard().lost; }));
    return forgotten;
  }

  /// Returns the server, which is paused. The repair gets nowhere.
  std::size_t oust_first_member() {
    const std::size_t sleeper = member(0);
    hold_repairs();
    sim.servers[sleeper]->pause();
    EXPECT_TRUE(eventually([&] { return member(0) != sleeper; }));
    world.run_for(1s);
    return sleeper;
  }

  /// Ends a move while the leaver hears no order.
  void move_behind_the_leavers_back() {
    const std::size_t leaver = member(1);
    hold_repairs();
    sim.drain(leaver, true);
    ASSERT_TRUE(eventually([&] { return only_shard().members.size() == 3; }));
    world.run_for(100ms);
    heal();
    sim.network.block(coordinator_address(0), server_address(leaver));
    ASSERT_TRUE(eventually([&] { return only_shard().members.size() == 2; }));
    world.run_for(500ms);
    sim.drain(leaver, false);
  }

  void kill_members() {
    killed = members();
    for (const std::size_t server : killed) sim.servers[server] = nullptr;
  }

  void expect_everything_back() {
    heal();
    for (const auto& server : sim.servers) {
      if (server && server->paused()) server->resume();
    }
    ASSERT_TRUE(eventually([&] { return sim.healthy(); }));
    if (owner == nullptr) reopen();
    read_all();
    audit(sim);
  }

  std::array<std::size_t, 2> killed{};
};

}  // namespace farheap::sim
